"""The noise of one upload, as a keyed hash of everything that it is added to (journal/bugs/memory-snapshots.md).

Two runs from one snapshot of a hospital's memory may mask with the same pads. With equal inputs they then send equal
bytes. With any other input their noise is independent, since the same noise on other values would reveal those.
"""

import hmac
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.quantizer import Quantizer


@dataclass(frozen=True)
class UploadNoise:
    """`secret` is random, and as old as the update. Without a `plan_hash`, as in a simulation, all noise is fresh."""

    secret: bytes = field(repr=False)
    plan_hash: bytes

    def create_source(self, description: str, *arrays: NDArray[np.floating]) -> NoiseSource:
        """`description` must name the source's use, and each of its parameters other than `arrays`."""
        if not self.plan_hash:
            return NoiseSource()
        header = repr((self.plan_hash, description, [(array.dtype.str, array.shape) for array in arrays]))
        mac = hmac.new(self.secret, header.encode() + b"\0", "sha256")
        for array in arrays:
            mac.update(np.ascontiguousarray(array).data)
        return NoiseSource(mac.digest())

    def quantize_values(
        self,
        quantizer: Quantizer,
        values: NDArray[np.floating],
        weight: float = 1.0,
        offset: NDArray[np.float32] | None = None,
    ) -> NDArray[np.int8]:
        source = self.create_source(f"{quantizer!r} {weight=}", values, *(() if offset is None else (offset,)))
        return quantizer.quantize(values, source, weight, offset)
