"""One simulated federation: a period with faults, then a period without them in which everyone must make progress."""

import hashlib
import itertools
import random
from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.masking.policy import Policy
from padsum.protocol.log import JobChanged
from padsum.protocol.roster import Endpoint, Member, Roster, sign_roster
from padsum.protocol.signing import Signer
from padsum.scheduling.settings import RoundSettings
from tests.simulation.checker import Checker, decode_frame
from tests.simulation.durability import DurabilityChecker
from tests.simulation.keys import KeyService
from tests.simulation.learning import Contributor, TinyModel, load_model
from tests.simulation.long_updates import LongContributor, LongModel
from tests.simulation.loop import Timeline
from tests.simulation.machines import AUTHORITY_KEY, AggregatorMachine, CoordinatorMachine, HospitalMachine
from tests.simulation.network import Network
from tests.simulation.patches import patch_product
from tests.simulation.read_faults import READ_FAULT_KINDS, ReadFaults
from tests.simulation.retention import RetentionChecker

PROGRESS_TIMEOUT_S = 45.0
LONG_FAULT_PERIOD_S = 40
CHECK_INTERVAL_S = 0.25
SNAPSHOT_INTERVAL_S = 1.0


@dataclass(frozen=True)
class Result:
    """`trace_digest` covers the time, sender, recipient and bytes of every frame."""

    trace_digest: str
    recovery_time_s: float
    counts: Counter


