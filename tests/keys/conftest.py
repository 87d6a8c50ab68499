from tests.support.key_relay import device, relay
from tests.support.keys import network, standard_network

__all__ = ["device", "network", "relay", "standard_network"]
