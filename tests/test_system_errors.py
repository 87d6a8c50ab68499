import errno
import socket

import pytest

from padsum.system_errors import describe_error


@pytest.mark.parametrize(
    ("error", "expected_text"),
    [
        (OSError(errno.ECONNREFUSED, "Connect call failed ('127.0.0.1', 1)"), "connection refused"),
        (OSError(errno.EHOSTUNREACH, "Connect call failed ('127.0.0.1', 1)"), "No route to host"),
        (OSError(errno.ENOSPC, "No space left on device", "log"), "No space left on device: log"),
        (socket.gaierror(-2, "Name or service not known"), "Name or service not known"),
        (TimeoutError(), "timed out"),
    ],
)
def test_description_has_no_class_name_or_number(error, expected_text):
    assert describe_error(error) == expected_text
