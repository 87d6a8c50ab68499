"""The progress of a connection below TLS, which delivers nothing until a whole record of up to 16 KiB has arrived."""

import socket
import struct

# `tcpi_bytes_received` in `struct tcp_info` of <linux/tcp.h>, since Linux 4.1.
_RECEIVED_BYTES = struct.Struct("128xQ")


def read_received_bytes(tcp_socket: socket.socket | None) -> int:
    """Return the bytes that the kernel has received on `tcp_socket`, or 0 if there is none or it is closed."""
    if tcp_socket is None:
        return 0
    try:
        info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RECEIVED_BYTES.size)
        return int(_RECEIVED_BYTES.unpack(info)[0])
    except (OSError, ValueError, struct.error):
        return 0
