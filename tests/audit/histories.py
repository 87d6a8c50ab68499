"""Builds a correct history in memory, lets a test damage it, and writes it with the product's own writers."""

import hashlib
import re
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from padsum import events
from padsum.audit.checker import verify_history
from padsum.audit.summaries import verify_summaries, write_summary
from padsum.bench.recorder import Recorder
from padsum.protocol.log import Entry, JobChanged, JobSummary, LogState, RoundSaved
from padsum.replication.blobs import BlobFiles
from padsum.replication.records import Ballot, LogRecord
from padsum.replication.segments import FORMAT_VERSION, SegmentHeader, encode_frame

HOSPITAL_IDS = tuple(range(13))
PARTICIPANT_IDS = HOSPITAL_IDS[:12]  # The upload of hospital 12 is always late.
COORDINATOR_IDS = (0, 1, 2)
ROUND_IDS = (1, 2, 3, 4, 5)
SLOW_JOB_ID, FAST_JOB_ID = "5", "f"
LIFETIME_S = 30.0
UPDATE_LENGTH = 50


def create_key_id(round_id, sender_id, recipient_id):
    return hashlib.sha256(f"{round_id} {sender_id} {recipient_id}".encode()).digest()[:16]


def list_all_peers(sender_id):
    return tuple(peer_id for peer_id in HOSPITAL_IDS if peer_id != sender_id)


def assert_violation(history, promise, pattern, other_promises=()):
    verification = history.verify()
    assert any(re.match(f"{promise}: .*{pattern}", message) for message in verification.violations), verification
    violated = {name for name, result in verification.promises.items() if result.status == "violated"}
    assert violated == {promise, *other_promises}, verification.violations
    # Summaries find the same, except that a key which differs between two machines is only missing evidence.
    for name, result in history.verify_summaries().promises.items():
        assert (result.status == "violated") == (name in violated) or (name, result.status) == ("P2", "incomplete")


