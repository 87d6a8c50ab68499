"""Reads the arrays of an `.npz` archive, without pickle."""

import math
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import DataError

_MAX_LOADED_BYTES: Final = 2**31  # For arrays that are read whole; images and embeddings are streamed.


@dataclass(frozen=True)
class Member:
    """An open array of the archive, positioned after its header."""

    file: IO[bytes]
    shape: tuple[int, ...]
    is_fortran_order: bool
    dtype: np.dtype[Any]

    def read_array(self, shape: tuple[int, ...]) -> NDArray[Any]:
        byte_count = math.prod(shape) * self.dtype.itemsize
        if byte_count > _MAX_LOADED_BYTES:
            raise ValueError(f"reading it needs {byte_count} bytes; the limit is {_MAX_LOADED_BYTES}")
        array = np.frombuffer(self.file.read(byte_count), self.dtype)
        return array.reshape(shape, order="F" if self.is_fortran_order else "C")


@contextmanager
def open_member(path: Path, key: str) -> Iterator[Member]:
    try:
        with zipfile.ZipFile(path) as archive, archive.open(f"{key}.npy") as file:
            if np.lib.format.read_magic(file) == (1, 0):
                member = Member(file, *np.lib.format.read_array_header_1_0(file))
            else:
                member = Member(file, *np.lib.format.read_array_header_2_0(file))
            if member.dtype.hasobject:
                raise ValueError("it holds pickled objects; save it as an array of numbers or strings")
            yield member
    except KeyError:
        raise DataError(f"{path} has no array {key}") from None
    except (ValueError, EOFError, zipfile.BadZipFile, zlib.error) as error:
        raise DataError(f"cannot read {key} in {path}: {error}") from error


def read_array(path: Path, key: str) -> NDArray[Any]:
    """Return bytes as text, from UTF-8 or else Latin-1."""
    with open_member(path, key) as member:
        array = member.read_array(member.shape)
    if array.dtype.kind != "S" or not array.size:
        return array
    try:
        return np.char.decode(array, "utf-8")
    except UnicodeDecodeError:
        return np.char.decode(array, "latin-1")


def read_rows(path: Path, key: str, row_count: int) -> NDArray[Any]:
    array = read_array(path, key)
    if array.ndim not in (1, 2) or len(array) != row_count or 0 in array.shape[1:]:
        raise DataError(f"{key} in {path} has shape {array.shape}; expected ({row_count},) or ({row_count}, columns)")
    return array[:, None] if array.ndim == 1 else array
