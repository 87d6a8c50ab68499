"""The msgpack messages between a hospital and its trainer process. Nothing is pickled."""

import mmap
import os
import socket
import struct
import threading
from collections.abc import Iterable
from functools import lru_cache
from typing import Any, Final, Literal, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.datasets.dataset import Dataset
from padsum.encoding import encode_to_buffer
from padsum.learning.trainer import ClipSettings, TrainerContext

_LENGTH: Final = struct.Struct("<I")
MAX_MESSAGE_BYTES: Final = 2**30
# By path. Each trainer process inherits them, so it starts under `pin_lock`.
pinned_descriptors: Final[dict[str, int]] = {}
pin_lock: Final = threading.Lock()

DataType: TypeAlias = Literal["float32", "float64", "int8", "int32", "uint8"]


class InlineArray(msgspec.Struct, frozen=True, tag=True):
    dtype: DataType
    shape: tuple[int, ...]
    data: bytes

    def decode(self) -> NDArray[Any]:
        return np.frombuffer(self.data, self.dtype).reshape(self.shape).copy()


class MappedArray(msgspec.Struct, frozen=True, tag=True):
    """A whole `.npy` file of a data set, which the trainer process maps itself."""

    path: str

    def decode(self) -> NDArray[Any]:
        return _map_file(self.path)


@lru_cache(maxsize=16)
def _map_file(path: str) -> NDArray[Any]:
    """A data set's files never change. One object per file lets a trainer cache what it derives from it."""
    return np.lib.format.open_memmap(path, mode="r")


Array: TypeAlias = InlineArray | MappedArray


def decode_private_array(array: Array) -> NDArray[Any]:
    """Return an array that a plug-in may overwrite, without an effect on the file or on a later call."""
    if isinstance(array, MappedArray):
        return np.lib.format.open_memmap(array.path, mode="c")
    return array.decode()


class LoadRequest(msgspec.Struct, frozen=True, tag=True):
    import_path: str
    context: TrainerContext
    search_paths: tuple[str, ...] = ()  # If given, they replace `sys.path`.
    has_cache: bool = True
    sources: dict[bytes, bytes] = {}  # For `module_cache.pinned_sources`.
    state: bytes = b""  # That of the last PluginState.
    reveals_errors: bool = False  # Whether a Failure may quote an exception.


class InitialParametersRequest(msgspec.Struct, frozen=True, tag=True):
    pass


class TrainRequest(msgspec.Struct, frozen=True, tag=True):
    parameters: InlineArray
    features: Array
    labels: Array
    seed: int
    round_number: int


class PredictRequest(msgspec.Struct, frozen=True, tag=True):
    parameters: InlineArray
    features: Array


class LogitsRequest(msgspec.Struct, frozen=True, tag=True):
    parameters: InlineArray
    inputs: Array


class DescriptionRequest(msgspec.Struct, frozen=True, tag=True):
    pass


class FeatureSumRequest(msgspec.Struct, frozen=True, tag=True):
    parameters: InlineArray
    inputs: Array
    weights: InlineArray


class GradientSumRequest(FeatureSumRequest, frozen=True):
    labels: Array
    clip: ClipSettings


class FailedWeightRequest(msgspec.Struct, frozen=True, tag=True):
    pass


class OnnxRequest(msgspec.Struct, frozen=True, tag=True):
    parameters: InlineArray


Request: TypeAlias = (
    LoadRequest
    | InitialParametersRequest
    | TrainRequest
    | PredictRequest
    | LogitsRequest
    | DescriptionRequest
    | FeatureSumRequest
    | GradientSumRequest
    | FailedWeightRequest
    | OnnxRequest
)


class Failure(msgspec.Struct, frozen=True, tag=True):
    message: str
    cause: Literal["call", "setup", "prediction unsupported"] = "call"
    error_name: str = "TrainerError"


class PluginState(msgspec.Struct, frozen=True, tag=True):
    """What a call has left for the next one, in any process. It precedes the call's result."""

    state: bytes
    needs_new_process: bool


class Progress(msgspec.Struct, frozen=True, tag=True):
    """A module starts its next batch. It restarts the timeout, which so depends on no data set's size."""


class ImportedSources(msgspec.Struct, frozen=True, tag=True):
    """The entries that a call has added to `module_cache.pinned_sources`. It precedes the call's result."""

    sources: dict[bytes, bytes]


Reply: TypeAlias = InlineArray | Failure | Progress | ImportedSources | PluginState


def copy_array(array: Any, dtype: DataType = "float32") -> InlineArray:
    values = np.asarray(array, dtype)
    return InlineArray(dtype, values.shape, values.tobytes())


def reference_array(array: NDArray[Any], dtype: DataType = "float32") -> Array:
    if (path := get_mapped_path(array)) is None:
        return copy_array(array, "uint8" if np.ndim(array) == 3 else dtype)
    return MappedArray(f"/proc/self/fd/{pinned_descriptors[path]}" if path in pinned_descriptors else path)


def pin_files(datasets: Iterable[Dataset]) -> None:
    """Keep the files of `datasets`, and no others, open for later trainer processes. A new import deletes them."""
    splits = [examples for dataset in datasets for examples in dataset.splits.values()]
    arrays = [array for examples in splits for array in (examples.features, examples.labels, examples.images)]
    paths = set(filter(None, map(get_mapped_path, arrays)))
    with pin_lock:
        for path in paths - pinned_descriptors.keys():
            pinned_descriptors[path] = os.open(path, os.O_RDONLY)
        for path in pinned_descriptors.keys() - paths:
            os.close(pinned_descriptors.pop(path))


def get_mapped_path(array: object) -> str | None:
    # The base of a slice of a memory map is the parent array, so only the whole file passes this test.
    return str(array.filename) if isinstance(array, np.memmap) and isinstance(array.base, mmap.mmap) else None


def send_message(connection: socket.socket, message: Request | Reply, deadline: float | None = None) -> None:
    """Raise TimeoutError at `deadline`, a monotonic time."""
    payload = encode_to_buffer(message)
    _check_length(len(payload))
    _set_deadline(connection, deadline)
    connection.sendall(_LENGTH.pack(len(payload)) + payload)


def receive_payload(connection: socket.socket, deadline: float | None = None) -> bytearray:
    """Raise TimeoutError at `deadline`, and EOFError if the peer has closed the connection."""
    (length,) = _LENGTH.unpack(receive_exactly(connection, _LENGTH.size, deadline))
    _check_length(length)
    return receive_exactly(connection, length, deadline)


def receive_exactly(connection: socket.socket, length: int, deadline: float | None) -> bytearray:
    buffer = bytearray(length)
    remaining = memoryview(buffer)
    while remaining:
        _set_deadline(connection, deadline)
        if not (received_count := connection.recv_into(remaining)):
            raise EOFError
        remaining = remaining[received_count:]
    return buffer


def _check_length(length: int) -> None:
    if length > MAX_MESSAGE_BYTES:
        raise ValueError(f"a message has {length} bytes; the limit is {MAX_MESSAGE_BYTES}")


def _set_deadline(connection: socket.socket, deadline: float | None) -> None:
    connection.settimeout(None if deadline is None else max(deadline - get_monotonic_time(), 1e-6))
