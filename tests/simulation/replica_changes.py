"""New disks, unfinished copies, torn bulk writes and changes between three and five replicas, among other faults."""

from unittest import mock

from msgspec.structs import replace

from padsum.coordinator.requests import ChangeRoster
from padsum.protocol.log import get_blob_digests
from padsum.protocol.roster import Endpoint, Member, sign_roster
from padsum.protocol.signing import Signer
from padsum.replication.segments import FORMAT_VERSION, encode_frame
from padsum.replication.store import Progress
from tests.simulation.durability import get_blob_name
from tests.simulation.federation import Simulation
from tests.simulation.machines import AUTHORITY_KEY, CoordinatorMachine
from tests.simulation.read_faults import ReadFaults
from tests.simulation.retention import list_work

REPLICA_FAULT_KINDS = ("new_disk", "deferred_copy", "torn_bulk_write", "resize", "resize_after_new_disks")
OTHER_FAULT_KINDS = (
    "coordinator_crash",
    "coordinator_pause",
    "damaged_blob",
    "full_disk",
    "handover",
    "partition",
    "prune",
    "read_errors",
    "slow_machine",
    "torn_write",
    "total_power_loss",
)
# By then the log has several segments.
FIRST_FAULT_TIME_S = 10.0
LAST_FAULT_TIME_S = 18
OPERATOR_INTERVAL_S = 0.5
# A copy then takes several replies.
BATCH_BLOB_BYTES = 300


