"""An unmodified Flower `NumPyClient` as a Trainer."""

import inspect
from typing import Any

import numpy as np
from flwr.app import Context, RecordDict
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from numpy.typing import NDArray

from padsum.learning.trainer import Examples, FloatArray, PredictionUnsupportedError, TrainerContext, TrainerError


class FlowerTrainer:
    """Flattens the client's floating-point arrays. Integer arrays, such as batch counters, stay local.

    The client reads its own data. The example count and the metrics that `fit` returns are discarded, because nothing
    about one hospital may leave it unmasked. Flower has no call that returns scores, so evaluation and prediction
    need a subclass with the additional method `predict(arrays, features)`.
    """

    def __init__(self, client: NumPyClient, context: TrainerContext) -> None:
        self._client = client
        self._config: dict[str, bool | bytes | float | int | str] = dict(context.options)
        self._predict = getattr(client, "predict", None)
        self._templates = [np.array(array) for array in client.get_parameters(dict(self._config))]
        if not any(map(_is_trained, self._templates)):
            raise TrainerError("get_parameters of the Flower client returned no floating-point array")
        self._initial_parameters = self._flatten_arrays(self._templates)

    def get_initial_parameters(self) -> FloatArray:
        return self._initial_parameters

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        arrays, _, _ = self._client.fit(self._restore_arrays(parameters), dict(self._config))
        flat_parameters = self._flatten_arrays(arrays)
        self._templates = [
            template if _is_trained(template) else np.array(array)
            for template, array in zip(self._templates, arrays, strict=True)
        ]
        return flat_parameters

    def predict(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        if self._predict is None:
            raise PredictionUnsupportedError("the Flower client has no predict(arrays, features)")
        scores = np.asarray(self._predict(self._restore_arrays(parameters), features), np.float32)
        return scores[:, None] if scores.ndim == 1 else scores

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
        return arrays


def create_flower_trainer(target: Any, context: TrainerContext) -> FlowerTrainer:
    """Wrap a `client_fn(context)`, a client class or function without arguments, or a client object."""
    if isinstance(target, ClientApp):
        raise TrainerError("the import path names a ClientApp; name its client_fn instead")
    client = target
    if callable(target):
        parameters = inspect.signature(target).parameters.values()
        takes_context = any(item.default is item.empty and item.kind < item.VAR_POSITIONAL for item in parameters)
        client = target(_create_context(context)) if takes_context else target()
    client = getattr(client, "numpy_client", client)  # What NumPyClient.to_client() wraps.
    if not isinstance(client, NumPyClient):
        raise TrainerError(f"expected a Flower NumPyClient, but got a {type(client).__name__}")
    return FlowerTrainer(client, context)


def _create_context(context: TrainerContext) -> Context:
    partition_id = context.hospital_id or 0
    node_config = {**context.options, "partition-id": partition_id}
    return Context(
        run_id=0, node_id=partition_id, node_config=node_config, state=RecordDict(), run_config=dict(context.options)
    )


def _is_trained(array: NDArray[Any]) -> bool:
    return array.dtype.kind == "f"
