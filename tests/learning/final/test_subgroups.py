"""Test results by sex, age and view."""

from dataclasses import replace as replace_fields

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.evaluation_coverage import Case, measure_job, run_job
from padsum.datasets.dataset import ATTRIBUTE_NAMES, SEX_NAMES, Examples
from padsum.datasets.importer import import_dataset
from padsum.datasets.partition import partition_dataset
from padsum.errors import ConfigError
from padsum.learning import encoding
from padsum.learning.admission import JobRefusedError
from padsum.learning.balancing import jitter_label_weights
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.final import subgroups
from padsum.learning.head import BuiltinHead
from padsum.learning.job import PrivacySettings
from padsum.learning.local_work import compute_values
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.report.page import build_job_report, compute_subgroup_results, compute_test_metrics, render_page
from padsum.learning.report.participation import Participation
from padsum.learning.weights import get_weights
from tests.support.learning import FEATURE_COUNT, advance_to, build_contributor, build_dataset, build_job, seed_noise


@pytest.fixture(autouse=True)
def use_seeded_noise():
    with seed_noise(np.random.default_rng(0)):
        yield


def add_attributes(dataset):
    """No patient is under 18, and no view is known."""
    generator = np.random.default_rng(0)
    splits = {
        name: replace_fields(item, attributes=generator.integers([0, 18, -1], [2, 91, 0], (len(item), 3), np.int8))
        for name, item in dataset.splits.items()
    }
    return replace_fields(dataset, **splits, attribute_names=("sex", "age"))


@pytest.mark.parametrize(("label_count", "names"), [(1, ("sex",)), (1, ATTRIBUTE_NAMES), (3, ("view", "age"))])
def test_patient_whose_images_are_in_any_groups_moves_the_test_by_at_most_one(label_count, names):
    model = advance_to(create_model(build_job(label_count, subgroups=names)), "test")
    generator, distances, dataset = np.random.default_rng(0), [], build_dataset(1, label_count)
    for _ in range(300):
        image_counts = generator.integers(1, generator.choice([2, 5]), generator.integers(2, 60))
        count = image_counts.sum()
        labels = generator.choice(np.int8([-1, 0, 1]), (count, label_count), p=generator.dirichlet([0.1, 0.5, 0.5]))
        if generator.random() < 0.3:  # The worst case: the first patient is the only positive one.
            labels[:] = (np.arange(count) < image_counts[0])[:, None]
        examples = Examples(
            generator.standard_normal((count, FEATURE_COUNT), np.float32),
            labels,
            np.repeat(np.arange(len(image_counts), dtype=np.int32), image_counts),
            attributes=generator.integers(generator.choice([-1, 0]), [2, 91, 3], (count, 3), np.int8),
        )
        larger, smaller = (
            compute_values(model, replace_fields(dataset, test=examples.select_rows(slice(start, None))), None)
            for start in (0, image_counts[0])
        )
        distances.append(np.linalg.norm(larger - smaller))
    assert 0.7 < max(distances) <= 1


def test_large_hospital_stays_within_the_bound_of_a_job_without_subgroups():
    dataset, norms = add_attributes(build_dataset(5000)), []
    for names in ((), ("sex",), ("sex", "age")):
        model = advance_to(create_model(build_job(subgroups=names)), "test")
        norms.append(np.linalg.norm(compute_values(model, dataset, None)))
        assert encoding.get_norm_bound(model.progress) == 8
    assert min(norms) > 4 and max(norms) <= 8


def test_each_group_has_its_own_secret_factor():
    job = build_job(subgroups=("sex", "age"))
    length = encoding.build_statistic_layout(advance_to(create_model(job), "test").progress).value_count
    values = jitter_label_weights(np.ones(length), 1, "test", NoiseSource())
    rows = values[-subgroups.count_values(job) :].reshape(-1, subgroups.ROW_LENGTH)
    assert len(set(rows[:, 0])) == 6 and np.array_equal(rows[:, 0], rows[:, -1]) and rows.max() <= 1


@pytest.mark.parametrize("hospital_level", ["label", "off"])
def test_intervals_cover_groups_that_differ(hospital_level):
    case = Case(40, subgroups=("sex", "view"), include_train=True, hospital_level=hospital_level)
    figures = {name: (value, item) for name, value, item in measure_job(case, 0) if "=" in name}
    assert len(figures) == 20
    assert sum(item.low <= value <= item.high for value, item in figures.values()) >= 18
    female, male = (figures[f"sex={name} balanced_specificity"][1] for name in ("female", "male"))
    assert male.high < female.low if hospital_level == "off" else male.value < female.value


