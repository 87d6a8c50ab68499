"""Before cluster version 2, the ledger and its copies have only the fields that release 0.5.0 reads."""

import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import load_hospital_config
from padsum.errors import PadsumError
from padsum.hospital.ledger_copies import BUNDLE_COPY_NAME, list_copy_directories, open_ledger
from padsum.learning.job import PrivacySettings
from padsum.learning.privacy.ledger import LEDGER_NAME
from padsum.operations.provision import provision_federation
from tests.hospital.test_ledger_copies import JOB, start_daemon
from tests.learning.privacy.test_restored_ledger import lose_job
from tests.support.costs import CostLog


def load_site(directory):
    provision_federation(Federation(hospital_count=12), directory)
    (config := load_hospital_config(directory / "hospital-0")).data_directory.mkdir(exist_ok=True)
    return replace(config, learning=replace(config.learning, data=directory.parent / "dataset"))


def test_other_federation_assumes_its_own_limit_for_a_discarded_job(tmp_path):
    lose_job(log := CostLog(), model := log.start_job(JOB))
    budget = start_daemon(config := load_site(tmp_path / "first"), log)
    budget.record_update(model.job_id, 1, PrivacySettings(epsilon=4.0))
    budget.ledger.store_changes()
    [content] = (path.read_text() for path in list_copy_directories(config)[0].glob("*.json"))
    assert model.job_id in content and "assumed_budget" not in content and "updated_budget" not in content
    other = start_daemon(load_site(tmp_path / "second"), CostLog())
    assert other.ledger.get_lifetime_cost() == model.progress.budget


def test_ledger_keeps_the_added_fields_in_another_file(tmp_path):
    lose_job(log := CostLog(), model := log.start_job(JOB))
    budget = start_daemon(config := load_site(tmp_path / "federation"), log)
    budget.record_update(model.job_id, 1, PrivacySettings(epsilon=4.0))
    budget.ledger.update_account(model.job_id, lambda account: replace(account, first_unproven_id=12))
    budget.ledger.store_changes()
    expected = budget.ledger.get_account(model.job_id)
    paths = config.data_directory / LEDGER_NAME, config.bundle_directory / BUNDLE_COPY_NAME
    added_path = paths[0].with_name(f"{LEDGER_NAME}.added")
    for name in ("assumed_budget", "updated_budget", "first_unproven_id"):
        assert getattr(expected, name) and not any(name in path.read_text() for path in paths)
    assert open_ledger(config).get_account(model.job_id) == expected
    added_path.write_bytes(b"{")
    with pytest.raises(PadsumError, match=f"{added_path.name}: .*restore or delete it"):
        open_ledger(config)
    added_path.unlink()
    account = open_ledger(config).get_account(model.job_id)
    assert replace(account, restore_count=expected.restore_count) == expected
