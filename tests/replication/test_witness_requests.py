from tests.support.waiting import wait_until_async


async def test_leader_without_a_model_asks_hospitals_for_their_entries(cluster):
    """It opens no session, in which they would otherwise arrive."""
    await cluster.wait_until_healthy()
    leader = cluster.replicas[(await cluster.find_leader())[0]]
    await wait_until_async(lambda: not leader.needs_witnesses, "the election had ended")
    leader.model_problem = "the current model cannot be rebuilt"
    assert leader.needs_witnesses
