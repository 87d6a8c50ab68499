"""Print the memory, descriptors, disk use and restart times of soak runs, from the reports of `padsum bench`.

A resource cell is the maximum over a sixth of the run and over the processes of a role; disk use is that of the role's
first node. With several runs, a cell shows the median and, in parentheses, the largest value.
"""

import statistics
from collections import defaultdict
from collections.abc import Iterator, Sequence

from summarize_reports import read_reports

from padsum.bench.report import Report

WINDOW_COUNT = 6
ROLE_TITLES = {"hospital": "Hospital", "key_server": "Key server", "coordinator": "Coordinator", "etcd": "etcd"}
# Field of a resource sample -> its title and format.
RESOURCE_FIELDS = {
    "rss_mb": ("memory, MB", ".1f"),
    "descriptor_count": ("descriptors", ".0f"),
    "data_mb": ("directory, MB", ".1f"),
}
RESTART_FIELDS = {
    "saved_rounds": ("Saved rounds before it", ",.0f"),
    "open_log_s": ("Opening the log, s", ".2f"),
    "rejoin_s": ("Until it is a follower, s", ".2f"),
}

Row = tuple[str, str]  # title, format


def iterate_measurements(report: Report) -> Iterator[tuple[Row, float, float]]:
    """Yield the row, the elapsed seconds and the value of each measurement."""
    for field_name, (title, format_spec) in RESOURCE_FIELDS.items():
        for role, role_title in ROLE_TITLES.items():
            for sample in report["resource_samples"]:
                if role in sample["roles"]:
                    yield (f"{role_title} {title}", format_spec), sample["elapsed_s"], sample["roles"][role][field_name]
    for sample in report["status_samples"]:
        status = sample["status"]
        if "error" not in status:
            size_bytes = max(replica["etcd_size_bytes"] or 0 for replica in status["replication"]["replicas"])
            yield ("etcd database, MB", ".1f"), sample["elapsed_s"], size_bytes / 1e6
            yield ("Saved rounds so far", ",.0f"), sample["elapsed_s"], status["saved_round_count"]


def format_cell(values: Sequence[float], format_spec: str) -> str:
    if not values:
        return "-"
    median = format(statistics.median(values), format_spec)
    return median if len(values) == 1 else f"{median} ({max(values):{format_spec}})"


def print_table(titles: Sequence[str], columns_by_row: dict[Row, list[list[float]]]) -> None:
    print(f"| {' | '.join(titles)} |\n{'|---' * len(titles)}|")
    for (title, format_spec), columns in columns_by_row.items():
        print(f"| {title} | {' | '.join(format_cell(values, format_spec) for values in columns)} |")


def print_resources(reports: Sequence[Report]) -> None:
    window_s = max(report["duration_s"] for report in reports) / WINDOW_COUNT
    columns_by_row: dict[Row, list[list[float]]] = defaultdict(lambda: [[] for _ in range(WINDOW_COUNT)])
    for report in reports:
        maxima: dict[tuple[Row, int], float] = defaultdict(float)
        for row, elapsed_s, value in iterate_measurements(report):
            key = row, min(int(elapsed_s / window_s), WINDOW_COUNT - 1)
            maxima[key] = max(maxima[key], value)
        for (row, window_index), value in maxima.items():
            columns_by_row[row][window_index].append(value)
    print_table(["From minute", *(f"{index * window_s / 60:.3g}" for index in range(WINDOW_COUNT))], columns_by_row)


def print_restarts(reports: Sequence[Report]) -> None:
    """A replica that had not rejoined by the end of its process counts with infinity."""
    restart_lists = [report["coordinator_restarts"] for report in reports]
    indexes = range(max(map(len, restart_lists)))

    def collect_values(field_name: str, index: int) -> list[float]:
        values = [restarts[index][field_name] for restarts in restart_lists if index < len(restarts)]
        return [float("inf") if value is None else value for value in values]

    print_table(
        ["Coordinator restart", *(str(index + 1) for index in indexes)],
        {row: [collect_values(field_name, index) for index in indexes] for field_name, row in RESTART_FIELDS.items()},
    )


def main() -> None:
    reports = read_reports(__doc__)
    print_resources(reports)
    if all(report.get("coordinator_restarts") for report in reports):
        print()
        print_restarts(reports)


if __name__ == "__main__":
    main()
