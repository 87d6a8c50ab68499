"""Failure detection by bytes instead of messages, which can take minutes."""

from dataclasses import dataclass

# A link without a byte for this long is closed. Large updates extend it (`get_silence_timeout`).
LINK_TIMEOUT_S = 2.0
# A process that adds, encodes or decodes a frame sends nothing meanwhile. This is a low estimate of its speed.
PROCESSING_BYTES_PER_S = 20e6


def get_silence_timeout(base_timeout_s: float, frame_limit_bytes: int) -> float:
    return base_timeout_s + frame_limit_bytes / PROCESSING_BYTES_PER_S


@dataclass(eq=False)
class SilenceMeter:
    """Counts ticks without a byte instead of seconds, so that a pause of this process is not the peer's silence."""

    silence_s: float = 0.0
    _received_bytes: int = -1

    def measure_silence(self, received_bytes: int, tick_s: float) -> float:
        self.silence_s = self.silence_s + tick_s if received_bytes == self._received_bytes else 0.0
        self._received_bytes = received_bytes
        return self.silence_s
