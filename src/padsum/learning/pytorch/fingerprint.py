"""Compares a module's frozen tensors between machines, where a computed one can differ in its last bits."""

import math
import zlib
from collections.abc import Iterator
from typing import Final

import numpy as np
from numpy.typing import NDArray
from torch import Tensor, nn

from padsum.learning.trainer import TrainerError

_PROJECTION_COUNT: Final = 4
# About the smallest relative change of one tensor that is detected. Rounding changes a float32 value by 1e-7.
_TOLERANCE: Final = 1e-4


def compute_fingerprint(*modules: nn.Module | None) -> tuple[float, ...]:
    """Return projections of the frozen tensors, also those in containers, on random signs, or () without any."""
    tensors = _iterate_tensors("", [item for item in modules if item is not None], set())
    projections = [_project_tensor(name, tensor) for name, tensor in tensors if not tensor.requires_grad]
    return tuple(np.round(np.sum(projections, axis=0), 7).tolist()) if projections else ()


def check_fingerprint(fingerprint: tuple[float, ...], expected: tuple[float, ...]) -> None:
    if len(fingerprint) != len(expected) or not np.allclose(fingerprint, expected, rtol=0, atol=_TOLERANCE):
        raise TrainerError(
            "the model's frozen tensors differ from those with which the job was started; load the same checkpoint "
            "everywhere, and create random layers inside the factory, where padsum has seeded PyTorch"
        )


def _iterate_tensors(name: str, value: object, visited_ids: set[int]) -> Iterator[tuple[str, Tensor]]:
    """A module's parameters, buffers and layers are in dictionaries among its attributes."""
    if not isinstance(value, Tensor | nn.Module | dict | list | tuple) or id(value) in visited_ids:
        return
    visited_ids.add(id(value))
    if isinstance(value, Tensor):
        yield name, value
        return
    members = vars(value) if isinstance(value, nn.Module) else value
    for key, member in members.items() if isinstance(members, dict) else enumerate(members):
        yield from _iterate_tensors(f"{name}.{key}", member, visited_ids)


def _project_tensor(name: str, tensor: Tensor) -> NDArray[np.float64]:
    """The logarithm of the norm keeps a large tensor from hiding a small one. An attention mask has infinite values."""
    values = np.nan_to_num(tensor.detach().to_dense().real.double().numpy().ravel(), posinf=1.0, neginf=-1.0)
    # NumPy guarantees the raw stream of a seeded PCG64 across its versions.
    bits = np.random.PCG64(zlib.crc32(name.encode())).random_raw(-(-len(values) // 8)).astype("<u8").view(np.uint8)
    signs = (1.0 - 2.0 * (bits[: len(values)] >> index & 1) for index in range(_PROJECTION_COUNT))
    norm = float(np.linalg.norm(values))
    scale = math.log1p(norm) / norm if norm else 0.0
    return np.array([values @ item * scale for item in signs])
