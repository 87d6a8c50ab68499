"""Which of a Flower client's unnamed arrays are running variances of PyTorch or Keras layers."""

import gc
import re
import sys
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

_NAME_PATTERN: Final = re.compile(r"(running_var|(^|/|moving_)variance)(:0)?$")
_KERAS_ATTRIBUTES: Final = {"BatchNormalization": "moving_variance", "Normalization": "adapt_variance"}
_SENTINEL_VALUE: Final = 233.0  # Exact in float16 and bfloat16.
_NO_VARIANCE_ERRORS: Final = (AttributeError, RuntimeError, ValueError)  # The layer has none, or is not built.


def find_named_variances(names: Iterable[str]) -> set[int]:
    return {index for index, name in enumerate(names) if _NAME_PATTERN.search(name)}


def trace_variances(get_arrays: Callable[[], list[NDArray[Any]]], templates: list[NDArray[Any]]) -> set[int]:
    """Return the indices at which `get_arrays` returns a sentinel that is temporarily in every layer's variance.

    All layers of the process are searched, since a client may keep its model in a global variable or a closure.
    """
    with ExitStack() as stack:
        stack.callback(get_arrays)  # Runs last, so that a client that saves its state there saves the restored values.
        modules = []  # Keeps alive a model that `get_arrays` creates and discards.
        if torch_module := sys.modules.get("torch.nn.modules.module"):
            stack.enter_context(
                torch_module.register_module_buffer_registration_hook(lambda module, *_: modules.append(module))
            )
        views = get_arrays()
        writer = _SentinelWriter(views, stack)
        writer.write_layers(gc.get_objects())
        writer.patch_state_getters()
        return {
            index
            for arrays in (views, get_arrays())
            if list(map(np.shape, arrays)) == list(map(np.shape, templates))
            for index, array in enumerate(arrays)
            if np.all(array == _SENTINEL_VALUE) and not np.all(templates[index] == _SENTINEL_VALUE)
        }


class _SentinelWriter:
    """Overwrites each variance that equals one of `arrays`, until `stack` closes. Others are local state."""

    def __init__(self, arrays: list[NDArray[Any]], stack: ExitStack) -> None:
        self._arrays = [np.asarray(array).flatten() for array in arrays]
        self._stack = stack

    def write_layers(self, objects: list[Any]) -> None:
        writers = {kind: self._select_writers(kind) for kind in set(map(type, objects))}
        for item in objects:
            for write_sentinel in writers[type(item)]:
                with suppress(*_NO_VARIANCE_ERRORS):
                    write_sentinel(item)

    def patch_state_getters(self) -> None:
        """A model that is built later gets the sentinel when it is read, since loading weights would overwrite it."""
        if torch := sys.modules.get("torch"):
            self._patch_method(torch.nn.Module, "state_dict", self._write_torch_layer)
        for name in ("keras", "tf_keras"):
            with suppress(KeyError, AttributeError):
                self._patch_method(sys.modules[name].layers.Layer, "get_weights", self._write_keras_model)

    def _patch_method(self, kind: type, name: str, write_sentinel: Callable[[Any], None]) -> None:
        method = getattr(kind, name)

        def call_method(layer: Any, *args: Any, **kwargs: Any) -> Any:
            with suppress(*_NO_VARIANCE_ERRORS):
                write_sentinel(layer)
            return method(layer, *args, **kwargs)

        setattr(kind, name, call_method)
        self._stack.callback(setattr, kind, name, method)
        self._stack.callback(self._arrays.clear)  # Disables `call_method` if the client keeps a reference to it.

    def _select_writers(self, kind: type) -> list[Callable[[Any], None]]:
        """Keras has several module names, and its layers may also be PyTorch modules."""
        writers: list[Callable[[Any], None]] = []
        if (torch := sys.modules.get("torch")) and issubclass(kind, torch.nn.Module):
            writers.append(self._write_torch_layer)
        if name := next(filter(None, (_KERAS_ATTRIBUTES.get(base.__name__) for base in kind.__mro__)), ""):
            writers.append(lambda layer: self._write_keras_variable(getattr(layer, name)))
        return writers

    def _write_torch_layer(self, layer: Any) -> None:
        tensor = layer.running_var.data
        if self._is_returned(np.ravel(tensor.tolist())):
            torch, original = sys.modules["torch"], tensor.clone()
            # A tensor that was created in inference mode can be changed only in that mode.
            assign_values = torch.inference_mode()(torch.Tensor.copy_)
            assign_values(tensor, tensor.new_tensor(_SENTINEL_VALUE))
            self._stack.callback(assign_values, tensor, original)
            # A conversion to another type or device replaces the layer's tensor.
            self._stack.callback(lambda: assign_values(layer.running_var.data, original))

    def _write_keras_model(self, model: Any) -> None:
        self.write_layers(list(model._flatten_layers()))  # No public method lists nested layers.

    def _write_keras_variable(self, variable: Any) -> None:
        original = np.array(variable.numpy())
        if self._is_returned(original.ravel()):
            variable.assign(np.full_like(original, _SENTINEL_VALUE))
            self._stack.callback(variable.assign, original)

    def _is_returned(self, variance: NDArray[Any]) -> bool:
        """The tolerances allow for a conversion to float16 or bfloat16."""
        return any(
            array.size == variance.size and np.allclose(array, variance, rtol=0.01, atol=1e-7) for array in self._arrays
        )
