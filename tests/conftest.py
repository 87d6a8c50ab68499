import pytest


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A running cluster that has saved a round. A test must leave it able to save more."""
    from tests.support.cluster import start_cluster  # Most test modules need none of its imports.

    with start_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        running_cluster.wait_for_rounds()
        yield running_cluster
