"""Runs a cluster under faults and checks its recorded traffic: `python -m tests.traffic --seed N --duration S`."""

import argparse
import shutil
import sys
import tempfile
from functools import partial
from pathlib import Path

from padsum.config.toml import parse_overrides
from tests.traffic.checker import check_recording
from tests.traffic.cluster import run_cluster
from tests.traffic.recording import read_recording
from tests.traffic.script import Script
from tests.traffic.workload import build_scenario


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.traffic", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=240, help="seconds of faults and commands")
    parser.add_argument("--hospitals", type=int, default=18)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of the scenario")
    parser.add_argument("--output", type=Path, help="keep the run here; by default only a failed run is kept")
    parser.add_argument("--check", type=Path, metavar="DIRECTORY", help="only check an earlier run")
    options = parser.parse_args()
    directory = options.check or options.output or Path(tempfile.mkdtemp(prefix="padsum-traffic-"))

    async def run_script(harness, client):
        await Script(harness, client, options.seed).run_randomly(options.duration)

    if not options.check:
        scenario = build_scenario(options.seed, options.duration, options.hospitals, parse_overrides(options.set))
        print(f"seed={options.seed}: {scenario.federation} in {directory}", flush=True)
        run_cluster(scenario, directory, run_script, partial(print, flush=True))
    verdict = check_recording(read_recording(directory))
    print(verdict.format_text())
    print(f"FAILED; the run is in {directory}" if verdict.violations else "PASSED")
    if not (verdict.violations or options.check or options.output):
        shutil.rmtree(directory)
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    sys.exit(main())
