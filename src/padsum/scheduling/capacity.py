"""Capacity groups: sets of links that share one key rate (journal/decisions/holder-prices.md)."""

import math
from collections.abc import Iterable, Mapping

import msgspec

from padsum.errors import ConfigError
from padsum.formatting import format_ids


class Trunk(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """All links with one end in `side_a` and the other in `side_b` share `bytes_per_s`."""

    side_a: tuple[int, ...]
    side_b: tuple[int, ...]
    bytes_per_s: float

    def __post_init__(self) -> None:
        _check_rate("key.trunk.bytes_per_s", self.bytes_per_s)
        for name, side in (("side_a", self.side_a), ("side_b", self.side_b)):
            if not side or min(side) < 0:
                raise ConfigError(f"key.trunk.{name}={list(side)} is not a list of at least one hospital ID")


class CapacityGroup(msgspec.Struct, frozen=True):
    """The links between `side_a` and `side_b`. Without `side_b`, all links of the one hospital in `side_a`.

    `name` is unique, and identifies the group in stock reports and in messages. Groups may overlap.
    """

    name: str
    bytes_per_s: float
    side_a: frozenset[int]
    side_b: frozenset[int] | None = None

    def contains_link(self, first_id: int, second_id: int) -> bool:
        if self.side_b is None:
            return first_id in self.side_a or second_id in self.side_a
        is_forward = first_id in self.side_a and second_id in self.side_b
        return is_forward or (second_id in self.side_a and first_id in self.side_b)

    @property
    def description(self) -> str:
        if self.side_b is None:
            return f"the {self.name}"
        smaller_side = self.side_a if len(self.side_a) < len(self.side_b) else self.side_b
        return f"{self.name} (to {format_ids('hospital', sorted(smaller_side))})"


class SharedCapacity(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the federation file declares. `site_bytes_per_s` also applies to hospitals that join later."""

    site_bytes_per_s: float | None = None
    trunks: tuple[Trunk, ...] = msgspec.field(name="trunk", default=())

    def __post_init__(self) -> None:
        if self.site_bytes_per_s is not None:
            _check_rate("key.site_bytes_per_s", self.site_bytes_per_s)

    def list_groups(
        self, hospital_ids: Iterable[int], draw_limits: Mapping[int, float] | None = None
    ) -> tuple[CapacityGroup, ...]:
        """Return the sites' groups, then the trunks. `draw_limits` has the sites' own caps, in bytes per second."""
        groups = [
            CapacityGroup(f"{kind} of hospital {hospital_id}", rate, frozenset([hospital_id]))
            for hospital_id in hospital_ids
            for kind, rate in (("device", self.site_bytes_per_s), ("draw limit", (draw_limits or {}).get(hospital_id)))
            if rate is not None
        ]
        for number, trunk in enumerate(self.trunks, 1):
            sides = frozenset(trunk.side_a), frozenset(trunk.side_b)
            groups.append(CapacityGroup(f"trunk {number}", trunk.bytes_per_s, *sides))
        return tuple(groups)


INDEPENDENT_LINKS = SharedCapacity()


def _check_rate(name: str, rate: float) -> None:
    if not 0 < rate < math.inf:
        raise ConfigError(f"{name}={rate} is not a finite number above 0")
