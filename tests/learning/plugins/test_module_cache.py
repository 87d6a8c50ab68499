"""An edit of a plug-in's source does not reach a job that has imported it."""

from contextlib import closing

import pytest

from padsum.learning.job import JobSpec
from padsum.learning.plugins.hosting import PluginHost
from padsum.learning.progress import JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import TrainerError
from tests.support.learning import NO_PRIVACY

pytest.importorskip("flwr")

from tests.learning.plugins.test_forking import train_round

CLIENT_SOURCE = """
import numpy as np
from flwr.client import NumPyClient

class Client(NumPyClient):
    def __init__(self, context):
        pass

    def get_parameters(self, config):
        return [np.zeros(4)]

    def fit(self, arrays, config):
        import task
        return [np.full(4, 1 / task.DIVISOR)], 1, {}
"""


def test_module_that_a_forked_call_imports_is_pinned_by_its_first_success(tmp_path):
    (path := tmp_path / "client.py").write_text(CLIENT_SOURCE)
    job = JobSpec(backbone="none", trainer=f"flower:{path}:Client", privacy=NO_PRIVACY, parameter_count=4)

    def train_with_divisor(divisor):
        (tmp_path / "task.py").write_text(f"DIVISOR = {divisor}")
        return train_round(host.open_plugin(JobProgress(job, "ab", 0)), 1)[0]

    with closing(PluginHost(LearningSettings(), 0)) as host:
        with pytest.raises(TrainerError, match="ZeroDivisionError"):
            train_with_divisor(0)
        assert train_with_divisor(2) == train_with_divisor(4) == 0.5
        host.restart_plugin("ab")
        assert train_with_divisor(8) == 0.5


@pytest.mark.parametrize("layout", ["script", "package", "namespace", "link"])
def test_pinned_sources_outlive_their_directory(tmp_path, layout):
    (directory := tmp_path / "project" / "app").mkdir(parents=True)
    import_line = "from app import task" if layout in ("package", "namespace") else "import task"
    (directory / "client.py").write_text(CLIENT_SOURCE.replace("import task", import_line))
    (directory / "task.py").write_text("DIVISOR = 2")
    (directory.parent / "pyproject.toml").touch()
    if layout == "package":
        (directory / "__init__.py").touch()
    (link := tmp_path / "current").symlink_to(directory)
    path = (link if layout == "link" else directory) / "client.py"
    job = JobSpec(backbone="none", trainer=f"flower:{path}:Client", privacy=NO_PRIVACY, parameter_count=4)
    with closing(PluginHost(LearningSettings(), 0)) as host:
        assert train_round(host.open_plugin(JobProgress(job, "ab", 0)), 1)[0] == 0.5
        directory.parent.rename(tmp_path / "moved")
        link.unlink()
        link.symlink_to(tmp_path / "moved" / "app")
        (link / "task.py").write_text("DIVISOR = 4")
        assert train_round(host.open_plugin(JobProgress(job, "ab", 0)), 2)[0] == 0.5
        host.restart_plugin("ab")
        assert train_round(host.open_plugin(JobProgress(job, "ab", 0)), 3)[0] == 0.5
        if layout == "link":
            assert train_round(host.open_plugin(JobProgress(job, "cd", 0)), 1)[0] == 0.25
        else:
            with pytest.raises(TrainerError, match="does not exist"):
                host.open_plugin(JobProgress(job, "cd", 0))
