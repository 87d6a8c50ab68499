"""Quick bounds of the exhaustive search. docs/simulation.md has the larger ones."""

import pytest

from tests.replication.exploration.bugs import REPLICA_BUGS
from tests.replication.exploration.process import clear_caches
from tests.replication.exploration.search import DISASTER_KINDS, Bound, explore_states
from tests.replication.exploration.starts import STARTS
from tests.replication.exploration.world import InvariantError
from tests.support.planting import plant_wrappers

LOSS = "a committed entry is lost"
SEARCHES_BY_BUG = {
    "joiner_drops_its_work": ("with_restored_leader", Bound(0), LOSS),
    "highest_ballot_is_the_newest_log": ("with_restored_leader", Bound(0), LOSS),
    "any_recovery_accepts_later_losses": ("with_forked_logs", Bound(0), LOSS),
    "restarted_replicas_ignore_the_time": ("with_restarted_recovery", Bound(0), LOSS),
    "recovery_counts_from_its_own_log": ("with_two_recoveries", Bound(0), "a version does not rise"),
    "unconfirmed_entry_needs_no_blob": (
        "with_unconfirmed_version",
        Bound(1, ("damaged_blob",), 0),
        "without a majority",
    ),
    "witnesses_approve_a_log": ("with_stale_majority", Bound(0), LOSS),
    "forced_recovery_skips_only_known_ids": ("forced", Bound(0), "a version does not rise"),
    "trust_before_the_recovery_is_recorded": ("forced", Bound(1, ("etcd",), 0), LOSS),
    "restarted_replica_trusts_its_disk": ("with_stale_majority", Bound(0), LOSS),
    "successor_continues_its_own_log": ("with_handover", Bound(1, ("delay",), 0), f"{LOSS}|no progress"),
    "commit_without_a_majority": ("healthy", Bound(0), "without a majority"),
    "excluded_replica_counts_for_commits": ("with_returned_replica", Bound(1, ("old_disk",), 0), LOSS),
    "vote_without_catching_up": ("with_lagging_follower", Bound(1, ("crash",), 0), LOSS),
    "append_of_a_deposed_leader": ("with_delayed_append", Bound(1, ("old_disk",), 0), f"{LOSS}|no progress"),
    "admission_without_a_majority": ("with_deposed_leader", Bound(1, ("old_disk",)), LOSS),
}


@pytest.fixture(autouse=True)
def empty_caches():
    yield
    clear_caches()


@pytest.mark.parametrize(
    ("start", "bound"),
    [
        ("healthy", Bound(1)),
        ("healthy", Bound(0, unordered="all")),
        ("restarted", Bound(0, entry_count=0, unordered="operations")),
        ("with_handover", Bound(1, entry_count=0)),
        ("with_slow_leader", Bound(1, entry_count=0)),
        ("restarted", Bound(1, entry_count=0)),
        ("with_stale_majority", Bound(1, ("crash", "etcd", "force"), 0)),
        ("forced", Bound(1, ("crash", "etcd"), 0)),
        ("with_forgotten_recovery", Bound(1, ("crash",), 0)),
        ("with_restored_leader", Bound(1, DISASTER_KINDS, 0)),
        ("with_two_recoveries", Bound(1, ("crash", "force"), 0)),
        ("with_forked_logs", Bound(1, DISASTER_KINDS, 0)),
        ("with_restarted_recovery", Bound(1, ("crash", "etcd"), 0)),
        ("with_unconfirmed_version", Bound(1, ("damaged_blob", "crash"), 0)),
    ],
)
def test_no_state_within_the_bound_violates_an_invariant(start, bound):
    assert explore_states(STARTS[start](), bound) > 1000


@pytest.mark.parametrize("name", REPLICA_BUGS)
def test_search_finds_planted_bug(monkeypatch, name):
    start, bound, expected_text = SEARCHES_BY_BUG[name]
    plant_wrappers(monkeypatch, REPLICA_BUGS[name])
    with pytest.raises(InvariantError, match=expected_text):
        explore_states(STARTS[start](), bound)
