import random

import pytest
from msgspec.structs import replace

from padsum.events import PlanAccepted
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.effects import Compute, Send
from padsum.protocol.hospital.replay_window import WINDOW_SIZE, ReplayWindow
from padsum.protocol.log import ModelVersion
from padsum.protocol.messages import JobAccepted, JobOffer, JobRemoved, ModelSnapshot, Status
from padsum.protocol.round_messages import Abandon, Decline, Open
from tests.protocol.scripting import Script, TrainingModel


class OtherModel(TrainingModel):
    job_id = "b2"


class TwoJobScript(Script):
    @staticmethod
    def load_model(data):
        return OtherModel() if data == b"other" else Script.load_model(data)

    def receive_plan(self):
        self.run_until(lambda: self.get_in_transit(0, Open))
        return self.get_in_transit(0, Open)[0]

    def send_message(self, message):
        self._deliver_item(0, message)

    def switch_job(self, snapshot):
        hospital, model = self.hospitals[0], self.load_model(snapshot)
        [job] = hospital.jobs.values()
        version = ModelVersion(0, job.acceptance.version.entry_index + 1, model.digest)
        hospital.handle_message(0, JobRemoved(job.job_id))
        self.send_message(JobOffer(model.job_id, b"", "running"))
        number = hospital.jobs[model.job_id].subscription.number
        hospital.handle_message(0, ModelSnapshot(model.job_id, snapshot))
        hospital.handle_message(0, JobAccepted(model.job_id, number, version, None, "running"))


def test_window_accepts_exactly_the_new_ids_within_its_span():
    window, accepted_ids, highest_id, generator = ReplayWindow(), set(), 2**62, random.Random(1)
    window.accept_id(highest_id)
    accepted_ids.add(highest_id)
    for _ in range(5000):
        round_id = highest_id + generator.choice((-WINDOW_SIZE, 0, 0, WINDOW_SIZE)) + generator.randint(-3, 3)
        if round_id in accepted_ids or round_id <= highest_id - WINDOW_SIZE:
            with pytest.raises(ProtocolError, match=f"round_id={round_id}"):
                window.accept_id(round_id)
        else:
            window.accept_id(round_id)
            accepted_ids.add(round_id)
            highest_id = max(highest_id, round_id)
    assert WINDOW_SIZE >= 60_000


def test_plan_is_not_accepted_again_after_its_job_has_left_and_returned():
    script = TwoJobScript()
    script.send_message(message := script.receive_plan())
    script.switch_job(b"other")
    assert list(script.hospitals[0].jobs) == [OtherModel.job_id]
    script.switch_job(TrainingModel().serialize())
    script.send_message(message)
    assert len(script.get_events(PlanAccepted)) == script.voided_round_ids[message.plan.round_id] == 1
    assert "already accepted" in script.get_in_transit(0, Decline)[-1].reason


def test_plan_that_a_higher_id_has_overtaken_is_accepted_and_ends_by_itself():
    script = TwoJobScript()
    message = script.receive_plan()
    for round_id in (9, 5):
        script.send_message(replace(message, plan=replace(message.plan, round_id=round_id)))
    script.send_message(Abandon(5, TrainingModel.job_id))
    assert [event.round_id for event in script.get_events(PlanAccepted)] == [9, 5]
    assert list(script.voided_round_ids) == [5]


def test_new_job_neither_awaits_nor_uses_the_computation_of_its_predecessor():
    script = TwoJobScript()
    script.receive_plan()
    hospital, requests = script.hospitals[0], []
    for snapshot in (b"other", TrainingModel().serialize()):
        script.switch_job(snapshot)
        requests += [effect for effect in hospital.poll() if isinstance(effect, Compute)]
    for request, is_ready in zip(requests, (False, True), strict=True):
        hospital.handle_contribution(request, [0])
        sent = [effect.message for effect in hospital.poll() if isinstance(effect, Send)]
        assert any(isinstance(message, Status) and message.is_ready for message in sent) == is_ready
