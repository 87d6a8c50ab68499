"""What a Flower project's server side gives a `ClientApp`: the run configuration and the train messages."""

import inspect
import logging
import os
import pkgutil
import tomllib
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from functools import wraps
from itertools import chain, islice
from pathlib import Path
from typing import Any, Final, get_type_hints

from flwr.common import Context, Message, RecordDict
from flwr.common.config import flatten_dict
from flwr.server import Grid

from padsum.learning.plugins.module_cache import find_project_file, read_source
from padsum.learning.trainer import PluginSetupError, TrainerError

_NODE_COUNT: Final = 1000  # A strategy waits until its `min_available_nodes` have connected.
_MIN_REPLAYED_NODE_COUNT: Final = 64  # A replayed round takes time for each node.


@dataclass(frozen=True)
class FlowerProject:
    """`run_config` has the defaults from `pyproject.toml`, and `server_app_path` the form MODULE:NAME."""

    run_config: Mapping[str, Any] = field(default_factory=dict)
    server_app_path: str | None = None

    def import_server_app(self) -> Any:
        return pkgutil.resolve_name(self.server_app_path) if self.server_app_path else None

    def check_options(self, options: Mapping[str, Any]) -> None:
        """Refuse a text in place of a Boolean or a number. Any text but the empty one would be true."""
        for key, default in self.run_config.items():
            if isinstance(options.get(key), str) and not isinstance(default, str):
                raise TrainerError(
                    f"trainer_options.{key}={options[key]!r} is a text, but pyproject.toml has {key} = "
                    f"{str(default).lower()}; write a value of that type, without quotes"
                )


def read_project(source_path: Path) -> FlowerProject:
    """Read the nearest `pyproject.toml` above `source_path`. Without one, the project is empty."""
    if (path := find_project_file(source_path)) is None:
        return FlowerProject()
    try:
        text = read_source(path).decode("utf-8-sig")
        table = tomllib.loads(text).get("tool", {}).get("flwr", {}).get("app", {})
        return FlowerProject(flatten_dict(table.get("config", {})), table.get("components", {}).get("serverapp"))
    except (AttributeError, OSError, ValueError) as error:
        raise PluginSetupError(f"cannot read [tool.flwr.app] in {path}: {error}") from error


class _MessageSent(BaseException):
    """Ends the ServerApp. An `except Exception` in the app does not catch it."""

    def __init__(self, message: Message) -> None:
        self.message = message


class RecordingGrid(Grid):  # type: ignore[misc, unused-ignore]
    def __init__(self, node_count: int = _NODE_COUNT) -> None:
        self._node_count = node_count
        self.strategy_calls: list[StrategyCall] = []

    def run_app(self, server_app: Any, context: Context) -> None:
        self.strategy_calls.clear()
        with _record_strategy_calls(self.strategy_calls):
            server_app(self, context)

    def set_run(self, run: object) -> None:
        pass

    @property
    def run(self) -> Any:
        """Flower's releases define its class in different modules."""
        return get_type_hints(Grid.run.fget)["return"].create_empty(0)  # type: ignore[attr-defined, unused-ignore]

    def create_message(
        self, content: RecordDict, message_type: str, dst_node_id: int, group_id: str, ttl: float | None = None
    ) -> Message:
        return Message(content, dst_node_id, message_type, ttl=ttl, group_id=group_id)

    def get_node_ids(self) -> list[int]:
        return list(range(1, self._node_count + 1))

    def pull_messages(self, *_: Any, **__: Any) -> list[Message]:
        return []

    def send_and_receive(self, messages: Iterable[Message], **_: object) -> list[Any]:
        message = next(iter(messages), None)
        if message is None or not is_train_message(message):
            message_type = message and message.metadata.message_type
            raise TrainerError(f"the ServerApp's first message has message_type={message_type!r}; expected 'train'")
        raise _MessageSent(message)

    push_messages = send_and_receive


@dataclass(frozen=True)
class StrategyCall:
    """The arguments of a strategy's first `configure_train`. `given_values` are those of `config` before the call.

    `returned_configs` are those of its first message, before the server's own loop has added to them.
    """

    strategy: Any
    server_round: int
    arrays: Any
    config: Any
    given_values: Mapping[str, Any]
    returned_configs: dict[str, Mapping[str, Any]] = field(default_factory=dict)
    _later_rounds: list[int] = field(default_factory=list)

    def list_strategies(self) -> list[Any]:
        """Return the strategy, and those that it wraps."""
        strategies = [self.strategy]
        while hasattr(wrapped := getattr(strategies[-1], "strategy", None), "configure_train"):
            strategies.append(wrapped)
        return strategies

    def configure_later_round(self, round_count: int) -> Message | None:
        """Return the message of `round_count` rounds later. The strategy keeps its state, so the counts must rise."""
        strategy, strategies, last_round = self.strategy, self.list_strategies(), self.server_round + round_count
        limits = [getattr(item, name, 0) for item in strategies for name in ("min_available_nodes", "min_train_nodes")]
        grid = RecordingGrid(max(_MIN_REPLAYED_NODE_COUNT, *limits))
        with _replace_server_runtime(Path.is_dir):
            # An app's own schedule may change the configuration in place. Flower's strategies have none.
            if not all(item.configure_train.__module__.startswith("flwr.") for item in strategies):
                for server_round in range(max(self._later_rounds, default=self.server_round) + 1, last_round):
                    list(strategy.configure_train(server_round, self.arrays, self.config, grid))
            message = next(iter(strategy.configure_train(last_round, self.arrays, self.config, RecordingGrid())), None)
        self._later_rounds.append(last_round)
        return message


