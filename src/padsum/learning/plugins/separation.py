"""A plug-in under privacy: what it has seen of one record must not reach another record's score, or its timing."""

import hashlib
import logging
import math
import statistics
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, as_completed, wait
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import Any, Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.learning.plugins.forking import split_patients
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.privacy.readiness import round_duration
from padsum.learning.trainer import Examples, FloatArray, Inputs, TrainerContext, TrainerError

# Readiness is reported at the first grid point above this multiple of the duration, so after less than twice as long.
_DURATION_FACTOR: Final = 1.4
_TIME_LIMIT_FRACTION: Final = 0.9  # Of that point. The rest is for clipping and for the ledger.
# In calls: between two measurements after late calls, and between those that may lower a raised limit.
_MIN_TIMING_PERIOD: Final = 8
_RAISED_TIMING_PERIOD: Final = 64
_TIMED_CALL_COUNT: Final = 4
_MAX_TIMING_S: Final = 30.0  # No further call on random records starts after this long.
# Forks compete for the cores, so a lower ratio of real to random records' duration may be chance.
_MIN_SLOWDOWN: Final = 2.0
_FORK_TIMEOUT_FACTOR: Final = 20  # Over the duration on random records. A thread pool can hang in a fork.
_MIN_FORK_TIMEOUT_S: Final = 5.0
_CACHED_SCORE_COUNT: Final = 3  # The latest version, and the two that the best one may be.

logger = logging.getLogger(__name__)


class PrivateModuleTrainer(IsolatedTrainer):
    """One process suffices for a module, which runs as a graph on batches of a fixed shape.

    No record can end that process, but the cache grows with their number. If running out of memory gave zeros, one
    patient could decide on the whole sum, so a failed call is repeated without the cache.
    """

    def predict(self, parameters: FloatArray, features: Inputs, allows_failures: bool = True) -> NDArray[np.floating]:
        return super().predict(parameters, features, allows_failures)

    def _call_method(self, method_name: str, *arguments: Any, **options: Any) -> NDArray[Any]:
        try:
            return super()._call_method(method_name, *arguments, **options)
        except TrainerError as error:
            if method_name == "loading" or self._is_closed:
                raise
            logger.warning("%s; repeating the call in a new process without a cache", error)
            self._load_request = replace(self._load_request, has_cache=False)
            return super()._call_method(method_name, *arguments, **options)


