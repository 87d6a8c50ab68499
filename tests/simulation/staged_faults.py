"""Faults whose steps wait for a certain state of the coordinators."""

from tests.simulation.faults import Faults
from tests.support.recovery import build_permit

POLL_INTERVAL_S = 0.01
RETRY_INTERVAL_S = 0.5


class StagedFaults(Faults):
    is_loss_accepted = False

    def inject_forgotten_rounds(self, duration_s, on_crash=lambda: None):
        """Rounds are saved without a minority. All machines crash, and only the absent coordinators remember them."""
        simulation = self._simulation
        coordinators, saved_rounds = simulation.coordinators, simulation.checker.saved_rounds

        def find_leader():
            is_healthy = all(machine.replica_state in ("leader", "follower") for machine in coordinators)
            return is_healthy and saved_rounds and next((machine for machine in coordinators if machine.term), None)

        def cut_minority(leader):
            followers = [machine for machine in coordinators if machine is not leader]
            restarted, *others = self._sample_machines(followers, len(followers))
            stale, absent = others[: len(followers) // 2], [leader, *others[len(followers) // 2 :]]
            old_disks = {machine: dict(machine.disk.files) for machine in (restarted, *simulation.hospitals)}
            end_partition = self._partition_machines(stale, [restarted, *absent], 8.0)
            saved_count = len(saved_rounds)

            def crash_all(_):
                for machine, files in old_disks.items():
                    self._crash_machine(machine, 0.1, is_power_loss=False, files=files)
                for machine in absent:
                    self._stop_machine(machine, 25.0)
                for machine in stale:
                    # This discards the frames that the partition holds.
                    self._stop_machine(machine, 0.1)
                self._run_repair(end_partition)
                self._continue_after(1.0, on_crash, 5)

            self._run_when(lambda: len(saved_rounds) >= saved_count + 2, crash_all, 8.0)

        self._run_when(find_leader, cut_minority, 6.0)

    def inject_forced_recovery(self, duration_s, on_generation=lambda: None):
        """An operator gives up forgotten rounds, once: the wall clocks are random."""
        coordinators = self._simulation.coordinators

        def force_recovery():
            if self._is_active and not self.is_loss_accepted:
                self.request_recovery()
                self._run_when(has_forced_generation, handle_generation, 8.0)

        def has_forced_generation():
            reports = [machine.replica_machine.view.own for machine in coordinators if machine.is_serving]
            voter_count = sum(bool(item.generation) and item.generation.basis == "forced" for item in reports)
            return 2 * voter_count > len(coordinators)

        def handle_generation(_):
            self.counts["forced_generations"] += 1
            on_generation()
            self.min_end_time = max(self.min_end_time, self._timeline.now + 6)

        self.inject_forgotten_rounds(duration_s, force_recovery)

    def inject_interrupted_recovery(self, duration_s):
        """A forced recovery fails before its first entry."""

        def interrupt_recovery():
            if self._generator.random() < 0.7:
                for machine in self._simulation.coordinators:
                    machine.etcd.kill()
            else:
                self.inject_fault(self._generator.choice(("coordinator_crash", "full_disk", "partition")), duration_s)

        self.inject_forced_recovery(duration_s, interrupt_recovery)

    def request_recovery(self):
        """Do what `padsum recover` does, and repeat it while all coordinators refuse."""
        self.is_loss_accepted = True
        machines = [machine for machine in self._simulation.coordinators if machine.is_serving]
        reports = [machine.replica_machine.view.own for machine in machines]
        refusals = [machine.replica_machine.permit_force(build_permit(reports)) for machine in machines]
        if all(refusals) and not any(report.is_usable_leader for report in reports):
            self._timeline.schedule(self._timeline.now + RETRY_INTERVAL_S, None, self.request_recovery)

    def follow_clock_advice(self):
        """Entries that seem later than the recovery, by a wrong clock, wait for the operator once more."""
        if self.is_loss_accepted and not self._simulation.has_correct_clocks:
            advice = self.get_recovery_advice()
            if "that the other lacks" in advice or "a hospital holds" in advice:
                self.request_recovery()

    def get_recovery_advice(self):
        """Return the status that advises `padsum recover`, or "". A recovery in progress is awaited."""
        machines = [machine for machine in self._simulation.coordinators if machine.is_serving]
        reports = [machine.replica_machine.view.own for machine in machines]
        if any(report.may_force or report.installing for report in reports):
            return ""
        leaders = [machine for machine, report in zip(machines, reports, strict=True) if report.is_leader]
        reasons = [machine.coordinator.replica._get_waiting_reason() or "" for machine in leaders or machines]
        return reasons[0] if reasons and all("`padsum recover`" in reason for reason in reasons) else ""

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
