"""The round settings."""

import math

import msgspec

from padsum.errors import ConfigError
from padsum.masking.policy import SchemeName

MAX_ROUND_TIMEOUT_S = 600
MAX_AGGREGATOR_COUNT = 64
MAX_ACTIVE_JOB_COUNT = 960
# What cannot be done now, and has no event to wait for, is tried again after at most this long.
MAX_RETRY_S = 0.5
# A leader assigns round IDs no faster. Forced recoveries and the hospitals' replay windows rely on that.
MAX_IDS_PER_S = 100
# Per job.
MAX_ACTIVE_ROUND_COUNT = 3
# Per holder: the pads of all rounds together whose vector length it cannot compare with a model.
MAX_UNVERIFIED_PAD_BYTES = 2**30
# Key counts as stock if it outlives this multiple of the plan's timeout. The margin covers the age of a stock report.
STOCK_LIFETIME_FACTOR = 1.2


class RoundSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How the leader runs rounds.

    `timeout_s` covers a round and a failover on fast lines. The leader raises it for paced rounds and slow uploads.
    All drawn key must outlive the plan's timeout.
    """

    scheme: SchemeName = "striped"
    # 0 is the complete graph. A sparse graph costs less key, but still loses a round to one late dropout, so
    # `graph` is for comparisons only (journal/decisions/key-cost.md).
    graph_degree: int = 0
    interval_s: float = 180.0
    timeout_s: float = 25.0
    # 1 turns overlap off (journal/decisions/overlapping-rounds.md).
    max_active_rounds: int = MAX_ACTIVE_ROUND_COUNT
    # The aggregators that hospitals are spread over. 0 prefers the leader, and None decides by the load.
    aggregator_count: int | None = None
    # Further jobs are queued.
    max_active_jobs: int = 128

    def __post_init__(self) -> None:
        if self.graph_degree < 0:
            raise ConfigError(f"rounds.graph_degree={self.graph_degree} is negative")
        if not 0 <= self.interval_s < math.inf:
            raise ConfigError(f"rounds.interval_s={self.interval_s} is not a finite number of at least 0")
        if not 1 <= self.timeout_s <= MAX_ROUND_TIMEOUT_S:
            raise ConfigError(f"rounds.timeout_s={self.timeout_s} is not between 1 and {MAX_ROUND_TIMEOUT_S}")
        if not 0 <= (self.aggregator_count or 0) <= MAX_AGGREGATOR_COUNT:
            raise ConfigError(
                f"rounds.aggregator_count={self.aggregator_count} is not between 0 and {MAX_AGGREGATOR_COUNT}"
            )
        if not 1 <= self.max_active_jobs <= MAX_ACTIVE_JOB_COUNT:
            raise ConfigError(
                f"rounds.max_active_jobs={self.max_active_jobs} is not between 1 and {MAX_ACTIVE_JOB_COUNT}"
            )
        if not 1 <= self.max_active_rounds <= MAX_ACTIVE_ROUND_COUNT:
            raise ConfigError(
                f"rounds.max_active_rounds={self.max_active_rounds} is not between 1 and {MAX_ACTIVE_ROUND_COUNT}"
            )

    @property
    def straggler_timeout_s(self) -> float:
        """How long paced rounds wait for slow or failed sites, since their time is free and their key is not."""
        return min(self.interval_s / 10, self.timeout_s / 4)

    @property
    def stock_lifetime_s(self) -> float:
        """The remaining lifetime above which key counts as stock for a plan with `timeout_s`."""
        return self.timeout_s * STOCK_LIFETIME_FACTOR
