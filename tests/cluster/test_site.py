"""A hospital's administrator follows docs/hospital.md, behind a proxy."""

import csv
import urllib.request

from prometheus_client.parser import text_string_to_metric_families

from padsum.config.nodes import load_hospital_config
from padsum.learning.weights import load_weights
from padsum.operations.site import read_site_status
from tests.support.cluster import run_padsum, start_cluster
from tests.support.proxy import PASSWORD, start_proxy
from tests.support.waiting import wait_until

NAME = "hospital-3"


def test_site_approves_pauses_refuses_and_leaves_behind_a_proxy(tmp_path):
    with start_proxy(tmp_path) as proxy, start_cluster(tmp_path, {"job": None}) as cluster:
        config = load_hospital_config(bundle := cluster.directory / NAME)

        def restart_site():
            cluster.nodes[NAME].stop()
            cluster.start([NAME])
            wait_until(lambda: read_site_status(config).leader_id is not None, "the site has a leader")

        def check_abstention(expected_state):
            cluster.wait_for_status(lambda status: status.hospitals[3].state == expected_state, expected_state)
            update_count = read_site_status(config).update_count
            cluster.wait_for_rounds(2)
            status = read_site_status(config)
            assert (status.abstention, status.update_count) == (expected_state, update_count)
            return status

        def export_model(directory, *arguments):
            run_padsum("export", directory, "--overwrite", "-o", path := tmp_path / "model.safetensors", *arguments)
            return load_weights(path).parameters.tobytes()

        run_padsum("site", "set", bundle, "--proxy", proxy.url.replace("site:", "other:"), "--no-proxy", "")
        output = run_padsum("doctor", bundle, expected_exit_code=1).stdout
        assert "through proxy" in output and "the proxy replied with status=40" in output and PASSWORD not in output
        run_padsum("site", "set", bundle, "--proxy", proxy.url, "--require-approval")
        run_padsum("doctor", bundle)
        log_offset = len(proxy.log_path.read_text())
        restart_site()

        job_arguments = ("--data", tmp_path / "dataset", "--set", "parameter_count=1000")
        run_padsum("job", "start", cluster.directory, *job_arguments, "--set", "rounds=5000")
        assert check_abstention("awaiting approval").update_count == 0
        code = run_padsum("site", "review", bundle).stdout.split()[-1]
        run_padsum("site", "approve", bundle, code)
        cluster.wait_for_inclusion(3)
        for address in (*config.coordinator_addresses.values(), config.keys.shards[0].address):
            assert f"CONNECT {address}" in proxy.log_path.read_text()[log_offset:]

        run_padsum("job", "update", cluster.directory)
        wait_until(lambda: read_site_status(config).job.revision == 1, "the new signature arrives")
        assert read_site_status(config).abstention is None
        run_padsum("job", "update", cluster.directory, "--set", "rounds=4000")
        check_abstention("awaiting approval")
        assert "may have changed" in run_padsum("site", "approve", bundle, code, expected_exit_code=2).stderr
        review = run_padsum("site", "review", bundle).stdout
        assert "rounds = 4000  # CHANGED from 5000" in review and "signed by operator-admin" in review
        run_padsum("site", "refuse", bundle)
        restart_site()
        check_abstention("refused")
        run_padsum("site", "pause", bundle)
        run_padsum("site", "approve", bundle, review.split()[-1])
        status = check_abstention("paused")

        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{status.metrics_port}/live") as response:
            assert response.read() == b"ok\n"
        with opener.open(f"http://127.0.0.1:{status.metrics_port}/metrics") as response:
            metrics = {item.name: item.samples for item in text_string_to_metric_families(response.read().decode())}
        assert metrics["padsum_site_updates"][0].value == status.update_count > 0
        assert len(metrics["padsum_site_link_stock_bytes"]) == 11
        assert 0 < status.job_epsilon == status.lifetime_epsilon < 8
        run_padsum("site", "resume", bundle)
        cluster.wait_for_inclusion(3)

        run_padsum("job", "stop", cluster.directory)
        run_padsum("job", "start", cluster.directory, *job_arguments, "--set", "name=second")
        check_abstention("awaiting approval")
        run_padsum("site", "set", bundle, "--no-require-approval")
        cluster.wait_for_inclusion(3)
        run_padsum("site", "leave", bundle)
        check_abstention("left")
        assert "has left" in run_padsum("site", "resume", bundle, expected_exit_code=2).stderr
        cluster.nodes[NAME].stop()
        assert cluster.wait_for_rounds().hospitals[3].state == "left"

        output = run_padsum("status", bundle).stdout
        assert "the daemon is stopped" in output and "left the federation" in output
        assert "'second'" in run_padsum("history", bundle).stdout
        assert export_model(bundle, "--job", 1) == export_model(cluster.directory, "--job", 1)
        rows = list(csv.DictReader(run_padsum("site", "sent", bundle).stdout.splitlines()))
        sent_ids, saved_ids = (
            {int(row["round_id"]) for row in rows if row["kind"] == kind} for kind in ("update", "saved")
        )
        rounds = cluster.call_operator(lambda client: client.get_rounds(1000))
        assert sent_ids >= saved_ids == {item.round_id for item in rounds if 3 in item.participant_ids}
        assert PASSWORD not in cluster.nodes[NAME].log_path.read_text()
