"""When a hospital sends its roster to an aggregator, which adopts it if it is newer and else replies with its own."""

from padsum.protocol.messages import Beacon, RosterOffer
from padsum.protocol.roster import SignedRoster

# An honest leader delivers a roster with its commit, so asking every aggregator at once would only add traffic.
WITHHOLDING_TIMEOUT_S = 10.0
# Servers pass a roster to each other at once. One that still lacks it after this long is cut off from them.
PROPAGATION_TIMEOUT_S = 1.0


class RosterExchange:
    """By route name, it keeps the hospital's and the server's version: when first seen, and when last answered."""

    def __init__(self) -> None:
        self.signed_roster: SignedRoster | None = None
        self._answered_versions: dict[str, tuple[int, int]] = {}
        self._differences: dict[str, tuple[tuple[int, int], float]] = {}

    def handle_connect(self, name: str) -> None:
        self._answered_versions.pop(name, None)

    def answer_beacon(self, name: str, beacon: Beacon, is_accepted: bool, now: float) -> RosterOffer | None:
        """Offer once per connection and pair of versions, because a server refuses a conflicting roster every time."""
        if self.signed_roster is None:
            return None
        own_version = self.signed_roster.roster.version
        if beacon.own_roster_version > own_version:
            version, delay_s = beacon.own_roster_version, WITHHOLDING_TIMEOUT_S
        elif beacon.roster_version is not None and beacon.roster_version < own_version:
            # Without a leader, a server that was restored or down learns of a revocation only from the hospitals.
            # A recovery also relies on getting the roster before the witness.
            is_urgent = beacon.needs_witnesses or not is_accepted
            version, delay_s = beacon.roster_version, 0.0 if is_urgent else PROPAGATION_TIMEOUT_S
        else:
            return None
        versions = own_version, version
        if name not in self._differences or self._differences[name][0] != versions:
            self._differences[name] = versions, now
        if now < self._differences[name][1] + delay_s or self._answered_versions.get(name) == versions:
            return None
        self._answered_versions[name] = versions
        return RosterOffer(self.signed_roster)
