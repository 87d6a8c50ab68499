"""One hospital sends wrong messages. The rounds go on for the others, and the status names it."""

import asyncio
import contextlib
import errno
import os
import threading

import pytest
from msgspec.structs import replace

from padsum.config.nodes import load_hospital_config
from padsum.hospital.daemon import run_hospital
from padsum.learning.privacy import ledger
from padsum.masking.id_sets import pack_ids
from padsum.protocol import messages, round_messages
from padsum.protocol.manifests import authenticate_manifest
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT
from padsum.transport.connection import ConnectionClosedError, connect
from padsum.transport.records import HEADER, PROTOCOL_VERSION
from padsum.transport.tls import Identity, create_client_context
from tests.support.cluster import start_cluster

HOSPITAL_COUNT = 16


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    overrides = {"hospital_count": HOSPITAL_COUNT, "rounds": {"interval_s": 0.1}}
    with start_cluster(tmp_path_factory.mktemp("broken"), overrides) as running_cluster:
        running_cluster.wait_for_rounds()
        yield running_cluster


@contextlib.contextmanager
def replace_hospital(cluster, hospital_id, alter_message):
    """Run the real daemon in a thread, with `alter_message(message, signer)` applied to all that it sends."""
    node = cluster.nodes[f"hospital-{hospital_id}"]
    node.kill()
    config = load_hospital_config(cluster.directory / f"hospital-{hospital_id}")
    signer, is_stopping = config.load_signer(), threading.Event()

    async def connect_altering(address, context, peer):
        connection = await connect(address, context, peer)
        send = connection.send
        connection.send = lambda frame, *arguments, **options: send(
            messages.encode_message(alter_message(messages.decode_hospital_message(frame), signer)),
            *arguments,
            **options,
        )
        return connection

    async def serve():
        daemon = asyncio.create_task(run_hospital(config, connect=connect_altering))
        await asyncio.to_thread(is_stopping.wait)
        daemon.cancel()
        await asyncio.wait([daemon])

    thread = threading.Thread(target=asyncio.run, args=(serve(),))
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
        node.start()


def invent_key_ids(message, signer):
    if not isinstance(message, round_messages.Upload):
        return message
    key_ids = tuple(os.urandom(16) for _ in message.manifest.key_ids)
    return replace(message, manifest=replace(message.manifest, key_ids=key_ids))


def truncate_upload(message, signer):
    return replace(message, payload=message.payload[:-2]) if isinstance(message, round_messages.Upload) else message


def zero_upload(message, signer):
    return (
        replace(message, payload=bytes(len(message.payload))) if isinstance(message, round_messages.Upload) else message
    )


def zero_response(message, signer):
    is_response = isinstance(message, round_messages.Response)
    return replace(message, payload=bytes(len(message.payload))) if is_response else message


def report_all_pads_corrupt(message, signer):
    if not isinstance(message, round_messages.Acknowledge):
        return message
    return replace(message, verified_ids=pack_ids(()), corrupt_ids=tuple(message.verified_ids))


@pytest.mark.parametrize(
    ("hospital_id", "alter_message", "expected_problem"),
    [(4, truncate_upload, "bytes, expected"), (5, zero_upload, "its upload"), (7, zero_response, "its response")],
)
def test_wrong_symbols_name_their_hospital_and_cost_no_round(cluster, hospital_id, alter_message, expected_problem):
    def list_faulty_ids(status):
        return {index for index, hospital in enumerate(status.hospitals) if "faulty" in hospital.problem}

    earlier_ids = list_faulty_ids(cluster.wait_for_status(lambda _: True, "the leader answers"))
    with replace_hospital(cluster, hospital_id, alter_message):
        status = cluster.wait_for_status(
            lambda status: expected_problem in status.hospitals[hospital_id].problem, "the faulty hospital is named"
        )
        later_status = cluster.wait_for_rounds(5)
    assert later_status.abandoned_round_count == status.abandoned_round_count
    assert list_faulty_ids(later_status) - earlier_ids == {hospital_id}


