import asyncio
import hashlib
import os
import time

import pytest

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.keys import seen_ids
from padsum.keys.seen_ids import SeenKeyIds, SeenKeyIdsFullError


def build_ids(numbers):
    return b"".join(number.to_bytes(16) for number in numbers)


def open_record(directory):
    return SeenKeyIds(directory, retention_s=900, segment_id_count=4, max_segment_count=3)


async def test_one_repeated_id_refuses_only_its_link(tmp_path):
    assert await open_record(tmp_path).admit_keys(1, build_ids(range(6))) is True
    key_ids_by_peer = {1: build_ids([9, 5]), 2: build_ids([5]), 3: build_ids([7, 7])}
    record = open_record(tmp_path)
    assert await asyncio.gather(*(record.admit_keys(*item) for item in key_ids_by_peer.items())) == [False, True, False]


async def test_full_record_forgets_only_ids_older_than_the_retention(tmp_path):
    await open_record(tmp_path).admit_keys(1, build_ids(range(12)))
    with pytest.raises(SeenKeyIdsFullError, match="lifetime_s=900"):
        await open_record(tmp_path).admit_keys(1, build_ids([12]))
    os.utime(min(tmp_path.iterdir()), (0, 0))
    assert await open_record(tmp_path).admit_keys(1, build_ids([12])) is True
    assert len(list(tmp_path.iterdir())) == 3


def test_every_id_stays_refused_while_the_filter_grows(tmp_path):
    record = SeenKeyIds(tmp_path, retention_s=900, segment_id_count=8)
    for count in range(5, 100, 5):
        assert record._admit_batch([(1, build_ids(range(count - 5, count)))]) == [True]
        assert not any(record._admit_batch([(1, build_ids([number])) for number in range(count)]))


def test_unknown_format_is_refused_by_name(tmp_path):
    (tmp_path / "000000000000.ids").write_bytes(b"padsum seen key IDs, version 3\n" + bytes(8))
    with pytest.raises(PadsumError, match="version 3"):
        open_record(tmp_path)


async def test_record_of_version_1_stays_in_force_and_unchanged(tmp_path):
    fingerprint = hashlib.blake2s((1).to_bytes(4) + build_ids([7]), digest_size=8).digest()
    path, content = tmp_path / "000000000000.ids", b"padsum seen key IDs, version 1\n" + fingerprint
    path.write_bytes(content)
    assert await open_record(tmp_path).admit_keys(1, build_ids([8]))
    assert not await open_record(tmp_path).admit_keys(1, build_ids([7]))
    assert path.read_bytes() == content


async def test_appended_ids_survive_an_interrupted_append(tmp_path):
    for number in range(4):
        assert await open_record(tmp_path).admit_keys(1, build_ids([number]))
        with (tmp_path / "000000000000.ids").open("ab") as file:
            file.write(b"abc")
    for number in range(4):
        assert not await open_record(tmp_path).admit_keys(1, build_ids([number]))


async def test_opening_writes_nothing(tmp_path):
    directory = tmp_path / "seen"
    record = open_record(directory)
    assert not directory.exists()
    assert await record.admit_keys(1, build_ids([1])) is True
    assert await open_record(directory).admit_keys(1, build_ids([1])) is False


async def test_file_with_a_future_time_is_as_old_as_the_next_one(tmp_path):
    await open_record(tmp_path).admit_keys(1, build_ids(range(12)))
    first_path, second_path, _ = sorted(tmp_path.iterdir())
    os.utime(first_path, (0, time.time() + 86_400))
    with pytest.raises(SeenKeyIdsFullError):
        await open_record(tmp_path).admit_keys(1, build_ids([12]))
    os.utime(second_path, (0, time.time() - 901))
    assert await open_record(tmp_path).admit_keys(1, build_ids([12])) is True


@pytest.mark.parametrize("step_s", [-86_400, 86_400])
async def test_step_of_the_wall_clock_changes_no_age(tmp_path, monkeypatch, step_s):
    await (record := open_record(tmp_path)).admit_keys(1, build_ids(range(12)))
    wall_time, monotonic_time = time.time(), get_monotonic_time()
    monkeypatch.setattr(time, "time", lambda: wall_time + step_s)
    with pytest.raises(SeenKeyIdsFullError):
        await record.admit_keys(1, build_ids([12]))
    monkeypatch.setattr(seen_ids, "get_monotonic_time", lambda: monotonic_time + 901)
    assert await record.admit_keys(1, build_ids([12])) is True
