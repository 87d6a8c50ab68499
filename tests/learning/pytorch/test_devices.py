"""Without a GPU, the tests of a device run on a second copy of the module on the CPU."""

from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest

from padsum.errors import ConfigError
from padsum.learning.job import JobSpec
from padsum.learning.plugins.hosting import PluginHost
from padsum.learning.progress import JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import ClipSettings, PluginSetupError, TrainerContext, TrainerError

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from padsum.learning.pytorch import TorchModel  # noqa: E402
from padsum.learning.pytorch.gpu_checks import check_row_independence  # noqa: E402
from padsum.learning.pytorch.trainer import ModuleTrainer  # noqa: E402

CONTEXT = TrainerContext(24, ("edema", "mass", "hernia"), hospital_id=0)
CLIP = ClipSettings(0.5)


class LookupHead(nn.Module):
    """A feature of 8 or more would be an index out of range."""

    def __init__(self):
        super().__init__()
        self.linear, self.table = nn.Linear(24, 3), nn.Embedding(2, 3)

    def forward(self, rows):
        return self.linear(rows) + self.table((rows[:, 0].abs() / 4).long())


def create_perceptron(_):
    head = nn.Sequential(nn.Linear(24, 64), nn.GELU(), nn.Linear(64, 3))
    return TorchModel(head, nn.BCEWithLogitsLoss(pos_weight=torch.tensor([1.0, 2, 3]), reduction="none"))


def create_convolutional_model(_):
    stem = (
        nn.Sequential(nn.Conv2d(1, 16, 3), nn.BatchNorm2d(16), nn.ReLU(), nn.MaxPool2d(2)).requires_grad_(False).eval()
    )
    layers = [nn.Conv2d(16, 32, 3), nn.GroupNorm(4, 32), nn.ReLU(), nn.MaxPool2d(2), nn.Conv2d(32, 24, 3)]
    encoder = nn.Sequential(stem, *layers, nn.AdaptiveAvgPool2d(1))
    return TorchModel(nn.Linear(24, 3), encoder=encoder, image_size=32)


def create_transformer(_):
    layer = nn.TransformerEncoderLayer(16, 2, 32, dropout=0, batch_first=True)
    return TorchModel(
        nn.Linear(128, 3), encoder=nn.Sequential(nn.Conv2d(1, 8, 8, 8), nn.Flatten(2), layer), image_size=32
    )


MODELS = [create_perceptron, create_convolutional_model, create_transformer]


@pytest.fixture
def device_context(monkeypatch):
    if not torch.cuda.is_available():
        monkeypatch.setattr("padsum.learning.pytorch.trainer.open_device", lambda _: torch.device("cpu"))
    yield replace(CONTEXT, device="cuda")
    torch.use_deterministic_algorithms(False)


def draw_records(trainer, count=300):
    generator, size = np.random.default_rng(0), trainer.describe_model().image_size
    inputs = (
        generator.integers(0, 256, (count, size, size), np.uint8)
        if size
        else np.float32(generator.normal(size=(count, 24)))
    )
    inputs.flags.writeable = False
    return inputs, generator.integers(-1, 2, (count, 3), np.int8), np.ones(count, np.float32)


@pytest.mark.parametrize("create_model", MODELS)
def test_device_gives_the_results_of_the_cpu(create_model, device_context, caplog):
    reference, trainer = (ModuleTrainer(create_model, context) for context in (CONTEXT, device_context))
    assert "runs on the CPU" not in caplog.text
    assert trainer.device.type == ("cuda" if torch.cuda.is_available() else "cpu")
    inputs, labels, weights = draw_records(trainer)
    parameters = reference.get_initial_parameters()
    parameters += np.float32(np.random.default_rng(1).normal(0, 0.05, len(parameters)))
    for compute in (
        lambda item: item.sum_gradients(parameters, inputs, labels, weights, CLIP),
        # A center is computed only with the encoder that the job starts with.
        lambda item: item.sum_features(reference.get_initial_parameters(), inputs, weights),
        lambda item: item.compute_logits(parameters, inputs),
    ):
        expected = compute(reference)
        assert np.linalg.norm(compute(trainer) - expected) < 1e-3 * np.linalg.norm(expected)


@pytest.mark.parametrize("create_model", MODELS)
def test_patients_gradient_and_logits_do_not_depend_on_other_patients(create_model, device_context):
    trainer = ModuleTrainer(create_model, device_context)
    (inputs, labels, weights), parameters = draw_records(trainer), trainer.get_initial_parameters()
    logits = trainer.compute_logits(parameters, inputs)
    np.testing.assert_array_equal(trainer.compute_logits(parameters, inputs[7::3]), logits[7::3])

    def compute_first_gradient(count):
        """The other rows have the weight 0, which adds exact zeros."""
        return trainer.sum_gradients(
            parameters, inputs[:count], labels[:count], np.float32(np.arange(count) == 0), CLIP
        )

    alone = compute_first_gradient(1)
    assert 0 < np.linalg.norm(alone) <= 1 + 1e-5
    np.testing.assert_allclose(compute_first_gradient(len(weights)), alone, rtol=1e-5, atol=1e-8)


def test_dropout_runs_on_the_device(device_context, caplog):
    ModuleTrainer(lambda _: nn.Sequential(nn.Linear(24, 8), nn.Dropout(), nn.Linear(8, 3)), device_context)
    assert "runs on the CPU" not in caplog.text


def compute_probability_loss(logits, targets):
    return nn.functional.binary_cross_entropy(logits.sigmoid(), targets)


@pytest.mark.parametrize(
    ("create_model", "operator"),
    [
        (lambda _: LookupHead(), "embedding"),
        (lambda _: TorchModel(nn.Linear(24, 3), compute_probability_loss), "binary_cross_entropy"),
    ],
)
def test_module_in_which_a_record_could_fail_a_gpu_assertion_stays_on_the_cpu(
    create_model, operator, device_context, caplog
):
    assert ModuleTrainer(create_model, device_context).device.type == "cpu"
    assert (
        f"runs on the CPU instead of learning.device='cuda': one record could fail an assertion in aten.{operator}"
        in caplog.text
    )


@pytest.mark.parametrize("mix_rows", [lambda rows: rows + 1e-9 * rows.roll(1, 0), lambda rows: torch.eye(4) @ rows])
def test_kernel_that_mixes_rows_by_a_few_bits_or_by_nan_is_detected(mix_rows):
    with pytest.raises(TrainerError, match="depends on the other rows"):
        check_row_independence(mix_rows, torch.linspace(0.1, 1, 32).view(4, 8))


def test_unusable_device_is_named():
    with pytest.raises(ConfigError, match=r"learning\.device='gpu' must be"):
        LearningSettings(device="gpu")
    with pytest.raises(PluginSetupError, match=r"learning\.device='cuda:99' is unavailable"):
        ModuleTrainer(create_perceptron, replace(CONTEXT, device="cuda:99"))


def test_hospital_reports_a_missing_gpu_as_a_setup_error():
    job = JobSpec(trainer="torch:padsum.learning.examples.torch_head:create_model")
    host = PluginHost(LearningSettings(trainer=job.trainer, device="cuda:99"), 0)
    with closing(host), pytest.raises(PluginSetupError, match=r"learning\.device='cuda:99' is unavailable"):
        host.open_plugin(JobProgress(job, "ab", 1))
