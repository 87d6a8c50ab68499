"""The sum that is revealed only once, with real state machines and real records of the sites."""

import itertools
import math

import msgspec
import pytest
from msgspec.structs import replace

from padsum.events import MessageRefused, PlanAccepted, ResponseSent, UpdateMasked
from padsum.learning.feature_statistic.identity import is_same_statistic
from padsum.learning.feature_statistic.record import StatisticRecord
from padsum.protocol import log
from padsum.protocol.hospital import effects
from padsum.protocol.leader import planning
from padsum.protocol.releases import get_release_quorum
from padsum.protocol.round_messages import Close, Confirm, Reject, Response, Unmask, Upload
from padsum.protocol.weights import NEGLIGIBLE_LIMIT
from padsum.scheduling.failures import FailureHistory, RoundFailures
from padsum.scheduling.striped_planner import list_shapes
from tests.protocol.jobs import JobModel, JobScript
from tests.protocol.scripting import HOSPITAL_COUNT, POLICY, Encoder, Script, TrainingModel

KEY = "default/test"


class ReleaseModel(TrainingModel):
    """Its first round is a release."""

    statistic_key, repeated_release = KEY, None

    def shares_statistic(self, statistic_key):
        return is_same_statistic(self.statistic_key, statistic_key)

    @property
    def has_statistic(self):
        return bool(self.steps)

    @property
    def is_statistic_round(self):
        return not self.steps

    def is_release(self, encoding=b""):
        return not self.steps and (not encoding or msgspec.msgpack.decode(encoding) == 1)

    def plan_encoding(self, honest_count, weight_limit=1.0):
        return msgspec.msgpack.encode(weight_limit)

    def can_overlap(self, pending_count):
        return False

    def apply_aggregate(self, total, summary):
        return ReleaseModel(super().apply_aggregate(total, summary).steps)


class RecordingEncoder(Encoder):
    def __init__(self, generator):
        super().__init__(generator, None, None)
        self.record = StatisticRecord()
        self.record.prepare_upload(KEY, "1")

    def get_weight(self, model):
        return float(self.record.can_upload(KEY) or not model.is_release())

    def encode_release(self, contribution, model, plan):
        self.record.begin_upload(KEY, plan.plan_hash, "1")
        return self.encode(contribution)

    def describe_release(self, model):
        return None, b""


class ReleaseScript(Script):
    model_type = ReleaseModel

    def __init__(self, hospital_count=HOSPITAL_COUNT, hub_count=HOSPITAL_COUNT):
        self.hospital_count, self.hub_count = hospital_count, hub_count
        super().__init__()
        self.encoders = [RecordingEncoder(self._generator) for _ in self.hospitals]
        for host, encoder in zip(self.hosts, self.encoders, strict=True):
            host.encoder = encoder

    def load_model(self, data):
        return ReleaseModel(Script.load_model(data).steps)

    def run_until_sent(self, message_type):
        """Keep all messages of this type in transit."""
        self.delay_messages(message_type)
        self.run_until(lambda: self.get_in_transit(0, message_type))

    def save_first_round(self):
        """Return its weight limit and its number of participants."""
        self.delay_messages()
        self.run_until(lambda: self.get_bodies(log.RoundSaved), timeout_s=200)
        self.check_saved_sums()
        body = next(iter(self.get_bodies(log.RoundSaved).values()))
        return msgspec.msgpack.decode(body.encoding), len(body.participant_ids)

    def count_records(self):
        return sum(not encoder.record.can_upload(KEY) for encoder in self.encoders)

    def _execute_effects(self, hospital_id, pending_effects):
        for effect in pending_effects:
            if isinstance(effect, effects.RecordRelease):
                self.encoders[hospital_id].record.record_release(effect.plan_hash)
                super()._execute_effects(hospital_id, effect.dependents)
            else:
                super()._execute_effects(hospital_id, [effect])


@pytest.mark.parametrize(("hospital_count", "hub_count"), [(16, 16), (40, 12)])
def test_every_listed_site_records_the_release_whether_or_not_it_holds_pads(hospital_count, hub_count):
    script = ReleaseScript(hospital_count, hub_count)
    assert script.save_first_round() == (1, hospital_count)
    assert script.count_records() == hospital_count


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("message_type", [Upload, Close, Confirm, Unmask, Response])
def test_dropouts_and_a_failover_do_not_lose_the_release(message_type, has_failover):
    script = ReleaseScript()
    script.run_until_sent(message_type)
    for hospital_id in (1, 5, 6, 12):
        script.disconnect_hospital(hospital_id)
    if has_failover:
        script.replace_leader()
    assert script.save_first_round() == (1, 12 if message_type is Upload else 16)
    assert len(script.get_bodies(log.RoundClosed)) == 1


def test_a_closed_release_awaits_the_hospitals_through_an_outage():
    script = ReleaseScript()
    script.run_until_sent(Unmask)
    for hospital_id in range(HOSPITAL_COUNT):
        script.disconnect_hospital(hospital_id)
    script.run_for(15)
    for hospital_id in range(HOSPITAL_COUNT):
        script.connect_hospital(hospital_id)
    assert script.save_first_round() == (1, 16)


def test_a_closed_round_counts_even_if_it_is_abandoned():
    script = ReleaseScript()
    script.run_until_sent(Response)
    script.run_until(lambda: script.get_bodies(log.RoundAbandoned))
    assert script.save_first_round() == (NEGLIGIBLE_LIMIT, 16)


