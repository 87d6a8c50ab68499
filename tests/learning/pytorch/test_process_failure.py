"""The number of a hospital's records must not decide whether its module's sum is zero."""

from contextlib import closing

import numpy as np
import pytest

from padsum.learning.plugins.hosting import PrivateModuleTrainer
from padsum.learning.trainer import ClipSettings, TrainerContext

pytest.importorskip("torch")

from tests.support import torch_models

# Each batch takes `delay_s`, and the process dies as if out of memory when its cache exceeds `max_cached_count`.
MODULE_SOURCE = """
import os, runpy, signal, time
from padsum.learning.pytorch.trainer import ModuleTrainer

def create_model(context):
    def read_batch(trainer, batched, rows, read_batch=ModuleTrainer._read_batch):
        time.sleep(context.options["delay_s"])
        if len(batched.stem_outputs) > context.options["max_cached_count"]:
            os.kill(os.getpid(), signal.SIGKILL)
        return read_batch(trainer, batched, rows)

    ModuleTrainer._read_batch = read_batch
    return runpy.run_path(context.options["path"])["create_pixel_model"](context)
"""


@pytest.mark.parametrize(("delay_s", "max_cached_count"), [(0.1, 100), (0.0, 3)], ids=["time", "memory"])
def test_site_beyond_the_limit_of_one_call_gets_its_whole_sum(tmp_path, delay_s, max_cached_count):
    (tmp_path / "limited.py").write_text(MODULE_SOURCE)
    # Equal images share an index in the batch, so each needs a batch of its own.
    np.save(tmp_path / "images.npy", np.full((40, torch_models.IMAGE_SIZE, torch_models.IMAGE_SIZE), 99, np.uint8))
    images = np.load(tmp_path / "images.npy", mmap_mode="r")
    options = {"delay_s": delay_s, "max_cached_count": max_cached_count, "path": torch_models.__file__}
    context = TrainerContext(1, ("mass",), options, hospital_id=0)
    with closing(PrivateModuleTrainer(f"torch:{tmp_path}/limited.py:create_model", context, 3)) as trainer:
        parameters, labels, weights = trainer.get_initial_parameters(), np.ones((40, 1), np.int8), np.ones(40)
        total, single = (
            trainer.sum_gradients(parameters, inputs, labels[: len(inputs)], weights[: len(inputs)], ClipSettings(0.1))
            for inputs in (images, images[:1])
        )
    assert np.linalg.norm(total - 40 * single) < 1e-3 * np.linalg.norm(total)
