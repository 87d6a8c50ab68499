"""A federation of 0.5.0 is upgraded node by node while its job runs, by the steps of docs/upgrading.md."""

import json

import pytest

from padsum.api.calls import call_coordinators
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.operations.ports import PortAllocator
from tests.released.nodes import Nodes, reserve_ports
from tests.released.recording import FIFTH_COMMIT, Release, record_federation
from tests.support.cluster import run_padsum
from tests.support.refusals import read_unexpected_refusals
from tests.support.waiting import wait_until

HOSPITAL_COUNT = 12
# Each release leads, and follows, among nodes of both.
FIRST_NAMES = ("hospital-0", "coordinator-0", "hospital-1")


def wait_for_every_hospital(nodes):
    round_id = nodes.wait_for_status(bool, "a leader answers")["version_round_id"]
    return nodes.wait_for_status(
        lambda status: (
            all((item["last_included_round_id"] or 0) > round_id for item in status["hospitals"])
            and all(item["state"] in ("leader", "follower") for item in status["replication"]["replicas"])
        ),
        "every hospital contributes, and every coordinator votes",
    )


def upgrade_nodes(nodes, names):
    nodes.stop(names)
    nodes.start(names)
    return wait_for_every_hospital(nodes)


def read_lifetime_costs(directory):
    return [
        PrivacyLedger(directory / f"hospital-{index}/data" / LEDGER_NAME).get_lifetime_cost()
        for index in range(HOSPITAL_COUNT)
    ]


def run_job(directory, number):
    """Return the model format of a new job, once it has finished."""
    options = "--data", directory.parent / "dataset", "--set=rounds=20", "--set=parameter_count=1200"
    run_padsum("job", "start", directory, *options)
    result = run_padsum("job", "wait", directory, "--job", number, "--timeout", 400, expected_exit_code=None)
    assert not result.returncode, result.stderr + run_padsum("status", directory, expected_exit_code=None).stdout
    return call_coordinators(directory, lambda client: client.get_progress(number)).format_version


@pytest.fixture
def nodes(tmp_path):
    release = Release(FIFTH_COMMIT, tmp_path)
    if not release.extract_source():
        pytest.skip(f"this checkout lacks commit {release.commit}")
    with record_federation(release, image_count=400, job_options="--set rounds=100000"):
        release.run_command("backup federation backup")
    nodes = Nodes(release, tmp_path)
    with PortAllocator() as port_allocator:
        wait_until(lambda: reserve_ports(port_allocator, nodes.directory), "the ports are reserved")
        yield nodes
        nodes.stop(nodes.names)


@pytest.mark.timeout(1200)
def test_job_runs_throughout_the_upgrade_and_later_jobs_get_the_new_format(nodes, tmp_path):
    directory, old_costs = nodes.directory, read_lifetime_costs(nodes.directory)
    nodes.start(nodes.names, is_release=True)
    wait_for_every_hospital(nodes)
    for name in FIRST_NAMES:
        upgrade_nodes(nodes, [name])
    for leader_id, number in ((0, 3), (1, 4)):
        run_padsum("handover", directory, "--to", leader_id)
        wait_for_every_hospital(nodes)
        assert run_job(directory, number) == 6
    run_padsum("cluster-version", directory, "--commit", expected_exit_code=1)

    other_names = [name for name in nodes.names if name not in FIRST_NAMES]
    for name in (item for item in other_names if not item.startswith("hospital")):
        upgrade_nodes(nodes, [name])
    upgrade_nodes(nodes, [name for name in other_names if name.startswith("hospital")])
    run_padsum("cluster-version", directory, "--commit")
    assert run_job(directory, 5) == 7

    run_padsum("job", "stop", directory, "--job", 2, "--yes")
    run_padsum("backup", directory, tmp_path / "backup")
    nodes.stop(nodes.names)
    jobs = json.loads(run_padsum("job", "list", tmp_path / "backup", "--json").stdout)
    assert [job["number"] for job in jobs] == [1, 2, 3, 4, 5]
    assert all(new > old for new, old in zip(read_lifetime_costs(directory), old_costs, strict=True))
    assert not read_unexpected_refusals(directory)
    run_padsum("verify", directory)
