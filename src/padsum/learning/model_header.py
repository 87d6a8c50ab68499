"""What a leader keeps in memory of a queued job's model."""

from collections.abc import Iterator

from padsum.learning.feature_statistic.estimate import STATISTIC_NAME
from padsum.learning.model import GlobalModel, ModelError


class ModelHeader(GlobalModel):
    """Has the digest, progress and feature statistic of `model`, but neither its parameters nor its optimizer state."""

    def __init__(self, model: GlobalModel) -> None:
        super().__init__(model.progress, {key: item for key, item in model._arrays.items() if key == STATISTIC_NAME})
        self.digest = model.digest

    def iterate_parts(self) -> Iterator[bytes | memoryview]:
        raise ModelError(f"the arrays of job_id={self.job_id} are not in memory")
