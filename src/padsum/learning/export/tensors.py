"""The built-in head as named tensors. docs/data-and-models.md gives the formula that uses them."""

import numpy as np

from padsum.learning.head import BIAS_INPUT, NEGATIVE_SLOPE, BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.trainer import FloatArray


def get_named_tensors(job: JobSpec, parameters: FloatArray) -> dict[str, FloatArray]:
    """Return contiguous tensors, with matrices as (outputs, inputs). A plug-in has none: its layout is unknown."""
    if not job.has_builtin_head:
        return {}
    head = BuiltinHead(job)
    matrix = parameters[head.center_count :].reshape(job.feature_count + 1, -1)
    return {
        "center": parameters[: head.center_count].copy(),
        "hidden.weight": matrix[:-1].T.copy(),
        "hidden.bias": matrix[-1] * np.float32(BIAS_INPUT),
        "hidden.negative_slope": np.array([NEGATIVE_SLOPE], np.float32),
        "output.weight": np.tile(head.output_weights, (len(job.labels), 1)),
    }
