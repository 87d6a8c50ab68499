"""Draws and injects faults. Each `inject_*` method gets a duration, and registers what ends the fault."""

import contextlib
import itertools
from collections import Counter, defaultdict

from padsum.errors import PadsumError
from padsum.protocol.log import JobChanged
from tests.simulation.keys import SHARD_COUNT
from tests.simulation.machines import HospitalMachine

# Most faults wait for one of these messages, so that they hit a round in a specific step.
TRIGGERS = ("Open", "Upload", "Manifests", "Close", "Confirm", "Unmask", "Response", "Publish", "Hello", "Prepare")
DURATIONS_S = (0.05, 0.3, 1.0, 2.5, 4.0)
WEIGHTS = {
    "hospital_crash": 3,
    "hospital_pause": 3,
    "arithmetic_pause": 1,
    "hospital_copy": 1,
    "coordinator_crash": 5,
    "coordinator_pause": 3,
    "total_power_loss": 1,
    "majority_crash": 2,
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
}


class Faults:
    def __init__(self, simulation):
        self.counts = Counter()
        # A fault that needs time to take effect postpones the end of all faults.
        self.min_end_time = 0.0
        self._simulation, self._timeline, self._generator = simulation, simulation.timeline, simulation.generator
        self._armed = defaultdict(list)
        self._repairs = {}
        self._is_active = True

    def schedule_faults(self, start_time, end_time):
        """Each seed draws from a few kinds only, so that repetitions and pairs of one kind are frequent."""
        generator = self._generator
        kinds = generator.choices(list(WEIGHTS), list(WEIGHTS.values()), k=generator.randint(1, 5))
        for _ in range(generator.randint(2, 8)):
            self._timeline.schedule(generator.uniform(start_time, end_time), None, self._arm, generator.choice(kinds))

    def handle_trigger(self, trigger, process):
        for callback in self._armed.pop(trigger, ()):
            callback(process)

    def repair_all(self):
        self._is_active = False
        self._armed.clear()
        for repair in list(self._repairs):
            self._repair(repair)

    def inject(self, kind, duration_s):
        if self._is_active:
            self.counts[kind] += 1
            self._simulation.log(f"FAULT {kind} duration_s={duration_s:.2f}")
            getattr(self, f"inject_{kind}")(duration_s)

    def _arm(self, kind):
        generator, timeline = self._generator, self._timeline
        duration_s, delay_s = (
            generator.choice(DURATIONS_S) * generator.uniform(0.7, 1.3),
            generator.choice((0, 0, 0.02)),
        )
        if generator.random() < 0.35:
            self.inject(kind, duration_s)
        else:
            self._armed[generator.choice(TRIGGERS)].append(
                lambda _: timeline.schedule(timeline.now + delay_s, None, self.inject, kind, duration_s)
            )

    def _repair_after(self, duration_s, repair):
        self._repairs[repair] = None
        self._timeline.schedule(self._timeline.now + duration_s, None, self._repair, repair)

    def _repair(self, repair):
        if repair in self._repairs:
            del self._repairs[repair]
            repair()

    def _set_temporarily(self, target, name, value, normal_value, duration_s):
        setattr(target, name, value)
        self._repair_after(duration_s, lambda: setattr(target, name, normal_value))

    def _select_hospitals(self):
        return self._select(self._simulation.hospitals, self._generator.choice((1, 1, 1, 2, 3, 7)))

    def _select_coordinators(self):
        coordinators = self._simulation.coordinators
        leaders = [machine for machine in coordinators if machine.term is not None]
        if leaders and self._generator.random() < 0.5:
            return self._select(leaders, 1)
        return self._select(coordinators, self._generator.choice((1, 1, 2)))

    def _select(self, machines, count):
        selected = self._generator.sample(machines, count)
        self._simulation.log(f"  at {[machine.name for machine in selected]}")
        return selected

    def _select_machines(self):
        return self._select_hospitals() if self._generator.random() < 0.35 else self._select_coordinators()

    def _crash(self, machine, duration_s, *, is_power_loss):
        """The machine may return with an old or empty disk, unless a majority of the replicas would then have one."""
        machine.stop(is_power_loss=is_power_loss)
        coordinators = self._simulation.coordinators
        loss_count = sum(item.has_lost_writes or item is machine for item in coordinators)
        if self._generator.random() < 0.5 and (machine.role == "hospital" or 2 * loss_count < len(coordinators)):
            files = self._generator.choice([{}, *machine.snapshots])
            self.counts[f"{machine.role}_{'old' if files else 'empty'}_disk"] += 1
            self._simulation.log(f"  {machine.name} gets a disk with file_count={len(files)}")
            machine.disk.restore(files)
            machine.has_lost_writes = True
        self._repair_after(duration_s * self._generator.uniform(0.5, 1), lambda: machine.start())

    def inject_hospital_crash(self, duration_s):
        for machine in self._select_hospitals():
            self._crash(machine, duration_s, is_power_loss=self._generator.random() < 0.3)

    def inject_coordinator_crash(self, duration_s):
        for machine in self._select_coordinators():
            self._crash(machine, duration_s, is_power_loss=self._generator.random() < 0.3)

    def inject_total_power_loss(self, duration_s):
        hospitals = self._simulation.hospitals if self._generator.random() < 0.3 else []
        for machine in self._simulation.coordinators + hospitals:
            self._crash(machine, duration_s, is_power_loss=True)

    def inject_majority_crash(self, duration_s):
        """One coordinator stays away while others restart, so the recovery needs the hospitals as witnesses."""
        coordinators = self._simulation.coordinators
        absent, *restarted = self._select(
            coordinators, self._generator.randint(len(coordinators) // 2 + 1, len(coordinators))
        )
        self._crash(absent, 12.0, is_power_loss=False)
        for machine in restarted:
            self._crash(machine, 0.1, is_power_loss=False)
        self.min_end_time = self._timeline.now + 4

    def inject_torn_write(self, duration_s):
        for machine in self._select_machines():
            interrupt = lambda machine=machine: self._crash(machine, duration_s, is_power_loss=False)  # noqa: E731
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
                self._armed["arithmetic"].append(pause)

        self._armed["arithmetic"].append(pause)

    def inject_coordinator_pause(self, duration_s):
        for machine in self._select_coordinators():
            machine.process.pause(1.5 * duration_s)

    def inject_hospital_copy(self, duration_s):
        simulation = self._simulation
        [original] = self._select(simulation.hospitals, 1)
        copy = HospitalMachine(simulation, original.node_id, f"-copy-{self.counts['hospital_copy']}")
        copy.disk.restore(self._generator.choice([original.disk.files, *original.snapshots]))
        shown_round_ids = simulation.checker.shown_round_ids
        shown_round_ids[copy.name] = shown_round_ids[original.name]
        copy.start()
        if self._generator.random() < 0.5:
            original.process.pause(2 * duration_s)
        self._repair_after(3 * duration_s, copy.stop)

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
        pairs = [(first.name, second.name) for first, second in itertools.product(inside, outside)]
        reverse_pairs = [pair[::-1] for pair in pairs]
        cut = set(generator.choice((pairs, reverse_pairs, pairs + reverse_pairs, pairs + reverse_pairs)))
        simulation.network.partitions.append(cut)
        self._repair_after(1.5 * duration_s, lambda: simulation.network.partitions.remove(cut))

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
        """Commit the current model again, as an operator's update of the job does."""

        async def change_job(term):
            with contextlib.suppress(PadsumError):
                async with term.hold_rounds():
                    model = term.leader.history.model
                    await term.commit_change(JobChanged("running", model.digest, is_new_job=False), model)

        for machine in self._simulation.coordinators:
            if machine.term is not None:
                machine.process.create_task(change_job(machine.term))
                machine.process.wake()
