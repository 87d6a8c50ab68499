"""The privacy checks accept a repeat of the feature statistic only with the same list and the same integers."""

import hashlib
from types import SimpleNamespace

import numpy as np
import pytest

from padsum.learning.job import PrivacySettings
from tests.traffic.privacy_checks import check_ledgers, check_noise, check_statistics, list_new_sums
from tests.traffic.recording import Ledger, Operation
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


@pytest.mark.parametrize(
    ("max_cost", "counted_cost", "is_covered"),
    [(0.2, 0.0, False), (0.2, 0.09, False), (0.2, 0.1, True), (0.05, 0.04, False), (0.05, 0.05, True)],
)
def test_site_without_its_ledger_must_count_the_repeat_of_a_lost_round(max_cost, counted_cost, is_covered):
    """Round 1 of job "a" has cost 0.1, and is lost with hospital 0's ledger. Job "b" repeats it at up to `max_cost`."""
    transcript, verdict = build_transcript(), Verdict()
    recording, entries = transcript.recording, transcript.list_entries(None)
    for entry, job_id, cost in zip(entries, "ab", (0.1, max_cost), strict=True):
        entry.entry_hash = entry.body.job_id = job_id
        entry.body.cost = SimpleNamespace(split="train", max_cost=cost)
    transcript.final_log = entries[1:]
    transcript.jobs = dict.fromkeys("ab", SimpleNamespace(privacy=PrivacySettings()))
    transcript.list_messages = lambda *_: [SimpleNamespace(time=3.0, hospital_id=key) for key in HOSPITAL_IDS]
    recording.costs = {hashlib.sha256(update).digest(): (1.0, 0.1) for update in recording.updates.values()}
    recording.operations = [Operation("lose ledger", 2.0, 2.0, number=0)]
    first_costs, final_costs = {("a", "train"): 0.1}, {("a", "train"): 0.1, ("b", "train"): max_cost}
    recording.ledgers = [Ledger(1.0, key, [first_costs] * 2) for key in HOSPITAL_IDS]
    recording.ledgers += [Ledger(4.0, key, [final_costs] * 2) for key in HOSPITAL_IDS[1:]]
    recording.ledgers += [Ledger(4.0, 0, [{("b", "train"): counted_cost}] * 2)]
    check_ledgers(transcript, verdict)
    assert set(verdict.violations) == (set() if is_covered else {"ledger covers costs"})
