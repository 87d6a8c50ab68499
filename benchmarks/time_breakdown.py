"""Run `padsum bench` on this machine, and print where the time of its saved rounds goes. It needs Linux.

The arguments after the output directory go to `padsum bench`.
"""

import argparse
import contextlib
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import psutil

from padsum import events
from padsum.bench import records
from padsum.bench.layout import RunLayout, parse_role

SAMPLE_INTERVAL_S = 0.25
SAMPLED_HOSPITAL_STEP = 10  # Reading every hospital's threads would take a whole core.
STATE_NAMES = ("user", "kernel", "run_queue", "disk")
PHASE_NAMES = ("PlanAccepted", "enc_keys", "UpdateMasked", "ListConfirmed", "ResponseSent", "VersionShown")


def read_counters(process):
    """Return the process's seconds in user code, in the kernel and in the run queue, and its threads in disk waits."""
    queued_ns = disk_thread_count = 0
    for directory in Path(f"/proc/{process.pid}/task").iterdir():
        queued_ns += int((directory / "schedstat").read_bytes().split()[1])
        disk_thread_count += (directory / "stat").read_bytes().rpartition(b") ")[2].startswith(b"D")
    return (*process.cpu_times()[:2], queued_ns / 1e9, disk_thread_count)


def find_sampled_processes(bench_pid):
    processes = {}
    for process in psutil.Process(bench_pid).children():
        arguments = process.cmdline()
        if "padsum.bench.entry" in arguments:
            name = Path(arguments[-1]).name
            if parse_role(name) != "hospital" or int(name.rpartition("-")[2]) % SAMPLED_HOSPITAL_STEP == 0:
                processes[name] = process
    return processes


def sample_run(layout, bench_arguments):
    """Return rows of a wall time and the counters, by node. Those of "machine" are its cores' seconds by state."""
    bench = subprocess.Popen([sys.executable, "-m", "padsum", "bench", "--output", layout.directory, *bench_arguments])
    while bench.poll() is None and not any(layout.samples_directory.glob("*.jsonl")):
        time.sleep(SAMPLE_INTERVAL_S)
    if bench.poll() is not None:
        sys.exit(f"padsum bench exited with code {bench.returncode} before its measured interval")
    processes, rows, available_bytes = find_sampled_processes(bench.pid), defaultdict(list), []
    while any(process.is_running() for process in processes.values()):
        for name, process in processes.items():
            with contextlib.suppress(psutil.Error, OSError):
                rows[name].append((time.time(), *read_counters(process)))
        cpu = psutil.cpu_times()
        rows["machine"].append((time.time(), cpu.user, cpu.system, cpu.softirq, cpu.steal, cpu.iowait, cpu.idle))
        available_bytes.append(psutil.virtual_memory().available)
        time.sleep(SAMPLE_INTERVAL_S)
    print(f"Least available memory: {min(available_bytes) / 1e9:.0f} GB. Exit code: {bench.wait()}")
    return {name: np.array(node_rows) for name, node_rows in rows.items()}


def read_rounds(layout):
    """Return the commits of each saved round by type, and each node's first time of each of its phases."""
    commits, times, request_durations = defaultdict(dict), defaultdict(dict), defaultdict(list)
    for directory in layout.history_directory.glob("*-*/"):
        for record in records.read_records(directory.glob("events-*"), msgspec.json.Decoder(events.AuditRecord)):
            event, phase = record.event, type(record.event).__name__
            if isinstance(event, events.PadsReceived):
                phase = event.operation
                request_durations[phase].append(record.monotonic_time - event.requested_at)
            if phase.endswith("Committed"):
                commits[event.round_id][phase] = record
            elif phase in PHASE_NAMES:
                times[event.round_id, phase].setdefault(directory.name, record.wall_time)
    saved_commits = {key: each for key, each in sorted(commits.items()) if "RoundSaveCommitted" in each}
    return saved_commits, times, request_durations


def print_row(name, values, unit=""):
    print(f"{name:34}", *(f"{value:8.3f}{unit}" for value in values))


