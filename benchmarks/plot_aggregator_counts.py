"""Plot updates per hour against the number of aggregator nodes into docs/aggregator-counts.svg.

Needs `pip install matplotlib`. Each row of aggregator_counts.csv is one run of `scenarios/hospitals_1000.toml` on
separate machines, with `--set federation.aggregators=N`.
"""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

DIRECTORY = Path(__file__).resolve().parent


def main() -> None:
    with (DIRECTORY / "aggregator_counts.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    node_counts = [int(row["aggregator_node_count"]) for row in rows]
    plt.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "padsum"}
    figure, axes = plt.subplots(figsize=(6, 3), layout="constrained")
    axes.plot(node_counts, [float(row["updates_per_hour"]) / 1e6 for row in rows], "o-")
    axes.set(xticks=node_counts, ylim=(0, 3.5), ylabel="Million updates per hour", title="1,000 hospitals")
    axes.set_xlabel("Aggregator nodes, besides five coordinators")
    axes.grid(alpha=0.3)
    figure.savefig(DIRECTORY.parent / "docs" / "aggregator-counts.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
