"""An opaque plug-in under privacy: whatever it reads and does, a computation ends within the signed duration."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import Examples, FloatArray, TrainerError

_PLUGIN_TIME_SHARE: Final = 0.9  # Of the duration. The rest is for clipping and for the ledger.

Result = TypeVar("Result")


class DeadlineTrainer:
    """All calls after `start_round` share one deadline, at which they raise TrainerError.

    Loading counts towards it, since a module can read records at its import. A late call is killed only once it has
    itself run for `duration_s`. Otherwise each import could delay a call whose end requires another import.
    """

    def __init__(self, process: IsolatedTrainer, duration_s: float) -> None:
        self.duration_s = duration_s
        self._process = process
        self._executor = ThreadPoolExecutor(1, "plugin")
        self._deadline = self._finish_time = 0.0
        self._is_closed = threading.Event()

    def start_round(self, round_number: int) -> None:
        now = get_monotonic_time()
        self._deadline, self._finish_time = now + _PLUGIN_TIME_SHARE * self.duration_s, now + self.duration_s
        self._process.start_round(round_number)

    def reserve_time(self, reserved_s: float) -> None:
        """Leave at least `reserved_s` of this round's duration after the deadline."""
        self._deadline = min(self._deadline, self._finish_time - reserved_s)

    def wait_for_finish(self) -> None:
        """Return once this round's duration has passed, or after `close`."""
        self._is_closed.wait(max(self._finish_time - get_monotonic_time(), 0))

    def get_initial_parameters(self) -> FloatArray:
        return self._process.get_initial_parameters()

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        return self._call_process("train", lambda timeout_s: self._process.train(parameters, examples, seed, timeout_s))

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.floating]:
        return self._call_process("predict", lambda timeout_s: self._process.predict(parameters, features, timeout_s))

    def close(self) -> None:
        self._is_closed.set()
        self._process.close()
        self._executor.shutdown()

    def _call_process(self, method_name: str, call: Callable[[float], Result]) -> Result:
        deadline = self._deadline

        def run_call() -> Result:
            self._process.load_plugin()
            if get_monotonic_time() >= deadline:
                raise TimeoutError
            return call(self.duration_s)

        # In another thread, because the time that a killed process needs to end depends on its memory.
        future = self._executor.submit(run_call)
        if wait([future], max(deadline - get_monotonic_time(), 0)).done and get_monotonic_time() < deadline:
            return future.result()
        future.cancel()
        raise TrainerError(f"loading and {method_name} gave no result within job.training_s={self.duration_s:g}")
