"""The bodies of log entries without a `format_version`, which releases up to 0.4.0 have written."""

from typing import Any

import msgspec

from padsum.legacy.roster import upgrade_envelope

# Their leaders could open this many IDs beyond the last one in the log.
IMPLICIT_RESERVATION_COUNT = 3

_decode_fields = msgspec.msgpack.Decoder(dict[str, msgspec.Raw]).decode


def upgrade_body(data: msgspec.Raw) -> bytes:
    """Return the body in the current encoding. The entry keeps `data`, which its hash and its signature cover."""
    fields: dict[str, Any] = _decode_fields(data)
    match msgspec.msgpack.decode(fields.get("type", b"")):
        case "RoundsReserved":
            fields.setdefault("count", IMPLICIT_RESERVATION_COUNT)
        case "RoundOpened":
            # Release 0.1.0 committed each plan by itself.
            round_id = _decode_fields(fields.get("plan", b"")).get("round_id")
            fields = {"type": "RoundsReserved", "first_round_id": round_id, "count": 1}
        case "RosterChanged":
            fields["signed_roster"] = upgrade_envelope(msgspec.msgpack.decode(fields.get("signed_roster", b"")))
        case "RoundClosed" if "plan" in fields:
            # No process has these nonces any more. Releases up to 0.2.0 listed them all.
            plan = {name: value for name, value in _decode_fields(fields["plan"]).items() if name != "boot_nonces"}
            fields["plan"] = {"nonce_root": b""} | plan
    return msgspec.msgpack.encode(fields)
