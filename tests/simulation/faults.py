"""Draws and injects faults. Each `inject_*` method gets a duration, and registers what ends the fault."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from unittest import mock

from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.coordinator.maintenance_requests import HandOverLeadership, PruneAggregates
from padsum.coordinator.requests import ChangeRoster
from padsum.errors import PadsumError
from padsum.protocol.log import JobChanged
from padsum.protocol.roster import sign_roster
from padsum.protocol.round_messages import Open
from padsum.protocol.signing import Signer
from tests.simulation.keys import SHARD_COUNT
from tests.simulation.machines import AUTHORITY_KEY, HospitalMachine

# Most faults wait for one of these messages, so that they hit a round in a specific step.
TRIGGERS = (
    "Open",
    "Upload",
    "Manifests",
    "Close",
    "Confirm",
    "Unmask",
    "Response",
    "Publish",
    "Hello",
    "Append",
    "GetPartialSum",
)
DURATIONS_S = (0.05, 0.3, 1.0, 2.5, 4.0)
WEIGHTS = {
    "hospital_crash": 3,
    "hospital_pause": 3,
    "arithmetic_pause": 1,
    "hospital_copy": 1,
    "coordinator_crash": 5,
    "coordinator_pause": 3,
    "aggregator_crash": 2,
    "aggregator_pause": 1.5,
    "aggregator_partition": 2,
    "leader_route_loss": 1,
    "wrong_partial_sum": 1.5,
    "total_power_loss": 1,
    "majority_crash": 2,
    "stale_majority": 1,
    "forgotten_rounds": 0.5,
    "forced_recovery": 0.4,
    "interrupted_recovery": 0.7,
    "overlap_failover": 1,
    "faulty_hospital": 1.5,
    "large_updates": 1.5,
    "deposed_leader": 0.7,
    "handover": 1,
    "urgent_handover": 1,
    "slow_leader_disk": 1,
    "torn_write": 1,
    "full_disk": 2,
    "slow_machine": 1,
    "partition": 3,
    "connection_resets": 1,
    "disorder": 2,
    "etcd_crash": 0.5,
    "etcd_loss": 1,
    "key_server_restart": 1,
    "key_outage": 1,
    "corrupt_link": 0.05,
    "job_change": 1,
    "roster_change": 0.5,
    "prune": 1,
}


async def commit_model(term, job_id, status=None):
    """Commit a job's current model again, as its update or its stop does."""
    async with term.quiesce_job(job_id):
        if (model := await term.wait_for_model(job_id)) and (job := term.leader.state.get_job(job_id)).is_active:
            await term.commit_change(JobChanged(status or job.status, model.digest, False, job_id), model)


