"""`padsum export`: write a model or an aggregate to a file."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import PrevalenceOption
from padsum.cli.operator import JobOption, ResultsArgument
from padsum.errors import ConfigError


def export_model(
    directory: ResultsArgument,
    output_path: Annotated[
        Path, typer.Option("--output", "-o", metavar="FILE", help="A safetensors file, or FILE.onnx with the backbone.")
    ],
    job_reference: JobOption = None,
    best: Annotated[
        bool, typer.Option("--best", help="The version that the noisy validation chose, which a finished job tests.")
    ] = False,
    round_id: Annotated[
        int | None, typer.Option("--round", min=0, max=2**63 - 1, help="The model after this round ID.")
    ] = None,
    aggregate_round_id: Annotated[
        int | None, typer.Option("--aggregate", min=0, max=2**63 - 1, help="The integer sum of this round ID instead.")
    ] = None,
    backbone: Annotated[
        str | None, typer.Option(help="For FILE.onnx: the model's backbone, if it is an onnx:FILE[@SIZE].")
    ] = None,
    trainer: Annotated[
        str | None, typer.Option(help="For FILE.onnx: the import path of the model's torch: module.")
    ] = None,
    prevalence: PrevalenceOption = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace FILE if it exists.")] = False,
) -> None:
    """Write the latest model, the best one, or one round's aggregate with its participants."""
    from padsum import api
    from padsum.api.calls import check_output_path, read_results
    from padsum.learning.calibration import describe_probabilities
    from padsum.operations.results import serialize_aggregate
    from padsum.storage import write_durably

    is_onnx = output_path.suffix.lower() == ".onnx"
    if is_onnx and aggregate_round_id is not None:
        raise ConfigError(f"--aggregate is written as safetensors, but --output={output_path} ends in .onnx")
    if backbone is not None and not is_onnx:
        raise ConfigError(f"--backbone applies only to an .onnx file, not to --output={output_path}")
    if aggregate_round_id is not None and (best or round_id is not None or job_reference is not None):
        raise ConfigError("--aggregate cannot be combined with --best, --round or --job")
    if aggregate_round_id is not None:
        path = check_output_path(output_path, overwrite)
        stored = read_results(directory, lambda source: source.get_aggregate(aggregate_round_id))
        write_durably(path, serialize_aggregate(stored))
        hospital_count = len(stored.record.participant_ids)
        typer.echo(f"Wrote the sum of round {aggregate_round_id} over {hospital_count} hospitals to {output_path}.")
        return
    weights = api.export_model(
        directory,
        output_path,
        job_reference,
        best=best,
        round_id=round_id,
        backbone=backbone,
        trainer=trainer,
        overwrite=overwrite,
        prevalence=prevalence,
    )
    typer.echo(f"Wrote the model of job {weights.job.name!r} after {weights.round_count} rounds to {output_path}.")
    if weights.job.has_data:
        typer.echo(f"note: {describe_probabilities(weights.job.labels, weights.calibration)}")
