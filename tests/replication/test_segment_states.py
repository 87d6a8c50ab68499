"""No hash covers the state in a segment's header, so a replica derives it instead of trusting a copy."""

import pytest
from msgspec.structs import replace

from padsum.coordinator.round_log import RoundStore
from padsum.replication import scrubber, segments
from padsum.replication.segments import split_frames
from tests.replication.test_store import append_entries
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.usefixtures("short_segments")


def change_header(files, first_index):
    """Return that segment with a higher counter in its state, and a valid checksum."""
    snapshot = files._decode_header(split_frames(data := files.read_content(first_index))[0])
    state = replace(snapshot.state, saved_round_count=snapshot.state.saved_round_count + 1000)
    return segments._encode_header(replace(snapshot, state=state)) + data[segments._get_size(split_frames(data)[:1]) :]


def read_segments(store):
    return [store.segments.read_content(index) for index in scrubber.list_segments(store)]


async def test_repair_takes_no_state_from_the_peer(tmp_path):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 30)
        files, expected = store.segments, read_segments(store)
        peer_data, end_hash = change_header(files, 9), files.read_final_hash(9)
        files.get_path(9).unlink()

        files.replace_segment(9, 16, end_hash, peer_data)

        assert read_segments(store) == expected


@pytest.mark.parametrize("first_indexes", [[9], [9, 17, 25], [25]])
async def test_wrong_states_are_found_and_derived_again(tmp_path, first_indexes):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 30)
        expected, expected_state = read_segments(store), store.head_state
        for index in first_indexes:
            store.segments.get_path(index).write_bytes(change_header(store.segments, index))
    async with RoundStore(tmp_path) as store:
        for index in scrubber.list_segments(store):
            _ = [size_bytes async for size_bytes in scrubber.verify_segment(store, index)]
        assert store.has_wrong_header
        reloads = []

        await scrubber.correct_headers(store, lambda: reloads.append(None))

        assert (read_segments(store), store.head_state) == (expected, expected_state)
        assert len(reloads) == (25 in first_indexes)


async def test_running_replica_corrects_a_copied_state(cluster):
    leader_id, _, replica_id = await cluster.save_rounds(8)
    await cluster.wait_until_healthy()
    await cluster.stop(replica_id)
    async with RoundStore(cluster.get_directory(replica_id)) as store:
        for index in scrubber.list_segments(store)[:-1]:
            store.segments.get_path(index).write_bytes(change_header(store.segments, index))

    cluster.start(replica_id)

    await wait_until_async(
        lambda: cluster.replicas[replica_id].state == cluster.replicas[leader_id].state, "the states were equal"
    )
    await cluster.assert_no_loss()
