"""Indexes of a Recording, by round, job and key."""

import hashlib
from collections import defaultdict

import msgspec

from padsum.bench.jobs import list_jobs
from padsum.keys.link import MAC_KEY_BYTES
from padsum.keys.wire import KEY_ID_SIZE
from padsum.learning.signed_job import JobDescription
from padsum.protocol.key_messages import KeyReport
from padsum.protocol.log import Entry, JobChanged, LogRecovered, ReplicasChanged, RoundSaved
from padsum.protocol.messages import BlobPart, JobAccepted, JobOffer
from padsum.protocol.round_messages import Open
from tests.traffic.decoding import decode_key_offers, decode_pad_reference


class Transcript:
    def __init__(self, recording):
        self.recording = recording
        # Of the coordinators at the end of the run.
        self.majority = len(recording.disks) // 2 + 1
        self.final_log = max((disk.entries for disk in recording.disks.values()), key=len)
        self.drawn_keys = {key.key_id: key for key in recording.keys if key.is_drawn}
        # By round ID: the first plan that any hospital has received, and its time.
        self.plans, self.open_times = {}, {}
        # By entry hash: (time, entry) for the first arrival of each log entry at any hospital.
        self.shown_entries = {}
        self._messages = defaultdict(list)
        for message in recording.messages:
            body = message.body
            self._messages[type(body), None].append(message)
            if isinstance(body, Open):
                self.plans.setdefault(body.plan.round_id, body.plan)
                self.open_times.setdefault(body.plan.round_id, message.time)
            if round_id := body.plan.round_id if isinstance(body, Open) else getattr(body, "round_id", None):
                self._messages[type(body), round_id].append(message)
            for value in () if message.is_sent else msgspec.structs.astuple(body):
                if isinstance(value, Entry):
                    self.shown_entries.setdefault(value.entry_hash, (message.time, value))
        committed = (entry for disk in recording.disks.values() for entry in disk.entries[: disk.commit_index])
        self.entries = {entry.entry_hash: entry for entry in (*committed, *recording.backup.entries)}
        self.entries |= {entry_hash: entry for entry_hash, (_, entry) in self.shown_entries.items()}
        self._offered_ids = dict(
            item
            for report in self.list_messages(KeyReport)
            for item in decode_key_offers(report.hospital_id, report.body)
        )
        self.blobs = self._collect_blobs()
        statements = (
            msgspec.msgpack.decode(description, type=JobDescription).signed_job.decode_statement()
            for description in {message.body.description for message in self.list_messages(JobOffer)}
        )
        self.jobs = {statement.job_id: statement.job for statement in statements}
        self.resizings = [entry for entry in self.final_log if isinstance(entry.body, ReplicasChanged)]
        self.cohorts = self._find_cohorts()
        self.versions = self._find_versions()

    def list_messages(self, message_type, round_id=None):
        return self._messages.get((message_type, round_id), [])

    def list_key_ids(self, reference):
        """Return the keys of the pad that a manifest names. One that was never offered is empty."""
        if len(reference) == KEY_ID_SIZE:
            return [reference]
        return [self._offered_ids.get(position, b"") for position in decode_pad_reference(reference)]

    def find_pad(self, reference):
        """Return a Key with the pad's bytes, or None unless all its keys were drawn for one link."""
        keys = [self.drawn_keys.get(key_id) for key_id in self.list_key_ids(reference)]
        if not all(keys) or len({(key.sender_id, key.recipient_id) for key in keys}) != 1:
            return None
        if keys[0].round_id is not None:
            return keys[0]
        material = b"".join(key.material for key in keys)[MAC_KEY_BYTES:]
        return keys[0]._replace(material=material, expires_at=min(key.expires_at for key in keys))

    def list_entries(self, body_type):
        """Return the entries that were ever known to be committed, including those that a recovery has given up."""
        return [entry for entry in self.entries.values() if isinstance(entry.body, body_type)]

    def list_shown_entries(self, body_type):
        """Return (time, entry) for each one of which a hospital was told."""
        return [item for item in self.shown_entries.values() if isinstance(item[1].body, body_type)]

    def get_replica_counts(self, entry):
        """Return each N for which `entry` needs a majority of the first N coordinators. It may have left the log."""
        earlier = [item for item in self.resizings if item.index < entry.index and item.term <= entry.term]
        return earlier[-1].body.replica_counts if earlier else (self.recording.scenario.federation.coordinators,)

    def _collect_blobs(self):
        parts = defaultdict(dict)
        for message in self.list_messages(BlobPart):
            parts[message.body.digest][message.body.offset] = message.body.data
        contents = (b"".join(data for _, data in sorted(items.items())) for items in parts.values())
        blobs = {hashlib.sha256(content).digest(): content for content in contents}
        for disk in (*self.recording.disks.values(), self.recording.backup):
            blobs |= disk.blobs
        return blobs

    def _find_cohorts(self):
        """Return each job's cohort as the scenario or the operator states it. Only its name comes from the nodes."""
        names = {entry.body.job_id: entry.body.summary for entry in self.list_entries(JobChanged) if entry.body.summary}
        names = {job_id: summary.name for job_id, summary in names.items()}
        names |= {job_id: job.name for job_id, job in self.jobs.items()}
        cohorts = {job.name: frozenset(job.hospital_ids) for job in list_jobs(self.recording.scenario)}
        for operation in self.recording.operations:
            cohorts |= {name: frozenset(hospital_ids) for name, hospital_ids in operation.cohorts.items()}
        return {job_id: cohorts[name] for job_id, name in names.items()}

    def _find_versions(self):
        """Return by model digest its job ID and all (round ID, entry index) under which it was issued."""
        versions = {}

        def add_version(job_id, digest, position):
            versions.setdefault(digest, (job_id, set()))[1].add(position)

        for entry in self.list_entries(RoundSaved):
            add_version(entry.body.job_id, entry.body.model_digest, (entry.body.round_id, entry.index))
        for message in self.list_messages(JobAccepted):
            add_version(message.body.job_id, message.body.version.digest, message.body.version.position)
        round_ids = {}
        for entry in self.final_log:
            match body := entry.body:
                case RoundSaved():
                    round_ids[body.job_id] = body.round_id
                case JobChanged():
                    add_version(body.job_id, body.model_digest, (round_ids.setdefault(body.job_id, 0), entry.index))
                case LogRecovered(is_forced=True):
                    round_ids = dict.fromkeys(round_ids, body.round_id_floor)
        return versions
