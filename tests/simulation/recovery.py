"""The recovery property: after any faults, saved rounds resume soon and at most of their earlier rate.

A federation first runs without faults, which gives its own period and rate. These federations are larger than those of
the other seeds, so that the planner has a choice of holders and spares, and up to half of their links are dead.
"""

import itertools

from padsum.masking.policy import Policy
from padsum.scheduling.settings import RoundSettings
from tests.simulation.checker import Checker
from tests.simulation.faults import WEIGHTS
from tests.simulation.federation import CHECK_INTERVAL_S, Simulation
from tests.simulation.keys import SHARD_COUNT
from tests.simulation.long_updates import LongContributor, LongModel

# After the last fault, a new round is saved within RESUME_TIMEOUT_S plus RESUME_PERIOD_COUNT earlier periods.
RESUME_TIMEOUT_S = 15.0
RESUME_PERIOD_COUNT = 2
# From then on, MEASURED_ROUND_COUNT earlier periods save at least MIN_RATE_SHARE of the earlier updates.
MIN_RATE_SHARE = 0.7
MEASURED_ROUND_COUNT = 10
WARM_UP_ROUND_COUNT = 5
MAX_BASELINE_S = 600.0
KEY_LIFETIME_S = 60.0
LINK_BYTES_PER_S = 60.0
# These leave a link quarantined or a hospital suspended, on purpose and for minutes.
LASTING_KINDS = ("corrupt_link", "faulty_hospital", "large_updates")


class RecoverySimulation(Simulation):
    def __init__(self, seed, *, fault_kinds=(), is_long=False, is_verbose=False):
        hospital_count = (24, 28, 32)[seed % 3]
        super().__init__(seed, is_long=is_long, is_verbose=is_verbose, hospital_count=hospital_count)
        generator, service = self.generator, self.key_service
        threshold = generator.choice((1, 2, 3))
        self.policy = Policy(threshold, 10 + threshold)
        disks = [machine.disk for machine in self.coordinators]
        self.checker = Checker(self.timeline, threshold, self.policy.min_participants, service.keys, disks)
        self.settings = RoundSettings(interval_s=generator.choice((0.0, 0.0, 5.0)))
        self.model_type, self.contributor_type = LongModel, LongContributor
        links, sigma = list(itertools.combinations(range(hospital_count), 2)), generator.choice((0, 0.4))
        self.dead_share = generator.choice((0, 0.2, 0.4))
        dead_links = generator.sample(links, round(self.dead_share * len(links)))
        rates = {link: LINK_BYTES_PER_S * generator.lognormvariate(0, sigma) for link in links}
        service.rates = self.key_rates = rates | dict.fromkeys(dead_links, 1e-9)
        service.cursors, service.lifetime_s = dict.fromkeys(links, 0.0), KEY_LIFETIME_S
        # The earlier rate is comparable only if a later leader is as near to the hospitals as the first one.
        for machine in self.coordinators:
            machine.latency_s = self.coordinators[0].latency_s
        self._fault_kinds = fault_kinds
        self._period_s = self._updates_per_s = 0.0
        self.faults.inject_site_outage = self._inject_site_outage
        self.faults.inject_key_server_cut = self._inject_key_server_cut

    def _inject_site_outage(self, duration_s):
        for machine in self.generator.sample(self.hospitals, round(0.35 * len(self.hospitals))):
            machine.process.pause(3 + duration_s)

    def _inject_key_server_cut(self, duration_s):
        """Half of the hospitals lose one key server."""
        shard_index, end_time = self.generator.randrange(SHARD_COUNT), self.timeline.now + 10 * duration_s
        for machine in self.generator.sample(self.hospitals, len(self.hospitals) // 2 + 1):
            self.key_service.cut_until[machine.node_id, shard_index] = end_time

    def _run_random_faults(self):
        self._run_rounds(WARM_UP_ROUND_COUNT)
        started_at, update_count = self.timeline.now, self._count_updates()
        self._run_rounds(MEASURED_ROUND_COUNT)
        self._period_s = (self.timeline.now - started_at) / MEASURED_ROUND_COUNT
        self._updates_per_s = (self._count_updates() - update_count) / (self.timeline.now - started_at)
        self.log(f"dead_share={self.dead_share} period_s={self._period_s:.2f} updates_per_s={self._updates_per_s:.1f}")
        general_kinds = [kind for kind in WEIGHTS if kind not in LASTING_KINDS]
        kinds = self._fault_kinds or ("site_outage", "key_server_cut", *self.generator.sample(general_kinds, 3))
        end_time = self.timeline.now + max(8, 3 * self._period_s)
        for _ in range(self.generator.randint(2, 5)):
            at = self.generator.uniform(self.timeline.now, end_time)
            self.timeline.schedule(at, None, self.faults.arm_fault, self.generator.choice(kinds))
        self.run_until_faults_end(end_time + self._period_s)

    def _wait_for_progress(self):
        timeline, checker = self.timeline, self.checker
        pause_end_times = [process.paused_until for process in self.processes if process.is_alive]
        timeline.run_until(max(timeline.now, *pause_end_times, *self.key_service.cut_until.values()))
        repaired_at, timeout_s = timeline.now, RESUME_TIMEOUT_S + RESUME_PERIOD_COUNT * self._period_s
        self.log("ALL FAULTS END")
        while not any(checker.rounds[key].opened_at > repaired_at for key in checker.saved_rounds):
            self._require(timeline.now - repaired_at <= timeout_s, f"no round is saved within {timeout_s:.1f} s")
            timeline.run_until(timeline.now + CHECK_INTERVAL_S)
        resume_s, update_count = timeline.now - repaired_at, self._count_updates()
        timeline.run_until(timeline.now + MEASURED_ROUND_COUNT * self._period_s)
        share = (self._count_updates() - update_count) / (MEASURED_ROUND_COUNT * self._period_s * self._updates_per_s)
        self._require(share >= MIN_RATE_SHARE, f"rounds resume at share={share:.2f} of the earlier rate")
        return self.build_result(resume_s)

    def _run_rounds(self, round_count):
        expected_count = len(self.checker.saved_rounds) + round_count
        while len(self.checker.saved_rounds) < expected_count:
            self._require(self.timeline.now < MAX_BASELINE_S, "rounds stall without any fault")
            self.timeline.run_until(self.timeline.now + CHECK_INTERVAL_S)

    def _count_updates(self):
        return sum(len(self.checker.rounds[round_id].participant_ids) for round_id in self.checker.saved_rounds)

    def _require(self, condition, text):
        if not condition:
            waits = [item.term.leader.wait.reason for item in self.coordinators if item.term and item.term.leader.wait]
            details = f"dead_share={self.dead_share}, period_s={self._period_s:.1f}, leader waits={waits}"
            self.timeline.report_violation("recovery", f"{text}: {details}")
            raise self.timeline.violation
