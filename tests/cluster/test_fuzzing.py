"""Malformed and extreme messages get an error, and no node crashes."""

import asyncio
import contextlib
import struct
from collections import Counter

import aiohttp
import msgspec
import pytest

from padsum.config.nodes import load_coordinator_config, load_hospital_config
from padsum.coordinator import requests
from padsum.coordinator.maintenance_requests import GetLogPosition
from padsum.datapath.blobs import BlobInbox
from padsum.keys import etsi, wire
from padsum.learning.model import load_model
from padsum.operations.client import OperatorClient
from padsum.protocol import messages, round_messages
from padsum.protocol.errors import ProtocolError
from padsum.protocol.roster import SignedRoster
from padsum.replication import messages as replication_messages
from padsum.transport.connection import ConnectionClosedError, connect
from padsum.transport.rpc import RemoteError
from padsum.transport.tls import create_client_context
from tests.support.fuzzing import Fuzzer
from tests.support.waiting import WAIT_TIMEOUT_S

FUZZED_HOSPITAL_COUNT = 3
# Operators' requests whose valid forms leave the job and the coordinators running.
HARMLESS_OPERATOR_REQUESTS = (
    *(requests.GetStatus, requests.GetRounds, requests.GetModel, requests.GetAggregate),
    *(requests.StartJob, requests.ChangeRoster),
    *(GetLogPosition, replication_messages.FetchRecords, replication_messages.FetchBlob),
)
KEY_SERVER_ENDPOINTS = (
    (f"{wire.EXTENSION_PREFIX}/draw", wire.DrawRequest, msgspec.msgpack),
    (f"{wire.EXTENSION_PREFIX}/fetch", wire.FetchRequest, msgspec.msgpack),
    (f"{wire.EXTENSION_PREFIX}/stock", wire.StockRequest, msgspec.msgpack),
    (wire.ROSTER_PATH, SignedRoster, msgspec.json),
    (f"{etsi.STANDARD_PREFIX}/hospital-4/enc_keys", etsi.KeyRequest, msgspec.json),
    (f"{etsi.STANDARD_PREFIX}/hospital-4/dec_keys", etsi.KeyIds, msgspec.json),
)


def generate_frame(fuzzer, message_type, codec=msgspec.msgpack):
    frame = codec.encode(fuzzer.generate_value(message_type))
    return fuzzer.damage_bytes(frame) if fuzzer.random.random() < 0.3 else frame


@pytest.mark.parametrize(
    ("message_type", "decode_message"),
    [
        (messages.HospitalMessage, messages.decode_hospital_message),
        (messages.CoordinatorMessage, messages.decode_coordinator_message),
    ],
)
def test_decoder_returns_a_message_or_raises_protocol_error(message_type, decode_message):
    fuzzer, decoded_count = Fuzzer(seed=1), 0
    for _ in range(10_000):
        with contextlib.suppress(ProtocolError):
            assert isinstance(decode_message(generate_frame(fuzzer, message_type)), message_type)
            decoded_count += 1
    assert 1000 < decoded_count < 9000


async def send_random_messages(connection, fuzzer, stock, received_counts):
    """Follow the protocol just far enough to be planned into a round, and return when that round ends."""
    task_id, blobs = "", BlobInbox(lambda _: False)
    # Which random messages are sent depends on timing, and all of them may be valid. This one is never.
    connection.send(messages.encode_message(messages.Witness(None))[:-1])
    while True:
        message = messages.decode_coordinator_message(await connection.receive())
        received_counts[type(message)] += 1
        match blobs.attach_blob(message):
            case messages.BlobPart():
                blobs.add_part(message)
                continue
            case messages.Beacon(int(term)) if not task_id:
                connection.send(messages.encode_message(messages.Hello(term, bytes(16), True, 1)))
            case messages.JobOffer(job_id):
                fuzzer.hints["job_id"] = job_id
                connection.send(messages.encode_message(messages.Subscribe(job_id)))
            case messages.ModelSnapshot(job_id, data):
                task_id = load_model(data).task.task_id
            case messages.JobAccepted():
                fuzzer.hints["ended_round_id"] = message.ended_round_id
            case messages.Publish(entry):
                fuzzer.hints["ended_round_id"] = entry.body.round_id
            case round_messages.Abandon(round_id):
                fuzzer.hints["ended_round_id"] = round_id
            case round_messages.Open(plan):
                fuzzer.hints |= {"round_id": plan.round_id, "plan_hash": plan.plan_hash}
        if isinstance(message, round_messages.Open | round_messages.LeaderRoundMessage):
            for _ in range(4):
                connection.send(generate_frame(fuzzer, round_messages.HospitalRoundMessage | messages.Witness))
        elif "ended_round_id" in fuzzer.hints and task_id and not isinstance(message, messages.Refusal):
            round_id = fuzzer.hints["ended_round_id"]
            if round_id >= fuzzer.hints.get("round_id", round_id + 1):
                return
            connection.send(generate_frame(fuzzer, messages.Status | messages.StockReport))
            connection.send(messages.encode_message(messages.Status(job_id, round_id, task_id, True)))
            connection.send(messages.encode_message(messages.StockReport((round_id,), 1, stock, stock)))


