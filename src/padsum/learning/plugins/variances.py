"""Which of a Flower client's unnamed arrays are running variances of PyTorch or Keras layers."""

import gc
import re
import sys
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

_NAME_PATTERN: Final = re.compile(r"\b(running_var|moving_variance)(:0)?$")
_SENTINEL_VALUE: Final = 233.0  # Exact in float16 and bfloat16.


def find_named_variances(names: Iterable[str]) -> set[int]:
    return {index for index, name in enumerate(names) if _NAME_PATTERN.search(name)}


def trace_variances(get_arrays: Callable[[], list[NDArray[Any]]], templates: list[NDArray[Any]]) -> set[int]:
    """Return the indices at which `get_arrays` returns a sentinel that is temporarily in every layer's variance.

    All layers of the process are searched, since a client may keep its model in a global variable or a closure.
    """
    with ExitStack() as stack:
        modules = []  # Keeps alive a model that `get_arrays` creates and discards.
        if torch_module := sys.modules.get("torch.nn.modules.module"):
            stack.enter_context(
                torch_module.register_module_buffer_registration_hook(lambda module, *_: modules.append(module))
            )
        views = get_arrays()
        objects = gc.get_objects()
        writers = {kind: _select_sentinel_writers(kind) for kind in set(map(type, objects))}
        for item in objects:
            for write_sentinel in writers[type(item)]:
                with suppress(AttributeError, RuntimeError, ValueError):  # The layer has no variance, or is not built.
                    write_sentinel(item, stack)
        return {
            index
            for arrays in (views, get_arrays())
            if list(map(np.shape, arrays)) == list(map(np.shape, templates))
            for index, array in enumerate(arrays)
            if np.all(array == _SENTINEL_VALUE) and not np.all(templates[index] == _SENTINEL_VALUE)
        }


def _select_sentinel_writers(kind: type) -> list[Callable[[Any, ExitStack], None]]:
    """Keras has several module names, and its layers may also be PyTorch modules."""
    writers: list[Callable[[Any, ExitStack], None]] = []
    if (torch := sys.modules.get("torch")) and issubclass(kind, torch.nn.Module):
        writers.append(_write_torch_sentinel)
    if any(base.__name__ == "BatchNormalization" for base in kind.__mro__):
        writers.append(_write_keras_sentinel)
    return writers


def _write_torch_sentinel(layer: Any, stack: ExitStack) -> None:
    tensor = layer.running_var.data
    original = tensor.clone()
    tensor.fill_(_SENTINEL_VALUE)
    stack.callback(tensor.copy_, original)


def _write_keras_sentinel(layer: Any, stack: ExitStack) -> None:
    original = np.array(layer.moving_variance.numpy())
    layer.moving_variance.assign(np.full_like(original, _SENTINEL_VALUE))
    stack.callback(layer.moving_variance.assign, original)
