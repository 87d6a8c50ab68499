import random
from types import SimpleNamespace

from padsum.coordinator.monitoring.recent_rounds import WINDOW_ROUND_COUNT, RecentRounds
from padsum.protocol.log import Entry, JobChanged, RoundSaved

HOSPITAL_IDS = range(40)


class MemoryLog:
    """An entry's wall time is its index."""

    def __init__(self):
        self.entries, self.read_count, self.state = [], 0, SimpleNamespace(index=0)

    def append_entry(self, body):
        self.state.index += 1
        previous_hash = self.entries[-1].entry_hash if self.entries else b""
        self.entries.append(Entry(self.state.index, previous_hash, 1, 0, float(self.state.index), body))

    def save_round(self, participant_ids, job_id=""):
        self.append_entry(RoundSaved(self.state.index, tuple(participant_ids), 1, b"", b"", False, job_id=job_id))

    async def read_entries(self, first_index, count):
        self.read_count += count
        return self.entries[first_index - 1 :][:count]


async def test_only_repeated_absences_make_a_hospital_rarely_included():
    log, generator, rare_ids = MemoryLog(), random.Random(0), set()
    recent = RecentRounds(log)
    for index in range(1000):
        absent_ids = set(generator.sample(HOSPITAL_IDS, 5))
        absent_ids |= {7} if index % 5 < 3 else set()
        absent_ids |= {8} if 100 <= index < 125 or 400 <= index < 600 else set()
        log.save_round(sorted(set(HOSPITAL_IDS) - absent_ids))
        await recent.read_new_entries()
        found_ids = recent.find_rarely_included("", HOSPITAL_IDS).keys()
        assert index < WINDOW_ROUND_COUNT or 7 in found_ids
        rare_ids |= found_ids
    assert rare_ids == {7}
    assert log.read_count == 1000
    log.read_count, restarted = 0, RecentRounds(log)
    await restarted.read_new_entries()
    assert restarted.find_rarely_included("", HOSPITAL_IDS) == recent.find_rarely_included("", HOSPITAL_IDS)
    assert log.read_count < 2 * WINDOW_ROUND_COUNT


async def test_pause_and_resume_do_not_change_the_model():
    log = MemoryLog()
    recent = RecentRounds(log)
    for body, expected_time in (
        (JobChanged("running", b"", is_new_job=True), 1),
        (RoundSaved(1, (0,), 1, b"", b"", False), 2),
        (JobChanged("paused", b"", is_new_job=False), 2),
        (JobChanged("running", b"", is_new_job=False), 2),
        (JobChanged("running", b"", is_new_job=True), 5),
    ):
        log.append_entry(body)
        await recent.read_new_entries()
        assert recent.get_model_time("") == expected_time


async def test_rejected_sums_do_not_change_the_model():
    log = MemoryLog()
    recent = RecentRounds(log)
    log.append_entry(JobChanged("running", b"", is_new_job=True))
    for round_id, (job_round_count, expected_time) in enumerate(((0, 1), (1, 3), (1, 3), (2, 5)), 1):
        log.append_entry(RoundSaved(round_id, (0,), 1, b"", b"", False, job_round_count=job_round_count))
        await recent.read_new_entries()
        assert recent.get_model_time("") == expected_time


async def test_rounds_of_another_cohort_are_no_absences():
    log = MemoryLog()
    for _ in range(WINDOW_ROUND_COUNT):
        for job_id, cohort_size in (("a", 40), ("b", 30), ("b", 30)):
            log.save_round(range(cohort_size), job_id)
    recent = RecentRounds(log)
    await recent.read_new_entries()
    assert not recent.find_rarely_included("a", HOSPITAL_IDS)
    assert (recent.get_model_time("a"), recent.get_model_time("b")) == (log.state.index - 2, log.state.index)
