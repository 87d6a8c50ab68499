"""A plug-in under privacy: what it has seen of one record must not reach another record's score, or its timing."""

import time
from contextlib import suppress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import Examples, FloatArray, Inputs, TrainerContext, TrainerError

_PROBE_ROW_COUNT: Final = 8
_SCORE_TOLERANCE: Final = 1e-4


class PrivateModuleTrainer(IsolatedTrainer):
    """One process suffices for a module, which sees one record at a time."""

    def predict(self, parameters: FloatArray, features: Inputs, replaces_failures: bool = True) -> NDArray[np.floating]:
        return super().predict(parameters, features, replaces_failures)


class SeparatedTrainer:
    """Trains in one process and predicts in another, which never sees a training record."""

    def __init__(self, import_path: str, context: TrainerContext, timeout_s: float) -> None:
        self._training_process = IsolatedTrainer(import_path, context, timeout_s)
        self._prediction_process = IsolatedTrainer(import_path, context, timeout_s)
        self._training_duration_s = 0.0

    def load_plugin(self) -> None:
        self._training_process.load_plugin()

    def get_initial_parameters(self) -> FloatArray:
        return self._prediction_process.get_initial_parameters()

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        """A failure takes at least as long as the last success, and the restart happens within that time."""
        started_at = get_monotonic_time()
        try:
            result = self._training_process.train(parameters, examples, seed)
        except TrainerError:
            with suppress(TrainerError):
                self.load_plugin()
                time.sleep(max(started_at + self._training_duration_s - get_monotonic_time(), 0))
            raise
        self._training_duration_s = get_monotonic_time() - started_at
        return result

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.floating]:
        """Raise TrainerError if the scores of random rows depend on their batch or on earlier calls."""
        rows = np.random.default_rng(0).standard_normal((2 * _PROBE_ROW_COUNT, features.shape[1]), np.float32)
        expected_scores = self._prediction_process.predict(parameters, rows[:_PROBE_ROW_COUNT])
        batch_scores = self._prediction_process.predict(parameters, rows)[:_PROBE_ROW_COUNT]
        later_scores = self._prediction_process.predict(parameters, rows[:_PROBE_ROW_COUNT])
        if not np.allclose([batch_scores, later_scores], expected_scores, rtol=0, atol=_SCORE_TOLERANCE):
            raise TrainerError(
                "predict gives a row a score that depends on other rows or calls; "
                "put batch normalization and dropout into evaluation mode"
            )
        return self._prediction_process.predict(parameters, features, replaces_failures=True)

    def close(self) -> None:
        self._training_process.close()
        self._prediction_process.close()
