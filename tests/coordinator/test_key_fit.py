import re

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.coordinator.key_fit import KeyCapacity
from padsum.errors import ConfigError
from padsum.learning.job import create_vector_job
from padsum.masking.layout import Layout
from padsum.masking.policy import create_policy
from padsum.scheduling.admission import JobDemand
from padsum.scheduling.capacity import SharedCapacity, Trunk
from padsum.scheduling.reservations import KeyDemand
from padsum.scheduling.settings import RoundSettings

IDS = tuple(range(20))
GROUPS = SharedCapacity(50_000, (Trunk(IDS[:16], IDS[16:], 15_000),)).list_groups(IDS)
JOB = create_vector_job(150_000)


def create_capacity(lifetime_s=900.0, rate=10_000.0, **settings):
    rates = np.full((20, 20), rate)
    return KeyCapacity(create_policy(20), RoundSettings(**settings), list(IDS), rates, GROUPS, lifetime_s)


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("lifetime_s", [900.0, np.inf])
@pytest.mark.parametrize("scheme", ["striped", "graph"])
def test_job_that_fits_gets_no_warning(lifetime_s, scheme):
    capacity = create_capacity(lifetime_s=lifetime_s, scheme=scheme)
    assert capacity.check_load(capacity.check_job(JOB, 600), []) is None


@pytest.mark.parametrize("scheme", ["striped", "graph"])
def test_unlimited_key_lifetime_gives_the_verdict_of_a_long_one(scheme):
    capacities = [create_capacity(lifetime_s=lifetime_s, scheme=scheme) for lifetime_s in (1e9, np.inf)]
    expected_warning, warning = (capacity.check_fit(JOB, 1, [])[1] for capacity in capacities)
    assert "will be late" in warning
    assert warning == expected_warning


def test_configured_timeout_decides_how_long_key_is_usable():
    """Of 900 s, the default timeout leaves at least 828 and the longer one 630, whatever the interval."""
    assert create_capacity(rate=18.5).check_job(JOB, 3600)
    assert 630 < create_capacity(rate=18.5).check_job(JOB, 60).period_s < 828
    with pytest.raises(ConfigError, match="can never hold"):
        create_capacity(rate=18.5, timeout_s=300.0).check_job(JOB, 60)


def test_sparse_graph_admits_a_job_that_fits():
    capacity = create_capacity(scheme="graph", graph_degree=6)
    assert capacity.check_load(capacity.check_job(create_vector_job(25), 600), []) is None
    with pytest.raises(ConfigError, match="can never hold"):
        capacity.check_job(create_vector_job(32_000_000), 600)


def test_warning_names_the_trunk_that_a_running_job_needs_too():
    running = JobDemand(KeyDemand(Layout("striped", IDS, IDS[:16]), 9000), period_s=40, interval_s=60)

    demand = (capacity := create_capacity()).check_job(JOB, 60)

    assert capacity.check_load(demand, []) is None
    assert "of the key of trunk 1" in capacity.check_load(demand, [running])


def test_job_that_never_fits_is_refused_with_a_setting_that_does():
    job = create_vector_job(32_000_000)
    with pytest.raises(ConfigError, match="can never hold") as error:
        create_capacity().check_job(job, 3600)

    fraction = float(re.search(r"coordinate_fraction = (\S+)", str(error.value))[1])
    demand = create_capacity().check_job(replace(job, coordinate_fraction=fraction, hospital_ids=IDS[:16]), 3600)
    assert create_capacity().check_load(demand, []) is None
