import json

from padsum.clock import get_monotonic_time
from padsum.operations.ports import PortAllocator
from tests.support.cluster import run_padsum, start_cluster


def read_draws(cluster, role):
    texts = (path.read_text() for path in cluster.directory.glob(f"{role}-*/audit/*.jsonl"))
    return [json.loads(line)["event"] for text in texts for line in text.split("\n")[:-1] if "enc_keys" in line]


def count_delivered_bytes(cluster):
    return sum(event["size_bytes"] * len(event["peer_ids"]) for event in read_draws(cluster, "key-server"))


def add_key_totals(status):
    return status.drawn_key_bytes + status.discarded_key_bytes + status.buffered_key_bytes + status.expired_key_bytes


def count_destroyed_bytes(status):
    """These pads were planned, but perhaps never drawn."""
    return status.drawn_key_bytes - status.used_key_bytes


def test_job_trains_on_standard_only_key_servers(tmp_path):
    with start_cluster(tmp_path, {"key": {"standard_only": True}}) as cluster:
        cluster.wait_for_rounds(3)
        session_started_after = get_monotonic_time()
        run_padsum("handover", cluster.directory)
        round_id = cluster.wait_for_rounds().version_round_id
        cluster.wait_for_rounds()
        run_padsum("job", "pause", cluster.directory)
        status = cluster.wait_for_status(
            lambda status: (
                0 <= add_key_totals(status) - count_delivered_bytes(cluster) <= count_destroyed_bytes(status)
            ),
            "the key totals add up",
        )
        assert status.discarded_key_bytes > status.used_key_bytes / status.saved_round_count
    # A snapshot of a hospital's memory holds its buffered key, so none of that may outlast a session.
    events = read_draws(cluster, "hospital")
    request_times = [each for event in events if event["round_id"] >= round_id for each in event["pad_requested_at"]]
    assert min(request_times) > session_started_after
    assert list((cluster.directory / "hospital-0" / "data" / "seen-key-ids").glob("*.ids"))
    run_padsum("verify", cluster.directory)


def test_job_trains_on_a_device_that_passes_the_repeat_test(tmp_path):
    with PortAllocator() as port_allocator:
        address = str(port_allocator.allocate_address())
    overrides = {
        "key": {"standard_only": True},
        "key_server_count": 1,
        "key_server": [{"address": address}],
        "hospital": [{"key_device": [{"address": address, "lifetime_s": 303, "max_key_age_s": 3}]}] * 12,
    }
    with start_cluster(tmp_path, overrides) as cluster:
        cluster.wait_for_rounds(3)
    run_padsum("verify", cluster.directory)
