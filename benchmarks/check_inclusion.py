"""Compares each hospital's saved rounds in a `padsum bench` run with what its own training and transfers allow.

Usage: python benchmarks/check_inclusion.py RUN_DIRECTORY...
"""

import json
import sys
from pathlib import Path

from padsum.bench.layout import RunLayout
from padsum.bench.synthetic import draw_bandwidths, draw_training_factor

# The wire size of a value in the narrow field, as an upload with its spares and as an aggregate.
UPLOAD_BYTES_PER_VALUE = 0.9
AGGREGATE_BYTES_PER_VALUE = 0.8


def print_shares(directory: Path) -> None:
    """A hospital is due half of the rounds, or half of the updates that it could deliver alone if those are fewer."""
    scenario, report = RunLayout(directory).read_scenario(), json.loads((directory / "report.json").read_text())
    value_count, shares = scenario.federation.parameters, []
    for hospital_id, round_count in enumerate(report["rounds_per_hospital"]):
        uplink, downlink = draw_bandwidths(scenario, hospital_id)
        training_s = scenario.training.duration_s * draw_training_factor(scenario, hospital_id)
        transfer_s = value_count * UPLOAD_BYTES_PER_VALUE / (uplink or float("inf"))
        transfer_s += value_count * AGGREGATE_BYTES_PER_VALUE / (downlink or float("inf"))
        due_count = min(report["saved_rounds"], report["duration_s"] / (training_s + transfer_s)) / 2
        shares.append((round_count / due_count, hospital_id, training_s, transfer_s))
    print(directory.name)
    for share, hospital_id, training_s, transfer_s in sorted(shares)[:5]:
        print(f"  hospital {hospital_id}: {share:.2f} of its due; trains {training_s:.2f} s, sends {transfer_s:.2f} s")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print_shares(Path(argument))
