"""Plot updates per hour against the link rate into journal/decisions/link-rates.svg. Needs matplotlib.

The lines are the planner's key budget. The points are in link_rates.csv, each from one run of
`padsum bench scenarios/no_faults.toml --scheme SCHEME --graph-degree N --set key.rate_bytes_per_s=RATE --duration S`.
"""

import csv
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

from padsum.keys.job_sizes import create_sizer
from padsum.learning.job import create_vector_job
from padsum.masking.policy import create_policy
from padsum.scheduling.budget import Conditions, compute_budget
from padsum.scheduling.settings import RoundSettings

HOSPITAL_COUNT = 40
PARAMETER_COUNT = 150_000
REFERENCE_RATE = 10_000
RATE_RANGE = np.array([100, 2_000_000])
SCHEMES = {
    "striped": RoundSettings("striped"),
    "graph, degree 13": RoundSettings("graph", 13),
    "complete graph": RoundSettings("graph"),
}
DIRECTORY = Path(__file__).resolve().parent


def compute_updates_per_hour(settings: RoundSettings) -> float:
    """Return the key budget at REFERENCE_RATE. It is proportional to the rate."""
    rates = REFERENCE_RATE * (1 - np.eye(HOSPITAL_COUNT))
    policy = create_policy(HOSPITAL_COUNT)
    sizer = create_sizer(create_vector_job(PARAMETER_COUNT), policy)
    budget = compute_budget(rates, policy, settings, sizer, Conditions(dropout_count=0))
    if budget is None:
        raise ValueError(f"rate={REFERENCE_RATE} sustains no round with {settings}")
    return budget.updates_per_hour


def main() -> None:
    with (DIRECTORY / "link_rates.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    plt.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "padsum"}
    figure, axes = plt.subplots(figsize=(7.5, 4.5), layout="constrained")
    for label, settings in SCHEMES.items():
        updates_per_hour = compute_updates_per_hour(settings)
        print(f"{label}: {updates_per_hour:,.0f} updates/h at {REFERENCE_RATE:,} bytes/s")
        [line] = axes.loglog(RATE_RANGE, updates_per_hour * RATE_RANGE / REFERENCE_RATE, label=label)
        points = [
            (float(row["rate_bytes_per_s"]), float(row["updates_per_hour"]))
            for row in rows
            if (row["scheme"], int(row["graph_degree"])) == (settings.scheme, settings.graph_degree)
        ]
        axes.plot(*zip(*points, strict=True), "o", color=line.get_color())
    axes.axhline(HOSPITAL_COUNT * 3600 / 180, color="gray", linestyle=":", label="one round every 3 minutes")
    axes.set(xlim=RATE_RANGE, ylim=(100, 2e6), xlabel="Key per link, bytes/s", ylabel="Updates per hour")
    axes.set_title("40 hospitals, no dropouts: key budget (lines) and measurements (points)")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(DIRECTORY.parent / "journal" / "decisions" / "link-rates.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