def test_training_job_reports_its_groups_inside_its_budget():
    sites = partition_dataset(add_attributes(build_dataset(12_000)), 16, concentration=100)
    plain_model = run_job(create_model(build_job(rounds=20)), sites)
    model = run_job(create_model(build_job(rounds=20, subgroups=("sex", "age"))), sites)
    assert model.progress.spent_costs == plain_model.progress.spent_costs
    # A later change of the groups leaves the stored result readable.
    model = load_model(model.update_job(replace(model.job, rounds=30, age_limits=(50,))).serialize())
    report = build_job_report(model, Participation(model.progress))
    groups, overall = report.subgroup_metrics["label0"], report.test_metrics["label0"].estimates
    assert list(groups) == ["sex=female", "sex=male", "age=0-17", "age=18-39", "age=40-64", "age=65+"]
    assert set(groups.pop("age=0-17").values()) == {None}
    for estimates in groups.values():
        assert len(estimates) == 5
        assert all(item.value == pytest.approx(overall[name].value, abs=0.2) for name, item in estimates.items())
    assert "<td>age=65+</td>" in render_page(report).decode()


@pytest.mark.parametrize("first_sex", ["F", ""])
def test_value_of_one_image_decides_no_refusal_of_subgroups(tmp_path, first_sex):
    path, sexes = tmp_path / "export.npz", [first_sex] + [""] * 99
    np.savez(path, embeddings=np.eye(100), labels=np.arange(100) % 2, patient_ids=np.arange(100), sex=sexes)
    dataset = import_dataset(path, tmp_path / "dataset", "embeddings:test").dataset
    job = build_job(subgroups=("sex",), backbone=dataset.backbone, feature_count=100, labels=dataset.label_names)
    contributor = build_contributor(dataset=dataset)
    contribution = contributor.compute(advance_to(create_model(job), "test"))
    assert contribution.error is None and contribution.values.any()
    assert ("no image has a value of ['sex']" in contributor.local_problem) == (not first_sex)


def test_hospital_whose_import_lacks_an_attribute_refuses_the_job():
    contributor = build_contributor(dataset=add_attributes(build_dataset(50)))
    contributor.check_job(create_model(build_job(subgroups=("age",))))
    with pytest.raises(JobRefusedError, match="needs the age and view of the images, not all of which"):
        contributor.check_job(create_model(build_job(subgroups=("age", "view"))))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"subgroups": ("race",)}, "must be among sex, age, view"),
        ({"subgroups": ("sex", "sex")}, "each at most once"),
        ({"rounds": 19}, "needs a test round"),
        ({"evaluation_interval": 0}, "needs a test round"),
        ({"privacy": PrivacySettings(hospital_level="vector")}, "would be only noise"),
        ({"trainer": "module:Trainer"}, "would be only noise"),
        *(({"age_limits": limits}, "ascending ages") for limits in [(), (0,), (91,), (40, 18), (5, 5)]),
    ],
)
def test_bad_setting_is_named(fields, message):
    with pytest.raises(ConfigError, match=message):
        build_job(**{"subgroups": ("sex",)} | fields)


def test_extension_tests_new_subgroups_on_the_tested_version_and_keeps_its_other_results():
    sites = [add_attributes(build_dataset(2000))] * 12
    finished = run_job(create_model(build_job(rounds=20)), sites)
    # A model that only gets worse keeps its tested version as the best.
    reversed_sites = [
        replace_fields(item, train=replace_fields(item.train, labels=1 - item.train.labels)) for item in sites
    ]
    job = replace(finished.job, rounds=60, subgroups=("sex",), privacy=PrivacySettings(epsilon=30.0))
    model = run_job(finished.update_job(job), reversed_sites)
    progress, weights, test = model.progress, get_weights(model, best=True), sites[0].test
    assert progress.best_evaluation == finished.progress.best_evaluation
    assert compute_test_metrics(progress) == compute_test_metrics(finished.progress)
    assert progress.spent_costs["test"] <= progress.budget
    (groups,) = compute_subgroup_results(progress).values()
    logits = BuiltinHead(job).compute_logits(weights.parameters, test.features)
    for code, name in enumerate(SEX_NAMES):
        is_member, auc = test.attributes[:, 0] == code, groups[f"sex={name}"]["auc"]
        assert auc.low <= compute_exact_auc(logits[is_member], test.labels[is_member])[0] <= auc.high < auc.low + 0.2
    extended = model.update_job(replace(job, rounds=70))
    assert replace(extended.progress, round_count=69).kind == "training"
