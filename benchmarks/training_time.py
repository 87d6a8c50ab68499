"""Times one hospital's computation over a whole private job, per kind of trainer.

`computed_s` includes the start of the trainer's processes. `reported_s` adds the delays that hide the duration.
"""

import argparse
import statistics
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import numpy as np

from padsum.datasets.dataset import Dataset, Examples, assume_one_image_per_patient, load_dataset
from padsum.datasets.writer import save_dataset
from padsum.learning.contributor import Contributor
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.learning.plugins.prediction import open_plugin
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.settings import LearningSettings
from padsum.learning.site import LearningSite
from padsum.masking.policy import create_policy
from padsum.protocol.model import RoundSummary

LABELS = tuple(f"label{index}" for index in range(14))
HEAD = "torch:padsum.learning.examples.torch_head:create_model"
CONVOLUTION = f"torch:{Path(__file__).resolve()}:create_convolutional_model"
TRAINERS = {
    "builtin": ("builtin", {}),
    "linear": (HEAD, {"hidden_size": 0}),
    "perceptron": (HEAD, {}),
    "convolution24": (CONVOLUTION, {"image_size": 24}),
    "convolution96": (CONVOLUTION, {"image_size": 96}),
    "plugin": ("padsum.learning.examples.torch_trainer:TorchTrainer", {}),
}


def create_convolutional_model(context):
    from torch import nn

    from padsum.learning.pytorch import TorchModel

    layers = [nn.Conv2d(1, 8, 3, 2, 1), nn.ReLU(), nn.Conv2d(8, 16, 3, 2, 1), nn.ReLU(), nn.AdaptiveAvgPool2d(3)]
    head = nn.Linear(144, len(context.label_names))
    return TorchModel(head, encoder=nn.Sequential(*layers), image_size=context.options["image_size"])


def create_dataset(directory, image_count, image_size):
    generator = np.random.default_rng(0)
    splits = [
        Examples(
            generator.standard_normal((count, 576), np.float32),
            generator.integers(0, 2, (count, len(LABELS)), np.int8),
            images=image_size and generator.integers(0, 256, (count, image_size, image_size), np.uint8),
        )
        for count in (image_count, image_count // 8, image_count // 8)
    ]
    save_dataset(directory, assume_one_image_per_patient(Dataset("builtin-v1", LABELS, *splits)))
    return load_dataset(directory)


def time_job(name, dataset, round_count):
    trainer, options = TRAINERS[name]
    job, parameters = JobSpec(rounds=round_count, labels=LABELS, trainer=trainer, trainer_options=options), None
    if job.has_plugin:
        with open_plugin(job, trainer) as plugin:
            job, parameters = prepare_job(job, plugin)
    model, durations_s, reported_s = create_model(job, parameters), defaultdict(list), 0.0
    site = LearningSite(LearningSettings(trainer=trainer), create_policy(40), None, 0, {job.dataset: dataset})
    contributor = Contributor(site)
    with closing(site):
        while not model.is_finished:
            started_at = time.perf_counter()
            contribution = contributor.compute(model)
            durations_s[model.progress.kind].append(duration_s := time.perf_counter() - started_at)
            reported_s += contributor.choose_duration(contribution, duration_s)
            round_id, total = model.round_count + 1, contributor.encode(contribution, model).astype(np.int32)
            model = model.apply_aggregate(total, RoundSummary(round_id, 14, round_id))
    medians = " ".join(f"{kind}_ms={1000 * statistics.median(durations_s[kind]):.1f}" for kind in sorted(durations_s))
    print(f"{name}: computed_s={sum(map(sum, durations_s.values())):.1f} reported_s={reported_s:.1f} {medians}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=TRAINERS)
    parser.add_argument("--images", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=600)
    arguments = parser.parse_args()
    for name in arguments.names:
        with tempfile.TemporaryDirectory() as directory:
            dataset = create_dataset(Path(directory), arguments.images, TRAINERS[name][1].get("image_size"))
            time_job(name, dataset, arguments.rounds)


if __name__ == "__main__":
    main()
