"""Quick bounds of the exhaustive search over changes between three and five replicas."""

import pytest

from tests.replication.exploration.bugs import RESIZING_BUGS
from tests.replication.exploration.process import clear_caches
from tests.replication.exploration.search import Bound, explore_states
from tests.replication.exploration.starts import STARTS
from tests.replication.exploration.world import InvariantError
from tests.support.planting import plant_wrappers

STARTS_BY_BUG = {
    "change_in_one_entry": "grown_with_slow_disk",
    "change_without_a_former_replica": "grown_with_slow_disk",
    "recovery_needs_only_the_former_majority": "grown_with_slow_disk",
    "old_disks_ignore_the_roster": "grown_after_exclusion",
    "old_disks_need_no_witnesses": "grown_without_witnesses",
}


@pytest.fixture(autouse=True)
def empty_caches():
    yield
    clear_caches()


@pytest.mark.parametrize(
    ("start", "bound"),
    [
        ("growing", Bound(1, ("cancel",), 0)),
        ("shrinking", Bound(1, ("cancel",), 0)),
        ("grown_with_empty_disks", Bound(0)),
        *((start, Bound(0)) for start in ("growing", "shrinking", *dict.fromkeys(STARTS_BY_BUG.values()))),
    ],
)
def test_no_state_within_the_bound_violates_an_invariant(start, bound):
    assert explore_states(STARTS[start](), bound) > 200


@pytest.mark.parametrize("name", RESIZING_BUGS)
def test_search_finds_planted_bug(monkeypatch, name):
    plant_wrappers(monkeypatch, RESIZING_BUGS[name])
    with pytest.raises(InvariantError, match="a committed entry is lost"):
        explore_states(STARTS[STARTS_BY_BUG[name]](), Bound(0))
