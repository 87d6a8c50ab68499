import time
from contextlib import closing, nullcontext, suppress

import numpy as np
import pytest

from padsum.learning.model import create_model
from padsum.learning.patient_scores import predict_scores
from padsum.learning.plugins import separation
from padsum.learning.trainer import Examples, TrainerContext, TrainerError
from tests.support.learning import advance_to, build_contributor, build_examples, build_job

PLUGIN_SOURCE = """
import numpy as np

class NormalizingTrainer:
    def __init__(self, context):
        self.uses_batch, self.running_mean = context.options.get("uses_batch"), 0.0

    def get_initial_parameters(self):
        return np.zeros(1)

    def train(self, parameters, examples, seed):
        self.running_mean = examples.features[:, 0].mean()
        return parameters / (examples.features[:, 0] != parameters[0]).all()

    def predict(self, parameters, features):
        mean = features[:, 0].mean() if self.uses_batch else self.running_mean
        return 0.5 + 0.5 * np.tanh(features[:, :1] - mean)
"""


@pytest.fixture
def import_path(tmp_path):
    (tmp_path / "plugin.py").write_text(PLUGIN_SOURCE)
    return f"{tmp_path / 'plugin.py'}:NormalizingTrainer"


def train_until_success(trainer, parameters, examples):
    for _ in range(600):
        with suppress(TrainerError):
            return trainer.train(parameters, examples, 0)
    pytest.fail("train has not succeeded")


def test_training_records_do_not_reach_scores(import_path):
    parameters = np.ones(1, np.float32)
    with closing(separation.SeparatedTrainer(import_path, TrainerContext(24, ("mass",)), 60)) as trainer:
        train_until_success(trainer, parameters, build_examples(5))
        assert trainer.predict(parameters, np.zeros((1, 24), np.float32)) == 0.5


def test_random_records_stay_in_no_global_variable(tmp_path):
    (tmp_path / "cache.py").write_text("CACHE = {}\n")
    (tmp_path / "plugin.py").write_text(
        PLUGIN_SOURCE + "from cache import CACHE\n"
        "class CachingTrainer(NormalizingTrainer):\n"
        "    def train(self, parameters, examples, seed):\n"
        "        return CACHE.setdefault('value', examples.features[0, :1].copy())\n"
    )
    examples, context = build_examples(5), TrainerContext(24, ("mass",))
    examples.features[0, 0] = 42
    with closing(separation.SeparatedTrainer(f"{tmp_path}/plugin.py:CachingTrainer", context, 60, 60)) as trainer:
        assert trainer.train(np.zeros(1, np.float32), examples, 0) == 42


def test_failure_that_one_record_causes_is_charged_and_looks_like_any_upload(import_path, caplog):
    model = create_model(build_job(trainer=import_path), build_examples(50).features[7, :1])
    with closing(build_contributor(trainer=import_path)) as contributor:
        remaining_cost, contribution = contributor.get_remaining_cost(), contributor.compute(model)
        assert "sends only noise" in caplog.text
        assert len(contributor.encode(contribution, model)) == model.task.length
        assert contributor.get_remaining_cost() < remaining_cost


@pytest.mark.parametrize("uses_batch", [False, True])
def test_predictions_that_mix_records_enter_no_evaluation(import_path, uses_batch, caplog):
    job = build_job(trainer=import_path, trainer_options={"uses_batch": uses_batch})
    model = advance_to(create_model(job, np.ones(1, np.float32)), "evaluation")
    with closing(build_contributor(trainer=import_path)) as contributor:
        assert contributor.compute(model).values.any() != uses_batch
    assert ("depends on other rows" in caplog.text) == uses_batch


def test_failure_to_load_is_reported():
    model = create_model(build_job(trainer="missing_module:factory"), np.ones(1, np.float32))
    with (
        closing(build_contributor(trainer=model.job.trainer)) as contributor,
        pytest.raises(TrainerError, match="load"),
    ):
        contributor.compute(model)


FAULTY_SOURCE = """
import os, time
import numpy as np

class FaultyTrainer:
    def __init__(self, context):
        self.fault, self.sign = context.options["fault"], 1

    def get_initial_parameters(self):
        return np.zeros(1)

    def train(self, parameters, examples, seed):
        self.predict(parameters, examples.features)
        return parameters + 1

    def predict(self, parameters, features):
        if 99 in features:
            exec(self.fault)
        return 0.5 + self.sign * np.tanh(features) / 2
"""


@pytest.fixture
def open_faulty_trainer(tmp_path):
    (tmp_path / "faulty.py").write_text(FAULTY_SOURCE)
    return lambda fault: closing(
        separation.SeparatedTrainer(
            f"{tmp_path}/faulty.py:FaultyTrainer", TrainerContext(1, ("mass",), {"fault": fault}), 60
        )
    )


