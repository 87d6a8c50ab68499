"""Parallel reading and embedding of items, with a bounded number in memory."""

import hashlib
import os
from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from padsum.learning.backbones.backbone import Backbone, embed_images, standardize_rows
from padsum.learning.datasets.cache import EmbeddingCache
from padsum.learning.datasets.images import DecodedImage, ImageError, decode_image, prepare_pixels, read_image_file
from padsum.learning.datasets.source import SourceItem
from padsum.learning.datasets.splits import DIGEST_SIZE, hash_patient_id

_BATCH_SIZE: Final = 16
_CHECK_IMAGE_SIZE: Final = 96
_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


@dataclass(frozen=True, slots=True)
class ReadItem:
    digest: bytes
    patient_digest: bytes
    was_cached: bool


def map_batches(
    function: Callable[[list[_Item]], list[_Result]], items: Iterable[_Item], thread_count: int | None
) -> Generator[_Result, None, None]:
    """Yield one result per item, in order. `thread_count` defaults to the cores that the process may use."""
    thread_count = thread_count or len(os.sched_getaffinity(0))
    iterator = iter(items)
    pending: deque[Future[list[_Result]]] = deque()
    executor = ThreadPoolExecutor(thread_count)
    try:
        while batch := list(islice(iterator, _BATCH_SIZE)):
            pending.append(executor.submit(function, batch))
            if len(pending) > 2 * thread_count:
                yield from pending.popleft().result()
        while pending:
            yield from pending.popleft().result()
    finally:
        executor.shutdown(cancel_futures=True)


def read_batch(
    items: list[SourceItem], backbone: Backbone | None, cache: EmbeddingCache | None
) -> list[ReadItem | ImageError]:
    """Decode the items that `cache` lacks and add their features to it. Without `cache`, only decode."""
    image_size = backbone.image_size if backbone else _CHECK_IMAGE_SIZE
    results: list[ReadItem | ImageError] = []
    inputs: dict[bytes, NDArray[np.float32]] = {}
    patient_digests: dict[bytes, bytes] = {}
    for item in items:
        try:
            content = read_image_file(item) if isinstance(item, Path) else f"{item.dtype}{item.shape}".encode()
            digest = hashlib.sha256(content if isinstance(item, Path) else content + item.tobytes()).digest()
            digest = digest[:DIGEST_SIZE]
            if cache and (cached := cache.find_patient_digests([digest])):
                results.append(ReadItem(digest, cached[digest], was_cached=True))
                continue
            decoded = decode_image(content, image_size) if isinstance(item, Path) else _convert_array(item, image_size)
        except ImageError as error:
            results.append(ImageError(str(error)))  # A new object: the traceback would keep the file's bytes alive.
            continue
        inputs[digest], patient_digests[digest] = decoded.pixels, hash_patient_id(decoded.patient_id)
        results.append(ReadItem(digest, patient_digests[digest], was_cached=False))
    if cache and inputs:
        batch = np.stack(list(inputs.values()))
        cache.add_features(patient_digests, embed_images(backbone, batch) if backbone else standardize_rows(batch))
    return results


def _convert_array(array: NDArray[np.generic], image_size: int) -> DecodedImage:
    if array.ndim > 1:
        return DecodedImage(prepare_pixels(array, image_size))
    if not np.isfinite(array).all():
        raise ImageError("the embedding has non-finite values")
    values = array.astype(np.float64)
    if values.min() == values.max():
        raise ImageError("the embedding is constant")
    return DecodedImage((values / np.abs(values).max()).astype(np.float32))
