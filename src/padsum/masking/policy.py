"""The privacy policy."""

from typing import Literal

import msgspec

from padsum.errors import ConfigError

MIN_HONEST_PARTICIPANTS = 10
MAX_DEFAULT_COLLUSION_THRESHOLD = 8

SchemeName = Literal["striped", "graph"]


class Policy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each hospital enforces its own copy. Neither value depends on the key supply."""

    collusion_threshold: int
    min_participants: int

    def __post_init__(self) -> None:
        if self.collusion_threshold < 1:
            raise ConfigError(f"policy.collusion_threshold={self.collusion_threshold} is below 1")
        lower_bound = max(MIN_HONEST_PARTICIPANTS, self.collusion_threshold + 2)
        if self.min_participants < lower_bound:
            raise ConfigError(
                f"policy.min_participants={self.min_participants} is below {lower_bound}, "
                f"the larger of {MIN_HONEST_PARTICIPANTS} and collusion_threshold + 2"
            )

    @property
    def min_honest_participants(self) -> int:
        return self.min_participants - self.collusion_threshold

    def find_shortfall(self, required: "Policy") -> str | None:
        """Return why a hospital with the policy `required` refuses a plan with this one, or None."""
        for name in self.__struct_fields__:
            if getattr(self, name) < getattr(required, name):
                return f"the plan's {name}={getattr(self, name)} is below this hospital's {getattr(required, name)}"
        return None


def create_policy(
    hospital_count: int, collusion_threshold: int | None = None, min_participants: int | None = None
) -> Policy:
    """Return the policy of a federation of `hospital_count` hospitals, with defaults for the omitted values."""
    if collusion_threshold is None:
        collusion_threshold = min(max(hospital_count // 10, 1), MAX_DEFAULT_COLLUSION_THRESHOLD)
    if min_participants is None:
        min_participants = MIN_HONEST_PARTICIPANTS + collusion_threshold
    policy = Policy(collusion_threshold, min_participants)
    if min_participants > hospital_count:
        raise ConfigError(f"policy.min_participants={min_participants} exceeds the hospital count, {hospital_count}")
    return policy
