"""A job's history as the settings and scalars of a tracker's run. They are only what the federation has published."""

import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Final, NamedTuple

from padsum.config.toml import build_table, flatten_table
from padsum.errors import ConfigError
from padsum.learning.evaluation import MAX_STANDARD_ERROR
from padsum.learning.progress import JobProgress
from padsum.learning.report.page import compute_test_metrics

_MAX_NAME_LENGTH: Final = 100
_MAX_RUN_NAME_BYTES: Final = 220  # With its suffixes, it must fit a file name's 255.
_MAX_SETTING_LENGTH: Final = 6000  # MLflow's limit.
_OMITTED_KEYS: Final = ("tensors", "label_map", "calibration")


class Scalar(NamedTuple):
    name: str
    step: int
    value: float


@dataclass(frozen=True)
class TrackedRun:
    """A tracker's settings cannot change, so each revision of a job has its own `key`."""

    key: str
    name: str
    settings: dict[str, bool | int | float | str]
    scalars: list[Scalar]


def build_run(progress: JobProgress) -> TrackedRun:
    job = progress.job
    if job.kind == "count":
        raise ConfigError(f"job {job.name!r} is a count, which has no metrics to track")
    values = flatten_table({key: value for key, value in build_table(job).items() if key not in _OMITTED_KEYS})
    settings = {
        name: value if isinstance(value, int | float) else str(value)[:_MAX_SETTING_LENGTH]
        for name, value in zip(_create_names(values), values.values(), strict=True)
    }
    scalars = [Scalar(name, step, float(value)) for name, step, value in _iterate_values(progress) if value is not None]
    suffix = f"-revision-{progress.revision}" if progress.revision else ""
    run_name = _create_names([job.name])[0].encode()[:_MAX_RUN_NAME_BYTES].decode(errors="ignore")
    return TrackedRun(progress.job_id + suffix, run_name + suffix, settings, scalars)


def _iterate_values(progress: JobProgress) -> Iterator[tuple[str, int, float | None]]:
    """A value that is mostly noise is None."""
    labels = _create_names(progress.job.labels)
    yield "round_count", progress.round_count, progress.round_count
    for item in progress.evaluations:
        values = {"hospital_count": item.participant_count, "clipped_fraction": item.clipped_fraction}
        if item.is_vote_only:
            values |= {"validation/vote": item.vote_margin, "validation_error/vote": item.vote_standard_error}
        else:
            results = {f"auc/{label}": result for label, result in zip(labels, item.labels, strict=True)}
            aucs = {name: (result.auc, result.standard_error) for name, result in results.items()}
            for name, (auc, error) in {"mean_auc": (item.mean_auc, item.standard_error), **aucs}.items():
                if auc is not None and error <= MAX_STANDARD_ERROR:
                    values |= {f"validation/{name}": auc, f"validation_error/{name}": error}
        yield from ((name, item.round_count, value) for name, value in values.items())
    if best := progress.best_evaluation:
        yield "best/round_count", progress.round_count, best.round_count
        yield "best/mean_auc", progress.round_count, best.mean_auc
    for label, metrics in zip(labels, compute_test_metrics(progress).values(), strict=False):
        for name, estimate in metrics.estimates.items() if metrics else ():
            # The other estimates hold only at an assumed prevalence.
            if estimate and name.endswith(("auc", "sensitivity", "specificity")):
                for prefix, value in (
                    ("test", estimate.value),
                    ("test_low", estimate.low),
                    ("test_high", estimate.high),
                ):
                    yield f"{prefix}/{name}/{label}", progress.round_count, value


def _create_names(texts: Iterable[str]) -> list[str]:
    """Return distinct names that both trackers accept, also as file names."""
    names: dict[str, None] = {}
    for text in texts:
        name = re.sub(r"[^\w.\-]|^\.", "_", text)[:_MAX_NAME_LENGTH]
        while name in names:
            name += "_"
        names[name] = None
    return list(names)
