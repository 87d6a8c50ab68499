from contextlib import suppress

import pytest

from padsum.errors import PadsumError
from padsum.learning.privacy.accounts import JobAccount
from padsum.learning.privacy.ledger import PrivacyLedger


def test_only_reserved_cost_can_be_charged(tmp_path):
    ledger = PrivacyLedger(tmp_path / "ledger")
    assert not ledger.charge_cost("train", "a", 1)
    ledger.reserve_cost("train", "a", 1, 2)
    assert [ledger.charge_cost("train", "a", 1) for _ in range(3)] == [True, True, False]


def test_crash_forfeits_the_reservation_and_flush_releases_it(tmp_path):
    ledger = PrivacyLedger(tmp_path / "ledger")
    ledger.reserve_cost("train", "a", 1, 4)
    ledger.charge_cost("train", "a", 1)
    assert PrivacyLedger(tmp_path / "ledger").get_job_cost("train", "a") == 4
    ledger.flush()
    assert PrivacyLedger(tmp_path / "ledger").get_job_cost("train", "a") == 1


def test_reservation_stores_the_restored_cost_of_an_earlier_job(tmp_path):
    ledger = PrivacyLedger(tmp_path / "ledger")
    ledger.merge_accounts({"earlier": JobAccount(costs={"train": 2.0})})
    ledger.reserve_cost("train", "current", 0.25, 0.5)
    assert PrivacyLedger(tmp_path / "ledger").get_lifetime_cost() == 2.5


def test_lifetime_cost_adds_up_each_jobs_most_expensive_split():
    ledger = PrivacyLedger(None)
    ledger.merge_accounts(
        {"a": JobAccount(costs={"train": 2, "test": 1}), "b": JobAccount(costs={"train": 1, "test": 3})}
    )
    assert ledger.get_lifetime_cost() == 5


def test_no_flipped_bit_changes_a_cost(tmp_path):
    PrivacyLedger(path := tmp_path / "ledger").reserve_cost("train", "ab12", 0.04, 0.04)
    content = path.read_bytes()
    for index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[index // 8] ^= 1 << index % 8
        path.write_bytes(damaged)
        with suppress(PadsumError):
            assert PrivacyLedger(path).get_job_cost("train", "ab12") == 0.04


def test_failed_write_reserves_nothing(tmp_path):
    ledger = PrivacyLedger(tmp_path / "missing" / "ledger")
    with pytest.raises(OSError):
        ledger.reserve_cost("train", "a", 1, 1)
    assert not ledger.charge_cost("train", "a", 1)


@pytest.mark.parametrize(("content", "message"), [("{", "cannot read"), ('{"format_version": 9}', "format_version=9")])
def test_unreadable_ledger_is_refused(tmp_path, content, message):
    (tmp_path / "ledger").write_text(content)
    with pytest.raises(PadsumError, match=message):
        PrivacyLedger(tmp_path / "ledger")
