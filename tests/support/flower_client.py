"""A Flower client as Flower's users write it: it reads its own data and imports nothing from padsum."""

import numpy as np
from flwr.client import ClientApp, NumPyClient


class LogisticClient(NumPyClient):
    def __init__(self, data_path):
        self.data_path = data_path

    def get_parameters(self, config):
        return [np.zeros((config["feature-count"], 1)), np.array(0), np.zeros(1, np.float32)]

    def fit(self, parameters, config):
        weights, step_count, bias = parameters
        with np.load(self.data_path) as data:
            features, labels = data["features"], data["labels"]
        errors = 1 / (1 + np.exp(-features @ weights - bias)) - labels
        rate = config["learning-rate"]
        arrays = [weights - rate * features.T @ errors / len(labels), step_count + 1, bias - rate * errors.mean()]
        return arrays, len(labels), {"error": float(np.abs(errors).mean())}


class ScoringClient(LogisticClient):
    def predict(self, parameters, features):
        return 1 / (1 + np.exp(-features @ parameters[0] - parameters[2]))


def get_data_path(context):
    assert context.node_config["partition-id"] < context.node_config["num-partitions"]
    return f"{context.run_config['data-directory']}/{context.node_config['partition-id']}.npz"


def client_fn(context):
    return LogisticClient(get_data_path(context)).to_client()


def scoring_client_fn(context):
    return ScoringClient(get_data_path(context)).to_client()


app = ClientApp(client_fn=client_fn)