class Simulation:
    """With `is_long`, faults last LONG_FAULT_PERIOD_S and the daemons poll as often as in a deployment."""

    # Of the first roster. Each `roster_change` commits CLUSTER_VERSION.
    cluster_version = CLUSTER_VERSION

    def __init__(
        self, seed, *, fault_kinds=(), is_long=False, is_verbose=False, hospital_count=None, aggregator_node_count=None
    ):
        generator = self.generator = random.Random(seed)
        self.is_long, self.is_verbose = is_long, is_verbose
        self.timeline = Timeline(generator)
        self.network = Network(self.timeline, self._observe_frame)
        self.processes, self.etcd_clusters, self.etcd_loss_probability = [], [], 0.0
        hospital_count = hospital_count or generator.choice((10, 11, 11, 12, 12, 12, 13, 14))
        threshold = generator.choice((1, 1, 2))
        self.policy = Policy(threshold, generator.choice((10, 10, min(10 + threshold, hospital_count))))
        self.settings = RoundSettings(
            scheme=generator.choice(("striped", "striped", "graph")),
            graph_degree=generator.choice((0, 6)),
            interval_s=generator.choice((0.0, 1.5, 2.0)),
            timeout_s=generator.choice((3.0, 6.0)),
        )
        # Without pacing, the key supply limits the rounds.
        rate, sigma = 600 if self.settings.interval_s else 130, generator.choice((0, 0.3))
        self.model_type, self.contributor_type = TinyModel, Contributor
        if self.settings.scheme == "striped" and generator.random() < 0.4:
            self.model_type, self.contributor_type, rate = LongModel, LongContributor, 2 * rate
        links = itertools.combinations(range(hospital_count), 2)
        rates = {link: rate * max(generator.lognormvariate(0, sigma), 0.7) for link in links}
        if self.settings.scheme == "striped" and generator.random() < 0.25:
            # These links never deliver key.
            rates |= dict.fromkeys(generator.sample(list(rates), generator.randint(1, 6)), 1e-9)
        self.key_rates, self.has_large_updates = rates, False
        self.key_service = KeyService(self.timeline, rates, self.settings.stock_lifetime_s + 3)
        # A DeviceService replaces the key servers.
        self.devices = None
        self.mean_training_time_s = generator.choice((0.01, 0.1))
        self.coordinators = [CoordinatorMachine(self, key) for key in range(generator.choice((3,) * 7 + (5,)))]
        self.hospitals = [HospitalMachine(self, key) for key in range(hospital_count)]
        # Half of the federations send everything through the leader until a fault prevents that.
        drawn_count = random.Random(f"aggregators {seed}").choice((0, 0, 1, 2))
        node_count = drawn_count if aggregator_node_count is None else aggregator_node_count
        self.aggregators = [AggregatorMachine(self, key) for key in range(node_count)]
        self.checker = Checker(self.timeline, threshold, self.policy.min_participants, self.key_service.keys, self)
        self.retention = RetentionChecker(self.timeline, self.checker)
        self.durability = DurabilityChecker(self)
        self.timeline.check_step = self.durability.check_aggregates
        for machine in self.coordinators:
            machine.disk.observe_write = self.observe_replica_write
        self.faults = ReadFaults(self, fault_kinds)
        # These faults take long, so only a tenth of the seeds adds one to its kinds.
        if (drawn := random.Random(f"retention {seed}")).random() < 0.1:
            self.faults.extra_kinds = [drawn.choice(("damaged_blob", "damaged_checkpoint", "missed_prune"))]
        drawn = random.Random(f"reads {seed}")
        self._read_fault_kinds = [drawn.choice(READ_FAULT_KINDS)] if drawn.random() < 0.2 else []
        self.signed_roster = None
        # A round may need a quarantined link, so the progress timeout starts after the last quarantine.
        self.quarantine_end_time = 0.0
        self._trace = hashlib.blake2s()
        self._last_frame = None
        self._forced_generations, self.has_correct_clocks = set(), False

    def get_replica_counts(self):
        """Return each number of replicas of which a commit now needs a majority."""
        return (len(self.coordinators),)

    def observe_replica_write(self, disk, name, old_data, data):
        self.durability.is_due = True
        self.retention.observe_write(disk, name, old_data, data)

    def load_model(self, data):
        return self.model_type(load_model(data).steps)

    async def continue_job(self, leadership, models):
        """The operator continues the job that a forced recovery has ended, as soon as a leader starts."""
        state, model = leadership._witnesses._store.state, self.model_type()
        if state.get_job(model.job_id).status in (None, "stopped"):
            model = history.model if (history := await models.get_history(state, model.job_id)) else model
            body = JobChanged("running", model.digest, model.job_id not in state.jobs, model.job_id)
            await leadership.commit(body, [model.serialize()])

    def observe_generation(self, generation):
        """Only an operator's recovery releases rounds from P3. It leaves the absent replicas with old disks."""
        if generation.basis == "forced" and self.faults.is_loss_accepted and generation not in self._forced_generations:
            self._forced_generations.add(generation)
            self.checker.forget_saved_rounds()
            for machine in self.coordinators:
                if not (machine.is_serving and machine.replica_machine.view.own.incarnation in generation.members):
                    machine.disk.has_lost_writes = True

    def get_wall_time(self):
        return self.timeline.now if self.has_correct_clocks else self.generator.uniform(0, 4e9)

    def log(self, text):
        if self.is_verbose:
            print(f"{self.timeline.now:8.3f} {text}")

    def run(self, run_faults=None):
        """Return a Result or raise ViolationError. `run_faults(simulation)` replaces the random faults."""
        with patch_product(self):
            try:
                self._start_machines()
                (run_faults or type(self)._run_random_faults)(self)
                self.faults.repair_all()
                return self._wait_for_progress()
            finally:
                for process in self.processes:
                    process.is_alive = False
                for process in self.processes:
                    process.unwind()

    def _start_machines(self):
        hospitals, coordinators = (
            tuple(Member(machine.node_id, machine.name, machine.name.encode()) for machine in machines)
            for machines in (self.hospitals, self.coordinators)
        )
        roster = Roster("simulation", 1, hospitals, coordinators, len(hospitals), cluster_version=self.cluster_version)
        endpoints = tuple(Endpoint("aggregator", item.node_id, f"{item.name}:1") for item in self.aggregators)
        self.signed_roster = sign_roster(replace(roster, endpoints=endpoints), Signer(AUTHORITY_KEY))
        self.log(f"{self.policy} {self.settings} hospitals={len(hospitals)} coordinators={len(coordinators)}")
        for machine in self.coordinators + self.aggregators + self.hospitals:
            machine.start()

    def _run_random_faults(self):
        # One seed in twenty is long, so that faults also hit the recovery from earlier ones.
        end_time = LONG_FAULT_PERIOD_S if self.is_long else self.generator.choice((5,) * 12 + (8,) * 7 + (20,))
        self.faults.extra_kinds += self._read_fault_kinds
        self.faults.schedule_faults(self.generator.choice((0.0, 1.5, 1.5, 1.5)), end_time - 1)
        self.run_until_faults_end(end_time)

    def run_until_faults_end(self, end_time):
        while self.timeline.now < max(end_time, self.faults.min_end_time):
            self.timeline.run_until(self.timeline.now + SNAPSHOT_INTERVAL_S)
            for machine in self.coordinators + self.hospitals:
                machine.snapshots.append(dict(machine.disk.files))

    def _wait_for_progress(self):
        timeline, repaired_at = self.timeline, self.timeline.now
        self.log("FAULTS END")
        while problem := self._find_missing_progress(repaired_at):
            # A round from before the repairs may still cause a quarantine. Later ones must not extend the deadline.
            if timeline.now <= repaired_at + PROGRESS_TIMEOUT_S:
                deadline = max(repaired_at, self.quarantine_end_time) + PROGRESS_TIMEOUT_S
            if timeline.now > deadline:
                timeline.report_violation("progress", problem)
                raise timeline.violation
            self.faults.follow_clock_advice()
            timeline.run_until(timeline.now + CHECK_INTERVAL_S)
        return self.build_result(timeline.now - repaired_at)

    def check_final_state(self, leader):
        self.checker.check_final_models({job_id: job.model.steps for job_id, job in leader.jobs.items()})

    def build_result(self, recovery_time_s):
        timeline, checker = self.timeline, self.checker
        [leader] = [machine.term.leader for machine in self.coordinators if machine.term]
        self.check_final_state(leader)
        if timeline.violation is not None:
            raise timeline.violation
        counts = Counter(
            virtual_seconds=round(timeline.now),
            jobs=len({round_.job_id for round_ in checker.rounds.values()}),
            opened_rounds=len(checker.rounds),
            saved_rounds=len(checker.saved_rounds),
            forgotten_rounds=checker.forgotten_round_count,
            deleted_blobs=self.retention.deleted_count,
            narrow_rounds=sum("width" in round_.plan["task"] for round_ in checker.rounds.values()),
            generations=len(self.etcd_clusters),
            forced_recoveries=leader.state.recovery_term > 0,
        )
        return Result(self._trace.hexdigest(), recovery_time_s, counts + self.faults.counts)

    def _find_missing_progress(self, repaired_at):
        states = Counter(machine.replica_state for machine in self.coordinators)
        leaders = [machine.term.leader for machine in self.coordinators if machine.term]
        if states != {"leader": 1, "follower": len(self.coordinators) - 1} or len(leaders) != 1:
            return f"replica states={dict(states)}, leader_count={len(leaders)}"
        if idle_ids := self._find_idle_ids(leaders[0], repaired_at):
            waits = {job_id: job.wait.reason for job_id, job in leaders[0].jobs.items() if job.wait}
            return f"leader waits={leaders[0].storage_problem or waits}, no progress at hospital_ids={idle_ids}"
        return None

    def _find_idle_ids(self, leader, repaired_at, job_id=None):
        """Every member must show a round opened after the repairs and, unless faulty, be listed in one.

        Without `job_id`, a round of any job counts.
        """
        checker, cohort = self.checker, self.checker.cohorts.get(job_id)
        rounds = {key: checker.rounds[key] for key in checker.saved_rounds}
        rounds = {
            key: item for key, item in rounds.items() if item.opened_at > repaired_at and job_id in (None, item.job_id)
        }
        listed_ids = {key for round_ in rounds.values() for key in round_.participant_ids}
        return [
            machine.node_id
            for machine in self.hospitals
            if cohort is None or machine.node_id in cohort.member_ids
            if machine.node_id not in listed_ids | self.network.faulty_ids
            or checker.get_shown_round_id(machine, job_id) < min(rounds, default=0)
        ]

    def _observe_frame(self, sender, recipient, frame):
        self._trace.update(f"{self.timeline.now} {sender.machine.name} {recipient.machine.name}".encode() + frame)
        if frame is self._last_frame:
            if recipient.machine.role == "hospital" and self.checker.cohorts:
                self.checker.observe_recipient(recipient, decode_frame(frame))
            return
        self._last_frame = frame
        if "hospital" not in (sender.machine.role, recipient.machine.role):
            for trigger in ("Append", "GetPartialSum"):
                if trigger.encode() in frame[:24]:
                    self.faults.handle_trigger(trigger, sender)
        else:
            message = decode_frame(frame)
            if recipient.machine.role == "hospital":
                self.checker.observe_recipient(recipient, message)
            self.checker.observe_message(sender, recipient, message)
            self.faults.handle_trigger(message["type"], sender)
