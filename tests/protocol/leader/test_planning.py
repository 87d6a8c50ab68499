"""The leader's weight limit and its search for faulty hospitals, with real hospital state machines."""

import msgspec
import numpy as np

from padsum.events import HospitalSuspended
from padsum.protocol import log
from tests.protocol.scripting import HOSPITAL_COUNT, Encoder, Script, TrainingModel


class CheckingModel(TrainingModel):
    """Healthy hospitals send zeros, so any other sum is impossible."""

    @property
    def rejected_round_id(self):
        return next((round_id for round_id, total in reversed(self.steps) if any(total)), None)

    def plan_encoding(self, honest_count, weight_limit=1.0):
        return msgspec.msgpack.encode(weight_limit)

    def apply_aggregate(self, total, summary):
        return CheckingModel(super().apply_aggregate(total, summary).steps)


class SiteEncoder(Encoder):
    value, weight = 0, 1.0

    def encode(self, contribution, *plan_values):
        return np.full(len(contribution), self.value)

    def get_weight(self, model):
        return self.weight


class CheckingScript(Script):
    model_type = CheckingModel

    @staticmethod
    def load_model(data):
        return CheckingModel(Script.load_model(data).steps)

    def __init__(self):
        super().__init__()
        self.encoders = [SiteEncoder(self._generator, None, None) for _ in self.hospitals]
        for hospital, encoder in zip(self.hospitals, self.encoders, strict=True):
            hospital._updates._encoder = encoder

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
    memory = script.leader.export_memory(script.now)
    script.replace_leader()
    script.leader.import_memory(memory, 0.0, script.now)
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