class SeparatedTrainer:
    """Trains in one process, and predicts in forks of another, which never sees a record.

    No call waits for a hanging record for longer than its limit. `pop_padding` returns the part of the limits that
    the calls did not use, so that the hospital can report readiness at the same time with and without such a record.
    """

    def __init__(self, import_path: str, context: TrainerContext, timeout_s: float, min_duration_s: float = 0) -> None:
        self._create_process = partial(IsolatedTrainer, import_path, context, timeout_s, sources={})
        self._training_process, self._prediction_process = self._create_process(), self._create_process()
        self._min_duration_s = min_duration_s
        self._executor = ThreadPoolExecutor(1, "plugin-training")
        self._running_call: Future[FloatArray] | None = None
        self._repeatable_update: FloatArray | None = None
        self._random_duration_s: float | None = None
        self._half_duration_s = 0.0  # On the faster half of the patients, if that has raised the limit.
        self._last_duration_s = 0.0
        self._call_count = self._next_timing_count = 0
        self._scores: dict[tuple[bytes, int], tuple[Examples, NDArray[np.floating]]] = {}
        self._padding_s = 0.0

    def load_plugin(self) -> None:
        self._training_process.load_plugin()

    def get_initial_parameters(self) -> FloatArray:
        return self._prediction_process.get_initial_parameters()

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        """At the time limit, repeat the last update once, or raise TrainerError. A later call returns the late update.

        The limit comes from random records, or from the faster half of the patients, so one patient never raises it.
        """
        if self._random_duration_s is None:
            self._random_duration_s = self._measure_duration(parameters, examples)
        random_limit_s = self._choose_time_limit(self._random_duration_s)
        limit_s = max(random_limit_s, self._choose_time_limit(self._half_duration_s))
        started_at = get_monotonic_time()
        call = self._running_call or self._executor.submit(self._compute_update, parameters, examples, seed)
        is_done = bool(wait([call], limit_s or None).done)
        self._running_call = None if is_done else call
        self._padding_s += max(started_at + limit_s - get_monotonic_time(), 0.0)
        update, self._repeatable_update = self._repeatable_update, None
        if is_done:
            update = self._repeatable_update = call.result()
        self._call_count += 1
        if self._half_duration_s and not self._call_count % _RAISED_TIMING_PERIOD:
            self._executor.submit(self._adjust_limit, parameters, examples, random_limit_s, 0.0)
        elif is_done and self._last_duration_s > limit_s and self._call_count >= self._next_timing_count:
            self._next_timing_count = self._call_count + _MIN_TIMING_PERIOD
            self._executor.submit(self._adjust_limit, parameters, examples, limit_s, self._half_duration_s)
        if update is None:
            raise TrainerError(f"train is still running after time_limit_s={limit_s:g}")
        return parameters + update

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.floating]:
        return self.predict_patients(parameters, Examples(features, np.empty((len(features), 0), np.int8)))

    def predict_patients(self, parameters: FloatArray, examples: Examples) -> NDArray[np.floating]:
        """An evaluation also scores the best version, which an earlier one has scored as the latest."""
        key = hashlib.sha256(parameters.tobytes()).digest(), id(examples)
        if (entry := self._scores.pop(key, None)) is None:
            scores, padding_s = self._prediction_process.predict_forked(parameters, examples)
            self._padding_s += padding_s
            entry = examples, scores  # The entry keeps `examples` alive, so that its ID is not reused.
        self._scores = dict([*self._scores.items(), (key, entry)][-_CACHED_SCORE_COUNT:])
        return entry[1]

    def pop_padding(self) -> float:
        padding_s, self._padding_s = self._padding_s, 0.0
        return padding_s

    def close(self) -> None:
        self._training_process.close()
        self._prediction_process.close()
        self._executor.shutdown(cancel_futures=True)

    def _compute_update(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        self.load_plugin()  # A restart after a crash is no training time.
        started_at = get_monotonic_time()
        update = self._training_process.train(parameters, examples, seed) - parameters
        self._last_duration_s = get_monotonic_time() - started_at
        return update

    def _adjust_limit(self, parameters: FloatArray, examples: Examples, limit_s: float, default_s: float) -> None:
        """Adopt the faster half's duration if it exceeds `limit_s`, and else `default_s`. No call waits for this."""
        duration_s = math.inf
        for rows in split_patients(examples):
            if duration_s > limit_s:
                duration_s = min(duration_s, _time_rows(self._training_process, parameters, examples, rows))
        if duration_s < math.inf:
            self._half_duration_s = duration_s if duration_s > limit_s else default_s

    def _measure_duration(self, parameters: FloatArray, examples: Examples) -> float:
        """Return the duration of `train` on random records, or 0 if it refuses them. Also time the first halves."""
        process = self._training_process
        duration_s = random_s = real_s = 0.0
        try:
            # The job's parameters serve only if the trainer has none, since coordinators choose them.
            parameters = process.get_initial_parameters()
            durations_s: list[float] = []
            while len(durations_s) < _TIMED_CALL_COUNT and sum(durations_s) < _MAX_TIMING_S:
                durations_s.append(_time_call(partial(process.train_on_random, parameters, examples)))
            duration_s = statistics.median_low(durations_s)  # The first call often imports libraries.
            process.reload_plugin()  # First, since a fork lacks the threads that the used object has started.
            if len(examples) and split_patients(examples):
                timeout_s = max(_FORK_TIMEOUT_FACTOR * duration_s, _MIN_FORK_TIMEOUT_S)
                random_s, real_s = process.time_training(parameters, examples, timeout_s)
        except TrainerError as error:
            logger.warning("train cannot be timed on random records: %s", error)
        if not random_s and len(examples):
            random_s, real_s = duration_s, self._time_in_new_processes(parameters, examples, is_warmed=duration_s > 0)
        if real_s > _MIN_SLOWDOWN * random_s:
            self._half_duration_s = real_s
        return duration_s

    def _time_in_new_processes(self, parameters: FloatArray, examples: Examples, is_warmed: bool) -> float:
        """Return the duration on the faster half, or 0. Unlike a fork, a new process can use a GPU or threads."""

        def time_half(process: IsolatedTrainer, rows: NDArray[np.intp]) -> float:
            if is_warmed:
                with suppress(TrainerError):
                    process.train_on_random(parameters, examples)
            return _time_rows(process, parameters, examples, rows)

        with ThreadPoolExecutor(2, "plugin-timing") as executor, ExitStack() as stack:
            calls = [
                executor.submit(time_half, stack.enter_context(closing(self._create_process())), rows)
                for rows in split_patients(examples)
            ]
            return next(filter(math.isfinite, (call.result() for call in as_completed(calls))), 0.0)

    def _choose_time_limit(self, duration_s: float) -> float:
        """Return 0, which is no limit, for a duration of 0."""
        return duration_s and _TIME_LIMIT_FRACTION * round_duration(
            max(_DURATION_FACTOR * duration_s, self._min_duration_s)
        )


def _time_call(call: Callable[[], object]) -> float:
    started_at = get_monotonic_time()
    call()
    return get_monotonic_time() - started_at


def _time_rows(process: IsolatedTrainer, parameters: FloatArray, examples: Examples, rows: NDArray[np.intp]) -> float:
    """Return the duration of `train` on `rows`, which is infinite if it fails."""
    try:
        process.load_plugin()
        return _time_call(partial(process.train_on_rows, parameters, examples, rows))
    except TrainerError:
        return math.inf
