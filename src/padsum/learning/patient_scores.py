"""The scores of statistic rounds. Except with an opaque plug-in, a row's scores depend on it alone, bit for bit."""

import logging
from typing import Final, cast

import numpy as np
from numpy.typing import NDArray

from padsum.learning.calibration import convert_to_logits
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.trainer import Examples, FloatArray, GradientTrainer, Plugin, Trainer, TrainerError, select_inputs

FAILURE_LOGIT: Final = 0.0

logger = logging.getLogger(__name__)


def predict_logits(
    job: JobSpec, parameters: FloatArray, examples: Examples, trainer: Plugin | None
) -> NDArray[np.float64]:
    """Return logits with the shape of `examples.labels`. `trainer` is None for the built-in head.

    Probabilities would tie above a logit of 37. A score that the model fails to give is FAILURE_LOGIT, since an error
    would cost the other patients' scores too. An opaque plug-in has failed if most of its scores are invalid.
    """
    logits: NDArray[np.floating]
    if trainer is None:
        logits = BuiltinHead(job).compute_logits(parameters, examples.features)
    elif job.has_module:
        logits = cast(GradientTrainer, trainer).compute_logits(parameters.copy(), select_inputs(job, examples))
    else:
        scores = cast(Trainer, trainer).predict(parameters.copy(), examples.features)
        logits = convert_to_logits(np.where((scores >= 0) & (scores <= 1), scores, np.nan))
    if logits.shape != examples.labels.shape:
        raise TrainerError(f"predict returned shape={logits.shape}; expected {examples.labels.shape}")
    invalid_count = np.count_nonzero(is_invalid := np.isnan(logits))
    if job.has_opaque_plugin and 2 * invalid_count > logits.size:
        raise TrainerError(f"{invalid_count} of the {logits.size} scores of predict are no probabilities")
    if invalid_count:
        logger.error("%d scores are no probabilities, and count as 0.5", invalid_count)
    return np.where(is_invalid, FAILURE_LOGIT, logits).astype(np.float64)
