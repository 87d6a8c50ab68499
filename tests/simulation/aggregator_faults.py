"""Faults of the data path. Every coordinator runs an aggregator too."""

from padsum.protocol.uploads import RoundUploads
from tests.simulation.staged_faults import StagedFaults

SUM_FAULTS = ("wrong_term", "missing_term", "duplicated_term", "malformed", "forgotten_upload")


def create_faulty_uploads_type(timeline):
    """Return the aggregators' RoundUploads, which obeys the `sum_fault` of the machine that runs it."""

    class FaultyUploads(RoundUploads):
        @property
        def sender_ids(self):
            return set() if timeline.process.machine.sum_fault == "forgotten_upload" else super().sender_ids

        def get_partial_sum(self, sender_ids):
            fault = timeline.process.machine.sum_fault
            encoded_sum = super().get_partial_sum(sender_ids[1:] if fault == "missing_term" else sender_ids)
            if fault == "wrong_term":
                self._masked_sum._totals[0][::2, 0] += 1
                return self._masked_sum.encode()
            if fault == "duplicated_term":
                self._add_term(self._uploads[sender_ids[0]])
                return self._masked_sum.encode()
            return encoded_sum[:-1] if fault == "malformed" else encoded_sum

    return FaultyUploads


class AggregatorFaults(StagedFaults):
    def inject_aggregator_crash(self, duration_s):
        for machine in self._select_aggregators():
            self._stop_machine(machine, duration_s, is_power_loss=self._generator.random() < 0.5)

    def inject_aggregator_pause(self, duration_s):
        for machine in self._select_aggregators():
            machine.process.pause(1.5 * duration_s)

    def inject_aggregator_partition(self, duration_s):
        """One side loses the aggregator, so its hospitals send their uploads through a second one."""
        simulation, generator = self._simulation, self._generator
        inside = self._select_aggregators()
        outside = generator.choice((simulation.hospitals, simulation.coordinators))
        outside = [machine for machine in outside if machine not in inside]
        self._partition_machines(inside, outside, 1.5 * duration_s, generator.choice(((1,), (-1,), (1, -1))))

    def inject_leader_route_loss(self, duration_s):
        """Some hospitals reach only followers and aggregator nodes."""
        leaders = [machine for machine in self._simulation.coordinators if machine.term]
        self._partition_machines(self._select_hospitals(), leaders, 2 + 2 * duration_s)

    def inject_wrong_partial_sum(self, duration_s):
        for machine in self._select_aggregators():
            self._set_temporarily(machine, "sum_fault", self._generator.choice(SUM_FAULTS), None, 2 + duration_s)

    def _select_aggregators(self):
        """Prefer those that hold sessions for another machine's leader."""
        simulation = self._simulation
        machines = [item for item in simulation.aggregators + simulation.coordinators if not item.term]
        machines = [machine for machine in machines if machine.session_count] or machines
        return self._sample_machines(machines, min(len(machines), self._generator.choice((1, 1, 1, 2))))
