import pytest

from padsum.errors import PadsumError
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
