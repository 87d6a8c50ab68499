"""An exhaustive search of prunes, which the replica machine does not see, on two real stores.

Replica 0 saves and prunes. Replica 1 lags, forks, has a damaged checkpoint or is restored. Each step ends in a restart.
"""

import contextlib
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from padsum.coordinator.round_log import RoundLogFormat
from padsum.replication import pruning
from padsum.replication.store import ReplicaStore
from tests.replication.exploration.world import InvariantError
from tests.replication.test_pruning import Log, build_peers
from tests.simulation.disk import REPLICA_DISK, Disk, DiskPath
from tests.simulation.retention import LOW_FREE_BYTES, RetentionChecker, find_blob_name
from tests.simulation.test_retention import BUGS
from tests.support.latest_job import get_job_state
from tests.support.planting import plant_wrappers

STEP_COUNT = 4


class MemoryLog(Log):
    def __init__(self, replica_id, files):
        self.disk = Disk(random.Random(0))
        self.disk.restore(dict(files))
        process = SimpleNamespace(is_alive=True, machine=self)
        ReplicaStore.__init__(self, DiskPath(process, "data/replica"), RoundLogFormat(), disk=REPLICA_DISK)
        self._owner_id, self.sent_blob_count = replica_id, 0

    async def run_read(self, function):
        return function()

    def build_model(self, round_id):
        return f"model {self._owner_id} {round_id}".encode()

    async def freeze_files(self):
        await self.save_commit()
        return frozenset(self.disk.files.items())


async def save_and_prune(leader, follower):
    await leader.save_round()
    await leader.prune(await leader.save_round(has_checkpoint=True))


async def follow_with_full_disk(leader, follower):
    follower.disk.free_bytes = LOW_FREE_BYTES
    await follower.probe_disk()
    peers = build_peers(leader)
    peers.get_live_peers = mock.Mock(side_effect=[[leader], StopAsyncIteration])
    with contextlib.suppress(StopAsyncIteration):
        await pruning._follow_peers(follower, peers)


async def damage_checkpoint(leader, follower):
    follower.disk.files[find_blob_name(follower.disk, get_job_state(follower.state).checkpoint.digest)] = b"damaged"


STEPS = {
    "round": lambda leader, _: leader.save_round(),
    "checkpoint": lambda leader, _: leader.save_round(has_checkpoint=True),
    "prune": save_and_prune,
    "forked round": lambda _, follower: follower.save_round(),
    "forked checkpoint": lambda _, follower: follower.save_round(has_checkpoint=True),
    "copy": lambda leader, follower: follower.copy_from(leader),
    "full disk": follow_with_full_disk,
    "damage": damage_checkpoint,
}


async def run_step(state, trace):
    """Run the last step of `trace`. Return the next state and the number of deleted blobs."""

    def require_condition(condition, promise, detail):
        if not condition:
            raise InvariantError(f"{promise}: {detail}, after steps={trace}")
        return True

    checker = RetentionChecker(SimpleNamespace(now=0.0), SimpleNamespace(require=require_condition))
    logs = [MemoryLog(*item) for item in enumerate(state)]
    for log in logs:
        for name, data in log.disk.files.items():
            checker.observe_write(log.disk, name, b"", data)
        log.disk.observe_write = checker.observe_write
        await log.open()
    await STEPS[trace[-1]](*logs)
    await pruning.delete_pruned_blobs(logs[1])
    return tuple([await log.freeze_files() for log in logs]), checker.deleted_count


async def explore_prunes():
    """Return the numbers of states and of deleted blobs. A restore may follow any step, and does not count as one."""
    log = MemoryLog(0, ())
    await log.start_job()
    for has_checkpoint in (True, False):
        await log.save_round(has_checkpoint)
    backup = await log.freeze_files()
    queue, visited, total_count = [((backup, backup), ())], {(backup, backup)}, 0
    for state, trace in queue:
        for name in STEPS if len(trace) < STEP_COUNT else ():
            result, deleted_count = await run_step(state, (*trace, name))
            total_count += deleted_count
            for successor in (result, (result[0], backup)):
                if successor not in visited:
                    visited.add(successor)
                    queue.append((successor, (*trace, name)))
    return len(visited), total_count


@pytest.fixture(autouse=True)
def patch_storage(monkeypatch):
    monkeypatch.setattr(pruning, "PEER_INTERVAL_S", 0.0)
    for module in ("store", "segments"):
        monkeypatch.setattr(f"padsum.replication.{module}.remove_temporary_files", lambda _: None)


async def test_no_sequence_of_steps_destroys_saved_work():
    state_count, deleted_count = await explore_prunes()
    assert state_count > 500 and deleted_count > 500


@pytest.mark.parametrize("name", BUGS)
async def test_search_finds_planted_loss(monkeypatch, name):
    _, expected_text, wrappers = BUGS[name]
    plant_wrappers(monkeypatch, wrappers)
    with pytest.raises(InvariantError, match=expected_text):
        await explore_prunes()
