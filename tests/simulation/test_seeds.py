import os
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

import pytest

from tests.simulation.federation import Simulation

SEED_COUNT = 200
BATCH_SIZE = 20


@pytest.mark.filterwarnings("error:coroutine .* was never awaited", "error::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, BATCH_SIZE))
def test_promises_hold_and_every_hospital_progresses(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"replay with: python -m tests.simulation {seed}")
        assert Simulation(seed).run().counts["saved_rounds"] > 0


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
