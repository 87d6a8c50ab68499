"""Small jobs and data sets for the tests of padsum.learning."""

from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from padsum.datasets.dataset import Dataset, Examples, assume_one_image_per_patient
from padsum.datasets.partition import partition_dataset
from padsum.learning.contributor import Contributor
from padsum.learning.job import JobSpec, PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT
from padsum.learning.settings import LearningSettings
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.site import LearningSite
from padsum.masking.policy import create_policy
from padsum.protocol.model import RoundSummary

FEATURE_COUNT = 24
NO_PRIVACY = PrivacySettings(enabled=False)


def build_job(label_count=1, **fields):
    labels = tuple(f"label{index}" for index in range(label_count))
    defaults = {"rounds": 40, "backbone": "test", "feature_count": FEATURE_COUNT, "parameter_count": 1000}
    return JobSpec(**defaults | {"labels": labels} | fields)


def build_examples(count, label_count=1, seed=0):
    """Feature `i` decides label `i`, and all rows share a large offset, as a backbone's features do."""
    features = np.random.default_rng(seed).standard_normal((count, FEATURE_COUNT), np.float32)
    labels = (features[:, :label_count] > 0.3).astype(np.int8)
    return Examples(features + np.linspace(-3, 3, FEATURE_COUNT, dtype=np.float32), labels)


def build_dataset(count=4000, label_count=1):
    splits = (build_examples(count, label_count, seed) for seed in range(3))
    return assume_one_image_per_patient(Dataset("test", build_job(label_count).labels, *splits))


class SoleContributor(Contributor):
    """The only one of its site."""

    @property
    def ledger(self):
        return self.site.budget.ledger

    def synchronize_costs(self, job_costs):
        self.site.budget.synchronize_costs(job_costs)

    def close(self):
        self.site.close()
        self.store_feedback()


def build_contributor(data_directory=None, trainer=None, dataset=None, **settings):
    """`trainer` is a Trainer object or a plug-in's import path."""
    if isinstance(trainer, str):
        settings["trainer"], trainer = trainer, None
    datasets = {"default": dataset or build_dataset(50)}
    return SoleContributor(
        LearningSite(LearningSettings(**settings), create_policy(40), data_directory, 0, datasets, lambda _: trainer)
    )


def simulate_job(job, dataset, hospital_count=16, **participation):
    """Return all saved rounds."""
    contributors = create_contributors(job, partition_dataset(dataset, hospital_count))
    return list(simulate_rounds(create_model(job), contributors, Participation(2, **participation)))


def seed_noise(generator):
    """Return a context in which the key of each upload's noise comes from `generator`."""
    return patch("padsum.learning.privacy.noise.secrets", SimpleNamespace(token_bytes=generator.bytes))


def upload_update(contributor, model, *plan):
    return contributor.encode(contributor.compute(model), model, *plan)


def clear_check_symbols(model, total):
    """Return the made-up sum `total`, with the zeros that a training round of `model` requires."""
    if model.progress.kind == "training":
        total[1 - CLIP_SYMBOL_COUNT :] = 0
    return total


def advance_model(model, total=None, closed_count=1):
    """Apply `total` or a zero sum, after `closed_count - 1` rounds that were closed and abandoned."""
    round_id = model.progress.closed_round_count + closed_count
    total = np.zeros(model.task.length, np.int32) if total is None else total
    return model.apply_aggregate(total, RoundSummary(round_id, 14, round_id))


def save_round(model, round_id, participant_ids=(0, 1), abandoned_round_count=None):
    closed_round_count = model.progress.closed_round_count + 1
    summary = RoundSummary(round_id, 14, closed_round_count, b"", participant_ids, abandoned_round_count)
    return model.apply_aggregate(np.zeros(model.task.length, np.int32), summary)


def advance_to(model, kind):
    while model.progress.kind != kind:
        model = advance_model(model)
    return model


class ConstantTrainer:
    def __init__(self, update):
        self.update = np.asarray(update, np.float32)

    def train(self, parameters, examples, seed):
        return parameters + self.update
