import os
import sys
from contextlib import closing

import numpy as np
import pytest

from padsum.learning.model import create_model
from padsum.learning.plugins.loading import import_object
from padsum.learning.trainer import TrainerError
from tests.support import faulty_trainer
from tests.support.learning import FEATURE_COUNT, build_contributor, build_job


def test_hospital_refuses_a_job_with_another_parameter_count(tmp_path):
    trainer = f"{faulty_trainer.__file__}:FaultyTrainer"
    job = build_job(trainer=trainer, trainer_options={"fault_directory": str(tmp_path)})
    model = create_model(job, np.zeros(FEATURE_COUNT + 1, np.float32))
    with (
        closing(build_contributor(trainer=trainer)) as contributor,
        pytest.raises(TrainerError, match="has 25 parameters, but this trainer has 24"),
    ):
        contributor.compute(model)


@pytest.mark.parametrize("edited_name", ["edited_model", "edited_layers"])
def test_edited_file_is_imported_anew(tmp_path, monkeypatch, edited_name):
    monkeypatch.setattr(sys, "path", [*sys.path])
    (tmp_path / "edited_layers.py").write_text("WIDTH = 1\n")
    (tmp_path / "edited_model.py").write_text("from edited_layers import WIDTH\n")
    try:
        assert import_object(f"{tmp_path}/edited_model.py:WIDTH") == 1
        (path := tmp_path / f"{edited_name}.py").write_text("WIDTH = 200\n")
        os.utime(path, (1, 1))
        assert import_object(f"{tmp_path}/edited_model.py:WIDTH") == 200
    finally:
        del sys.modules["edited_model"]
        sys.modules.pop("edited_layers", None)
