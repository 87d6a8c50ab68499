"""Conditions that end by themselves after a boot must not give exit code 2, on which a unit stays down."""

from datetime import timedelta

import pytest

from padsum.config.federation import parse_federation
from padsum.operations import certificates
from padsum.operations.provision import provision_federation
from tests.support.cluster import run_padsum, write_dataset


def provision_bundles(directory):
    table = {"hospital_count": 11, "learning": {"data": str(directory / "mount-point")}}
    provision_federation(parse_federation(table, "test"), directory / "federation")
    return directory / "federation"


@pytest.mark.parametrize("role", ["hospital", "coordinator", "key-server"])
def test_clock_before_the_certificate_allows_a_restart(tmp_path, monkeypatch, role):
    monkeypatch.setattr(certificates, "BACKDATING", timedelta(days=-2))
    bundle_directory = provision_bundles(tmp_path) / f"{role}-0"
    if role == "hospital":
        write_dataset(tmp_path / "mount-point")
    assert "check the clock" in run_padsum(role, bundle_directory, expected_exit_code=1).stderr


def test_unmounted_dataset_allows_a_restart_and_costs_no_audit_file(tmp_path):
    (tmp_path / "mount-point").mkdir()
    bundle_directory = provision_bundles(tmp_path) / "hospital-0"
    assert "learning.data" in run_padsum("hospital", bundle_directory, expected_exit_code=1).stderr
    assert not list(bundle_directory.glob("audit/*"))
