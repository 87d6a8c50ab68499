"""Reads of stored state that fail or hang. They act at the simulated disk, and so on every reader."""

import math

from padsum.replication.store import READ_TIMEOUT_S
from tests.simulation.disk import ReadFault
from tests.simulation.retention import RetentionFaults

READ_FAULT_KINDS = ("read_errors", "hung_reads", "read_faults_at_start")


class ReadFaults(RetentionFaults):
    def inject_read_errors(self, duration_s):
        for machine in self._select_machines():
            self.add_read_fault(machine, 2 * duration_s, is_hung=False, matches=self._draw_selector(machine))

    def inject_hung_reads(self, duration_s):
        if self._generator.random() < 0.03:
            duration_s += READ_TIMEOUT_S / 2
        for machine in self._select_machines():
            self.add_read_fault(machine, 2 * duration_s, is_hung=True, matches=self._draw_selector(machine))

    def inject_read_faults_at_start(self, duration_s):
        """An outage of shared storage meets the start of all coordinators, and others that of some machines."""
        is_hung, is_shared = self._generator.random() < 0.3, self._generator.random() < 0.3
        for machine in self._simulation.coordinators if is_shared else self._select_machines():
            self._crash_machine(machine, 0.1, is_power_loss=False)
            self.add_read_fault(machine, 0.1 + duration_s, is_hung=is_hung, matches=self._draw_selector(machine))

    def add_read_fault(self, machine, duration_s, *, is_hung, matches=lambda name: True):
        fault = ReadFault(is_hung, self._timeline.now + duration_s, matches)
        machine.disk.read_faults.append(fault)
        self._repair_after(duration_s, lambda: machine.disk.read_faults.remove(fault))
        self.min_end_time = max(self.min_end_time, fault.end_time)

    def _draw_selector(self, machine):
        """Select the disk, a directory or a file, and of its reads all, random ones, or a run from the Nth on."""
        generator = self._generator
        parts = generator.choice(["data", *machine.disk.files]).split("/")
        prefix = "/".join(parts[: generator.randint(0, len(parts))])
        first_index, read_count = generator.choice(((0, math.inf), (generator.randrange(24), generator.randint(1, 4))))
        probability, index = generator.choice((1.0, 1.0, 0.3)), -1

        def matches(name):
            nonlocal index
            if not name.startswith(prefix):
                return False
            index += 1
            is_selected = first_index <= index < first_index + read_count and generator.random() < probability
            self.counts["faulty_reads"] += is_selected
            return is_selected

        return matches
