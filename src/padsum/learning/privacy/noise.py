"""Randomness that no other party can reproduce."""

import secrets

import numpy as np
from randomgen import AESCounter  # type: ignore[import-untyped]


def create_secret_generator() -> np.random.Generator:
    """Return AES-CTR under a fresh key from the operating system. Use one generator for one upload."""
    return np.random.Generator(AESCounter(key=secrets.randbits(128)))