@pytest.mark.parametrize(
    ("fault", "expected_scores"),
    [
        ("1 / 0", [0.5, 0.5]),
        ("os.kill(os.getpid(), 11)", [0.5, 0.5]),
        ("time.sleep(600)", [0.5, 0.5]),
        ("while True: pass", [0.5, 0.5]),
        ("features[0] = np.nan", [0.5, 1]),
        ("self.sign = -1", [0, 0]),
    ],
)
def test_record_that_breaks_predict_changes_no_other_patient(open_faulty_trainer, fault, expected_scores):
    features = np.float32([[1], [50], [-1], [99], [2]])
    examples = Examples(features, np.zeros((5, 1), np.int8), np.int32([0, 1, 2, 1, 3]))
    with open_faulty_trainer(fault) as trainer:
        scores = predict_scores(build_job(), np.ones(1, np.float32), examples, trainer)
        # The time that the hanging patient takes is what the other hospitals add before they report readiness.
        assert (trainer.pop_padding() == 0) == ("sleep" in fault or "while" in fault)
    assert scores[[1, 3], 0].tolist() == expected_scores
    assert np.array_equal(scores[::2], 0.5 + np.tanh(features[::2]) / 2)


@pytest.mark.parametrize("value", [1, 99])
def test_training_with_its_padding_lasts_the_time_limit_with_and_without_a_hang(open_faulty_trainer, value):
    examples = Examples(np.float32([[value]]), np.zeros((1, 1), np.int8))
    with open_faulty_trainer("time.sleep(600)") as trainer:
        trainer.load_plugin()
        trainer._random_duration_s, started_at = 2.0, time.monotonic()
        with pytest.raises(TrainerError, match=r"time_limit_s=2\.88") if value == 99 else nullcontext():
            trainer.train(np.zeros(1, np.float32), examples, 0)
        padding_s = trainer.pop_padding()
        assert time.monotonic() - started_at + padding_s >= 2.88
        assert (padding_s == 0) == (value == 99)


@pytest.mark.parametrize("fault", ["1 / 0", "os.kill(os.getpid(), 11)"])
def test_training_that_fails_is_no_faster(open_faulty_trainer, fault):
    with open_faulty_trainer(fault) as trainer:
        trainer._random_duration_s, started_at = 600.0, time.monotonic()
        with pytest.raises(TrainerError):
            trainer.train(np.zeros(1, np.float32), Examples(np.float32([[99]]), np.zeros((1, 1), np.int8)), 0)
        assert time.monotonic() - started_at + trainer.pop_padding() >= 600


def measure_time_limit(trainer):
    """Return the limit once all calls and measurements have ended."""
    trainer._executor.submit(int).result()
    return max(map(trainer._choose_time_limit, (trainer._random_duration_s, trainer._half_duration_s)))


@pytest.mark.parametrize("values", [[99, 99], [99, 1], [1, 99], [99]])
def test_late_update_is_delivered_and_raises_the_time_limit_unless_one_patient_is_slow(open_faulty_trainer, values):
    examples = Examples(np.float32(values)[:, None], np.zeros((len(values), 1), np.int8))
    with open_faulty_trainer("time.sleep(1.5)") as trainer:
        trainer.load_plugin()
        trainer._random_duration_s = 0.5
        first_limit_s = measure_time_limit(trainer)
        with pytest.raises(TrainerError, match="still running"):
            trainer.train(np.zeros(1, np.float32), examples, 0)
        assert train_until_success(trainer, np.float32([5]), examples) == 6
        measure_time_limit(trainer)
        trainer.pop_padding()
        trainer.train(np.zeros(1, np.float32), Examples(np.float32([[1]]), examples.labels[:1]), 0)
        assert (trainer.pop_padding() > first_limit_s) == (values == [99, 99])


def test_raised_time_limit_falls_although_one_patient_stays_slow(open_faulty_trainer):
    examples = Examples(np.float32([[99], [1]]), np.zeros((2, 1), np.int8))
    with open_faulty_trainer("time.sleep(1.5)") as trainer:
        trainer._random_duration_s, trainer._half_duration_s = 0.5, 600.0
        trainer._call_count = separation._RAISED_TIMING_PERIOD - 1
        trainer.train(np.zeros(1, np.float32), examples, 0)
        assert measure_time_limit(trainer) < 1


