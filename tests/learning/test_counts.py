"""A job that counts cases."""

import dataclasses

import numpy as np
import pytest

from benchmarks.evaluation_coverage import run_job
from padsum.datasets.dataset import Dataset, Examples, assume_one_image_per_patient
from padsum.datasets.label_alignment import align_labels
from padsum.datasets.policy import Selection, UnlistedSources
from padsum.errors import ConfigError, PadsumError
from padsum.learning import encoding
from padsum.learning.admission import JobRefusedError
from padsum.learning.counts import count_patients
from padsum.learning.job import PrivacySettings, describe_unused_settings
from padsum.learning.local_work import compute_values
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.privacy.hospital_bound import choose_count_encoding
from padsum.learning.report.counts import compute_counts, describe_counts
from padsum.learning.report.page import build_job_report, render_page
from padsum.learning.report.participation import Participation
from padsum.learning.simulation import create_contributors
from padsum.learning.weights import get_weights
from padsum.operations.study_jobs import build_count_job
from padsum.protocol.model import RoundSummary
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_contributor, build_job, seed_noise, upload_update

OFF = {"hospital_level": "off"}


@pytest.fixture(autouse=True)
def use_seeded_noise():
    with seed_noise(np.random.default_rng(0)):
        yield


def create_count(label_count=1, cluster_version=2, **settings):
    return create_model(build_count_job(build_job(label_count), settings), cluster_version=cluster_version)


def build_site(labels, patient_indices=None, absent_labels=None):
    """Its patients take turns in the three splits."""
    labels = np.asarray(labels, np.int8)
    patients = np.arange(len(labels)) if patient_indices is None else np.asarray(patient_indices)
    examples = Examples(np.zeros((len(labels), 1), np.float32), labels, patients.astype(np.int32))
    examples = dataclasses.replace(examples, absent_labels=absent_labels)
    splits = (examples.select_rows(np.flatnonzero(patients % 3 == index)) for index in range(3))
    return assume_one_image_per_patient(Dataset("other", build_job(labels.shape[1]).labels, *splits))


def build_sized_site(patient_count, *case_counts):
    return build_site(np.arange(patient_count)[:, None] < case_counts)


def covers(estimate, value):
    return estimate.low <= value <= estimate.high


def test_patient_counts_once_and_a_positive_image_makes_a_case():
    site = build_site([[1, 0], [0, 0], [1, -1], [-1, -1], [0, -1], [-1, 1]], [0, 0, 0, 3, 1, 1])
    assert count_patients(site.splits.values(), [1, 0]).tolist() == [3, 1, 1, 1, 1]


@pytest.mark.parametrize("privacy", [{}, OFF, {"hospital_level": "vector"}, {"enabled": False}])
@pytest.mark.parametrize(("label_count", "min_cases"), [(1, 5), (14, 1), (14, 5), (2, 512)])
@pytest.mark.parametrize("cluster_version", [1, 2])
def test_patient_moves_the_values_by_at_most_one(privacy, label_count, min_cases, cluster_version):
    model, distances = create_count(label_count, cluster_version, min_cases=min_cases, privacy=privacy), []
    for count in (1, 2, 3, 4, 5, 6, 503, 512, 513, 2561):
        for first_images in ([1], [0], [1, 0, 1], [-1]):
            labels = np.repeat([*first_images, *[1] * (count - 1)], label_count).reshape(-1, label_count)
            patients = [*[0] * len(first_images), *range(1, count)]
            larger, smaller = (
                compute_values(model, build_site(labels[start:], patients[start:]), None)
                for start in (0, len(first_images))
            )
            assert np.linalg.norm(larger) <= encoding.get_norm_bound(model.progress) * (1 + 1e-9)
            distances.append(np.linalg.norm(larger - smaller))
    assert max(distances) == pytest.approx(1)


