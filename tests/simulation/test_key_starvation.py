"""A job whose round fits the key links saves rounds, whatever other jobs wait for and however the devices hold keys."""

import asyncio

import pytest

from padsum.hospital.jobs import HospitalJobs
from padsum.protocol.leader.job import JobCoordinator
from tests.simulation.devices import DeviceService
from tests.simulation.sized_jobs import SizedJobsSimulation


class DroppingDevices(DeviceService):
    """They hold only the keys of a direction's last `enc_keys` call, and a pad takes several calls."""

    def serve_call(self, machine, peer_id, call, request):
        if call == "enc_keys":
            self.copies = {key: copy for key, copy in self.copies.items() if key[0] != (machine.node_id, peer_id)}
        status, body = super().serve_call(machine, peer_id, call, request)
        return status, body | {"max_key_per_request": 1} if call == "status" else body


def check_job_is_not_starved(simulation, job_id, other_job_id, timeout_s):
    """A job without a round must get one once the other is paused, which shows that the links can hold it."""
    has_round = simulation.wait_for_round(job_id, timeout_s)
    if not has_round:
        simulation.pause_job(other_job_id)
        assert simulation.wait_for_round(job_id, 30)
    assert has_round


@pytest.mark.parametrize("needs_long_timeout", [False, True])
def test_small_job_with_a_long_interval_does_not_starve_a_large_job(monkeypatch, needs_long_timeout):
    if needs_long_timeout:
        choose_timeout = JobCoordinator.choose_timeout
        monkeypatch.setattr(JobCoordinator, "choose_timeout", lambda job, **_: choose_timeout(job))

    def run_jobs(simulation):
        simulation.start_job("a", value_count=6, interval_s=3600)
        assert simulation.wait_for_round("a", 30)
        simulation.start_job("b", value_count=16_000, interval_s=0)
        check_job_is_not_starved(simulation, "b", "a", timeout_s=100)

    SizedJobsSimulation(hospital_count=12, link_bytes_per_s=60, key_lifetime_s=100, timeout_s=5).run(run_jobs)


def test_long_interval_does_not_starve_its_own_job():
    def run_jobs(simulation):
        simulation.start_job("a", value_count=16_000, interval_s=3600)
        assert simulation.wait_for_round("a", 100)

    SizedJobsSimulation(hospital_count=12, link_bytes_per_s=60, key_lifetime_s=100, timeout_s=5).run(run_jobs)


def test_paced_job_that_too_many_sites_refuse_reserves_no_key(monkeypatch):
    def refuse_at_first_site(jobs, job, get_abstention=HospitalJobs.get_abstention):
        is_refused = job is not None and job.job_id == "a" and asyncio.get_running_loop().machine.node_id == 0
        return "refused" if is_refused else get_abstention(jobs, job)

    def run_jobs(simulation):
        simulation.start_job("a", value_count=11_000, interval_s=45, cohort_ids=range(10))
        assert simulation.wait_for_round("a", 30)
        monkeypatch.setattr(HospitalJobs, "get_abstention", refuse_at_first_site)
        simulation.hospitals[0].stop()
        simulation.hospitals[0].start()
        simulation.start_job("b", value_count=11_000, interval_s=0, cohort_ids=range(1, 12))
        # A first round may take its key before the reservation has grown.
        simulation.wait_for_round("b", 45)
        assert simulation.count_rounds("a") == 1
        check_job_is_not_starved(simulation, "b", "a", timeout_s=90)

    SizedJobsSimulation(hospital_count=12, link_bytes_per_s=100, key_lifetime_s=60, timeout_s=3).run(run_jobs)


def test_paced_job_saves_rounds_on_devices_that_drop_unfetched_keys():
    def run_jobs(simulation):
        simulation.start_job("a", value_count=6, interval_s=8)
        simulation.timeline.run_until(simulation.timeline.now + 4 * 8)
        assert simulation.devices.expiry_times
        assert simulation.count_rounds("a") >= 2

    simulation = SizedJobsSimulation(hospital_count=10, link_bytes_per_s=1, key_lifetime_s=900, timeout_s=6)
    simulation.devices = DroppingDevices(simulation, rate_bytes_per_s=400)
    simulation.run(run_jobs)
