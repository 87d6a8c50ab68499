"""Prunes among damaged blobs, absent replicas and recoveries destroy nothing else. The planted bugs show that."""

from collections import Counter

import pytest

from padsum.replication.records import LogPosition
from tests.simulation.federation import Simulation
from tests.simulation.loop import ViolationError
from tests.support.planting import plant_wrappers

SEED_COUNT = 6
MAX_SEED_COUNT = 30
FAULT_KINDS = {
    "missed prune": ("missed_prune",),
    "damaged checkpoint": ("damaged_checkpoint",),
    "recovery": ("prune_after_recovery",),
    "mixed": ("missed_prune", "damaged_blob", "prune", "full_disk", "partition", "job_change", "handover"),
}


async def take_any_entry(find_checkpoint, store, series_id, indexes):
    return (await store.read_records(indexes[-1], 1))[0].entry if indexes else None


async def skip_verification(verify_blobs, store, entry):
    return True


async def skip_archive(write_file, store, path, *arguments):
    if "/replaced/" not in str(path):
        await write_file(store, path, *arguments)


BUGS = {
    "deletion_without_own_checkpoint": (
        "missed prune",
        "no intact checkpoint follows",
        {"replication.pruning._find_intact_checkpoint": take_any_entry},
    ),
    "checkpoint_is_not_verified": (
        "damaged checkpoint",
        "no intact checkpoint follows",
        {"replication.store.ReplicaStore.verify_blobs": skip_verification},
    ),
    "prune_of_another_log": (
        "recovery",
        "without a prune of the log",
        {"replication.pruning.fetch_pruned_indexes": lambda fetch, peer, _: fetch(peer, LogPosition())},
    ),
    "lost_rounds_are_not_kept": (
        "recovery",
        "not kept aside",
        {"replication.store.ReplicaStore._write_file": skip_archive},
    ),
}


@pytest.mark.parametrize("name", FAULT_KINDS)
def test_only_a_prune_of_the_same_log_destroys_saved_work(name):
    counts = Counter()
    for seed in range(MAX_SEED_COUNT):
        # In most seeds, the faults end before a recovery's prune.
        if seed < SEED_COUNT or not counts["deleted_blobs"]:
            counts += Simulation(seed, fault_kinds=FAULT_KINDS[name]).run().counts
    assert counts["deleted_blobs"] > 0


@pytest.mark.parametrize("name", BUGS)
def test_simulation_catches_planted_loss(monkeypatch, name):
    kinds_name, expected_text, wrappers = BUGS[name]
    plant_wrappers(monkeypatch, wrappers)
    with pytest.raises(ViolationError, match=expected_text):
        for seed in range(MAX_SEED_COUNT):
            Simulation(seed, fault_kinds=FAULT_KINDS[kinds_name]).run()