@pytest.mark.parametrize(
    ("label_count", "privacy", "max_ratios"),
    [
        (1, {}, (0.7, 0.7)),
        (14, {}, (1.32, 0.7)),
        (14, {"epsilon": 8}, (1.32, 1.32)),
        (14, {"epsilon": 50}, (1.32, 1.32)),
        (1, {"epsilon": 8}, (0.7, 0.7)),
        (14, {"hospital_level": "vector"}, (0.7, 0.7)),
    ],
)
@pytest.mark.parametrize("cluster_version", [1, 2])
def test_any_change_of_a_hospital_is_small_against_the_noise(label_count, privacy, max_ratios, cluster_version):
    """The ratio does not depend on the cohort, so it bounds what the difference of two cohorts' counts reveals."""
    model, max_ratio = create_count(label_count, cluster_version, privacy=privacy), max_ratios[cluster_version - 1]
    full, empty = (compute_values(model, build_sized_site(900, *[count] * label_count), None) for count in (900, 0))
    ratio = np.linalg.norm(full - empty) / encoding.get_noise_deviation(model.progress)
    assert 0.9 * max_ratio < ratio <= max_ratio
    assert np.array_equal(empty, compute_values(model, build_sized_site(1, *[0] * label_count), None))


@pytest.mark.parametrize("epsilon", [0.1, 1, 3.5, 8])
def test_counts_add_up_in_proportion_to_their_charges(epsilon):
    """Only the lifetime budget limits what many counts reveal of one hospital, so no count may be cheaper than that."""
    model = create_count(privacy={"epsilon": epsilon})
    full, empty = (compute_values(model, build_sized_site(900, count), None) for count in (900, 0))
    contributor = build_contributor(dataset=build_sized_site(900, 900))
    upload_update(contributor, model)
    squared_ratio = (np.linalg.norm(full - empty) / encoding.get_noise_deviation(model.progress)) ** 2
    assert 0 < squared_ratio <= contributor.ledger.get_lifetime_cost() * (1 + 1e-6)


def test_intervals_cover_the_number_of_hospitals_with_enough_cases():
    sites = [build_sized_site(90, 20 + index, 90, 0) for index in range(24)]
    rows = []
    for _ in range(30):
        model = run_job(create_count(3), sites)
        counts = compute_counts(model.progress)
        rows += [(item.hospitals, value) for item, value in zip(counts.labels.values(), (14, 24, 0), strict=True)]
    assert sum(covers(*row) for row in rows) >= 82
    assert np.mean([estimate.value for estimate, _ in rows[::3]]) == pytest.approx(14, abs=1)
    assert max(estimate.high - estimate.low for estimate, _ in rows) < 13
    assert counts.patients is None and counts.labels["label0"].cases is None and counts.participant_count == 24
    assert model.progress.spent_costs.keys() == {"test"} and model.spent_cost < calibrate_budget(PrivacySettings()) / 5