class ReplicaFaults(ReadFaults):
    def inject_new_disk(self, duration_s):
        """A slow disk prolongs the copy, so that other faults meet it."""
        for machine in self._select_coordinators():
            self._crash_machine(machine, 0.1, is_power_loss=False, files={})
            latency_s = self._generator.choice((0.002, 0.1))
            self._set_temporarily(machine.disk, "latency_s", latency_s, 0.002, 2 * duration_s)

    def inject_deferred_copy(self, duration_s):
        """A replica restarts with the disk of a joiner of release 0.5.0: old blobs are absent, or torn."""
        for machine in self._select_coordinators():
            files, work = dict(machine.disk.files), list_work(machine.disk, "log")
            if not (work and machine.is_serving and machine.replica_state):
                continue
            store = machine.coordinator.replica._store
            stop_index = max(self._generator.randint(0, store.state.index) + 1, store.deferred_indexes.stop)
            for entry in work:
                for name in map(get_blob_name, get_blob_digests(entry.body)) if entry.index < stop_index else ():
                    if files.pop(name, None) and self._generator.random() < 0.3:
                        files[name] = b""
            progress = Progress(FORMAT_VERSION, deferred_range=(1, stop_index))
            files["data/replica/progress"] = encode_frame(progress)
            self._crash_machine(machine, duration_s, is_power_loss=False, files=files)

    def inject_torn_bulk_write(self, duration_s):
        """A replica with a new disk loses power during its copy, and restarts with what that has left."""
        for machine in self._select_coordinators():
            self._crash_machine(machine, 0.1, is_power_loss=False, files={})

            def interrupt(machine=machine):
                self.counts["torn_bulk_writes"] += 1
                self._stop_machine(machine, duration_s, is_power_loss=True)

            self._set_temporarily(machine.disk, "interrupt_bulk_write", interrupt, None, 8.0)
        self.min_end_time = max(self.min_end_time, self._timeline.now + 4)

    def inject_resize(self, duration_s):
        self._simulation.request_resize()

    def inject_resize_after_new_disks(self, duration_s):
        """A minority gets new and slow disks. The operator changes the number of replicas as soon as all vote."""
        coordinators = self._simulation.coordinators

        def do_all_vote():
            return all(machine.replica_state in ("leader", "follower") for machine in coordinators)

        for machine in self._sample_machines(coordinators[:3], len(coordinators) // 2):
            self._crash_machine(machine, 0.1, is_power_loss=False, files={})
            self._set_temporarily(machine.disk, "latency_s", 0.1, 0.002, 20.0)
        self._continue_after(0.2, lambda: self._run_when(do_all_vote, self.inject_resize, 20.0), 4)

    def publish_roster(self, signed_roster):
        self._run_at_leaders(lambda machine, _: machine.handle_operator_request(ChangeRoster(signed_roster)))

    def _get_min_replica_count(self):
        simulation = self._simulation
        return min(simulation.target_count, *simulation.get_replica_counts())


class ReplicaChangeSimulation(Simulation):
    """Its operator changes the number of replicas once, and erases the disks that a shrinking has retired."""

    def __init__(self, seed, *, fault_kinds=(), **options):
        super().__init__(seed, **options)
        generator = self.generator
        if len(self.coordinators) == 3 and generator.random() < 0.4:
            self._add_coordinators()
        kinds = fault_kinds or (
            *generator.sample(REPLICA_FAULT_KINDS, generator.randint(2, 4)),
            *generator.sample(OTHER_FAULT_KINDS, generator.randint(0, 2)),
        )
        self.faults = ReplicaFaults(self, kinds)
        self.target_count = len(self.coordinators)
        self._replica_counts, self._commit_index = (self.target_count,), 0
        self._resized_roster = None

    def run(self, run_faults=None):
        with mock.patch("padsum.replication.transfer.BATCH_BLOB_BYTES", BATCH_BLOB_BYTES):
            return super().run(run_faults)

    def get_replica_counts(self):
        """Return those after the last entry that any replica has committed."""
        for machine in self.coordinators:
            if machine.is_serving and (state := machine.coordinator.replica.state).index > self._commit_index:
                self._replica_counts, self._commit_index = state.replica_counts or self._replica_counts, state.index
        return self._replica_counts

    def request_resize(self):
        if self._resized_roster is not None:
            return
        initial_count, self.target_count = self.target_count, 3 if self.target_count == 5 else 5
        added = self._add_coordinators()
        roster = replace(
            self.signed_roster.roster,
            version=2,
            coordinators=tuple(Member(item.node_id, item.name, item.name.encode()) for item in self.coordinators),
            coordinator_counts=(initial_count, self.target_count),
            endpoints=self.signed_roster.roster.endpoints
            + tuple(Endpoint("coordinator", item.node_id, f"{item.name}:1") for item in self.coordinators),
        )
        self._resized_roster = sign_roster(roster, Signer(AUTHORITY_KEY))
        for machine in added:
            machine.bundled_roster = self._resized_roster
            machine.start()
        self._continue_resize()

    def _add_coordinators(self):
        added = [CoordinatorMachine(self, key) for key in range(len(self.coordinators), 5)]
        for machine in added:
            machine.disk.observe_write = self.observe_replica_write
        self.coordinators += added
        return added

    def _continue_resize(self):
        """Do what `padsum resize-coordinators` does."""
        machines = self.coordinators[: self.target_count]
        stores = [machine.coordinator.replica._store for machine in machines if machine.is_serving]
        if len(stores) < len(machines) or not all(
            store.state.replica_counts == (self.target_count,) for store in stores
        ):
            if not any(store.state.signed_roster == self._resized_roster for store in stores):
                self.faults.publish_roster(self._resized_roster)
            self.timeline.schedule(self.timeline.now + OPERATOR_INTERVAL_S, None, self._continue_resize)
            return
        self.faults.counts[f"changes_to_{self.target_count}_replicas"] += 1
        self.get_replica_counts()
        for machine in self.coordinators[self.target_count :]:
            machine.retire()
            machine.disk.restore({})
        del self.coordinators[self.target_count :]

    def _run_random_faults(self):
        self.faults.schedule_faults(FIRST_FAULT_TIME_S, LAST_FAULT_TIME_S, max_count=8)
        self.run_until_faults_end(LAST_FAULT_TIME_S + 1)

    def _find_missing_progress(self, repaired_at):
        if self.get_replica_counts() != (self.target_count,) or len(self.coordinators) != self.target_count:
            return f"replica_counts={self.get_replica_counts()}; expected {self.target_count}"
        return super()._find_missing_progress(repaired_at)
