"""Sites whose module has the job's tensors, but other code or another loss."""

from contextlib import nullcontext
from functools import partial

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from padsum.learning.model import create_model
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.trainer import TrainerError, create_context
from padsum.learning.weights import Weights
from padsum.operations import jobs
from padsum.operations.study_jobs import build_evaluation_job
from tests.support.learning import FEATURE_COUNT, NO_PRIVACY, build_job

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from padsum.learning.pytorch import TorchModel  # noqa: E402
from padsum.learning.pytorch.trainer import ModuleTrainer  # noqa: E402

TRAINER = "torch:model.py:create"
JOB = build_job(1, trainer=TRAINER)


class Head(nn.Module):
    """Its last layer starts at zero, so its initial outputs do not depend on `transform`."""

    def __init__(self, transform=torch.relu):
        super().__init__()
        self.hidden, self.transform, self.output = nn.Linear(FEATURE_COUNT, 8), transform, nn.Linear(8, 1)
        nn.init.zeros_(self.output.weight)

    def forward(self, rows):
        return self.output(self.transform(self.hidden(rows)))


def create_module(_, transform=torch.relu, loss=TorchModel.loss):
    return TorchModel(Head(transform), loss)


def start_job(job, factory=create_module):
    return prepare_job(job, ModuleTrainer(factory, create_context(job)))


def load_at_site(job, factory):
    return ModuleTrainer(factory, create_context(job, 0)).describe_model().tensors


def build_weighted_loss(weight):
    return nn.BCEWithLogitsLoss(pos_weight=torch.tensor([weight]), reduction="none")


def build_scaled_loss(weight):
    return lambda logits, targets: (1 + weight * targets) * (logits - targets) ** 2


@pytest.mark.parametrize("transform", [torch.tanh, lambda rows: rows.relu().flip(1), lambda rows: 1.1 * rows.relu()])
def test_site_refuses_other_code_with_the_same_tensors(transform):
    job, _ = start_job(JOB)
    assert (
        load_at_site(job, partial(create_module, transform=lambda rows: rows.clamp(min=0) * (1 + 1e-6))) == job.tensors
    )
    with pytest.raises(TrainerError, match="computes other outputs"):
        load_at_site(job, partial(create_module, transform=transform))


class DeepHead(nn.Module):
    """Each layer amplifies rounding errors. `divisor` changes only those, as another instruction set does."""

    def __init__(self, divisor, transform):
        super().__init__()
        self.divisor, self.transform = divisor, transform
        self.hidden, self.output = nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, 1)
        self.layers = nn.ModuleList(nn.Linear(8, 8) for _ in range(12))

    def forward(self, rows):
        rows = self.hidden(rows)
        for layer in self.layers:
            rows = self.transform(4 * layer(rows / self.divisor * self.divisor))
        return self.output(rows)


def test_deep_module_is_compared_regardless_of_its_rounding_errors():
    job, _ = start_job(JOB, lambda _: DeepHead(1, torch.sin))
    assert load_at_site(job, lambda _: DeepHead(3, torch.sin)) == job.tensors
    with pytest.raises(TrainerError, match="computes other outputs"):
        load_at_site(job, lambda _: DeepHead(1, torch.cos))


def test_deep_module_that_needs_float32_is_accepted():
    def create_model(_):
        return DeepHead(1, lambda rows: rows.float().sin())

    job, _ = start_job(JOB, create_model)
    assert load_at_site(job, create_model) == job.tensors


def test_loss_on_probabilities_is_accepted_and_compared():
    def create_model(context, weight=1.0):
        head = nn.Sequential(nn.Linear(context.feature_count, 1), nn.Sigmoid())
        return TorchModel(head, lambda scores, targets: weight * nn.functional.binary_cross_entropy(scores, targets))

    job, _ = start_job(JOB, create_model)
    assert load_at_site(job, create_model) == job.tensors
    with pytest.raises(TrainerError, match="loss differs"):
        load_at_site(job, partial(create_model, weight=1.1))


@pytest.mark.parametrize("build_loss", [build_weighted_loss, build_scaled_loss])
def test_only_a_private_training_job_needs_the_same_loss_everywhere(build_loss):
    factory, other_factory = (partial(create_module, loss=build_loss(weight)) for weight in (1.2, 1.21))
    job, parameters = start_job(JOB, factory)
    assert load_at_site(job, factory) == job.tensors
    with pytest.raises(TrainerError, match="loss differs"):
        load_at_site(job, other_factory)
    evaluation = build_evaluation_job(Weights(job, parameters), {"trainer": TRAINER})
    for other_job in (replace(JOB, privacy=NO_PRIVACY), evaluation):
        started, _ = start_job(other_job, factory)
        assert load_at_site(started, other_factory) == started.tensors


def test_changed_code_may_continue_training_but_not_evaluate(monkeypatch):
    weights, factory = Weights(*start_job(JOB)), partial(create_module, transform=torch.tanh)
    monkeypatch.setattr(jobs, "open_plugin", lambda job, _: nullcontext(ModuleTrainer(factory, create_context(job))))
    job, _ = jobs._load_initial_parameters(JOB, weights, "")
    assert load_at_site(job, factory) == job.tensors != weights.job.tensors
    with pytest.raises(TrainerError, match="computes other outputs"):
        jobs._load_initial_parameters(build_evaluation_job(weights, {"trainer": TRAINER}), weights, "")


def test_job_of_cluster_version_1_has_no_field_that_the_previous_release_refuses():
    job = create_model(*start_job(JOB), cluster_version=1).job
    assert job.tensors[0].output_fingerprint is job.tensors[0].loss_fingerprint is UNSET
    assert load_at_site(job, create_module) == job.tensors
