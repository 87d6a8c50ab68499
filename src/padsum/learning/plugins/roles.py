"""The roles of a Flower client's arrays. They come from declarations and names, never from values.

Values only decide whether a declaration is required. See journal/decisions/opaque-plugins.md.
"""

import re
from dataclasses import dataclass
from typing import Any, Final, Literal

from numpy.typing import NDArray

from padsum.learning.job import TensorLayout, TensorRoles
from padsum.learning.trainer import TrainerError

Role = Literal["trained", "variance", "local"]

# The names that PyTorch, Keras and Flax give to such arrays.
_NAME_PATTERNS: Final[dict[Role, re.Pattern[str]]] = {
    "variance": re.compile(r"(running_var|(^|/|moving_)variance)(:0)?$"),
    "local": re.compile(r"num_batches_tracked$"),
    "trained": re.compile(r"(weight|bias|kernel|gamma|beta|scale|mean)(:0)?$"),
}


@dataclass(frozen=True)
class NamedArrays:
    """`names` is empty if the arrays have none. With `has_signed_names`, every site has the same ones."""

    names: list[str]
    arrays: list[NDArray[Any]]
    has_signed_names: bool = False

    @property
    def tensor_names(self) -> list[str]:
        return [f"arrays.{key}" for key in (self.names if self.has_signed_names else range(len(self.arrays)))]


def build_layouts(initial: NamedArrays, roles: TensorRoles) -> tuple[TensorLayout, ...]:
    """Return the layouts of all but the local arrays."""
    names, arrays = initial.names, initial.arrays
    known_roles = {
        index: role
        for index, name in enumerate(names)
        for role, pattern in _NAME_PATTERNS.items()
        if pattern.search(name)
    }
    known_roles |= {index: role for role in _NAME_PATTERNS for index in getattr(roles, role)}
    if (max_index := max(known_roles, default=-1)) >= len(arrays):
        raise TrainerError(
            f"job.tensor_roles has the index {max_index}, but the Flower client has {len(arrays)} arrays"
        )
    if indices := [index for index, array in enumerate(arrays) if index not in known_roles and _is_ambiguous(array)]:
        descriptions = (
            f"{index} ({names[index] + ', ' if names else ''}{arrays[index].dtype} {list(arrays[index].shape)})"
            for index in indices
        )
        raise TrainerError(
            "the Flower client has integer arrays or non-negative vectors without a declared role, at the indices "
            f"{', '.join(descriptions)}; list each index in job.tensor_roles.variance (a normalization's running "
            "variance), .local (such as a batch counter) or .trained, or name the arrays as in their state_dict in "
            "the file trainer_options.initial-parameters or the ServerApp's ArrayRecord"
        )
    return tuple(
        TensorLayout(name, array.shape, is_variance=known_roles.get(index) == "variance")
        for index, (name, array) in enumerate(zip(initial.tensor_names, arrays, strict=True))
        if known_roles.get(index) != "local"
    )


def _is_ambiguous(array: NDArray[Any]) -> bool:
    """Return whether `array` may be a counter or a variance."""
    return array.dtype.kind != "f" or bool(array.squeeze().ndim < 2 and (array >= 0).all() and array.any())
