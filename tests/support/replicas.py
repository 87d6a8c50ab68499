"""Replicas with real etcd members, sockets and disks, in the test's own event loop."""

import asyncio
import errno
import os
import shutil
import time
from functools import partial

from padsum import storage
from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator.archive import Archive
from padsum.coordinator.maintenance_requests import MaintenanceRequest, PruneAggregates
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.retention import prune_aggregates
from padsum.operations.provision import provision_federation
from padsum.protocol.log import JobChanged, RoundClosed, RoundSaved, RoundsReserved
from padsum.protocol.signing import compute_digest
from padsum.replication.disk import Disk
from padsum.replication.environment import Environment
from padsum.replication.errors import ReplicationError
from padsum.transport.rpc import serve_requests
from padsum.transport.server import serve_connections
from padsum.transport.tls import create_server_context
from tests.support.events import EventList
from tests.support.latest_job import get_job_state
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async

HOSPITAL_IDS = tuple(range(11))
# Format version 1, which has no checksums, with one byte per value.
AGGREGATE_HEADER = b"PSAG\x01\x01\0\0"


def build_opening(round_id):
    return RoundsReserved(round_id, 1)


async def commit_and_store(leadership, body, blobs=()):
    """Also wait for the leader's own disk, from which these helpers read the state."""
    entry = await leadership.commit(body, blobs)
    await leadership._leadership.wait_until_stored()
    return entry


async def close_round(replica, leadership, size_bytes=2000):
    """Open and close a round as a leader does, unless a closed one is left over. Return its RoundClosed entry."""
    if get_job_state(replica.state).status is None:
        model = os.urandom(100)
        await leadership.commit(JobChanged("running", compute_digest(model), True), [model])
    if not replica.state.closed_entries:
        opening, masked_sum = build_opening(replica.state.next_round_id), os.urandom(size_bytes)
        await leadership.commit(opening)
        closing = RoundClosed(opening.first_round_id, bytes(32), HOSPITAL_IDS, compute_digest(masked_sum))
        await commit_and_store(leadership, closing, [masked_sum])
    return replica.state.closed_entries[0]


async def save_round(replica, leadership, size_bytes=2000, has_checkpoint=False):
    closed = (await close_round(replica, leadership, size_bytes)).body
    # As in a real round, the aggregate follows from the stored masked sum.
    aggregate, model = AGGREGATE_HEADER + await replica.read_blob(closed.masked_sum_digest), os.urandom(100)
    body = RoundSaved(
        closed.round_id, HOSPITAL_IDS, 1, compute_digest(aggregate), compute_digest(model), has_checkpoint
    )
    return await commit_and_store(leadership, body, [aggregate, model] if has_checkpoint else [aggregate])


async def verify_log(replica):
    """Stand in for the quorum of hospitals, which is one. A real round or prune follows their comparison."""
    if replica.get_unverified_reason():
        replica.observe_witness(HOSPITAL_IDS[-1], None)
        await replica._witnesses.find_unknown_entries()
        replica._advance_machine()


async def serve_replica(replica, config):
    async def handle_request(request):
        if isinstance(request, PruneAggregates):
            await verify_log(replica)
            return await prune_aggregates(replica, Archive(replica, config.data_directory), request)
        return await replica.handle_operator_request(request)

    async def handle_connection(connection):
        if connection.peer.role == "operator":
            await serve_requests(connection, MaintenanceRequest | PruneAggregates, handle_request)
        else:
            await replica.serve_peer(connection)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(replica.run())
        context = create_server_context(config.credentials)
        tasks.create_task(serve_connections(config.listen_address, context, handle_connection))


