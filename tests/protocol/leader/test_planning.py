import numpy as np
import pytest

from padsum.errors import PadsumError
from padsum.events import HospitalSuspended
from padsum.protocol.log import RoundAbandoned, RoundSaved
from padsum.protocol.model import UNAFFORDABLE_WEIGHT_REASON
from tests.protocol.scripting import HOSPITAL_COUNT, Encoder, Script, TrainingModel


@pytest.fixture(autouse=True)
def encode_attempt_count(monkeypatch):
    monkeypatch.setattr(TrainingModel, "plan_encoding", lambda self, _, attempt_count=0: bytes([attempt_count]))


@pytest.mark.parametrize("declining_count", [HOSPITAL_COUNT // 2, HOSPITAL_COUNT])
def test_declined_weight_leads_to_a_later_attempt_across_a_failover_without_suspension(monkeypatch, declining_count):
    def encode_update(contribution, model, encoding, honest_count):
        if encoding[0] < 12:
            raise PadsumError(UNAFFORDABLE_WEIGHT_REASON)
        return np.array(contribution)

    script = Script()
    encoder = Encoder(None, None, None)
    encoder.encode = encode_update
    for hospital in script.hospitals[:declining_count]:
        monkeypatch.setattr(hospital._updates, "_encoder", encoder)
    script.run_until(lambda: len(script.get_bodies(RoundAbandoned)) >= 5)
    script.replace_leader()
    script.run_until(lambda: script.get_bodies(RoundSaved), timeout_s=300)  # The scheduler backs off.
    assert [body.encoding for body in script.get_bodies(RoundSaved).values()] == [bytes([12])]
    assert not script.get_events(HospitalSuspended)


def test_rounds_without_an_upload_are_not_counted_as_attempts(monkeypatch):
    def fail_encoding(*arguments):
        raise PadsumError("no link has key")

    script = Script()
    with monkeypatch.context() as patch:
        patch.setattr(Encoder, "encode", fail_encoding)
        script.run_until(lambda: len(script.get_bodies(RoundAbandoned)) >= 3)
    script.run_until(lambda: script.get_bodies(RoundSaved))
    assert [body.encoding for body in script.get_bodies(RoundSaved).values()] == [bytes([0])]
