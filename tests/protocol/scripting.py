"""A leader and its hospitals connected in memory, with a virtual clock and messages that a test can delay."""

import random
from collections import Counter, deque

import numpy as np

from padsum.compatibility import CLUSTER_VERSION
from padsum.errors import PadsumError
from padsum.masking.pad import Pad
from padsum.masking.policy import Policy
from padsum.protocol import log, messages
from padsum.protocol.history import ModelHistory
from padsum.protocol.hospital import effects
from padsum.protocol.hospital.machine import Hospital, HospitalIdentity
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.leader import effects as leader_effects
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log_transitions import apply_entry
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import LinkStock
from tests.simulation import learning
from tests.support.latest_job import get_job_coordinator, get_job_state

HOSPITAL_COUNT = 16
POLICY = Policy(1, 10)
TICK_S = 0.05
AUTHORITY = Signer(bytes(32))


class TrainingModel(learning.TinyModel):
    """Has no evaluation rounds, so all of its rounds may overlap."""

    task = learning.TRAINING_TASK

    def can_overlap(self, pending_count):
        return True

    def apply_aggregate(self, total, summary):
        return TrainingModel(super().apply_aggregate(total, summary).steps)


def load_model(data):
    return TrainingModel(learning.load_model(data).steps)


class Encoder(learning.Contributor):
    def encode(self, contribution, *plan_values):
        return np.array(contribution)


class Host:
    """`abstentions` is by job ID, or None for all jobs. `refusals` is by job ID."""

    import_id, restrictions, approved_revision = "", b"", None

    holder_problem = ""
    is_disk_slow = False

    def __init__(self, script, encoder):
        self.abstentions, self.job_costs, self.encoder, self._script = {}, {}, encoder, script
        self.refusals = {}

    def load_model(self, data):
        return self._script.load_model(data)

    def create_updates(self, job_id):
        return Updates(self.encoder, max_staleness_s=600.0)

    def get_abstention(self, job):
        return self.abstentions.get(job and job.job_id) or self.abstentions.get(None)

    def find_refusal(self, job):
        return self.refusals.get(job.job_id, "")

    def get_import_id(self, job):
        return self.import_id

    def synchronize_costs(self, job_costs, offered_ids=()):
        self.job_costs = dict(job_costs)

    def get_approved_revision(self, job):
        return self.approved_revision

    def get_stored_digest(self, job_id):
        return None

    def encode_restrictions(self):
        return self.restrictions

    def adopt_restrictions(self, content):
        self.restrictions = content

    def find_holder_problem(self):
        return self.holder_problem

    def has_slow_disk(self):
        return self.is_disk_slow

    def build_budget_report(self):
        return messages.BudgetReport(1.0)


