import gc
import os

import pytest

from padsum.launcher.imports import accelerate_imports


@pytest.mark.parametrize("ca_file", [None, "authorities.pem"])
def test_failed_import_restores_environment_and_garbage_collection(monkeypatch, ca_file):
    monkeypatch.delenv("SSL_CERT_FILE", raising=False)
    if ca_file:
        monkeypatch.setenv("SSL_CERT_FILE", ca_file)
    with pytest.raises(ImportError), accelerate_imports():
        raise ImportError
    gc.unfreeze()
    assert os.environ.get("SSL_CERT_FILE") == ca_file
    assert gc.isenabled()
