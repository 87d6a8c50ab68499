import sys

import pytest

from padsum.errors import ConfigError, PadsumError
from padsum.replication.etcd.installation import EtcdNotFoundError, find_etcd, install_etcd


@pytest.fixture
def path_directory(tmp_path, monkeypatch):
    """The only directory on PATH, for an interpreter in an empty virtual environment."""
    for name in ("path", "environment"):
        (tmp_path / name).mkdir()
    monkeypatch.setenv("PATH", str(tmp_path / "path"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.delenv("PADSUM_ETCD", raising=False)
    monkeypatch.setattr(sys, "executable", str(tmp_path / "environment" / "python"))
    return tmp_path / "path"


def write_script(path, body):
    path.write_text(f"#!/bin/sh\nPATH=/usr/bin:/bin\n{body}\n")
    path.chmod(0o700)


def test_missing_etcd_and_package_manager_give_one_clear_message(path_directory):
    with pytest.raises(EtcdNotFoundError, match="padsum install-etcd"):
        find_etcd()
    with pytest.raises(PadsumError, match="none of micromamba, mamba, conda and apt-get is on PATH"):
        install_etcd()


def test_wrong_explicit_path_does_not_fall_back(path_directory, monkeypatch):
    write_script(path_directory / "etcd", "")
    assert find_etcd() == path_directory / "etcd"
    monkeypatch.setenv("PADSUM_ETCD", "/missing/etcd")
    with pytest.raises(ConfigError, match='PADSUM_ETCD = "/missing/etcd"'):
        find_etcd()


def test_next_package_manager_is_tried_after_a_failure(path_directory):
    write_script(path_directory / "micromamba", "echo no network >&2; exit 1")
    with pytest.raises(PadsumError, match="micromamba: no network"):
        install_etcd()
    write_script(path_directory / "conda", 'mkdir -p "$4/bin" && cp /bin/true "$4/bin/etcd"')
    assert install_etcd() == find_etcd()
