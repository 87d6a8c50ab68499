"""Prints the steps of each failover in the output directory of `padsum bench`, in seconds after the fault."""

import argparse
import json
import math
from pathlib import Path

# The first event after the fault that marks each step.
STEPS = {
    "suspected": lambda event: "electing" in event.get("detail", ""),
    "term": lambda event: event.get("state") == "leader",
    "ready": lambda event: event["type"] == "LeadershipGained",
    "opened": lambda event: event["type"] == "RoundOpenCommitted",
    "saved": lambda event: event["type"] == "RoundSaveCommitted",
}


def read_lines(paths):
    """A killed process can leave an incomplete last line."""
    lines = [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]
    return sorted(lines, key=lambda line: line["wall_time"])


def format_failover(history_directory, fault):
    def list_times(is_target, is_step):
        paths = history_directory.glob("coordinator-*/events-*")
        records = read_lines(path for path in paths if (path.parent.name in fault["targets"]) == is_target)
        return [record["wall_time"] - fault["wall_time"] for record in records if is_step(record["event"])]

    times = {name: next((s for s in list_times(False, is_step) if s > 0), math.nan) for name, is_step in STEPS.items()}
    saves = list_times(True, STEPS["saved"]) + list_times(False, STEPS["saved"])
    previous_s = max((s for s in saves if s < times["saved"]), default=math.nan)
    columns = [previous_s, *times.values(), times["saved"] - previous_s]
    return f"{fault['action']:12}" + "".join(f"{s:10.2f}" for s in columns)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    history_directory = parser.parse_args().output / "history"
    print(f"{'fault':12}" + "".join(f"{name:>10}" for name in ("last save", *STEPS, "gap")))
    for fault in read_lines(history_directory.glob("faults*.jsonl")):
        if fault["targets"][0].startswith("coordinator"):
            print(format_failover(history_directory, fault))


if __name__ == "__main__":
    main()
