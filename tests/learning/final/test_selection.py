import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import special

from padsum.datasets.partition import partition_dataset
from padsum.learning import encoding, simulation
from padsum.learning.curve import format_history
from padsum.learning.evaluation import VOTE_SIZE
from padsum.learning.model import create_model, load_model
from padsum.learning.report.page import build_job_report, compute_test_metrics, render_page
from padsum.learning.report.participation import Participation
from padsum.learning.simulation import create_contributors, simulate_rounds
from padsum.learning.weights import get_tested_weights, get_weights
from padsum.protocol.model import RoundSummary
from tests.support.learning import NO_PRIVACY, advance_model, advance_to, build_dataset, build_job, simulate_job


class DriftingTrainer:
    """Feature 0 decides the label. Each round adds 1 to the parameter, which gives feature 1 more weight."""

    def __init__(self, drift):
        self.drift = drift

    def train(self, parameters, examples, seed):
        return parameters + 1

    def predict(self, parameters, features):
        weight = 0.5 + self.drift * parameters[0]
        return 1 / (1 + np.exp(-(features[:, :1] + 3 + weight * (features[:, 1:2] + 2.7))))


def train_model(drift, **fields):
    job = build_job(rounds=22, trainer="drift:ing", optimizer="fedavg", clip_norm=1, **fields)
    parts = partition_dataset(dataclasses.replace(build_dataset(30_000), label_names=job.labels), 60, concentration=10)
    contributors = create_contributors(job, parts, [DriftingTrainer(drift)])
    *_, last_round = simulate_rounds(
        create_model(job, np.zeros(1, np.float32)), contributors, simulation.Participation(2)
    )
    return load_model(last_round.model.serialize())


def train_calibrated_model(**fields):
    """With privacy, an opaque plug-in gets no calibration, so this trains the built-in head."""
    job = build_job(rounds=22, **fields)
    dataset = dataclasses.replace(build_dataset(30_000), label_names=job.labels)
    return load_model(simulate_job(job, dataset, 60)[-1].model.serialize())


@pytest.mark.parametrize(("drift", "expected_round_count"), [(0.003, 10), (-0.003, 20)])
def test_votes_resolve_a_difference_far_below_the_noise_of_the_auc(drift, expected_round_count):
    assert train_model(drift).progress.best_evaluation.round_count == expected_round_count


def evaluate_versions(results, generator=None, is_warm_start=False, format_version=7):
    """Return the model after an evaluation for each (summed weight, AUC, vote margin). The margin defaults to 0.

    The noise is that of the default job. Without `generator`, it only scatters the repeats and leaves their sum exact.
    """
    model = create_model(build_job(rounds=60), is_warm_start=is_warm_start)
    model = model.replace_progress(replace(model.progress, format_version=format_version))
    for weight, auc, *margins in results:
        model = advance_to(model, "evaluation")
        round_encoding, round_id = model.plan_encoding(10), model.round_count + 1
        quantizer, layout = model.build_quantizer(round_encoding), encoding.build_statistic_layout(model.progress)
        noise = (generator or np.random.default_rng(0)).normal(0, quantizer.noise_deviation, (layout.repeat_count, 3))
        noise -= 0 if generator else noise.mean(axis=0)
        label_values = np.array([1, 2 * auc - 1]) * weight / np.sqrt(2)
        values = layout.spread_values(np.append(label_values, sum(margins) * VOTE_SIZE))
        values += noise.ravel() * np.sign(layout.spread_values(np.ones(3)))
        total = np.rint(values / quantizer.step).astype(np.int32)
        model = model.apply_aggregate(total, RoundSummary(round_id, 12, round_id, round_encoding))
    return model


@pytest.mark.parametrize(
    ("results", "expected_index"),
    [
        ([(30, 0.8), (14, 0.9)], 1),
        ([(30, 0.8), (5, 0.9), (14, 0.9)], 2),
        ([(30, 0.95), (12, 0.5)], 0),
        ([(100, 0.95), (100, 0.7), (14, 0.9)], 0),
    ],
    ids=["imprecise", "no weight", "significantly worse", "after a rejection"],
)
def test_undefined_evaluation_keeps_an_earlier_version_only_on_evidence(results, expected_index):
    model = evaluate_versions(results)
    evaluations = model.progress.evaluations
    assert evaluations[0].mean_auc is not None and evaluations[-1].mean_auc is None
    assert get_weights(model, best=True).round_count == evaluations[expected_index].round_count


@pytest.mark.parametrize(
    ("results", "expected_index", "format6_index"),
    [
        ([(30, 0.9), (30, 0.83, -5)], 0, 1),
        ([(30, 0.9), (5, 0.83, -9)], 0, 1),
        ([(30, 0.9), (30, 0.83, 5)], 1, 1),
        ([(30, 0.9), (30, 0.89, -2)], 1, 1),
        ([(30, 0.9), (30, 0.83, -5), (5, 0.9)], 2, 2),
        ([(30, 0.9), (30, 0.83, -5), (30, 0.83, -5)], 0, 2),
        ([(30, 0.9), (30, 0.9, -20), (5, 0.9)], 0, 0),
        ([(120, 0.9), (120, 0.8, 20)], 1, 1),
    ],
    ids=[
        "AUC and vote agree",
        "vote without an AUC",
        "AUC and vote disagree",
        "within the noise",
        "undefined after a weak rejection",
        "rejected twice",
        "undefined after a significant vote",
        "significant vote decides",
    ],
)
def test_version_is_rejected_if_its_auc_and_vote_lose_by_one_standard_error(results, expected_index, format6_index):
    """A loss of 0.07 at twelve hospitals has a vote margin of about -5. Earlier jobs must replay unchanged."""
    for format_version, index in (7, expected_index), (6, format6_index):
        progress = evaluate_versions(results, format_version=format_version).progress
        assert progress.best_evaluation == progress.evaluations[index]


