import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_hospital_config
from padsum.operations.provision import provision_federation


@pytest.fixture
def config(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path / "federation")
    config = load_hospital_config(tmp_path / "federation" / "hospital-0")
    config.data_directory.mkdir()
    (config.bundle_directory / "site.toml").write_text("metrics_port = 0")
    return config
