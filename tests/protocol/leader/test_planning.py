"""The leader's weight limit and its search for faulty hospitals, with real hospital state machines."""

import msgspec
import numpy as np
import pytest

from padsum.events import HospitalSuspended
from padsum.masking.task import Task
from padsum.masking.width import measure_magnitudes
from padsum.protocol import log
from padsum.protocol.leader.widths import WidthController
from padsum.protocol.messages import Status
from padsum.protocol.weights import PROBE_LIMIT
from padsum.scheduling.stock import LinkStock
from tests.protocol.scripting import HOSPITAL_COUNT, POLICY, Encoder, Script, TrainingModel


class CheckingModel(TrainingModel):
    """Healthy hospitals send zeros, so any other sum is impossible."""

    @property
    def rejected_round_id(self):
        return next((round_id for round_id, total in reversed(self.steps) if any(total)), None)

    def plan_encoding(self, honest_count, weight_limit=1.0):
        return msgspec.msgpack.encode(weight_limit)

    def apply_aggregate(self, total, summary):
        return type(self)(super().apply_aggregate(total, summary).steps)


class StatisticModel(CheckingModel):
    is_statistic_round = True

    def can_overlap(self, pending_count):
        return False


class CenteringModel(StatisticModel):
    def needs_probe(self, sender_ids):
        return not self.steps and len(sender_ids) == HOSPITAL_COUNT


class SiteEncoder(Encoder):
    value, weight = 0, 1.0

    def encode(self, contribution, *plan_values):
        return np.full(len(contribution), self.value)

    def get_weight(self, model):
        return self.weight


class CheckingScript(Script):
    def load_model(self, data):
        return self.model_type(Script.load_model(data).steps)

    def __init__(self, model_type=CheckingModel):
        self.model_type = model_type
        super().__init__()
        self.encoders = [SiteEncoder(self._generator, None, None) for _ in self.hospitals]
        for host, encoder in zip(self.hosts, self.encoders, strict=True):
            host.encoder = encoder

    def save_rounds(self, count):
        """Return the weight limit and the participants of the last of `count` more rounds."""
        count += len(self.get_bodies(log.RoundSaved))
        self.run_until(lambda: len(self.get_bodies(log.RoundSaved)) >= count)
        body = list(self.get_bodies(log.RoundSaved).values())[-1]
        return msgspec.msgpack.decode(body.encoding), set(body.participant_ids)


def test_faulty_hospitals_are_suspended_during_probes_and_stay_so_under_the_next_leader():
    script, healthy_ids = CheckingScript(), set(range(HOSPITAL_COUNT)) - {2, 9}
    script.encoders[2].value = script.encoders[9].value = 1
    script.run_until(lambda: len(script.get_events(HospitalSuspended)) == 2, timeout_s=600)
    assert {event.hospital_id for event in script.get_events(HospitalSuspended)} == {2, 9}
    bodies = script.get_bodies(log.RoundSaved).values()
    spoiled_limits = [msgspec.msgpack.decode(item.encoding) for item in bodies if {2, 9} & set(item.participant_ids)]
    assert spoiled_limits.count(1.0) < 0.3 * len(spoiled_limits)
    assert script.save_rounds(30) == (1.0, healthy_ids)
    memory = script.leader.export_scheduler_state(script.now)
    script.replace_leader()
    script.leader.import_scheduler_state(memory, 0.0, script.now)
    assert script.save_rounds(5) == (1.0, healthy_ids)


def test_drained_hospital_is_not_invited_and_a_drained_federation_lowers_the_limit():
    script = CheckingScript()
    script.encoders[4].weight = 0.01
    assert script.save_rounds(5) == (1.0, set(range(HOSPITAL_COUNT)) - {4})
    for encoder in script.encoders:
        encoder.weight = 0.011
    weight_limit, participant_ids = script.save_rounds(5)
    assert 0.011 < weight_limit <= 0.022 and len(participant_ids) == HOSPITAL_COUNT
    assert not script.get_bodies(log.RoundAbandoned)


def test_round_is_a_probe_while_the_model_needs_one():
    script = CheckingScript(CenteringModel)
    assert [script.save_rounds(1)[0] for _ in range(3)] == [PROBE_LIMIT, 1.0, 1.0]


