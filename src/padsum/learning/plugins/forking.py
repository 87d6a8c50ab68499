"""Scores each patient in a process of its own, forked from a worker whose plug-in has seen no record.

A score then depends on one patient alone, whatever the plug-in does with batches or state, and a crash or a hang costs
only that patient's scores. See journal/decisions/patient-independence.md.
"""

import math
import os
import select
import signal
import socket
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Final, TypeAlias

import numpy as np
import psutil
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.learning.plugins.messages import receive_exactly
from padsum.learning.trainer import Examples, FloatArray, TrainerError
from padsum.resources import get_whole_core_count

Scores: TypeAlias = NDArray[np.float64]
Predict: TypeAlias = Callable[[FloatArray], NDArray[np.floating]]

_PROBE_ROW_COUNT: Final = 8
_SCORE_TOLERANCE: Final = 1e-4
_PROBE_TIMEOUT_S: Final = 30.0
_MIN_PATIENTS_PER_WORKER: Final = 16
_MIN_PATIENT_TIMEOUT_S: Final = 0.5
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


def predict_patients(
    predict: Predict, features: FloatArray, patient_indices: NDArray[np.int32], label_count: int, timeout_s: float
) -> tuple[Scores, int]:
    """Return the scores, with NaN for a patient on whom `predict` fails, and how many of the failures were timeouts."""
    order = np.argsort(patient_indices, kind="stable")
    patients = np.split(order, np.flatnonzero(np.diff(patient_indices[order])) + 1)
    worker_count = min(get_whole_core_count(), math.ceil(len(patients) / _MIN_PATIENTS_PER_WORKER))
    shares = [patients[index::worker_count] for index in range(worker_count)]

    def predict_share(share: list[NDArray[np.intp]]) -> Scores:
        results = [_predict_patient(predict, features, rows, label_count, timeout_s) for rows in share]
        return np.append(np.concatenate([item for item, _ in results]), sum(flag for _, flag in results))

    scores, timeout_count = np.empty((len(features), label_count)), 0
    with ExitStack() as stack:
        # Forking takes most of the time, so each core has a process that forks for its share of the patients.
        connections = [stack.enter_context(_start_fork(partial(predict_share, share)))[0] for share in shares]
        for rows, connection in zip(map(np.concatenate, shares), connections, strict=True):
            values = np.frombuffer(receive_exactly(connection, 8 * (len(rows) * label_count + 1), None))
            scores[rows], timeout_count = values[:-1].reshape(-1, label_count), timeout_count + int(values[-1])
    return scores, timeout_count


def split_patients(examples: Examples) -> list[NDArray[np.intp]]:
    """Return the row indices of two halves of the patients, each repeated to the full size, or none for one patient."""
    indices = np.arange(len(examples)) if examples.patient_indices is None else examples.patient_indices
    patients, numbers = np.unique(indices, return_inverse=True)
    return [np.resize(np.flatnonzero(numbers % 2 == index), len(examples)) for index in range(2) if len(patients) != 1]


def time_training(
    train: Callable[[Examples], object],
    examples: Examples,
    random_examples: Examples,
    random_timeout_s: float,
    real_timeout_s: float,
) -> list[float]:
    """Return how long `train` takes on `random_examples`, and on the faster of `split_patients`. A failure gives 0.

    Each half runs in a fork of its own, so one patient delays neither the result nor this call.
    """
    halves = split_patients(examples)

    def time_call(rows: NDArray[np.intp] | None) -> Scores:
        selected = random_examples if rows is None else Examples(examples.features[rows], examples.labels[rows])
        started_at = get_monotonic_time()
        train(selected)
        return np.array([get_monotonic_time() - started_at])

    def receive_first(connections: list[socket.socket], timeout_s: float) -> float:
        while connections and (ready := select.select(connections, [], [], timeout_s)[0]):
            with suppress(EOFError):
                return float(np.frombuffer(receive_exactly(ready[0], 8, None))[0])
            connections.remove(ready[0])
        return 0.0

    with ExitStack() as stack:
        connections = [stack.enter_context(_start_fork(partial(time_call, rows)))[0] for rows in (None, *halves)]
        random_s = receive_first(connections[:1], random_timeout_s)
        real_s = random_s and receive_first(connections[1:], real_timeout_s)
    return [random_s, real_s]


def _predict_patient(
    predict: Predict, features: FloatArray, rows: NDArray[np.intp], label_count: int, timeout_s: float
) -> tuple[Scores, bool]:
    shape = len(rows), label_count
    try:
        return _run_forked(lambda: predict(np.array(features[rows])), shape, timeout_s), False
    except (EOFError, TimeoutError) as error:
        has_timed_out = isinstance(error, TimeoutError)
        cause = f"exceeded timeout_s={timeout_s:g}" if has_timed_out else "failed or crashed"
        print(f"predict {cause} on one patient, who gets no scores", file=sys.stderr)
        return np.full(shape, np.nan), has_timed_out


def _run_forked(compute: Callable[[], NDArray[np.floating]], shape: tuple[int, ...], timeout_s: float) -> Scores:
    """Raise EOFError if the child ends without a result of `shape`, and TimeoutError after `timeout_s`."""
    with _start_fork(lambda: np.reshape(compute(), shape)) as (connection, process_id):
        while not select.select([connection], [], [], timeout_s)[0]:
            if not _is_starved(psutil.Process(process_id), timeout_s):
                raise TimeoutError
        data = receive_exactly(connection, 8 * math.prod(shape), get_monotonic_time() + _PROBE_TIMEOUT_S)
    return np.frombuffer(data).reshape(shape)


def _is_starved(process: psutil.Process, timeout_s: float) -> bool:
    """A child that has waited for a core or a disk does not hang. One that has just ended has sent its result."""
    is_sleeping = process.status() in (psutil.STATUS_SLEEPING, psutil.STATUS_STOPPED)
    return not is_sleeping and sum(process.cpu_times()[:2]) < timeout_s / 2


@contextmanager
def _start_fork(compute: Callable[[], NDArray[np.floating]]) -> Iterator[tuple[socket.socket, int]]:
    """Yield the connection on which a child sends its result as float64, and its ID. The child is killed afterwards."""
    connection, child_connection = socket.socketpair()
    if not (process_id := os.fork()):
        try:
            if torch := sys.modules.get("torch"):
                torch.set_num_threads(1)  # OpenMP would wait for the parent's threads, which a child lacks.
            child_connection.sendall(np.asarray(compute(), np.float64).tobytes())
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(0)
    child_connection.close()
    try:
        yield connection, process_id
    finally:
        connection.close()
        os.kill(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)
