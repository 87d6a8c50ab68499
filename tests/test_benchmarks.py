"""Keeps the scripts in benchmarks/ in step with the package. It checks no figure."""

import ast
import subprocess
import sys
from pathlib import Path

import pytest

from padsum.datapath.routes import LARGE_ROSTER_SIZE

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
OPTIONAL_PACKAGE_NAMES = {"matplotlib", "torch", "timm", "flwr", "sklearn", "transformers"}
# tests/protocol/test_control_traffic.py runs control_scale.
SMALLEST_RUNS = [
    "key_bound --seeds=1 --set=duration_s=20 scenarios/shared_hubs.toml",
    "key_delivery --hospitals=12 --holders=12 --key-servers=1 --rounds=1",
    "long_log --rounds=1000 --jobs=2",
    "masking_steps --parameters=1000 --rounds=1",
    "planner_bound dead --hospitals=12 --seeds=1",
    "scheduler_cost 40",
    f"status_cost --hospitals={LARGE_ROSTER_SIZE}",
]


@pytest.mark.parametrize("path", sorted(ROOT_DIRECTORY.glob("benchmarks/*.py")), ids=lambda path: path.stem)
def test_every_imported_name_exists(path, monkeypatch):
    """Each import runs by itself, so that a missing optional package hides no other, and those in functions count."""
    monkeypatch.syspath_prepend(path.parent)
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            try:
                exec(ast.unparse(node), {})
            except ModuleNotFoundError as error:
                if error.name not in OPTIONAL_PACKAGE_NAMES:
                    raise


@pytest.mark.parametrize("command", SMALLEST_RUNS, ids=lambda command: command.split()[0])
def test_smallest_run_prints_its_result(command):
    arguments = [sys.executable, "-m", *f"benchmarks.{command}".split()]
    result = subprocess.run(arguments, cwd=ROOT_DIRECTORY, capture_output=True, text=True, timeout=300, check=False)
    assert result.returncode == 0 and result.stdout, result.stderr
