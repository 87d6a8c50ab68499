"""Real jobs at sites that import again, lose their patient records, and serve a second federation."""

import contextlib
import dataclasses
from collections import Counter
from types import SimpleNamespace

from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.hospital.ledger_copies import open_ledger
from padsum.learning.model import create_model
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.progress import SPLITS
from padsum.operations.study_jobs import build_count_job
from padsum.protocol.costs import SiteCosts
from tests.simulation.budgets import BudgetChecker
from tests.simulation.disk import Disk, DiskPath
from tests.simulation.real_jobs import JobFaults, JobSimulation
from tests.simulation.sites import DATASET
from tests.support.learning import build_job

RECORD_FAULT_KINDS = "damaged_patient_record", "moved_patients", "second_federation"
OTHER_FAULT_KINDS = "hospital_crash", "coordinator_crash", "forced_recovery", "job_stop", "site_pause"
# The faults are confined to these, so that the other hospitals still fill a round.
SITE_COUNT = 2


class SiteRecords:
    """One site's data set. Its patients form three groups, and group `i` is in split `i + rotation`."""

    def __init__(self, simulation):
        self.rotation, self.dataset, self.learning_site, self.foreign_cost = 0, DATASET, None, 0.0
        self.directory = create_directory(simulation.generator) / "dataset"
        self._simulation = simulation
        directory, settings = create_directory(simulation.generator), simulation.learning_settings
        config = SimpleNamespace(
            bundle_directory=directory,
            data_directory=directory / "data",
            federation_key=bytes([1]) * 32,
            hospital_id=0,
            learning=replace(settings, data=self.directory),
            signed_roster=simulation.signed_roster,
        )
        self._foreign_budget = HospitalBudget(settings, None, 0, open_ledger(config))

    def move_patients(self):
        self.rotation = (self.rotation + self._simulation.generator.choice((1, 2))) % len(SPLITS)
        splits = {
            SPLITS[(index + self.rotation) % len(SPLITS)]: item for index, item in enumerate(DATASET.splits.values())
        }
        self.dataset = dataclasses.replace(DATASET, **splits, revision=self._simulation.generator.randbytes(8).hex())
        if self.learning_site is not None:
            self.learning_site.datasets = dict.fromkeys(self.learning_site.datasets, self.dataset)

    def run_foreign_job(self):
        """Spend a whole job of a second federation, if the site's daemon there admits it. Return its ending."""
        simulation, budget = self._simulation, self._foreign_budget
        epsilon = simulation.generator.choice((3.0, 5.0, 8.0))
        progress = create_model(build_count_job(build_job(), {"privacy": {"epsilon": epsilon}})).progress
        with contextlib.suppress(PadsumError):
            budget.reserve_round(progress)
            self.foreign_cost += budget.charge_upload(progress) ** 2 * progress.max_round_cost

        def end_job():
            budget.synchronize_costs({progress.job_id: SiteCosts("closed")})
            budget.ledger.store_changes()

        return end_job


def create_directory(generator):
    """Return the root of a new disk, which belongs to no simulated process."""
    return DiskPath(SimpleNamespace(is_alive=True, machine=SimpleNamespace(disk=Disk(generator))), "root")


class PatientChecker(BudgetChecker):
    """Adds up the costs of each group of patients, whatever its split, and those of the second federation."""

    def __init__(self, simulation, lifetime_limit):
        super().__init__(simulation.checker, lifetime_limit)
        self._simulation = simulation

    def observe_update(self, update, job_id, split, weight, noise_deviation):
        records = self._simulation.records.get(self._simulation.timeline.process.machine.node_id)
        group = (SPLITS.index(split) - (records.rotation if records else 0)) % len(SPLITS)
        row_masks = records and records.learning_site.budget.get_row_masks(job_id)
        # The masks excuse only an upload whose exact values are all zero.
        is_read = not row_masks or row_masks[SPLITS.index(split)].any() or self._simulation.has_last_values
        super().observe_update(update, job_id, group, weight * is_read, noise_deviation)

    def check_limits(self):
        super().check_limits()
        costs = self.sum_costs()
        for hospital_id, records in self._simulation.records.items():
            cost = max(sum(costs[hospital_id].values(), Counter()).values(), default=0.0) + records.foreign_cost
            self._require(cost, self._lifetime_limit, f"hospital-{hospital_id} exceeds its limit in two federations")


class RecordFaults(JobFaults):
    def inject_damaged_patient_record(self, duration_s):
        """An import that moves patients follows, since only that reads the record again."""
        machine = self._simulation.hospitals[hospital_id := self._generator.randrange(SITE_COUNT)]
        for name, content in list(machine.disk.files.items()):
            if "patient-splits-" in name:
                machine.disk.change_file(name, self._generator.choice((None, content[:-1] + b"\x07")))
        self._repair_after(self._generator.choice((0, duration_s)), lambda: self._move_patients(hospital_id))

    def inject_moved_patients(self, duration_s):
        self._move_patients(self._generator.randrange(SITE_COUNT))

    def inject_second_federation(self, duration_s):
        self._repair_after(
            duration_s, self._simulation.records[self._generator.randrange(SITE_COUNT)].run_foreign_job()
        )

    def _move_patients(self, hospital_id):
        self._simulation.records[hospital_id].move_patients()


class RecordSimulation(JobSimulation):
    def __init__(self, seed, *, fault_kinds=(), **options):
        super().__init__(seed, **options)
        generator = self.generator
        kinds = (
            *generator.choices(RECORD_FAULT_KINDS, k=2),
            *generator.choices(OTHER_FAULT_KINDS, k=generator.randrange(3)),
        )
        self.faults = RecordFaults(self, fault_kinds or kinds)
        self.records = {}
        self.budgets = PatientChecker(self, self.budgets._lifetime_limit)

    def prepare_site(self, hospital_id, site):
        super().prepare_site(hospital_id, site)
        self.records = self.records or {index: SiteRecords(self) for index in range(SITE_COUNT)}
        if (records := self.records.get(hospital_id)) is not None:
            records.learning_site, site.datasets = site, dict.fromkeys(site.datasets, records.dataset)
            site.budget.ledger.adopt_copies(records.directory)
            site.budget.ledger.name_datasets(dict.fromkeys(site.datasets, records.directory))
