"""Writes a run as a TensorBoard event file."""

import tempfile
from pathlib import Path
from typing import Final

from padsum.errors import ConfigError, PadsumError
from padsum.formatting import format_missing_extra
from padsum.operations.tracking.runs import TrackedRun
from padsum.storage import write_durably

_FILE_SUFFIX: Final = ".padsum"
_KEY_LENGTH: Final = 8


def write_run(run: TrackedRun, log_directory: Path) -> Path:
    """Return the run's directory in `log_directory`. Its new file replaces that of an earlier call."""
    try:
        from tensorboardX import SummaryWriter
        from tensorboardX.summary import hparams
    except ModuleNotFoundError as error:
        raise ConfigError(f"TensorBoard {format_missing_extra(error, 'tensorboard')}") from error
    run_directory = log_directory.absolute() / f"{run.name}-{run.key[:_KEY_LENGTH]}"
    try:
        run_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory() as directory:
            # With `purge_step`, a running TensorBoard drops what it has read from the earlier file.
            with SummaryWriter(directory, purge_step=0, filename_suffix=_FILE_SUFFIX) as writer:
                # TensorBoard would take all runs' columns from one experiment summary. Without any, it infers them.
                _, *session_summaries = hparams(run.settings, {})
                for summary in session_summaries:
                    writer.file_writer.add_summary(summary)
                for item in sorted(run.scalars, key=lambda item: item.step):
                    writer.add_scalar(item.name, item.value, item.step)
            (path,) = Path(directory).iterdir()
            write_durably(run_directory / path.name, path.read_bytes())
        for old_path in set(run_directory.glob(f"events.out.tfevents.*{_FILE_SUFFIX}")) - {run_directory / path.name}:
            old_path.unlink()
    except OSError as error:
        raise PadsumError(f"cannot write TensorBoard's events to {run_directory}: {error.strerror}") from error
    return run_directory
