"""Prunes and damaged blobs, and the check that no coordinator destroys saved work. It reads only the disks."""

import hashlib
from functools import lru_cache

from padsum.coordinator.round_log import decode_record
from padsum.protocol.log import AggregatesPruned, JobChanged, RoundSaved, get_blob_digests
from padsum.replication.segments import split_frames
from tests.simulation.aggregator_faults import AggregatorFaults

# Blobs are refused at this much free space, and small files are not.
LOW_FREE_BYTES = 2**20


@lru_cache(maxsize=256)
def decode_entries(data):
    """Return the entries in the content of a segment, or of a file in `replaced/`."""
    return [decode_record(payload).entry for payload in split_frames(data)[1:]]


def list_work(disk, directory_name):
    """Return the saved rounds and job entries in that directory of a replica."""
    contents = [data for name, data in disk.files.items() if f"/{directory_name}/" in name and name.endswith(".log")]
    return [entry for data in contents for entry in decode_entries(data) if is_work(entry)]


def is_work(entry):
    return isinstance(entry.body, RoundSaved | JobChanged)


def is_checkpoint(entry):
    return entry.body.model_digest in get_blob_digests(entry.body)


def find_blob_name(disk, digest):
    return next((name for name in disk.files if name.endswith(f"/blobs/{digest.hex()[:2]}/{digest.hex()}")), None)


def has_intact_blob(disk, digest):
    return hashlib.sha256(disk.files.get(find_blob_name(disk, digest), b"")).digest() == digest


def _list_checkpoints(machine):
    jobs = machine.coordinator.replica.state.jobs.values()
    return [job.checkpoint for job in jobs if job.checkpoint.round_id and job.checkpoint.digest]


class RetentionChecker:
    """A disk loses an entry only to `replaced/`, and a blob only by a prune of its job and log that leaves a model."""

    def __init__(self, timeline, checker):
        self.deleted_count = 0
        # By (disk, digest): when a fault has last damaged that blob.
        self.damage_times = {}
        self._timeline, self._require = timeline, checker.require
        self._unread_writes = []
        # By hash, every entry that any disk has held. The prunes among them have the time of their first write.
        self._entries, self._prunes = {}, []

    def observe_write(self, disk, name, old_data, data):
        """`old_data` is what complete writes have left in the file, and `data` is None for a deletion."""
        if "/replica/log/" in name:
            self._unread_writes.append((self._timeline.now, data or b""))
            if not (data or b"").startswith(old_data):
                self._check_entries(disk, old_data, data or b"")
        elif "/replica/blobs/" in name and data is None:
            self.deleted_count += 1
            self._check_deletion(disk, bytes.fromhex(name.rpartition("/")[2]))

    def _check_entries(self, disk, old_data, data):
        kept_entries = decode_entries(data) + list_work(disk, "replaced")
        for entry in filter(is_work, decode_entries(old_data)):
            self._require(entry in kept_entries, "P3", f"entry index={entry.index} is overwritten, and not kept aside")

    def _check_deletion(self, disk, digest):
        label = f"blob {digest.hex()[:8]} is deleted"
        is_replaced = any(digest in get_blob_digests(entry.body) for entry in list_work(disk, "replaced"))
        self._require(not is_replaced, "P3", f"{label}, although a replaced entry names it")
        work = list_work(disk, "log")
        entries = [entry for entry in work if digest in get_blob_digests(entry.body)]
        if not self._require(entries, "P3", f"{label}, although no entry on its disk names it"):
            return
        entry = max(entries, key=lambda entry: entry.index)
        pruned_at = self._find_prune_time(entry)
        if self._require(pruned_at is not None, "P3", f"{label} without a prune of the log of index={entry.index}"):
            has_model = any(
                item.index > entry.index and is_checkpoint(item) and self._was_intact(disk, item, pruned_at)
                for item in work
                if item.body.job_id == entry.body.job_id
            )
            self._require(has_model, "P3", f"{label}, and no intact checkpoint follows index={entry.index}")

    def _was_intact(self, disk, entry, since):
        """A replica cannot notice damage that follows its verification."""
        return all(
            has_intact_blob(disk, digest) or self.damage_times.get((disk, digest), -1) >= since
            for digest in get_blob_digests(entry.body)
        )

    def _find_prune_time(self, entry):
        """Return when the first prune that releases `entry`, and descends from it, was written."""
        for written_at, data in self._unread_writes:
            for item in decode_entries(data):
                if isinstance(item.body, AggregatesPruned) and item.entry_hash not in self._entries:
                    self._prunes.append((written_at, item))
                self._entries[item.entry_hash] = item
        self._unread_writes.clear()
        for written_at, ancestor in self._prunes:
            if entry.body.job_id == ancestor.body.job_id and entry.index < ancestor.body.checkpoint_index:
                while ancestor.index > entry.index:
                    ancestor = self._entries[ancestor.previous_hash]
                if ancestor == entry:
                    return written_at
        return None


