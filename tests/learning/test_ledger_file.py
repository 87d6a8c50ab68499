"""What the privacy ledger stores."""

from padsum.learning.privacy.ledger import PrivacyLedger


def test_reservation_stores_the_restored_cost_of_an_earlier_job(tmp_path):
    ledger = PrivacyLedger(tmp_path / "ledger.json")
    ledger.raise_job_cost("train", "earlier", 2.0)
    ledger.reserve_cost("train", "current", 0.25, 0.5)
    assert PrivacyLedger(tmp_path / "ledger.json").get_lifetime_cost() == 2.5
