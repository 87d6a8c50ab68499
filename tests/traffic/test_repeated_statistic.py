"""The privacy checks accept a repeat of the feature statistic only with the same list and the same integers."""

from types import SimpleNamespace

import numpy as np
import pytest

from tests.traffic.privacy_checks import check_noise, check_statistics, list_new_sums
from tests.traffic.verdict import Verdict

HOSPITAL_IDS = tuple(range(12))
BOTH_CHECKS = {"fresh noise", "one feature statistic"}


def build_transcript(sender_ids=HOSPITAL_IDS, listed_ids=HOSPITAL_IDS, site_count=12, changed_ids=()):
    """Round 1 is a release of all hospitals. The arguments describe round 2, which has new noise at `changed_ids`."""
    updates, plans, entries = {}, {}, []
    rounds = {1: (HOSPITAL_IDS, HOSPITAL_IDS, 12, ()), 2: (sender_ids, listed_ids, site_count, changed_ids)}
    for round_id, (contributor_ids, participant_ids, count, new_ids) in rounds.items():
        plan = SimpleNamespace(site_count=count, layout=SimpleNamespace(contributor_ids=contributor_ids))
        body = SimpleNamespace(round_id=round_id, plan=plan, participant_ids=participant_ids)
        plans[round_id], entries = plan, [*entries, SimpleNamespace(body=body)]
        for key in contributor_ids:
            updates[round_id, key] = np.random.default_rng([key, key in new_ids]).integers(-9, 10, 100, np.int8)
    return SimpleNamespace(
        recording=SimpleNamespace(updates=updates),
        plans=plans,
        list_entries=lambda _: entries,
        list_messages=lambda *_: ["response"],
    )


@pytest.mark.parametrize(
    ("changes", "expected_violations"),
    [
        ({}, set()),
        ({"changed_ids": (3,)}, {"one feature statistic"}),
        ({"changed_ids": HOSPITAL_IDS}, {"one feature statistic"}),
        ({"listed_ids": HOSPITAL_IDS[1:]}, {"one feature statistic"}),
        ({"sender_ids": HOSPITAL_IDS[1:], "listed_ids": HOSPITAL_IDS[1:]}, BOTH_CHECKS),
        ({"site_count": 11}, {"fresh noise"}),
        ({"site_count": None}, {"fresh noise"}),
    ],
)
def test_only_an_exact_repeat_is_no_second_sum(changes, expected_violations):
    transcript, verdict = build_transcript(**changes), Verdict()
    check_noise(transcript, verdict)
    check_statistics(transcript, verdict)
    assert set(verdict.violations) == expected_violations
    assert len(list_new_sums(transcript)) == 1 + bool(changes)
