"""The states from which searches start. In each, replica 0 has been the leader, if there has been one."""

from tests.replication.exploration.process import REPLICA_IDS
from tests.replication.exploration.search import Run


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
    """An entry that no witness knows is committed on replica 0, which is down, and on 1, which has lost it."""
    run = start_healthy()
    run.cut_links(2, *REPLICA_IDS)
    run.propose_entry(0, "T")
    run = run.run_until(lambda run: run.nodes[0].commit_index == 2)
    run.crash_process(0)
    run.start_process(1, kept_count=1)
    run.cut_links(None)
    return run


def start_with_promises():
    """Replica 1 has a promise from 2, and has asked again. It cannot reach the leader, which has noticed nothing."""
    run = start_healthy()
    run.cut_links(0, *REPLICA_IDS)
    run.kill_etcd(1)
    for key in (1, 2):
        run.deliver_report(key, 0, None)
    run = run.run_until(lambda run: run.nodes[1].machine.view.own.is_fenced and run.nodes[1].reports[2].is_fenced)
    run.cut_links(0, 1)
    return run


STARTS = {name.removeprefix("start_"): value for name, value in globals().items() if name.startswith("start_")}
