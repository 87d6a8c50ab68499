"""The feature statistic in whole jobs: its round, its cost and its reuse."""

from contextlib import nullcontext

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.datasets.partition import partition_dataset
from padsum.errors import PadsumError
from padsum.learning.admission import JobRefusedError
from padsum.learning.encoding import STATISTIC_LENGTH, get_training_task
from padsum.learning.job import IMAGE_BACKBONE_PREFIX, JobSpec, PrivacySettings, TensorLayout
from padsum.learning.model import GlobalModel, ModelError, create_model, load_model
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.protocol.costs import PrivacyCosts
from padsum.protocol.roster import Member, Roster
from padsum.protocol.weights import NEGLIGIBLE_LIMIT, choose_weight_limit
from tests.support.learning import (
    NO_PRIVACY,
    advance_model,
    advance_to,
    build_contributor,
    build_dataset,
    build_job,
    seed_noise,
    upload_update,
)
from tests.support.operators import AUTHORITY, create_operator_signer


@pytest.fixture(autouse=True)
def seeded_noise():
    with seed_noise(np.random.default_rng(0)):
        yield


def run_job(model, dropout_count=0):
    """Return the last model, and hospital 0's cost by its ledger and by the log."""
    contributors, costs = create_contributors(model.job, partition_dataset(build_dataset(), 16)), PrivacyCosts()
    for saved in simulate_rounds(model, contributors, Participation(dropout_count)):
        costs = costs.add_round(saved.base_model.get_round_cost(saved.encoding), saved.exact_values)
    logged_cost = costs.select_site_costs([0])[model.job_id].costs["train"]
    return saved.model, contributors[0].site.budget.ledger.get_job_cost("train", model.job_id), logged_cost


def test_the_statistic_and_the_training_of_either_job_fit_into_one_budget():
    first, *first_costs = run_job(create_model(build_job()))
    second_start = load_model(create_model(build_job()).reuse_statistic(load_model(first.serialize())).serialize())
    assert not second_start.is_release()
    second, *second_costs = run_job(second_start)
    budget, origin = first.progress.budget, first.progress.statistic
    for cost in (*first_costs, *(cost + origin.cost for cost in second_costs)):
        assert 0.94 * budget < cost <= budget
    assert second.progress.statistic == origin
    assert second.progress.describe_statistic().endswith(f"of 16 hospitals, from the earlier job {first.job_id}")
    np.testing.assert_array_equal(second.statistic.pack_values(), first.statistic.pack_values())
    np.testing.assert_array_equal(second.parameters[: second.job.feature_count], first.statistic.center)
    assert second.update_job(replace(second.job, rounds=50)).statistic is not None


@pytest.mark.parametrize("case", ["cheaper statistic", "raised epsilon", "absent site", "no statistic"])
def test_an_extended_job_spends_no_part_of_the_statistics_share_on_training(tmp_path, case):
    job, contributor = build_job(rounds=6, evaluation_interval=0), build_contributor(tmp_path)
    model = create_model(replace(job, privacy=PrivacySettings(epsilon=1.0)))
    if case == "cheaper statistic":
        model = create_model(job).reuse_statistic(advance_to(model, "training"))
    elif case == "raised epsilon":
        upload_update(contributor, model)
        model = advance_to(model, "training").update_job(job)
    elif case == "absent site":
        model = advance_to(create_model(job), "training")
    else:
        model, _, _ = run_job(create_model(replace(job, rounds=2)), dropout_count=5)
        model = model.update_job(job)
    assert (model.statistic is None) == (case == "no statistic")
    statistic_cost = contributor.ledger.get_job_cost("train", model.job_id)
    for round_count in (10, 20, 40, 80):
        while not model.is_finished:
            limit, _ = choose_weight_limit({0: contributor.get_weight(model)}, 1, 1)
            upload_update(contributor, model, model.plan_encoding(10, limit), 10)
            model = advance_model(model)
        model = model.update_job(replace(job, rounds=round_count))
        contributor.close()
        contributor = build_contributor(tmp_path)
    training_cost = contributor.ledger.get_job_cost("train", model.job_id) - statistic_cost
    assert 0.8 < training_cost / model.progress.budget <= 0.885


def test_a_job_without_three_quarters_of_the_sites_finishes_unwhitened():
    model, _, _ = run_job(create_model(build_job()), dropout_count=5)
    assert model.is_finished and model.statistic is None
    assert model.progress.describe_statistic() == "unwhitened: the job has no feature statistic"


def test_a_statistic_fits_only_its_backbone():
    with pytest.raises(ModelError, match="cannot take"):
        create_model(build_job(backbone="other")).reuse_statistic(advance_to(create_model(build_job()), "training"))


