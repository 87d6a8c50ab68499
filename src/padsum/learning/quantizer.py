"""Noise and rounding: from real values to the integers that a hospital masks, and back from their sum.

docs/training.md proves that the sum of the outputs is private. All arithmetic here is in units of the public step.
"""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.masking.policy import MIN_HONEST_PARTICIPANTS
from padsum.masking.task import IntegerVector

INT8_BOUND: Final = 127
CLIP_SYMBOL_COUNT: Final = 4
# With shared noise, the step is chosen so that each of 10 honest hospitals adds a deviation of 4.5 steps.
_NOMINAL_NOISE_STEPS: Final = 4.5
_MIN_NOISE_STEPS: Final = 3.0  # Less would let the sum depend on the fractional parts of the single values.
_TAIL_DEVIATIONS: Final = 10  # The distance from the clamped values to the bound, which the noise must never cross.
NOMINAL_LIMIT: Final = INT8_BOUND - _TAIL_DEVIATIONS * _NOMINAL_NOISE_STEPS
_MAX_CLIP_SYMBOL: Final = 24  # Within the limit for every policy, which has at least 2 honest participants.
_MAX_CLIPPED_FRACTION: Final = 0.25


def get_min_step(noise_deviation: float) -> float:
    """Return the smallest step for a sum that needs `noise_deviation`, shared between the hospitals."""
    return noise_deviation / math.sqrt(MIN_HONEST_PARTICIPANTS) / _NOMINAL_NOISE_STEPS


@dataclass(frozen=True)
class Quantizer:
    """`noise_deviation` is what every sum must contain, in the units of the values; 0 turns the noise off.

    With `is_noise_shared`, the honest participants supply it together, which needs `bound=127` and
    `step >= get_min_step(noise_deviation)`. Otherwise each hospital adds all of it, and the rest is post-processing.
    With `counts_clipping`, CLIP_SYMBOL_COUNT symbols follow the values.
    """

    step: float
    bound: int
    noise_deviation: float
    is_noise_shared: bool
    counts_clipping: bool

    def quantize(
        self,
        values: NDArray[np.floating],
        honest_count: int,
        generator: np.random.Generator,
        offset: NDArray[np.float32] | None = None,
    ) -> NDArray[np.int8]:
        """Return the noisy integers for `values - offset`. Shared noise allows no `offset`."""
        symbols = np.empty(len(values) + CLIP_SYMBOL_COUNT * self.counts_clipping)
        scaled = symbols[: len(values)]
        np.multiply(values, 1 / self.step, out=scaled)
        noise_steps = self.noise_deviation / self.step
        if self.noise_deviation and self.is_noise_shared:
            noise_steps = max(noise_steps / math.sqrt(honest_count), _MIN_NOISE_STEPS)
            limit = self.bound - _TAIL_DEVIATIONS * noise_steps
            if limit < _MAX_CLIP_SYMBOL or offset is not None:
                raise ValueError(f"shared noise of {noise_steps} steps needs a larger step and no offset")
            self._clamp_values(symbols, len(values), limit)
            noise = generator.standard_normal(len(symbols))
            noise *= noise_steps
            symbols += noise
            np.rint(symbols, out=symbols)
        else:
            if self.noise_deviation:
                scaled += generator.standard_normal(len(values)) * noise_steps
            if offset is not None:
                scaled -= offset / self.step
            self._clamp_values(symbols, len(values), self.bound)
            symbols += generator.random(len(symbols), np.float32)
            np.floor(symbols, out=symbols)
        return np.clip(symbols, -self.bound, self.bound, out=symbols).astype(np.int8)

    def read_clipped_fraction(self, total: IntegerVector, participant_count: int) -> float:
        """Return the share of clamped values: the square of the participants' mean square root of it."""
        mean_symbol = sum(total[-CLIP_SYMBOL_COUNT:].tolist()) / (CLIP_SYMBOL_COUNT * participant_count)
        root = min(max(mean_symbol / min(self.bound, _MAX_CLIP_SYMBOL), 0.0), 1.0)
        return root * root * _MAX_CLIPPED_FRACTION

    def _clamp_values(self, symbols: NDArray[np.float64], value_count: int, limit: float) -> None:
        """Clamp the values to `limit`, and fill in the clip symbols without raising the sensitivity.

        A clamp is firmly non-expansive, so the clamped values and the norm of the excess together move no more than
        the input does. Capping each excess at `ramp` turns that norm into the square root of a count.
        """
        values = symbols[:value_count]
        symbols[value_count:] = 0
        if values.min() >= -limit and values.max() <= limit:
            return
        full_scale = min(self.bound, _MAX_CLIP_SYMBOL)
        ramp = full_scale * math.sqrt(CLIP_SYMBOL_COUNT / (_MAX_CLIPPED_FRACTION * value_count))
        excess = np.clip(np.abs(values) - limit, 0, ramp)
        symbols[value_count:] = min(math.sqrt(excess @ excess / CLIP_SYMBOL_COUNT), full_scale)
        np.clip(values, -limit, limit, out=values)
