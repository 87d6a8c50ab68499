"""Federation files that `padsum init` must refuse or keep as typed."""

import pytest

from padsum.config.federation import HospitalSpec, parse_federation
from padsum.config.keys import KeyDevice
from padsum.config.nodes import load_hospital_config
from padsum.errors import ConfigError
from padsum.operations.authority import load_authority
from padsum.operations.membership import add_hospital
from padsum.operations.provision import provision_federation
from padsum.transport.tls import Address
from tests.support.cluster import run_padsum

DEVICE = {"address": "127.0.0.1:9", "lifetime_s": 1000, "max_key_age_s": 800}


def run_init(directory, **table):
    provision_federation(parse_federation({"hospital_count": 12} | table, "test"), directory)


@pytest.mark.parametrize(
    ("table", "expected_text"),
    [
        ({"key": {"hub_count": 2}, "policy": {"collusion_threshold": 2}}, "hub_count = 2 must exceed"),
        ({"key": {"hub_count": 4}, "rounds": {"scheme": "graph"}}, "needs links between all"),
        ({"key": {"hub_count": 4}, "rounds": {"scheme": "graph", "graph_degree": 3}}, "needs links between all"),
        ({"hospital": [{"key_device": [DEVICE]}] * 12, "rounds": {"timeout_s": 300}}, "no key outlives a round"),
        ({"coordinator": [{"etcd_client_address": "0.0.0.0:7402"}, {}, {}]}, "expected loopback"),
    ],
)
def test_unusable_federation_is_refused(tmp_path, table, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        run_init(tmp_path, **table)
    assert not list(tmp_path.iterdir())


def test_added_hospital_needs_key_that_outlives_a_round(tmp_path):
    run_init(tmp_path, hospital=[{"key_device": [DEVICE]}] * 12)
    device = KeyDevice(address=Address("127.0.0.1", 9), lifetime_s=1000, max_key_age_s=990)
    with pytest.raises(ConfigError, match="no key outlives a round"):
        add_hospital(load_authority(tmp_path), HospitalSpec(key_devices=(device,)))


def test_home_directory_is_that_of_the_site(tmp_path, monkeypatch):
    hospitals = [{}, {"learning": {"data": "~padsum-no-such-user/x"}}]
    run_init(directory := tmp_path / "federation", learning={"data": "~/dataset"}, hospital=hospitals)
    run_padsum("member", "add", directory, "--offline")

    monkeypatch.setenv("HOME", str(tmp_path / "site"))

    for name in ("hospital-0", "hospital-12"):
        assert load_hospital_config(directory / name).learning.data == tmp_path / "site/dataset"
    with pytest.raises(ConfigError, match=r"learning\.data .* no such home directory"):
        load_hospital_config(directory / "hospital-1")
