"""`padsum export`: write a model or an aggregate to a file."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.operator import JobOption, ResultsArgument, read_results
from padsum.errors import ConfigError


def export_model(
    directory: ResultsArgument,
    output_path: Annotated[
        Path, typer.Option("--output", "-o", metavar="FILE", help="A safetensors file, or FILE.onnx with the backbone.")
    ],
    job_reference: JobOption = None,
    best: Annotated[bool, typer.Option("--best", help="The version with the best validation AUC.")] = False,
    round_id: Annotated[
        int | None, typer.Option("--round", min=0, max=2**63 - 1, help="The model after this round ID.")
    ] = None,
    aggregate_round_id: Annotated[
        int | None, typer.Option("--aggregate", min=0, max=2**63 - 1, help="The integer sum of this round ID instead.")
    ] = None,
    backbone: Annotated[
        str | None, typer.Option(help="For FILE.onnx: the model's backbone, if it is an onnx:FILE[@SIZE].")
    ] = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace FILE if it exists.")] = False,
) -> None:
    """Write the latest model, the best one, or one round's aggregate with its participants."""
    from padsum.learning.weights import serialize_weights
    from padsum.operations.results import fetch_weights, serialize_aggregate, serialize_onnx
    from padsum.storage import write_durably

    is_onnx = output_path.suffix.lower() == ".onnx"
    if is_onnx and aggregate_round_id is not None:
        raise ConfigError(f"--aggregate is written as safetensors, but --output={output_path} ends in .onnx")
    if backbone is not None and not is_onnx:
        raise ConfigError(f"--backbone applies only to an .onnx file, not to --output={output_path}")
    if aggregate_round_id is not None and (best or round_id is not None or job_reference is not None):
        raise ConfigError("--aggregate cannot be combined with --best, --round or --job")
    if not output_path.absolute().parent.is_dir() or output_path.is_dir():
        raise ConfigError(f"--output={output_path} is not a file in an existing directory")
    if output_path.exists() and not overwrite:
        raise ConfigError(f"--output={output_path} exists; pass --overwrite to replace it")
    if aggregate_round_id is None:
        weights = read_results(directory, lambda source: fetch_weights(source, job_reference, round_id, is_best=best))
        data = serialize_onnx(weights, backbone) if is_onnx else serialize_weights(weights)
        description = f"the model of job {weights.job.name!r} after {weights.round_count} rounds"
    else:
        stored = read_results(directory, lambda source: source.get_aggregate(aggregate_round_id))
        data = serialize_aggregate(stored)
        description = f"the sum of round {aggregate_round_id} over {len(stored.record.participant_ids)} hospitals"
    write_durably(output_path.absolute(), data)
    typer.echo(f"Wrote {description} to {output_path}.")
