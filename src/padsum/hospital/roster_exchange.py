"""When a hospital sends its roster to an aggregator, which adopts it if it is newer and else replies with its own."""

from padsum.protocol.messages import Beacon, RosterOffer
from padsum.protocol.roster import SignedRoster

# An honest leader delivers a roster with its commit, so asking every aggregator at once would only add traffic.
WITHHOLDING_TIMEOUT_S = 10.0


class RosterExchange:
    """Both dictionaries are by route name, and describe the current connection."""

    def __init__(self) -> None:
        self.signed_roster: SignedRoster | None = None
        self._answered_versions: dict[str, int] = {}
        self._outdated_since: dict[str, float] = {}

    def handle_connect(self, name: str) -> None:
        self._answered_versions.pop(name, None)

    def answer_beacon(self, name: str, beacon: Beacon, is_welcomed: bool, now: float) -> RosterOffer | None:
        """Offer once per connection and version, because a server refuses a conflicting roster every time."""
        if self.signed_roster is None:
            return None
        own_version, version = self.signed_roster.roster.version, beacon.roster_version
        if beacon.own_roster_version > own_version:
            version = beacon.own_roster_version
            is_due = now >= self._outdated_since.setdefault(name, now) + WITHHOLDING_TIMEOUT_S
        else:
            self._outdated_since.pop(name, None)
            # Without a leader, a server that was restored or down learns of a revocation only from the hospitals.
            is_due = not is_welcomed and version is not None and version < own_version
        if not is_due or version is None or version == self._answered_versions.get(name):
            return None
        self._answered_versions[name] = version
        return RosterOffer(self.signed_roster)
