from contextlib import closing, nullcontext
from dataclasses import replace

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from padsum.errors import ConfigError
from padsum.learning.job import JobSpec, TensorLayout, TensorRoles
from padsum.learning.model import create_model
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.plugins.loading import load_trainer
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.trainer import Examples, PredictionUnsupportedError, TrainerContext, TrainerError, create_context
from padsum.learning.weights import get_weights, load_weights, serialize_weights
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


@pytest.fixture
def logistic_context(context):
    return replace(context, tensor_roles=TensorRoles(local=(1,)))


def test_unmodified_client_trains_as_under_flower(tmp_path, logistic_context):
    context = logistic_context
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


def test_client_object_and_factory_without_arguments_are_accepted(logistic_context):
    client = flower_client.LogisticClient("unused")
    for target in (client, client.to_client(), lambda: client):
        assert len(create_flower_trainer(target, logistic_context).get_initial_parameters()) == 3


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

    class OptionalPartitionClient(flower_client.LogisticClient):
        def __init__(self, cid="0", batch_size=8):
            arguments.append(cid)

    for target in (
        create_legacy_client,
        lambda cid="0": create_legacy_client(cid),
        OptionalPartitionClient,
        create_partitioned_client,
        lambda ctx=None: create_partitioned_client(ctx),
    ):
        with pytest.raises(PredictionUnsupportedError):
            create_flower_trainer(target, context).predict(PARAMETERS, EXAMPLES.features)
    operator_context = TrainerContext(2, ("mass",), {"feature-count": 2}, tensor_roles=TensorRoles(local=(1,)))
    create_flower_trainer(create_partitioned_client, operator_context).describe_model()
    assert arguments == ["7", "7", "7", (7, 40), (7, 40), (0, 1)]


def test_client_without_get_parameters_starts_from_a_file(context, tmp_path):
    with pytest.raises(TrainerError, match=r"trainer_options\.initial-parameters"):
        create_flower_trainer(FitOnlyClient, context).describe_model()
    np.savez(tmp_path / "initial.npz", *(np.full((1, 1), float(index)) for index in range(12)))
    context = replace(
        context,
        options={"initial-parameters": str(tmp_path / "initial.npz")},
        tensor_roles=TensorRoles(trained=tuple(range(12))),
    )
    trainer = create_flower_trainer(FitOnlyClient, context)
    assert trainer.train(trainer.get_initial_parameters(), EXAMPLES, 0).tolist() == list(range(1, 13))


def test_client_without_get_parameters_starts_from_its_module_and_gets_no_negative_variance(context):
    torch = pytest.importorskip("torch")
    client = FitOnlyClient()
    client.loss = torch.nn.BCEWithLogitsLoss(pos_weight=torch.ones(1))
    client.net = torch.nn.Sequential(torch.nn.Linear(2, 3), torch.nn.BatchNorm1d(3), torch.nn.LayerNorm(3))
    trainer = start_trainer(client, context)
    trainer.train(-np.ones_like(trainer.get_initial_parameters()), EXAMPLES, 0)
    arrays = dict(zip(client.net.state_dict(), client.received_arrays, strict=True))
    assert [name for name, array in arrays.items() if (array > 0).any()] == ["1.running_var"]
    job, parameters = prepare_job(JobSpec(trainer="flower:client:create"), trainer)
    tensors = safetensors.numpy.load(serialize_weights(get_weights(create_model(job, -np.ones_like(parameters)))))
    assert {name: (array > 0).sum() for name, array in tensors.items() if array.max() > 0} == {
        "arrays.5": 3,
        "parameters": 3,
    }


def create_client(*arrays):
    client = FitOnlyClient()
    client.get_parameters = lambda config: list(arrays)
    return client


def start_trainer(target, context, **roles):
    context = replace(context, tensor_roles=TensorRoles(**roles))
    tensors = context.tensors or create_flower_trainer(target, context).describe_model().tensors
    return create_flower_trainer(target, replace(context, tensors=tensors))


def list_rectified_indices(client, context, **roles):
    trainer = start_trainer(client, context, **roles)
    trainer.train(-np.ones(sum(layout.size for layout in trainer._context.tensors), np.float32), EXAMPLES, 0)
    return [index for index, array in enumerate(client.received_arrays) if (array > 0).any()]


@pytest.mark.parametrize("array", [np.ones(2), np.float16([0, 1]), np.ones((1, 2, 1, 1)), np.array(0.5), np.array([0])])
def test_array_that_may_be_a_variance_or_a_counter_needs_a_declared_role(context, array):
    client = create_client(np.ones((2, 2)), np.zeros(2), np.array([-1.0, 1.0]), array)
    with pytest.raises(TrainerError, match=rf"at the indices 3 \({array.dtype} .*job\.tensor_roles"):
        start_trainer(client, context)


def test_array_with_an_unknown_name_needs_a_declared_role(context, tmp_path):
    np.savez(path := tmp_path / "initial.npz", **{"bn.scale": np.ones(2), "bn.var": np.ones(2)})
    with pytest.raises(TrainerError, match=r"at the indices 1 \(bn\.var, "):
        start_trainer(FitOnlyClient, replace(context, options={"initial-parameters": str(path)}))