@pytest.mark.parametrize("hospital_id", range(FUZZED_HOSPITAL_COUNT))
def test_leader_survives_a_hospital_that_sends_random_messages(cluster, hospital_id):
    leader_id, fuzzer, received_counts = cluster.wait_for_rounds().replication.leader_id, Fuzzer(hospital_id), Counter()
    leader = load_coordinator_config(cluster.directory / f"coordinator-{leader_id}")
    config = load_hospital_config(cluster.directory / f"hospital-{hospital_id}")
    fuzzer.hints = {"sender_id": hospital_id, "roster_version": 1, "is_ready": True}
    stock = struct.pack("<f", 1e6) * (len(config.roster.hospitals) - 1 - hospital_id)

    async def run_sessions():
        """The leader closes a connection after a number of refused messages."""
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while not received_counts[round_messages.Open]:
                connection = await connect(
                    leader.listen_address, create_client_context(config.credentials), leader.identity
                )
                with contextlib.suppress(ConnectionClosedError), contextlib.closing(connection):
                    await send_random_messages(connection, fuzzer, stock, received_counts)

    cluster.nodes[config.name].kill()
    try:
        asyncio.run(run_sessions())
    finally:
        cluster.nodes[config.name].start()
    assert received_counts[messages.Refusal] > 0
    cluster.wait_for_inclusion(hospital_id)
    cluster.check_nodes()


def test_leader_survives_random_operator_requests(cluster):
    leader_id, fuzzer, outcomes = cluster.wait_for_rounds().replication.leader_id, Fuzzer(seed=3), Counter()

    async def send_requests(client: OperatorClient):
        for _ in range(600):
            request = fuzzer.generate_value(fuzzer.random.choice(HARMLESS_OPERATOR_REQUESTS))
            try:
                await client.coordinators[leader_id].call(request, msgspec.Raw, WAIT_TIMEOUT_S)
                outcomes["answered"] += 1
            except RemoteError:
                outcomes["refused"] += 1

    cluster.call_operator(send_requests)
    assert outcomes.keys() == {"answered", "refused"}
    cluster.wait_for_rounds()
    cluster.check_nodes()


def test_key_server_answers_random_requests_without_an_internal_error(cluster):
    config, fuzzer, statuses = load_hospital_config(cluster.directory / "hospital-3"), Fuzzer(seed=4), Counter()
    fuzzer.hints = {"peer_ids": [4, 5], "void_round_ids": [], "additional_slave_SAE_IDs": []}

    async def send_requests():
        connector = aiohttp.TCPConnector(ssl=create_client_context(config.credentials))
        async with aiohttp.ClientSession(f"https://{config.keys.shards[0].address}", connector=connector) as session:
            for _ in range(2000):
                path, request_type, codec = fuzzer.random.choice(KEY_SERVER_ENDPOINTS)
                async with session.post(path, data=generate_frame(fuzzer, request_type, codec)) as response:
                    await response.read()
                    statuses[response.status, path if response.status == 500 else ""] += 1

    asyncio.run(send_requests())
    assert {(200, ""), (400, "")} <= statuses.keys() <= {(status, "") for status in (200, 400, 401, 413, 503)}
    cluster.wait_for_rounds()
    cluster.check_nodes()