def test_totals_of_small_and_very_large_hospitals_are_precise():
    sizes = [40] * 10 + [3000, 200_000]
    model = run_job(create_count(2, privacy=OFF), [build_sized_site(size, size // 4, 3) for size in sizes])
    report = build_job_report(load_model(model.serialize()), Participation(model.progress))
    common, rare = report.counts.labels.values()
    for estimate, value in ((report.counts.patients, 203_400), (common.cases, 50_850), (common.negatives, 152_550)):
        assert covers(estimate, value) and estimate.high - estimate.low < 0.25 * value
    assert covers(common.hospitals, 2) and common.hospitals.high - common.hospitals.value < 7
    assert covers(rare.cases, 36) and rare.cases.high - rare.cases.low < 30
    assert "Negative patients" in render_page(report).decode()
    with pytest.raises(PadsumError, match="has no model"):
        get_weights(model)


@pytest.mark.parametrize("privacy", [{}, OFF])
def test_repeated_round_has_less_weight_and_an_unbiased_result(privacy):
    """Half of the hospitals have uploaded in an abandoned round. Only they have enough cases."""
    sites, values = [build_sized_site(60, 60 * (index % 2)) for index in range(40)], []
    for _ in range(8):
        model = create_count(privacy=privacy)
        contributors = create_contributors(model.job, sites)
        for contributor in contributors[1::2]:
            upload_update(contributor, model, model.plan_encoding(36), 36)
        model = model.replace_progress(model.progress.charge_attempts(1))
        round_encoding = model.plan_encoding(36, contributors[1].get_weight(model) / 0.55)
        total = sum(upload_update(item, model, round_encoding, 36).astype(np.int32) for item in contributors)
        progress = model.apply_aggregate(total, RoundSummary(2, 40, 2, round_encoding)).progress
        values += progress.count_result.hospital_counts
        assert contributors[1].site.budget.ledger.get_job_cost("test", model.job_id) <= progress.budget
    assert np.mean([item.value for item in values]) == pytest.approx(20, abs=0.8 * values[0].deviation)
    assert values[0].deviation > 2.5


@pytest.mark.parametrize("privacy", [{}, OFF, {"epsilon": 8}, {"enabled": False}])
def test_hospital_just_below_the_limit_is_not_counted(privacy):
    model = create_count(14, privacy=privacy)
    empty, below, enough, full = (
        compute_values(model, build_sized_site(90, *[count] * 14), None)[1:15] for count in (0, 29, 30, 90)
    )
    assert np.array_equal(below, empty) and np.array_equal(enough, full) and (full > empty).all()


@pytest.mark.parametrize("cluster_version", [1, 2])
@pytest.mark.parametrize("enough_count", [0, 12, 24])
def test_intervals_hold_when_all_hospitals_are_at_the_limit(cluster_version, enough_count):
    sites = [build_sized_site(60, *[29 + (index < enough_count)] * 14) for index in range(24)]
    results = [compute_counts(run_job(create_count(14, cluster_version), sites).progress) for _ in range(5)]
    assert sum(covers(item.hospitals, enough_count) for counts in results for item in counts.labels.values()) >= 63
    assert ("counts in part" in describe_counts(results[0])) == (cluster_version == 1)


def test_both_formats_have_the_same_privacy_cost():
    costs = []
    for cluster_version in (1, 2):
        contributor = build_contributor(dataset=build_sized_site(90, *[30] * 14))
        upload_update(contributor, create_count(14, cluster_version))
        costs.append(contributor.ledger.get_lifetime_cost())
    assert costs[0] == costs[1] > 0


@pytest.mark.parametrize(
    ("label_count", "epsilon", "max_radius"), [(1, 3.5, 3.5), (1, 8, 3.5), (14, 3.5, 13), (14, 8, 7)]
)
def test_intervals_have_the_documented_width(label_count, epsilon, max_radius):
    sites = [build_sized_site(30, *[30 * (index % 2)] * label_count) for index in range(40)]
    result = run_job(create_count(label_count, privacy={"epsilon": epsilon}), sites).progress.count_result
    assert 0.8 * max_radius < 1.96 * result.hospital_counts[0].deviation < max_radius


def test_count_reads_the_default_data_set_unless_another_is_set_and_names_it():
    example_job = build_job(dataset="children")
    assert build_count_job(example_job, {"dataset": "adults"}).dataset == "adults"
    model = run_job(create_model(build_count_job(example_job, {})), [build_sized_site(40, 30)] * 12)
    assert "the data set 'default'" in describe_counts(compute_counts(model.progress))


def test_sum_of_only_noise_has_no_result():
    model = create_count()
    model = model.apply_aggregate(np.zeros(model.task.length, np.int32), RoundSummary(1, 14, 1))
    assert compute_counts(model.progress).labels["label0"].hospitals is None


def test_hospital_needs_the_labels_but_no_backbone_or_trainer():
    contributor = build_contributor(trainer="module:Trainer", dataset=build_sized_site(50, 0, 40))
    assert contributor.compute(create_count(labels=["Label1"])).values[1] == 1
    with pytest.raises(JobRefusedError, match=r"has \['mass'\], but this hospital has \['label0', 'label1'\]"):
        contributor.check_job(create_count(labels=["label0", "mass"]))
    with pytest.raises(JobRefusedError, match='hospital_level="off" is weaker'):
        contributor.check_job(create_count(privacy=OFF))


@pytest.mark.parametrize(
    ("unlisted_sources", "negative_count"),
    [(UnlistedSources(others="labels", assessed_labels="all"), 2), (UnlistedSources(others="labels"), 1), (None, 0)],
)
def test_labels_that_may_come_from_the_records_decide_no_refusal_and_are_in_no_text(unlisted_sources, negative_count):
    dataset = dataclasses.replace(
        build_site([[0], [1], [-1]], absent_labels=unlisted_sources and np.int8([0, 0, -1])),
        label_names=("kaposi_sarcoma",),
        selection=Selection(unlisted_sources=unlisted_sources),
        importer_version="0.5.0",
    )
    model = create_count(labels=["hernia"], privacy=OFF)
    contributor = build_contributor(dataset=dataset, privacy=model.job.privacy)
    expected_values = choose_count_encoding(model.progress).build_values(np.array([3.0, 0, negative_count]))
    assert contributor.compute(model).values.tolist() == expected_values.tolist()
    job = build_job(backbone="other", feature_count=2 if unlisted_sources else 1)
    with pytest.raises(JobRefusedError, match=r"job\.(labels|feature_count)") as error:
        build_contributor(dataset=dataset).check_job(create_model(job))
    assert "kaposi" not in str(error.value)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="0.5.0 has not recorded the source of its labels")
def test_finding_of_one_patient_changes_the_count_of_an_earlier_import_by_one_patient():
    def compute_count(label_names, rows):
        dataset = dataclasses.replace(
            build_site(rows), label_names=label_names, selection=Selection(), importer_version="0.5.0"
        )
        return build_contributor(dataset=dataset, privacy=model.job.privacy).compute(model).values

    model = create_count(labels=["hernia"], privacy=OFF)
    difference = compute_count(("mass", "hernia"), [[1, 0]] * 20 + [[0, 1]]) - compute_count(("mass",), [[1]] * 20)
    with mark_known_issue():
        assert np.linalg.norm(difference) <= 1.01


def test_larger_epsilon_gets_a_warning():
    assert "gains nothing" in describe_unused_settings(create_count(privacy={"epsilon": 8}).job)
    assert not describe_unused_settings(create_count(privacy={"epsilon": 8, **OFF}).job)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"min_cases": 0}, "min_cases"),
        ({"rounds": 2}, "has rounds=1"),
        ({"labels": []}, "labels"),
        ({"labels": ["Pleural Effusion", "pleural_effusion"]}, "repeated name"),
        ({"subgroups": ["sex"]}, "which a count job lacks"),
        ({"trainer": "module:Trainer"}, "runs no model"),
        ({"include_train": True}, "include_train applies to"),
    ],
)
def test_bad_setting_is_named(settings, message):
    with pytest.raises(ConfigError, match=message):
        create_count(**settings)


