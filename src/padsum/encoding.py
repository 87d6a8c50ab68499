"""MessagePack for values that may be large (journal/bugs/encoder-crashes-without-memory.md)."""

import msgspec

_encoder = msgspec.msgpack.Encoder()


def encode_to_buffer(value: object) -> bytearray:
    """Raise MemoryError where `msgspec.msgpack.encode` would end the process with a segmentation fault."""
    _encoder.encode_into(value, buffer := bytearray())
    return buffer
