"""The scores of statistic rounds. Except with an opaque plug-in, a row's scores depend on it alone, bit for bit."""

import logging
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.trainer import Examples, FloatArray, Plugin, TrainerError, select_inputs

FAILURE_SCORE: Final = 0.5

logger = logging.getLogger(__name__)


def predict_scores(
    job: JobSpec, parameters: FloatArray, examples: Examples, trainer: Plugin | None
) -> NDArray[np.float64]:
    """Return probabilities with the shape of `examples.labels`. `trainer` is None for the built-in head.

    A score that the model fails to give is FAILURE_SCORE, since an error would cost the other patients' scores too.
    """
    scores = (trainer or BuiltinHead(job)).predict(parameters.copy(), select_inputs(job, examples))
    if scores.shape != examples.labels.shape:
        raise TrainerError(f"predict returned shape={scores.shape}; expected {examples.labels.shape}")
    is_valid = (scores >= 0) & (scores <= 1)
    if not is_valid.all():
        logger.error("%d scores are no probabilities, and count as %g", np.count_nonzero(~is_valid), FAILURE_SCORE)
    return np.where(is_valid, scores, FAILURE_SCORE).astype(np.float64)