def build_site_with_findings(label_map):
    selection = Selection(label_map, unlisted_sources=UnlistedSources(others="labels"))
    return dataclasses.replace(build_site([[0], [1], [1]]), label_names=("covid19",), selection=selection)


def test_finding_is_counted_and_trained_under_each_spelling_that_an_import_accepts():
    model, dataset = create_count(labels=["COVID-19"], privacy=OFF), build_site_with_findings({})
    values = build_contributor(dataset=dataset, privacy=model.job.privacy).compute(model).values
    assert values.tolist() == choose_count_encoding(model.progress).build_values(np.array([3.0, 2, 1])).tolist()
    assert [split.labels.tolist() for split in align_labels(dataset, ["covid_19"]).splits.values()] == [
        [[0]],
        [[1]],
        [[1]],
    ]


@pytest.mark.parametrize("is_count", [True, False])
@pytest.mark.parametrize(
    ("label", "label_map"), [("hernia", {"hernia": ()}), ("sars_2", {"sars2": ("covid19",)}), ("normal", {})]
)
def test_site_refuses_a_label_that_its_import_has_dropped(label, label_map, is_count):
    job = build_job(backbone="other", feature_count=1, labels=(label,))
    model = create_model(build_count_job(job, {}) if is_count else job)
    with pytest.raises(JobRefusedError, match=f"job.labels has '{label}'") as error:
        build_contributor(dataset=build_site_with_findings(label_map)).check_job(model)
    assert "covid" not in str(error.value)


def test_site_counts_a_label_that_its_map_keeps():
    dataset = build_site_with_findings({"covid19": ("covid19",)})
    assert build_contributor(dataset=dataset).compute(create_count(labels=["COVID-19"])).values.any()


def test_site_does_not_report_another_spelling_as_an_omitted_finding():
    contributor = build_contributor(dataset=build_site_with_findings({}))
    contributor.compute(create_model(build_job(backbone="other", feature_count=1, labels=("covid_19",))))
    assert not contributor.local_problem
