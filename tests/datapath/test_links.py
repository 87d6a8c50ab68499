import asyncio

import msgspec

from padsum.aggregator.links import open_coordinator_end
from padsum.datapath.blobs import PART_BYTES, split_blob
from padsum.datapath.messages import Command, Deliver, LinkState
from padsum.protocol.messages import BlobPart
from padsum.transport.framing import FrameParser
from tests.transport.test_connection import open_connection


async def test_blob_on_a_congested_link_delays_only_its_own_job_and_a_change_of_term():
    connection, transport = open_connection("aggregator-0")
    link = open_coordinator_end(connection)
    connection.pause_writing()
    link.send_blob(split_blob(b"digest", bytes(10 * PART_BYTES), PART_BYTES, "large").frames)
    large, small = Deliver([0], b"", "large"), Deliver([0], b"", "small")
    heartbeat, resignation = LinkState(1, False, 0.0, is_repeated=True), LinkState(None, False, 0.0)
    for command in (large, heartbeat, small, resignation):
        link.send(command)
    await asyncio.sleep(0)

    connection.resume_writing()

    decode = msgspec.msgpack.Decoder(list[Command] | BlobPart).decode
    parser = FrameParser(lambda: 2**30)
    parser.receive_data(b"".join(part for call in transport.writelines.call_args_list for part in call.args[0]))
    frames = list(map(decode, parser.frames))
    assert frames[:2] == [[heartbeat], [small]]
    assert frames[12:] == [[large], [resignation]]
