"""`padsum leakage`: how well many sums reveal single hospitals' updates."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.job import AssignmentsOption
from padsum.cli.progress import show_progress
from padsum.errors import ConfigError

if TYPE_CHECKING:
    from collections.abc import Iterator, Sequence

    from padsum.datasets.dataset import Dataset
    from padsum.learning.leakage import LeakageProbe
    from padsum.learning.simulation import SavedRound

    ObservedJob = tuple[LeakageProbe, Iterator[SavedRound], Sequence[Dataset]]

SIMULATION_PANEL = "With a data set"


def measure_leakage(
    directory: Annotated[
        Path,
        typer.Argument(
            metavar="DIR", help="The output of demo or bench, or an imported data set to train on in this process."
        ),
    ],
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
    hospital_count: Annotated[int, typer.Option("--hospitals", min=12, rich_help_panel=SIMULATION_PANEL)] = 40,
    dropout_count: Annotated[int, typer.Option("--dropouts", min=0, rich_help_panel=SIMULATION_PANEL)] = 5,
    seed: Annotated[int, typer.Option(min=0, help="Of the split and dropouts.", rich_help_panel=SIMULATION_PANEL)] = 0,
    pending_count: Annotated[
        int, typer.Option("--overlap", min=0, help="Unfinished earlier rounds.", rich_help_panel=SIMULATION_PANEL)
    ] = 0,
    assignments: AssignmentsOption = None,
) -> None:
    """Estimate each hospital's update from the sums and the participant lists, and compare it with the truth.

    With a data set, the largest hospital joins halfway, and `--set privacy.enabled=false` shows the undefended leak.
    """
    import math

    import msgspec

    from padsum.datasets.dataset import is_dataset, load_dataset
    from padsum.learning.privacy.accounting import compute_spent_epsilon
    from padsum.learning.scoring import compute_label_aucs, compute_mean_auc

    if is_dataset(directory):
        probe, saved_rounds, datasets = _simulate_job(
            directory, hospital_count, dropout_count, seed, pending_count, assignments
        )
    elif assignments:
        raise ConfigError(f"--set needs an imported data set; {directory} is not one")
    else:
        probe, saved_rounds, datasets = _replay_job(directory)
    with show_progress("Rounds") as report_progress:
        for saved_round in saved_rounds:
            probe.observe_round(saved_round)
            report_progress(saved_round.model.round_count, saved_round.model.job.rounds)
    scores = probe.compute_scores()
    progress = saved_round.model.progress
    epsilon = compute_spent_epsilon(progress)
    correlation = probe.compute_prevalence_correlation([dataset.train.labels for dataset in datasets])
    aucs = compute_label_aucs(saved_round.model, load_dataset(directory).test) if is_dataset(directory) else []
    test_auc = compute_mean_auc(aucs)
    if as_json:
        report = {"rounds": progress.round_count, "epsilon": epsilon, "scores": scores}
        typer.echo(msgspec.json.encode(report | {"prevalence_correlation": correlation, "test_auc": test_auc}))
        return
    privacy_text = f"patient-level epsilon {epsilon:.2f}" if math.isfinite(epsilon) else "no noise"
    typer.echo(f"{progress.round_count} rounds, {privacy_text}. Cosine between the estimate and the true update:\n")
    typer.echo(f"{'Estimate':<48}{'Median':>9}{'Control':>9}{'Maximum':>9}{'Control':>9}")
    for score in scores:
        name = score.estimate + (", using the head's structure" if score.uses_head_structure else "")
        cosines = score.median_cosine, score.baseline_median_cosine, score.max_cosine, score.baseline_max_cosine
        typer.echo(f"{name:<48}" + "".join(" " * 9 if cosine is None else f"{cosine:>9.2f}" for cosine in cosines))
    typer.echo("\nThe control scores each estimate against another hospital's update.")
    if correlation is not None:
        typer.echo(
            f"Correlation between the estimated and the true surplus of positive cases: {correlation:.2f} "
            f"(by chance alone: 0 +- {((len(datasets) - 1) * len(progress.job.labels)) ** -0.5:.2f})"
        )
    if test_auc is not None:
        typer.echo(f"Test AUC: {test_auc:.3f}")


def _replay_job(directory: Path) -> "ObservedJob":
    from padsum.bench.replay import RecordedJob
    from padsum.learning.leakage import LeakageProbe
    from padsum.learning.simulation import create_contributors

    recorded_job = RecordedJob(directory)
    model = recorded_job.initial_model
    datasets = recorded_job.datasets
    return LeakageProbe(model, create_contributors(model.job, datasets)), recorded_job.replay_rounds(), datasets


def _simulate_job(
    directory: Path,
    hospital_count: int,
    dropout_count: int,
    seed: int,
    pending_count: int,
    assignments: list[str] | None,
) -> "ObservedJob":
    from padsum.datasets.dataset import load_dataset
    from padsum.datasets.partition import partition_dataset
    from padsum.learning.leakage import LeakageProbe
    from padsum.learning.model import create_model
    from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
    from padsum.masking.policy import create_policy
    from padsum.operations.jobs import build_job

    min_participants = create_policy(hospital_count).min_participants
    if hospital_count - dropout_count - 1 < min_participants:
        raise ConfigError(f"--dropouts={dropout_count} and a late hospital leave fewer than {min_participants}")
    job = build_job(None, assignments, data_directory=directory)
    datasets = partition_dataset(load_dataset(directory), hospital_count, seed)
    largest_id = max(range(hospital_count), key=lambda index: len(datasets[index].train))
    participation = Participation(
        dropout_count, join_rounds={largest_id: job.rounds // 2}, seed=seed, pending_count=pending_count
    )
    model, contributors = create_model(job), create_contributors(job, datasets)
    return LeakageProbe(model, contributors), simulate_rounds(model, contributors, participation), datasets
