"""A leader is elected with the vote of a replica that its inherited log excludes."""

from padsum.protocol.log import VotersChanged
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy


def test_voter_that_missed_the_installation_joins_before_the_first_commit():
    def run_faults(simulation):
        leader, voter, excluded = run_until_healthy(simulation)
        leader.drops_etcd_reply = lambda: leader.is_committing(VotersChanged)
        excluded.stop()
        run_until(simulation, leader.drops_etcd_reply)
        leader.stop()
        for machine in (machines := simulation.coordinators):
            machine.drops_etcd_reply = lambda: True
        saved_count, old_number = len(simulation.checker.saved_rounds), get_report(voter).generation_number
        excluded.start()
        leader.start()
        simulation.timeline.run_until(simulation.timeline.now + 0.001)
        run_until(simulation, lambda: all(get_report(machine).generation_number > old_number for machine in machines))
        generation = get_report(voter).generation
        committed_ids, *_, last_ids = get_report(voter).local.excluded_id_sets
        assert (committed_ids, last_ids) == ((), (excluded.node_id,))
        restarted = voter if generation.bootstrap_replica_id == leader.node_id else leader
        restarted.stop()
        for machine in machines:
            del machine.drops_etcd_reply
        run_until(simulation, lambda: get_report(excluded).leader_id is not None)
        restarted.start()
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) > saved_count)
        assert get_report(excluded).generation == generation

    for simulation in create_simulations("striped"):
        simulation.run(run_faults)


def get_report(machine):
    return machine.replica_machine.view.own
