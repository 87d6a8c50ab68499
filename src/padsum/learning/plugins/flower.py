"""An unmodified Flower `NumPyClient` as a Trainer."""

import gc
import inspect
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from itertools import zip_longest
from typing import Any, Final

import numpy as np
from flwr.app import Context, RecordDict
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from numpy.typing import NDArray

from padsum.learning.job import TensorLayout
from padsum.learning.plugins.variances import find_named_variances, trace_variances
from padsum.learning.trainer import (
    Examples,
    FloatArray,
    ModelDescription,
    PredictionUnsupportedError,
    TrainerContext,
    TrainerError,
)

INITIAL_PARAMETERS_OPTION: Final = "initial-parameters"

logger = logging.getLogger(__name__)


class FlowerTrainer:
    """Flattens the client's floating-point arrays. Integer arrays, such as batch counters, stay local.

    The client reads its own data. The example count and the metrics that `fit` returns are discarded, because nothing
    about one hospital may leave it unmasked. Flower has no call that returns scores, so evaluation and prediction
    need a subclass with the additional method `predict(arrays, features)`.
    """

    def __init__(self, get_client: Callable[[], Any], context: TrainerContext) -> None:
        self._get_client = get_client
        self._client = _unwrap_client(get_client())
        self._has_replaced_client = False
        self._config: dict[str, bool | bytes | float | int | str] = dict(context.options)
        names, arrays = _get_initial_arrays(self._client, context)
        self._templates = [np.array(array) for array in arrays]
        if not any(map(_is_trained, self._templates)):
            raise TrainerError(
                "the Flower client has no floating-point parameters; define get_parameters, or set "
                f"trainer_options.{INITIAL_PARAMETERS_OPTION} to a file from numpy.savez(path, **arrays_by_name), "
                "in which each variance's name ends in running_var or moving_variance"
            )
        self._variance_indices = self._find_variance_indices(names, context)
        self._initial_parameters = self._flatten_arrays(self._templates)
        own, expected = (
            [(item.name, item.shape) for item in layouts]
            for layouts in (self.describe_model().tensors, context.tensors)
        )
        if expected and own != expected:
            own_layout, job_layout = next(pair for pair in zip_longest(own, expected) if pair[0] != pair[1])
            raise TrainerError(f"the Flower client has the array {own_layout} where job.tensors has {job_layout}")

    def describe_model(self) -> ModelDescription:
        layouts = (
            TensorLayout(f"arrays.{index}", template.shape, is_variance=index in self._variance_indices)
            for index, template in enumerate(self._templates)
            if _is_trained(template)
        )
        return ModelDescription(tuple(layouts))

    def get_initial_parameters(self) -> FloatArray:
        return self._initial_parameters

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        self._replace_client()
        arrays, _, _ = self._client.fit(self._restore_arrays(parameters), dict(self._config))
        flat_parameters = self._flatten_arrays(arrays)
        self._templates = [
            template if _is_trained(template) else np.array(array)
            for template, array in zip(self._templates, arrays, strict=True)
        ]
        return flat_parameters

    def predict(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        if (predict := getattr(self._client, "predict", None)) is None:
            raise PredictionUnsupportedError("the Flower client has no predict(arrays, features)")
        scores = np.asarray(predict(self._restore_arrays(parameters), features), np.float32)
        return scores[:, None] if scores.ndim == 1 else scores

    def _replace_client(self) -> None:
        """Keep the first client until `client_fn` has succeeded twice, since it may run only once per process."""
        if self._has_replaced_client:
            vars(self).pop("_client", None)
            gc.collect()  # A client in a reference cycle would keep its data and GPU memory for many rounds.
        try:
            client = _unwrap_client(self._get_client())
        except Exception as error:
            if self._has_replaced_client:
                raise
            logger.warning("client_fn cannot be repeated in this process, so its first client is reused: %s", error)
        else:
            self._has_replaced_client = client is not vars(self).get("_client")
            self._client = client

    def _find_variance_indices(self, names: list[str], context: TrainerContext) -> set[int]:
        """Without `context.tensors`, this searches, and may leave a sentinel in copies of the client's state."""
        if context.tensors:
            marked_names = {layout.name for layout in context.tensors if layout.is_variance}
            return {index for index in range(len(self._templates)) if f"arrays.{index}" in marked_names}
        indices, shapes = find_named_variances(names), [template.shape for template in self._templates]
        with suppress(Exception):  # With initial parameters from a file, `get_parameters` may fail before `fit`.
            indices |= trace_variances(lambda: _get_client_arrays(self._client, context, shapes), self._templates)
        return indices

    def _flatten_arrays(self, arrays: list[NDArray[Any]]) -> FloatArray:
        shapes, expected_shapes = ([np.shape(array) for array in group] for group in (arrays, self._templates))
        if shapes != expected_shapes:
            raise TrainerError(f"fit returned arrays with shapes {shapes}; expected {expected_shapes}")
        pairs = zip(arrays, self._templates, strict=True)
        return np.concatenate([np.ravel(array) for array, template in pairs if _is_trained(template)], dtype=np.float32)

    def _restore_arrays(self, parameters: FloatArray) -> list[NDArray[Any]]:
        if len(parameters) != len(self._initial_parameters):
            raise TrainerError(
                f"the job has {len(parameters)} parameters, but the Flower client has {len(self._initial_parameters)}"
            )
        arrays, offset = [], 0
        for template in self._templates:
            if _is_trained(template):
                arrays.append(
                    parameters[offset : offset + template.size].reshape(template.shape).astype(template.dtype)
                )
                offset += template.size
            else:
                arrays.append(template.copy())
        for index in self._variance_indices:
            # Noise and server momentum can make a variance negative. Clipping to 0 would leave a division by nearly 0.
            arrays[index] = np.abs(arrays[index])
        return arrays


def create_flower_trainer(target: Any, context: TrainerContext) -> FlowerTrainer:
    """Wrap a `client_fn(context)` or `client_fn(cid)`, a class or function without arguments, or a client object."""
    if isinstance(target, ClientApp):
        raise TrainerError("the import path names a ClientApp; name its client_fn instead")
    return FlowerTrainer(_bind_client_function(target, context) if callable(target) else lambda: target, context)


def _unwrap_client(client: Any) -> NumPyClient:
    client = getattr(client, "numpy_client", client)  # What NumPyClient.to_client() wraps.
    if not isinstance(client, NumPyClient):
        raise TrainerError(f"expected a Flower NumPyClient, but got a {type(client).__name__}")
    return client


def _bind_client_function(function: Any, context: TrainerContext) -> Callable[[], Any]:
    """As under Flower, a `client_fn` creates a client for each `fit`, with one Context. Any other client is reused."""
    parameters = inspect.signature(function).parameters.values()
    required = [item for item in parameters if item.default is item.empty and item.kind < item.VAR_POSITIONAL]
    if not required:
        return cache(function)
    partition_id = context.hospital_id or 0
    if required[0].name in ("cid", "client_id") or required[0].annotation in (str, "str"):
        return partial(function, str(partition_id))
    # `padsum job start` puts num-partitions into the options. A guess at a hospital would make partitions overlap.
    defaults = {"num-partitions": 1} if context.hospital_id is None else {}
    node_config = {**defaults, **context.options, "partition-id": partition_id}
    run_config = dict(context.options)
    return partial(
        function,
        Context(run_id=0, node_id=partition_id, node_config=node_config, state=RecordDict(), run_config=run_config),
    )


def _get_initial_arrays(client: NumPyClient, context: TrainerContext) -> tuple[list[str], list[NDArray[Any]]]:
    """Return the names, which only a file has, and the arrays.

    Under Flower, `get_parameters` is optional, because the server's strategy can supply the initial parameters.
    """
    if path := context.options.get(INITIAL_PARAMETERS_OPTION):
        try:
            with np.load(str(path)) as archive:
                return list(archive), list(archive.values())
        except (OSError, EOFError, TypeError, ValueError) as error:
            raise TrainerError(f"{INITIAL_PARAMETERS_OPTION}={path!r} is not a readable .npz file") from error
    return [], _get_client_arrays(client, context)


def _get_client_arrays(
    client: NumPyClient, context: TrainerContext, shapes: list[tuple[int, ...]] | None = None
) -> list[NDArray[Any]]:
    """Without `get_parameters`, read the client's only model, or the first one whose arrays have `shapes`."""
    if arrays := _call_get_parameters(client, dict(context.options)):
        return arrays
    models = [arrays for attribute in vars(client).values() if (arrays := _get_model_arrays(attribute))]
    return next((arrays for arrays in models if len(models) == 1 or list(map(np.shape, arrays)) == shapes), [])


def _call_get_parameters(client: NumPyClient, config: dict[str, Any]) -> list[NDArray[Any]]:
    """Flower passes `config` by keyword, and releases up to 0.3.0 by position. A client may accept only one of them."""
    try:
        inspect.signature(client.get_parameters).bind(config)
    except TypeError:
        return client.get_parameters(config=config)
    return client.get_parameters(config)


def _get_model_arrays(model: Any) -> list[NDArray[Any]]:
    """Return the arrays of a PyTorch or Keras model in the order of Flower's templates, or none for another object."""
    if hasattr(model, "state_dict") and hasattr(model, "parameters") and list(model.parameters()):
        return [tensor.detach().cpu().numpy() for tensor in model.state_dict().values()]
    return list(model.get_weights()) if hasattr(model, "get_weights") else []


def _is_trained(array: NDArray[Any]) -> bool:
    return array.dtype.kind == "f"
