"""A plug-in under privacy: what it has seen of one record must not reach another record's score, or its timing."""

import logging
import tempfile
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import Examples, FloatArray, Inputs, TrainerContext, TrainerError

_MIN_TIME_LIMIT_S: Final = 0.25
_TIME_LIMIT_FACTOR: Final = 1.5
_RECENT_CALL_COUNT: Final = 8
_MAX_WARM_UP_S: Final = 30.0  # A longer first call is timed only once.
_RANDOM_ROW_COUNT: Final = 1024

logger = logging.getLogger(__name__)


class PrivateModuleTrainer(IsolatedTrainer):
    """One process suffices for a module, which runs as a graph on batches of a fixed shape."""

    def predict(self, parameters: FloatArray, features: Inputs, allows_failures: bool = True) -> NDArray[np.floating]:
        return super().predict(parameters, features, allows_failures)


class SeparatedTrainer:
    """Trains in one process, and predicts in forks of another, which never sees a record.

    No call waits for a hanging record for longer than its limit. `pop_padding` returns the part of the limits that
    the calls did not use, so that the hospital can report readiness at the same time with and without such a record.
    """

    def __init__(self, import_path: str, context: TrainerContext, timeout_s: float) -> None:
        self._create_process = partial(IsolatedTrainer, import_path, context, timeout_s)
        self._training_process = self._create_process()
        self._prediction_process = self._create_process()
        self._executor = ThreadPoolExecutor(1, "plugin-training")
        self._running_call: Future[FloatArray] | None = None
        # For the first call, which often imports libraries, and for later ones.
        self._time_limits_s: list[float] = []
        self._recent_durations_s: deque[float] = deque(maxlen=_RECENT_CALL_COUNT)
        self._is_warm = False
        self._padding_s = 0.0

    def load_plugin(self) -> None:
        self._training_process.load_plugin()

    def get_initial_parameters(self) -> FloatArray:
        return self._prediction_process.get_initial_parameters()

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        """Raise TrainerError at the time limit. The call then goes on, and a later one returns its update.

        The limit comes from random records. Only a recent call that succeeded late raises it, so a hang never does.
        """
        self._time_limits_s = self._time_limits_s or self._measure_time_limits(examples)
        limit_s = self._time_limits_s.pop(0) if len(self._time_limits_s) > 1 else self._time_limits_s[0]
        if (duration_s := max(self._recent_durations_s, default=0.0)) > limit_s:
            limit_s = _choose_time_limit(duration_s)
        started_at = get_monotonic_time()
        call = self._running_call or self._executor.submit(self._compute_update, parameters, examples, seed)
        is_done = bool(wait([call], limit_s or None).done)
        self._running_call = None if is_done else call
        self._padding_s += max(started_at + limit_s - get_monotonic_time(), 0.0)
        if not is_done:
            raise TrainerError(f"train is still running after time_limit_s={limit_s:g}")
        return parameters + call.result()

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.floating]:
        return self.predict_patients(parameters, Examples(features, np.empty((len(features), 0), np.int8)))

    def predict_patients(self, parameters: FloatArray, examples: Examples) -> NDArray[np.floating]:
        scores, padding_s = self._prediction_process.predict_forked(parameters, examples)
        self._padding_s += padding_s
        return scores

    def pop_padding(self) -> float:
        padding_s, self._padding_s = self._padding_s, 0.0
        return padding_s

    def close(self) -> None:
        self._training_process.close()
        self._prediction_process.close()
        self._executor.shutdown()

    def _compute_update(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        self.load_plugin()  # A restart after a crash is no training time.
        started_at = get_monotonic_time()
        update = self._training_process.train(parameters, examples, seed) - parameters
        if self._is_warm:
            self._recent_durations_s.append(get_monotonic_time() - started_at)
        self._is_warm = True
        return update

    def _measure_time_limits(self, examples: Examples) -> list[float]:
        """Time a process of its own on random records. A limit of 0 is none, for a plug-in that refuses them."""
        with tempfile.TemporaryDirectory() as directory, closing(self._create_process()) as process:
            try:
                parameters, random_examples = process.get_initial_parameters(), _draw_examples(examples, directory)
                limits_s: list[float] = []
                while len(limits_s) < 2 and sum(limits_s) < _MAX_WARM_UP_S:
                    started_at = get_monotonic_time()
                    process.train(parameters, random_examples, 0)
                    limits_s.append(_choose_time_limit(get_monotonic_time() - started_at))
            except TrainerError:
                logger.warning("train fails on random records, so its first successes set the time limit")
                return [0.0]
        return limits_s


def _choose_time_limit(duration_s: float) -> float:
    return max(_TIME_LIMIT_FACTOR * duration_s, _MIN_TIME_LIMIT_S)


def _draw_examples(examples: Examples, directory: str) -> Examples:
    """Return random records in the shape of `examples`."""
    if not len(examples):
        return examples
    generator, shape = np.random.default_rng(0), examples.features.shape
    features = np.lib.format.open_memmap(Path(directory, "features.npy"), "w+", np.float32, shape)
    for start in range(0, len(features), _RANDOM_ROW_COUNT):
        generator.standard_normal(dtype=np.float32, out=features[start : start + _RANDOM_ROW_COUNT])
    return Examples(features, generator.integers(0, 2, examples.labels.shape, np.int8))
