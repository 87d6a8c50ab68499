import gc
import sys
import weakref
from contextlib import closing, nullcontext
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from padsum.learning.job import JobSpec, TensorLayout
from padsum.learning.model import create_model
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.plugins.loading import load_trainer
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.plugins.separation import SeparatedTrainer
from padsum.learning.trainer import Examples, PredictionUnsupportedError, TrainerContext, TrainerError, create_context
from padsum.learning.weights import get_weights, serialize_weights
from padsum.operations import jobs

pytest.importorskip("flwr")

from flwr.client import NumPyClient

from padsum.learning.plugins.flower import create_flower_trainer
from tests.support import flower_client

EXAMPLES = Examples(np.float32([[1, 2], [0, -1]]), np.int8([[1], [0]]))
PARAMETERS = np.float32([0.1, 0.2, 0.3])


@pytest.fixture
def context(tmp_path):
    np.savez(tmp_path / "7.npz", features=EXAMPLES.features, labels=EXAMPLES.labels)
    options = {"data-directory": str(tmp_path), "feature-count": 2, "learning-rate": 0.5, "num-partitions": 40}
    return TrainerContext(2, ("mass",), options, 7)


def test_unmodified_client_trains_as_under_flower(tmp_path, context):
    arrays = [PARAMETERS[:2, None], np.array(0), PARAMETERS[2:]]
    (weights, _, bias), _, _ = flower_client.LogisticClient(tmp_path / "7.npz").fit(arrays, context.options)
    with closing(IsolatedTrainer(f"flower:{flower_client.__file__}:client_fn", context, 60)) as trainer:
        assert trainer.get_initial_parameters().tolist() == [0, 0, 0]
        with pytest.raises(PredictionUnsupportedError):
            trainer.predict(PARAMETERS, EXAMPLES.features)
        np.testing.assert_allclose(trainer.train(PARAMETERS, EXAMPLES, 0), [*weights[:, 0], *bias], rtol=1e-5)


def test_client_with_predict_gives_scores(context):
    trainer = load_trainer("flower:tests.support.flower_client:scoring_client_fn", context)
    expected = 1 / (1 + np.exp([[-0.8], [-0.1]]))
    np.testing.assert_allclose(trainer.predict(PARAMETERS, EXAMPLES.features), expected, rtol=1e-5)


def test_client_object_and_factory_without_arguments_are_accepted(context):
    client = flower_client.LogisticClient("unused")
    for target in (client, client.to_client(), lambda: client):
        assert len(create_flower_trainer(target, context).get_initial_parameters()) == 3


def test_mismatches_are_named(context):
    with pytest.raises(TrainerError, match="name its client_fn"):
        create_flower_trainer(flower_client.app, context)
    with pytest.raises(TrainerError, match="job has 4 parameters, but the Flower client has 3"):
        create_flower_trainer(flower_client.client_fn, context).train(np.zeros(4, np.float32), EXAMPLES, 0)


class FitOnlyClient(NumPyClient):
    def fit(self, parameters, config):
        self.received_arrays = parameters
        return [array + 1 for array in parameters], 1, {}


def test_client_functions_receive_their_partition(context):
    arguments = []

    def create_legacy_client(cid):
        arguments.append(cid)
        return flower_client.LogisticClient("unused")

    def create_partitioned_client(context):
        return create_legacy_client((context.node_config["partition-id"], context.node_config["num-partitions"]))

    create_flower_trainer(create_legacy_client, context)
    create_flower_trainer(create_partitioned_client, context)
    create_flower_trainer(create_partitioned_client, replace(context, options={"feature-count": 2}, hospital_id=None))
    assert arguments == ["7", (7, 40), (0, 1)]


def test_client_without_get_parameters_starts_from_a_file(context, tmp_path):
    with pytest.raises(TrainerError, match=r"trainer_options\.initial-parameters"):
        create_flower_trainer(FitOnlyClient, context)
    np.savez(tmp_path / "initial.npz", *(np.full((1, 1), float(index)) for index in range(12)))
    context = replace(context, options={"initial-parameters": str(tmp_path / "initial.npz")})
    trainer = create_flower_trainer(FitOnlyClient, context)
    assert trainer.train(trainer.get_initial_parameters(), EXAMPLES, 0).tolist() == list(range(1, 13))