@pytest.mark.parametrize(("model_type", "is_covered"), [(StatisticModel, True), (CheckingModel, False)])
def test_only_a_statistic_round_is_a_probe_for_as_long_as_the_search_excludes_hospitals(model_type, is_covered):
    script = CheckingScript(model_type)
    script.encoders[2].value = 1
    script.save_rounds(1)
    script.encoders[2].value = 0
    rounds = [script.save_rounds(1) for _ in range(60)]
    counts = {len(participant_ids) for weight_limit, participant_ids in rounds if weight_limit != PROBE_LIMIT}
    assert (counts == {HOSPITAL_COUNT}) == is_covered and counts


@pytest.mark.parametrize(("model_type", "is_awaited"), [(StatisticModel, True), (CheckingModel, False)])
def test_only_a_statistic_round_waits_for_a_hospital_that_is_still_computing(model_type, is_awaited):
    script = CheckingScript(model_type)
    script.save_rounds(5)
    script.alter_message = lambda key, item: (
        msgspec.structs.replace(item, is_ready=False) if key == 5 and isinstance(item, Status) else item
    )
    script.save_rounds(2)
    saved_count = len(script.get_bodies(log.RoundSaved))
    script.run_for(3)
    assert (len(script.get_bodies(log.RoundSaved)) == saved_count) == is_awaited


def test_sum_of_a_probe_does_not_predict_the_next_field():
    script, totals = CheckingScript(CenteringModel), []
    script.job_coordinator.planner.widths.record_sum = lambda task, total, participant_count: totals.append(total)

    assert script.save_rounds(1)[0] == PROBE_LIMIT and not totals
    assert script.save_rounds(1)[0] == 1.0 and len(totals) == 1


def test_hospital_with_a_low_weight_is_invited_if_the_others_lack_key():
    script, keyless_ids = CheckingScript(), set(range(POLICY.min_participants, HOSPITAL_COUNT))
    script.save_rounds(1)

    def read_stock(hospital_id, peer_ids):
        has_key = np.array([keyless_ids.isdisjoint((hospital_id, peer_id)) for peer_id in peer_ids])
        return LinkStock(1e8 * has_key, 1e7 * has_key)

    script.read_stock, script.encoders[3].weight = read_stock, 0.35
    weight_limit, participant_ids = script.save_rounds(6)
    assert participant_ids == set(range(POLICY.min_participants)) and 0.35 < weight_limit <= 0.7


@pytest.mark.parametrize("is_key_outage", [False, True], ids=["hospitals", "key"])
def test_outage_does_not_make_one_low_weight_the_limit_of_the_next_round(is_key_outage):
    script, absent_ids = CheckingScript(), () if is_key_outage else range(6, HOSPITAL_COUNT)
    script.encoders[3].weight = 0.01
    script.save_rounds(5)
    if is_key_outage:
        script.read_stock = lambda _, peer_ids: LinkStock(np.zeros(len(peer_ids)), np.zeros(len(peer_ids)))
    for hospital_id in absent_ids:
        script.disconnect_hospital(hospital_id)
    script.run_for(20)
    vars(script).pop("read_stock", None)
    for hospital_id in absent_ids:
        script.connect_hospital(hospital_id)
    weight_limit, participant_ids = script.save_rounds(1)
    assert weight_limit == 1.0 and 3 not in participant_ids


def test_paced_round_is_previewed_in_its_own_field_while_the_hospitals_compute():
    script = Script(interval_s=180.0)
    script.run_until(lambda: script.state.saved_round_count == 1)
    widths, task = WidthController(), Task("training", 150_000, 127)
    widths.record_sum(task, measure_magnitudes(np.ones(task.length, np.int64)), HOSPITAL_COUNT)
    # The scripted model has too few values for its field to affect the size of a pad.
    script.job_coordinator.planner.widths.narrow_task = lambda _, *arguments: widths.narrow_task(task, *arguments)
    script.run_for(10)
    expected_pad_bytes = script.job_coordinator.scheduler.required_pad_bytes

    for hospital_id in range(HOSPITAL_COUNT):
        status = msgspec.structs.replace(script.job_coordinator.subscriptions.get_status(hospital_id), is_ready=False)
        script.leader.handle_message(hospital_id, status, script.now)
    script.run_for(10)

    assert script.job_coordinator.scheduler.required_pad_bytes == expected_pad_bytes
