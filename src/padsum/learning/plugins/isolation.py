"""A plug-in trainer in a child process, so that a hang, crash or invalid result costs only one call."""

import contextlib
import math
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from dataclasses import dataclass, field
from typing import Any, Final

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.learning.plugins.messages import (
    DescriptionRequest,
    FailedWeightRequest,
    Failure,
    FeatureSumRequest,
    GradientSumRequest,
    ImportedSources,
    InitialParametersRequest,
    InlineArray,
    LoadRequest,
    LogitsRequest,
    OnnxRequest,
    PluginState,
    PredictRequest,
    Progress,
    Reply,
    Request,
    TrainRequest,
    copy_array,
    pin_lock,
    pinned_descriptors,
    receive_payload,
    reference_array,
    send_message,
)
from padsum.learning.trainer import (
    ClipSettings,
    Examples,
    FloatArray,
    Inputs,
    ModelDescription,
    PluginSetupError,
    PredictionUnsupportedError,
    TrainerContext,
    TrainerError,
)

# Importing a deep learning framework on a loaded machine can take longer than a training call may.
MIN_LOAD_TIMEOUT_S: Final = 120.0
# Otherwise glibc returns each batch's buffers to the kernel, and the page faults double a module's training time.
_MALLOC_ENVIRONMENT: Final = {"MALLOC_MMAP_THRESHOLD_": str(2**25), "MALLOC_TRIM_THRESHOLD_": str(2**28)}
_WORKER_MODULE: Final = "padsum.learning.plugins.worker"
_REPLY_DECODER: Final[msgspec.msgpack.Decoder[Reply]] = msgspec.msgpack.Decoder(Reply)
_ERROR_TYPES: Final = {
    "call": TrainerError,
    "setup": PluginSetupError,
    "prediction unsupported": PredictionUnsupportedError,
}


class _TemporaryDirectory:
    """A worker's TMPDIR. A shell deletes it when its standard input closes, so also if this process crashes."""

    def __init__(self) -> None:
        self.path = tempfile.mkdtemp(prefix="padsum-")
        command = ["/bin/sh", "-c", 'read -r _; rm -rf -- "$0"', self.path]
        self._cleaner = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=2, start_new_session=True)

    def close(self) -> None:
        self._cleaner.communicate(b"\n")


class _TrainerProcess:
    """A worker in its own process group. The group is killed when `_parent_pipe` closes, also by a crash."""

    def __init__(self) -> None:
        self.needs_replacement = False
        self._cleanup, environment = contextlib.ExitStack(), _MALLOC_ENVIRONMENT | os.environ
        with contextlib.suppress(FileNotFoundError):  # No temporary directory is usable, and a plug-in may need none.
            environment["TMPDIR"] = self._cleanup.enter_context(contextlib.closing(_TemporaryDirectory())).path
        self.connection, child_connection = socket.socketpair()
        child_pipe, parent_pipe = os.pipe()
        self._parent_pipe = os.fdopen(parent_pipe, "wb")
        descriptors = (child_connection.fileno(), child_pipe)
        try:
            with pin_lock:
                self._process = subprocess.Popen(
                    [sys.executable, "-u", "-m", _WORKER_MODULE, *map(str, descriptors)],
                    stdin=subprocess.DEVNULL,
                    stdout=2,  # What a trainer prints must not mix with the results on standard output.
                    env=environment,
                    pass_fds=(*descriptors, *pinned_descriptors.values()),
                    start_new_session=True,
                )
        finally:
            child_connection.close()
            os.close(child_pipe)

    def interrupt_call(self) -> None:
        with contextlib.suppress(OSError):
            self.connection.shutdown(socket.SHUT_RDWR)

    def kill(self) -> int:
        """Return the exit status. The process is not reaped before this call, so its ID cannot have been reused."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._parent_pipe.close()
        self.connection.close()
        with self._cleanup:
            return self._process.wait()


class InvalidValuesError(TrainerError):
    """A plug-in's result is not finite, or its scores are outside of [0, 1]."""

    def __init__(self, message: str) -> None:
        super().__init__(message, summary=message)


