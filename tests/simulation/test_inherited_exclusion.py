"""A leader is elected with the vote of a replica that its inherited log excludes."""

import asyncio

from padsum.protocol.log import VotersChanged
from padsum.replication.etcd.log import EtcdTerm
from padsum.replication.generations import Generations
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy


def test_voter_that_missed_the_installation_joins_before_the_first_commit(monkeypatch):
    [simulation] = create_simulations("striped", 1)
    append, install = EtcdTerm.append, Generations._install
    exclusions, failed_generations = [], []

    def run_faults(simulation):
        leader, _, excluded = run_until_healthy(simulation)

        async def append_without_reply_to_exclusion(self, record, timeout_s):
            await append(self, record, timeout_s)
            if isinstance(record.entry.body, VotersChanged) and not exclusions:
                exclusions.append(record.entry.body.excluded_ids)
                await asyncio.Event().wait()

        async def install_except_at_old_leader(self, source_id, request):
            if self._node.replica_id == leader.node_id and not failed_generations:
                failed_generations.append(request.generation.number)
                self._node.stop_voting()
            else:
                await install(self, source_id, request)

        monkeypatch.setattr(EtcdTerm, "append", append_without_reply_to_exclusion)
        monkeypatch.setattr(Generations, "_install", install_except_at_old_leader)
        excluded.stop()
        run_until(simulation, lambda: exclusions)
        leader.stop()
        saved_count = len(simulation.checker.saved_rounds)
        excluded.start()
        leader.start()
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) > saved_count)

    simulation.run(run_faults)
    assert len(exclusions) == len(failed_generations) == 1
