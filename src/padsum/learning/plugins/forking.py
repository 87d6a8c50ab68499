"""Scores each patient in a process of its own, forked from a worker whose plug-in has seen no record.

A score then depends on one patient alone, whatever the plug-in does with batches or state, and a crash or a hang costs
only that patient's scores. See journal/patient-independence.md.
"""

import os
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from functools import partial
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.learning.plugins.messages import receive_exactly
from padsum.learning.trainer import FloatArray, TrainerError

Scores: TypeAlias = NDArray[np.float64]
Predict: TypeAlias = Callable[[FloatArray], NDArray[np.floating]]

_PROBE_ROW_COUNT: Final = 8
_SCORE_TOLERANCE: Final = 1e-4
_PROBE_TIMEOUT_S: Final = 30.0
_MIN_PATIENT_TIMEOUT_S: Final = 2.0
_TIMEOUT_FACTOR: Final = 20  # Of a patient's timeout over the duration of the probe.


def measure_patient_timeout(predict: Predict, feature_count: int, label_count: int) -> float:
    """Return the timeout for one patient. This runs `predict` on random rows, so a failure reveals no record."""
    rows = np.random.default_rng(0).standard_normal((2 * _PROBE_ROW_COUNT, feature_count), np.float32)
    probe = rows[:_PROBE_ROW_COUNT]
    expected_scores, *results = (
        np.reshape(predict(batch.copy()), (len(batch), label_count))[:_PROBE_ROW_COUNT]
        for batch in (probe, rows, probe)
    )
    if not np.allclose(results, expected_scores, rtol=0, atol=_SCORE_TOLERANCE, equal_nan=True):
        raise TrainerError(
            "predict gives a row a score that depends on other rows or calls; "
            "put batch normalization and dropout into evaluation mode"
        )
    started_at = get_monotonic_time()
    try:
        _run_forked(partial(predict, probe), expected_scores.shape, _PROBE_TIMEOUT_S)
    except (EOFError, TimeoutError) as error:
        raise TrainerError(
            "predict fails in a forked process; compute it without a GPU or a thread pool, such as with NumPy"
        ) from error
    return max(_TIMEOUT_FACTOR * (get_monotonic_time() - started_at), _MIN_PATIENT_TIMEOUT_S)


def predict_patient(predict: Predict, features: FloatArray, label_count: int, timeout_s: float) -> tuple[Scores, bool]:
    """Return one patient's scores, with NaN after a failure, and whether the failure was a timeout."""
    shape = len(features), label_count
    try:
        return _run_forked(lambda: predict(np.array(features)), shape, timeout_s), False
    except (EOFError, TimeoutError) as error:
        has_timed_out = isinstance(error, TimeoutError)
        cause = f"exceeded timeout_s={timeout_s:g}" if has_timed_out else "failed or crashed"
        print(f"predict {cause} on one patient, who gets no scores", file=sys.stderr)
        return np.full(shape, np.nan), has_timed_out


def _run_forked(compute: Callable[[], NDArray[np.floating]], shape: tuple[int, ...], timeout_s: float) -> Scores:
    """Raise EOFError if the child ends without a result of `shape`, and TimeoutError after `timeout_s`."""
    connection, child_connection = socket.socketpair()
    if not (process_id := os.fork()):
        try:
            if torch := sys.modules.get("torch"):
                torch.set_num_threads(1)  # OpenMP would wait for the parent's threads, which a child lacks.
            child_connection.sendall(np.asarray(compute(), np.float64).reshape(shape).tobytes())
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(0)
    child_connection.close()
    try:
        data = receive_exactly(connection, 8 * int(np.prod(shape)), get_monotonic_time() + timeout_s)
        return np.frombuffer(data).reshape(shape)
    finally:
        connection.close()
        os.kill(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)
