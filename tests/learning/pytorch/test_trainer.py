from contextlib import nullcontext
from functools import partial

import msgspec
import numpy as np
import pytest

from padsum.learning.job import JobSpec, remove_fingerprint
from padsum.learning.plugins.prediction import open_plugin, open_predictor
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.trainer import ClipSettings, TrainerContext, TrainerError, create_context
from padsum.learning.weights import Weights, load_weights, serialize_weights
from padsum.operations import jobs
from tests.support.learning import FEATURE_COUNT, build_examples, build_job

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from padsum.learning.pytorch import TorchModel  # noqa: E402
from padsum.learning.pytorch.batches import PADDING, compute_batches  # noqa: E402
from padsum.learning.pytorch.trainer import ModuleTrainer  # noqa: E402
from tests.support.torch_models import IMAGE_SIZE, create_pixel_model  # noqa: E402

CONTEXT = TrainerContext(FEATURE_COUNT, ("edema", "mass", "hernia"), hospital_id=0)


class FunctionLayer(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, rows):
        return self.function(rows)


class IrregularHead(nn.Module):
    """Has a weight that is also used directly, a layer that runs twice, and one that gets several rows per image."""

    def __init__(self):
        super().__init__()
        self.tied, self.repeated, self.per_token = nn.Linear(24, 6), nn.Linear(24, 24), nn.Linear(8, 1)

    def forward(self, rows):
        rows = self.repeated(self.repeated(self.tied(rows).tanh() @ self.tied.weight))
        return self.per_token(rows.view(-1, 3, 8))[..., 0]


def build_perceptron(*layers):
    return nn.Sequential(nn.Linear(FEATURE_COUNT, 8), *layers, nn.ReLU(inplace=True), nn.Linear(8, 3))


def build_shared_layers(is_same_module):
    first = nn.Linear(8, 8)
    second = first if is_same_module else nn.Linear(8, 8)
    second.weight = first.weight
    return build_perceptron(first, nn.Tanh(), second)


def sum_gradients(trainer, inputs, labels, clip, weights=None):
    weights = np.ones(len(labels), np.float32) if weights is None else np.float32(weights)
    return trainer.sum_gradients(trainer.get_initial_parameters(), inputs, labels, weights, clip)


@pytest.mark.parametrize(
    "create_head",
    [
        lambda: build_perceptron(nn.LayerNorm(8)),
        IrregularHead,
        *(partial(build_shared_layers, item) for item in (False, True)),
    ],
)
@pytest.mark.parametrize("clip_norm", [0.05, 100])
def test_sum_equals_that_of_separate_backward_passes(create_head, clip_norm):
    head, examples, positive_weights = create_head(), build_examples(12, 3), torch.tensor([1.0, 2, 3])
    examples.labels[::2, 1] = -1
    trainer = ModuleTrainer(lambda _: TorchModel(head, nn.BCEWithLogitsLoss(pos_weight=positive_weights)), CONTEXT)
    scales, expected = [layout.scale for layout in trainer.describe_model().tensors[1:]], 0
    for row, labels in zip(torch.tensor(examples.features), torch.tensor(examples.labels).float(), strict=True):
        logits = head(row[None] / row.norm() * FEATURE_COUNT**0.5)[0]
        losses = nn.BCEWithLogitsLoss(reduction="none", pos_weight=positive_weights)(logits, labels)
        gradients = torch.autograd.grad(losses[labels >= 0].sum(), list(head.parameters()))
        gradient = torch.cat([item.flatten() * scale for item, scale in zip(gradients, scales, strict=True)])
        expected -= gradient / max(gradient.norm(), clip_norm)
    actual = sum_gradients(trainer, examples.features, examples.labels, ClipSettings(clip_norm))
    assert np.linalg.norm(actual - expected.numpy()) < 1e-4 * expected.norm()


