"""A site releases one center per encoder, whatever else differs between the modules."""

import msgspec
import numpy as np
import pytest

from padsum.learning.feature_statistic.identity import is_same_statistic
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.trainer import TrainerError, create_context

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from padsum.learning.pytorch import TorchModel  # noqa: E402
from padsum.learning.pytorch.trainer import ModuleTrainer  # noqa: E402


class Adapter(nn.Module):
    """Starts as the identity."""

    def __init__(self, rank):
        super().__init__()
        self.down, self.up = nn.Linear(16, rank), nn.Linear(rank, 16, bias=False)
        nn.init.zeros_(self.up.weight)

    def forward(self, rows):
        return rows + self.up(self.down(rows))


def create_module(context):
    options, checkpoint = context.options, nn.Linear(64, 16, bias=False)
    generator = torch.Generator().manual_seed(options.get("checkpoint_seed", 0))
    checkpoint.weight.data = torch.randn(16, 64, generator=generator) + options.get("rounding_error", 0)
    checkpoint.requires_grad_(options.get("is_trained", False))
    torch.manual_seed(options.get("head_seed", 0))
    encoder = nn.Sequential(
        nn.Flatten(), checkpoint, nn.Dropout(options.get("dropout", 0)), Adapter(options.get("rank", 2))
    )
    hidden_size = options.get("hidden_size", 4)
    head = nn.Sequential(nn.Linear(16, hidden_size), nn.Tanh(), nn.Linear(hidden_size, len(context.label_names)))
    return TorchModel(head, encoder=encoder, image_size=8)


def prepare_module_job(labels=("mass",), trainer="torch:a:b", **options):
    job = JobSpec(trainer=trainer, labels=labels, trainer_options=options)
    return prepare_job(job, ModuleTrainer(create_module, create_context(job)))


def get_key(**options):
    return create_model(*prepare_module_job(**options)).progress.statistic_key


@pytest.mark.parametrize(
    "options",
    [
        {"hidden_size": 8, "head_seed": 1},
        {"labels": ("mass", "edema"), "trainer": "torch:c:d"},
        {"rank": 4, "dropout": 0.5, "is_trained": True},
        {"rounding_error": 1e-6},
    ],
)
def test_modules_whose_encoders_have_equal_outputs_share_one_center(options):
    assert get_key(**options) == get_key()


@pytest.mark.parametrize("is_trained", [False, True])
def test_another_encoder_has_its_own_center(is_trained):
    assert get_key(checkpoint_seed=1, is_trained=is_trained) != get_key(is_trained=is_trained)


def test_a_site_computes_no_center_under_the_fingerprint_of_another_encoder():
    (job, parameters), (other_job, other_parameters) = (
        prepare_module_job(checkpoint_seed=seed, is_trained=True) for seed in range(2)
    )
    images, weights = np.random.default_rng(0).integers(0, 256, (5, 8, 8), np.uint8), np.ones(5, np.float32)
    # The job's parameters replace those of the site's factory.
    trainer = ModuleTrainer(create_module, create_context(msgspec.structs.replace(job, tensors=other_job.tensors), 0))
    assert trainer.sum_features(other_parameters, images, weights)[:-1].any()
    with pytest.raises(TrainerError, match="the encoder's outputs have the fingerprint"):
        trainer.sum_features(parameters, images, weights)


class Rescaling(nn.Module):
    """Each `mode` leaves an image of uniform noise almost unchanged."""

    def __init__(self, mode):
        super().__init__()
        self.mode = mode

    def forward(self, images):
        axes = (1, 2, 3)
        if self.mode == "range":
            images = images - images.amin(axes, keepdim=True)
            images = images / (images.amax(axes, keepdim=True) + 1e-6)
        mean = images.mean(axes, keepdim=True) if self.mode in ("mean", "deviation") else 0.5
        deviation = images.std(axes, keepdim=True) + 1e-6 if self.mode == "deviation" else 12**-0.5
        return (images - mean) / deviation


def create_pooling_module(context):
    layers = Rescaling(context.options["mode"]), nn.Conv2d(1, 16, 5, 2), nn.ReLU(), nn.AdaptiveAvgPool2d(1)
    return TorchModel(nn.Linear(16, 1), encoder=nn.Sequential(*layers).requires_grad_(False).eval(), image_size=96)


def test_encoders_that_rescale_images_differently_have_their_own_centers():
    keys = set()
    for mode in (modes := ("fixed", "range", "mean", "deviation")):
        job = JobSpec(trainer="torch:a:b", labels=("mass",), trainer_options={"mode": mode})
        trainer = ModuleTrainer(create_pooling_module, create_context(job))
        keys.add(create_model(*prepare_job(job, trainer)).progress.statistic_key)
    assert len(keys) == len(modes)


class BlackReplacement(nn.Module):
    def __init__(self, value):
        super().__init__()
        self.value = value

    def forward(self, images):
        return 4 * torch.where(images == 0, self.value, images) - 2


def create_replacing_module(context):
    layers = BlackReplacement(context.options["black"]), nn.Conv2d(1, 16, 5, 2), nn.ReLU(), nn.AdaptiveAvgPool2d(2)
    encoder = nn.Sequential(*layers, nn.Flatten()).requires_grad_(False).eval()
    return TorchModel(nn.Linear(64, 1), encoder=encoder, image_size=32)


def prepare_replacing_job(black):
    job = JobSpec(trainer="torch:a:b", labels=("mass",), trainer_options={"black": black})
    return prepare_job(job, ModuleTrainer(create_replacing_module, create_context(job)))


def test_encoders_that_differ_only_on_padding_have_their_own_centers():
    black_key, gray_key = (create_model(*prepare_replacing_job(value)).statistic_key for value in (0.0, 0.5))
    assert black_key != gray_key
    assert not is_same_statistic(black_key, gray_key)


def test_encoder_has_the_center_that_it_has_released_before_the_upgrade():
    earlier, later = (create_model(*prepare_replacing_job(0.0), cluster_version=version) for version in (1, 2))
    assert earlier.job.tensors[0].padded_fingerprint is msgspec.UNSET
    assert is_same_statistic(earlier.statistic_key, later.statistic_key)


def test_a_site_computes_no_center_under_the_padded_fingerprint_of_another_encoder():
    (job, parameters), (other_job, _) = map(prepare_replacing_job, (0.0, 0.5))
    first = msgspec.structs.replace(job.tensors[0], padded_fingerprint=other_job.tensors[0].padded_fingerprint)
    job = msgspec.structs.replace(job, tensors=(first, *job.tensors[1:]))
    trainer = ModuleTrainer(create_replacing_module, create_context(job, 0))
    with pytest.raises(TrainerError, match="the encoder's outputs have the fingerprint"):
        trainer.sum_features(parameters, np.zeros((5, 32, 32), np.uint8), np.ones(5, np.float32))
