"""Finds the process at the other end of a loopback connection, through Linux's sock_diag(7) interface.

One query takes about 0.05 ms. Reading /proc/net/tcp, as psutil does, takes 100 ms on a machine with 14,000 sockets
(journal/decisions/fault-injection.md).
"""

import contextlib
import os
import socket
import struct

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
ALL_STATES = 0xFFFFFFFF
NO_COOKIE = -1

_MESSAGE_HEADER = struct.Struct("=IHHII")  # nlmsghdr: length, type, flags, sequence, port ID
_REQUEST_HEADER = struct.Struct("=BBBxI")  # inet_diag_req_v2: family, protocol, extensions, states
_SOCKET_ID = struct.Struct("!HH16s16sIq")  # inet_diag_sockid: ports, addresses, interface, cookie
_REPLY_INODE = struct.Struct("=68xI")  # inet_diag_msg, up to idiag_inode

SocketAddress = tuple[str, int]


def find_socket_inode(local_address: SocketAddress, remote_address: SocketAddress) -> int | None:
    """Return the inode of the IPv4 TCP socket with these addresses, or None if no process has it open."""
    hosts = socket.inet_aton(local_address[0]), socket.inet_aton(remote_address[0])
    request = _REQUEST_HEADER.pack(socket.AF_INET, socket.IPPROTO_TCP, 0, ALL_STATES)
    request += _SOCKET_ID.pack(local_address[1], remote_address[1], *hosts, 0, NO_COOKIE)
    header = _MESSAGE_HEADER.pack(_MESSAGE_HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    if _MESSAGE_HEADER.unpack_from(reply)[1] != SOCK_DIAG_BY_FAMILY:
        return None
    inode: int = _REPLY_INODE.unpack_from(reply, _MESSAGE_HEADER.size)[0]
    return inode or None


def has_socket_diagnostics() -> bool:
    try:
        with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
            return find_socket_inode(client.getsockname(), client.getpeername()) == os.fstat(client.fileno()).st_ino
    except OSError:
        return False


def list_socket_inodes(pid: int) -> set[int]:
    inodes = set()
    with contextlib.suppress(FileNotFoundError, PermissionError, ProcessLookupError):  # The process has ended.
        for name in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(FileNotFoundError):
                if (target := os.readlink(f"/proc/{pid}/fd/{name}")).startswith("socket:["):
                    inodes.add(int(target[len("socket:[") : -1]))
    return inodes
