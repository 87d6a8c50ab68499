"""The recovery property with one hospital or none to spare, on key servers or devices, with slow and hung parts.

A fault at the spare hospital, or at one coordinator's disk, may last to the end. The others must recover all the same.
"""

import itertools
from typing import NamedTuple

from msgspec.structs import replace

from padsum.masking.policy import Policy
from padsum.scheduling.settings import RoundSettings
from tests.simulation.devices import DeviceService
from tests.simulation.federation import CHECK_INTERVAL_S
from tests.simulation.learning import TRAINING_TASK, Contributor, TinyModel
from tests.simulation.recovery import RecoverySimulation

MIN_PARTICIPANTS = 10
# A restart forfeits the budget that the hospital had reserved, until it is in a round again.
LOW_WEIGHT = 0.3
# Its kinds of fault. The first ones can last, at the spare hospital.
SITE_KINDS = ("refused_draws", "refused_fetches", "hung_key_calls", "hung_site_disk", "stalled_line")
KINDS = (*SITE_KINDS, "slow_uploads", "hung_coordinator_disk")
GENERAL_KINDS = (
    "hospital_crash",
    "hospital_pause",
    "coordinator_crash",
    "coordinator_pause",
    "partition",
    "connection_resets",
    "handover",
    "full_disk",
    "job_change",
)
DEVICE_BYTES_PER_S = 400.0


class Profile(NamedTuple):
    interval_s: float
    timeout_s: float
    key_lifetime_s: float
    link_bytes_per_s: float
    measured_round_count: int


PROFILES = {
    "unpaced": Profile(0.0, 6.0, 60.0, 130.0, 15),
    "paced": Profile(8.0, 12.0, 90.0, 300.0, 5),
    # A round needs half of the key's lifetime.
    "scarce": Profile(0.0, 3.0, 24.0, 18.0, 5),
    # It takes minutes of CPU time, and so runs only with `is_long`.
    "default": Profile(180.0, 25.0, 900.0, 300.0, 5),
}


class WideModel(TinyModel):
    """Its pads are larger than the planner's reserve per pad, and every round has the same ones."""

    task = replace(TRAINING_TASK, length=400)

    def can_overlap(self, pending_count):
        return True

    def apply_aggregate(self, total, summary):
        return WideModel(super().apply_aggregate(total, summary).steps)


class WeightedContributor(Contributor):
    def __init__(self, generator, checker, process):
        super().__init__(generator, checker, process)
        is_restart = sum(item.machine is process.machine for item in process.machine.simulation.processes) > 1
        self._weight = LOW_WEIGHT if is_restart else 1.0

    def get_weight(self, model):
        return self._weight

    def record_round_outcome(self, included):
        self._weight = 1.0 if included else self._weight


class SmallRecoverySimulation(RecoverySimulation):
    """The seed selects whatever `traits` omit: `profile`, `spare_count`, `has_devices` and `lasting_kind`."""

    warm_up_round_count = 3

    def _choose_hospital_count(self, seed, traits):
        return MIN_PARTICIPANTS + traits.get("spare_count", seed % 2)

    def _configure_federation(self, traits):
        generator, spare_count = self.generator, len(self.hospitals) - MIN_PARTICIPANTS
        profiles = ["default"] if self.is_long else ["unpaced", "paced", "paced", "scarce"]
        profile = traits.get("profile", generator.choice(profiles))
        has_devices = traits.get("has_devices", profile != "scarce" and generator.random() < 0.4)
        lasting_kinds = (None, "hung_coordinator_disk", *SITE_KINDS * spare_count)
        self._lasting_kind = traits.get("lasting_kind", generator.choice(lasting_kinds))
        interval_s, timeout_s, self.key_service.lifetime_s, rate, self.measured_round_count = PROFILES[profile]
        self.policy = Policy(1, MIN_PARTICIPANTS)
        self.settings = RoundSettings(interval_s=interval_s, timeout_s=timeout_s)
        self.model_type = WideModel if profile == "scarce" else TinyModel
        self.contributor_type, self.has_correct_clocks = WeightedContributor, True
        self.devices = DeviceService(self, DEVICE_BYTES_PER_S) if has_devices else None
        if interval_s and generator.random() < 0.5:
            self.hospitals[0].transfer_s = interval_s / 8
        self.description = f"{profile=} {spare_count=} {has_devices=} lasting_kind={self._lasting_kind}"
        for kind in KINDS:
            setattr(self.faults, f"inject_{kind}", lambda duration_s, kind=kind: self._inject_fault(kind, duration_s))
        return dict.fromkeys(itertools.combinations(range(len(self.hospitals)), 2), rate)

    def _choose_fault_kinds(self):
        """With a hung disk, no other coordinator may fail: the rounds then wait for a majority, or for the operator."""
        has_all_disks = self._lasting_kind != "hung_coordinator_disk"
        kinds = [kind for kind in KINDS + GENERAL_KINDS if has_all_disks or "coordinator" not in kind]
        return self.generator.sample(kinds, 3)

    def _start_lasting_fault(self):
        if self._lasting_kind == "hung_coordinator_disk":
            self.generator.choice(self.coordinators).disk.is_hung = True
        elif self._lasting_kind is not None:
            self.failed_hospitals = self.hospitals[-1:]
            target, name, value, _ = self._describe_site_fault(self._lasting_kind, self.hospitals[-1])
            setattr(target, name, value)
        self.log(f"LASTING FAULT {self._lasting_kind}")

    def _run_measurement(self, duration_s):
        """End at a saved round if one follows in time. With five periods, the last one decides a fifth of the rate."""
        timeline, started_at = self.timeline, self.timeline.now
        timeline.run_until(started_at + duration_s)
        saved_count = len(self.checker.saved_rounds)
        while len(self.checker.saved_rounds) == saved_count and timeline.now < started_at + 2 * duration_s:
            timeline.run_until(timeline.now + CHECK_INTERVAL_S)
        return timeline.now - started_at

    def _inject_fault(self, kind, duration_s):
        duration_s += self.generator.choice((1, 3)) * min(self._period_s, 20)
        if kind == "hung_coordinator_disk":
            self.faults._set_temporarily(
                self.generator.choice(self.coordinators).disk, "is_hung", True, False, duration_s
            )
            return
        machines = [machine for machine in self.hospitals[1:] if machine not in self.failed_hospitals]
        for machine in self.faults._sample_machines(machines, self.generator.choice((1, 2, 2, 4))):
            self.faults._set_temporarily(*self._describe_site_fault(kind, machine), duration_s)

    def _describe_site_fault(self, kind, machine):
        """Return the object and the attribute that the fault sets, its value, and its normal value."""
        return {
            "refused_draws": (machine, "refused_call", "enc_keys", None),
            "refused_fetches": (machine, "refused_call", "dec_keys", None),
            "hung_key_calls": (machine, "has_hung_key_calls", True, False),
            "hung_site_disk": (machine.disk, "is_hung", True, False),
            "stalled_line": (machine, "drops_large_packets", True, False),
            "slow_uploads": (machine, "transfer_s", 1.5 * self.settings.timeout_s, 0.0),
        }[kind]
