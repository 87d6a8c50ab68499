from tests.support.keys import network, standard_network

__all__ = ["network", "standard_network"]
