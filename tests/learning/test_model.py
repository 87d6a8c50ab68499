import hashlib
from collections import Counter

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import ConfigError, PadsumError
from padsum.learning import encoding
from padsum.learning.evaluation import build_histograms
from padsum.learning.job import JobSpec, PrivacySettings, create_vector_job
from padsum.learning.model import ModelError, create_model, load_model
from padsum.learning.weights import get_weights, load_weights, serialize_weights
from tests.support.learning import NO_PRIVACY, advance_model, advance_to, build_job


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"clip_norm": 0}, "job.clip_norm=0"),
        ({"learning_rate": float("nan")}, "job.learning_rate=nan"),
        ({"rounds": 0}, "job.rounds=0"),
        ({"evaluation_interval": 1}, "job.evaluation_interval=1"),
        ({"labels": ("Mass", "mass")}, "repeated"),
        ({"backbone": "none"}, "needs features"),
        ({"control_variates": True, "coordinate_fraction": 0.5}, "cannot be combined"),
    ],
)
def test_invalid_job_is_refused_by_key(fields, message):
    with pytest.raises(ConfigError, match=message):
        JobSpec(**fields)


def test_private_plugin_gets_a_clip_norm_that_limits_the_collected_noise():
    job = build_job(trainer="module:factory", rounds=200)
    assert job.get_clip_norm() == 0.005
    assert replace(job, privacy=NO_PRIVACY).get_clip_norm() == 0.5
    assert replace(job, clip_norm=2).get_clip_norm() == 2


def test_vector_lengths():
    assert abs(encoding.get_training_task(JobSpec()).length - 150_000) < 100
    assert encoding.get_training_task(create_vector_job(150_000)).length == 150_004
    task = encoding.get_training_task(JobSpec(bits=4, coordinate_fraction=0.1))
    assert (task.length, task.bound) == (15_006, 7)


def test_schedule_starts_with_centering_and_ends_with_an_evaluation():
    model, kinds = create_model(build_job(rounds=205)), []
    while not model.is_finished:
        kinds.append(model.progress.kind)
        model = advance_model(model)
    assert Counter(kinds) == {"centering": 3, "training": 192, "evaluation": 10}
    assert (kinds[0], kinds[-1]) == ("centering", "evaluation")


@pytest.mark.parametrize("optimizer", ["fedavg", "momentum", "adam"])
@pytest.mark.parametrize("fields", [{}, {"bits": 2, "coordinate_fraction": 0.3}, {"control_variates": True}])
def test_extreme_sums_give_finite_and_reproducible_models(optimizer, fields):
    model = create_model(build_job(rounds=120, optimizer=optimizer, learning_rate=10_000, **fields))
    generator = np.random.default_rng(0)
    while not model.is_finished:
        total = generator.choice([-400 * 127, 400 * 127, 400 * 127], model.task.length)
        reloaded = load_model(model.serialize())
        model = advance_model(model, total)
        assert advance_model(reloaded, total.astype(np.int32)).digest == model.digest
    assert np.isfinite(model.parameters).all()
    assert model.digest == hashlib.sha256(model.serialize()).digest()


def test_malformed_model_is_refused():
    data = create_model(build_job()).serialize()
    stored = msgspec.msgpack.decode(data)
    size = len(stored["arrays"]["parameters"])
    for changes, message in [
        ({"format_version": 2}, "format_version=2"),
        ({"arrays": {"parameters": b"1234"}}, "array lengths"),
        ({"arrays": stored["arrays"] | {"parameters": b"\xff" * size}}, "non-finite"),
        ({"progress": stored["progress"] | {"budget": -1.0}}, "malformed"),
    ]:
        with pytest.raises(ModelError, match=message):
            load_model(msgspec.msgpack.encode(stored | changes))
    with pytest.raises(ModelError):
        load_model(data[:-1])


def test_update_keeps_parameters_and_spent_budget():
    model = advance_model(advance_model(create_model(build_job())))
    updated = model.update_job(replace(model.job, rounds=400, optimizer="adam", coordinate_fraction=0.5))
    assert updated.progress.spent_costs == model.progress.spent_costs
    assert updated.progress.noise_multiplier > 2.5 * model.progress.noise_multiplier
    assert updated.task.task_id != model.task.task_id
    assert np.array_equal(load_model(updated.serialize()).parameters, model.parameters)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"labels": ("other",)}, "job.labels"),
        ({"privacy": NO_PRIVACY}, "cannot change"),
        ({"privacy": PrivacySettings(epsilon=0.1)}, "already spent"),
        ({"rounds": 1}, "already saved"),
    ],
)
def test_invalid_update_is_refused(changes, message):
    model = advance_model(create_model(build_job()))
    with pytest.raises(ConfigError, match=message):
        model.update_job(replace(model.job, **changes))


def test_best_version_survives_a_worse_one(tmp_path):
    model = create_model(build_job(privacy=NO_PRIVACY))
    with pytest.raises(PadsumError, match="no best version"):
        get_weights(model, best=True)
    labels, evaluated_parameters = np.repeat(np.int8([[0], [1]]), 100, axis=0), []
    for scores in (labels * 0.8 + 0.1, np.full(labels.shape, 0.5)):
        model = advance_to(model, "training")
        model = advance_to(advance_model(model, np.ones(model.task.length, int)), "evaluation")
        evaluated_parameters.append(model.parameters)
        statistic = encoding.build_statistic_encoding(model.progress)
        values = statistic.spread_values(build_histograms(scores, labels))
        model = advance_model(model, statistic.quantizer.quantize(values, 10, np.random.default_rng(0)))
    assert [item.mean_auc for item in model.progress.evaluations] == pytest.approx([1, 0.5], abs=0.01)
    (tmp_path / "best").write_bytes(serialize_weights(get_weights(load_model(model.serialize()), best=True)))
    weights = load_weights(tmp_path / "best")
    assert (weights.job, weights.round_count) == (model.job, 10)
    assert [np.array_equal(weights.parameters, item) for item in evaluated_parameters] == [True, False]


@pytest.mark.parametrize("content", [b"", b"not a model", b"\x02\0\0\0\0\0\0\0{}"])
def test_other_file_is_not_loaded_as_weights(tmp_path, content):
    (tmp_path / "file").write_bytes(content)
    with pytest.raises(PadsumError, match="file"):
        load_weights(tmp_path / "file")
