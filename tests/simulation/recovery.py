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
from tests.support.latest_job import get_job_coordinator

# After the last fault, a new round is saved within RESUME_TIMEOUT_S plus RESUME_PERIOD_COUNT earlier periods.
RESUME_TIMEOUT_S = 15.0
RESUME_PERIOD_COUNT = 2
# From then on, `measured_round_count` earlier periods save at least MIN_RATE_SHARE of the earlier updates.
MIN_RATE_SHARE = 0.7
MAX_BASELINE_S = 600.0
KEY_LIFETIME_S = 60.0
LINK_BYTES_PER_S = 60.0
# These leave a link quarantined or a hospital suspended, on purpose and for minutes.
LASTING_KINDS = ("corrupt_link", "faulty_hospital", "large_updates")


class RecoverySimulation(Simulation):
    """`traits` are for subclasses."""

    warm_up_round_count, measured_round_count = 5, 10

    def __init__(self, seed, *, fault_kinds=(), is_long=False, is_verbose=False, **traits):
        hospital_count = self._choose_hospital_count(seed, traits)
        super().__init__(seed, is_long=is_long, is_verbose=is_verbose, hospital_count=hospital_count)
        service = self.key_service
        self.model_type, self.contributor_type = LongModel, LongContributor
        service.rates = self.key_rates = self._configure_federation(traits)
        service.cursors = dict.fromkeys(service.rates, 0.0)
        threshold, min_participants = self.policy.collusion_threshold, self.policy.min_participants
        self.checker = Checker(self.timeline, threshold, min_participants, service.keys, self)
        # The earlier rate is comparable only if a later leader is as near to the hospitals as the first one.
        for machine in self.coordinators:
            machine.latency_s = self.coordinators[0].latency_s
        # Their fault lasts to the end.
        self.failed_hospitals = []
        self._fault_kinds = fault_kinds
        self._period_s = self._updates_per_s = 0.0
        self.faults.inject_site_outage = self._inject_site_outage
        self.faults.inject_key_server_cut = self._inject_key_server_cut

    def _choose_hospital_count(self, seed, traits):
        return (24, 28, 32)[seed % 3]

    def _configure_federation(self, traits):
        """Set the policy, the settings and `description`, and return the rate of each link."""
        generator = self.generator
        threshold = generator.choice((1, 2, 3))
        self.policy = Policy(threshold, 10 + threshold)
        self.settings = RoundSettings(interval_s=generator.choice((0.0, 0.0, 5.0)))
        links, sigma = list(itertools.combinations(range(len(self.hospitals)), 2)), generator.choice((0, 0.4))
        dead_share = generator.choice((0, 0.2, 0.4))
        dead_links = generator.sample(links, round(dead_share * len(links)))
        rates = {link: LINK_BYTES_PER_S * generator.lognormvariate(0, sigma) for link in links}
        self.key_service.lifetime_s, self.description = KEY_LIFETIME_S, f"{dead_share=}"
        return rates | dict.fromkeys(dead_links, 1e-9)

    def _choose_fault_kinds(self):
        general_kinds = [kind for kind in WEIGHTS if kind not in LASTING_KINDS]
        return "site_outage", "key_server_cut", *self.generator.sample(general_kinds, 3)

    def _start_lasting_fault(self):
        pass

    def _inject_site_outage(self, duration_s):
        for machine in self.generator.sample(self.hospitals, round(0.35 * len(self.hospitals))):
            machine.process.pause(3 + duration_s)

    def _inject_key_server_cut(self, duration_s):
        """Half of the hospitals lose one key server."""
        shard_index, end_time = self.generator.randrange(SHARD_COUNT), self.timeline.now + 10 * duration_s
        for machine in self.generator.sample(self.hospitals, len(self.hospitals) // 2 + 1):
            self.key_service.cut_until[machine.node_id, shard_index] = end_time

    def _run_random_faults(self):
        self._run_rounds(self.warm_up_round_count)
        started_at, update_count = self.timeline.now, self._count_updates()
        self._run_rounds(self.measured_round_count)
        self._period_s = (self.timeline.now - started_at) / self.measured_round_count
        self._updates_per_s = (self._count_updates() - update_count) / (self.timeline.now - started_at)
        self.log(f"{self.description} period_s={self._period_s:.2f} updates_per_s={self._updates_per_s:.1f}")
        kinds = self._fault_kinds or self._choose_fault_kinds()
        self._start_lasting_fault()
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
        duration_s = self._run_measurement(self.measured_round_count * self._period_s)
        share = (self._count_updates() - update_count) / (duration_s * self._updates_per_s)
        # A failed hospital sends no update, and leaves the others a holder fewer, so each of theirs needs more key.
        min_share = MIN_RATE_SHARE * (1 - len(self.failed_hospitals) / len(self.hospitals)) ** 2
        self._require(share >= min_share, f"rounds resume at share={share:.2f} of the earlier rate")
        rounds = [checker.rounds[key] for key in checker.saved_rounds if checker.rounds[key].opened_at > repaired_at]
        slow_ids = {item.node_id for item in self.hospitals if item.transfer_s}
        missing_ids = slow_ids.difference(*(item.participant_ids for item in rounds))
        self._require(not missing_ids, f"no round lists the slow hospital_ids={sorted(missing_ids)}")
        return self.build_result(resume_s)

    def _run_measurement(self, duration_s):
        """Return how long the rate has been measured."""
        self.timeline.run_until(self.timeline.now + duration_s)
        return duration_s

    def _run_rounds(self, round_count):
        expected_count = len(self.checker.saved_rounds) + round_count
        while len(self.checker.saved_rounds) < expected_count:
            self._require(
                self.timeline.now < MAX_BASELINE_S + 20 * self.settings.interval_s, "rounds stall without any fault"
            )
            self.timeline.run_until(self.timeline.now + CHECK_INTERVAL_S)

    def _count_updates(self):
        return sum(len(self.checker.rounds[round_id].participant_ids) for round_id in self.checker.saved_rounds)

    def _require(self, condition, text):
        if not condition:
            waits = [
                get_job_coordinator(item.term.leader).wait.reason
                for item in self.coordinators
                if item.term and get_job_coordinator(item.term.leader).wait
            ]
            details = f"{self.description}, period_s={self._period_s:.1f}, leader waits={waits}"
            self.timeline.report_violation("recovery", f"{text}: {details}")
            raise self.timeline.violation
