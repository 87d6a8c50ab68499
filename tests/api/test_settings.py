"""Values that researchers pass as job keys and options."""

import os
import resource
import sys
from typing import get_args

import numpy as np
import pytest

from padsum import api
from padsum.datasets.writer import save_dataset
from padsum.errors import ConfigError
from padsum.learning.assumptions import resolve_prevalences
from padsum.learning.model import create_model
from padsum.learning.report.origin import JobOrigin
from padsum.learning.signed_job import MAX_STATEMENT_BYTES
from padsum.protocol.log import JobStatus
from padsum.protocol.messages import MAX_DESCRIPTION_BYTES
from tests.support.learning import build_dataset
from tests.support.operators import create_operator_signer


def test_numpy_values_and_ranges_are_plain_values():
    expected = api.build_job(privacy={"epsilon": 2.0}, rounds=30, hospital_ids=[0, 1, 2])
    for hospital_ids in (range(3), np.arange(3), list(np.arange(3))):
        assert (
            api.build_job(privacy={"epsilon": np.float64(2)}, rounds=np.int64(30), hospital_ids=hospital_ids)
            == expected
        )
    with pytest.raises(ConfigError, match="1j is a complex"):
        api.build_job(rounds=1j)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"name": "caf\udce9"}, "job.name has a text that is not UTF-8"),
        ({"trainer_options": {"seed": 2**100}}, "job.trainer_options has an integer"),
    ],
    ids=["text", "integer"],
)
def test_setting_without_an_encoding_is_named(settings, message):
    with pytest.raises(ConfigError, match=message):
        create_model(api.build_job(parameter_count=600, **settings))


def test_every_signed_job_fits_the_message_that_offers_it():
    def sign_job(size_bytes):
        return create_model(
            api.build_job(parameter_count=600, trainer_options={"words": "a" * size_bytes}),
            signer=create_operator_signer(),
        )

    assert len(sign_job(MAX_STATEMENT_BYTES - 2000).describe_job()) + 2000 <= MAX_DESCRIPTION_BYTES
    with pytest.raises(ConfigError, match=r"shorten job\.trainer_options"):
        sign_job(MAX_STATEMENT_BYTES)


@pytest.mark.parametrize("prevalence", [[0.1, 0.3], ["0.1", "0.3"], np.array([0.1, 0.3])])
def test_list_of_numbers_is_no_prevalence(prevalence):
    with pytest.raises(ConfigError, match="several numbers"):
        resolve_prevalences(prevalence, ["a", "b"])
    assert resolve_prevalences(["0.1", "b=0.3"], ["a", "b"]) == {"a": 0.1, "b": 0.3}


@pytest.mark.parametrize("hospital_count", [None, 12, 30])
def test_simulation_trains_only_the_cohort(tmp_path, hospital_count):
    save_dataset(tmp_path, build_dataset(1200))
    job = api.build_job(tmp_path, rounds=4, evaluation_interval=2, parameter_count=100, hospital_ids=range(10, 22))
    history = api.simulate_job(job, tmp_path, hospital_count=hospital_count).history
    assert {item.participant_count for item in history.evaluations} == {12}


@pytest.mark.parametrize("status", [*get_args(JobStatus), "ended", "finished"])
def test_report_describes_every_status(status):
    times = {"start_wall_time": 0.0, "last_round_wall_time": None}
    origin = JobOrigin(federation_name=None, job_number=1, job_id="a", status=status, **times)
    assert status in origin.describe_status(0, 5)


@pytest.mark.parametrize(("hospital_count", "partition_count"), [(None, 22), (30, 30)])
def test_simulated_flower_clients_have_the_ids_of_the_cohort(tmp_path, monkeypatch, hospital_count, partition_count):
    flower = pytest.importorskip("flwr.client")
    partitions = set()

    class Client(flower.NumPyClient):
        def __init__(self, context):
            self.partition = context.node_config["partition-id"], context.node_config["num-partitions"]

        def get_parameters(self, config):
            return [np.zeros((2, 2))]

        def fit(self, arrays, config):
            partitions.add(self.partition)
            return arrays, 1, {}

    monkeypatch.setattr(sys.modules["__main__"], "Client", Client, raising=False)
    save_dataset(tmp_path, build_dataset(1200))
    job = api.build_job(backbone="none", trainer="flower:__main__:Client", rounds=1, hospital_ids=range(10, 22))
    api.simulate_job(job, tmp_path, hospital_count=hospital_count)
    assert partitions == {(hospital_id, partition_count) for hospital_id in range(10, 22)}


def test_simulation_maps_more_arrays_than_the_soft_limit_of_open_files(tmp_path):
    save_dataset(tmp_path, build_dataset(20))
    job, limits = api.build_job(tmp_path, rounds=1, parameter_count=100), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(map(int, os.listdir("/proc/self/fd"))) + 32, limits[1]))
    try:
        assert api.simulate_job(job, [tmp_path] * 40).history.is_finished
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