def test_wrong_declarations_are_named(context):
    with pytest.raises(TrainerError, match="index 1, but the Flower client has 1 arrays"):
        start_trainer(create_client(np.zeros(2)), context, variance=(1,))
    with pytest.raises(ConfigError, match=r"indices \[2\] more than once"):
        TensorRoles(trained=(1, 2), local=(2,))
    with pytest.raises(ConfigError, match="applies to a Flower client"):
        JobSpec(tensor_roles=TensorRoles(local=(0,)))


def test_array_that_starts_as_integers_is_trained_if_declared(context):
    trainer = start_trainer(create_client(np.zeros(2), np.array([0])), context, trained=(1,))
    for _ in range(2):
        np.testing.assert_allclose(trainer.train(PARAMETERS, EXAMPLES, 0), PARAMETERS + 1)


def test_local_arrays_stay_at_the_site_between_rounds(context):
    trainer = start_trainer(client := create_client(np.array(0), np.zeros(3), np.ones(1)), context, local=(0, 2))
    for _ in range(3):
        assert len(trainer.train(PARAMETERS, EXAMPLES, 0)) == 3
    assert [client.received_arrays[index].tolist() for index in (0, 2)] == [2, [3]]


def test_history_of_saved_states_has_only_the_clients_own_variances(context):
    client, module, saved_variances = FitOnlyClient(), pytest.importorskip("torch").nn.BatchNorm1d(2), []

    def get_parameters(config):
        saved_variances.append(module.state_dict()["running_var"].tolist())
        return [module.state_dict()["running_var"].numpy()]

    client.get_parameters = get_parameters
    assert list_rectified_indices(client, context, variance=(0,)) == [0]
    assert np.unique(saved_variances).tolist() == [1]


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
    assert list_rectified_indices(client, context, trained=(0, 1, 2)) == []
    tensors = tuple(TensorLayout(f"arrays.{index}", (2,), is_variance=index == 2) for index in range(3))
    model = create_model(
        JobSpec(trainer="flower:client:create", tensors=tensors, tensor_roles=TensorRoles((0, 1, 2))),
        np.ones(6, np.float32),
    )
    (path := tmp_path / "model.safetensors").write_bytes(serialize_weights(get_weights(model)))
    monkeypatch.setattr(
        jobs, "open_plugin", lambda job, _: nullcontext(create_flower_trainer(client, create_context(job)))
    )
    job, _ = jobs._load_initial_parameters(model.job, load_weights(path), "")
    assert list_rectified_indices(client, replace(context, tensors=job.tensors)) == []


def test_new_job_accepts_an_initial_model_with_guessed_variances(context, tmp_path):
    job = JobSpec(
        trainer=f"flower:{flower_client.__file__}:client_fn",
        trainer_options=context.options,
        tensor_roles=TensorRoles(local=(1,)),
    )
    (tmp_path / "0.npz").write_bytes((tmp_path / "7.npz").read_bytes())
    job, parameters = jobs._load_initial_parameters(job, None, "")
    tensors = tuple(msgspec.structs.replace(layout, is_variance=True) for layout in job.tensors)
    model = create_model(msgspec.structs.replace(job, tensors=tensors), parameters)
    (path := tmp_path / "model.safetensors").write_bytes(serialize_weights(get_weights(model)))
    undeclared_job = msgspec.structs.replace(job, tensor_roles=TensorRoles())
    assert jobs._load_initial_parameters(undeclared_job, load_weights(path), "")[0] == job


def test_client_without_layers_or_names_gets_no_negative_variance(context):
    client = FitOnlyClient()
    client.get_parameters = lambda config: [np.ones(2), np.zeros(2), np.zeros(2), np.ones(2)]
    assert list_rectified_indices(client, context, trained=(0,), variance=(3,)) == [3]


@pytest.mark.parametrize("shapes", [[(3, 1), (1,)], [(1,), (2, 1)], [(2, 1)]], ids=["size", "order", "count"])
def test_client_with_other_arrays_than_the_jobs_is_refused(context, shapes):
    def load_client(shapes, context):
        client = NumPyClient()
        client.get_parameters = lambda _: [np.zeros(shape) for shape in shapes]
        return create_flower_trainer(client, context)

    context = replace(context, tensors=load_client([(2, 1), (1,)], context).describe_model().tensors)
    assert len(load_client([(2, 1), (1,)], context).get_initial_parameters()) == 3
    with pytest.raises(TrainerError, match=r"where job\.tensors has"):
        load_client(shapes, context).train(PARAMETERS, EXAMPLES, 0)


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


def test_get_parameters_may_take_only_keywords(context):
    client = FitOnlyClient()
    client.get_parameters = lambda **kwargs: [-np.ones(kwargs["config"]["feature-count"])]
    assert create_flower_trainer(client, context).get_initial_parameters().tolist() == [-1, -1]