@pytest.mark.parametrize(("weight", "is_resolved"), [(30, False), (120, True)])
def test_worse_version_is_rejected_only_if_the_validation_splits_resolve_the_difference(weight, is_resolved):
    """The lower weight is that of twelve hospitals with about a dozen validation patients each."""
    generator = np.random.default_rng(0)
    progresses = [evaluate_versions([(weight, 0.9), (weight, 0.83)], generator).progress for _ in range(20)]
    rejected_share = np.mean([item.best_evaluation == item.evaluations[0] for item in progresses])
    assert rejected_share > 0.8 if is_resolved else rejected_share < 0.4


@pytest.mark.parametrize(
    ("results", "expected_index"),
    [
        ([(100, 0.768), (100, 0.748)], 0),
        ([(100, 0.768), (100, 0.77), (5, 0.9)], 0),
        ([(5, 0.7), (5, 0.9)], 0),
        ([(100, 0.7), (100, 0.76)], 1),
        ([(100, 0.7), (100, 0.76), (100, 0.75)], 2),
    ],
    ids=["slightly worse", "equal", "undefined", "better", "later versions follow the usual rule"],
)
def test_warm_start_is_evaluated_first_and_stays_the_best_unless_improved(results, expected_index):
    model = load_model(evaluate_versions(results, is_warm_start=True).serialize())
    weights = get_weights(model, best=True)
    assert model.progress.evaluations[0].round_count == 2
    assert weights.round_count == model.progress.evaluations[expected_index].round_count
    assert np.array_equal(weights.parameters, create_model(model.job).parameters) == (expected_index == 0)


def test_final_rounds_describe_the_best_version_and_only_that_is_calibrated():
    model = train_model(0.1, privacy=NO_PRIVACY)
    assert compute_test_metrics(model.progress)["label0"].estimates["auc"].value == pytest.approx(0.775, abs=0.02)
    assert get_tested_weights(model).round_count == 10
    assert get_weights(model, best=True).calibration[0] is not None
    assert get_weights(model).calibration == ()


def test_extended_job_keeps_its_calibration_only_for_the_calibrated_version():
    model = train_calibrated_model()
    model = model.update_job(replace(model.job, rounds=30))
    assert get_weights(model).calibration
    assert not get_weights(advance_model(model)).calibration
    # The zero sums leave the last evaluation undefined, so the best version and its calibration stay.
    while not model.is_finished:
        model = advance_model(model)
    assert model.progress.final_evaluation.round_count == 20
    assert get_weights(model, best=True).calibration
    assert not get_weights(model).calibration


def test_names_stay_text_in_the_page():
    name = "<script>alert(1)</script>"
    model = train_calibrated_model(name=name, labels=(name,))
    participation = Participation(model.progress)
    participation.names[0] = name
    participation.add_round(22, [1], range(2))
    page = render_page(build_job_report(model, participation)).decode()
    assert "<script" not in page
    assert all(text in page for text in ("&lt;script&gt;", "epsilon 8", "Specificity", "<svg"))


def test_report_names_the_hospitals_that_a_statistic_round_lacks():
    model = train_model(0)
    participation = Participation(model.progress)
    participation.names[3] = "never-connected"
    for round_id in range(1, 23):
        participation.add_round(round_id, {10: [0, 2], 22: [1, 2]}.get(round_id, [0, 1, 2]), range(4))
    report = build_job_report(model, participation)
    assert [(item.kind, item.missing_hospitals[:-1]) for item in report.statistic_rounds] == [
        ("evaluation", ("hospital-1",)),
        ("evaluation", ()),
        ("calibration", ()),
        ("test", ("hospital-0",)),
    ]
    assert [item.is_in_test for item in report.hospitals] == [False, True, True, False]
    assert b"without hospital-0, never-connected." in render_page(report)


def test_no_rule_can_tell_a_loss_of_0_07_on_small_validation_splits():
    """Neyman and Pearson's bound, for a rule that knows the exact sums of both a good and a degraded last version."""
    good, degraded = (
        evaluate_versions([(30, 0.9), item]).progress.evaluations[-1] for item in ((30, 0.9, 0), (30, 0.83, -5))
    )
    (label,) = good.labels
    # Without the error of the weight, which such a rule knows.
    auc_deviation = label.standard_error / np.hypot(1, 2 * label.auc - 1)
    distance = np.hypot(
        (good.mean_auc - degraded.mean_auc) / auc_deviation,
        (good.vote_margin - degraded.vote_margin) / good.vote_standard_error,
    )
    assert 1.9 < distance < 2.1
    assert special.ndtr(distance + special.ndtri(0.05)) < 0.66  # The power, if it may reject 5% of good versions.


@pytest.mark.parametrize(
    ("results", "expected"),
    [([(30, 0.9), (30, 0.83)], "can hide a difference of about 0.14"), ([(30, 0.9), (5, 0.9)], "too few evaluations")],
)
def test_history_and_report_say_what_the_choice_of_the_best_version_cannot_know(results, expected):
    model = evaluate_versions(results)
    assert expected in " ".join(format_history(model.progress).split())
    assert expected in render_page(build_job_report(model, Participation(model.progress))).decode()
