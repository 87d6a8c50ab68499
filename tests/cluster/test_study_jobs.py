"""Jobs that measure and do not train, against a running cluster."""

import json
from functools import partial
from unittest import mock

import numpy as np
import pytest

from padsum import api
from padsum.api.calls import call_coordinators
from padsum.datasets.dataset import read_manifest
from padsum.errors import ConfigError
from padsum.learning.calibration import LabelCalibration
from padsum.learning.head import BuiltinHead
from padsum.learning.weights import Weights
from tests.support.cluster import FEATURE_COUNT, run_padsum, start_cluster, write_dataset
from tests.support.waiting import wait_until

COHORT = f"hospital_ids={list(range(11))}"


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    directory = tmp_path_factory.mktemp("study")
    with start_cluster(directory, {"job": None, "rounds": {"interval_s": 0}}) as cluster:
        yield cluster.directory


def write_model(federation, path, threshold):
    """Its logit rises with the feature that decides the label."""
    job = api.build_job(federation.parent / "dataset", name="given", parameter_count=100)
    linear_weights = 4 * np.eye(1, FEATURE_COUNT + 1)
    parameters = np.pad(BuiltinHead(job).expand_linear_weights(linear_weights), (FEATURE_COUNT, 0))
    api.save_model(Weights(job, parameters, 20, (LabelCalibration(2.0, 0.0, (threshold, -0.5), 0.5),)), path)
    return path


def test_count_takes_one_round_and_names_a_label_that_no_hospital_has(federation, tmp_path):
    """Each hospital has about 300 cases."""
    output = run_padsum("job", "count", federation, "--min-cases", 100).stdout
    assert "over 12 hospitals" in output and "Hospitals with 100 cases or more" in output
    assert (
        json.loads(run_padsum("report", federation, "--json").stdout)["counts"]["labels"]["pneumonia"]["hospitals"][
            "high"
        ]
        > 8
    )
    run_padsum("report", federation, "-o", tmp_path / "report.html")
    assert "has no model" in run_padsum("export", federation, "-o", tmp_path / "model", expected_exit_code=1).stderr
    assert (
        api.count_cases(federation, federation.parent / "dataset", min_cases=1000).labels["pneumonia"].hospitals.low < 4
    )
    error = run_padsum("job", "count", federation, "--label", "Mass", expected_exit_code=2).stderr
    assert "job.labels has ['mass'], but this hospital has ['pneumonia']" in error


def test_evaluation_reports_the_given_thresholds(federation, tmp_path):
    path = write_model(federation, tmp_path / "model.safetensors", 0.7)
    output = run_padsum("job", "evaluate", federation, path, "--set", COHORT).stdout
    assert "epsilon 3.5" in output and "Results of 11 hospitals" in output and "(balanced)" in output
    assert "Missing" not in output
    report = json.loads(run_padsum("report", federation, "--json", "--data", federation.parent / "dataset").stdout)
    measured, exact = (report[name]["pneumonia"] for name in ("test_metrics", "local_metrics"))
    assert measured["thresholds"] == pytest.approx(exact["thresholds"], abs=0.05)
    assert exact["estimates"]["balanced_sensitivity"]["value"] < 0.6
    for name in ("auc", "balanced_sensitivity", "balanced_specificity", "sensitive_specificity"):
        assert measured["estimates"][name]["value"] == pytest.approx(exact["estimates"][name]["value"], abs=0.15)
    run_padsum("report", federation, "-o", tmp_path / "report.html")
    assert "round 2 of 2" in run_padsum("history", federation).stdout
    assert "evaluate-given" in run_padsum("job", "list", federation).stdout
    assert api.fetch_model(federation, best=True).calibration == api.load_model(path).calibration


def test_evaluation_that_hospitals_refuse_fails_without_a_round(federation, tmp_path):
    path = write_model(federation, tmp_path / "model.safetensors", 0.0)
    error = run_padsum("job", "evaluate", federation, path, "--set", "dataset=absent", expected_exit_code=2).stderr
    assert "no data set for job.dataset='absent'" in error
    assert api.list_jobs(federation)[-1]["status"] == "stopped"
    assert not api.read_history(federation).spent_costs


def test_subgroups_of_a_data_set_without_attributes_are_refused(federation, tmp_path):
    path = write_model(federation, tmp_path / "model.safetensors", 0.0)
    with pytest.raises(ConfigError, match="needs the sex of the images"):
        api.evaluate_model(federation, path, subgroups=["sex"])


def test_plugin_is_evaluated_only_if_the_caller_names_it(federation, tmp_path):
    job = api.build_job(federation.parent / "dataset", trainer="absent_module:Trainer", parameter_count=3)
    api.save_model(Weights(job, np.zeros(3, np.float32)), path := tmp_path / "model.safetensors")
    assert "--trainer" in run_padsum("job", "evaluate", federation, path, expected_exit_code=2).stderr


def test_count_after_a_new_import_gets_no_result_of_an_interrupted_one(tmp_path):
    def interrupt_count():
        with mock.patch("padsum.api.study.wait_for_report", side_effect=TimeoutError), pytest.raises(TimeoutError):
            count_cases()
        api.wait_for_job(cluster.directory)

    with start_cluster(tmp_path, {"job": None, "rounds": {"interval_s": 0}}) as cluster:
        data_directory = cluster.directory.parent / "dataset"
        count_cases = partial(api.count_cases, cluster.directory, data_directory, report_warning=print)
        interrupt_count()
        count_cases()
        assert len(api.list_jobs(cluster.directory)) == 1
        interrupt_count()
        write_dataset(data_directory, 20)
        revisions = [{"default": read_manifest(data_directory).revision}] * 12
        get_status = partial(call_coordinators, cluster.directory, lambda client: client.get_status(job_id="any"))
        wait_until(lambda: list(get_status().dataset_revisions.values()) == revisions, "all sites have the import")
        count_cases()
        assert len(api.list_jobs(cluster.directory)) == 3
