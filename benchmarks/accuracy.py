"""The test AUC of simulated jobs, with default privacy and with `hospital_level = "off"`.

Usage: python -m benchmarks.accuracy SOURCE...
A SOURCE is that of `benchmarks.cohorts.open_dataset`, optionally followed by :HOSPITALS[:CONCENTRATION].
`--dropouts 8 --margin 4 --pending 1 --rounds 150` resembles scenarios/field_network.toml.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.cohorts import build_job, open_dataset
from padsum.datasets.partition import DEFAULT_CONCENTRATION, partition_dataset
from padsum.learning.job import HospitalLevel, PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.scoring import compute_label_aucs, compute_mean_auc
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds


def measure_job(
    source: str, level: HospitalLevel, round_count: int, unit_count: int, counts: tuple[int, int, int], seed: int
) -> float:
    name, *options = source.split(":")
    hospital_count, concentration = [*map(float, options), *(40, DEFAULT_CONCENTRATION)[len(options) :]]
    dataset = open_dataset(name, seed)
    job = replace(build_job(dataset, round_count, unit_count), privacy=PrivacySettings(hospital_level=level))
    contributors = create_contributors(job, partition_dataset(dataset, int(hospital_count), seed, concentration))
    dropout_count, margin_count, pending_count = counts
    participation = Participation(
        dropout_count * int(hospital_count) // 40, seed=seed, pending_count=pending_count, margin_count=margin_count
    )
    *_, last_round = simulate_rounds(create_model(job), contributors, participation)
    return compute_mean_auc(compute_label_aucs(last_round.model, dataset.test)) or 0.5


def measure_sources(
    sources: list[str],
    levels: str = "label,off",
    rounds: int = 60,
    units: int = 8,
    splits: int = 16,
    processes: int = 4,
    dropouts: int = 2,
    margin: int = 3,
    pending: int = 0,
) -> None:
    """`dropouts` is per 40 hospitals."""
    with ProcessPoolExecutor(processes) as executor:
        for source in sources:
            cells = []
            for level in levels.split(","):
                measure = partial(measure_job, source, level, rounds, units, (dropouts, margin, pending))  # type: ignore[arg-type]
                aucs = np.array(list(executor.map(measure, range(splits))))
                cells.append(
                    f"{level} {aucs.mean():.4f} +- {aucs.std(ddof=1) / splits**0.5:.4f} (lowest {aucs.min():.3f})"
                )
            typer.echo(f"{source}: {'; '.join(cells)}")


if __name__ == "__main__":
    typer.run(measure_sources)
