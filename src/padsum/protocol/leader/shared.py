"""What all jobs of one term share."""

from collections import ChainMap
from collections.abc import Mapping
from dataclasses import dataclass, field

from padsum.masking.policy import Policy
from padsum.protocol.costs import JobCosts
from padsum.protocol.deadlines import DeadlineQueue
from padsum.protocol.leader.effects import Effect
from padsum.protocol.leader.health import HospitalHealth
from padsum.protocol.leader.rounds import LeaderRound
from padsum.protocol.leader.senders import SenderTracker
from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.leader.traffic import Traffic
from padsum.protocol.leader.witnesses import HeadAnnouncer
from padsum.protocol.log import LogState
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import StockTable


@dataclass(frozen=True)
class SharedState:
    term: int
    policy: Policy
    settings: RoundSettings
    checkpoint_period: int
    sessions: Sessions
    traffic: Traffic
    stock: StockTable
    health: HospitalHealth
    heads: HeadAnnouncer
    # By round ID: the active rounds of all jobs, oldest first, and the job of each round that still takes messages.
    rounds: dict[int, LeaderRound] = field(default_factory=dict)
    round_job_ids: dict[int, str] = field(default_factory=dict)
    # The effects of the rounds' calculation queues and of the jobs' boundaries, until the next poll.
    deferred_effects: list[Effect] = field(default_factory=list)
    # When each job needs its next poll.
    job_deadlines: DeadlineQueue[str] = field(default_factory=DeadlineQueue)
    # Those of all CostsArchived entries, by job ID.
    archived_costs: dict[str, JobCosts] = field(default_factory=dict)
    senders: SenderTracker = field(default_factory=SenderTracker)

    def get_all_costs(self, state: LogState) -> Mapping[str, JobCosts]:
        return ChainMap(state.privacy_costs.jobs, self.archived_costs)