def test_a_reused_statistic_changes_no_signed_parameter_but_an_empty_center():
    first, _, _ = run_job(create_model(build_job(rounds=3)))
    parameters = first.parameters * np.float32(0.5)
    warm_start = create_model(build_job(), parameters).reuse_statistic(first)
    np.testing.assert_array_equal(warm_start.parameters, parameters)
    build_contributor().check_job(warm_start)
    model = create_model(build_job()).reuse_statistic(first)
    with pytest.raises(JobRefusedError, match="initial parameters"):
        build_contributor().check_job(GlobalModel(model.progress, model._arrays | {"parameters": first.parameters}))


def test_uploads_and_crashes_before_a_close_cost_one_statistic(tmp_path):
    model = create_model(build_job())
    for _ in range(5):
        contributor = build_contributor(tmp_path)
        upload_update(contributor, model)
        upload_update(contributor, model)
    assert contributor.ledger.get_job_cost("train", model.job_id) == pytest.approx(
        model.progress.max_round_cost, rel=1e-5
    )


@pytest.mark.parametrize("is_restarted", [False, True])
def test_the_cost_of_training_does_not_pay_for_a_later_statistic(tmp_path, is_restarted):
    model, contributor = create_model(build_job(rounds=5)), build_contributor(tmp_path)
    upload_update(contributor, advance_to(model, "training"))
    with pytest.raises(PadsumError, match="affords weight=0"):
        upload_update(build_contributor(tmp_path) if is_restarted else contributor, model)


@pytest.mark.parametrize(
    ("added_count", "removed_count", "is_accepted"), [(4, 4, True), (36, 0, False), (9, 9, False), (0, 12, False)]
)
def test_one_charge_covers_no_roster_that_could_reveal_a_second_sum(tmp_path, added_count, removed_count, is_accepted):
    """19 honest sites of 40 record a release. The other 21 and the added ones can be three quarters of the roster."""

    def start_site(hospital_ids):
        members = tuple(Member(key, f"hospital-{key}", bytes([key]) * 32) for key in hospital_ids)
        contributor = build_contributor(tmp_path)
        contributor.site.set_trust(AUTHORITY.certificate, Roster("test", 1, members, (), hospital_ids.stop))
        return contributor

    model, next_model = (create_model(build_job(), signer=create_operator_signer()) for _ in range(2))
    upload_update(start_site(range(40)), model)
    contributor = start_site(range(removed_count, 40 + added_count))
    with nullcontext() if is_accepted else pytest.raises(PadsumError, match="affords weight=0"):
        upload_update(contributor, model)
    upload_update(contributor, next_model)


def create_encoder_model(is_warm_start=False, **options):
    tensors = (TensorLayout("center", (24,)), TensorLayout("head.weight", (1, 24)))
    job = build_job(trainer="torch:a:b", backbone=f"{IMAGE_BACKBONE_PREFIX}32", tensors=tensors, parameter_count=48)
    return create_model(replace(job, trainer_options=options), np.zeros(48, "f"), is_warm_start=is_warm_start)


def test_a_warm_start_with_an_encoder_releases_no_center_that_it_would_discard():
    assert create_encoder_model().is_release()
    assert create_encoder_model(is_warm_start=True).progress.kind == "evaluation"


def test_two_heads_on_one_encoder_share_their_center():
    assert len({create_encoder_model(hidden_size=size).progress.statistic_key for size in (8, 16)}) == 1


@pytest.mark.parametrize("weight_limit", [NEGLIGIBLE_LIMIT, 0.999])
def test_after_its_release_a_site_sends_only_noise_in_any_job(weight_limit):
    contributor = build_contributor(dataset=build_dataset())
    upload_update(contributor, create_model(build_job()))
    contributor.site.statistics.record_release(b"")
    model = create_model(build_job())
    assert contributor.get_weight(model) == 0
    with pytest.raises(PadsumError, match="already contributed"):
        upload_update(contributor, model)
    symbols = upload_update(contributor, model, round_encoding := model.plan_encoding(10, weight_limit))
    assert symbols.std() == pytest.approx(model.build_quantizer(round_encoding).get_sum_deviation(1), rel=0.03)
    assert contributor.ledger.get_job_cost("train", model.job_id) == 0


@pytest.mark.parametrize("privacy", [NO_PRIVACY, PrivacySettings(epsilon=500), PrivacySettings(hospital_level="off")])
def test_a_weaker_job_releases_no_weaker_statistic_for_later_ones(privacy):
    default, weaker = (create_model(job).build_quantizer() for job in (build_job(), build_job(privacy=privacy)))
    assert weaker.noise_deviation == pytest.approx(default.noise_deviation, rel=0.01)


@pytest.mark.parametrize("fields", [{}, {"feature_count": 16_384}, {"coordinate_fraction": 0.01}, {"bits": 2}])
def test_the_round_has_about_the_key_of_the_largest_other_round(fields):
    job = JobSpec(**fields)
    assert create_model(job).task.length < max(get_training_task(job).length * job.bits / 16, STATISTIC_LENGTH) + 2048
