"""Seeded generation of well-typed messages with extreme values, and of damaged encodings."""

import math
import random

from msgspec import inspect, msgpack

from padsum.protocol.roster import ROSTER_FORMAT_VERSION, RosterStatement, SignedRoster

EXTREME_INTEGERS = (-(2**63), -1, 0, 1, 2, 3, 11, 12, 255, 65535, 65536, 2**31, 2**63 - 1, 2**64 - 1)
EXTREME_FLOATS = (-math.inf, -1.0, 0.0, 5e-324, 0.5, 30.0, 1e308, math.inf, math.nan)
EXTREME_STRINGS = ("", "a", "\0\n", "%s{}<b>", "\U0001f600" * 100)
BYTE_LENGTHS = (0, 1, 15, 16, 32, 44, 64, 176, 1000)
MAX_DEPTH = 8


class Fuzzer:
    """`hints` maps a field name to a plausible value, which lets a message pass the receiver's first checks."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.hints = {}
        self._type_infos = {}

    def generate_value(self, value_type):
        """Return built-in objects that encode as `value_type`. They may break its constraints."""
        if value_type not in self._type_infos:
            self._type_infos[value_type] = inspect.type_info(value_type)
        return self._generate(self._type_infos[value_type], 0)

    def damage_bytes(self, data):
        """Replace, delete, insert or repeat a few bytes, or truncate."""
        start = self.random.randint(0, len(data))
        end = self.random.choice((start, start + 1, start + 4, len(data)))
        replacement = self.random.choice((b"", b"\xff" * 4, b"\x91" * 5000, self.random.randbytes(end - start)))
        return data[:start] + replacement + data[end:]

    def _generate(self, info, depth):
        choose, item_count = self.random.choice, self.random.choice((0, 1, 2, 11)) if depth < MAX_DEPTH / 2 else 0
        match info:
            case inspect.UnionType() if depth < MAX_DEPTH:
                return self._generate(choose(info.types), depth + 1)
            case inspect.StructType() if info.cls is SignedRoster:
                # With random bytes as its content, no roster would pass the decoder.
                statement = self.generate_value(RosterStatement) | {"format_version": ROSTER_FORMAT_VERSION}
                return self._generate_struct(info, depth) | {"content": msgpack.encode(statement)}
            case inspect.StructType():
                return self._generate_struct(info, depth)
            case inspect.IntType():
                return choose(EXTREME_INTEGERS)
            case inspect.FloatType():
                return choose(EXTREME_FLOATS)
            case inspect.StrType() | inspect.UUIDType():
                return choose((*EXTREME_STRINGS, self.random.randbytes(16).hex()))
            case inspect.BytesType():
                return self.random.randbytes(info.max_length or choose(BYTE_LENGTHS))
            case inspect.BoolType():
                return choose((False, True))
            case inspect.LiteralType():
                return choose(info.values)
            case inspect.CollectionType():
                return [self._generate(info.item_type, depth + 1) for _ in range(item_count)]
            case inspect.TupleType():
                return [self._generate(item_type, depth + 1) for item_type in info.item_types]
            case inspect.DictType():
                keys = [self._generate(info.key_type, depth + 1) for _ in range(item_count)]
                return {key: self._generate(info.value_type, depth + 1) for key in keys}
            case inspect.AnyType():
                return choose((None, [], {}, *EXTREME_INTEGERS, *EXTREME_FLOATS, *EXTREME_STRINGS))
        return None

    def _generate_struct(self, info, depth):
        fields = {} if info.tag is None else {info.tag_field: info.tag}
        for field in info.fields:
            has_hint = field.name in self.hints and self.random.random() < 0.8
            fields[field.encode_name] = self.hints[field.name] if has_hint else self._generate(field.type, depth + 1)
        return list(fields.values()) if info.array_like else fields
