from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.datasets.dataset import Dataset, Examples
from padsum.learning.bounded_statistics import VOTE_SIZE
from padsum.learning.contributor import Contributor
from padsum.learning.curve import find_learning_problem
from padsum.learning.job import PrivacySettings
from padsum.learning.local_work import compute_result
from padsum.learning.model import create_model, load_model
from padsum.learning.plugins.failures import FailureEvidence, add_module_signal, append_signal, can_detect_failures
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.trainer import PredictionUnsupportedError, create_context
from tests.support.learning import ConstantTrainer, advance_to, build_dataset, build_job, seed_noise


class FailingTrainer:
    def __init__(self, first_failing_round):
        self.first_failing_round = first_failing_round

    def start_round(self, round_number):
        self.is_failing = round_number >= self.first_failing_round

    def train(self, parameters, examples, seed):
        return parameters + (np.nan if self.is_failing else 1)


def run_until_detection(model, plugins, datasets=None):
    contributors = create_contributors(model.job, datasets or [build_dataset(20)] * len(plugins), plugins)
    for saved_round in simulate_rounds(model, contributors, Participation(0)):
        if saved_round.model.progress.plugin_failures.is_detected:
            break
    assert saved_round.model.progress.rejected_sums is None
    return load_model(saved_round.model.serialize()).progress


def create_opaque_model(**fields):
    return create_model(
        build_job(trainer="plugin.py:create", backbone="none", rounds=100, **fields), np.zeros(10, np.float32)
    )


@pytest.mark.parametrize("first_failing_round", [1, 51])
@pytest.mark.parametrize(("hospital_count", "max_round_count"), [(12, 25), (40, 8)])
def test_failure_at_all_hospitals_is_detected_early(first_failing_round, hospital_count, max_round_count):
    progress = run_until_detection(create_opaque_model(), [FailingTrainer(first_failing_round)] * hospital_count)
    assert 0 <= progress.round_count - first_failing_round < max_round_count
    assert "has failed or exceeded job.training_s=10 at most hospitals" in find_learning_problem(progress)


@pytest.mark.parametrize("fields", [{"coordinate_fraction": 0.25}, {"bits": 4}, {"control_variates": True}], ids=str)
def test_failure_is_detected_with_each_encoding(fields):
    assert run_until_detection(create_opaque_model(**fields), [FailingTrainer(1)] * 40).round_count < 70


@pytest.mark.parametrize(("hospital_count", "failing_count"), [(12, 0), (40, 10)])
def test_failure_at_a_minority_pauses_no_job(hospital_count, failing_count):
    plugins = [FailingTrainer(1 if index < failing_count else 1000) for index in range(hospital_count)]
    progress = run_until_detection(create_opaque_model(), plugins)
    assert progress.is_finished and find_learning_problem(progress) is None


@pytest.mark.usefixtures("use_seeded_noise")
def test_fit_that_returns_its_input_at_all_hospitals_is_detected():
    progress = run_until_detection(create_opaque_model(), [ConstantTrainer(0)] * 40)
    assert progress.plugin_failures.is_detected and progress.round_count <= 9


class ScheduledTrainer(ConstantTrainer):
    """Its rate is 0 in the rounds 2 to 10."""

    def start_round(self, round_number):
        self.update = np.float32(0 if 2 <= round_number <= 10 else 0.1)


@pytest.mark.usefixtures("use_seeded_noise")
def test_rate_of_zero_after_a_change_pauses_no_job():
    progress = run_until_detection(create_opaque_model(), [ScheduledTrainer(0)] * 40)
    assert progress.is_finished and not progress.plugin_failures.is_detected


@pytest.mark.usefixtures("use_seeded_noise")
@pytest.mark.parametrize(("trainer", "is_detected"), [(ScheduledTrainer(0), False), (ConstantTrainer(0), True)])
def test_restart_of_all_hospitals_keeps_whether_the_parameters_have_changed(tmp_path, trainer, is_detected):
    model = create_opaque_model()
    sites = [item.site for item in create_contributors(model.job, [build_dataset(20)] * 40, [trainer])]
    for index, site in enumerate(sites):
        site.data_directory = tmp_path / str(index)
        site.data_directory.mkdir()
    for _ in range(12):
        model = next(simulate_rounds(model, list(map(Contributor, sites)), Participation(0))).model
    assert model.progress.plugin_failures.is_detected == is_detected


@pytest.mark.parametrize(
    ("cluster_version", "round_count", "row_count", "is_failure"),
    [(2, 1, 20, True), (2, 0, 20, False), (2, 1, 0, False), (1, 1, 20, False)],
    ids=["later round", "first round", "no rows", "format 6"],
)
def test_unchanged_parameters_are_a_failure_only_where_a_change_is_expected(
    cluster_version, round_count, row_count, is_failure
):
    model, dataset = create_scoring_model(cluster_version), build_dataset(20)
    model = model.replace_progress(replace(model.progress, training_count=round_count))
    examples = Examples(dataset.train.features[:row_count], dataset.train.labels[:row_count])
    result = compute_result(model, Dataset("test", model.job.labels, *[examples] * 3), ConstantTrainer(0))
    assert bool(result.failure_signal) == ("unchanged" in str(result.error)) == is_failure


