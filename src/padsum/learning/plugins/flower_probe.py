"""Runs a ServerApp past its first message, in forks with synthetic replies, and records what it sends."""

import os
import random
import sys
import time
from collections.abc import Iterable
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import islice
from typing import IO, Any, Final, Literal, NoReturn, TypeAlias

import msgspec
import numpy as np
import psutil
from flwr.common import Array, ArrayRecord, Context, Message, MetricRecord, RecordDict

from padsum.clock import get_monotonic_time
from padsum.learning.plugins.flower_server import RecordingGrid, copy_configs, is_train_message
from padsum.learning.plugins.sandbox import discard_output

_TIMEOUT_S: Final = 60
_MAX_ROUND_COUNT: Final = 2000
# A server may require many replies, but its aggregation takes time for each.
_MIN_REPLY_COUNT: Final = 3
_MAX_REPLY_COUNT: Final = 20
_MAX_REPLY_BYTES: Final = 2**22
_METRIC_NAMES: Final = ("loss", "train_loss", "eval_loss", "accuracy")
_SCORE_WORDS: Final = ("acc", "auc", "auroc", "auprc", "dice", "f1", "iou", "precision", "recall", "score")
_ARRAY_RECORD_WORDS: Final = ("array", "model", "param", "weight")

_Trend: TypeAlias = Literal["improving", "steep", "falling", "rising"]
_TRENDS: Final[tuple[_Trend, ...]] = ("improving", "improving", "steep", "falling", "rising")


class SentRound(msgspec.Struct, frozen=True):
    message_type: str
    configs: dict[str, dict[str, Any]]


@dataclass(frozen=True)
class Probe:
    """`failure` says why the ServerApp has not ended, so that it might send more than `rounds`."""

    rounds: list[SentRound]
    failure: str


