"""Before cluster version 2, the ledger and its copies have only the fields that release 0.5.0 reads."""

import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import load_hospital_config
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


@pytest.mark.parametrize("damaged_count", [0, 1, 2])
def test_ledger_keeps_the_added_budgets_in_another_file(tmp_path, damaged_count):
    lose_job(log := CostLog(), model := log.start_job(JOB))
    budget = start_daemon(config := load_site(tmp_path / "federation"), log)
    budget.record_update(model.job_id, 1, PrivacySettings(epsilon=4.0))
    budget.ledger.store_changes()
    expected = budget.ledger.get_account(model.job_id)
    assert expected.assumed_budget and expected.updated_budget
    paths = config.data_directory / LEDGER_NAME, config.bundle_directory / BUNDLE_COPY_NAME
    for content in (path.read_text() for path in paths):
        assert model.job_id in content and "assumed_budget" not in content and "updated_budget" not in content
    for path in paths[:damaged_count]:
        path.with_name(f"{path.name}.budgets").write_bytes(b"{")
    if damaged_count < len(paths):
        account = open_ledger(config).get_account(model.job_id)
        assert (account.assumed_budget, account.updated_budget) == (expected.assumed_budget, expected.updated_budget)
    assert start_daemon(config, CostLog()).ledger.get_lifetime_cost() == model.progress.budget