@pytest.mark.parametrize("label_norm", [None, 1.4, 1000])
def test_one_patient_moves_the_sum_by_at_most_one(label_norm):
    trainer, record = ModuleTrainer(lambda _: build_perceptron(), CONTEXT), build_examples(1, 3)
    clip, distances = ClipSettings(0.01, label_norm), []
    for count in (1, 2, 10, 300):
        for added_labels in (record.labels, 1 - record.labels):
            features = np.repeat(np.vstack([record.features, -record.features]), [count, 4], 0)
            labels = np.repeat(np.vstack([record.labels, added_labels]), [count, 4], 0)
            larger = sum_gradients(trainer, features, labels, clip, [1] * count + [0.25] * 4)
            distances.append(np.linalg.norm(larger - sum_gradients(trainer, features[:count], labels[:count], clip)))
    assert 0.4 < max(distances) <= 1.0001


@pytest.mark.parametrize(
    "function",
    [lambda rows: rows + 0 * (4 - rows[:, :1]).log(), lambda rows: rows * torch.ones(1)[(rows[:, :1] > 4).long()]],
    ids=["nan", "exception"],
)
def test_failure_on_one_image_costs_only_that_image(function):
    trainer = ModuleTrainer(lambda _: nn.Sequential(FunctionLayer(function), build_perceptron()), CONTEXT)
    examples, clip = build_examples(20, 3), ClipSettings(0.5)
    expected = sum_gradients(trainer, examples.features[1:], examples.labels[1:], clip)
    examples.features[0, 0] = 1000
    np.testing.assert_allclose(sum_gradients(trainer, examples.features, examples.labels, clip), expected, atol=1e-5)
    scores = trainer.predict(trainer.get_initial_parameters(), examples.features)
    assert np.isnan(scores).any(axis=1).tolist() == [True] + [False] * 19


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (build_perceptron(nn.BatchNorm1d(8)), r"head\.1 \(BatchNorm1d\) mixes"),
        (build_perceptron(nn.BatchNorm1d(8, track_running_stats=False)).eval(), r"head\.1 \(BatchNorm1d\) mixes"),
        (build_perceptron(nn.Dropout(), nn.Softmax(dim=0), nn.LayerNorm(8)), r"head\.2 \(Softmax\) mixes"),
        (build_perceptron(FunctionLayer(lambda rows: rows - rows.mean(0))), r"head\.1 \(FunctionLayer\) mixes"),
        (build_perceptron(FunctionLayer(lambda rows: rows if rows.sum() else -rows)), "control flow"),
        (nn.Linear(FEATURE_COUNT, 2), r"shape=\(5, 2\); expected \(5, 3\)"),
        (nn.Linear(7, 3), r"rows of shape=\(24,\)"),
        (build_perceptron().requires_grad_(False), "no parameter with requires_grad"),
        ("text", "but got a str"),
    ],
)
def test_unusable_model_is_refused_with_its_cause(model, message):
    with pytest.raises(TrainerError, match=message):
        ModuleTrainer(lambda _: model, CONTEXT)


def test_dropout_applies_to_training_only():
    trainer, examples = ModuleTrainer(lambda _: build_perceptron(nn.Dropout()), CONTEXT), build_examples(9, 3)
    assert np.array_equal(*(trainer.predict(trainer.get_initial_parameters(), examples.features) for _ in range(2)))
    sums = (sum_gradients(trainer, examples.features, examples.labels, ClipSettings(1)) for _ in range(2))
    assert not np.array_equal(*sums)


def test_frozen_layers_run_once_per_image(monkeypatch):
    trainer, calls = ModuleTrainer(create_pixel_model, CONTEXT), []
    run_stem = trainer._graphs.run_stem
    monkeypatch.setattr(trainer._graphs, "run_stem", lambda batch: calls.append(1) or run_stem(batch))
    images = np.random.default_rng(0).integers(0, 256, (6, IMAGE_SIZE, IMAGE_SIZE), np.uint8)
    images.flags.writeable = False
    sums, call_counts = [], []
    for item in [images] * 3 + [~images]:
        sums.append(sum_gradients(trainer, item, np.ones((6, 3), np.int8), ClipSettings(1)))
        call_counts.append(len(calls))
    assert 0 < call_counts[0] == call_counts[2] < call_counts[3]
    assert [np.array_equal(sums[0], item) for item in sums[1:]] == [True, True, False]


