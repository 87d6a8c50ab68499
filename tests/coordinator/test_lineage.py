"""The order of round logs, also of those whose state an earlier release has stored."""

import pytest
from msgspec.structs import replace

from padsum.coordinator.lineage import build_lineage
from padsum.protocol.log import Entry, JobChanged, LogRecovered, LogState, TermStarted
from padsum.protocol.log_transitions import apply_entry
from padsum.replication.machine.ordering import lacks_entry
from padsum.replication.messages import LocalState

START = JobChanged("running", b"model", is_new_job=True)
PAUSE = JobChanged("paused", b"model", is_new_job=False)


def extend_log(state, body, term, wall_time):
    return apply_entry(state, Entry(state.index + 1, state.head_hash, term, 0, wall_time, body))


def get_work_index(state, has_configured_job):
    return build_lineage(state, state, None, has_configured_job).last_model_entry.position.index


def test_only_the_start_of_the_configured_job_is_no_work():
    started = extend_log(extend_log(LogState(), TermStarted(), 1, 1.0), START, 1, 2.0)

    assert get_work_index(started, has_configured_job=True) == 0
    assert get_work_index(started, has_configured_job=False) == 2
    assert get_work_index(extend_log(started, START, 1, 3.0), has_configured_job=True) == 3
    assert get_work_index(replace(started, first_job_index=0), has_configured_job=True) == 2


@pytest.mark.parametrize("is_released_state", [False, True])
@pytest.mark.parametrize(("term", "wall_time", "is_covered"), [(2, 5.0, True), (2, 50.0, False), (2000, 5.0, False)])
def test_forced_recovery_covers_only_earlier_work(is_released_state, term, wall_time, is_covered):
    common = extend_log(LogState(), START, 1, 1.0)
    recovered = extend_log(extend_log(common, LogRecovered(1000, is_forced=True), 1000, 10.0), PAUSE, 1000, 11.0)
    if is_released_state:
        recovered = replace(recovered, forced_recovery_time=0.0, first_job_index=0)
    other = extend_log(common, PAUSE, term, wall_time)
    work, lineage = (
        build_lineage(other, other, None, False).last_model_entry,
        build_lineage(recovered, recovered, None, False),
    )

    local = LocalState(last=lineage.head_model_position, lineage=lineage, forked_positions=(work.position,))

    assert lacks_entry(local, work) != is_covered
