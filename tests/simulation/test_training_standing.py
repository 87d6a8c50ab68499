"""A paced job lacks hospitals only if too few are training or ready."""

from padsum.coordinator.monitoring.text import format_status
from tests.simulation.learning import Contributor
from tests.simulation.sized_jobs import SizedJobsSimulation
from tests.simulation.test_sequences import run_until
from tests.simulation.test_status import read_status, valid_certificate

__all__ = ["valid_certificate"]

INTERVAL_S = 60


class SlowContributor(Contributor):
    def choose_duration(self, contribution, duration_s):
        return INTERVAL_S / 3


def test_job_whose_hospitals_are_all_training_lacks_none():
    def run_job(simulation):
        def describe_wait(reason):
            job = simulation.leader_machine.term.leader.get_job("a")
            run_until(simulation, lambda: job.wait is not None and job.wait.reason.startswith(reason))
            return format_status(read_status(simulation, simulation.leader_machine))

        simulation.start_job("a", value_count=6, interval_s=INTERVAL_S)
        run_until(simulation, lambda: "a" in simulation.leader_machine.term.leader.jobs)
        assert "every 60 s, on time" in describe_wait("waiting for the hospitals to compute")
        for hospital in simulation.hospitals[:3]:
            hospital.stop()
        assert "every 60 s, lacks hospitals" in describe_wait("waiting for hospitals:")

    simulation = SizedJobsSimulation(hospital_count=12, link_bytes_per_s=1000, key_lifetime_s=900, timeout_s=3)
    simulation.contributor_type = SlowContributor
    simulation.run(run_job)
