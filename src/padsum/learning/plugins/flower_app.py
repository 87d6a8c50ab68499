"""A Flower `ClientApp` with `@app.train` as a `NumPyClient`. See journal/decisions/flower-apps.md."""

import logging
import time
from collections import OrderedDict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cache
from typing import Any, Final

from flwr.client import ClientApp, NumPyClient
from flwr.common import DEFAULT_TTL, Array, ArrayRecord, ConfigRecord, Context, Message, Metadata, RecordDict
from numpy.typing import NDArray

from padsum.learning.plugins.flower_schedule import Configs, Schedule, apply_schedule
from padsum.learning.plugins.flower_server import RecordingGrid, StrategyCall, capture_train_message, copy_configs
from padsum.learning.trainer import PluginSetupError, TrainerError

# Under Flower, the server's code chooses the key. Its documentation uses these.
ROUND_NUMBER_KEYS: Final = ("server_round", "server-round", "current_round")

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class TrainInstruction:
    """The first train message of a job. The defaults are those of Flower's strategies."""

    arrays: Mapping[str, NDArray[Any]]
    arrays_key: str = "arrays"
    configs: Configs = field(default_factory=lambda: {"config": {}})
    message_type: str = "train"
    strategy_call: StrategyCall | None = None
    schedule: Schedule | None = None

    def build_configs(self, round_number: int) -> Configs:
        """Return the configurations that the server sends in `round_number`, which counts from 1."""
        later_configs = self._configure_round(round_number)
        call = self.strategy_call if later_configs else None
        loop_configs = _subtract_configs(self.configs, call.returned_configs if call else {})
        configs = {
            name: {**later_configs.get(name, {}), **loop_configs.get(name, {})}
            for name in (*later_configs, *loop_configs)
        }
        # What the server's loop has removed from the first message, it removes from every one.
        for name, returned in (call.returned_configs if call else {}).items():
            if name not in self.configs:
                configs.pop(name, None)
            for key in returned.keys() - self.configs.get(name, {}).keys():
                configs.get(name, {}).pop(key, None)
        # A strategy advances the numbers that it sets itself, but not those from the server's own loop.
        for name, config in configs.items():
            first = {**(call.given_values if call else {}), **loop_configs.get(name, {})}
            for key in first.keys() & ROUND_NUMBER_KEYS:
                if config.get(key) == first[key] and str(first[key]).isdecimal():
                    config[key] = type(first[key])(int(first[key]) + round_number - 1)
        apply_schedule(configs, self.schedule or {}, round_number)
        return configs

    def _configure_round(self, round_number: int) -> Configs:
        if self.strategy_call is None or round_number == 1:
            return {}
        try:
            message = self.strategy_call.configure_later_round(round_number - 1)
        except Exception:
            if self.schedule is None:
                logger.warning("the strategy needs the replies that padsum masks, so its first configuration stays")
            return {}
        return {} if message is None else copy_configs(message)


def _subtract_configs(configs: Configs, other_configs: Configs) -> Configs:
    """Return the records and values of `configs` that `other_configs` lack."""
    differences = {
        name: {key: value for key, value in config.items() if other_configs.get(name, {}).get(key) != value}
        for name, config in configs.items()
    }
    return {name: values for name, values in differences.items() if values or name not in other_configs}


def capture_instruction(
    server_app: Any, run_config: Mapping[str, Any], is_repeated: bool, grid: RecordingGrid
) -> TrainInstruction:
    message, strategy_call = capture_train_message(server_app, run_config, is_repeated, grid)
    key, arrays = _get_only_arrays(message, "the ServerApp's train message")
    return TrainInstruction(arrays, key, copy_configs(message), message.metadata.message_type, strategy_call)


def check_train_function(app: ClientApp, message_type: str | None = None) -> None:
    """Flower has no public list of an app's functions, and a private job would hide the failure of a call."""
    actions = [name.partition(".")[2] for name in app._registered_funcs if name.startswith("train.")]
    if not actions:
        raise PluginSetupError("the ClientApp has no @app.train function; if it has a client_fn, name its client_fn")
    if message_type and (message_type.partition(".")[2] or "default") not in actions:
        raise TrainerError(f"the ClientApp has no function for message_type={message_type!r}; its actions: {actions}")


class AppClient(NumPyClient):  # type: ignore[misc, unused-ignore]
    """`overrides` replace values of the instruction's configuration, while `fit`'s `config` only adds to it."""

    def __init__(
        self, app: ClientApp, context: Context, instruction: TrainInstruction, overrides: Mapping[str, Any]
    ) -> None:
        check_train_function(app, instruction.message_type)
        self.initial_arrays = instruction.arrays
        self._app, self._app_context, self._instruction, self._overrides = app, context, instruction, overrides
        # A strategy may draw from the global generators, so `FlowerTrainer` calls this before it seeds those.
        self.build_configs = cache(instruction.build_configs)
        self.predict: Callable[[list[NDArray[Any]], NDArray[Any]], Any] | None = None
        if predict := getattr(app, "predict", None):
            self.predict = lambda arrays, features: predict(self._create_array_record(arrays), features)

    def fit(self, parameters: list[NDArray[Any]], config: dict[str, Any]) -> tuple[list[NDArray[Any]], int, Any]:
        instruction, context = self._instruction, self._app_context
        content = RecordDict({instruction.arrays_key: self._create_array_record(parameters)})
        for key, values in self.build_configs(config[ROUND_NUMBER_KEYS[0]]).items():
            content[key] = ConfigRecord({**config, **values, **self._overrides})
        metadata = Metadata(
            run_id=context.run_id,
            message_id="padsum",
            src_node_id=0,
            dst_node_id=context.node_id,
            reply_to_message_id="",
            group_id="",
            created_at=time.time(),
            ttl=DEFAULT_TTL,
            message_type=instruction.message_type,
        )
        reply = self._app(Message(content=content, metadata=metadata), context)  # type: ignore[call-overload, unused-ignore]
        if not isinstance(reply, Message):
            raise TrainerError(f"the train function returned a {type(reply).__name__}; expected a Message")
        if reply.has_error():
            # The reason may quote records. Unlike that of a TrainerError, this text stays at the hospital.
            raise RuntimeError(f"the train function replied with the error {reply.error.reason!r}")
        _, arrays = _get_only_arrays(reply, "the train function's reply")
        if arrays.keys() == instruction.arrays.keys():
            return [arrays[name] for name in instruction.arrays], 0, {}
        if list(arrays) == list(map(str, range(len(arrays)))):  # An ArrayRecord from a list.
            return list(arrays.values()), 0, {}
        missing_names = [name for name in instruction.arrays if name not in arrays]
        raise TrainerError(
            f"the train function returned {len(arrays)} arrays without the names {missing_names[:5]}; "
            f"expected the {len(instruction.arrays)} that it received"
        )

    def _create_array_record(self, arrays: list[NDArray[Any]]) -> ArrayRecord:
        return ArrayRecord(OrderedDict(zip(self.initial_arrays, map(Array, arrays), strict=True)))


def _get_only_arrays(message: Message, description: str) -> tuple[str, dict[str, NDArray[Any]]]:
    """Return the key of the message's ArrayRecord, and its arrays by name."""
    if len(records := message.content.array_records) != 1:
        raise TrainerError(f"{description} has {len(records)} ArrayRecords; expected 1")
    ((key, record),) = records.items()
    return key, {name: array.numpy() for name, array in record.items()}
