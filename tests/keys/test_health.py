import math
import os
import sys
from fractions import Fraction

import numpy as np
import pytest

from padsum.keys import health
from padsum.keys.health import HealthTests
from tests.support.keys import ManualClock

SIZE = 4001


def find_failures(*rows, tests=None, key_bytes=None):
    return (tests or HealthTests()).find_failures(bytearray(b"".join(rows)), len(rows[0]), key_bytes or len(rows[0]))


def generate_bytes(size=SIZE, seed=0):
    return np.random.default_rng(seed).bytes(size)


def test_proportion_cutoff_is_the_smallest_within_the_false_alarm_probability():
    def compute_tail(cutoff):
        count = health.PROPORTION_WINDOW_BYTES - 1
        terms = (math.comb(count, matches) * 255 ** (count - matches) for matches in range(cutoff - 1, count + 1))
        return Fraction(sum(terms), 256**count)

    assert compute_tail(health.PROPORTION_CUTOFF) <= 2**-64 < compute_tail(health.PROPORTION_CUTOFF - 1)


@pytest.mark.parametrize("row_bytes", [32, 33, 511, 512, 513, SIZE, 1_000_000])
def test_random_key_passes(row_bytes):
    tests = HealthTests()
    for _ in range(5):
        assert (
            tests.find_failures(bytearray(os.urandom(2_000_000 // row_bytes * row_bytes)), row_bytes, row_bytes) == {}
        )


@pytest.mark.parametrize(
    ("material", "expected_test"),
    [
        (bytes(SIZE), "repetition count"),
        (b"\xff" * SIZE, "repetition count"),
        (generate_bytes(SIZE - 9) + bytes(9), "repetition count"),
        (bytes(7 if index % 16 == 0 else value for index, value in enumerate(generate_bytes())), "adaptive"),
        (bytes(value & 0x7F for value in generate_bytes()), "bias"),
        (bytes(value | (index % 8 == 3) for index, value in enumerate(generate_bytes())), "bias"),
        (bytes(index % 256 for index in range(SIZE)), "bias"),
        *(((generate_bytes(period) * SIZE)[:SIZE], "repeated content") for period in (101, 255, 511, 1777)),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_faulty_key_fails_alone(material, expected_test):
    failures = find_failures(os.urandom(SIZE - 1) + material[:1], material, os.urandom(SIZE))
    assert list(failures) == [1]
    assert failures[1].startswith(expected_test)


def test_every_short_period_fails():
    for period in range(1, 512):
        assert find_failures((generate_bytes(period, period) * SIZE)[:SIZE])


def test_run_below_the_cutoff_passes():
    assert find_failures(generate_bytes() + b"\1" + bytes(8) + b"\1") == {}


def test_two_links_with_the_same_key_both_fail():
    assert sorted(find_failures(generate_bytes(), os.urandom(SIZE), generate_bytes())) == [0, 2]


@pytest.mark.parametrize("shift", [0, 1, 333])
def test_replay_of_earlier_key_fails_at_any_shift(shift):
    tests, material = HealthTests(), generate_bytes(2000)
    assert find_failures(material, tests=tests) == {}
    assert tests.find_failures(bytearray(os.urandom(4_000_000)), 2000, 2000) == {}
    assert find_failures((os.urandom(shift) + material)[:2000], tests=tests)


def test_one_repeated_key_of_256_bits_fails():
    tests, material = HealthTests(), os.urandom(32 * 2000)
    assert find_failures(material, tests=tests, key_bytes=32) == {}
    for start in range(0, len(material), 32 * 7):
        assert find_failures(os.urandom(64) + material[start : start + 32], tests=tests, key_bytes=32)


@pytest.mark.parametrize(("elapsed_s", "is_refused"), [(899, True), (901, False)])
def test_device_key_stays_in_a_full_history_for_its_lifetime(monkeypatch, elapsed_s, is_refused):
    clock = ManualClock()
    monkeypatch.setattr(health, "get_monotonic_time", clock)
    monkeypatch.setattr(health, "MIN_SEGMENT_COUNT", 2)
    monkeypatch.setattr(health, "DEVICE_SEGMENT_LENGTH", 1024)
    tests, material = HealthTests(retention_s=900), generate_bytes(32 * health.DEVICE_SEGMENT_LENGTH)
    assert find_failures(material, tests=tests, key_bytes=32) == {}
    clock.now += elapsed_s
    for seed in range(1, 41):
        assert find_failures(generate_bytes(len(material), seed), tests=tests, key_bytes=32) == {}
    assert bool(find_failures(material[:64], tests=tests, key_bytes=32)) == is_refused


@pytest.mark.parametrize("shift", range(1, 32))
def test_short_replay_of_a_device_is_found_at_any_shift(shift):
    stream, tests = np.random.default_rng(shift).bytes(1000), HealthTests(retention_s=900)
    assert not tests.find_failures(bytearray(stream[:704]), 704, 32)
    assert "repeated content" in tests.find_failures(bytearray(stream[608 + shift :][:320]), 320, 32)[0]


def test_shifted_replay_is_found_in_every_segment_that_the_history_keeps(monkeypatch):
    monkeypatch.setattr(health, "DEVICE_SEGMENT_LENGTH", 10)
    monkeypatch.setattr(health, "MIN_SEGMENT_COUNT", 3)
    generator = np.random.default_rng(0)
    for block_count in range(3, 12):
        tests, blocks = HealthTests(retention_s=1e-9), [generator.bytes(320) for _ in range(block_count)]
        assert not any(tests.find_failures(bytearray(block), 320, 32) for block in blocks)
        assert tests.find_failures(bytearray(blocks[-3][5:69]), 64, 32)


@pytest.mark.parametrize("has_full_history", [False, True])
def test_replay_of_less_than_one_stored_key_is_found(monkeypatch, has_full_history):
    monkeypatch.setattr(health._FingerprintHistory, "is_full", has_full_history)
    for overlap_bytes in range(8, 48):
        stream, tests = generate_bytes(640), HealthTests(retention_s=900)
        assert not tests.find_failures(bytearray(stream[:320]), 320, 32)
        assert tests.find_failures(bytearray(stream[320 - overlap_bytes :][:320]), 320, 32)


def test_shortest_delivery_is_found_anywhere_in_earlier_ones():
    for start in range(600 - 32):
        stream, tests = generate_bytes(600), HealthTests(retention_s=900)
        assert not any(find_failures(part, tests=tests) for part in (stream[:300], stream[300:]))
        assert find_failures(stream[start : start + 32], tests=tests)


def test_history_that_is_full_of_live_key_stores_only_the_ends_and_the_starts_of_keys(monkeypatch):
    monkeypatch.setattr(health, "get_monotonic_time", clock := ManualClock())
    monkeypatch.setattr(health, "DEVICE_SEGMENT_LENGTH", 1000)
    monkeypatch.setattr(health, "MIN_SEGMENT_COUNT", 2)
    tests = HealthTests(retention_s=900)
    for seed in range(20):
        assert not find_failures(generate_bytes(16_000, seed), tests=tests)
    assert len(tests._history._full_segments) == 2
    clock.now += 901
    assert not find_failures(material := generate_bytes(16_000, 20), tests=tests)
    assert find_failures(material[5000:5032], tests=tests)


@pytest.mark.parametrize("value_count", [3, 256], ids=["many equal ranks", "uniform"])
def test_anchors_include_that_of_the_sample_at_every_offset(value_count):
    data = np.random.default_rng(0).integers(value_count, size=2000, dtype=np.uint8)
    ranks = [int.from_bytes(data[offset : offset + 2].tobytes(), sys.byteorder) for offset in range(len(data) - 7)]
    expected_anchors = {min(range(start, start + 9), key=ranks.__getitem__) for start in range(len(data) - 15)}
    assert expected_anchors <= set(health._find_anchors(data).tolist())


def test_one_stored_sample_is_found_at_every_offset():
    tests, stream = HealthTests(retention_s=900), generate_bytes(16 * 100)
    assert not find_failures(stream, tests=tests)
    for offset in range(1, 64 - 15):
        material = bytearray(generate_bytes(64, offset))
        material[offset : offset + 16] = stream[16 * offset :][:16]
        assert find_failures(material, tests=tests)
