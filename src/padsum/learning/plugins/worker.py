"""The trainer process: `python -m padsum.learning.plugins.worker SOCKET_DESCRIPTOR PARENT_PIPE_DESCRIPTOR`."""

import contextlib
import fcntl
import os
import select
import signal
import socket
import sys
import traceback
from typing import Any

import msgspec

from padsum.learning.plugins.loading import load_trainer
from padsum.learning.plugins.messages import (
    Failure,
    InitialParametersRequest,
    LoadRequest,
    PredictRequest,
    Reply,
    Request,
    TrainRequest,
    copy_array,
    receive_payload,
    send_message,
)
from padsum.learning.trainer import Examples, PredictionUnsupportedError, Trainer, TrainerContext, TrainerError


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
    _trainer: Trainer

    def handle_request(self, request: Request) -> Reply:
        try:
            return copy_array(self._call_trainer(request))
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
            case LoadRequest(import_path, feature_count, label_names, options, hospital_id):
                self._trainer = load_trainer(
                    import_path, TrainerContext(feature_count, label_names, options, hospital_id)
                )
                return []
            case InitialParametersRequest():
                return self._trainer.get_initial_parameters()
            case TrainRequest(parameters, features, labels, seed):
                return self._trainer.train(parameters.decode(), Examples(features.decode(), labels.decode()), seed)
            case PredictRequest(parameters, features):
                return self._trainer.predict(parameters.decode(), features.decode())


def main() -> None:
    socket_descriptor, parent_pipe = map(int, sys.argv[1:])
    del sys.argv[1:]  # A trainer module may parse the command line when it is imported.
    terminate_with_parent(parent_pipe)
    handler = RequestHandler()
    decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
    with socket.socket(fileno=socket_descriptor) as connection, contextlib.suppress(EOFError, ConnectionError):
        connection.set_inheritable(False)
        while True:
            send_message(connection, handler.handle_request(decoder.decode(receive_payload(connection))))


if __name__ == "__main__":
    main()