@pytest.mark.parametrize(
    ("hospital_id", "alter_message", "expected_problem"),
    [
        (3, invent_key_ids, "pads that it drew were missing or corrupt"),
        (8, report_all_pads_corrupt, "pads that it fetched were missing or corrupt"),
    ],
)
def test_broken_hospital_is_named_and_left_out(cluster, hospital_id, alter_message, expected_problem):
    with replace_hospital(cluster, hospital_id, alter_message):
        cluster.wait_for_status(
            lambda status: (
                status.hospitals[hospital_id].state == "left out"
                and expected_problem in status.hospitals[hospital_id].problem
            ),
            "the broken hospital is left out",
        )
        # Rounds that were already active may still include it.
        status = cluster.wait_for_rounds(2)
        later_status = cluster.wait_for_rounds(5)
    included_round_ids = [item.hospitals[hospital_id].last_included_round_id for item in (status, later_status)]
    assert included_round_ids[0] == included_round_ids[1]
    assert not later_status.link_problems


def test_hospital_that_authenticates_invented_key_ids_is_left_out(cluster, monkeypatch):
    def authenticate_invented(manifest, *arguments):
        key_ids = tuple(os.urandom(16) for _ in manifest.key_ids)
        return authenticate_manifest(replace(manifest, key_ids=key_ids), *arguments)

    monkeypatch.setattr("padsum.protocol.hospital.round.authenticate_manifest", authenticate_invented)
    test_broken_hospital_is_named_and_left_out(
        cluster, 9, lambda message, signer: message, "pads that it drew were missing or corrupt"
    )


def test_status_names_the_full_disk_of_a_hospital(cluster, monkeypatch):
    def fail_write(path, data):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))

    monkeypatch.setattr(ledger, "write_durably", fail_write)
    with replace_hospital(cluster, 6, lambda message, signer: message):
        cluster.wait_for_status(
            lambda status: os.strerror(errno.ENOSPC) in status.hospitals[6].problem, "the full disk is named"
        )
        # The active rounds may still list uploads of the replaced process.
        status = cluster.wait_for_rounds(MAX_ACTIVE_ROUND_COUNT)
        later_status = cluster.wait_for_rounds(3)
    assert later_status.hospitals[6].last_included_round_id == status.hospitals[6].last_included_round_id


def test_malformed_and_oversized_messages_get_errors_and_harm_no_round(cluster):
    config = load_hospital_config(cluster.directory / "hospital-0")
    status = cluster.get_status()
    leader_id = status.replication.leader_id

    async def exchange_messages():
        context = create_client_context(config.credentials)
        address, peer = config.coordinator_addresses[leader_id], Identity("coordinator", str(leader_id))
        connection = await connect(address, context, peer)

        async def get_refusal(frame):
            connection.send(frame)
            while not isinstance(
                reply := messages.decode_coordinator_message(await connection.receive()), messages.Refusal
            ):
                pass
            return reply.reason

        assert "malformed message" in await get_refusal(b"\xc1 not MessagePack")
        assert "malformed message" in await get_refusal(messages.encode_message(round_messages.Abandon(1, "0")))
        second_copy = messages.Hello(status.replication.term, bytes(16), True, 1)
        assert "another copy of hospital_id=0" in await get_refusal(messages.encode_message(second_copy))
        # A record of kind 1 announces a large frame.
        connection._transport.write(HEADER.pack(PROTOCOL_VERSION, 2**24 + 4) + (2**31).to_bytes(4, "big"))
        with pytest.raises(ConnectionClosedError):
            while True:
                await connection.receive()

    asyncio.run(exchange_messages())
    log_text = (cluster.directory / "logs" / f"coordinator-{leader_id}.log").read_text()
    assert f"frame_bytes={2**31}, above the limit" in log_text
    cluster.wait_for_inclusion(0)
