import os
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

import pytest

from padsum.compatibility import CLUSTER_VERSION
from tests.simulation.federation import Simulation
from tests.simulation.loop import ViolationError

SEED_COUNT = 200
BATCH_SIZE = 20


@pytest.mark.filterwarnings("error:coroutine .* was never awaited", "error::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, BATCH_SIZE))
@pytest.mark.parametrize("cluster_version", [CLUSTER_VERSION - 1, CLUSTER_VERSION])
def test_promises_hold_and_every_hospital_progresses(monkeypatch, cluster_version, first_seed):
    monkeypatch.setattr(Simulation, "cluster_version", cluster_version)
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"replay with: python -m tests.simulation {seed} --cluster-version {cluster_version}")
        assert Simulation(seed).run().counts["saved_rounds"] > 0


def test_lagging_hospital_may_show_a_round_saved_before_a_forced_recovery():
    assert Simulation(940023).run().counts["saved_rounds"] > 0


@pytest.mark.parametrize("is_recovered", [False, True])
def test_checker_rejects_a_shown_round_that_was_never_saved(is_recovered):
    def show_unsaved_round(simulation):
        checker, timeline = simulation.checker, simulation.timeline
        while not checker.saved_rounds or max(checker.rounds) in checker.saved_rounds:
            assert timeline.now < 60
            timeline.run_until(timeline.now + 0.01)
        if is_recovered:
            checker.forget_saved_rounds()
        checker.observe_version(simulation.hospitals[0].process, "0", max(checker.rounds), b"", is_shown=True)

    with pytest.raises(ViolationError, match=r"P3: hospital-0 shows round_id=\d+, which is not saved"):
        Simulation(0).run(show_unsaved_round)


def test_trace_depends_only_on_the_seed(monkeypatch):
    # As after a test with real TLS handshakes in this process.
    monkeypatch.setattr("padsum.transport.sessions._expiry_times", {"hospital-0": datetime(2030, 1, 1, tzinfo=UTC)})
    seeds = range(3)
    expected_digests = [Simulation(seed).run().trace_digest for seed in reversed(seeds)][::-1]
    script = (
        "from tests.simulation.federation import Simulation\n"
        f"for seed in {seeds}: print(Simulation(seed).run().trace_digest)"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", script],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "1"},
        text=True,
    )
    assert output.split() == expected_digests
    assert len(set(expected_digests)) == len(seeds)
