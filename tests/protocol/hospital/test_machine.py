import itertools
import random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.events import PadsUsed
from padsum.masking.errors import PadExpiredError
from padsum.protocol.hospital.effects import DrawPads, Send
from padsum.protocol.log import ModelVersion
from padsum.protocol.messages import ModelSnapshot, Publish, Resend
from padsum.protocol.round_messages import Decline, Open, Upload
from padsum.scheduling.stock import LinkStock
from tests.protocol.scripting import Encoder, Script, TrainingModel
from tests.support.planting import plant_wrappers

NOISE_SEEDS = itertools.count()


class SlowDrawScript(Script):
    """The pads of hospital 0 arrive only when the test delivers them."""

    draw = None

    def _deliver_pads(self, hospital_id, request, key_ids):
        if hospital_id == 0 and isinstance(request, DrawPads):
            self.draw = request, key_ids
        else:
            super()._deliver_pads(hospital_id, request, key_ids)

    def finish_draw(self):
        self._poll_hospital(0)
        super()._deliver_pads(0, *self.draw)
        self._poll_hospital(0)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_update_on_a_model_that_replaced_the_plans_is_not_masked(monkeypatch, is_replaced):
    """With opposite constant models, one statistic sum would give a hospital's weight apart from the others'."""
    # Both runs must choose the same upload ID.
    monkeypatch.setattr("padsum.protocol.hospital.round.os", SimpleNamespace(urandom=bytes))
    script = SlowDrawScript()
    script.run_until(lambda: script.draw)
    hospital = script.hospitals[0]
    model = TrainingModel(((0, (1,) * TrainingModel.task.length),)) if is_replaced else TrainingModel()
    version = ModelVersion(0, 100, model.digest)
    hospital.handle_message(0, ModelSnapshot(model.job_id, model.serialize()))
    hospital.handle_message(0, replace(hospital.jobs[model.job_id].acceptance, version=version))
    script.finish_draw()
    undisturbed = SlowDrawScript()
    undisturbed.run_until(lambda: undisturbed.draw)
    undisturbed.finish_draw()
    assert hospital.jobs[model.job_id].acceptance.version == version
    [upload] = script.get_in_transit(0, Upload)
    assert [upload] == undisturbed.get_in_transit(0, Upload)


class NoisyEncoder(Encoder):
    """Its noise is fresh unless it gets a plan's hash, like the product's."""

    def encode(self, contribution, model, encoding, honest_count, plan_hash=b""):
        generator = random.Random(plan_hash or next(NOISE_SEEDS))
        return np.array([generator.randint(-model.task.bound, model.task.bound) for _ in contribution])


class NoisyScript(SlowDrawScript):
    encoder_type = NoisyEncoder

    def read_stock(self, hospital_id, peer_ids):
        """Some dead links make the plan allow skips."""
        stock = super().read_stock(hospital_id, peer_ids)
        return LinkStock(
            *(
                [value * (hospital_id != 1 or key > 3) for value, key in zip(row, peer_ids, strict=True)]
                for row in stock[:2]
            )
        )


@pytest.mark.parametrize("lost_pad_count", [0, 1])
def test_run_from_a_snapshot_after_the_draw_sends_no_other_upload(lost_pad_count):
    """Two equal scripts stand for the two runs. The second one may lose the reply of one key server."""
    payloads = set()
    for index in range(2):
        script = NoisyScript()
        script.run_until(lambda script=script: script.draw)
        request, key_ids = script.draw
        script.draw = request, dict(list(key_ids.items())[index * lost_pad_count :])
        script.finish_draw()
        payloads |= {bytes(upload.payload) for upload in script.get_in_transit(0, Upload)}
    assert len(payloads) == 1


def test_plan_is_refused_with_other_skips_than_it_commits_to():
    """Two runs from one snapshot could otherwise draw on disjoint links."""
    script = NoisyScript()
    script.run_until(lambda: script.get_in_transit(0, Open))
    [message] = script.get_in_transit(0, Open)
    assert message.plan.layout.skip_limit and message.assignment.skipped_ids != (6,)
    script.hospitals[0].handle_message(0, replace(message, assignment=replace(message.assignment, skipped_ids=(6,))))
    script._poll_hospital(0)
    assert script.draw is None and "skips" in script.get_in_transit(0, Decline)[0].reason


def test_resent_upload_keeps_its_job_and_the_expiry_of_its_pads():
    script = Script()
    script.run_until(lambda: script.get_in_transit(0, Upload))
    hospital, [upload] = script.hospitals[0], script.get_in_transit(0, Upload)
    hospital.handle_message(0, Resend(upload.round_id, needs_upload=True))
    assert Send(upload, 0, script.now + 900, TrainingModel(), TrainingModel.job_id) in hospital.poll()


@pytest.mark.parametrize(("suspension_s", "is_masked"), [(500, True), (700, False)])
@pytest.mark.parametrize("buffered_type", [Publish, Open])
def test_suspension_counts_towards_the_age_of_an_update(buffered_type, suspension_s, is_masked):
    """The hospital trains on a version, or gets a plan, that has waited in its socket. `max_staleness_s` is 600."""
    script = Script()
    script.run_until(lambda: script.get_in_transit(0, buffered_type))
    hospital, [message] = script.hospitals[0], script.get_in_transit(0, buffered_type)
    script.now += suspension_s
    hospital.handle_message(0, message)
    if buffered_type is Open:
        assert any(isinstance(effect, DrawPads) for effect in hospital.poll()) == is_masked
    else:
        script._poll_hospital(0)
        next_model = TrainingModel(
            (*script.job_coordinator.history.model.steps, (99, (0,) * TrainingModel.task.length))
        )
        assert hospital.jobs[next_model.job_id].updates.is_ready(next_model, script.now) == is_masked


@pytest.mark.parametrize(("method_name", "purpose"), [("mask_update", "mask"), ("compute_response", "response")])
def test_pads_that_expire_during_the_arithmetic_give_no_result(monkeypatch, method_name, purpose):
    script, errors = Script(), []

    def suspend_process(method, *arguments):
        script.now += 900
        return method(*arguments)

    def record_error(method, *arguments):
        try:
            return method(*arguments)
        except PadExpiredError as error:
            errors.append(error)
            raise

    wrappers = {
        f"masking.coder.RoundCoder.{method_name}": suspend_process,
        f"protocol.hospital.round.HospitalRound.{method_name}": record_error,
    }
    plant_wrappers(monkeypatch, wrappers)
    script.run_until(lambda: script.now > 900)
    assert errors and not [event for event in script.get_events(PadsUsed) if event.purpose == purpose]
