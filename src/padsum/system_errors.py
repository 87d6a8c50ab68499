"""Errors of system and network calls, as text for operators."""

import os
import socket
import ssl


def describe_error(error: BaseException) -> str:
    """Return the cause of a failed system or network call, without Python's class names and error numbers."""
    if isinstance(error, ssl.SSLError) and (reason := getattr(error, "reason", None)):
        details = ["TLS error", reason.lower().replace("_", " "), getattr(error, "verify_message", "")]
        return ": ".join(filter(None, details))
    if isinstance(error, ssl.SSLError | socket.gaierror):
        # Their numbers are no errno values.
        return error.strerror or str(error)
    if isinstance(error, ConnectionRefusedError):
        return "connection refused"
    if isinstance(error, OSError) and error.errno:
        # asyncio replaces the `strerror` of a failed connection with this text and the address.
        is_replaced = not error.strerror or error.strerror.startswith("Connect call failed")
        cause = os.strerror(error.errno) if is_replaced else str(error.strerror)
        return cause + (f": {error.filename}" if error.filename else "")
    return str(error) or ("timed out" if isinstance(error, TimeoutError) else "closed by the peer")