class ReplicaCluster:
    def __init__(self, directory, port_allocator, replica_count):
        self.directory = directory
        federation = Federation(hospital_count=len(HOSPITAL_IDS), coordinator_count=replica_count)
        provision_federation(federation, directory, port_allocator)
        self.configs = [load_coordinator_config(directory / f"coordinator-{key}") for key in range(replica_count)]
        self.replicas = {}
        self.events = {}
        self.saved_entries = []
        # Writes below these directories fail.
        self.full_directories = set()
        # Writes below these directories take that much longer.
        self.write_delays_s = {}
        self._tasks = {}

    def _write_unless_full(self, write, path, *arguments):
        if self.full_directories.intersection(path.parents):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        time.sleep(sum(self.write_delays_s.get(parent, 0) for parent in path.parents))
        write(path, *arguments)

    def start(self, *replica_ids):
        disk = Disk(
            write_durably=partial(self._write_unless_full, storage.write_durably),
            rewrite_durably=partial(self._write_unless_full, storage.rewrite_durably),
            append_durably=partial(self._write_unless_full, storage.append_durably),
        )
        for key in replica_ids or range(len(self.configs)):
            self.events[key] = EventList()
            self.replicas[key] = RoundReplica(self.configs[key], self.events[key], Environment(disk=disk))
            self._tasks[key] = asyncio.create_task(serve_replica(self.replicas[key], self.configs[key]))

    async def prune_aggregates(self, leader_id, before_round_id):
        await verify_log(replica := self.replicas[leader_id])
        return await prune_aggregates(
            replica, Archive(replica, self.configs[leader_id].data_directory), PruneAggregates(before_round_id)
        )

    async def stop(self, *replica_ids):
        """Stop the replicas without notice to their peers, and raise what any of them has raised."""
        replica_ids = replica_ids or list(self._tasks)
        tasks = [self._tasks.pop(key) for key in replica_ids]
        for key, task in zip(replica_ids, tasks, strict=True):
            del self.replicas[key]
            task.cancel()
        for outcome in await asyncio.gather(*tasks, return_exceptions=True):
            if not isinstance(outcome, asyncio.CancelledError):
                raise outcome

    def get_directory(self, replica_id):
        return self.configs[replica_id].data_directory / "replica"

    def get_blob_path(self, replica_id, digest):
        return self.get_directory(replica_id) / "blobs" / digest.hex()[:2] / digest.hex()

    def copy_disk(self, replica_id):
        """Return a function that puts the present files back."""
        copy_directory = self.directory / f"copy-{time.monotonic_ns()}"
        ignore_transient = shutil.ignore_patterns("masked-sums", ".*")
        shutil.copytree(self.get_directory(replica_id), copy_directory, ignore=ignore_transient)

        def restore_disk():
            self.wipe_disk(replica_id)
            shutil.copytree(copy_directory, self.get_directory(replica_id))

        return restore_disk

    def wipe_disk(self, replica_id):
        shutil.rmtree(self.configs[replica_id].data_directory)

    async def find_leader(self):
        """Return the ID and the Leadership of a replica that leads."""
        waiters = {asyncio.create_task(replica.wait_for_leadership()): key for key, replica in self.replicas.items()}
        try:
            done, _ = await asyncio.wait(
                [*waiters, *self._tasks.values()], timeout=WAIT_TIMEOUT_S, return_when=asyncio.FIRST_COMPLETED
            )
            assert done, [replica.get_status() for replica in self.replicas.values()]
            task = done.pop()
            leadership = task.result()
            return waiters[task], leadership
        finally:
            for waiter in waiters:
                waiter.cancel()

    async def save_rounds(self, round_count, **options):
        """Save rounds across any changes of leader. Return the leader's ID, then the other running replicas'."""
        expected_count = len(self.saved_entries) + round_count
        while len(self.saved_entries) < expected_count:
            leader_id, leadership = await self.find_leader()
            try:
                await verify_log(self.replicas[leader_id])
                self.saved_entries.append(await save_round(self.replicas[leader_id], leadership, **options))
            except ReplicationError:
                await asyncio.sleep(0.05)
        return leader_id, *(key for key in sorted(self.replicas) if key != leader_id)

    async def wait_until_healthy(self):
        """Wait until every running replica votes, also in etcd, and has all saved rounds."""
        index = self.saved_entries[-1].index if self.saved_entries else 1

        def is_healthy(key, replica):
            state = replica.get_status().replicas[key].state
            return state in ("leader", "follower") and replica.state.index >= index

        await wait_until_async(
            lambda: all(is_healthy(*item) for item in self.replicas.items()), "all replicas were healthy"
        )

    async def wait_for_reason(self, text):
        def has_reason():
            return any(text in (replica.get_status().waiting_for or "") for replica in self.replicas.values())

        await wait_until_async(has_reason, f"a status named {text!r}")

    async def assert_no_loss(self):
        """Check that every running replica has every round that was reported as saved, with its aggregate."""
        await self.save_rounds(1)
        await self.wait_until_healthy()
        for key, replica in self.replicas.items():
            for entry in self.saved_entries:
                assert await replica.read_entries(entry.index, 1) == [entry]
                digest = entry.body.aggregate_digest
                assert compute_digest(self.get_blob_path(key, digest).read_bytes()) == digest

    async def present_witnesses(self, entries_by_hospital):
        """Present the entries to every replica, also unasked, until cancelled."""
        while True:
            for replica in self.replicas.values():
                for hospital_id, entry in entries_by_hospital.items():
                    replica.observe_witness(hospital_id, entry)
            await asyncio.sleep(0.05)
