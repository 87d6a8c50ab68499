"""Scripted runs of the Leader and Hospital state machines in a narrow field, with sums and messages that go wrong."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.events import MessageRefused, PlanAccepted
from padsum.masking.coder import MaskedSum
from padsum.masking.task import Task
from padsum.protocol.leader import decoding
from padsum.protocol.log import RoundAbandoned, RoundSaved, encode_body
from padsum.protocol.messages import Publish
from padsum.protocol.round_messages import Response, Unmask, Upload
from padsum.protocol.signing import compute_digest
from padsum.scheduling import scheduler
from tests.protocol import scripting
from tests.support.aggregates import build_aggregate

TASK = Task("train", 1000, 127)


class AlteringScript(scripting.Script):
    """Updates are small, except that one in each round spans the whole range while `has_outlier` is set."""

    has_outlier = False

    def alter_item(self, hospital_id, item):
        return item

    def run_rounds(self, round_count):
        expected_count = self.state.saved_round_count + round_count
        self.run_until(lambda: self.state.saved_round_count >= expected_count)

    def get_last_prime(self):
        return self.get_events(PlanAccepted)[-1].prime

    def _deliver_item(self, hospital_id, item):
        self.receiver_id = hospital_id
        super()._deliver_item(hospital_id, self.alter_item(hospital_id, item))


@pytest.fixture
def script(monkeypatch):
    def encode(*arguments):
        bound = 127 if script.has_outlier and script.receiver_id == 3 else 2
        return generator.integers(-bound, bound + 1, TASK.length)

    monkeypatch.setattr(scripting.TrainingModel, "task", TASK)
    monkeypatch.setattr(scripting.Encoder, "encode", encode)
    # Key never counts as plentiful.
    monkeypatch.setattr(scheduler, "get_min_period_s", lambda settings: 0.0)
    generator, script = np.random.default_rng(0), AlteringScript(max_active_rounds=1)
    script.run_rounds(3)
    assert script.get_last_prime() < 60
    return script


def zero_payload(message):
    return replace(message, payload=bytes(len(message.payload)))


def test_sudden_full_range_update_costs_one_round_and_no_wrong_value(script):
    script.has_outlier = True
    script.run_rounds(4)
    [abandoned] = script.get_bodies(RoundAbandoned).values()
    assert "the sum does not fit prime=" in abandoned.reason
    assert not script.leader.health.hospital_penalties
    script.check_saved_sums()


def test_three_faulty_hospitals_are_named_and_cost_no_round(script):
    faults = {(6, Upload), (9, Upload), (0, Response)}
    script.alter_item = lambda key, item: zero_payload(item) if (key, type(item)) in faults else item
    script.run_rounds(3)
    assert script.leader.health.hospital_penalties.keys() == {0, 6, 9}
    assert {*range(16)} - {*script.get_bodies(RoundSaved).popitem()[1].participant_ids} == {6, 9}
    assert not script.get_bodies(RoundAbandoned)
    script.check_saved_sums()


def test_new_leader_discards_a_wrong_response_to_an_inherited_round(script):
    script.delay_messages(Unmask)
    script.run_until(lambda: script.state.closed_entries)
    [round_id] = script.job_state.active_round_ids
    script.replace_leader()
    script.delay_messages()
    script.alter_item = lambda key, item: zero_payload(item) if (key, type(item)) == (0, Response) else item
    script.run_rounds(1)
    assert script.job_state.version.round_id == round_id and script.leader.health.hospital_penalties.keys() == {0}
    script.check_saved_sums()


def test_bit_that_flips_at_the_leader_after_decoding_is_not_saved(script, monkeypatch):
    encode_aggregate, masks = decoding.encode_aggregate, [2**14, 1]

    def encode_with_flipped_bit(total, *arguments):
        total[5] ^= masks.pop() if masks else 0
        return encode_aggregate(total, *arguments)

    monkeypatch.setattr(decoding, "encode_aggregate", encode_with_flipped_bit)
    script.run_rounds(1)
    assert len(script.get_bodies(RoundAbandoned)) == 2
    script.check_saved_sums()


def test_leader_that_often_adds_wrongly_blames_no_hospital(script, monkeypatch):
    encode, errors = MaskedSum.encode, itertools.cycle((1, 0))

    def encode_with_wrong_symbol(self):
        self._totals[0][0, 0] += next(errors)
        return encode(self)

    monkeypatch.setattr(MaskedSum, "encode", encode_with_wrong_symbol)
    script.run_rounds(12)
    assert len(script.get_bodies(RoundAbandoned)) == 12
    assert not script.leader.health.hospital_penalties
    script.check_saved_sums()


@pytest.mark.parametrize(
    ("changes_list", "expected_reason"), [(False, "checksums do not match"), (True, "is not the confirmed one")]
)
def test_hospital_refuses_the_sum_of_another_list(script, changes_list, expected_reason):
    def publish_another_sum(hospital_id, item):
        if not isinstance(item, Publish):
            return item
        body = item.entry.body
        aggregate = build_aggregate(np.zeros(TASK.length, int), body.round_id, body.participant_ids[1:])
        body = replace(body, aggregate_digest=compute_digest(aggregate))
        if changes_list:
            body = replace(body, participant_ids=body.participant_ids[1:])
        return replace(item, entry=replace(item.entry, encoded_body=encode_body(body)), aggregate=aggregate)

    script.run_for(0.2)
    script.alter_item = publish_another_sum
    script.run_until(lambda: script.get_events(MessageRefused))
    assert expected_reason in script.get_events(MessageRefused)[0].reason
