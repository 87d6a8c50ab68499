"""An unmodified Flower `NumPyClient` or `ClientApp` as a Trainer."""

import inspect
import io
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import cache
from itertools import zip_longest
from pathlib import Path
from typing import Any, Final

import msgspec
import numpy as np
from flwr.client import ClientApp, NumPyClient
from flwr.common import Context, RecordDict
from flwr.common.serde import recorddict_from_proto, recorddict_to_proto
from flwr.proto.recorddict_pb2 import RecordDict as RecordDictMessage
from numpy.typing import NDArray

from padsum.learning.job import TensorLayout
from padsum.learning.plugins.flower_app import (
    ROUND_NUMBER_KEYS,
    AppClient,
    TrainInstruction,
    capture_instruction,
    check_train_function,
)
from padsum.learning.plugins.flower_probe import ProbingGrid
from padsum.learning.plugins.flower_schedule import build_schedule, decode_schedule
from padsum.learning.plugins.flower_server import FlowerProject, RecordingGrid, read_project
from padsum.learning.plugins.forking import seed_global_generators
from padsum.learning.plugins.preparation import SCHEDULE_OPTION
from padsum.learning.plugins.roles import NamedArrays, build_layouts
from padsum.learning.trainer import (
    Examples,
    FloatArray,
    ModelDescription,
    PluginSetupError,
    PredictionUnsupportedError,
    ServerSchedule,
    TrainerContext,
    TrainerError,
)

INITIAL_PARAMETERS_OPTION: Final = "initial-parameters"

Arrays = list[NDArray[Any]]


class _State(msgspec.Struct, frozen=True):
    """`records` is `context.state` in Flower's wire format, and `local_arrays` an .npz file with indices as names."""

    records: bytes = b""
    local_arrays: bytes = b""


class _ArrayLayout:
    """Converts between flat parameters and a client's arrays. An array that `layouts` omits is local to its site."""

    def __init__(self, initial: NamedArrays, layouts: Sequence[TensorLayout]) -> None:
        self.templates = initial.arrays
        indices = {name: index for index, name in enumerate(initial.tensor_names)}
        self.layouts = {indices[layout.name]: layout for layout in layouts}

    def flatten_arrays(self, arrays: Arrays) -> FloatArray:
        shapes, expected_shapes = ([np.shape(array) for array in group] for group in (arrays, self.templates))
        if shapes != expected_shapes:
            raise TrainerError(f"fit returned arrays with shapes {shapes}; expected {expected_shapes}")
        return np.concatenate([np.ravel(arrays[index]) for index in self.layouts], dtype=np.float32)

    def serialize_local_arrays(self, arrays: Arrays) -> bytes:
        items: dict[str, Any] = {str(index): array for index, array in enumerate(arrays) if index not in self.layouts}
        np.savez(file := io.BytesIO(), **items)
        return file.getvalue()

    def restore_arrays(self, parameters: FloatArray, local_arrays: bytes) -> Arrays:
        sizes = [layout.size for layout in self.layouts.values()]
        if len(parameters) != sum(sizes):
            raise TrainerError(f"the job has {len(parameters)} parameters, but the Flower client has {sum(sizes)}")
        stored = np.load(io.BytesIO(local_arrays)) if local_arrays else {}
        arrays = [np.array(stored.get(str(index), template)) for index, template in enumerate(self.templates)]
        for (index, layout), part in zip(self.layouts.items(), np.split(parameters, np.cumsum(sizes)), strict=False):
            dtype = arrays[index].dtype if arrays[index].dtype.kind == "f" else np.float64
            # Noise and server momentum can make a variance negative. Clipping to 0 would leave a division by nearly 0.
            arrays[index] = (np.abs(part) if layout.is_variance else part).reshape(layout.shape).astype(dtype)
        return arrays