def test_client_without_get_parameters_starts_from_its_module_and_gets_no_negative_variance(context):
    torch = pytest.importorskip("torch")
    client = FitOnlyClient()
    client.loss = torch.nn.BCEWithLogitsLoss(pos_weight=torch.ones(1))
    client.net = torch.nn.Sequential(torch.nn.Linear(2, 3), torch.nn.BatchNorm1d(3), torch.nn.LayerNorm(3))
    trainer = create_flower_trainer(client, context)
    trainer.train(-np.ones_like(trainer.get_initial_parameters()), EXAMPLES, 0)
    arrays = dict(zip(client.net.state_dict(), client.received_arrays, strict=True))
    assert [name for name, array in arrays.items() if (array > 0).any()] == ["1.running_var"]
    job, parameters = prepare_job(JobSpec(trainer="flower:client:create"), trainer)
    tensors = safetensors.numpy.load(serialize_weights(get_weights(create_model(job, -np.ones_like(parameters)))))
    assert {name: (array > 0).sum() for name, array in tensors.items() if array.max() > 0} == {
        "arrays.5": 3,
        "parameters": 3,
    }


def list_rectified_indices(client, context):
    trainer = create_flower_trainer(client, context)
    trainer.train(-np.ones_like(trainer.get_initial_parameters()), EXAMPLES, 0)
    return [index for index, array in enumerate(client.received_arrays) if (array > 0).any()]


class BatchNormalization:
    """The variables of Keras's layer of this name."""

    def __init__(self, first_variance):
        self.weights = weights = np.float32([[1, 1], [0, 0], [0, 0], [first_variance, 1]])
        self.moving_variance = SimpleNamespace(numpy=lambda: weights[3], assign=partial(np.copyto, weights[3]))


@pytest.mark.parametrize("first_variance", [1, 0])
def test_adjacent_keras_normalizations_get_no_negative_variance(context, first_variance):
    client, layers = FitOnlyClient(), [BatchNormalization(first_variance) for _ in range(2)]
    dense = [np.ones((2, 2), np.float32), np.zeros(2, np.float32)]
    client.get_parameters = lambda config: [*dense, *np.concatenate([layer.weights for layer in layers])]
    assert list_rectified_indices(client, context) == [5, 9]
    assert layers[0].weights[3].tolist() == [first_variance, 1]


def test_keras_normalization_on_the_pytorch_backend_gets_no_negative_variance(context):
    module_class = pytest.importorskip("torch").nn.Module
    client, layer = FitOnlyClient(), type("Layer", (BatchNormalization, module_class), {})(1)
    client.get_parameters = lambda config: list(layer.weights.copy())
    assert list_rectified_indices(client, context) == [3]


def test_variance_of_a_keras_input_normalization_is_rectified(context):
    client, variables = FitOnlyClient(), BatchNormalization(1)
    client.layer = type("Normalization", (), {"adapt_variance": variables.moving_variance})()
    del variables.moving_variance
    client.get_parameters = lambda config: list(variables.weights[2:].copy())
    assert list_rectified_indices(client, context) == [1]


def test_variances_of_an_unnamed_file_are_traced_in_one_of_several_models(context, tmp_path):
    nn, client = pytest.importorskip("torch").nn, FitOnlyClient()
    client.teacher, client.net, client.global_net = nn.Linear(2, 2), nn.BatchNorm1d(2), nn.BatchNorm1d(2)
    np.savez(tmp_path / "initial.npz", *(tensor.numpy() for tensor in client.net.state_dict().values()))
    context = replace(context, options={"initial-parameters": str(tmp_path / "initial.npz")})
    assert list_rectified_indices(client, context) == [3]