class HistoryBuilder:
    """`list_recipients(sender_id)` gives the peers for which a hospital draws pads."""

    def __init__(
        self,
        directory,
        scheme="striped",
        list_recipients=list_all_peers,
        participant_ids=PARTICIPANT_IDS,
        round_ids=ROUND_IDS,
    ):
        self.directory = directory
        self.events = defaultdict(list)
        self.updates = defaultdict(dict)  # hospital ID -> round ID -> vector
        self.log_bodies = {coordinator_id: [] for coordinator_id in COORDINATOR_IDS}
        self.blobs = {coordinator_id: {} for coordinator_id in COORDINATOR_IDS}
        self._rng = np.random.default_rng(0)
        for coordinator_id in COORDINATOR_IDS:
            self.events[f"coordinator-{coordinator_id}"].append(events.ReplicaStateChanged("follower", ""))
        for round_id in round_ids:
            self._add_uploads(round_id, scheme, list_recipients)
            self._add_responses(round_id, list_recipients, participant_ids)
            self._add_save(round_id, participant_ids)

    def _add_receipt(self, hospital_id, round_id, operation, peer_ids, key_ids):
        lifetimes_s = (LIFETIME_S,) * len(peer_ids)
        delivery = events.KeysDelivered(hospital_id, operation, round_id, peer_ids, key_ids, 200, lifetimes_s)
        self.events["key-server-0"].append(delivery)
        receipt = events.PadsReceived(round_id, operation, peer_ids, key_ids, self.get_time(hospital_id, round_id))
        self.events[f"hospital-{hospital_id}"].append(receipt)

    @staticmethod
    def get_time(hospital_id, round_id):
        """The hospitals' clocks are days apart."""
        return 100_000.0 * hospital_id + round_id

    def _add_uploads(self, round_id, scheme, list_recipients, job_id=""):
        plan = events.PlanAccepted(round_id, b"plan%d" % round_id, scheme, 2, 12, HOSPITAL_IDS, 2, 1, job_id=job_id)
        for hospital_id in HOSPITAL_IDS:
            log, peer_ids = self.events[f"hospital-{hospital_id}"], tuple(list_recipients(hospital_id))
            key_ids = tuple(create_key_id(round_id, hospital_id, peer_id) for peer_id in peer_ids)
            log.append(plan)
            if not peer_ids:
                continue
            self._add_receipt(hospital_id, round_id, "enc_keys", peer_ids, key_ids)
            self.updates[hospital_id][round_id] = self._rng.integers(-127, 128, UPDATE_LENGTH, dtype=np.int8)
            log.append(events.UpdateMasked(round_id, round_id, round_id - 1, ()))
            log.append(events.PadsUsed(round_id, "mask", peer_ids, key_ids, self.get_time(hospital_id, round_id) + 1))

    def _add_responses(self, round_id, list_recipients, participant_ids):
        plan_hash = b"plan%d" % round_id
        for holder_id in HOSPITAL_IDS:
            log = self.events[f"hospital-{holder_id}"]
            sender_ids = [sender_id for sender_id in HOSPITAL_IDS if holder_id in list_recipients(sender_id)]
            pads = {sender_id: create_key_id(round_id, sender_id, holder_id) for sender_id in sender_ids}
            self._add_receipt(holder_id, round_id, "dec_keys", tuple(pads), tuple(pads.values()))
            log.append(events.ListConfirmed(round_id, plan_hash, participant_ids))
            used = {sender_id: pads.pop(sender_id) for sender_id in sender_ids if sender_id in participant_ids}
            used_at = self.get_time(holder_id, round_id) + 1
            log.append(events.PadsUsed(round_id, "response", tuple(used), tuple(used.values()), used_at))
            log.append(events.ResponseSent(round_id, plan_hash, participant_ids, HOSPITAL_IDS[:8]))
            log.append(events.PadsDestroyed(round_id, tuple(pads.values())))

    def _add_save(self, round_id, participant_ids, job_id="", cohort_ids=HOSPITAL_IDS):
        total = sum(self.updates[hospital_id][round_id].astype(np.int32) for hospital_id in participant_ids)
        blob, model_digest = b"PSAG\x01\x04\0\0" + total.astype("<i4").tobytes(), b"model%d" % round_id
        digest = hashlib.sha256(blob).digest()
        for coordinator_id in COORDINATOR_IDS:
            self.blobs[coordinator_id][round_id] = (digest, blob)
            self.log_bodies[coordinator_id].append(
                RoundSaved(round_id, participant_ids, round_id, digest, model_digest, False, job_id=job_id)
            )
            self.events[f"coordinator-{coordinator_id}"].append(events.BlobWritten(digest))
        self.events["coordinator-0"] += [
            events.RoundCloseCommitted(round_id, participant_ids),
            events.BlobsReplicated((digest,), (0, 1)),
            events.RoundSaveCommitted(round_id, participant_ids, digest, model_digest, job_id),
        ]
        for hospital_id in cohort_ids:
            self.events[f"hospital-{hospital_id}"].append(events.VersionShown(round_id, model_digest, job_id))

    def find_event(self, node_name, event_type, **fields):
        """Return the index and the value of the first matching event."""
        return next(
            (index, event)
            for index, event in enumerate(self.events[node_name])
            if isinstance(event, event_type) and all(getattr(event, key) == value for key, value in fields.items())
        )

    def change_event(self, node_name, event_type, match, **changes):
        index, event = self.find_event(node_name, event_type, **match)
        self.events[node_name][index] = replace(event, **changes)

    def remove_event(self, node_name, event_type, **fields):
        del self.events[node_name][self.find_event(node_name, event_type, **fields)[0]]

    def change_plans(self, round_id, **changes):
        for hospital_id in HOSPITAL_IDS:
            self.change_event(f"hospital-{hospital_id}", events.PlanAccepted, {"round_id": round_id}, **changes)

    def replace_key_id(self, old_key_id, new_key_id, node_names):
        for node_name in node_names:
            for index, event in enumerate(self.events[node_name]):
                if old_key_id in getattr(event, "key_ids", ()):
                    key_ids = tuple(new_key_id if key_id == old_key_id else key_id for key_id in event.key_ids)
                    self.events[node_name][index] = replace(event, key_ids=key_ids)

    def write(self):
        """Write a benchmark's output directory."""
        for node_name, node_events in self.events.items():
            recorder = Recorder(self.directory / "history" / node_name)
            for event in [events.NodeStarted(node_name), *node_events]:
                recorder.record(event)
            if node_name.startswith("hospital-"):
                for round_id, vector in self.updates[int(node_name.removeprefix("hospital-"))].items():
                    recorder.record_update(round_id, vector)
            recorder.close()
        self.write_replicas(self.directory / "cluster")

    def write_replicas(self, directory):
        """Each record commits the one before it, so the last entry is stored but not known to be committed."""
        for coordinator_id, bodies in self.log_bodies.items():
            replica_directory = directory / f"coordinator-{coordinator_id}" / "data" / "replica"
            (replica_directory / "log").mkdir(parents=True)
            records = [
                LogRecord(Entry(index + 1, b"", 1, 0, 0.0, body), Ballot(), index) for index, body in enumerate(bodies)
            ]
            frames = map(encode_frame, [SegmentHeader(FORMAT_VERSION, LogState()), *records])
            (replica_directory / "log" / "000000000001.log").write_bytes(b"".join(frames))
            for digest, blob in self.blobs[coordinator_id].values():
                path = BlobFiles(replica_directory).get_path(digest)
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(blob)

    def verify(self):
        self.write()
        return verify_history(self.directory)

    def write_summaries(self):
        """Call this after `write`. Each role is spread over three machines of its own."""
        machines = defaultdict(list)
        for directory in [*self.directory.glob("*-[0-9]*"), *self.directory.glob("*/*-[0-9]*")]:
            role, _, node_id = directory.name.rpartition("-")
            machines[self.directory / f"{role}.{int(node_id) % 3}.summary"].append(directory)
        for path, directories in machines.items():
            write_summary(path, *directories)
        return sorted(machines)

    def verify_summaries(self):
        return verify_summaries(self.write_summaries())


class TwoJobHistoryBuilder(HistoryBuilder):
    """Seven fast rounds pass during each of the slow job's rounds 1, 9 and 17, in which hospital 12 only holds."""

    def __init__(self, directory):
        super().__init__(directory, round_ids=())
        for bodies in self.log_bodies.values():
            bodies.append(JobChanged("running", b"slow", True, SLOW_JOB_ID, JobSummary(1, "slow", PARTICIPANT_IDS)))
            bodies.append(JobChanged("running", b"fast", True, FAST_JOB_ID, JobSummary(2, "fast")))

        def list_slow_recipients(sender_id):
            return list_all_peers(sender_id) if sender_id in PARTICIPANT_IDS else ()

        for slow_round_id in (1, 9, 17):
            self._add_uploads(slow_round_id, "striped", list_slow_recipients, SLOW_JOB_ID)
            for round_id in range(slow_round_id + 1, slow_round_id + 8):
                self._add_uploads(round_id, "striped", list_all_peers, FAST_JOB_ID)
                self._add_responses(round_id, list_all_peers, PARTICIPANT_IDS)
                self._add_save(round_id, PARTICIPANT_IDS, FAST_JOB_ID)
            self._add_responses(slow_round_id, list_slow_recipients, PARTICIPANT_IDS)
            self._add_save(slow_round_id, PARTICIPANT_IDS, SLOW_JOB_ID, PARTICIPANT_IDS)
