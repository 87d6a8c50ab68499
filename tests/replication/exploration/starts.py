"""The states from which searches start. In each, replica 0 has been the leader, if there has been one."""

from tests.replication.exploration.process import REPLICA_IDS
from tests.replication.exploration.search import Run
from tests.replication.exploration.world import Disk


def start_empty():
    run = Run()
    for key in REPLICA_IDS:
        run.start_process(key)
    return run


def start_healthy():
    run = start_empty().run_until()
    run.require_progress()
    assert run.nodes[0].machine.leader is not None
    return run


def start_without_leader():
    """The leader has crashed during a commit."""
    run = start_healthy()
    run.propose_entry(0)
    run = run.run_until(lambda run: len(run.nodes[1].log) == 2)
    run.crash_process(0)
    return run


def start_with_handover():
    """The leader yields to replica 2 during a commit."""
    run = start_healthy()
    run.propose_entry(0)
    run.hand_over(0, 2)
    return run


def start_with_slow_leader():
    """The leader's disk lacks a committed entry."""
    run = start_healthy()
    run.delay_action((Run.write_disk, 0, "disk"))
    run.propose_entry(0)
    run = run.run_until_idle()
    assert run.nodes[0].machine.leader.head.index > len(run.nodes[0].log)
    return run


def start_restarted():
    """All replicas have restarted during a commit."""
    run = start_without_leader()
    for key in REPLICA_IDS:
        run.start_process(key)
    return run


def start_with_exclusion():
    run = start_healthy()
    run.crash_process(2)
    run = run.run_until()
    assert run.nodes[1].log[-1].entry.excluded_ids == (2,)
    return run


def start_with_stale_majority():
    """A version is committed on replica 0, which is down, and on 1, which has lost it."""
    run = start_healthy()
    run.cut_links(2, *REPLICA_IDS)
    run.propose_entry(0)
    run = run.run_until(lambda run: run.nodes[0].commit_index == 2)
    run.crash_process(0)
    run.start_process(1, kept_count=1)
    run.cut_links(None)
    return run


def start_forced():
    """An operator has given up the version that only replica 0 holds."""
    run = start_with_stale_majority().run_until_idle()
    run.force_recovery()
    return run


def start_with_forgotten_recovery():
    """Replica 1 alone holds a forced recovery and a later version. It is down, and an operator gives them up too."""
    run = start_forced().run_until(lambda run: run.nodes[1].commit_index == 2)
    run.propose_entry(next(key for key in (1, 2) if run.nodes[key].machine.leader))
    run = run.run_until_idle()
    run.crash_process(1)
    run.start_process(2, kept_count=1)
    run.start_process(0, kept_count=1)
    run = run.run_until_idle()
    run.force_recovery()
    return run


def start_with_returned_replica():
    """The excluded replica 2 has returned while replica 1 was cut off, and is now cut off itself."""
    run = start_with_exclusion()
    run.start_process(2)
    run = run.run_until(lambda run: run.nodes[2].machine.view.own.generation)
    run.cut_links(1, *REPLICA_IDS)
    run = run.run_until_idle()
    run.cut_links(2, *REPLICA_IDS)
    return run


def start_with_lagging_follower():
    """A witnessed entry is committed without replica 2, whose disk is slow. Replica 1 has lost it."""
    run = start_healthy()
    run.delay_action((Run.write_disk, 2, "disk"))
    run.propose_entry(0)
    run = run.run_until_idle()
    run.start_process(1, kept_count=1)
    return run


def start_with_delayed_append():
    """Replica 1 has succeeded a leader whose last request to replica 2 is still on its way."""
    run = start_healthy()
    run.propose_entry(0)
    run.delay_action(next(step for step in run.list_steps() if step[:2] == (Run.deliver_append, 2)))
    run.cut_links(0, *REPLICA_IDS)
    return run.run_until(lambda run: run.nodes[1].commit_index == 2)


def start_with_deposed_leader():
    """Replicas 1 and 2 have committed in a new generation. The old one's leader has its only etcd member."""
    run = start_empty()
    for key in (1, 2):
        run.delay_action((Run.join_etcd, key, 0))
    run = run.run_until()
    run.cut_links(0, *REPLICA_IDS)
    for key in (1, 2):
        run.deliver_report(key, 0, None)
    run.delayed = ()
    run = run.run_until(lambda run: run.nodes[1].commit_index == 2)
    run.cut_links(1, *REPLICA_IDS)
    return run


def _commit_version(run):
    run.propose_entry(next(key for key, node in enumerate(run.nodes) if node.machine and node.machine.leader))
    return run.run_until()


def _recover_log(run):
    run = run.run_until()
    run.force_recovery()
    return _commit_version(run.run_until())


def _back_up_and_continue():
    """Return a run with two versions, and the backup of the first. Any replica may get that, or an empty disk."""
    run = start_healthy()
    run.spare_disks = frozenset({(None, Disk())})
    run = _commit_version(run)
    backup = Disk(0, run.nodes[0].log, run.nodes[0].commit_index)
    run.spare_disks |= {(None, backup)}
    run.wall_time += 100
    return _commit_version(run), backup


