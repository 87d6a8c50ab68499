"""Noise and rounding: from real values to the integers that a hospital masks, and back from their sum.

docs/privacy-proofs.md proves that the sum of the outputs is private. All arithmetic is in units of the public step.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.errors import PadsumError
from padsum.learning.privacy.noise import NoiseSource
from padsum.masking.task import IntegerVector

INT8_BOUND: Final = 127
CLIP_SYMBOL_COUNT: Final = 4
# The distance from the clamped values to the bound, which the shared noise must never cross.
TAIL_DEVIATIONS: Final = 35
# The bound on the relative difference between a sum's distribution and one that depends only on the sum of the values.
ALIASING_ERROR: Final = 2.0**-60
_MAX_CLIP_SYMBOL: Final = 24  # Within the limit for every policy, which has at least 2 honest participants.
_MAX_CLIPPED_FRACTION: Final = 0.25
_NORM_TOLERANCE: Final = 1e-4
_CHUNK_LENGTH: Final = 30_000  # Temporary arrays stay in the cache, and below the allocator's mmap threshold.


def iterate_chunks(length: int) -> Iterator[slice]:
    return (slice(start, min(start + _CHUNK_LENGTH, length)) for start in range(0, length, _CHUNK_LENGTH))


def get_min_noise_steps(honest_count: int) -> float:
    """Return the least deviation of one hospital's noise at which a sum hides the values' fractional parts.

    The aliasing error is below `4 * honest_count * exp(-2 * pi**2 * steps**2 * (1 - 1 / honest_count))`. Rounding up
    makes the result independent of the last bits of the logarithm.
    """
    variance = math.log(4 * honest_count / ALIASING_ERROR) / (2 * math.pi * math.pi * (1 - 1 / honest_count))
    return math.ceil(100 * math.sqrt(variance)) / 100


def get_shared_step(noise_deviation: float, honest_count: int) -> float:
    """Return the coarsest step at which `honest_count` hospitals together add no more than `noise_deviation`."""
    return noise_deviation / math.sqrt(honest_count) / get_min_noise_steps(honest_count)


@dataclass(frozen=True)
class Quantizer:
    """`noise_deviation` is what every sum must contain, in the units of the values; 0 turns the noise off.

    `sharing_count` honest participants supply it together, which needs `bound=127`. With `sharing_count=1`, each
    hospital adds all of it, and the rest is post-processing. With `counts_clipping`, CLIP_SYMBOL_COUNT symbols follow
    the values: one for the clamped fraction, then zeros. With `counts_clipped_updates`, the last one instead says
    whether `values` has norm 1.
    """

    step: float
    bound: int
    noise_deviation: float
    sharing_count: int
    counts_clipping: bool
    counts_clipped_updates: bool = False

    @property
    def is_noise_shared(self) -> bool:
        return self.noise_deviation > 0 and self.sharing_count > 1

    @property
    def noise_steps(self) -> float:
        """The deviation of one hospital's noise."""
        share = self.noise_deviation / self.step / math.sqrt(self.sharing_count)
        return max(share, get_min_noise_steps(self.sharing_count)) if self.is_noise_shared else share

    @property
    def limit(self) -> float:
        """The magnitude to which values are clamped."""
        return self.bound - TAIL_DEVIATIONS * self.noise_steps * self.is_noise_shared

    def check_step(self) -> None:
        if self.is_noise_shared and self.limit < _MAX_CLIP_SYMBOL:
            raise PadsumError(f"step={self.step:g} is too small for shared noise of {self.noise_steps:.3g} steps")

    def get_sum_deviation(self, participant_count: int) -> float:
        """Return the deviation of the noise and the rounding error in a sum."""
        return math.sqrt(participant_count * (self.noise_steps * self.noise_steps + 1 / 12))

    def quantize(
        self,
        values: NDArray[np.floating],
        source: NoiseSource,
        weight: float = 1.0,
        offset: NDArray[np.float32] | None = None,
    ) -> NDArray[np.int8]:
        """Return the noisy integers for `weight * values - offset`. Shared noise allows no `offset`."""
        self.check_step()
        if self.is_noise_shared and offset is not None:
            raise ValueError("shared noise allows no offset")
        noise_steps, limit = self.noise_steps, self.limit
        symbols = np.zeros(len(values) + CLIP_SYMBOL_COUNT * self.counts_clipping, np.int8)
        squared_excess = 0.0
        for chunk in iterate_chunks(len(values)):
            scaled = np.multiply(values[chunk], weight / self.step, dtype=np.float32)
            if noise_steps and not self.is_noise_shared:
                scaled += source.draw_normal(len(scaled), noise_steps)
            if offset is not None:
                scaled -= offset[chunk] / np.float32(self.step)
            squared_excess += self._clamp_values(scaled, limit, len(values))
            symbols[chunk] = self._round_values(scaled, noise_steps, source)
        if self.counts_clipping:
            level = np.full(1, min(math.sqrt(squared_excess), self._full_scale), np.float32)
            symbols[len(values)] = self._round_values(level, noise_steps, source)[0]
        if self.counts_clipped_updates:
            symbols[-1] = np.einsum("i,i", values, values, dtype=np.float64) > 1 - _NORM_TOLERANCE
        return symbols

    def read_clipped_fraction(self, total: IntegerVector, participant_count: int) -> float:
        """Return the share of clamped values: the square of the participants' mean square root of it."""
        mean_symbol = self._get_clip_symbols(total)[0] / participant_count
        root = min(max(mean_symbol / self._full_scale, 0.0), 1.0)
        return root * root * _MAX_CLIPPED_FRACTION

    def has_wrong_check_symbols(self, total: IntegerVector) -> bool:
        """Return whether a sum is nonzero where every upload is 0. That exposes garbage within the honest norm too."""
        return self.counts_clipping and any(self._get_clip_symbols(total)[1:])

    def _get_clip_symbols(self, total: IntegerVector) -> list[int]:
        symbols: list[int] = total[-CLIP_SYMBOL_COUNT : len(total) - self.counts_clipped_updates].tolist()
        return symbols

    @property
    def _full_scale(self) -> int:
        return min(self.bound, _MAX_CLIP_SYMBOL)

    def _clamp_values(self, values: NDArray[np.float32], limit: float, value_count: int) -> float:
        """Clamp `values` to `limit` in place, and return the squared norm of the excess for the clip symbols.

        A clamp is firmly non-expansive, so the clamped values and the norm of the excess together move no more than
        the input does. Capping each excess at `ramp` turns that norm into the square root of a count.
        """
        if values.min() >= -limit and values.max() <= limit:
            return 0.0
        ramp = self._full_scale / math.sqrt(_MAX_CLIPPED_FRACTION * value_count)
        excess = np.clip(np.abs(values) - limit, 0, ramp)
        np.clip(values, -limit, limit, out=values)
        return float(excess @ excess)

    def _round_values(
        self, values: NDArray[np.float32], noise_steps: float, source: NoiseSource
    ) -> NDArray[np.float32]:
        if self.is_noise_shared:
            values += source.draw_normal(len(values), noise_steps)
            np.rint(values, out=values)
        else:
            values += source.draw_uniform(len(values))
            np.floor(values, out=values)
        return np.clip(values, -self.bound, self.bound, out=values)
