"""A federation whose sites have used up their lifetime budgets goes on with new patients."""

import json
import shutil

from padsum.config.federation import parse_federation
from padsum.config.nodes import load_hospital_config
from padsum.operations.site_resources import add_dataset
from tests.support.cluster import RunningCluster, build_federation_table, run_padsum
from tests.support.learning import FEATURE_COUNT
from tests.support.patients import BACKBONE, import_patients
from tests.support.waiting import wait_until

HOSPITAL_IDS = range(12)
JOB_KEYS = f'backbone="{BACKBONE}"', f"feature_count={FEATURE_COUNT}", "parameter_count=1000", "rounds=6"


def test_sites_join_again_with_new_patients_also_after_the_loss_of_data(tmp_path):
    def import_all(patient_numbers):
        for key in HOSPITAL_IDS:
            bundle = cluster.directory / f"hospital-{key}"
            import_patients(bundle / "dataset", patient_numbers, bundle, label_names="pneumonia")
            add_dataset(load_hospital_config(bundle), "adults", bundle / "dataset")

    def start_job(expected_exit_code=0):
        settings = (f"--set={item}" for item in JOB_KEYS)
        return run_padsum(
            "job", "start", cluster.directory, "--set=dataset=adults", *settings, expected_exit_code=expected_exit_code
        )

    def run_job():
        cluster.wait_for_status(
            lambda status: all((item.remaining_epsilon or 0) > 8 for item in status.hospitals), "all report a budget"
        )
        start_job()
        status = cluster.wait_for_status(lambda status: status.job.is_finished, "the job finishes")
        assert not any(item.problem for item in status.hospitals)

    def get_site_status():
        return json.loads(run_padsum("status", site_directory, "--json", expected_exit_code=None).stdout)

    overrides = {"job": None, "learning": {"lifetime_epsilon": 8.5}}
    with RunningCluster(tmp_path / "federation") as cluster:
        cluster.provision_federation(parse_federation(build_federation_table(tmp_path, overrides), "test federation"))
        site_directory = cluster.directory / "hospital-11"
        import_all(range(60))
        cluster.start()
        run_job()
        assert "lifetime_epsilon" in start_job(expected_exit_code=2).stderr
        assert "0 of 60 in data set adults can still join" in run_padsum("status", site_directory).stdout

        cluster.nodes["hospital-11"].kill()
        shutil.rmtree(site_directory / "data")
        import_all(range(40, 140))
        cluster.start(["hospital-11"])
        assert get_site_status()["dataset_budgets"][1]["eligible_count"] == 80
        run_job()

        status = wait_until(lambda: (item := get_site_status())["saved_count"] and item, "the site's rounds are stored")
        assert (status["job"]["patient_count"], status["job"]["left_out_count"]) == (100, 20)
        assert status["lifetime_epsilon"] <= 8.01
    run_padsum("verify", cluster.directory)