def forge_cancelling_head(_):
    """Pairs of large, almost equal units cancel, so that the rounding of a kernel decides each logit."""
    head = nn.Sequential(nn.Linear(FEATURE_COUNT, 70), nn.GELU(), nn.Linear(70, 3))
    head[0].weight.data = 1e7 * torch.randn(35, FEATURE_COUNT).repeat_interleave(2, 0) + torch.randn(70, FEATURE_COUNT)
    head[2].weight.data = torch.tensor([1.0, -1.0]).repeat(3, 35)
    return head


def test_forged_module_gives_a_row_the_same_result_whatever_the_other_rows():
    trainer, examples, clip = ModuleTrainer(forge_cancelling_head, CONTEXT), build_examples(150, 3), ClipSettings(0.01)
    parameters = trainer.get_initial_parameters()
    scores = trainer.predict(parameters, examples.features)
    total = sum_gradients(trainer, examples.features, examples.labels, clip)
    assert ((scores > 0.01) & (scores < 0.99)).any()
    for start in (1, 2, 77, 149):
        assert np.array_equal(trainer.predict(parameters, examples.features[start:]), scores[start:])
        parts = (examples.select_rows(rows) for rows in (slice(start), slice(start, None)))
        sums = [sum_gradients(trainer, part.features, part.labels, clip) for part in parts]
        assert np.linalg.norm(sum(sums) - total) < 1e-3


def test_no_code_of_the_module_runs_on_a_record():
    calls = []
    layer = FunctionLayer(lambda rows: calls.append(1) or rows)
    trainer, examples = ModuleTrainer(lambda _: build_perceptron(layer), CONTEXT), build_examples(9, 3)
    calls.clear()
    assert sum_gradients(trainer, examples.features, examples.labels, ClipSettings(1)).any()
    assert np.isfinite(trainer.predict(trainer.get_initial_parameters(), examples.features)).all()
    assert trainer.sum_features(trainer.get_initial_parameters(), examples.features, np.ones(9, np.float32)).any()
    assert not calls


def test_custom_operator_is_refused_because_a_record_could_crash_or_hang_it():
    @torch.library.custom_op("padsum_test::copy_rows", mutates_args=())
    def copy_rows(rows: torch.Tensor) -> torch.Tensor:
        return rows.clone()

    with pytest.raises(TrainerError, match=r"custom operator padsum_test\.copy_rows"):
        ModuleTrainer(lambda _: nn.Sequential(FunctionLayer(copy_rows), build_perceptron()), CONTEXT)


def test_failure_of_the_padding_costs_all_rows_even_in_full_batches():
    def compute_batch(rows):
        if PADDING in rows:
            raise IndexError
        return rows

    for batches in ([[0, 1]], [[0, 1], [2, PADDING]]):
        with pytest.raises(IndexError):
            list(compute_batches(compute_batch, np.array(batches)))


def create_frozen_model(kind, values):
    if kind == "global array":
        array = values.numpy()
        return nn.Sequential(FunctionLayer(lambda rows: rows @ torch.tensor(array)), build_perceptron())
    if kind == "unregistered parameter":
        return create_frozen_model("container", nn.Parameter(values))
    if kind in ("container", "global"):
        layer = FunctionLayer(lambda rows: rows @ values)
        layer.projections = {"first": [values]} if kind == "container" else None
        return nn.Sequential(layer, build_perceptron())
    layer = nn.Linear(FEATURE_COUNT, FEATURE_COUNT, bias=False)
    del layer.weight
    if kind == "buffer":
        layer.register_buffer("weight", values, persistent=False)
    else:
        layer.weight = nn.Parameter(values, requires_grad=False) if kind == "parameter" else values
    return nn.Sequential(layer, build_perceptron())


