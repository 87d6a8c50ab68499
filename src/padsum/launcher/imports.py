"""Shortens a daemon's imports, which are most of the time from its start to its first round."""

import gc
import os
from collections.abc import Iterator
from contextlib import contextmanager

_CA_FILE_VARIABLE = "SSL_CERT_FILE"


@contextmanager
def accelerate_imports() -> Iterator[None]:
    """Skip two costs of the imports in the block. Only a daemon's process may use this.

    See journal/decisions/cpu-per-update.md.

    Modules live until the process exits, so the garbage collector need not traverse them. And aiohttp parses the
    system's CA file twice, for default TLS contexts that no daemon uses: each session has the bundle's own context.
    """
    ca_file = os.environ.get(_CA_FILE_VARIABLE)
    os.environ[_CA_FILE_VARIABLE] = os.devnull
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()
        if ca_file is None:
            del os.environ[_CA_FILE_VARIABLE]
        else:
            os.environ[_CA_FILE_VARIABLE] = ca_file
