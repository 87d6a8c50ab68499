"""The authority is rotated, renews certificates and is replaced, while a job runs. Its directory holds no node."""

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
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path):
    with start_remote_cluster(tmp_path) as cluster:
        yield cluster


def test_rotations_and_renewals_reach_running_nodes_and_those_that_were_down(cluster, tmp_path):
    office, first = tmp_path / "office", load_authority(tmp_path / "office")
    follower_name = f"coordinator-{(cluster.get_status().replication.leader_id + 1) % 3}"
    down_names, names = ["hospital-12", follower_name], list_daemon_names(cluster.directory)
    for name in down_names:
        cluster.nodes[name].kill()
    old_disk = shutil.copytree(cluster.directory / "hospital-12", tmp_path / "old-disk")
    process_ids = {name: cluster.nodes[name].pid for name in names if name not in down_names}
    run_padsum("backup", office, tmp_path / "backup")

    for _ in range(2):
        run_padsum("authority", "rotate", office)
        cluster.wait_for_rounds(2)
    wait_for_certificates(cluster, office, process_ids)
    cluster.start(down_names)
    cluster.wait_for_inclusion(12)
    wait_for_certificates(cluster, office, names)
    wait_for_voters(cluster)
    check_former_authority_is_refused(cluster, first, tmp_path)

    run_padsum("job", "update", office, "--set", "rounds=90000")
    run_padsum("certificate", "renew", office)
    wait_for_certificates(cluster, office, names)
    wait_until(lambda: "not installed" not in run_padsum("certificate", "list", office).stdout, "all are presented")

    cluster.nodes["hospital-12"].kill()
    shutil.rmtree(cluster.directory / "hospital-12")
    old_disk.rename(cluster.directory / "hospital-12")
    cluster.start(["hospital-12"])
    cluster.wait_for_inclusion(12)
    wait_for_certificates(cluster, office, names)

    # This operator's bundle has seen none of the commands.
    run_padsum("job", "update", cluster.directory, "--set", "rounds=80000")
    run_padsum("backup", cluster.directory, tmp_path / "backup")
    wait_for_certificates(cluster, office, ["operator-admin"])
    assert process_ids == {name: cluster.nodes[name].pid for name in process_ids}
    run_padsum("verify", cluster.directory)


def test_sites_adopt_a_replacement_and_keep_their_ledgers_the_log_and_the_backup(cluster, tmp_path):
    office, names = tmp_path / "office", list_daemon_names(cluster.directory)
    run_padsum("backup", office, tmp_path / "backup")
    (thief := tmp_path / "thief").mkdir()
    shutil.copytree(office / "operator-admin", thief / "operator-admin")
    shutil.copytree(office / "authority", thief / "authority")
    run_padsum("member", "add", thief)
    run_padsum("authority", "rotate", thief)
    wait_for_certificates(cluster, thief, names)
    site = load_hospital_config(cluster.directory / "hospital-3")
    round_count, epsilon = cluster.wait_for_rounds().saved_round_count, read_site_status(site).lifetime_epsilon

    assert "the addition of hospital-13" in run_padsum("authority", "replace", office, expected_exit_code=2).stderr
    output = run_padsum("authority", "replace", office, "--discard-changes").stdout
    arguments = office / "authority/roster.json", "--fingerprint", output.split("fingerprint is ")[1][:32]
    result = run_padsum("authority", "adopt", site.bundle_directory, *arguments, expected_exit_code=2)
    assert "--discard-changes" in result.stderr
    for name in (*names, "operator-admin"):
        run_padsum("authority", "adopt", cluster.directory / name, *arguments, "--discard-changes")
    wait_until(lambda: not any(map(cluster.is_running, names)), "every daemon has exited")
    cluster.start(names)

    status = cluster.wait_for_inclusion(3)
    assert status.saved_round_count > round_count
    assert [hospital.hospital_id for hospital in status.hospitals] == list(range(13))
    assert read_site_status(load_hospital_config(site.bundle_directory)).lifetime_epsilon >= epsilon > 0
    wait_for_voters(cluster)
    check_former_authority_is_refused(cluster, load_authority(thief), tmp_path)
    run_padsum("status", thief, expected_exit_code=1)
    run_padsum("backup", office, tmp_path / "backup")
    run_padsum("export-record", site.bundle_directory, "-o", tmp_path / "record.zip")
    run_padsum("verify", tmp_path / "backup", tmp_path / "record.zip", *arguments[1:])
    run_padsum("member", "add", office, "--new-site")
    assert (office / "hospital-14").is_dir()
    run_padsum("verify", cluster.directory)
