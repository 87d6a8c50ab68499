"""One version of a model, its stored form, and the step to the next version."""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec
import numpy as np
from msgspec.structs import replace

from padsum.legacy.model import encoding, format1, head, rounds, step_gain
from padsum.legacy.model.fields import select_fields
from padsum.legacy.model.inputs import MIN_HONEST_PARTICIPANTS, FloatArray, RoundSummary
from padsum.legacy.model.optimizers import get_state_names
from padsum.legacy.model.progress import FORMAT_VERSION, JobProgress
from padsum.masking.task import IntegerVector, Task

FORMAT_VERSIONS = range(1, FORMAT_VERSION + 1)


class _StoredModel(msgspec.Struct, frozen=True):
    format_version: int
    progress: JobProgress
    arrays: dict[str, memoryview]


@dataclass(frozen=True)
class FrozenModel:
    progress: JobProgress
    arrays: Mapping[str, FloatArray]

    def build_task(self) -> Task:
        return encoding.build_task(self.progress)

    def get_expected_lengths(self) -> dict[str, int]:
        """Return the length that each of `arrays` must have."""
        job = self.progress.job
        lengths = dict.fromkeys(get_state_names(job), encoding.get_trained_count(job))
        if job.balances_classes and self.progress.format_version > 3:
            lengths[step_gain.STATE_NAME] = (job.feature_count + 1) * len(job.labels) + 1
        names = ("parameters", "best_parameters") if self.progress.best_evaluation else ("parameters",)
        return lengths | dict.fromkeys(names, head.get_parameter_count(job))

    def serialize(self) -> bytes:
        version = self.progress.format_version
        progress = self.progress if version == FORMAT_VERSION else select_fields(self.progress, version)
        arrays = {name: array.astype("<f4", copy=False).data.cast("B") for name, array in sorted(self.arrays.items())}
        return msgspec.msgpack.encode(_StoredModel(version, progress, arrays))

    def apply_aggregate(self, total: IntegerVector, summary: RoundSummary) -> "FrozenModel":
        if self.progress.format_version == 1:
            progress, arrays = format1.apply_round(self.progress, self.arrays, total, summary)
        else:
            if summary.encoding:
                planned = encoding.decode_encoding(summary.encoding)
            else:
                planned = encoding.plan_encoding(self.progress, MIN_HONEST_PARTICIPANTS)
            quantizer = encoding.build_quantizer(self.progress, planned)
            progress, arrays = rounds.apply_round(self.progress, self.arrays, total, summary, quantizer)
        return FrozenModel(progress, {**self.arrays, **arrays})


def decode_model(data: bytes) -> FrozenModel:
    """Raise msgspec.DecodeError or ValueError if `data` is malformed. The caller checks the settings and arrays."""
    stored = msgspec.msgpack.decode(data, type=_StoredModel)
    arrays = {name: np.frombuffer(view, "<f4").astype(np.float32) for name, view in stored.arrays.items()}
    return FrozenModel(replace(stored.progress, format_version=stored.format_version), arrays)
