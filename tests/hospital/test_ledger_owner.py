"""Root may run a site's commands on a bundle that belongs to the daemon's user."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_hospital_config
from padsum.hospital.ledger_copies import open_ledger
from padsum.learning.privacy.accounts import JobAccount
from padsum.operations.provision import provision_federation
from padsum.operations.site_ledger import confirm_charges

OWNER_ID = 4321


@pytest.mark.skipif(os.geteuid() != 0, reason="changes the owner of files")
def test_confirmation_by_root_leaves_the_ledger_to_the_owner_of_the_bundle():
    # The owner cannot enter the parents of `tmp_path`.
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        provision_federation(Federation(hospital_count=12), Path(directory, "federation"))
        (config := load_hospital_config(Path(directory, "federation/hospital-0"))).data_directory.mkdir()
        (ledger := open_ledger(config)).update_account("1", lambda _: JobAccount(state="uncertain"))
        ledger.flush()
        subprocess.run(["chown", "-R", f"{OWNER_ID}:{OWNER_ID}", directory], check=True)
        assert confirm_charges(config, (), print) == 1
        foreign_paths = [path for path in Path(directory).rglob("*") if path.stat().st_uid != OWNER_ID]
    assert not foreign_paths
