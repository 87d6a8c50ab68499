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
from typing import Any, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.learning.plugins.forking import measure_patient_timeout, predict_patients, time_training
from padsum.learning.plugins.loading import load_trainer
from padsum.learning.plugins.messages import (
    DescriptionRequest,
    Failure,
    FeatureSumRequest,
    ForkedPredictRequest,
    GradientSumRequest,
    ImportedSources,
    InitialParametersRequest,
    LoadRequest,
    LogitsRequest,
    OnnxRequest,
    PatientTimeoutRequest,
    PredictRequest,
    Progress,
    Reply,
    Request,
    TrainingTimeRequest,
    TrainRequest,
    clear_cached_arrays,
    copy_array,
    decode_private_array,
    receive_payload,
    send_message,
)
from padsum.learning.plugins.module_cache import disable_bytecode_cache, pinned_sources, unload_modules
from padsum.learning.trainer import (
    Examples,
    GradientTrainer,
    Plugin,
    PredictionUnsupportedError,
    Trainer,
    TrainerContext,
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


class RequestHandler:
    _trainer: Plugin
    _context: TrainerContext

    def __init__(self, report_progress: Callable[[], None]) -> None:
        self._report_progress = report_progress

    def handle_request(self, request: Request) -> Reply:
        try:
            result = self._call_trainer(request)
            if isinstance(request, DescriptionRequest | OnnxRequest):
                return copy_array(np.frombuffer(result, np.uint8), "uint8")
            return copy_array(result, "float64" if isinstance(request, PredictRequest) else "float32")
        except TrainerError as error:
            return Failure(str(error), isinstance(error, PredictionUnsupportedError))
        except Exception as error:
            # A hospital reports the failure to the coordinators. The exception's text may quote records or
            # parameters, so it goes only to the local standard error.
            traceback.print_exc()
            module_name = f" ({error.name})" if isinstance(error, ImportError) and error.name else ""
            return Failure(f"{type(error).__name__}{module_name}; the traceback is in the local log")

    def _call_trainer(self, request: Request) -> Any:
        match request:
            case LoadRequest(import_path, context, search_paths, has_cache, sources):
                pinned_sources.update(sources)
                sys.path[:] = search_paths or sys.path
                vars(self).pop("_trainer", None)  # An earlier trainer may hold a GPU's memory.
                clear_cached_arrays()
                unload_modules(import_path)
                self._trainer, self._context = load_trainer(import_path, context), context
                if hasattr(self._trainer, "configure_batches"):
                    self._trainer.configure_batches(self._report_progress, has_cache)
                return []
            case InitialParametersRequest():
                return self._trainer.get_initial_parameters()
            case TrainRequest(parameters, features, labels, seed, rows):
                examples = Examples(decode_private_array(features), decode_private_array(labels))
                examples = examples if rows is None else examples.select_rows(rows.decode())
                return cast(Trainer, self._trainer).train(parameters.decode(), examples, seed)
            case TrainingTimeRequest():
                return self._time_training(request)
            case PatientTimeoutRequest(parameters):
                predict = partial(self._trainer.predict, parameters.decode())
                return [measure_patient_timeout(predict, self._context.feature_count, len(self._context.label_names))]
            case ForkedPredictRequest():
                return self._predict_forked(request)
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
            case OnnxRequest(parameters):
                return cast(GradientTrainer, self._trainer).serialize_onnx(parameters.decode())

    def _time_training(self, request: TrainingTimeRequest) -> list[float]:
        real, random, trainer = request.real, request.random, cast(Trainer, self._trainer)
        durations_s = time_training(
            lambda examples: trainer.train(real.parameters.decode(), examples, real.seed),
            Examples(real.features.decode(), real.labels.decode(), request.patient_indices.decode()),
            Examples(random.features.decode(), random.labels.decode()),
            request.random_timeout_s,
            request.real_timeout_s,
        )
        clear_cached_arrays()
        return durations_s

    def _predict_forked(self, request: ForkedPredictRequest) -> NDArray[np.float64]:
        predict = partial(self._trainer.predict, request.parameters.decode())
        features, patient_indices = request.features.decode(), request.patient_indices.decode()
        label_count = len(self._context.label_names)
        return np.append(*predict_patients(predict, features, patient_indices, label_count, request.timeout_s))


def main() -> None:
    socket_descriptor, parent_pipe = map(int, sys.argv[1:])
    del sys.argv[1:]  # A trainer module may parse the command line when it is imported.
    terminate_with_parent(parent_pipe)
    disable_bytecode_cache()
    decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
    with socket.socket(fileno=socket_descriptor) as connection, contextlib.suppress(EOFError, ConnectionError):
        connection.set_inheritable(False)
        handler = RequestHandler(partial(send_message, connection, Progress()))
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
