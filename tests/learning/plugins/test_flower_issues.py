"""Open bugs: ordinary Flower apps that cannot start."""

from contextlib import closing
from dataclasses import replace

import pytest

from padsum.errors import ConfigError
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import TrainerError
from padsum.operations.jobs import build_job
from tests.support.known_issues import KnownIssueError

pytest.importorskip("flwr")

from tests.learning.plugins.test_flower_app import CONFIG_CLIENT, CONTEXT, GRID_SERVER, SCHEDULING_SERVER, write_project

OWN_START = """
    def start(self, grid, arrays, evaluate_fn, **options):
        evaluate_fn(0, arrays)
        return super().start(grid, arrays, **options)

@app.main()"""
SERVER = GRID_SERVER.replace("train.local", "train")
# The source of a ServerApp, and a part of the error with which it fails.
CASES = {
    "a strategy's own start calls evaluate_fn": (
        SCHEDULING_SERVER.replace("\n@app.main()", OWN_START).replace("num_rounds=9", "evaluate_fn=lambda *_: {}[0]"),
        "KeyError",
    ),
    "the ServerApp runs twice": (
        SERVER.replace("    settings =", '    __import__("os").mkdir(__file__ + ".outputs")\n    settings ='),
        "FileExistsError",
    ),
    "the grid lacks create_message": (
        SERVER.replace('Message(content, node_id, "train")', 'grid.create_message(content, "train", node_id, "1")'),
        "create_message",
    ),
}


@pytest.mark.parametrize(
    ("server", "error_text"),
    [
        pytest.param(*case, id=reason, marks=pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason))
        for reason, case in CASES.items()
    ],
)
def test_ordinary_server_app_starts(tmp_path, server, error_text):
    pytest.importorskip("flwr.serverapp.strategy")
    path, context = write_project(tmp_path, CONFIG_CLIENT, server), replace(CONTEXT, hospital_id=None)
    with closing(IsolatedTrainer(path, context, 120, reveals_errors=True)) as trainer:
        try:
            assert trainer.describe_model().tensors[0].size == len(trainer.get_initial_parameters()) == 5
        except TrainerError as error:
            assert error_text in str(error)
            raise KnownIssueError(str(error)) from error


@pytest.mark.xfail(strict=True, raises=ConfigError, reason="nothing flattens a table of trainer options")
def test_nested_option_overrides_a_nested_default():
    assert build_job(None, ["trainer_options.model.depth=5"]).trainer_options == {"model.depth": 5}
