import hashlib
from collections import Counter

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import ConfigError, PadsumError
from padsum.learning import encoding
from padsum.learning.balancing import build_evaluation_values
from padsum.learning.job import JobSpec, PrivacySettings, create_vector_job
from padsum.learning.model import ModelError, create_model, load_model
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.weights import get_weights, load_weights, serialize_weights
from padsum.protocol.model import RoundSummary
from tests.support.learning import NO_PRIVACY, advance_model, advance_to, build_job, clear_check_symbols


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"clip_norm": 0}, "job.clip_norm=0"),
        ({"learning_rate": float("nan")}, "job.learning_rate=nan"),
        ({"parameter_count": 100_000_001}, "job.parameter_count=100000001 is not between 1 and 100000000"),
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


def test_schedule_starts_with_centering_and_ends_with_the_test_round():
    model, kinds = create_model(build_job(rounds=205)), []
    while not model.is_finished:
        kinds.append(model.progress.kind)
        model = advance_model(model)
    assert Counter(kinds) == {"centering": 1, "training": 197, "evaluation": 5, "calibration": 1, "test": 1}
    assert [kinds[0], *kinds[-3:]] == ["centering", "evaluation", "calibration", "test"]


@pytest.mark.parametrize("optimizer", ["fedavg", "momentum", "adam"])
@pytest.mark.parametrize("fields", [{}, {"bits": 2, "coordinate_fraction": 0.3}, {"control_variates": True}])
def test_extreme_sums_give_finite_and_reproducible_models(optimizer, fields):
    model = create_model(build_job(rounds=120, optimizer=optimizer, learning_rate=10_000, **fields))
    generator = np.random.default_rng(0)
    while not model.is_finished:
        total = generator.choice([-1, 1, 1], model.task.length) * generator.choice([1, 5, 400 * 127])
        reloaded = load_model(model.serialize())
        model = advance_model(model, clear_check_symbols(model, total))
        assert advance_model(reloaded, total.astype(np.int32)).digest == model.digest
    assert np.isfinite(model.parameters).all()
    assert model.digest == hashlib.sha256(model.serialize()).digest()


@pytest.mark.parametrize("parameter_count", [63, 64, 16_383, 16_384, 100_000])
def test_serialization_is_canonical_messagepack_at_every_size(parameter_count):
    data = create_model(create_vector_job(parameter_count)).serialize()
    assert msgspec.msgpack.encode(msgspec.msgpack.decode(data)) == data == load_model(data).serialize()


def test_only_dense_training_rounds_overlap():
    model, overlaps = create_model(build_job(rounds=206, evaluation_interval=6)), []
    while not model.is_finished:
        overlaps.append(sum(model.can_overlap(count) for count in (1, 2)))
        model = advance_model(model)
    assert overlaps[:12] == [0, 2, 2, 1, 0, 0, 2, 2, 2, 1, 0, 0]
    assert not advance_model(create_model(build_job(rounds=60))).can_overlap(1)
    assert not create_model(create_vector_job(10, rounds=2)).can_overlap(2)
    assert not create_model(replace(create_vector_job(10), coordinate_fraction=0.5)).can_overlap(1)


def test_sum_is_decoded_with_the_step_of_its_own_plan():
    model = create_model(replace(create_vector_job(10), privacy=NO_PRIVACY, clip_norm=1))
    successor = advance_model(model)
    assert successor.build_quantizer().step < 0.9 * model.build_quantizer().step
    total = clear_check_symbols(model, np.full(14, 28))
    successor = successor.apply_aggregate(total, RoundSummary(2, 14, 2, model.plan_encoding(10)))
    assert successor.parameters == pytest.approx(2 * model.build_quantizer().step)


def test_malformed_model_is_refused():
    data = create_model(build_job()).serialize()
    stored = msgspec.msgpack.decode(data)
    size = len(stored["arrays"]["parameters"])
    for changes, message in [
        ({"format_version": 8}, "format_version=8"),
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


def test_finished_job_can_be_signed_again_but_not_changed():
    model = create_model(build_job(rounds=8))
    while not model.is_finished:
        model = advance_model(model)

    updated = load_model(model.update_job(model.job).serialize())

    assert updated.progress.signed_job.decode_statement().revision == updated.progress.revision == 1
    progress = replace(updated.progress, revision=0, signed_job=model.progress.signed_job)
    assert updated.replace_progress(progress).digest == model.digest
    with pytest.raises(ConfigError, match="already saved"):
        model.update_job(replace(model.job, learning_rate=0.123))


def test_plan_with_other_noise_than_the_hospitals_model_is_refused():
    model = create_model(build_job())
    with pytest.raises(PadsumError, match="noise_deviation"):
        model.build_quantizer(create_model(build_job(privacy=PrivacySettings(epsilon=9))).plan_encoding(10))


def test_best_version_survives_a_worse_one(tmp_path):
    model = create_model(build_job(privacy=NO_PRIVACY))
    with pytest.raises(PadsumError, match="no best version"):
        get_weights(model, best=True)
    labels, evaluated_parameters = np.repeat(np.int8([[0], [1]]), 100, axis=0), []
    for scores in (labels * 0.8 + 0.1, np.full(labels.shape, 0.5)):
        model = advance_to(model, "training")
        total = clear_check_symbols(model, np.arange(model.task.length) % (3 + model.round_count))
        model = advance_to(advance_model(model, total), "evaluation")
        evaluated_parameters.append(model.parameters)
        statistic = encoding.build_statistic_layout(model.progress)
        values = statistic.spread_values(build_evaluation_values(scores, labels, np.ones(200), 250))
        model = advance_model(model, model.build_quantizer().quantize(values, NoiseSource()))
    assert [item.mean_auc for item in model.progress.evaluations] == pytest.approx([1, 0.5], abs=0.01)
    (tmp_path / "best").write_bytes(serialize_weights(get_weights(load_model(model.serialize()), best=True)))
    weights = load_weights(tmp_path / "best")
    assert (weights.job, weights.round_count) == (model.job, 8)
    assert [np.array_equal(weights.parameters, item) for item in evaluated_parameters] == [True, False]


@pytest.mark.parametrize("content", [b"", b"not a model", b"\x02\0\0\0\0\0\0\0{}"])
def test_other_file_is_not_loaded_as_weights(tmp_path, content):
    (tmp_path / "file").write_bytes(content)
    with pytest.raises(PadsumError, match="file"):
        load_weights(tmp_path / "file")