def test_model_that_is_built_in_inference_mode_is_traced(context):
    torch, client = pytest.importorskip("torch"), FitOnlyClient()
    client.get_parameters = torch.inference_mode()(
        lambda config: [tensor.numpy() for tensor in torch.nn.BatchNorm1d(2).state_dict().values()]
    )
    assert list_rectified_indices(client, context) == [3]


@pytest.mark.parametrize("order_keys", [list, sorted])
@pytest.mark.parametrize("is_temporary", [False, True])
@pytest.mark.parametrize("convert_array", [np.asarray, np.copy, np.float16])
def test_only_running_variances_are_rectified_in_any_order(context, order_keys, is_temporary, convert_array):
    nn = pytest.importorskip("torch").nn

    def create_module():
        return nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 3), nn.LayerNorm(3), nn.PReLU(3), nn.Linear(3, 1))

    def get_parameters(config):
        state = (create_module() if is_temporary else module).state_dict()
        return [convert_array(state[key].numpy()) for key in keys]

    client, module = FitOnlyClient(), create_module()
    client.get_parameters, keys = get_parameters, order_keys(module.state_dict())
    assert list_rectified_indices(client, context) == [keys.index("0.running_var")]
    assert module[0].running_var.tolist() == [1, 1]


def test_modules_that_get_parameters_builds_and_loads_are_traced_and_restored(context):
    torch = pytest.importorskip("torch")
    client, modules, original_method = FitOnlyClient(), [], torch.nn.Module.state_dict

    def get_parameters(config):
        modules.append(module := torch.nn.Sequential(torch.nn.BatchNorm1d(2)))
        module.load_state_dict({"0.running_var": torch.tensor([0.25, 0.5])}, strict=False)
        return [tensor.numpy().copy() for tensor in module.state_dict().values()]

    client.get_parameters = get_parameters
    assert list_rectified_indices(client, context) == [3]
    assert all(module.state_dict()["0.running_var"].tolist() == [0.25, 0.5] for module in modules)
    assert torch.nn.Module.state_dict is original_method


def list_saved_variances(context, returned_key, failing_call_number=None):
    """Return the variance that a client saves in each call of `get_parameters`, as FedBN clients do."""
    client, module, saved_variances = FitOnlyClient(), pytest.importorskip("torch").nn.BatchNorm1d(2), []

    def get_parameters(config):
        saved_variances.append(module.state_dict()["running_var"].tolist())
        if len(saved_variances) == failing_call_number:
            raise OSError("disk full")
        return [module.state_dict()[returned_key].numpy()]

    client.get_parameters = get_parameters
    create_flower_trainer(client, context)
    return saved_variances


def test_variance_that_the_client_does_not_return_is_never_overwritten(context):
    assert np.unique(list_saved_variances(context, "bias")).tolist() == [1]


def test_hospital_does_not_trace_if_the_job_has_tensors_without_variances(context):
    context = replace(context, tensors=(TensorLayout("arrays.0", (2,)),))
    assert list_saved_variances(context, "weight") == [[1, 1]]


@pytest.mark.parametrize("returned_key", ["weight", "running_var"])
@pytest.mark.parametrize("failing_call_number", [None, 3])
def test_last_saved_state_has_no_sentinel(context, returned_key, failing_call_number):
    assert list_saved_variances(context, returned_key, failing_call_number)[-1] == [1, 1]


@pytest.mark.xfail(strict=True, reason="one call of get_parameters must see the sentinel")
def test_history_of_saved_states_has_no_sentinel(context):
    assert np.unique(list_saved_variances(context, "running_var")).tolist() == [1]


@pytest.mark.parametrize("name", ["0.running_var", "bn1_running_var", "bn/moving_variance:0", "bn_moving_variance"])
def test_hospital_rectifies_the_variances_that_the_operators_file_names(context, tmp_path, name):
    np.savez(path := tmp_path / "initial.npz", **{name: np.ones(2), "0.weight": np.ones(2)})
    context = replace(context, options={"initial-parameters": str(path)})
    tensors = create_flower_trainer(FitOnlyClient, replace(context, hospital_id=None)).describe_model().tensors
    np.savez(path, np.ones(2), np.ones(2))
    assert list_rectified_indices(FitOnlyClient(), replace(context, tensors=tensors)) == [0]


