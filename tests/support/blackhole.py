"""An address that drops connection attempts, as a dead machine's does."""

import contextlib
import socket


@contextlib.contextmanager
def create_blackhole():
    """Yield the address of a listener with a full accept queue, which drops SYN packets."""
    with contextlib.ExitStack() as stack:
        address = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0)).getsockname()
        for _ in range(3):
            client = stack.enter_context(socket.socket())
            client.setblocking(False)
            client.connect_ex(address)
        yield address


def list_candidates(*addresses):
    """Return what getaddrinfo would for a name with these addresses."""
    return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", address) for address in addresses]
