"""A PyTorch head. Use it as `padsum.learning.examples.torch_trainer:TorchTrainer`, or copy it and change `_model`."""

import numpy as np
import torch
from torch import nn
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from padsum.learning.trainer import MISSING_LABEL, Examples, FloatArray, TrainerContext


class TorchTrainer:
    """A few SGD steps on a two-layer perceptron. Options: hidden_size, step_count, batch_size and learning_rate."""

    def __init__(self, context: TrainerContext) -> None:
        hidden_size = int(context.options.get("hidden_size", 16))
        self._step_count = int(context.options.get("step_count", 5))
        self._batch_size = int(context.options.get("batch_size", 32))
        self._learning_rate = float(context.options.get("learning_rate", 0.05))
        torch.set_num_threads(1)  # On matrices this small, more threads only wait for each other.
        torch.manual_seed(0)
        self._model = nn.Sequential(
            nn.Linear(context.feature_count, hidden_size), nn.GELU(), nn.Linear(hidden_size, len(context.label_names))
        )

    def get_initial_parameters(self) -> FloatArray:
        return self._get_parameters()

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        self._set_parameters(parameters)
        self._model.train()
        torch.manual_seed(seed)
        generator = np.random.default_rng(seed)
        optimizer = torch.optim.SGD(self._model.parameters(), lr=self._learning_rate)
        for _ in range(self._step_count):
            rows = generator.choice(len(examples), min(self._batch_size, len(examples)), replace=False)
            batch = examples.select_rows(rows)
            labels = torch.tensor(batch.labels, dtype=torch.float32)
            is_known = labels != MISSING_LABEL
            logits = self._model(torch.tensor(batch.features))
            loss = nn.functional.binary_cross_entropy_with_logits(logits[is_known], labels[is_known], reduction="sum")
            optimizer.zero_grad()
            torch.autograd.backward(loss / max(len(batch), 1))
            optimizer.step()
        return self._get_parameters()

    def predict(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        self._set_parameters(parameters)
        self._model.eval()
        with torch.inference_mode():
            return np.asarray(torch.sigmoid(self._model(torch.tensor(features))).numpy())

    def _get_parameters(self) -> FloatArray:
        return np.asarray(parameters_to_vector(self._model.parameters()).detach().numpy())

    def _set_parameters(self, parameters: FloatArray) -> None:
        expected_count = sum(tensor.numel() for tensor in self._model.parameters())
        if len(parameters) != expected_count:
            raise ValueError(f"the job has {len(parameters)} parameters, but this model has {expected_count}")
        vector_to_parameters(torch.tensor(parameters), self._model.parameters())