def test_scores_of_many_patients_keep_their_rows(open_faulty_trainer):
    generator = np.random.default_rng(0)
    features = generator.standard_normal((200, 1), np.float32)
    examples = Examples(features, np.zeros((200, 1), np.int8), generator.integers(0, 70, 200, np.int32))
    with open_faulty_trainer("") as trainer:
        scores = predict_scores(build_job(), np.ones(1, np.float32), examples, trainer)
    np.testing.assert_allclose(scores, 0.5 + np.tanh(features) / 2, atol=1e-6)


def test_late_training_repeats_the_last_update_once(open_faulty_trainer):
    parameters, labels = np.zeros(1, np.float32), np.zeros((1, 1), np.int8)
    with open_faulty_trainer("time.sleep(600)") as trainer:
        trainer._random_duration_s = 600.0
        assert trainer.train(parameters, Examples(np.float32([[1]]), labels), 0) == 1
        trainer._random_duration_s, hanging = 0.05, Examples(np.float32([[99]]), labels)
        assert trainer.train(parameters + 5, hanging, 0) == 6
        with pytest.raises(TrainerError, match="still running"):
            trainer.train(parameters, hanging, 0)


def test_timing_on_random_records_leaves_no_state(tmp_path):
    source = FAULTY_SOURCE.replace("return parameters + 1", "self.sign += 1; return parameters + self.sign")
    (tmp_path / "counting.py").write_text(source)
    context = TrainerContext(1, ("mass",), {"fault": ""})
    with closing(separation.SeparatedTrainer(f"{tmp_path}/counting.py:FaultyTrainer", context, 60, 600)) as trainer:
        assert trainer.train(np.zeros(1, np.float32), Examples(np.float32([[1]]), np.zeros((1, 1), np.int8)), 0) == 2


def test_best_version_is_scored_once(open_faulty_trainer):
    examples, other_examples = (Examples(np.float32([[value]]), np.zeros((1, 1), np.int8)) for value in (0, 50))
    with open_faulty_trainer("") as trainer:
        best_scores = trainer.predict_patients(np.zeros(1, np.float32), examples)
        for version in range(1, 5):
            assert trainer.predict_patients(np.float32([version]), examples) is not best_scores
            assert trainer.predict_patients(np.zeros(1, np.float32), examples) is best_scores
        assert trainer.predict_patients(np.zeros(1, np.float32), other_examples) == 1


@pytest.mark.parametrize("values", [[99, 99, 99, 99], [1, 99, 1, 1], [99, 1, 1, 1]])
def test_first_time_limit_covers_slow_real_records_but_not_one_slow_patient(open_faulty_trainer, values):
    examples, is_slow = Examples(np.float32(values)[:, None], np.zeros((4, 1), np.int8)), min(values) == 99
    with open_faulty_trainer(f"time.sleep({3 if is_slow else 600})") as trainer:
        with nullcontext() if is_slow else pytest.raises(TrainerError, match="still running"):
            assert trainer.train(np.zeros(1, np.float32), examples, 0) == 1
        assert (trainer._half_duration_s >= 3) == is_slow


def test_one_hanging_patient_does_not_show_if_the_plugin_refuses_random_records(tmp_path):
    source = FAULTY_SOURCE.replace(
        "        return parameters + 1", "        assert not examples.labels.any()\n        return parameters + 1"
    )
    (tmp_path / "strict.py").write_text(source)
    context = TrainerContext(1, ("mass",), {"fault": "time.sleep(600)"})
    examples = Examples(np.float32([99, *[1] * 19])[:, None], np.zeros((20, 1), np.int8))
    with (
        closing(separation.SeparatedTrainer(f"{tmp_path}/strict.py:FaultyTrainer", context, 20)) as trainer,
        pytest.raises(TrainerError, match="still running"),
    ):
        trainer.train(np.zeros(1, np.float32), examples, 0)


@pytest.mark.parametrize("start", ["None", "self.pool.submit(int).result()"])
def test_first_time_limit_covers_a_slow_plugin_with_a_thread_pool(tmp_path, start):
    source = FAULTY_SOURCE.replace("import os, time", "import concurrent.futures, time")
    source = source.replace('"], 1\n', f'"], 1; self.pool = concurrent.futures.ThreadPoolExecutor(1); {start}\n')
    source = source.replace("self.predict(parameters", "self.pool.submit(self.predict, parameters")
    source = source.replace("examples.features)", "examples.features).result()")
    (tmp_path / "threaded.py").write_text(source)
    context = TrainerContext(1, ("mass",), {"fault": "time.sleep(2)"})
    examples = Examples(np.full((4, 1), 99, np.float32), np.zeros((4, 1), np.int8))
    with closing(separation.SeparatedTrainer(f"{tmp_path}/threaded.py:FaultyTrainer", context, 60)) as trainer:
        assert trainer.train(np.zeros(1, np.float32), examples, 0) == 1