class Script:
    """While `is_delayed(hospital_id, item)` holds, that message stays in transit. The leader's effects have no ID."""

    hospital_count, hub_count, policy, model_type = HOSPITAL_COUNT, HOSPITAL_COUNT, POLICY, TrainingModel
    encoder_type, load_model = Encoder, staticmethod(load_model)

    def __init__(self, **settings):
        self.now = 0.0
        self.settings = RoundSettings(**{"interval_s": 0.0} | settings)
        self.is_delayed = lambda hospital_id, item: False
        self.alter_message = lambda hospital_id, message: message
        # The hospitals from which bytes of an incomplete message arrive.
        self.sending_ids = set()
        # By hospital ID: when its last byte arrives.
        self.silent_since = {}
        self.connected_ids = set(range(self.hospital_count))
        self.entries, self.events, self.masked_sums = [], [], {}
        # `updates` is by (round ID, hospital ID).
        self.updates, self.voided_round_ids = {}, Counter()
        self._generator, self._key_copies, self._in_transit = random.Random(1), {}, deque()
        self._encoder = self.encoder_type(self._generator, None, None)
        signers = [Signer(b"%32d" % key) for key in range(self.hospital_count)]
        members = tuple(Member(key, f"hospital-{key}", signer.public_key) for key, signer in enumerate(signers))
        roster = sign_roster(
            Roster("test", 1, members, (), self.hospital_count, cluster_version=CLUSTER_VERSION), AUTHORITY
        )
        self.hosts = [Host(self, self._encoder) for _ in signers]
        self.hospitals = [
            Hospital(
                HospitalIdentity(
                    key,
                    b"%16d" % key,
                    signer,
                    AUTHORITY.public_key,
                    self.policy,
                    has_higher_peers=lambda _, key=key: key < self.hub_count,
                ),
                roster,
                effects.DurableState(),
                self.hosts[key],
                lambda: self.now,
            )
            for key, signer in enumerate(signers)
        ]
        self.state, self.term, self.leader = log.LogState(), 0, None
        self._append_entry(log.RosterChanged(roster))
        self._append_entry(log.JobChanged("running", self.model_type().digest, True, self.model_type().job_id))
        self.replace_leader()

    @property
    def job_state(self):
        return get_job_state(self.state)

    @property
    def job_coordinator(self):
        return get_job_coordinator(self.leader)

    def replace_leader(self, clock_offset_s=0.0):
        """Start the next term. Everything in transit is lost."""
        histories = {self.model_type().job_id: ModelHistory(self.model_type())}
        if self.leader:
            histories = {job_id: job.history for job_id, job in self.leader.jobs.items()}
        self.term += 1
        self._in_transit.clear()
        self.leader = Leader(
            self.term,
            self.state,
            histories,
            self.masked_sums,
            self.policy,
            self.settings,
            self.now,
            wall_time=self.now + clock_offset_s,
        )
        for hospital_id in sorted(self.connected_ids):
            self.connect_hospital(hospital_id)

    def commit_change(self, body, model=None):
        self.leader.handle_change(self._append_entry(body), model, self.now)

    def set_abstention(self, hospital_id, abstention, job_id=None):
        self.hosts[hospital_id].abstentions[job_id] = abstention
        self.hospitals[hospital_id].recheck_jobs()

    def connect_hospital(self, hospital_id):
        self.connected_ids.add(hospital_id)
        self.hospitals[hospital_id].handle_message(0, messages.Beacon(self.term))
        self._poll_hospital(hospital_id)

    def disconnect_hospital(self, hospital_id):
        self.connected_ids.remove(hospital_id)
        self._in_transit = deque(item for item in self._in_transit if item[0] != hospital_id)
        self.hospitals[hospital_id].handle_disconnect(0)
        self.leader.handle_disconnect(hospital_id, self.now)

    def delay_messages(self, message_type=(), hospital_ids=None):
        """Without arguments, deliver everything again."""
        self.is_delayed = lambda key, item: isinstance(item, message_type) and key in (hospital_ids or [key])

    def run_until(self, condition, timeout_s=60.0):
        deadline = self.now + timeout_s
        while not condition():
            assert self.now < deadline, (
                f"no progress in timeout_s={timeout_s}; the leader has wait={self.job_coordinator.wait}"
            )
            self._run_tick()

    def run_for(self, duration_s):
        end_time = self.now + duration_s
        self.run_until(lambda: self.now >= end_time, duration_s + 1)

    def get_bodies(self, body_type):
        return {entry.body.round_id: entry.body for entry in self.entries if isinstance(entry.body, body_type)}

    def read_stock(self, hospital_id, peer_ids):
        return LinkStock([1e8] * len(peer_ids), [1e7] * len(peer_ids))

    def get_in_transit(self, hospital_id, message_type):
        return [item for key, item in self._in_transit if key == hospital_id and isinstance(item, message_type)]

    def get_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    def check_saved_sums(self):
        saved_rounds = self.get_bodies(log.RoundSaved)
        assert [round_id for round_id, _ in self.job_coordinator.history.model.steps] == sorted(saved_rounds)
        for round_id, total in self.job_coordinator.history.model.steps:
            expected_total = sum(self.updates[round_id, key] for key in saved_rounds[round_id].participant_ids)
            assert list(total) == expected_total.tolist()

    def _append_entry(self, body):
        entry = log.create_entry(self.state, body, self.term, 0, self.now, AUTHORITY)
        self.state = apply_entry(self.state, entry)
        self.entries.append(entry)
        return entry

    def _run_tick(self):
        """A message or a commit takes one tick."""
        self.now += TICK_S
        in_transit, self._in_transit = self._in_transit, deque()
        for hospital_id, item in in_transit:
            if self.is_delayed(hospital_id, item.body if isinstance(item, leader_effects.Commit) else item):
                self._in_transit.append((hospital_id, item))
            else:
                self._deliver_item(hospital_id, item)
        for hospital_id in range(self.hospital_count):
            self._poll_hospital(hospital_id)
        silences_s = {key: self.now - since for key, since in self.silent_since.items() if since < self.now}
        self.leader.handle_traffic(silences_s, self.sending_ids, self.now)
        for effect in self.leader.poll(self.now):
            match effect:
                case leader_effects.Send(hospital_ids, message):
                    message = messages.decode_coordinator_message(messages.encode_message(message))
                    self._in_transit += [(key, message) for key in hospital_ids if key in self.connected_ids]
                case leader_effects.Commit() | leader_effects.CalculateForJob():
                    self._in_transit.append((None, effect))
                case leader_effects.DecodeSum(round_id):
                    effect.compute()
                    self.leader.handle_decoded_sum(round_id)
                case leader_effects.Fence():
                    self.leader.handle_fence()
                case leader_effects.RecordEvent(event):
                    self.events.append(event)

    def _deliver_item(self, hospital_id, item):
        if isinstance(item, leader_effects.CalculateForJob):
            self.leader.handle_calculation(item, item.compute())
        elif hospital_id is None:
            if isinstance(item.body, log.RoundClosed):
                self.masked_sums[item.body.round_id] = item.blobs[0]
            self.leader.handle_commit(item, self._append_entry(item.body), self.now)
        elif isinstance(item, effects.Calculate):
            try:
                result = item.compute()
            except PadsumError as error:
                result = error
            self.hospitals[hospital_id].handle_calculation(item, result)
            self._poll_hospital(hospital_id)
        elif isinstance(item, messages.Hello):
            self.leader.handle_hello(hospital_id, item, self.now)
        elif isinstance(item, messages.SessionMessage):
            self.leader.handle_message(hospital_id, item, self.now)
        elif isinstance(item, messages.CoordinatorMessage):
            self.hospitals[hospital_id].handle_message(0, item)
            self._poll_hospital(hospital_id)

    def _poll_hospital(self, hospital_id):
        while pending_effects := self.hospitals[hospital_id].poll():
            self._execute_effects(hospital_id, pending_effects)

    def _execute_effects(self, hospital_id, pending_effects):
        hospital = self.hospitals[hospital_id]
        for effect in pending_effects:
            match effect:
                case effects.Send(message):
                    self._in_transit.append((hospital_id, self.alter_message(hospital_id, message)))
                case effects.RecordEvent(event):
                    self.events.append(event)
                case effects.RecordUpdate(round_id, vector):
                    self.updates[round_id, hospital_id] = vector.copy()
                case effects.Persist(_, dependents):
                    self._execute_effects(hospital_id, dependents)
                case effects.Compute(model):
                    hospital.handle_contribution(effect, self._encoder.compute(model))
                case effects.Calculate():
                    self._in_transit.append((hospital_id, effect))
                case effects.ReportStock(peer_ids=peer_ids):
                    hospital.handle_stock(effect, self.read_stock(hospital_id, peer_ids))
                case effects.DrawPads(peer_ids=peer_ids, size_bytes=size_bytes):
                    key_ids = {peer_id: self._generator.randbytes(16) for peer_id in peer_ids}
                    self._key_copies |= {key_id: self._generator.randbytes(size_bytes) for key_id in key_ids.values()}
                    self._deliver_pads(hospital_id, effect, key_ids)
                case effects.VoidPads(round_id):
                    self.voided_round_ids[round_id] += 1
                case effects.FetchPads(key_ids_by_peer=key_ids):
                    self._deliver_pads(hospital_id, effect, key_ids)

    def _deliver_pads(self, hospital_id, request, key_ids):
        expires_at = self.now + 900
        read_copy = self._key_copies.pop if isinstance(request, effects.FetchPads) else self._key_copies.get
        pads = {key: Pad(key_id, bytearray(read_copy(key_id)), expires_at) for key, key_id in key_ids.items()}
        self.hospitals[hospital_id].handle_pads(request, pads)
