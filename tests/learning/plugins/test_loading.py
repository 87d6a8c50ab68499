from contextlib import closing

import numpy as np
import pytest

from padsum.learning.model import create_model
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
