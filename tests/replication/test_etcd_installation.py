import sys

import pytest

from padsum.errors import ConfigError, PadsumError
from padsum.replication.etcd.installation import EtcdNotFoundError, find_etcd, install_etcd, provide_etcd
from padsum.replication.etcd.versions import describe_version_problems, get_version_flags, read_etcd_version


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


def write_etcd(path, version):
    write_script(path, f"echo etcd Version: {version}" if version else "exit 1")
    return path


def write_conda(path_directory, version):
    package_path = write_etcd(path_directory / "conda-etcd", version)
    write_script(path_directory / "conda", f'mkdir -p "$4/bin" && cp {package_path} "$4/bin/etcd"')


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
    write_conda(path_directory, "3.5.1")
    assert install_etcd() == find_etcd()


@pytest.mark.parametrize(
    ("unstable_version", "expected_version"), [("3.5.30", "3.5.30"), ("3.9.0", "3.5.16"), (None, "3.5.16")]
)
def test_newest_supported_version_that_runs_is_installed(path_directory, unstable_version, expected_version):
    write_conda(path_directory, "3.5.9")
    for source, version in {"apt-get": "3.4.23", "stable": "3.5.16", "unstable": unstable_version}.items():
        write_etcd(path_directory / f"{source}-etcd", version)
    write_script(path_directory / "apt-get", "touch etcd-server.deb")
    extraction = f'mkdir -p "$3/usr/bin" && cp {path_directory}/$(basename "$3")-etcd "$3/usr/bin/etcd"'
    write_script(path_directory / "dpkg-deb", extraction)

    assert read_etcd_version(install_etcd()) == expected_version


@pytest.mark.parametrize(("offered_version", "expected_version"), [("3.6.8", "3.6.8"), ("3.4.16", "3.4.23")])
def test_upgrade_replaces_an_unsupported_version_only_by_a_newer_one(path_directory, offered_version, expected_version):
    old_path = write_etcd(path_directory / "etcd", "3.4.23")
    write_conda(path_directory, offered_version)
    assert provide_etcd(print) == old_path

    assert provide_etcd(print, is_upgrade=True) == find_etcd()
    assert read_etcd_version(find_etcd()) == expected_version


@pytest.mark.parametrize(("version", "prefix"), [("3.5.30", "experimental-"), ("3.6.0", ""), ("3.7.5", "")])
def test_flags_follow_the_version(version, prefix):
    assert list(get_version_flags(version)) == [f"{prefix}peer-skip-client-san-verification"]


def test_unsupported_and_mixed_versions_are_named():
    assert describe_version_problems({"a": "3.5.16", "b": "3.5.30"}) == []
    unsupported, mixed = describe_version_problems({"a": "3.4.23", "b": "3.7.5"})
    assert "a has etcd 3.4.23, which is not supported" in unsupported
    assert "a has 3.4.23, b has 3.7.5" in mixed


def test_only_a_file_that_cannot_be_executed_is_a_configuration_error(tmp_path):
    """The systemd unit does not restart a daemon after a ConfigError."""
    write_script(tmp_path / "etcd", "kill -KILL $$")
    with pytest.raises(PadsumError, match="SIGKILL") as error:
        read_etcd_version(tmp_path / "etcd")
    assert error.type is not ConfigError
    (tmp_path / "etcd").write_bytes(b"no executable")
    with pytest.raises(ConfigError, match="does not run"):
        read_etcd_version(tmp_path / "etcd")
