import numpy as np
import pytest

from padsum.coordinator.status import LinkProblem
from padsum.dashboard.link_grid import MAX_GROUP_COUNT, build_link_grid
from padsum.dashboard.metrics import render_metrics
from padsum.dashboard.snapshot import build_snapshot
from padsum.learning.evaluation import Evaluation, LabelResult
from padsum.learning.job import JobSpec
from padsum.learning.progress import JobProgress
from tests.support.statuses import create_network, create_status


def test_auc_that_is_mostly_noise_is_undefined():
    evaluations = tuple(Evaluation(1, 1, 12, 0.0, (LabelResult(0.939, error, 50, 50),)) for error in (0.01, 0.815))
    status = create_status(job=JobProgress(JobSpec(), "0" * 32, 1.0, evaluations=evaluations))
    points = build_snapshot(status, None).evaluations
    assert [(point.mean_auc, point.text) for point in points] == [(0.939, "0.939 +- 0.010"), (None, "unavailable")]
    assert b"validation_auc" not in render_metrics(status)


def test_grid_keeps_the_rows_of_absent_hospitals_and_drops_removed_ones():
    network = create_network([0, 5, 7, 8], 4, [(1, 2)])
    grid = build_link_grid(network, 1, [0, 3, 5, 7], [LinkProblem((0, 7), "", 0), LinkProblem((0, 8), "", 0)])
    assert grid.stock_bytes == [[0, 0, 500, 500], [0, 0, 0, 0], [500, 0, 0, 0], [500, 0, 0, 0]]
    assert np.argwhere(grid.dead_counts).tolist() == [[2, 3], [3, 2]]
    assert grid.quarantined_cells == [(0, 3)]
    assert [(item.link, item.stock_bytes) for item in grid.slowest_links] == [((5, 7), 0), ((0, 5), 500), ((0, 7), 500)]


@pytest.mark.parametrize(("connected_count", "hub_count"), [(1000, 64), (1000, 1000), (0, 0)])
def test_grid_of_many_hospitals_counts_every_link_once(connected_count, hub_count):
    grid = build_link_grid(create_network(range(connected_count), hub_count), 1, list(range(1000)), [])
    assert len(grid.groups) <= MAX_GROUP_COUNT
    assert np.tril(grid.link_counts).sum() == hub_count * connected_count - hub_count * (hub_count + 1) // 2
