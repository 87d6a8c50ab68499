"""The exact test AUC of one linear model as a Flower app and as a PyTorch module, with and without privacy."""

import argparse
import logging
import tempfile
from pathlib import Path

import numpy as np
import torch
from cohorts import open_dataset, partition_by_prevalence
from flwr.client import ClientApp
from flwr.common import ArrayRecord, Message, RecordDict
from scipy.special import expit
from scipy.stats import mannwhitneyu

from padsum.learning.job import JobSpec, PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.plugins.flower import create_flower_trainer
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.pytorch.trainer import ModuleTrainer
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.trainer import create_context
from padsum.learning.weights import get_weights


def create_app(sites, center):
    """Each hospital takes five steps of gradient descent. The app gets the pooled mean for free."""
    app = ClientApp()
    app.predict = lambda arrays, features: expit(
        (features - center) @ arrays["weight"].numpy() + arrays["bias"].numpy()
    )

    @app.train()
    def train(message, context):
        examples = sites[context.node_config["partition-id"]].train
        features, (weight, bias) = examples.features - center, message.content["arrays"].to_numpy_ndarrays()
        for _ in range(5):
            errors = (expit(features @ weight + bias) - examples.labels) * context.run_config["rate"]
            weight, bias = weight - features.T @ errors / len(errors), bias - errors.mean(axis=0)
        return Message(RecordDict({"arrays": ArrayRecord([weight, bias])}), reply_to=message)

    return app


def measure_auc(dataset, sites, create_plugin, **fields):
    shape = {"backbone": dataset.backbone, "feature_count": dataset.feature_count, "labels": dataset.label_names}
    job = JobSpec(rounds=60, **shape, **fields)
    job, parameters = prepare_job(job, plugin := create_plugin(create_context(job)))
    plugins = [
        create_plugin(create_context(job, index)) if job.has_flower_client else plugin for index in range(len(sites))
    ]
    for saved_round in simulate_rounds(
        create_model(job, parameters), create_contributors(job, sites, plugins), Participation(0)
    ):
        if saved_round.errors:
            raise saved_round.errors[0]
    scores = plugin.predict(get_weights(saved_round.model).parameters, dataset.test.features)
    columns = zip(scores.T, dataset.test.labels.T, strict=True)
    groups = [(column[labels == 1], column[labels == 0]) for column, labels in columns]
    return np.mean([mannwhitneyu(first, second).statistic / len(first) / len(second) for first, second in groups])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", nargs="?", default="0.05x384", help="as for cohorts.open_dataset")
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    logging.disable()
    with tempfile.TemporaryDirectory() as directory:
        compare_trainers(arguments.source, arguments.seeds, Path(directory) / "initial.npz")


def compare_trainers(source, seed_count, path):
    for seed in range(seed_count):
        dataset = open_dataset(source, seed)
        sites, shape = partition_by_prevalence(dataset, 40, seed), (dataset.feature_count, len(dataset.label_names))
        np.savez(path, weight=np.zeros(shape, np.float32), bias=np.zeros(shape[1], np.float32))
        app = create_app(sites, dataset.train.features.mean(axis=0))
        for privacy in (PrivacySettings(enabled=False), PrivacySettings(), PrivacySettings(hospital_level="off")):
            aucs = {
                f"app(rate={rate})": measure_auc(
                    dataset,
                    sites,
                    lambda context, app=app: create_flower_trainer(app, context),
                    trainer="flower:app.py:app",
                    trainer_options={"initial-parameters": str(path), "rate": rate},
                    privacy=privacy,
                )
                for rate in (10, 30)
            }
            aucs["module"] = measure_auc(
                dataset,
                sites,
                lambda context, shape=shape: ModuleTrainer(lambda _: torch.nn.Linear(*shape), context),
                trainer="torch:model.py:create",
                privacy=privacy,
            )
            print(
                f"{seed=} private={privacy.enabled} level={privacy.hospital_level}",
                *(f"{key}={auc:.3f}" for key, auc in aucs.items()),
                flush=True,
            )


if __name__ == "__main__":
    main()