class Faults:
    """`kinds` replaces the random choice of the kinds of fault."""

    def __init__(self, simulation, kinds=()):
        self.counts = Counter()
        self._kinds, self.extra_kinds = kinds, []
        # A fault that needs time to take effect postpones the end of all faults.
        self.min_end_time = 0.0
        self._simulation, self._timeline, self._generator = simulation, simulation.timeline, simulation.generator
        self._armed = defaultdict(list)
        self._repairs = {}
        self._is_active = True

    def schedule_faults(self, start_time, end_time, max_count=None):
        """Each seed draws from a few kinds only, so that repetitions and pairs of one kind are frequent."""
        generator = self._generator
        kinds = self._kinds or [
            *generator.choices(list(WEIGHTS), list(WEIGHTS.values()), k=generator.randint(1, 5)),
            *self.extra_kinds,
        ]
        for _ in range(generator.randint(2, max_count or end_time + 3)):
            self._timeline.schedule(
                generator.uniform(start_time, end_time), None, self.arm_fault, generator.choice(kinds)
            )

    def add_trigger(self, trigger, callback):
        """Call `callback(process)` when a process next sends a message of the type `trigger`."""
        self._armed[trigger].append(callback)

    def handle_trigger(self, trigger, process):
        for callback in self._armed.pop(trigger, ()):
            callback(process)

    def repair_all(self):
        self._is_active = False
        self._armed.clear()
        for repair in list(self._repairs):
            self._run_repair(repair)

    def inject_fault(self, kind, duration_s):
        if self._is_active:
            self.counts[kind] += 1
            self._simulation.log(f"FAULT {kind} duration_s={duration_s:.2f}")
            getattr(self, f"inject_{kind}")(duration_s)

    def arm_fault(self, kind):
        generator, timeline = self._generator, self._timeline
        duration_s, delay_s = (
            generator.choice(DURATIONS_S) * generator.uniform(0.7, 1.3),
            generator.choice((0, 0, 0.02)),
        )
        if generator.random() < 0.35:
            self.inject_fault(kind, duration_s)
        else:
            self.add_trigger(
                generator.choice(TRIGGERS),
                lambda _: timeline.schedule(timeline.now + delay_s, None, self.inject_fault, kind, duration_s),
            )

    def _repair_after(self, duration_s, repair):
        self._repairs[repair] = None
        self._timeline.schedule(self._timeline.now + duration_s, None, self._run_repair, repair)

    def _run_repair(self, repair):
        if repair in self._repairs:
            del self._repairs[repair]
            repair()

    def _set_temporarily(self, target, name, value, normal_value, duration_s):
        setattr(target, name, value)
        self._repair_after(duration_s, lambda: setattr(target, name, normal_value))

    def _select_hospitals(self):
        return self._sample_machines(self._simulation.hospitals, self._generator.choice((1, 1, 1, 2, 3, 7)))

    def _select_coordinators(self):
        coordinators = self._simulation.coordinators
        leaders = [machine for machine in coordinators if machine.term is not None]
        if leaders and self._generator.random() < 0.5:
            return self._sample_machines(leaders, 1)
        return self._sample_machines(coordinators, self._generator.choice((1, 1, 2)))

    def _sample_machines(self, machines, count):
        selected = self._generator.sample(machines, count)
        self._simulation.log(f"  at {[machine.name for machine in selected]}")
        return selected

    def _select_machines(self):
        return self._select_hospitals() if self._generator.random() < 0.35 else self._select_coordinators()

    def _crash_machine(self, machine, duration_s, *, is_power_loss, files=None):
        """The machine may return with an old or empty disk, unless a majority of the replicas would then have one."""
        self._stop_machine(machine, duration_s, is_power_loss=is_power_loss)
        coordinators = self._simulation.coordinators
        loss_count = sum(item.disk.has_lost_writes or item is machine for item in coordinators)
        if files is None and self._generator.random() < 0.5:
            files = self._generator.choice([{}, *machine.snapshots])
        if files is not None and (machine.role == "hospital" or 2 * loss_count < self._get_min_replica_count()):
            self.counts[f"{machine.role}_{'old' if files else 'empty'}_disk"] += 1
            self._simulation.log(f"  {machine.name} gets a disk with file_count={len(files)}")
            machine.disk.restore(files)

    def _get_min_replica_count(self):
        return len(self._simulation.coordinators)

    def _stop_machine(self, machine, duration_s, *, is_power_loss=False):
        machine.stop(is_power_loss=is_power_loss)
        self._repair_after(duration_s * self._generator.uniform(0.5, 1), lambda: machine.start())

    def _partition_machines(self, inside, outside, duration_s, directions=(1, -1)):
        network = self._simulation.network
        cut = network.add_partition(inside, outside, directions)
        self._repair_after(duration_s, repair := lambda: network.partitions.remove(cut))
        return repair

    def _continue_after(self, delay_s, callback, duration_s):
        """Run the second step of a fault, and keep the faults going for `duration_s` after it."""
        self._timeline.schedule(self._timeline.now + delay_s, None, callback)
        self.min_end_time = max(self.min_end_time, self._timeline.now + delay_s + duration_s)

    def inject_hospital_crash(self, duration_s):
        for machine in self._select_hospitals():
            self._crash_machine(machine, duration_s, is_power_loss=self._generator.random() < 0.3)

    def inject_coordinator_crash(self, duration_s):
        for machine in self._select_coordinators():
            self._crash_machine(machine, duration_s, is_power_loss=self._generator.random() < 0.3)

    def inject_total_power_loss(self, duration_s):
        hospitals = self._simulation.hospitals if self._generator.random() < 0.3 else []
        for machine in self._simulation.coordinators + hospitals:
            self._crash_machine(machine, duration_s, is_power_loss=True)

    def inject_majority_crash(self, duration_s):
        """One coordinator stays away while others restart, so the recovery must wait for it."""
        coordinators = self._simulation.coordinators
        absent, *restarted = self._sample_machines(
            coordinators, self._generator.randint(len(coordinators) // 2 + 1, len(coordinators))
        )
        self._crash_machine(absent, 12.0, is_power_loss=False)
        for machine in restarted:
            self._crash_machine(machine, 0.1, is_power_loss=False)
        self.min_end_time = max(self.min_end_time, self._timeline.now + 4)

    def inject_stale_majority(self, duration_s):
        """A minority falls behind. Then one of the others returns with its disk of now, and the rest stay away."""
        coordinators = self._simulation.coordinators
        restarted, *others = self._sample_machines(coordinators, len(coordinators))
        stale, absent = others[: len(others) // 2], others[len(others) // 2 :]
        files = dict(restarted.disk.files)

        def crash_majority():
            self._crash_machine(restarted, 0.1, is_power_loss=False, files=files)
            for machine in absent:
                self._crash_machine(machine, 12.0, is_power_loss=False)

        self._partition_machines(stale, [restarted, *absent], duration_s + 1)
        self._continue_after(duration_s + 1, crash_majority, 4)

    def inject_deposed_leader(self, duration_s):
        """The leader wakes without news of its successor, as the only coordinator that restarted hospitals reach."""
        coordinators, pause_s = self._simulation.coordinators, 4 + duration_s / 2
        leaders = [machine for machine in coordinators if machine.term is not None]
        others = [machine for machine in coordinators if machine not in leaders]

        def restart_hospitals():
            for machine in self._select_hospitals():
                self._partition_machines([machine], others, 2)
                self._crash_machine(machine, 0.05, is_power_loss=False)

        if leaders:
            leaders[0].process.pause(pause_s)
            self._partition_machines(leaders, others, pause_s + 2)
            self._continue_after(pause_s, restart_hospitals, 1)

    def inject_torn_write(self, duration_s):
        for machine in self._select_machines():
            interrupt = lambda machine=machine: self._crash_machine(machine, duration_s, is_power_loss=False)  # noqa: E731
            self._set_temporarily(machine.disk, "interrupt_write", interrupt, None, 3.0)

    def inject_hospital_pause(self, duration_s):
        if self._generator.random() < 0.15:
            duration_s += self._simulation.key_service.lifetime_s
        for machine in self._select_hospitals():
            machine.process.pause(duration_s)

    def inject_arithmetic_pause(self, duration_s):
        """Pause a hospital past the key lifetime, between its consumption of pads and the sending of the result."""

        def pause(process):
            if self._generator.random() < 0.1:
                process.pause(self._simulation.key_service.lifetime_s)
            else:
                self.add_trigger("arithmetic", pause)

        self.add_trigger("arithmetic", pause)

    def inject_coordinator_pause(self, duration_s):
        for machine in self._select_coordinators():
            machine.process.pause(1.5 * duration_s)

    def inject_hospital_copy(self, duration_s):
        simulation = self._simulation
        [original] = self._sample_machines(simulation.hospitals, 1)
        copy = HospitalMachine(simulation, original.node_id, f"-copy-{self.counts['hospital_copy']}")
        copy.disk.restore(self._generator.choice([original.disk.files, *original.snapshots]))
        shown_round_ids = simulation.checker.shown_round_ids
        shown_round_ids[copy.name] = shown_round_ids[original.name].copy()
        copy.start()
        if self._generator.random() < 0.5:
            original.process.pause(2 * duration_s)
        self._repair_after(3 * duration_s, copy.stop)

    def inject_faulty_hospital(self, duration_s):
        """A faulty hospital is left out for an hour, so each fault hits the same one, if rounds can do without it."""
        hospitals = self._simulation.hospitals
        if len(hospitals) > self._simulation.policy.min_participants:
            probability = self._generator.choice((0.3, 1.0))
            self._set_temporarily(hospitals[-1], "corruption_probability", probability, 0.0, 2 + duration_s)

    def inject_large_updates(self, duration_s):
        self._set_temporarily(self._simulation, "has_large_updates", True, False, 2 + duration_s)

    def inject_full_disk(self, duration_s):
        for machine in self._select_machines():
            self._set_temporarily(machine.disk, "free_bytes", self._generator.choice((0, 2**20)), 2**40, duration_s)

    def inject_slow_machine(self, duration_s):
        for machine in self._select_machines():
            target = self._generator.choice((machine, machine.disk))
            self._set_temporarily(target, "latency_s", self._generator.choice((0.1, 0.6)), 0.002, duration_s)

    def inject_partition(self, duration_s):
        """Cut some machines off from all others or from some, in one direction or both."""
        simulation, generator = self._simulation, self._generator
        inside = self._select_machines() + (self._select_hospitals() if generator.random() < 0.4 else [])
        outside = [machine for machine in simulation.network.machines.values() if machine not in inside]
        if generator.random() < 0.3:
            outside = generator.sample(outside, len(outside) // 2)
        self._partition_machines(inside, outside, 1.5 * duration_s, generator.choice(((1,), (-1,), (1, -1), (1, -1))))

    def inject_connection_resets(self, duration_s):
        network, probability = self._simulation.network, self._generator.choice((0.05, 0.2, 1.0))
        for endpoint in list(network.endpoints):
            if self._generator.random() < probability:
                network.reset_connection(endpoint)

    def inject_disorder(self, duration_s):
        network = self._simulation.network
        network.disorder_probability = self._generator.choice((0.02, 0.1, 0.4))
        self._repair_after(duration_s, lambda: network.end_disorder())

    def inject_etcd_crash(self, duration_s):
        for machine in self._select_coordinators():
            if machine.etcd is not None:
                machine.etcd.kill()

    def inject_etcd_loss(self, duration_s):
        self._set_temporarily(
            self._simulation, "etcd_loss_probability", self._generator.choice((0.3, 0.8)), 0, duration_s
        )

    def inject_key_server_restart(self, duration_s):
        self._simulation.key_service.restart_shard(self._generator.randrange(SHARD_COUNT), duration_s)

    def inject_key_outage(self, duration_s):
        service = self._simulation.key_service
        link_count = self._generator.choice((1, 5, 20, len(service.rates)))
        service.drain_links(self._generator.sample(list(service.rates), link_count), duration_s)

    def inject_corrupt_link(self, duration_s):
        service = self._simulation.key_service
        self._set_temporarily(
            service, "corrupt_links", {self._generator.choice(list(service.rates))}, set(), duration_s
        )

    def inject_job_change(self, duration_s):
        async def change_job(machine, term):
            if job_ids := [job_id for job_id, job in term.leader.state.jobs.items() if job.is_active]:
                await commit_model(term, self._generator.choice(job_ids))

        self._run_at_leaders(change_job)

    def inject_replayed_plan(self, duration_s):
        """A lying leader abandons a round, and sends its plan again once the hospitals have trained."""

        async def replay_plan(machine, term):
            send_message = term.dispatcher.send_message
            if isinstance(send_message, mock.Mock):
                return
            with mock.patch.object(term.dispatcher, "send_message", wraps=send_message) as recorder:
                while not (calls := [call for call in recorder.call_args_list if isinstance(call.args[1], Open)]):
                    await asyncio.sleep(0.002)
            if (round_ := term.leader.rounds.get(calls[0].args[1].plan.round_id)) is None:
                return
            round_._failure_reason = "the leader lies"
            async with term.quiesce_rounds():
                await asyncio.sleep(duration_s)
                with mock.patch.object(term.dispatcher, "_start_round"):
                    for call in calls:
                        send_message(*call.args)

        self._run_at_leaders(replay_plan)

    def inject_roster_change(self, duration_s):
        """Commit a new version of the roster, with the same members and the latest cluster version."""
        version = 1 + self.counts["roster_change"]
        roster = replace(self._simulation.signed_roster.roster, version=version, cluster_version=CLUSTER_VERSION)
        request = ChangeRoster(sign_roster(roster, Signer(AUTHORITY_KEY)))
        self._run_at_leaders(lambda machine, _: machine.handle_operator_request(request))

    def inject_handover(self, duration_s):
        request = HandOverLeadership(self._generator.choice((None, *range(len(self._simulation.coordinators)))))
        self._run_at_leaders(lambda machine, _: machine.handle_operator_request(request))

    def inject_urgent_handover(self, duration_s):
        """A leader with a slow link does not wait for its rounds. It yields during a commit or just after one."""

        def hand_over(_):
            self._run_at_leaders(lambda machine, _: machine.coordinator.replica.hand_over(None, 0.0))

        self.add_trigger(self._generator.choice(("Append", "Publish")), hand_over)

    def inject_slow_leader_disk(self, duration_s):
        for machine in self._simulation.coordinators:
            if machine.term is not None:
                self._set_temporarily(machine.disk, "latency_s", 1.0, 0.002, 2 + duration_s)

    def inject_prune(self, duration_s):
        checker = self._simulation.checker
        checker.first_kept_round_id = max(checker.saved_rounds, default=0)
        request = PruneAggregates(checker.first_kept_round_id)
        self._run_at_leaders(lambda machine, _: machine.handle_operator_request(request))

    def _run_at_leaders(self, operation):
        """An operator's request may be refused. Any other exception would end the coordinator."""

        async def run_operation(machine, term):
            with contextlib.suppress(PadsumError):
                await operation(machine, term)

        for machine in self._simulation.coordinators:
            if machine.term is not None:
                machine.process.start(run_operation(machine, machine.term), may_return=True)
