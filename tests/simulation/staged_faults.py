"""Faults whose steps wait for a certain state of the coordinators."""

from tests.simulation.faults import Faults

POLL_INTERVAL_S = 0.01


class StagedFaults(Faults):
    def inject_interrupted_recovery(self, duration_s):
        """Only absent and old disks hold a reservation of round IDs. The witness recovery fails before its entry."""
        coordinators = self._simulation.coordinators

        def find_idle_leader():
            is_healthy = all(machine.replica_state in ("leader", "follower") for machine in coordinators)
            leaders = [machine for machine in coordinators if machine.term and not machine.term.leader.state.plan]
            return is_healthy and leaders and leaders[0]

        def end_term(leader):
            restarted, *others = self._sample_machines(coordinators, len(coordinators))
            stale, absent = others[: len(others) // 2], others[len(others) // 2 :]
            files, round_count = dict(restarted.disk.files), len(self._simulation.checker.rounds)
            end_partition = self._partition_machines(stale, [restarted, *absent], 8.0)

            def crash_majority(_):
                self._crash_machine(restarted, 0.1, is_power_loss=False, files=files)
                for machine in absent:
                    self._stop_machine(machine, 25.0)
                for machine in stale:
                    # This discards the frames that the partition holds.
                    self._stop_machine(machine, 0.1)
                self._run_repair(end_partition)
                self._run_when(has_witness_generation, interrupt_recovery, 8.0)

            self._run_when(lambda: len(self._simulation.checker.rounds) > round_count, crash_majority, 8.0)
            leader.process.call_later(0, leader.replica_machine.resign, "a fault")

        def has_witness_generation():
            reports = [machine.replica_machine.view.own for machine in coordinators if machine.is_serving]
            voter_count = sum(bool(item.generation) and item.generation.basis == "witnesses" for item in reports)
            return 2 * voter_count > len(coordinators)

        def interrupt_recovery(_):
            self.counts["interrupted_witness_recoveries"] += 1
            if self._generator.random() < 0.7:
                for machine in coordinators:
                    machine.etcd.kill()
            else:
                self.inject_fault(self._generator.choice(("coordinator_crash", "full_disk", "partition")), duration_s)
            self.min_end_time = max(self.min_end_time, self._timeline.now + 6)

        self._run_when(find_idle_leader, end_term, 3.0)

    def inject_overlap_failover(self, duration_s):
        """The leader fails with several unfinished rounds."""

        def find_busy_leader():
            leaders = (machine for machine in self._simulation.coordinators if machine.term)
            return next((machine for machine in leaders if len(machine.term.leader.rounds) > 1), None)

        def fail_leader(leader):
            self.counts["failovers_with_several_rounds"] += 1
            if self._generator.random() < 0.3:
                leader.process.pause(3 + duration_s)
            else:
                self._crash_machine(leader, duration_s, is_power_loss=False)

        # Rounds overlap only while neither pacing nor key limits them.
        if not self._simulation.settings.interval_s:
            service, rates = self._simulation.key_service, self._simulation.key_rates
            self._set_temporarily(service, "rates", {link: 20 * rate for link, rate in rates.items()}, rates, 4.0)
            self._run_when(find_busy_leader, fail_leader, 4.0)

    def _run_when(self, find_target, callback, timeout_s):
        """Call `callback` with the first true result of `find_target`. The faults go on while it is awaited."""
        if self._is_active and (target := find_target()):
            callback(target)
        elif self._is_active and timeout_s > 0:
            remaining_s = timeout_s - POLL_INTERVAL_S
            self._continue_after(POLL_INTERVAL_S, lambda: self._run_when(find_target, callback, remaining_s), 0.1)
