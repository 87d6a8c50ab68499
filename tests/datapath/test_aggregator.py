from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from padsum.config.federation import MAX_HOSPITAL_COUNT
from padsum.datapath import messages
from padsum.datapath.aggregator import MAX_QUEUED_FRAME_COUNT, Aggregator
from padsum.masking import task
from padsum.protocol.log import LogState, RosterChanged, create_entry
from padsum.protocol.messages import Hello, Status, Witness, encode_message
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.round_messages import Open, Upload
from padsum.protocol.signing import Signer, generate_signing_key
from tests.datapath.test_dispatcher import Relay
from tests.protocol.scripting import Script


def test_frame_limit_admits_a_witness_with_the_largest_roster():
    signer = Signer(generate_signing_key())
    members = tuple(Member(key, "\N{HOSPITAL}" * 100, signer.public_key) for key in range(MAX_HOSPITAL_COUNT))
    roster = Roster("federation", 2, members, members[:5], MAX_HOSPITAL_COUNT)
    entry = create_entry(LogState(), RosterChanged(sign_roster(roster, signer)), 1, 0, 0.0, signer)

    assert (
        len(encode_message(Witness(entry)))
        <= Aggregator(lambda: entry.body.signed_roster, None, None).get_frame_limit()
    )


@pytest.fixture
def large_round(monkeypatch):
    """An aggregator with a round above MIN_THREADED_VALUE_COUNT, and the notices that it sends from here on."""
    script = Script()
    script.delay_messages(Open, [0])
    script.run_until(lambda: script.get_in_transit(0, Open))
    plan = script.get_in_transit(0, Open)[0].plan
    script.delay_messages(Upload, [0])
    script.run_until(lambda: script.get_in_transit(0, Upload))
    monkeypatch.setattr(task, "MIN_THREADED_VALUE_COUNT", plan.task.length)
    relay, notices = Relay(Script().leader), []
    relay.start_session(0)
    relay.link.link.send(messages.Configure(2**20, 1.0, True))
    relay.link.link.send(messages.StartRound(plan))
    aggregator, [connection] = relay.aggregator, relay.aggregator.connections.values()
    link = aggregator.uplinks[0].link
    link.received_bytes = 0
    link.send = link.send_separately = lambda notice, *_: notices.append(notice)

    def run_calculations():
        while aggregator.calculations:
            calculation = aggregator.calculations.pop(0)
            calculation.finish(calculation.compute())

    return SimpleNamespace(
        aggregator=aggregator,
        connection=connection,
        notices=notices,
        plan=plan,
        upload=script.get_in_transit(0, Upload)[0],
        send_message=lambda message: aggregator.handle_frame(connection, encode_message(message)),
        send_command=relay.link.link.send,
        run_calculations=run_calculations,
    )


def test_large_upload_is_not_added_on_the_event_loop(large_round):
    upload = large_round.upload
    large_round.send_message(upload)
    assert (large_round.aggregator.upload_count, large_round.notices) == (0, [])
    large_round.run_calculations()
    assert large_round.aggregator.upload_count == 1
    assert large_round.notices == [messages.UploadAdded(0, 0, replace(upload, payload=b""))]


def test_large_partial_sum_is_not_encoded_on_the_event_loop(large_round):
    large_round.send_message(large_round.upload)
    for sender_ids in ((0,), (0, 1)):
        large_round.send_command(messages.GetPartialSum(large_round.plan.round_id, sender_ids))
    assert (len(large_round.aggregator.calculations), large_round.notices) == (1, [])
    large_round.run_calculations()
    assert [notice.encoded_sum is None for notice in large_round.notices[1:]] == [False, True]


def test_only_the_messages_of_its_job_wait_for_a_large_upload(large_round):
    own, other = (Status(job_id, 0, "task", True) for job_id in (large_round.plan.job_id, "abc"))
    for message in (large_round.upload, own, other):
        large_round.send_message(message)
    assert large_round.notices == [messages.Received(0, 0, other)]
    large_round.run_calculations()
    assert isinstance(large_round.notices[1], messages.UploadAdded)
    assert large_round.notices[2:] == [messages.Received(0, 0, own)]


def test_upload_that_is_being_added_counts_as_in_transit(large_round):
    large_round.connection.channel.is_receiving = False
    large_round.send_message(large_round.upload)
    large_round.aggregator.handle_tick(0.1, 0.0)
    assert large_round.notices[-1].sending_ids == [0]


def test_leader_gets_a_large_faulty_upload_whole(large_round):
    upload = replace(large_round.upload, payload=bytes(len(large_round.upload.payload)))
    large_round.send_message(upload)
    large_round.run_calculations()
    assert large_round.notices == [messages.Received(0, 0, upload)]


def test_next_session_gets_no_message_that_has_waited_in_the_last_one(large_round):
    large_round.send_message(large_round.upload)
    large_round.send_message(Status(large_round.plan.job_id, 0, "task", True))
    large_round.send_message(Hello(1, bytes(16), True, 1, (), 2))
    large_round.run_calculations()
    assert [type(notice) for notice in large_round.notices] == [messages.SessionRequested]


def test_messages_that_wait_for_an_upload_are_limited(large_round):
    upload = replace(large_round.upload, payload=bytes(2**20))
    for _ in range(MAX_QUEUED_FRAME_COUNT + 1):
        large_round.send_message(upload)
    large_round.connection.channel.abort.assert_not_called()
    for _ in range(2):
        large_round.send_message(upload)
    large_round.connection.channel.abort.assert_called()


@pytest.mark.usefixtures("job_boundaries")
def test_uploads_that_cannot_be_added_are_left_to_the_leader(large_round, monkeypatch):
    def add_upload(*_):
        raise MemoryError

    monkeypatch.setattr("padsum.protocol.uploads.RoundUploads.add_upload", add_upload)
    large_round.send_message(large_round.upload)
    large_round.send_command(messages.GetPartialSum(large_round.plan.round_id, (0,)))
    large_round.run_calculations()
    assert large_round.notices == [
        messages.Received(0, 0, large_round.upload),
        messages.PartialSum(large_round.plan.round_id, (0,), None),
    ]