def print_phases(commits, times, request_durations):
    open_times = {key: each["RoundOpenCommitted"].wall_time for key, each in commits.items()}
    print("\nSeconds after Open, median over rounds: nodes, 50%, 90%, last")
    for phase in PHASE_NAMES:
        delays = [np.array([*times[key, phase].values()]) - open_times[key] for key in commits if times[key, phase]]
        print_row(phase, np.median([(len(each), *np.percentile(each, (50, 90, 100))) for each in delays], axis=0))
    print("\nSeconds per round or request: count, 50%, 99%")
    durations = {
        f"Open to {name}": [each[name].wall_time - open_times[key] for key, each in commits.items()]
        for name in ("RoundCloseCommitted", "RoundSaveCommitted")
    }
    durations["Open to the next Open"] = np.diff([*open_times.values()])
    for name, values in (durations | request_durations).items():
        print_row(name, (len(values), *np.percentile(values, (50, 99))))


def sum_windows(rows, windows):
    """Return the growth of each counter during the windows, per second of them."""
    starts, ends = np.array(windows).T
    growth = [np.interp(ends, rows[:, 0], each) - np.interp(starts, rows[:, 0], each) for each in rows.T[1:]]
    return np.sum(growth, axis=1) / np.sum(ends - starts)


def print_states(title, samples, windows, busiest_name):
    print(f"\n{title}: {np.median(np.diff(windows)):.2f} s. Percent of the time, over a node's threads:", *STATE_NAMES)
    shares = defaultdict(list)
    for name, rows in samples.items():
        if name != "machine":
            disk_s = np.cumsum(rows[:, -1] * np.diff(rows[:, 0], prepend=rows[0, 0]))
            role = "busiest coordinator" if name == busiest_name else parse_role(name)
            shares[role].append(sum_windows(np.column_stack([rows[:, :-1], disk_s]), windows))
    for role, role_shares in shares.items():
        print_row(role, 100 * np.mean(role_shares, axis=0), "%")
    print_row("cores: user sys irq steal io idle", sum_windows(samples["machine"], windows))


def print_last_uploads(layout, commits, times):
    dropouts = {
        (record.dropout.round_id, f"hospital-{record.dropout.hospital_id}")
        for record in records.read_dropouts(layout.history_directory)
    }
    rows, last_counts = defaultdict(list), defaultdict(int)
    for round_id, each in commits.items():
        opened = each["RoundOpenCommitted"]
        holder_names = {f"hospital-{holder_id}" for holder_id in opened.event.holder_ids}
        threshold = np.percentile([*times[round_id, "UpdateMasked"].values()], 90)
        for name, masked_at in times[round_id, "UpdateMasked"].items():
            steps = np.diff([opened.wall_time, *(times[round_id, phase][name] for phase in PHASE_NAMES[:3])])
            rows[masked_at > threshold].append((*steps, name in holder_names, (round_id, name) in dropouts))
            last_counts[name] += masked_at > threshold
    print("\nMean seconds for the plan, the key and the masking; fractions of holders and of dropouts")
    print_row("first 90% of the uploads", np.mean(rows[False], axis=0))
    print_row("last 10%", np.mean(rows[True], axis=0))
    counts = sorted(last_counts.values(), reverse=True)
    print(
        f"The tenth of the hospitals that is last most often has {sum(counts[: len(counts) // 10]) / sum(counts):.0%}."
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("bench_arguments", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    layout = RunLayout(arguments.output_directory)
    samples = sample_run(layout, arguments.bench_arguments)
    commits, times, request_durations = read_rounds(layout)
    print_phases(commits, times, request_durations)
    coordinator_names = [name for name in samples if parse_role(name) == "coordinator"]
    busiest_name = max(coordinator_names, key=lambda name: samples[name][-1, 1] - samples[name][0, 1])
    bounds = np.array(
        [
            (
                each["RoundOpenCommitted"].wall_time,
                np.percentile([*times[round_id, "UpdateMasked"].values()], 90),
                each["RoundSaveCommitted"].wall_time,
            )
            for round_id, each in commits.items()
        ]
    )
    print_states("From Open to 90% of the uploads", samples, bounds[:, :2], busiest_name)
    print_states("From there to the save", samples, bounds[:, 1:], busiest_name)
    print_states("From the first Open to the last save", samples, [(bounds[0, 0], bounds[-1, 2])], busiest_name)
    print_last_uploads(layout, commits, times)


if __name__ == "__main__":
    main()
