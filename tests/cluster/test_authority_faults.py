"""Rotations that are interrupted, followed by old disks, and followed by a restore of an earlier backup."""

import shutil

import pytest

from padsum.config.nodes import load_hospital_config
from padsum.launcher.cluster import list_daemon_names
from padsum.operations.authority import load_authority
from padsum.operations.site import read_site_status
from tests.support.authority import (
    check_former_authority_is_refused,
    start_remote_cluster,
    wait_for_certificates,
    wait_for_voters,
)
from tests.support.cluster import run_padsum

COORDINATOR_NAMES = [f"coordinator-{key}" for key in range(3)]


@pytest.fixture
def cluster(tmp_path):
    with start_remote_cluster(tmp_path) as cluster:
        yield cluster


def test_rotation_survives_a_dead_leader_old_disks_and_a_restore(cluster, tmp_path):
    office, former = tmp_path / "office", load_authority(tmp_path / "office")
    names, old_names = list_daemon_names(cluster.directory), ["coordinator-1", "key-server-0", "aggregator-0"]
    for name in old_names:
        cluster.nodes[name].kill()
        shutil.copytree(cluster.directory / name, tmp_path / "old" / name, ignore=shutil.ignore_patterns("etcd"))
    cluster.start(old_names)
    wait_for_voters(cluster)
    before = cluster.wait_for_rounds()
    site = load_hospital_config(cluster.directory / "hospital-3")
    epsilon = read_site_status(site).lifetime_epsilon

    # The command is interrupted before it publishes. One hospital gets the roster by hand, and passes it on.
    run_padsum("authority", "rotate", office, "--offline")
    cluster.nodes[leader_name := f"coordinator-{before.replication.leader_id}"].kill()
    cluster.nodes[site.name].kill()
    run_padsum("certificate", "install", site.bundle_directory, office / "authority/roster.json")
    cluster.start([site.name])
    wait_for_certificates(cluster, office, set(names) - {leader_name})
    cluster.wait_for_rounds(2)
    cluster.start([leader_name])
    wait_for_voters(cluster)

    for name in old_names:
        cluster.nodes[name].kill()
        shutil.rmtree(cluster.directory / name)
        (tmp_path / "old" / name).rename(cluster.directory / name)
    cluster.start(old_names)
    wait_for_certificates(cluster, office, names)
    wait_for_voters(cluster)
    assert cluster.wait_for_rounds(2).saved_round_count > before.saved_round_count
    check_former_authority_is_refused(cluster, former, tmp_path)

    run_padsum("job", "pause", office)
    run_padsum("backup", office, tmp_path / "backup")
    round_count, second = cluster.get_status().saved_round_count, load_authority(office)
    for name in COORDINATOR_NAMES:
        cluster.nodes[name].kill()
    run_padsum("authority", "rotate", office, "--offline")
    for name in COORDINATOR_NAMES:
        shutil.rmtree(cluster.directory / name / "data")
        run_padsum("certificate", "install", cluster.directory / name, office / "authority/roster.json")
        run_padsum("restore", cluster.directory / name, tmp_path / "backup")
    cluster.start(COORDINATOR_NAMES)
    cluster.wait_for_status(lambda status: status.saved_round_count == round_count, "the restored log has a leader")
    run_padsum("job", "resume", office)
    cluster.wait_for_inclusion(3)
    wait_for_certificates(cluster, office, names)
    wait_for_voters(cluster)
    check_former_authority_is_refused(cluster, second, tmp_path)
    assert read_site_status(load_hospital_config(site.bundle_directory)).lifetime_epsilon >= epsilon > 0

    run_padsum("backup", office, tmp_path / "backup")
    run_padsum("export-record", site.bundle_directory, "-o", tmp_path / "record.zip")
    assert "signed records of hospital 3" in run_padsum("verify", tmp_path / "backup", tmp_path / "record.zip").stdout
