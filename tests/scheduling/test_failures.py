from padsum.masking.layout import Layout
from padsum.scheduling.decisions import RoundResult
from padsum.scheduling.failures import FailureHistory


def test_first_round_of_a_leader_has_spares_for_a_subset_of_unreliable_holders():
    failures, hospital_ids = FailureHistory(), tuple(range(400))
    assert failures.choose_spare_count(64, 400, 8) > 20
    failures.record_result(Layout("striped", hospital_ids, hospital_ids[:64]), RoundResult(True, hospital_ids, ()))
    assert failures.choose_spare_count(64, 400, 8) < 20