def test_noise_of_a_small_budget_hides_failures_as_predicted():
    model = create_opaque_model(privacy=PrivacySettings(epsilon=1.0))
    assert run_until_detection(model, [FailingTrainer(1)] * 12).is_finished
    assert not can_detect_failures(model.job, model.progress.budget, 12)
    assert can_detect_failures(model.job, create_opaque_model().progress.budget, 12)


def test_failure_moves_an_upload_no_more_than_another_update():
    model = create_opaque_model()
    results = [compute_result(model, None, ConstantTrainer(value)) for value in (1, -1, 0, np.nan)]
    uploads = [append_signal(model.job, item.values, item.failure_signal) for item in results]
    assert max(np.linalg.norm(first - second) for first, second in combinations(uploads, 2)) == pytest.approx(2)
    assert np.linalg.norm(uploads[0] - uploads[-1]) == pytest.approx(2)


@pytest.mark.parametrize("max_norm", [1, 1000])
def test_one_patient_moves_a_modules_sum_and_signal_by_at_most_one(max_norm):
    def build_upload(good_count, failed_count):
        return np.append(
            *add_module_signal(np.float64([good_count]), failed_count, good_count + failed_count, max_norm)
        )

    uploads = np.array([[build_upload(good, failed) for good in range(30)] for failed in range(30)])
    assert max(np.linalg.norm(np.diff(uploads, axis=axis), axis=2).max() for axis in (0, 1)) <= 1 + 1e-6
    assert np.linalg.norm(uploads, axis=2).max() <= max_norm + 1e-6


@pytest.mark.parametrize(("failed_count", "is_detected"), [(20, True), (19, True), (2, False)])
@pytest.mark.parametrize("level", ["label", "vector"])
def test_module_that_fails_on_most_patients_is_detected(failed_count, is_detected, level):
    torch = pytest.importorskip("torch")
    from padsum.learning.pytorch import TorchModel
    from padsum.learning.pytorch.trainer import ModuleTrainer

    job = build_job(trainer="torch:model.py:create", rounds=12, privacy=PrivacySettings(hospital_level=level))
    plugin = ModuleTrainer(lambda _: TorchModel(torch.nn.Linear(job.feature_count, 1), torch.div), create_context(job))
    examples = Examples(build_dataset(20).train.features, np.int8(np.arange(20) >= failed_count)[:, None])
    datasets = [Dataset("test", job.labels, examples, examples, examples)] * 24
    progress = run_until_detection(create_model(*prepare_job(job, plugin)), [plugin], datasets)
    assert progress.plugin_failures.is_detected == is_detected == (progress.round_count < 7)


class ScoringTrainer(ConstantTrainer):
    """`predict` returns `score` for every image, or raises it."""

    def __init__(self, score):
        super().__init__([0.01] * 10)
        self.score = score

    def predict(self, parameters, features):
        if isinstance(self.score, Exception):
            raise self.score
        return np.full((len(features), 1), self.score)


def create_scoring_model(cluster_version=2, **fields):
    job = build_job(trainer="plugin.py:create", optimizer="fedavg", **{"rounds": 100} | fields)
    return create_model(job, np.zeros(10, np.float32), cluster_version=cluster_version)


@pytest.fixture
def use_seeded_noise():
    with seed_noise(np.random.default_rng(0)):
        yield


@pytest.mark.usefixtures("use_seeded_noise")
@pytest.mark.parametrize("score", [RuntimeError("predict fails"), -3.0], ids=["error", "logit"])
@pytest.mark.parametrize(("hospital_count", "max_round_count"), [(12, 70), (40, 28)])
def test_predict_that_fails_at_all_hospitals_is_detected(score, hospital_count, max_round_count):
    progress = run_until_detection(create_scoring_model(), [ScoringTrainer(score)] * hospital_count)
    assert progress.plugin_failures.is_detected and progress.round_count <= max_round_count
    assert progress.plugin_failures.reset_level() == FailureEvidence(0.0, progress.round_count)


@pytest.mark.usefixtures("use_seeded_noise")
@pytest.mark.parametrize(("error", "failing_count"), [(RuntimeError(), 8), (PredictionUnsupportedError(), 40)])
def test_predict_that_is_unsupported_or_fails_at_a_minority_pauses_no_job(error, failing_count):
    plugins = [ScoringTrainer(error if index < failing_count else 0.5) for index in range(40)]
    progress = run_until_detection(create_scoring_model(rounds=40), plugins)
    assert progress.is_finished and not progress.plugin_failures.is_detected


def test_failed_predict_moves_an_upload_no_more_than_another_vote():
    model = advance_to(create_scoring_model(rounds=20), "evaluation")
    result = compute_result(model, build_dataset(20), ScoringTrainer(RuntimeError()))
    assert not result.values.any() and np.hypot(VOTE_SIZE, result.failure_signal) == pytest.approx(1)


@pytest.mark.usefixtures("use_seeded_noise")
@pytest.mark.parametrize(("cluster_version", "expected_share"), [(2, 1), (1, 0.71)])
def test_private_plugin_moves_by_its_mean_update_from_model_format_7_on(cluster_version, expected_share):
    privacy = PrivacySettings(epsilon=50.0)
    model = create_scoring_model(cluster_version, rounds=10, evaluation_interval=0, clip_norm=0.04, privacy=privacy)
    contributors = create_contributors(model.job, [build_dataset(20)] * 40, [ScoringTrainer(0.5)] * 40)
    *_, last = simulate_rounds(model, contributors, Participation(0))
    assert last.model.parameters.mean() / 0.1 == pytest.approx(expected_share, abs=0.1)
