"""Print the timeline of a one-machine bench run that has kept its history: rounds, durations and busy cores."""

import argparse
import json
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import median

import msgspec

from padsum import events
from padsum.bench import records
from padsum.bench.layout import RunLayout


def print_rounds(layout: RunLayout, step_s: float) -> None:
    samples = records.read_records(layout.samples_directory.glob("*.jsonl"), msgspec.json.Decoder(records.Sample))
    start_time = min(sample.wall_time for sample in samples if isinstance(sample, records.IntervalStarted))
    paths = layout.history_directory.glob("coordinator-*/events-*.jsonl")
    audit_records = list(records.read_records(paths, msgspec.json.Decoder(events.AuditRecord)))
    ends = {
        record.event.round_id: record
        for record in audit_records
        if isinstance(record.event, events.RoundSaveCommitted | events.RoundAbandonCommitted)
    }
    opens_by_step = defaultdict(list)
    for record in audit_records:
        if isinstance(record.event, events.RoundOpenCommitted):
            opens_by_step[int((record.wall_time - start_time) / step_s)].append(record)
    print("start_s opened saved listed_percent median_duration_s")
    for step, opens in sorted(opens_by_step.items()):
        pairs = [(item, ends[item.event.round_id]) for item in opens if item.event.round_id in ends]
        saves = [(item, end) for item, end in pairs if isinstance(end.event, events.RoundSaveCommitted)]
        listed_count = sum(len(end.event.participant_ids) for _, end in saves)
        planned_count = sum(len(item.event.contributor_ids) for item, _ in saves)
        duration_s = median([end.wall_time - item.wall_time for item, end in pairs] or [0.0])
        listed_percent = 100 * listed_count / max(planned_count, 1)
        print(f"{step * step_s:g} {len(opens)} {len(saves)} {listed_percent:.0f} {duration_s:.1f}")


def print_cores(layout: RunLayout) -> None:
    samples = json.loads(layout.report_path.read_bytes())["resource_samples"]
    roles = sorted(samples[-1]["roles"])
    print("start_s", *roles)
    for earlier, later in pairwise(samples):
        duration_s = later["elapsed_s"] - earlier["elapsed_s"]
        cores = ((later["roles"][role]["cpu_s"] - earlier["roles"][role]["cpu_s"]) / duration_s for role in roles)
        print(f"{earlier['elapsed_s']:.0f}", *(f"{count:.1f}" for count in cores))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--step", type=float, default=5.0, metavar="SECONDS")
    arguments = parser.parse_args()
    layout = RunLayout(arguments.run_directory)
    print_rounds(layout, arguments.step)
    print_cores(layout)


if __name__ == "__main__":
    main()