class FlowerTrainer:
    """A `worker.StatefulAdapter`. No client exists before a call, so a worker that forks its calls never creates one.

    The client reads its own data. The example count and the metrics that `fit` returns are discarded, because nothing
    about one hospital may leave it unmasked. Flower has no call that returns scores, so evaluation and prediction
    need a subclass with the additional method `predict(arrays, features)`.
    """

    def __init__(
        self,
        create_client: Callable[[RecordDict], Any],
        context: TrainerContext,
        needs_process_per_call: bool,
        project: FlowerProject | None = None,
        find_schedule: Callable[[], ServerSchedule | None] = lambda: None,
    ) -> None:
        self._project = project or FlowerProject()
        self._find_schedule = find_schedule
        self.state = b""
        self.needs_process_per_call = needs_process_per_call
        self.is_forked = False
        self._create_client = create_client
        self._context = context
        self._round_number = 1
        self._layout: _ArrayLayout | None = None

    def start_round(self, round_number: int) -> None:
        self._round_number = round_number

    def describe_model(self) -> ModelDescription:
        """Return the tensors of a new job. Raise TrainerError if an array needs a declared role."""
        self._project.check_options(self._context.options)
        schedule = None if self._context.tensors else self._find_schedule()
        initial = _get_initial_arrays(self._open_client()[0], self._context)
        if not (layouts := build_layouts(initial, self._context.tensor_roles)):
            raise TrainerError(
                "the Flower client has no trained parameters; define get_parameters, or set "
                f"trainer_options.{INITIAL_PARAMETERS_OPTION} to a file from numpy.savez(path, **arrays_by_name)"
            )
        return ModelDescription(layouts, schedule=schedule)

    def get_initial_parameters(self) -> FloatArray:
        context = self._context
        initial = _get_initial_arrays(self._open_client()[0], context)
        return _ArrayLayout(initial, build_layouts(initial, context.tensor_roles)).flatten_arrays(initial.arrays)

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        client, records, local_arrays = self._open_client()
        layout = self._load_layout(client)
        config: dict[str, Any] = {**dict.fromkeys(ROUND_NUMBER_KEYS, self._round_number), **self._context.options}
        if isinstance(client, AppClient):
            client.build_configs(config[ROUND_NUMBER_KEYS[0]])
        if self.is_forked:
            # After `client_fn`, whose random split of the records must be the same in every round.
            seed_global_generators(seed)
        arrays, _, _ = client.fit(layout.restore_arrays(parameters, local_arrays), config)
        result = layout.flatten_arrays(arrays)
        if np.isfinite(result).all():  # Otherwise the state may hold an optimizer's NaN, and spoil all later calls.
            state = _State(recorddict_to_proto(records).SerializeToString(), layout.serialize_local_arrays(arrays))
            self.state = msgspec.msgpack.encode(state)
        return result

    def predict(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        client, _, local_arrays = self._open_client()
        if (predict := getattr(client, "predict", None)) is None:
            raise PredictionUnsupportedError("the Flower client has no predict(arrays, features)")
        arrays = self._load_layout(client).restore_arrays(parameters, local_arrays)
        scores = np.asarray(predict(arrays, features), np.float32)
        return scores[:, None] if scores.ndim == 1 else scores

    def _open_client(self) -> tuple[NumPyClient, RecordDict, bytes]:
        """Return the client, its `context.state` and `_State.local_arrays`."""
        state = msgspec.msgpack.decode(self.state, type=_State) if self.state else _State()
        records = recorddict_from_proto(RecordDictMessage.FromString(state.records))
        return _unwrap_client(self._create_client(records)), records, state.local_arrays

    def _load_layout(self, client: NumPyClient) -> _ArrayLayout:
        """Return the layout of `job.tensors`. A model file of release 0.1.0 has none, and all floating-point arrays."""
        if self._layout is None:
            context = self._context
            initial, names = _get_initial_arrays(client, context), {item.name for item in context.tensors}
            own_layouts = [
                TensorLayout(name, array.shape)
                for index, (name, array) in enumerate(zip(initial.tensor_names, initial.arrays, strict=True))
                if name in names or (array.dtype.kind == "f" and index not in context.tensor_roles.local)
            ]
            layouts = context.tensors or own_layouts
            shapes = ([(item.name, item.shape) for item in group] for group in (own_layouts, layouts))
            for own, expected in zip_longest(*shapes):
                if own != expected:
                    raise TrainerError(f"the Flower client has the array {own} where job.tensors has {expected}")
            self._layout = _ArrayLayout(initial, layouts)
        return self._layout


def create_flower_trainer(target: Any, context: TrainerContext, source_path: Path | None = None) -> FlowerTrainer:
    """Wrap a ClientApp, a `client_fn(context)` or `client_fn(cid)`, a class or function without arguments, or a client.

    As under Flower, a `client_fn` creates a client for each call. The others have no `context.state`, and are reused.
    `source_path`, the file of `target`, locates a ClientApp's project.
    """
    if isinstance(target, ClientApp):
        project = read_project(source_path) if source_path else FlowerProject()
        return _create_app_trainer(target, project, context)
    if callable(target) and (create_client := _bind_client_function(target, context)):
        return FlowerTrainer(create_client, context, needs_process_per_call=True)
    get_client: Callable[[], Any] = cache(target) if callable(target) else lambda: target
    return FlowerTrainer(lambda _: get_client(), context, needs_process_per_call=False)


def _unwrap_client(client: Any) -> NumPyClient:
    client = getattr(client, "numpy_client", client)  # What NumPyClient.to_client() wraps.
    if not isinstance(client, NumPyClient):
        raise TrainerError(f"expected a Flower NumPyClient, but got a {type(client).__name__}")
    return client


def _create_app_trainer(app: ClientApp, project: FlowerProject, context: TrainerContext) -> FlowerTrainer:
    check_train_function(app)
    options = dict(context.options)
    schedule = decode_schedule(str(text)) if (text := options.pop(SCHEDULE_OPTION, None)) else None
    context = replace(context, options=options)
    path = context.options.get(INITIAL_PARAMETERS_OPTION)
    server_app = None if path else project.import_server_app()
    if not (path or server_app):
        raise PluginSetupError(
            "the ClientApp has no initial arrays; name the serverapp in [tool.flwr.app.components] of pyproject.toml"
            f", or set trainer_options.{INITIAL_PARAMETERS_OPTION} to a file from numpy.savez(path, **arrays_by_name)"
        )
    run_config = {**project.run_config, **context.options}
    # The ServerApp derives the message's configuration from the other options itself.
    overrides = {key: value for key, value in context.options.items() if key not in project.run_config}

    is_repeated, instruction = context.hospital_id is not None or bool(context.tensors), None

    def find_schedule() -> ServerSchedule:
        nonlocal instruction
        if path:
            return ServerSchedule()
        instruction = capture_instruction(server_app, run_config, is_repeated, grid := ProbingGrid())
        return build_schedule(grid.probes, replace(instruction, schedule={}).build_configs, overrides)

    def load_instruction() -> TrainInstruction:
        if path:
            return TrainInstruction(_load_arrays(str(path)), configs={"config": run_config})
        return replace(capture_instruction(server_app, run_config, is_repeated, RecordingGrid()), schedule=schedule)

    def create_client(state: RecordDict) -> AppClient:
        nonlocal instruction
        # Only a hospital trains, which changes the strategy's state. Elsewhere the ServerApp runs once.
        if instruction is None or context.hospital_id is not None:
            instruction = load_instruction()
        return AppClient(app, _create_flower_context(context, run_config, state), instruction, overrides)

    return FlowerTrainer(create_client, context, context.hospital_id is not None, project, find_schedule)


def _bind_client_function(function: Any, context: TrainerContext) -> Callable[[RecordDict], Any] | None:
    """Return a function of `context.state`, or None if `function` takes neither a partition nor a Context."""
    parameters = [item for item in inspect.signature(function).parameters.values() if item.kind <= item.VAR_POSITIONAL]
    if not parameters:
        return None
    first = parameters[0]
    # Flower passes the only argument of a function, even if it has a default. Other optional arguments are settings.
    is_required = first.default is first.empty and first.kind != first.VAR_POSITIONAL
    is_only_argument = len(parameters) == 1 and not inspect.isclass(function)
    if not (is_required or is_only_argument or first.name in ("cid", "client_id", "context")):
        return None
    if first.name in ("cid", "client_id") or first.annotation in (str, "str"):
        return lambda _: function(str(context.hospital_id or 0))
    return lambda state: function(_create_flower_context(context, context.options, state))


def _create_flower_context(context: TrainerContext, run_config: Mapping[str, Any], state: RecordDict) -> Context:
    partition_id = context.hospital_id or 0
    # `padsum job start` puts num-partitions into the options. A guess at a hospital would make partitions overlap.
    defaults = {"num-partitions": 1} if context.hospital_id is None else {}
    node_config = {**defaults, **context.options, "partition-id": partition_id}
    return Context(run_id=0, node_id=partition_id, node_config=node_config, state=state, run_config=dict(run_config))


def _load_arrays(path: str) -> dict[str, NDArray[Any]]:
    try:
        with np.load(path) as archive:
            return dict(archive)
    except (OSError, EOFError, TypeError, ValueError) as error:
        raise TrainerError(f"{INITIAL_PARAMETERS_OPTION}={path!r} is not a readable .npz file") from error


def _get_initial_arrays(client: NumPyClient, context: TrainerContext) -> NamedArrays:
    """Return copies of the arrays. The result of `get_parameters` has no names.

    Under Flower, `get_parameters` is optional, because the server's strategy can supply the initial parameters.
    """
    if isinstance(client, AppClient):
        return NamedArrays(list(client.initial_arrays), list(client.initial_arrays.values()), has_signed_names=True)
    if path := context.options.get(INITIAL_PARAMETERS_OPTION):
        arrays_by_name = _load_arrays(str(path))
        return NamedArrays(list(arrays_by_name), list(arrays_by_name.values()))
    if arrays := _call_get_parameters(client, dict(context.options)):
        return NamedArrays([], list(map(np.array, arrays)))
    models = [item for item in map(_get_model_arrays, vars(client).values()) if item[1]]
    return NamedArrays(*models[0]) if len(models) == 1 else NamedArrays([], [])


def _call_get_parameters(client: NumPyClient, config: dict[str, Any]) -> list[NDArray[Any]]:
    """Flower passes `config` by keyword, and releases up to 0.3.0 by position. A client may accept only one of them."""
    try:
        inspect.signature(client.get_parameters).bind(config)
    except TypeError:
        return client.get_parameters(config=config)
    return client.get_parameters(config)


def _get_model_arrays(model: Any) -> tuple[list[str], Arrays]:
    """Return the arrays of a PyTorch or Keras model in the order of Flower's templates, or none for another object."""
    if hasattr(model, "state_dict") and hasattr(model, "parameters") and list(model.parameters()):
        state = model.state_dict()
        return list(state), [tensor.detach().cpu().numpy().copy() for tensor in state.values()]
    if hasattr(model, "get_weights"):
        return [variable.name for variable in getattr(model, "weights", ())], list(model.get_weights())
    return [], []