@pytest.mark.parametrize(
    "kind", ["parameter", "buffer", "attribute", "container", "global", "global array", "unregistered parameter"]
)
def test_frozen_tensors_must_be_the_jobs_apart_from_rounding(kind):
    values = torch.randn(FEATURE_COUNT, FEATURE_COUNT, generator=torch.Generator().manual_seed(1))
    job, _ = prepare_job(build_job(3), ModuleTrainer(lambda _: create_frozen_model(kind, values), CONTEXT))
    context = create_context(msgspec.json.decode(msgspec.json.encode(job), type=JobSpec))
    rounded_values = torch.nextafter(values, values + 1)
    assert (
        ModuleTrainer(lambda _: create_frozen_model(kind, rounded_values), context).describe_model().tensors
        == job.tensors
    )
    for other_values in (values.T, values * 1.01, values + 0.01 * torch.eye(FEATURE_COUNT)):
        with pytest.raises(TrainerError, match="frozen tensors differ"):
            ModuleTrainer(lambda _, values=other_values: create_frozen_model(kind, values), context)


def test_module_without_frozen_tensors_has_no_fingerprint():
    layer = FunctionLayer(lambda rows: rows * torch.ones(8) * torch.tensor(2.0) + rows.detach())
    layouts = ModuleTrainer(lambda _: build_perceptron(layer, nn.Dropout()), CONTEXT).describe_model().tensors
    assert layouts == remove_fingerprint(layouts)


@pytest.mark.filterwarnings("ignore:.*weight_norm. is deprecated")
@pytest.mark.parametrize("normalize", [nn.utils.weight_norm, nn.utils.spectral_norm])
def test_initial_values_of_a_normalized_weight_may_differ_between_sites(normalize):
    def create_model(value, _):
        layer = nn.Linear(FEATURE_COUNT, 3)
        layer.weight.data[0] = value
        return nn.Sequential(normalize(layer))

    job, _ = prepare_job(build_job(3), ModuleTrainer(partial(create_model, 1), CONTEXT))
    assert ModuleTrainer(partial(create_model, 2), create_context(job)).describe_model().tensors == job.tensors


def test_buffer_that_was_computed_with_gradients_must_be_the_jobs():
    class PrototypeHead(nn.Linear):
        def __init__(self, scale, _):
            super().__init__(5, 3)
            self.register_buffer("prototypes", scale * nn.Embedding(5, FEATURE_COUNT).weight)

        def forward(self, features):
            return super().forward(features @ self.prototypes.T)

    job, _ = prepare_job(build_job(3), ModuleTrainer(partial(PrototypeHead, 1), CONTEXT))
    assert ModuleTrainer(partial(PrototypeHead, 1), create_context(job)).describe_model().tensors == job.tensors
    with pytest.raises(TrainerError, match="frozen tensors differ"):
        ModuleTrainer(partial(PrototypeHead, 2), create_context(job))


def check_export(trainer, parameters):
    """Compare the module's graph, as an ONNX file embeds it, with `compute_logits`."""
    onnxruntime, onnx = pytest.importorskip("onnxruntime"), pytest.importorskip("onnx")
    from padsum.learning.export.graph import GraphBuilder, describe_tensor

    module, features = onnx.load_from_string(trainer.serialize_onnx(parameters)), build_examples(7, 3).features
    builder = GraphBuilder([module])
    result = builder.add_model(module, "inputs", (FEATURE_COUNT,))
    model = builder.build_model(
        describe_tensor("inputs", ("batch", FEATURE_COUNT)), result, describe_tensor("logits", ("batch", 3))
    )
    (logits,) = onnxruntime.InferenceSession(model.SerializeToString()).run(None, {"inputs": features})
    np.testing.assert_allclose(logits, trainer.compute_logits(parameters, features), atol=1e-4)


@pytest.mark.filterwarnings("ignore:There is a performance drop")
@pytest.mark.parametrize(
    "split_tokens",
    [lambda rows: rows.view(-1, 3, 8), lambda rows: rows.view(len(rows), 3, 8), nn.Unflatten(1, (3, 8))],
    ids=["view", "len", "Unflatten"],
)
def test_transformer_layer_is_exported(split_tokens):
    def create_model(_):
        layer = nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)
        return nn.Sequential(FunctionLayer(split_tokens), layer, nn.Flatten(), nn.Linear(FEATURE_COUNT, 3))

    trainer = ModuleTrainer(create_model, CONTEXT)
    check_export(trainer, trainer.get_initial_parameters())


