"""Job statements of releases up to 0.4.0, whose further fields only `legacy.model` reads."""

import msgspec

_FORMER_FIELDS = ("earlier_costs", "earlier_participation", "has_overlap_weight", "has_traced_variances")


def upgrade_statement(content: bytes) -> bytes:
    fields = msgspec.msgpack.decode(content, type=dict[str, msgspec.Raw])
    return msgspec.msgpack.encode({name: value for name, value in fields.items() if name not in _FORMER_FIELDS})