def start_with_restored_leader():
    """All replicas have elected a leader on a backup. Now the intact disk of 2 is back, and the witnesses are late."""
    run, backup = _back_up_and_continue()
    intact_disk = run.get_disk(2)
    for key in REPLICA_IDS:
        run.swap_disk(key, "disk", backup)
    run = run.run_until()
    run.swap_disk(2, "disk", intact_disk)
    run.delay_action((Run.connect_witnesses, intact_disk.log[-1].entry.work))
    # The old log may commit a version of its own, or the intact disk may go again.
    run.recovery_count = 2
    return run


def start_with_two_recoveries():
    """Replica 0 holds a forced recovery from a backup, and the others a later one that does not know of it."""
    run, backup = _back_up_and_continue()
    run.crash_process(2)
    for key in (0, 1):
        run.swap_disk(key, "disk", backup)
    run = _recover_log(run)
    run.crash_process(0)
    run.swap_disk(1, "disk", Disk())
    run.start_process(2)
    run = _recover_log(run)
    for key in REPLICA_IDS:
        run.start_process(key)
    return run


def _commit_after_forgotten_recovery():
    """Return a run that has committed a version after forgetting a forced recovery, and a disk that has it."""
    run, backup = _back_up_and_continue()
    run.crash_process(0)
    for key in (1, 2):
        run.swap_disk(key, "disk", backup)
    run = _recover_log(run)
    recovered_disk = run.get_disk(2)
    for key in REPLICA_IDS:
        run.swap_disk(key, "disk", backup)
    return _commit_version(run.run_until()), recovered_disk


def start_with_forked_logs():
    """Replica 2 holds a forced recovery. The others have forgotten it, and have committed a later version."""
    run, recovered_disk = _commit_after_forgotten_recovery()
    run.swap_disk(2, "disk", recovered_disk)
    run.recovery_count = 2
    return run


def start_with_restarted_recovery():
    """A leader has restarted on a forced recovery. Replica 0 returns with a version that was committed meanwhile."""
    run, recovered_disk = _commit_after_forgotten_recovery()
    later_disk = run.get_disk(0)
    for key in REPLICA_IDS:
        run.swap_disk(key, "disk", recovered_disk)
    run = run.run_until()
    run.swap_disk(0, "disk", later_disk)
    run.recovery_count = 2
    return run


def start_with_unconfirmed_version():
    """All replicas have restarted while only replica 0 had stored a version."""
    run = start_healthy()
    run.propose_entry(0)
    run = run.run_until(lambda run: len(run.nodes[0].log) == 2)
    for key in REPLICA_IDS:
        run.start_process(key)
    return run


def _grow(run):
    run.change_roster(5)
    for key in (3, 4):
        run.start_process(key)
    return run


def start_growing():
    """The roster has five replicas, and the two new ones have just started."""
    return _grow(start_healthy())


def start_shrinking():
    """The roster has three replicas again, and the leader is not among them."""
    run = start_growing().run_until()
    run.hand_over(0, 4)
    run = run.run_until()
    run.change_roster(3)
    return run


def _commit_without_two(run, first_id, second_id):
    """Commit a version on those two replicas and on 4. All three then stop, and the other two restart."""
    run.cuts = frozenset(
        pair
        for key in {0, 1, 2, 3} - {first_id, second_id}
        for other in run.replica_ids
        for pair in ((key, other), (other, key))
    )
    run.propose_entry(0)
    run = run.run_until_idle()
    assert run.nodes[0].log[run.nodes[0].commit_index - 1].entry.is_work
    run.cut_links(None)
    for key in run.replica_ids:
        run.crash_process(key)
    return run


def _restart_with_two_old_disks(run, kept_count, *other_ids):
    for key in (0, 1):
        run.start_process(key, kept_count)
    for key in other_ids:
        run.start_process(key)
    return run


def start_grown_after_exclusion():
    """Five replicas have stopped. 0 and 1 start with disks from when they were the only two voters of three."""
    run = start_with_exclusion()
    kept_count = len(run.nodes[0].log) + 1
    run = _commit_version(run)
    run.start_process(2)
    run = _commit_without_two(_grow(run.run_until()).run_until(), 0, 1)
    return _restart_with_two_old_disks(run, kept_count)


def start_grown_without_witnesses():
    """The same, while no witness answers."""
    run = start_grown_after_exclusion()
    run.has_witnesses = False
    return run


def start_grown_with_slow_disk():
    """Five replicas have stopped, after a change during which the disk of 2 was slow. 0 and 1 have forgotten it."""
    run = start_healthy()
    run.delay_action((Run.write_disk, 2, "disk"))
    run = _grow(run).run_until_idle()
    if run.nodes[0].machine.view.quorum.counts != (5,):
        run.delayed = ()
        run = run.run_until(lambda run: run.nodes[0].machine.view.quorum.counts == (5,))
    run = _commit_without_two(run, 0, 1)
    run.delayed = ()
    return _restart_with_two_old_disks(run, 1, 2)


def start_grown_with_empty_disks():
    """Only the leader knew that the change to five is committed. Its disk and that of 2 are now empty."""
    run = start_growing().run_until(lambda run: run.nodes[0].machine.view.quorum.counts == (5,))
    for key in (0, 2):
        run.start_process(key, kept_count=0)
    return run


STARTS = {name.removeprefix("start_"): value for name, value in globals().items() if name.startswith("start_")}