def test_sites_refuse_a_leader_that_repeats_an_unmasked_release():
    script = ReleaseScript()
    script.job_coordinator.planner.observe_weight = lambda *_: None
    script.run_until_sent(Response)
    script.run_until(lambda: len(script.get_bodies(log.RoundAbandoned)) == 3, timeout_s=200)
    assert len({event.round_id for event in script.get_events(UpdateMasked)}) == 1


@pytest.mark.parametrize(("returns", "expected"), [(True, (1, 12)), (False, (NEGLIGIBLE_LIMIT, 11))])
def test_a_job_awaits_three_quarters_of_the_sites_only_briefly(returns, expected):
    script = ReleaseScript()
    for hospital_id in range(5):
        script.disconnect_hospital(hospital_id)
    script.run_for(15)
    if returns:
        script.connect_hospital(0)
    assert script.save_first_round() == expected
    assert script.now < script.settings.timeout_s + 5
    assert script.count_records() == 12 * returns


@pytest.mark.parametrize(
    "forged_fields",
    [{"policy": replace(POLICY, min_participants=11)}, {"site_count": 12}, {"site_count": msgspec.UNSET}],
)
def test_each_site_enforces_the_list_size_and_the_quorum(monkeypatch, forged_fields):
    create_round = planning.create_planned_round
    monkeypatch.setattr(planning, "create_planned_round", lambda **fields: create_round(**fields | forged_fields))
    script = ReleaseScript()
    script.run_until(lambda: script.get_bodies(log.RoundAbandoned))
    assert sum("site_count" in event.reason for event in script.get_events(MessageRefused)) == HOSPITAL_COUNT
    assert not script.get_events(UpdateMasked)


def test_holders_alone_cannot_confirm_a_release():
    """Otherwise the 28 other sites would not learn of it, and would upload again."""
    script = ReleaseScript(hospital_count=40, hub_count=12)
    script.run_until_sent(Unmask)
    (message,) = script.get_in_transit(0, Unmask)
    for confirmer_count, expected_response_count in ((22, 0), (23, 1)):
        macs = {key: message.macs[key] for key in range(confirmer_count)}
        script._deliver_item(0, replace(message, macs=macs))
        assert len(script.get_events(ResponseSent)) == expected_response_count
    assert script.get_in_transit(0, Reject)


class ReleaseJobModel(JobModel):
    statistic_key, repeated_release, has_statistic = KEY, None, ReleaseModel.has_statistic
    is_statistic_round, is_release = ReleaseModel.is_statistic_round, ReleaseModel.is_release
    shares_statistic = ReleaseModel.shares_statistic
    plan_encoding, can_overlap = ReleaseModel.plan_encoding, ReleaseModel.can_overlap


class ReleaseJobScript(JobScript, ReleaseScript):
    model_type = ReleaseJobModel


@pytest.mark.parametrize("has_alias", [False, True])
def test_only_one_of_several_first_jobs_attempts_the_release_and_the_others_await_it(monkeypatch, has_alias):
    if has_alias:
        keys = {"b": f"{KEY}/padded-1", "c": f"{KEY}/padded-1"}
        monkeypatch.setattr(ReleaseJobModel, "statistic_key", property(lambda model: keys.get(model.job_id, KEY)))
    script = ReleaseJobScript()
    for job_id, cohort_ids in (("a", range(13)), ("b", range(3, 16)), ("c", None)):
        script.start_job(job_id, cohort_ids)
    weight_limit, participant_count = script.save_first_round()
    script.run_for(5)
    assert (weight_limit, script.count_records()) == (1, participant_count)
    assert len({event.job_id for event in script.get_events(PlanAccepted)}) == 1


def test_a_release_awaits_an_inherited_job_whose_model_is_still_being_loaded():
    script = ReleaseJobScript()
    for job_id in "ab":
        script.start_job(job_id)
    script.run_until_sent(Response)
    (closed,) = script.get_bodies(log.RoundClosed).values()
    script.replace_leader()
    loading_job = script.leader.jobs.pop(closed.job_id)
    script.leader.opener.remove_job(closed.job_id)
    script.leader._shared.job_deadlines.set_deadline(closed.job_id, math.inf)
    script.leader._shared.rounds.clear()
    script.leader._shared.round_job_ids.clear()
    script.delay_messages()
    script.run_for(5)
    assert {event.job_id for event in script.get_events(PlanAccepted)} == {closed.job_id}
    script.leader.add_job(closed.job_id, loading_job.history, script.masked_sums, None, script.now)
    assert script.save_first_round() == (1, HOSPITAL_COUNT)


@pytest.mark.parametrize("collusion_threshold", [1, 4, 8])
def test_two_cohorts_can_both_reveal_a_sum_only_if_the_lists_differ_by_ten_sites(collusion_threshold):
    for first_size, second_size in itertools.product(range(10 + collusion_threshold, 60), repeat=2):
        quorums = [get_release_quorum(size, collusion_threshold) for size in (first_size, second_size)]
        # Only colluding sites confirm both lists.
        min_union_size = sum(quorums) - collusion_threshold
        assert 2 * min_union_size - first_size - second_size >= 10


def test_a_quiet_history_does_not_lower_the_spares_of_a_release():
    failures = FailureHistory()
    failures.rounds.extend([RoundFailures(40, 0, 0.0, False)] * 40)
    assert list_shapes(40, POLICY, failures).spare_counts[0] < 5
    failures.is_unrepeatable = True
    assert list_shapes(40, POLICY, failures).spare_counts[0] >= 8
