"""Parallel reading and embedding of items, with a bounded number in memory. See journal/decisions/data-import.md."""

import hashlib
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass
from functools import cache, partial
from itertools import islice
from pathlib import Path
from typing import Final, NamedTuple, TypeAlias

import numpy as np
import psutil
from numpy.typing import NDArray

from padsum.datasets.backbones.backbone import Backbone, BackboneError, embed_images, standardize_rows
from padsum.datasets.backbones.loading import load_matching_backbone
from padsum.datasets.cache import EmbeddingCache
from padsum.datasets.devices import CPU
from padsum.datasets.images import DecodedImage, decode_image, read_image_file, read_patient_id
from padsum.datasets.pixels import ImageError, prepare_pixels, quantize_pixels
from padsum.datasets.source import SourceItem
from padsum.datasets.splits import DIGEST_SIZE
from padsum.datasets.workers import map_until_crash
from padsum.resources import get_available_memory, get_whole_core_count

_BATCH_SIZE: Final = 32
_MIN_ITEMS_PER_WORKER: Final = 64
_WORKER_MARGIN_BYTES: Final = 300 * 2**20  # For one decoded radiograph and a batch of activations.
_MAX_GPU_WORKER_COUNT: Final = 4  # Each has its own copy of the backbone on the GPU.
_CHECK_IMAGE_SIZE: Final = 96


class ReadItem(NamedTuple):
    """`features` is None if they are cached already or were not requested, and `image` if it was not requested."""

    digest: bytes
    patient_id: str
    features: bytes | None = None
    image: bytes | None = None
    pixel_digest: bytes = b""  # That of DecodedImage, if `features` are new.


# A string is the reason why the item is unusable.
ReadResult: TypeAlias = ReadItem | str


@dataclass(frozen=True)
class EmbeddingTarget:
    """`backbone_name` is None for precomputed embeddings. `kept_image_size` requests resized images too."""

    backbone_name: str | None
    backbone_identity: str
    cache_path: Path | None = None
    kept_image_size: int | None = None
    device: str = CPU


class _BatchReader:
    """Embeds the items that the cache lacks. Without a target it only decodes them."""

    def __init__(self, target: EmbeddingTarget | None, backbone: Backbone | None = None) -> None:
        self._target = target
        self._backbone = backbone
        self._cache = (
            EmbeddingCache(target.cache_path, target.backbone_identity) if target and target.cache_path else None
        )

    def read_batch(self, items: list[SourceItem]) -> list[ReadResult]:
        results: list[ReadResult] = []
        inputs: dict[int, tuple[ReadItem, NDArray[np.float32]]] = {}
        for item in items:
            try:
                result, values = self._read_item(item)
            except ImageError as error:
                results.append(str(error))
                continue
            if values is not None:
                inputs[len(results)] = result, values
            results.append(result)
        if self._target and inputs:
            batch = np.stack([values for _, values in inputs.values()])
            backbone = self._get_backbone()
            features = embed_images(backbone, batch) if backbone else standardize_rows(batch)
            for (index, (result, _)), row in zip(inputs.items(), features.astype("<f4"), strict=True):
                results[index] = result._replace(features=row.tobytes())
        return results

    def close(self) -> None:
        if self._cache:
            self._cache.close()

    def _read_item(self, item: SourceItem) -> tuple[ReadItem, NDArray[np.float32] | None]:
        is_file = isinstance(item, Path)
        content = (
            read_image_file(item) if isinstance(item, Path) else f"{item.dtype}{item.shape}".encode() + item.tobytes()
        )
        digest = hashlib.sha256(content).digest()[:DIGEST_SIZE]
        kept_size = self._target.kept_image_size if self._target else None

        @cache
        def decode_item(image_size: int) -> DecodedImage:
            return decode_image(content, image_size) if is_file else _convert_array(np.asarray(item), image_size)

        image = quantize_pixels(decode_item(kept_size).pixels).tobytes() if kept_size else None
        if self._cache and self._cache.has_features(digest):
            return ReadItem(digest, read_patient_id(content) if is_file else "", image=image), None
        backbone = self._get_backbone()
        pixels, patient_id, pixel_digest = decode_item(backbone.image_size if backbone else _CHECK_IMAGE_SIZE)
        return ReadItem(digest, patient_id, image=image, pixel_digest=pixel_digest), pixels

    def _get_backbone(self) -> Backbone | None:
        """Load on first use, so that a worker that finds everything cached loads no model."""
        if self._backbone is None and self._target and self._target.backbone_name:
            identity = self._target.backbone_identity
            self._backbone = load_matching_backbone(self._target.backbone_name, identity, self._target.device)
            if self._backbone.identity != identity:
                raise BackboneError(f"backbone={self._target.backbone_name!r} changed during the import")
        return self._backbone


def choose_worker_count(item_count: int, device: str = CPU) -> int:
    """One worker per core, limited by the work and by memory. A worker is about as large as this process."""
    worker_bytes = psutil.Process().memory_info().rss + _WORKER_MARGIN_BYTES
    memory_limit = get_available_memory() // 2 // worker_bytes
    max_count = get_whole_core_count() if device == CPU else min(get_whole_core_count(), _MAX_GPU_WORKER_COUNT)
    return max(1, min(max_count, item_count // _MIN_ITEMS_PER_WORKER, int(memory_limit)))


def read_items(
    items: Iterable[SourceItem], target: EmbeddingTarget | None, backbone: Backbone | None, worker_count: int
) -> Generator[list[ReadResult], None, None]:
    """Yield batches of results in the order of `items`. `backbone` is the target's, if this process has loaded it."""
    batches = _iterate_batches(items)
    if worker_count == 1:
        with closing(_BatchReader(target, backbone)) as reader:
            yield from map(reader.read_batch, batches)
        return
    read_batch = partial(_read_batch_in_worker, target)
    while unfinished_batches := (yield from map_until_crash(read_batch, batches, worker_count, __name__)):
        # A native decoder can crash on a damaged file. One item at a time shows which one it was.
        retry_batches = deque([item] for batch in unfinished_batches for item in batch)
        while retry_batches:
            remaining = (retry_batches.popleft() for _ in range(len(retry_batches)))
            if (yield from map_until_crash(read_batch, remaining, 1, __name__)):
                yield ["the process that read it crashed or ran out of memory"]


def _iterate_batches(items: Iterable[SourceItem]) -> Iterator[list[SourceItem]]:
    iterator = iter(items)
    while batch := list(islice(iterator, _BATCH_SIZE)):
        yield batch


_get_worker_reader = cache(_BatchReader)


def _read_batch_in_worker(target: EmbeddingTarget | None, items: list[SourceItem]) -> list[ReadResult]:
    return _get_worker_reader(target).read_batch(items)


def _convert_array(array: NDArray[np.generic], image_size: int) -> DecodedImage:
    if array.ndim > 1:
        return DecodedImage(prepare_pixels(array, image_size))
    if not np.isfinite(array).all():
        raise ImageError("the embedding has non-finite values")
    values = array.astype(np.float64)
    if values.min() == values.max():
        raise ImageError("the embedding is constant")
    return DecodedImage((values / np.abs(values).max()).astype(np.float32))
