"""Ordinary ServerApps, which run up to their first train message."""

from contextlib import closing
from dataclasses import replace

import pytest

from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import TrainerError

pytest.importorskip("flwr")

from tests.learning.plugins.test_flower_app import (
    CONFIG_CLIENT,
    CONTEXT,
    GRID_SERVER,
    LOOP_SERVER,
    SCHEDULING_SERVER,
    list_configurations,
    write_project,
)

OWN_START = """
    def start(self, grid, arrays, evaluate_fn, **options):
        evaluate_fn(0, arrays)
        return super().start(grid, arrays, **options)

@app.main()"""
SERVER = GRID_SERVER.replace("train.local", "train")
RAISE = "lambda *_: {}[0]"
OWN_START_SERVER = SCHEDULING_SERVER.replace("\n@app.main()", OWN_START)
SERVERS = {
    "own start": OWN_START_SERVER.replace("num_rounds=9", f"evaluate_fn={RAISE}"),
    "positional evaluate_fn": OWN_START_SERVER.replace("num_rounds=9", RAISE),
    "evaluate_fn among options": OWN_START_SERVER.replace("num_rounds=9", f"evaluate_fn={RAISE}")
    .replace("evaluate_fn, **", "**")
    .replace("evaluate_fn(0", 'options["evaluate_fn"](0'),
    "new file": SERVER.replace("    settings =", '    open(__file__ + ".log", "x").close()\n    settings ='),
    "create_message": SERVER.replace(
        'Message(content, node_id, "train")', 'grid.create_message(content, "train", node_id, "1")'
    ),
    "run": SERVER.replace("    settings =", "    assert grid.run.run_id == context.run_id\n    settings ="),
}


@pytest.mark.parametrize("name", SERVERS)
def test_ordinary_server_app_starts(tmp_path, name):
    if "Scheduled" in SERVERS[name]:
        pytest.importorskip("flwr.serverapp.strategy")
    path, context = write_project(tmp_path, CONFIG_CLIENT, SERVERS[name]), replace(CONTEXT, hospital_id=None)
    with closing(IsolatedTrainer(path, context, 120, reveals_errors=True)) as trainer:
        assert trainer.describe_model().tensors[0].size == len(trainer.get_initial_parameters()) == 5


def test_server_app_that_creates_a_directory_runs_before_each_call(tmp_path):
    server = LOOP_SERVER.replace("    settings =", '    __import__("os").mkdir(__file__ + ".outputs")\n    settings =')
    assert [row[2] for row in list_configurations(tmp_path, server, [1, 2])] == [1, 2]
    assert len(list(tmp_path.rglob("*.outputs"))) == 1


def test_server_app_that_numbers_its_directories_reuses_none(tmp_path):
    lines = """    for index in range(9):
        with __import__("contextlib").suppress(FileExistsError):
            __import__("os").mkdir(f"{__file__}.{index}.outputs")
            break
    settings ="""
    assert [row[2] for row in list_configurations(tmp_path, LOOP_SERVER.replace("    settings =", lines), [1, 2])] == [
        1,
        2,
    ]
    assert len(list(tmp_path.rglob("*.outputs"))) >= 2


def test_start_does_not_reuse_a_directory_with_the_files_of_an_earlier_run(tmp_path):
    def describe_model():
        with closing(IsolatedTrainer(path, replace(CONTEXT, hospital_id=None), 120, reveals_errors=True)) as trainer:
            trainer.describe_model()

    (result_path := tmp_path / "outputs/result").parent.mkdir()
    lines = f'    __import__("os").mkdir("{result_path.parent}")\n    open("{result_path}", "w").close()\n'
    path = write_project(tmp_path, CONFIG_CLIENT, SERVER.replace("    settings =", f"{lines}    settings ="))
    describe_model()
    result_path.write_text("earlier")
    with pytest.raises(TrainerError, match="File exists"):
        describe_model()
    assert result_path.read_text() == "earlier"
