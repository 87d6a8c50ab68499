"""What a Flower project's server side gives a `ClientApp`: the run configuration and the first train message."""

import logging
import pkgutil
import tomllib
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Final, NoReturn

from flwr.common import Context, Message, RecordDict
from flwr.common.config import flatten_dict

from padsum.learning.trainer import PluginSetupError, TrainerError

_NODE_COUNT: Final = 1000  # A strategy waits until its `min_available_nodes` have connected.


@dataclass(frozen=True)
class FlowerProject:
    """`run_config` has the defaults from `pyproject.toml`, and `server_app_path` the form MODULE:NAME."""

    run_config: Mapping[str, Any] = field(default_factory=dict)
    server_app_path: str | None = None

    def import_server_app(self) -> Any:
        return pkgutil.resolve_name(self.server_app_path) if self.server_app_path else None


def read_project(source_path: Path) -> FlowerProject:
    """Read the nearest `pyproject.toml` above `source_path`. Without one, the project is empty."""
    paths = (directory / "pyproject.toml" for directory in source_path.parents)
    if (path := next(filter(Path.is_file, paths), None)) is None:
        return FlowerProject()
    try:
        table = tomllib.loads(path.read_text("utf-8-sig")).get("tool", {}).get("flwr", {}).get("app", {})
        return FlowerProject(flatten_dict(table.get("config", {})), table.get("components", {}).get("serverapp"))
    except (AttributeError, OSError, ValueError) as error:
        raise PluginSetupError(f"cannot read [tool.flwr.app] in {path}: {error}") from error


class _MessageSent(BaseException):
    """Ends the ServerApp. An `except Exception` in the app does not catch it."""

    def __init__(self, message: Message) -> None:
        self.message = message


class _RecordingGrid:
    def get_node_ids(self) -> list[int]:
        return list(range(1, _NODE_COUNT + 1))

    def send_and_receive(self, messages: Iterable[Message], **_: object) -> NoReturn:
        message = next(iter(messages), None)
        if message is None or message.metadata.message_type.partition(".")[0] != "train":
            message_type = message and message.metadata.message_type
            raise TrainerError(f"the ServerApp's first message has message_type={message_type!r}; expected 'train'")
        raise _MessageSent(message)

    push_messages = send_and_receive


def capture_train_message(server_app: Any, run_config: Mapping[str, Any]) -> Message:
    """Run `server_app` until it sends its first message, and return that."""
    context = Context(run_id=0, node_id=0, node_config={}, state=RecordDict(), run_config=dict(run_config))
    try:
        with _replace_server_runtime():
            server_app(_RecordingGrid(), context)
    except _MessageSent as sent:
        return sent.message
    raise TrainerError("the ServerApp has ended without sending a train message")


@contextmanager
def _replace_server_runtime() -> Iterator[None]:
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
            start = strategy_type.start

            def start_without_evaluation(*arguments: Any, evaluate_fn: object = None, **options: Any) -> Any:
                """`evaluate_fn` would precede the first message, and read data that only the server has."""
                return start(*arguments, **options)

            stack.callback(setattr, strategy_type, "start", start)
            strategy_type.start = start_without_evaluation
        yield