def is_train_message(message: Message) -> bool:
    return bool(message.metadata.message_type.partition(".")[0] == "train")


def copy_configs(message: Message) -> dict[str, dict[str, Any]]:
    return {name: dict(record) for name, record in message.content.config_records.items()}


def capture_train_message(
    server_app: Any, run_config: Mapping[str, Any], is_repeated: bool, grid: RecordingGrid
) -> tuple[Message, StrategyCall | None]:
    """Run `server_app` until it sends its first message. Return that, and the call that made it, if a strategy did.

    `is_repeated` says that it has run for this job before. Otherwise, files in its directory belong to another run.
    """
    # An app that handles this error chooses another directory, and must not overwrite the files of an earlier run.
    with suppress(FileExistsError):
        return _run_server_app(server_app, run_config, grid, None)
    return _run_server_app(server_app, run_config, grid, Path.is_dir if is_repeated else _is_empty_directory)


def _run_server_app(
    server_app: Any, run_config: Mapping[str, Any], grid: RecordingGrid, is_reusable: Callable[[Path], bool] | None
) -> tuple[Message, StrategyCall | None]:
    context = Context(run_id=0, node_id=0, node_config={}, state=RecordDict(), run_config=dict(run_config))
    try:
        with _replace_server_runtime(is_reusable):
            grid.run_app(server_app, context)
    except _MessageSent as sent:
        return sent.message, next(iter(grid.strategy_calls), None)
    raise TrainerError("the ServerApp has ended without sending a train message")


@contextmanager
def _record_strategy_calls(calls: list[StrategyCall]) -> Iterator[None]:
    """The lookup on the instance is patched, so the first call is the outermost, whichever class defines the method."""

    def get_attribute(strategy: Any, name: str) -> Any:
        value = object.__getattribute__(strategy, name)
        if name == "start":
            return _omit_evaluation(value)
        if name != "configure_train" or calls:
            return value

        def configure_train(*arguments: Any, **options: Any) -> Any:
            call = None
            # A method with `**options` has no signature that orders them.
            with suppress(TypeError, ValueError):
                server_round, arrays, config = inspect.signature(value).bind(*arguments, **options).args[:3]
                calls.append(call := StrategyCall(strategy, server_round, arrays, config, dict(config or {})))
            first_messages = list(islice(messages := value(*arguments, **options), 1))
            if call and first_messages:
                call.returned_configs.update(copy_configs(first_messages[0]))
            return chain(first_messages, messages) if isinstance(messages, Iterator) else messages

        return configure_train

    with ExitStack() as stack:
        with suppress(ImportError):
            strategy_type = pkgutil.resolve_name("flwr.serverapp.strategy:Strategy")
            strategy_type.__getattribute__ = get_attribute
            stack.callback(delattr, strategy_type, "__getattribute__")
        yield


@contextmanager
def _replace_server_runtime(is_reusable: Callable[[Path], bool] | None = None) -> Iterator[None]:
    """Each of the two modules is absent from some of the supported Flower versions."""
    with ExitStack() as stack:
        logger = logging.getLogger("flwr")
        stack.callback(logger.setLevel, logger.level)
        logger.setLevel(logging.ERROR)  # A strategy would announce rounds that it does not run.
        with suppress(ImportError):
            identity = pkgutil.resolve_name("flwr.supercore.task_identity:TaskIdentity")
            identity.run_id = identity.node_id = identity.task_id = 0
        with suppress(ImportError):
            strategy_type = pkgutil.resolve_name("flwr.serverapp.strategy:Strategy")
            stack.callback(setattr, strategy_type, "start", strategy_type.start)
            strategy_type.start = _omit_evaluation(strategy_type.start)
        if is_reusable:
            stack.callback(setattr, os, "mkdir", os.mkdir)
            os.mkdir = _permit_existing_directories(os.mkdir, is_reusable)
        yield


def _omit_evaluation(start: Callable[..., Any]) -> Callable[..., Any]:
    """`evaluate_fn` would precede the first message, and read data that only the server has."""

    @wraps(start)
    def start_without_evaluation(*arguments: Any, **options: Any) -> Any:
        call = inspect.signature(start).bind(*arguments, **options)
        for values in (call.arguments, *(item for item in call.arguments.values() if type(item) is dict)):
            if values.get("evaluate_fn"):
                values["evaluate_fn"] = lambda *_, **__: None
        return start(*call.args, **call.kwargs)

    return start_without_evaluation


def _is_empty_directory(path: Path) -> bool:
    return path.is_dir() and not any(path.iterdir())


def _permit_existing_directories(
    mkdir: Callable[..., None], is_reusable: Callable[[Path], bool]
) -> Callable[..., None]:
    """Under Flower, a ServerApp runs once, and many create a directory for that run. Here it runs before each call."""

    def create_directory(path: Any, *arguments: Any, **options: Any) -> None:
        try:
            mkdir(path, *arguments, **options)
        except FileExistsError:
            if not is_reusable(Path(os.fsdecode(path))):
                raise

    return create_directory
