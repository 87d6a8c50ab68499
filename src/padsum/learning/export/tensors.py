"""A head as named tensors. docs/data-and-models.md gives the formula of the built-in one."""

from collections.abc import Iterator

import numpy as np

from padsum.learning.head import BIAS_INPUT, NEGATIVE_SLOPE, BuiltinHead
from padsum.learning.job import JobSpec, TensorLayout
from padsum.learning.trainer import FloatArray


def rectify_variances(job: JobSpec, parameters: FloatArray) -> FloatArray:
    """Return the parameters as a Flower client gets them. Noise can make a batch normalization variance negative."""
    parameters = parameters.copy()
    for layout, part in _split_parameters(job, parameters):
        if layout.is_variance:
            np.abs(part, out=part)
    return parameters


def _split_parameters(job: JobSpec, parameters: FloatArray) -> Iterator[tuple[TensorLayout, FloatArray]]:
    offset = 0
    for layout in job.tensors:
        yield layout, parameters[offset : offset + layout.size].reshape(layout.shape)
        offset += layout.size


def get_named_tensors(job: JobSpec, parameters: FloatArray) -> dict[str, FloatArray]:
    """Return contiguous tensors, with matrices as (outputs, inputs). A plug-in has those of `job.tensors`."""
    if not job.has_builtin_head:
        return {item.name: np.array(part * np.float32(item.scale)) for item, part in _split_parameters(job, parameters)}
    head = BuiltinHead(job)
    matrix = parameters[head.center_count :].reshape(job.feature_count + 1, -1)
    return {
        "center": parameters[: head.center_count].copy(),
        "hidden.weight": matrix[:-1].T.copy(),
        "hidden.bias": matrix[-1] * np.float32(BIAS_INPUT),
        "hidden.negative_slope": np.array([NEGATIVE_SLOPE], np.float32),
        "output.weight": np.tile(head.output_weights, (len(job.labels), 1)),
    }