def test_confident_module_keeps_its_logits_in_its_process():
    job = build_job(3, trainer="torch:padsum.learning.examples.torch_head:create_model")
    with open_plugin(job, job.trainer) as plugin:
        job, parameters = prepare_job(job, plugin)
    with open_predictor(Weights(job, parameters * 100), job.trainer) as predict:
        assert predict(build_examples(20, 3).features).max() > 40


@pytest.mark.parametrize("spectral_norm", [nn.utils.parametrizations.spectral_norm, nn.utils.spectral_norm])
def test_spectral_norm_follows_the_trained_weight(spectral_norm):
    def create_model(_):
        return nn.Sequential(spectral_norm(nn.Linear(FEATURE_COUNT, 3, bias=False)))

    trainer, examples = ModuleTrainer(create_model, CONTEXT), build_examples(7, 3)
    weight = torch.randn(3, FEATURE_COUNT, generator=torch.Generator().manual_seed(1)) * torch.tensor([[1], [2], [4]])
    scale = trainer.describe_model().tensors[1].scale
    parameters = np.append(np.zeros(FEATURE_COUNT, np.float32), weight.numpy() / scale)
    inputs = nn.functional.normalize(torch.tensor(examples.features)) * FEATURE_COUNT**0.5
    logits = inputs @ weight.requires_grad_().T / torch.linalg.matrix_norm(weight, 2)
    nn.functional.binary_cross_entropy_with_logits(
        logits, torch.tensor(examples.labels) * 1.0, reduction="sum"
    ).backward()
    gradient = trainer.sum_gradients(
        parameters, examples.features, examples.labels, np.ones(7, np.float32), ClipSettings(1000)
    )
    np.testing.assert_allclose(gradient * -1000 / scale, weight.grad.ravel(), atol=1e-4)
    np.testing.assert_allclose(trainer.compute_logits(parameters, examples.features), logits.detach(), atol=1e-4)
    check_export(trainer, parameters)