def test_positive_biases_keep_their_sign_even_if_the_initial_model_marks_them(context, tmp_path, monkeypatch):
    client = FitOnlyClient()
    client.get_parameters = lambda config: [np.full(2, 0.1)] * 3
    assert list_rectified_indices(client, context) == []
    tensors = tuple(TensorLayout(f"arrays.{index}", (2,), is_variance=index == 2) for index in range(3))
    model = create_model(JobSpec(trainer="flower:client:create", tensors=tensors), np.ones(6, np.float32))
    (path := tmp_path / "model.safetensors").write_bytes(serialize_weights(get_weights(model)))
    monkeypatch.setattr(
        jobs, "open_plugin", lambda job, _: nullcontext(create_flower_trainer(client, create_context(job)))
    )
    job, _ = jobs._load_initial_parameters(model.job, path)
    assert list_rectified_indices(client, replace(context, tensors=job.tensors)) == []


def test_new_job_accepts_an_initial_model_with_guessed_variances(context, tmp_path):
    job = JobSpec(trainer=f"flower:{flower_client.__file__}:client_fn", trainer_options=context.options)
    (tmp_path / "0.npz").write_bytes((tmp_path / "7.npz").read_bytes())
    job, parameters = jobs._load_initial_parameters(job, None)
    tensors = tuple(msgspec.structs.replace(layout, is_variance=True) for layout in job.tensors)
    model = create_model(msgspec.structs.replace(job, tensors=tensors), parameters)
    (path := tmp_path / "model.safetensors").write_bytes(serialize_weights(get_weights(model)))
    assert jobs._load_initial_parameters(job, path)[0].tensors == job.tensors


@pytest.mark.xfail(strict=True, reason="neither a layer nor a name identifies the variance")
def test_client_without_layers_or_names_gets_no_negative_variance(context):
    client = FitOnlyClient()
    client.get_parameters = lambda config: [np.ones(2), np.zeros(2), np.zeros(2), np.ones(2)]
    assert list_rectified_indices(client, context) == [3]


@pytest.mark.parametrize("shapes", [[(3, 1), (1,)], [(1,), (2, 1)], [(2, 1)]], ids=["size", "order", "count"])
def test_client_with_other_arrays_than_the_jobs_is_refused(context, shapes):
    def load_client(shapes, context):
        client = NumPyClient()
        client.get_parameters = lambda _: [np.zeros(shape) for shape in shapes]
        return create_flower_trainer(client, context)

    context = replace(context, tensors=load_client([(2, 1), (1,)], context).describe_model().tensors)
    assert len(load_client([(2, 1), (1,)], context).get_initial_parameters()) == 3
    with pytest.raises(TrainerError, match=r"where job\.tensors has"):
        load_client(shapes, context)


def test_variance_is_restored_after_a_conversion_to_half_precision(context):
    client, module = FitOnlyClient(), pytest.importorskip("torch").nn.BatchNorm1d(2)

    def get_parameters(config):
        arrays = [tensor.numpy() for tensor in module.half().state_dict().values()]
        module.float()
        return arrays

    client.get_parameters = get_parameters
    assert list_rectified_indices(client, context) == [3]
    assert module.running_var.tolist() == [1, 1]


class DecayingClient(NumPyClient):
    step = 1.0

    def get_parameters(self, config):
        return [np.zeros(1)]

    def fit(self, parameters, config):
        self.step /= 2
        return [parameters[0] + self.step], 1, {}