@dataclass
class PluginMemory:
    """What a plug-in's processes pass on: the source files that they have imported, and the last PluginState."""

    sources: dict[bytes, bytes] = field(default_factory=dict, repr=False)
    state: bytes = field(default=b"", repr=False)


class IsolatedTrainer:
    """A Trainer whose calls return a finite array of the right shape within `timeout_s`, or raise TrainerError.

    A module has `timeout_s` for each batch. The process starts at the first call. Any failure ends it, because its
    state (optimizer moments, for example) may be corrupt; the next call starts a new one. `close` may be called from
    another thread to interrupt a call. Later processes get `memory`, which may outlive this object.
    Without `checks_scores`, a score may be any value. `reveals_errors` adds an exception's text, which may quote
    records, to the TrainerError.
    """

    def __init__(
        self,
        import_path: str,
        context: TrainerContext,
        timeout_s: float,
        search_paths: tuple[str, ...] = (),
        *,
        checks_scores: bool = True,
        reveals_errors: bool = False,
        memory: PluginMemory | None = None,
    ) -> None:
        if getattr(getattr(sys.modules["__main__"], "__spec__", None), "name", "") == _WORKER_MODULE:
            raise TrainerError('its import starts a plug-in; put that call under `if __name__ == "__main__":`')
        self._load_request = LoadRequest(import_path, context, search_paths, reveals_errors=reveals_errors)
        self._memory = memory or PluginMemory()
        self._checks_scores = checks_scores
        self._round_number = 1
        self._timeout_s = timeout_s
        self._process: _TrainerProcess | None = None
        self._call_lock = threading.Lock()
        self._state_lock = threading.Lock()
        self._is_closed = False

    def load_plugin(self) -> None:
        self._call_method("loading", None, None)

    def start_round(self, round_number: int) -> None:
        """`round_number` counts the job's training rounds from 1."""
        self._round_number = round_number

    def get_initial_parameters(self) -> FloatArray:
        return self._call_method("get_initial_parameters", InitialParametersRequest(), None)

    def train(self, parameters: FloatArray, examples: Examples, seed: int, timeout_s: float = math.inf) -> FloatArray:
        features, labels = reference_array(examples.features), reference_array(examples.labels, "int8")
        request = TrainRequest(copy_array(parameters), features, labels, seed, self._round_number)
        return self._call_method("train", request, parameters.shape, timeout_s)

    def predict(self, parameters: FloatArray, features: Inputs, timeout_s: float = math.inf) -> NDArray[np.floating]:
        request = PredictRequest(copy_array(parameters), reference_array(features))
        shape = len(features), len(self._load_request.context.label_names)
        return self._call_method("predict", request, shape, timeout_s, self._checks_scores)

    def describe_model(self) -> ModelDescription:
        content = self._call_method("describe_model", DescriptionRequest(), None).tobytes()
        return msgspec.msgpack.decode(content, type=ModelDescription)

    def compute_logits(self, parameters: FloatArray, inputs: Inputs) -> FloatArray:
        shape = len(inputs), len(self._load_request.context.label_names)
        request = LogitsRequest(copy_array(parameters), reference_array(inputs))
        return self._call_method("predict", request, shape, checks_values=self._checks_scores)

    def sum_features(self, parameters: FloatArray, inputs: Inputs, weights: FloatArray) -> FloatArray:
        request = FeatureSumRequest(copy_array(parameters), reference_array(inputs), copy_array(weights))
        return self._call_method("sum_features", request, None)

    def sum_gradients(
        self, parameters: FloatArray, inputs: Inputs, labels: NDArray[np.int8], weights: FloatArray, clip: ClipSettings
    ) -> FloatArray:
        arrays = copy_array(parameters), reference_array(inputs), copy_array(weights), reference_array(labels, "int8")
        return self._call_method("sum_gradients", GradientSumRequest(*arrays, clip), None)

    def get_failed_weight(self) -> float:
        return float(self._call_method("get_failed_weight", FailedWeightRequest(), (1,))[0])

    def serialize_onnx(self, parameters: FloatArray) -> bytes:
        return self._call_method("serialize_onnx", OnnxRequest(copy_array(parameters)), None).tobytes()

    def close(self) -> None:
        with self._state_lock:
            self._is_closed = True
            if self._process:
                self._process.interrupt_call()
        with self._call_lock:
            self._kill_process()

    def _call_method(
        self,
        method_name: str,
        request: Request | None,
        expected_shape: tuple[int, ...] | None,
        call_timeout_s: float = math.inf,
        checks_values: bool = True,
    ) -> NDArray[Any]:
        with self._call_lock:
            stage, timeout_s = "loading", max(self._timeout_s, MIN_LOAD_TIMEOUT_S)
            try:
                process = self._process or self._start_process(timeout_s)
                if request is None:
                    return np.empty(0, np.float32)
                stage, timeout_s = method_name, min(call_timeout_s, self._timeout_s)
                result = self._exchange_messages(process, request, timeout_s)
                _check_shape(result, expected_shape)
                if checks_values:
                    check_values(result, is_probability=isinstance(request, PredictRequest))
                return result
            except PredictionUnsupportedError:
                raise
            except (TrainerError, EOFError, OSError, ValueError, msgspec.DecodeError) as error:
                exit_status = self._kill_process()
                if isinstance(error, TimeoutError):
                    cause = f"no result within timeout_s={timeout_s:g}"
                elif isinstance(error, EOFError | ConnectionError):
                    cause = f"the process ended with status {exit_status}"
                else:
                    cause = str(error)
                error_type = PluginSetupError if isinstance(error, PluginSetupError) else TrainerError
                summary = (
                    cause if isinstance(error, TimeoutError | EOFError | ConnectionError) else type(error).__name__
                )
                summary = error.summary if isinstance(error, TrainerError) else summary
                prefix = f"trainer {self._load_request.import_path!r} failed in {stage}: "
                raise error_type(prefix + cause, summary=prefix + summary) from error
            finally:
                if self._process and self._process.needs_replacement:
                    self._kill_process()

    def _start_process(self, timeout_s: float) -> _TrainerProcess:
        with self._state_lock:
            if self._is_closed:
                raise TrainerError("the trainer is closed")
            self._process = process = _TrainerProcess()
        request = replace(self._load_request, sources=self._memory.sources, state=self._memory.state)
        self._exchange_messages(process, request, timeout_s)
        return process

    def _exchange_messages(self, process: _TrainerProcess, request: Request, timeout_s: float) -> NDArray[Any]:
        deadline = get_monotonic_time() + timeout_s
        send_message(process.connection, request, deadline)
        while True:
            match _REPLY_DECODER.decode(receive_payload(process.connection, deadline)):
                case Progress():
                    deadline = get_monotonic_time() + timeout_s
                case ImportedSources(sources):
                    self._memory.sources = sources | self._memory.sources
                case PluginState(state, needs_new_process):
                    self._memory.state = state
                    process.needs_replacement = needs_new_process
                case Failure(message, cause, error_name):
                    raise _ERROR_TYPES[cause](message, summary=error_name)
                case InlineArray() as result:
                    return result.decode()

    def _kill_process(self) -> int | None:
        with self._state_lock:
            process, self._process = self._process, None
        return process.kill() if process else None


def _check_shape(result: FloatArray, expected_shape: tuple[int, ...] | None) -> None:
    if result.shape != (expected_shape or (max(result.size, 1),)):
        message = f"the result has shape {result.shape}; expected {expected_shape or '(parameter_count,)'}"
        raise TrainerError(message, summary="the result has a wrong shape")


def check_values(result: NDArray[np.floating], is_probability: bool) -> None:
    if not np.isfinite(result).all():
        raise InvalidValuesError("the result contains NaN or infinity")
    if is_probability and ((result < 0) | (result > 1)).any():
        raise InvalidValuesError("the result has values outside of [0, 1]; expected probabilities")