@pytest.mark.parametrize("spectral_norm", [nn.utils.spectral_norm, nn.utils.parametrizations.spectral_norm])
@pytest.mark.parametrize("dim", [0, 2])
def test_spectral_norm_in_evaluation_mode_keeps_its_vectors(spectral_norm, dim):
    def create_model(_):
        torch.manual_seed(0)
        layer = spectral_norm(nn.Conv1d(2, 3, FEATURE_COUNT // 2, bias=False), dim=dim)
        return nn.Sequential(nn.Unflatten(1, (2, FEATURE_COUNT // 2)), layer, nn.Flatten()).eval()

    trainer, features = ModuleTrainer(create_model, CONTEXT), build_examples(7, 3).features
    module, scale = create_model(None), trainer.describe_model().tensors[1].scale
    (weight,) = module.requires_grad_(False).parameters()
    weight += 0.1 * torch.randn(weight.shape, generator=torch.Generator().manual_seed(1))
    parameters = np.append(np.zeros(FEATURE_COUNT, np.float32), weight.numpy() / scale)
    expected = module(nn.functional.normalize(torch.tensor(features)) * FEATURE_COUNT**0.5)
    np.testing.assert_allclose(trainer.compute_logits(parameters, features), expected, rtol=1e-3)
    check_export(trainer, parameters)


@pytest.mark.parametrize(
    "model",
    [
        TorchModel(nn.Linear(FEATURE_COUNT, 1), nn.CrossEntropyLoss()),
        nn.Sequential(nn.Linear(FEATURE_COUNT, 1), nn.Softmax(1)),
        nn.Sequential(nn.Linear(FEATURE_COUNT, 1), FunctionLayer(torch.sign)),
        nn.Sequential(nn.Linear(FEATURE_COUNT, 1), FunctionLayer(torch.detach)),
        nn.Sequential(nn.Linear(FEATURE_COUNT, 1), FunctionLayer(lambda rows: rows + (0 * rows).sqrt())),
    ],
    ids=["cross-entropy", "softmax", "sign", "detach", "NaN"],
)
def test_module_without_a_gradient_is_refused(model):
    with pytest.raises(TrainerError, match=r"cannot learn|does not require grad"):
        ModuleTrainer(lambda _: model, TrainerContext(FEATURE_COUNT, ("edema",)))


def test_job_that_starts_from_a_model_without_a_fingerprint_gets_one(tmp_path, monkeypatch):
    def open_module(job, _):
        model = create_frozen_model("buffer", torch.eye(FEATURE_COUNT))
        return nullcontext(ModuleTrainer(lambda _: model, create_context(job)))

    monkeypatch.setattr(jobs, "open_plugin", open_module)
    job, parameters = jobs._load_initial_parameters(build_job(3, trainer="torch:model.py:create"), None, "")
    released_job = msgspec.structs.replace(
        job, tensors=remove_fingerprint(job.tensors), parameter_count=len(parameters)
    )
    (path := tmp_path / "model.safetensors").write_bytes(serialize_weights(Weights(released_job, parameters)))
    assert jobs._load_initial_parameters(job, load_weights(path), "")[0].tensors == job.tensors != released_job.tensors
    hospital = ModuleTrainer(
        lambda _: create_frozen_model("buffer", torch.eye(FEATURE_COUNT)), create_context(released_job, 0)
    )
    assert hospital.describe_model().tensors == released_job.tensors


@pytest.mark.filterwarnings("ignore:There is a performance drop")
@pytest.mark.parametrize("parametrization", ["orthogonal", "weight_norm", "spectral_norm"])
def test_parametrized_layer_is_exported_with_its_current_weight(parametrization):
    parametrize = getattr(nn.utils.parametrizations, parametrization)
    trainer = ModuleTrainer(lambda _: build_perceptron(parametrize(nn.Linear(8, 8))), CONTEXT)
    parameters = trainer.get_initial_parameters()
    for offsets in np.random.default_rng(0).standard_normal((2, len(parameters)), np.float32):
        check_export(trainer, parameters + offsets)


@pytest.mark.parametrize(
    ("create_model", "label_count"),
    [
        (lambda _: nn.Sequential(nn.Linear(FEATURE_COUNT, 1), FunctionLayer(torch.squeeze)), 1),
        (lambda _: build_perceptron(FunctionLayer(torch.squeeze)), 3),
        (
            lambda _: TorchModel(
                nn.Linear(4, 3), encoder=nn.Sequential(nn.Conv2d(1, 4, 8), FunctionLayer(torch.squeeze)), image_size=8
            ),
            3,
        ),
    ],
    ids=["logit", "hidden layer", "encoder"],
)
def test_error_names_a_squeezed_batch_axis(create_model, label_count):
    with pytest.raises(TrainerError, match="replace squeeze"):
        ModuleTrainer(create_model, TrainerContext(FEATURE_COUNT, CONTEXT.label_names[:label_count]))


@pytest.mark.filterwarnings("ignore:There is a performance drop")
@pytest.mark.parametrize("layer_type", [nn.GRU, nn.LSTM, nn.RNN])
def test_error_names_a_recurrent_layer(layer_type):
    layers = nn.Unflatten(1, (2, 4)), layer_type(4, 8, batch_first=True), FunctionLayer(lambda pair: pair[0][:, -1])
    with pytest.raises(TrainerError, match=rf"recurrent layer head\.2 \({layer_type.__name__}\)"):
        ModuleTrainer(lambda _: build_perceptron(*layers), CONTEXT)


@pytest.mark.parametrize(("source", "expected_scale"), [("default", 0.15), ("state_dict", 1), ("data", 1)])
def test_only_default_weights_of_a_linear_head_are_scaled_down(source, expected_scale):
    heads, trained_weights = [], torch.full((3, FEATURE_COUNT), 0.01)

    def create_model(_):
        head = nn.Linear(FEATURE_COUNT, 3)
        if source == "state_dict":
            head.load_state_dict({"weight": trained_weights}, strict=False)
        elif source == "data":
            head.weight.data = trained_weights.clone()
        heads.append((head, head.weight.detach().clone()))
        return head

    ModuleTrainer(create_model, CONTEXT)
    ((head, given_weights),) = heads
    assert torch.allclose(head.weight, given_weights * expected_scale)