@pytest.mark.parametrize(
    ("target", "expected_steps"),
    [
        (lambda context: DecayingClient().to_client(), [0.5, 0.5]),
        (lambda cid: DecayingClient(), [0.5, 0.5]),
        (DecayingClient, [0.5, 0.25]),
    ],
    ids=["context", "cid", "class"],
)
def test_client_function_is_called_for_each_fit(context, target, expected_steps):
    trainer = create_flower_trainer(target, context)
    assert [trainer.train(np.zeros(1, np.float32), EXAMPLES, 0).item() for _ in range(2)] == expected_steps


def train_twice_with_unrepeatable_function(client, context):
    clients = [client]
    trainer = create_flower_trainer(lambda context: clients.pop(), context)
    return [trainer.train(np.zeros(1, np.float32), EXAMPLES, 0).item() for _ in range(2)]


def test_client_function_that_runs_once_per_process_trains(context):
    client = FitOnlyClient()
    client.get_parameters = lambda config: [np.zeros(1)]
    assert train_twice_with_unrepeatable_function(client, context) == [1, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new client would need a new process for each fit")
def test_client_function_that_runs_once_per_process_has_no_stale_state(context):
    assert train_twice_with_unrepeatable_function(DecayingClient(), context) == [0.5, 0.5]


@pytest.mark.parametrize(
    "first_index",
    [2, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="the first client is kept as a fallback"))],
)
def test_client_in_a_reference_cycle_is_freed_before_the_next_one(context, first_index):
    live_clients, live_counts = weakref.WeakSet(), []

    def create_client(context):
        live_counts.append(len(live_clients))
        live_clients.add(client := DecayingClient())
        client.callback = client.fit
        return client

    gc.disable()
    try:
        trainer = create_flower_trainer(create_client, context)
        for _ in range(3):
            trainer.train(np.zeros(1, np.float32), EXAMPLES, 0)
    finally:
        gc.enable()
    assert live_counts[first_index:] == [0] * (4 - first_index)


def test_context_state_outlives_each_client(context):
    states = []
    trainer = create_flower_trainer(lambda context: states.append(context.state) or DecayingClient(), context)
    trainer.train(np.zeros(1, np.float32), EXAMPLES, 0)
    assert states[0] is states[1]


def test_keras_weight_that_is_only_named_variance_keeps_its_sign(context, monkeypatch):
    class Model:
        def __init__(self):
            self.normalization, other = BatchNormalization(1), BatchNormalization(-1)
            self.weights = [vars(other).pop("moving_variance"), self.normalization.moving_variance]
            self.weights[0].name, self.weights[1].name = "variance", "moving_variance"

        def _flatten_layers(self):
            return [self, self.normalization]

        def get_weights(self):
            return [variable.numpy().copy() for variable in self.weights]

    monkeypatch.setitem(sys.modules, "keras", SimpleNamespace(layers=SimpleNamespace(Layer=Model)))
    client = FitOnlyClient()
    client.get_parameters = lambda config: Model().get_weights()
    assert list_rectified_indices(client, context) == [1]


SCALING_CLIENT_SOURCE = """
import numpy as np
from flwr.client import NumPyClient

class Client(NumPyClient):
    mean = np.load(__file__ + ".npy").mean()

    def get_parameters(self, config):
        return [np.zeros(3)]

    def predict(self, arrays, features):
        return 1 / (1 + np.exp(self.mean - features[:, 0]))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client reads its own records in every process")
def test_private_scores_do_not_depend_on_a_training_record(context, tmp_path):
    (path := tmp_path / "scaling.py").write_text(SCALING_CLIENT_SOURCE)
    scores = []
    for records in ([0, 0], [0, 0, 3]):
        np.save(f"{path}.npy", records)
        with closing(SeparatedTrainer(f"flower:{path}:Client", context, 60)) as trainer:
            scores.append(trainer.predict(PARAMETERS, EXAMPLES.features))
    np.testing.assert_array_equal(*scores)


def test_get_parameters_may_take_only_keywords(context):
    client = FitOnlyClient()
    client.get_parameters = lambda **kwargs: [np.ones(kwargs["config"]["feature-count"])]
    assert create_flower_trainer(client, context).get_initial_parameters().tolist() == [1, 1]