class ProbingGrid(RecordingGrid):
    """The first train message ends the ServerApp as usual, but only after it has gone on in five forks.

    In the first two `probes`, losses fall and scores rise steadily, so that no early stopping applies. In the third,
    they do so faster, for a server that demands larger gains. In the fourth, all metrics fall to a plateau. In the
    fifth, they rise, and the arrays change.
    """

    def __init__(self) -> None:
        super().__init__()
        self.probes: list[Probe] = []
        self._output: IO[bytes] | None = None  # Only a fork has one.
        self._trend = _TRENDS[0]
        self._round_count = self._last_node_id = 0
        self._has_pulled = False  # Since the last train message.
        self._pending_replies: dict[str, Message] = {}

    def run_app(self, server_app: Any, context: Context) -> None:
        try:
            super().run_app(server_app, context)
        except BaseException as error:
            if self._output is None:
                raise
            has_ended = isinstance(error, SystemExit) and not error.code
            self._end_fork("" if has_ended else f"it has raised {type(error).__name__}: {error}")
        if self._output is not None:
            self._end_fork("")

    def send_and_receive(self, messages: Iterable[Message], **_: object) -> list[Message]:
        return self.pull_messages(self.push_messages(messages))

    def push_messages(self, messages: Iterable[Message], **_: object) -> list[str]:
        sent = list(islice(messages, _MAX_REPLY_COUNT))
        byte_count = sum(record.count_bytes() for item in sent[:1] for record in item.content.array_records.values())
        del sent[max(_MIN_REPLY_COUNT, _MAX_REPLY_BYTES // max(byte_count, 1)) :]
        if self._output is None and not (sent and is_train_message(sent[0]) and self._start_forks()):
            super().push_messages(sent)
        if sent and is_train_message(sent[0]):
            # A loop over the nodes sends one round in many calls: in the order of their IDs, or without a pull.
            is_same_round = not self._has_pulled or sent[0].metadata.dst_node_id == self._last_node_id + 1
            if len(sent) > 1 or not self._round_count or not is_same_round:
                self._record_round(sent[0])
            self._last_node_id, self._has_pulled = sent[-1].metadata.dst_node_id, False
        for message in sent:
            vars(message.metadata)["_message_id"] = os.urandom(16).hex()  # As Flower's own grids set it.
            self._pending_replies[message.metadata.message_id] = self._create_reply(message)
        return [message.metadata.message_id for message in sent]

    def pull_messages(self, *arguments: Any, **options: Any) -> list[Message]:
        """The name of the only argument differs between Flower's releases."""
        self._has_pulled = True
        replies, message_ids = self._pending_replies, next(iter((*arguments, *options.values())), None)
        return [replies.pop(item) for item in list(replies if message_ids is None else message_ids) if item in replies]

    def _start_forks(self) -> bool:
        """Return True in each fork. Return False in this process, once `probes` has their results."""
        random_state, forks = random.getstate(), []
        with ExitStack() as stack:
            for trend in _TRENDS:
                descriptor = os.memfd_create("probe")
                if not (process_id := os.fork()):
                    stack.pop_all()
                    self._output, self._trend = open(descriptor, "wb", buffering=0), trend  # noqa: SIM115
                    self._prepare_fork(descriptor)
                    random.setstate(random_state)  # Python reseeds a fork.
                    return True
                forks.append((process_id, stack.enter_context(open(descriptor, "rb"))))
            deadline = get_monotonic_time() + _TIMEOUT_S
            self.probes = [_read_probe(*item, deadline) for item in forks]
        return False

    def _prepare_fork(self, descriptor: int) -> None:
        try:
            discard_output(descriptor)
        except Exception as error:  # The ServerApp might handle it, and go on.
            self._end_fork(f"its writes could not be discarded: {error}")
        if torch := sys.modules.get("torch"):
            torch.set_num_threads(1)  # A fork lacks OpenMP's threads, and would wait for them.
        time.sleep = lambda _: None
        # The names of the client's metrics are unknown, so every record has every name. Flower's aggregation would
        # add the replies' own metrics to such a value.
        get_metric, has_metric = MetricRecord.__getitem__, MetricRecord.__contains__
        for name, method in {
            "__getitem__": lambda record, key: (
                get_metric(record, key) if has_metric(record, key) else self._compute_metric(key)
            ),
            "__contains__": lambda record, key: has_metric(record, key) or key not in _METRIC_NAMES,
        }.items():
            setattr(MetricRecord, name, method)

    def _compute_metric(self, name: str) -> float:
        if self._trend in ("falling", "rising"):
            return 0.6 * self._round_count if self._trend == "rising" else 0.5 / self._round_count**3
        is_steep = self._trend == "steep"
        if any(word in name.lower() for word in _SCORE_WORDS):
            return 0.05 + (0.012 if is_steep else 0.004) * self._round_count
        return 40 * 0.97**self._round_count if is_steep else 1 + 0.02 * (_MAX_ROUND_COUNT - self._round_count)

    def _record_round(self, message: Message) -> None:
        if self._round_count == _MAX_ROUND_COUNT:
            self._end_fork(f"padsum follows at most {_MAX_ROUND_COUNT} rounds")
        self._round_count += 1
        self._write_item(SentRound(message.metadata.message_type, copy_configs(message)))

    def _create_reply(self, message: Message) -> Message:
        strategies = self.strategy_calls[0].list_strategies() if self.strategy_calls else []
        count_names = {"num-examples", *(getattr(item, "weighted_by_key", "num-examples") for item in strategies)}
        is_rising = self._trend == "rising"
        metrics = {name: self._compute_metric(name) for name in _METRIC_NAMES}
        metrics |= dict.fromkeys(count_names, 10 + 10 * is_rising)
        content = RecordDict({"metrics": MetricRecord({**metrics})})
        for name, record in message.content.array_records.items() if is_train_message(message) else ():
            content[name] = arrays = ArrayRecord()
            for key, array in record.items():
                is_changed = is_rising and array.dtype.startswith("float")
                arrays[key] = Array(np.asarray(array.numpy() + 0.01 * self._round_count)) if is_changed else array
        content.__class__ = _ReplyContent  # Only now, since each assignment looks up its key.
        return Message(content, reply_to=message)

    def _write_item(self, item: SentRound | str) -> None:
        if self._output is not None:
            content = msgspec.msgpack.encode(item)
            self._output.write(len(content).to_bytes(4) + content)

    def _end_fork(self, failure: str) -> NoReturn:
        try:
            self._write_item(failure)
        finally:
            os._exit(0)


class _ReplyContent(RecordDict):  # type: ignore[misc, unused-ignore]
    """The names of the client's records are unknown too."""

    def __getitem__(self, key: str) -> Any:
        if key in self:
            return super().__getitem__(key)
        is_array_record = self.array_records and any(word in key.lower() for word in _ARRAY_RECORD_WORDS)
        return next(iter((self.array_records if is_array_record else self.metric_records).values()))


def _read_probe(process_id: int, file: IO[bytes], deadline: float) -> Probe:
    process = psutil.Process(process_id)
    try:
        failure = f"it has ended with exit_status={process.wait(max(deadline - get_monotonic_time(), 0))}"
    except psutil.TimeoutExpired:
        failure = f"it has taken over {_TIMEOUT_S} s"
        process.kill()
        process.wait()
    rounds: list[SentRound] = []
    file.seek(0)
    while (size := int.from_bytes(file.read(4))) and len(content := file.read(size)) == size:
        if isinstance(item := msgspec.msgpack.decode(content, type=SentRound | str), str):
            return Probe(rounds, item)
        rounds.append(item)
    return Probe(rounds, failure)
