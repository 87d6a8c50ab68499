"""The metrics agree with the status, beside a paused job and at a replica that has lost its disk."""

from prometheus_client.parser import text_string_to_metric_families

from padsum.dashboard.metrics import render_metrics
from tests.simulation.sized_jobs import SizedJobsSimulation
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy
from tests.simulation.test_status import read_status, valid_certificate

__all__ = ["valid_certificate"]


def list_samples(status, name):
    families = text_string_to_metric_families(render_metrics(status).decode())
    return [sample for family in families for sample in family.samples if sample.name == name]


def test_hospital_in_every_round_has_missed_none_beside_a_paused_job():
    """PadsumHospitalLeftOut follows this metric."""

    def run_jobs(simulation):
        (hospital := simulation.hospitals[-1]).stop()
        simulation.start_job("a", value_count=6, interval_s=1)
        assert all(simulation.wait_for_round("a", 30) for _ in range(3))
        simulation.pause_job("a")
        hospital.start()
        simulation.start_job("b", value_count=6, interval_s=1)
        assert all(simulation.wait_for_round("b", 30) for _ in range(5))
        assert simulation.leader_machine.term.leader.state.jobs["b"].count_missed_rounds(hospital.node_id) == 0
        samples = list_samples(
            read_status(simulation, simulation.leader_machine), "padsum_hospital_rounds_since_included"
        )
        values = [sample.value for sample in samples if sample.labels["hospital"] == hospital.name]
        assert values == [0]

    SizedJobsSimulation(hospital_count=12, link_bytes_per_s=1000, key_lifetime_s=60, timeout_s=3).run(run_jobs)


def test_counter_of_saved_rounds_does_not_fall_at_a_replica_with_an_empty_disk():
    """Prometheus takes the fall for a reset, and then counts the whole log as new rounds."""

    def run_faults(simulation):
        leader, other, follower = run_until_healthy(simulation)
        run_until(simulation, lambda: follower.coordinator.replica.state.saved_round_count)
        [before] = list_samples(read_status(simulation, follower), "padsum_rounds_saved_total")
        follower.stop()
        follower.disk.restore({})
        simulation.network.add_partition([follower], [leader, other])
        follower.start()
        simulation.timeline.run_until(simulation.timeline.now + 1)
        samples = list_samples(read_status(simulation, follower), "padsum_rounds_saved_total")
        assert all(sample.value >= before.value for sample in samples)
        simulation.network.partitions.clear()
        run_until(simulation, lambda: follower.coordinator.replica.is_caught_up)
        [after] = list_samples(read_status(simulation, follower), "padsum_rounds_saved_total")
        assert after.value >= before.value

    create_simulations("striped", 1)[0].run(run_faults)