class RetentionFaults(AggregatorFaults):
    def inject_damaged_blob(self, duration_s):
        for machine in self._select_coordinators()[:1]:
            if work := list_work(machine.disk, "log"):
                self._damage_blob(machine, self._generator.choice(get_blob_digests(self._generator.choice(work).body)))

    def inject_damaged_checkpoint(self, duration_s):
        """A prune follows before the scrubber has found the damage."""

        def damage_and_prune(follower):
            self._damage_blob(follower, self._generator.choice(_list_checkpoints(follower)).digest)
            self._continue_after(0.01, lambda: self.inject_prune(duration_s), 2)

        self._run_when(self._find_follower_with_checkpoint, damage_and_prune, 15.0)

    def inject_missed_prune(self, duration_s):
        """A follower is away during a prune past its own end. It may return with a full disk."""

        def stop_follower(follower):
            self._stop_machine(follower, 40.0)
            self._prune_and_restart([follower], duration_s, (0, LOW_FREE_BYTES, 2**40))

        self._run_when(self._find_follower_with_checkpoint, stop_follower, 15.0)

    def inject_prune_after_recovery(self, duration_s):
        """The coordinators that hold the lost rounds return with full disks, after a prune of the recovered log."""

        def prune_without_absent():
            absent = [machine for machine in self._simulation.coordinators if not machine.process.is_alive]
            self._prune_and_restart(absent, duration_s, (0, LOW_FREE_BYTES))

        def recover(_):
            self.inject_forced_recovery(duration_s, prune_without_absent)

        def is_checkpoint_second_next():
            """The two lost rounds then end in a checkpoint, which would permit the deletion of the first."""
            follower = self._find_follower_with_checkpoint()
            return follower and follower.coordinator.replica.state.saved_round_count % 3 == 1

        self._run_when(is_checkpoint_second_next, recover, 15.0)

    def _prune_and_restart(self, machines, duration_s, free_byte_counts):
        def prune(_):
            self.inject_prune(duration_s)
            self._continue_after(0.5, restart, 4)

        def restart():
            for machine in machines if self._is_active else ():
                free_bytes = self._generator.choice(free_byte_counts)
                self._set_temporarily(machine.disk, "free_bytes", free_bytes, 2**40, 3.0)
                machine.start()

        saved_rounds = self._simulation.checker.saved_rounds
        expected_count = len(saved_rounds) + 4
        self._run_when(lambda: len(saved_rounds) >= expected_count, prune, 15.0)

    def _find_follower_with_checkpoint(self):
        coordinators = self._simulation.coordinators
        if all(machine.is_serving and machine.replica_state in ("leader", "follower") for machine in coordinators):
            followers = [machine for machine in coordinators if machine.replica_state == "follower"]
            return next((item for item in followers if _list_checkpoints(item)), None)
        return None

    def _damage_blob(self, machine, digest):
        """Only one copy of a blob is damaged at a time."""
        simulation, disk = self._simulation, machine.disk
        if self._is_active and all(has_intact_blob(item.disk, digest) for item in simulation.coordinators):
            self.counts["damaged_blobs"] += 1
            simulation.retention.damage_times[disk, digest] = self._timeline.now
            disk.files[find_blob_name(disk, digest)] += b"?"
