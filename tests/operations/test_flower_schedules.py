"""A Flower server's schedule in a federation that may still have hospitals of 0.5.0."""

import pytest
from msgspec.structs import replace

from padsum.operations.jobs import start_job
from tests.operations.test_initial_model_privacy import client  # noqa: F401
from tests.support.learning import NO_PRIVACY, build_job

pytest.importorskip("flwr.serverapp.strategy")

from tests.learning.plugins.test_flower_schedule import CLIENT, SERVERS, write_project


@pytest.mark.parametrize("cluster_version", [1, 2])
async def test_start_says_that_hospitals_of_0_5_0_ignore_a_schedule(client, tmp_path, cluster_version):  # noqa: F811
    client.get_roster.return_value = replace(client.get_roster.return_value, cluster_version=cluster_version)
    job, warnings = build_job(trainer=write_project(tmp_path, CLIENT, SERVERS["loop"]), privacy=NO_PRIVACY), []
    await start_job(client, job, None, warnings.append)
    assert ("ignore the ServerApp's schedule" in "".join(warnings)) == (cluster_version == 1)
