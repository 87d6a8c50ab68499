import logging

import numpy as np
import pytest

from padsum.protocol import job_errors
from tests.support.daemon_logs import check_job_errors
from tests.support.learning import seed_noise


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A running cluster that has saved a round. A test must leave it able to save more."""
    from tests.support.cluster import start_cluster  # Most test modules need none of its imports.

    with start_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        running_cluster.wait_for_rounds()
        yield running_cluster


@pytest.fixture(autouse=True, scope="module")
def seeded_module_noise():
    """Seeds the privacy noise of module-scoped fixtures. Daemons in other processes keep the system's randomness."""
    with seed_noise(np.random.default_rng(0)):
        yield


@pytest.fixture(autouse=True)
def fatal_job_errors(request, monkeypatch):
    """No boundary hides an exception from a test, unless that test uses `job_boundaries`."""
    if "job_boundaries" not in request.fixturenames:
        monkeypatch.setattr(job_errors, "FATAL_ERRORS", (Exception,))


@pytest.fixture
def tmp_path(tmp_path, request):
    """Applies the rule of `fatal_job_errors` to daemons in other processes, before pytest deletes their logs."""
    yield tmp_path
    if "job_boundaries" not in request.fixturenames:
        check_job_errors(tmp_path)


@pytest.fixture(autouse=True, scope="module")
def checked_module_logs(tmp_path_factory):
    """Does the same for the clusters of module-scoped fixtures."""
    earlier_paths = set((base_directory := tmp_path_factory.getbasetemp()).iterdir())
    yield
    for path in set(base_directory.iterdir()) - earlier_paths:
        check_job_errors(path)


@pytest.fixture
def job_boundaries():
    """Lets the daemons confine a job's exception to that job, as in a deployment."""


@pytest.fixture(autouse=True)
def seeded_noise():
    """Gives each test the same noise, whichever tests have run before it."""
    with seed_noise(np.random.default_rng(1)):
        yield


@pytest.fixture(autouse=True)
def restored_log_level():
    """`padsum doctor` raises the level of its process, which would hide warnings from a later test's `caplog`."""
    level = (logger := logging.getLogger("padsum")).level
    yield
    logger.setLevel(level)
