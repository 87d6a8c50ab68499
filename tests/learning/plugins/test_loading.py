from contextlib import closing

import numpy as np
import pytest

from padsum.learning.model import create_model
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import TrainerContext, TrainerError
from tests.support import faulty_trainer
from tests.support.learning import FEATURE_COUNT, NO_PRIVACY, build_contributor, build_job


def test_hospital_refuses_a_job_with_another_parameter_count(tmp_path):
    trainer = f"{faulty_trainer.__file__}:FaultyTrainer"
    job = build_job(trainer=trainer, trainer_options={"fault_directory": str(tmp_path)}, privacy=NO_PRIVACY)
    model = create_model(job, np.zeros(FEATURE_COUNT + 1, np.float32))
    with (
        closing(build_contributor(trainer=trainer, privacy=NO_PRIVACY)) as contributor,
        pytest.raises(TrainerError, match="has 25 parameters, but this trainer has 24"),
    ):
        contributor.compute(model)


@pytest.mark.parametrize(
    ("statement", "names"),
    [
        ("from myapp.task import VALUE", ["myapp/__init__.py", "myapp/task.py"]),
        ("from myapp.task import VALUE", ["pyproject.toml", "myapp/task.py"]),
        ("from .task import VALUE", ["myapp/__init__.py", "myapp/task.py"]),
        ("from task import VALUE", ["myapp/__init__.py", "myapp/task.py"]),
        ("from myapp import VALUE", ["myapp/__init__.py", "myapp/myapp.py"]),
    ],
)
def test_file_imports_its_own_package_and_the_modules_next_to_it(tmp_path, statement, names):
    (tmp_path / "myapp").mkdir()
    for name in names:
        (tmp_path / name).write_text("" if "__init__" in name else "VALUE = 8")
    (path := tmp_path / "myapp/plugin.py").write_text(
        f"{statement}\n"
        "class Trainer:\n"
        "    __init__ = train = predict = lambda *_: None\n"
        "    get_initial_parameters = lambda _: [VALUE]\n"
    )
    with closing(IsolatedTrainer(f"{path}:Trainer", TrainerContext(1, ("mass",)), 60)) as trainer:
        assert trainer.get_initial_parameters().tolist() == [8]
