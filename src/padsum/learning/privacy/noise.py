"""Randomness that no other party can reproduce."""

import math
import secrets
from typing import Final

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

_WORD_SCALE: Final = 2.0**-32
_TAIL_WORD: Final = 1 << 16


class NoiseSource:
    """AES-CTR under `key`, or else a fresh key from the operating system. Use one source for one upload."""

    def __init__(self, key: bytes | None = None) -> None:
        self._encryptor = Cipher(algorithms.AES(key or secrets.token_bytes(32)), modes.CTR(bytes(16))).encryptor()

    def draw_uniform(self, count: int) -> NDArray[np.float32]:
        """Return values in [0, 1)."""
        return (self._draw_words(count) >> 8).astype(np.float32) * np.float32(2.0**-24)

    def draw_normal(self, count: int, deviation: float) -> NDArray[np.float32]:
        """Return Gaussian values by the Box-Muller transform, which unlike NumPy's ziggurat uses SIMD throughout."""
        pair_count = (count + 1) // 2
        words = self._draw_words(pair_count)
        radii = words.astype(np.float32)
        radii += np.float32(0.5)
        if words.min(initial=_TAIL_WORD) < _TAIL_WORD:
            # A second word keeps the relative precision in the tail, which then ends at 9.5 deviations, not at 6.8.
            indexes = np.flatnonzero(words < _TAIL_WORD)
            radii[indexes] = words[indexes] + (self._draw_words(len(indexes)) + 0.5) * _WORD_SCALE
        radii *= np.float32(_WORD_SCALE)
        np.log(radii, out=radii)
        radii *= np.float32(-2)
        np.sqrt(radii, out=radii)
        radii *= np.float32(deviation)
        angles = self._draw_words(pair_count).view(np.int32).astype(np.float32)
        angles *= np.float32(2 * math.pi * _WORD_SCALE)
        pairs = np.empty((2, pair_count), np.float32)
        np.cos(angles, out=pairs[0])
        np.sin(angles, out=pairs[1])
        pairs *= radii
        return pairs.ravel()[:count]

    def _draw_words(self, count: int) -> NDArray[np.uint32]:
        return np.frombuffer(self._encryptor.update(bytes(4 * count)), np.uint32)
