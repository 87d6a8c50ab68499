"""`padsum export`: write a model or an aggregate to a file."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import OperatorArgument
from padsum.cli.operator import call_coordinators
from padsum.errors import ConfigError


def export_model(
    directory: OperatorArgument,
    output_path: Annotated[Path, typer.Option("--output", "-o", metavar="FILE", help="The safetensors file to write.")],
    best: Annotated[bool, typer.Option("--best", help="The version with the best validation AUC.")] = False,
    round_id: Annotated[
        int | None, typer.Option("--round", min=0, max=2**63 - 1, help="The model after this round ID.")
    ] = None,
    aggregate_round_id: Annotated[
        int | None, typer.Option("--aggregate", min=0, max=2**63 - 1, help="The integer sum of this round ID instead.")
    ] = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace FILE if it exists.")] = False,
) -> None:
    """Write the latest model, the best one, or one round's aggregate with its participants, as safetensors."""
    from padsum.storage import write_durably

    if aggregate_round_id is not None and (best or round_id is not None):
        raise ConfigError("--aggregate cannot be combined with --best or --round")
    if not output_path.absolute().parent.is_dir() or output_path.is_dir():
        raise ConfigError(f"--output={output_path} is not a file in an existing directory")
    if output_path.exists() and not overwrite:
        raise ConfigError(f"--output={output_path} exists; pass --overwrite to replace it")
    if aggregate_round_id is None:
        data, description = _fetch_weights(directory, round_id, best)
    else:
        data, description = _fetch_aggregate(directory, aggregate_round_id)
    write_durably(output_path.absolute(), data)
    typer.echo(f"Wrote {description} to {output_path}.")


def _fetch_weights(directory: Path, round_id: int | None, best: bool) -> tuple[bytes, str]:
    from padsum.learning.model import load_model
    from padsum.learning.weights import get_weights, serialize_weights

    stored = call_coordinators(directory, lambda client: client.get_model(round_id))
    weights = get_weights(load_model(stored.model), best)
    return serialize_weights(weights), f"the model of job {weights.job.name!r} after {weights.round_count} rounds"


def _fetch_aggregate(directory: Path, round_id: int) -> tuple[bytes, str]:
    import numpy as np
    import safetensors.numpy

    from padsum.protocol.aggregate import decode_aggregate

    stored = call_coordinators(directory, lambda client: client.get_aggregate(round_id))
    participant_ids = np.array(stored.record.participant_ids, np.int32)
    tensors = {"aggregate": decode_aggregate(stored.aggregate).astype(np.int32), "participant_ids": participant_ids}
    data = safetensors.numpy.save(tensors, {"round_id": str(round_id)})
    return data, f"the sum of round {round_id} over {len(participant_ids)} hospitals"
