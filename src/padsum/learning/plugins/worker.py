"""The trainer process: `python -m padsum.learning.plugins.worker SOCKET_DESCRIPTOR PARENT_PIPE_DESCRIPTOR`."""

import contextlib
import fcntl
import os
import select
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from functools import partial
from typing import Any, Protocol, cast, runtime_checkable

import msgspec
import numpy as np

from padsum.learning.plugins.forking import is_fork_safe, preload_libraries, record_unseeded_generators, run_forked
from padsum.learning.plugins.loading import load_trainer
from padsum.learning.plugins.messages import (
    DescriptionRequest,
    FailedWeightRequest,
    Failure,
    FeatureSumRequest,
    GradientSumRequest,
    ImportedSources,
    InitialParametersRequest,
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
    decode_private_array,
    receive_payload,
    send_message,
)
from padsum.learning.plugins.module_cache import disable_bytecode_cache, pinned_sources
from padsum.learning.trainer import (
    Examples,
    GradientTrainer,
    Plugin,
    PluginSetupError,
    PredictionUnsupportedError,
    Trainer,
    TrainerError,
    describe_plugin,
)


def terminate_with_parent(parent_pipe: int) -> None:
    """Have the kernel kill this process group when the parent's end of the pipe closes.

    Unlike a watchdog thread, this works while native code holds the interpreter lock. Unlike PR_SET_PDEATHSIG, it
    covers data loader processes and does not fire when only the parent's starting thread ends.
    """
    fcntl.fcntl(parent_pipe, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(parent_pipe, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(parent_pipe, fcntl.F_SETFL, os.O_ASYNC)
    if select.select([parent_pipe], [], [], 0)[0]:
        sys.exit()


@runtime_checkable
class StatefulAdapter(Protocol):
    """padsum's adapter of a plug-in. With `needs_process_per_call`, only `state` passes from one call to the next."""

    state: bytes
    needs_process_per_call: bool
    is_forked: bool

    def start_round(self, round_number: int) -> None: ...


class RequestHandler:
    _trainer: Plugin

    def __init__(self, send_notice: Callable[[Progress | PluginState], None]) -> None:
        self._send_notice = send_notice
        self._reveals_errors = False

    def handle_request(self, request: Request) -> Reply:
        if isinstance(request, LoadRequest) or not isinstance(adapter := self._trainer, StatefulAdapter):
            return self._compute_reply(request)
        if isinstance(request, TrainRequest):
            adapter.start_round(request.round_number)
            preload_libraries()
        adapter.is_forked = adapter.needs_process_per_call and is_fork_safe()
        if adapter.is_forked:
            try:
                result = run_forked(
                    lambda: msgspec.msgpack.encode((self._compute_reply(request), adapter.state, pinned_sources))
                )
            except TrainerError as error:
                return Failure(str(error))
            reply, adapter.state, sources = msgspec.msgpack.decode(result, type=tuple[Reply, bytes, dict[bytes, bytes]])
            if not isinstance(reply, Failure):
                pinned_sources.update(sources)
        else:
            reply = self._compute_reply(request)
        self._send_notice(PluginState(adapter.state, adapter.needs_process_per_call and not adapter.is_forked))
        return reply

    def _compute_reply(self, request: Request) -> Reply:
        try:
            result = self._call_trainer(request)
            if isinstance(request, DescriptionRequest | OnnxRequest):
                return copy_array(np.frombuffer(result, np.uint8), "uint8")
            return copy_array(result, "float64" if isinstance(request, PredictRequest) else "float32")
        except PredictionUnsupportedError as error:
            return Failure(str(error), "prediction unsupported")
        except TrainerError as error:
            return Failure(str(error), "setup" if isinstance(error, PluginSetupError) else "call")
        except Exception as error:
            # The exception's text may quote records or parameters, so it goes only to the local standard error.
            traceback.print_exc()
            module_name = f" ({error.name})" if isinstance(error, ImportError) and error.name else ""
            detail = f": {error}" if self._reveals_errors else "; the traceback is in the local log"
            return Failure(f"{type(error).__name__}{module_name}{detail}", error_name=type(error).__name__)

    def _call_trainer(self, request: Request) -> Any:
        match request:
            case LoadRequest(import_path, context, search_paths, has_cache, sources, state, reveals_errors):
                pinned_sources.update(sources)
                sys.path[:] = search_paths or sys.path
                self._reveals_errors = reveals_errors
                with record_unseeded_generators():
                    self._trainer = load_trainer(import_path, context)
                if hasattr(self._trainer, "configure_batches"):
                    self._trainer.configure_batches(partial(self._send_notice, Progress()), has_cache)
                if isinstance(self._trainer, StatefulAdapter):
                    self._trainer.state = state
                return []
            case InitialParametersRequest():
                return self._trainer.get_initial_parameters()
            case TrainRequest(parameters, features, labels, seed):
                examples = Examples(decode_private_array(features), decode_private_array(labels))
                return cast(Trainer, self._trainer).train(parameters.decode(), examples, seed)
            case PredictRequest(parameters, features):
                return self._trainer.predict(parameters.decode(), decode_private_array(features))
            case LogitsRequest(parameters, inputs):
                return cast(GradientTrainer, self._trainer).compute_logits(parameters.decode(), inputs.decode())
            case DescriptionRequest():
                return msgspec.msgpack.encode(describe_plugin(self._trainer))
            case GradientSumRequest(parameters, inputs, weights, labels, clip):
                arrays = parameters.decode(), inputs.decode(), labels.decode(), weights.decode()
                return cast(GradientTrainer, self._trainer).sum_gradients(*arrays, clip)
            case FeatureSumRequest(parameters, inputs, weights):
                trainer = cast(GradientTrainer, self._trainer)
                return trainer.sum_features(parameters.decode(), inputs.decode(), weights.decode())
            case FailedWeightRequest():
                return [cast(GradientTrainer, self._trainer).get_failed_weight()]
            case OnnxRequest(parameters):
                return cast(GradientTrainer, self._trainer).serialize_onnx(parameters.decode())


def main() -> None:
    socket_descriptor, parent_pipe = map(int, sys.argv[1:])
    del sys.argv[1:]  # A trainer module may parse the command line when it is imported.
    terminate_with_parent(parent_pipe)
    disable_bytecode_cache()
    decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
    with socket.socket(fileno=socket_descriptor) as connection, contextlib.suppress(EOFError, ConnectionError):
        connection.set_inheritable(False)
        handler = RequestHandler(partial(send_message, connection))
        reported_count = 0
        while True:
            reply = handler.handle_request(decoder.decode(receive_payload(connection)))
            # A module that only failed calls have imported can still be repaired.
            if len(pinned_sources) > reported_count and not isinstance(reply, Failure):
                sources = dict(list(pinned_sources.items())[reported_count:])
                send_message(connection, ImportedSources(sources))
                reported_count += len(sources)
            send_message(connection, reply)
            del reply  # It may be as large as the model.


if __name__ == "__main__":
    main()
