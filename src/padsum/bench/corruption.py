"""Faulty memory at a hospital, for the actions `corrupt_upload` and `corrupt_response`."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from padsum.bench.control import NodeControl
from padsum.protocol.round_messages import Response, Upload

MAX_WRONG_BYTE_COUNT = 8


class Corruptor:
    def __init__(self, get_control: Callable[[], NodeControl], generator: np.random.Generator) -> None:
        self._get_control = get_control
        self._generator = generator

    @property
    def is_active(self) -> bool:
        control = self._get_control()
        return control.corrupt_upload_probability > 0 or control.corrupt_response_probability > 0

    def corrupt_message(self, message: Upload | Response) -> Upload | Response:
        """With the fault's probability, decrement a few bytes. Packed symbols that decrease stay inside the field."""
        control = self._get_control()
        is_upload = isinstance(message, Upload)
        probability = control.corrupt_upload_probability if is_upload else control.corrupt_response_probability
        payload = np.frombuffer(message.payload, np.uint8).copy()
        if not payload.any() or self._generator.random() >= probability:
            return message
        payload[
            self._generator.choice(np.flatnonzero(payload), 1 + self._generator.integers(MAX_WRONG_BYTE_COUNT))
        ] -= 1
        return replace(message, payload=payload.tobytes())
