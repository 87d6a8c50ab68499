"""Every saved aggregate stays on a majority during new disks, unfinished copies and changes of the replica count."""

from collections import Counter

import pytest

from tests.simulation.loop import ViolationError
from tests.simulation.replica_changes import ReplicaChangeSimulation
from tests.support.planting import plant_wrappers

SEED_COUNT = 6
MAX_SEED_COUNT = 12


async def skip_copy(*arguments):
    pass


async def find_absent_blobs(find_missing_blobs, backfill, entries):
    missing = await find_missing_blobs(backfill, entries)
    return {digest: entry for digest, entry in missing.items() if not backfill._store.blobs.get_path(digest).exists()}


BUGS = {
    "vote_before_the_copy": {"replication.backfill.Backfill.prepare_vote": skip_copy},
    "torn_file_counts_as_present": {"replication.backfill.Backfill._find_missing_blobs": find_absent_blobs},
}


def test_aggregates_stay_on_a_majority():
    counts = sum((ReplicaChangeSimulation(seed).run().counts for seed in range(SEED_COUNT)), Counter())
    for name in ("changes_to_3_replicas", "changes_to_5_replicas", "deferred_copy", "torn_bulk_writes"):
        assert counts[name], name


@pytest.mark.parametrize("name", BUGS)
def test_simulation_catches_a_vote_without_aggregates(monkeypatch, name):
    plant_wrappers(monkeypatch, BUGS[name])
    with pytest.raises(ViolationError, match="votes without the aggregate"):
        for seed in range(MAX_SEED_COUNT):
            ReplicaChangeSimulation(seed, fault_kinds=("deferred_copy",)).run()
