"""A repeat of the feature statistic has the first round's sum, and no leader gets any other."""

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.learning.feature_statistic.record import RECORD_NAME, StatisticRecord, read_contributions
from padsum.learning.job import PrivacySettings
from padsum.learning.model import ModelError, create_model, load_model
from padsum.masking.id_sets import pack_ids
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.protocol.hospital.checks import check_contributor_plan
from padsum.protocol.model import RoundSummary
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Member, Roster
from tests.support.learning import build_contributor, build_job

POLICY, SENDER_IDS, LISTED_IDS = Policy(4, 30), tuple(range(38)), tuple(range(35))
ROSTER = Roster("test", 1, tuple(Member(key, f"hospital-{key}", bytes([key]) * 32) for key in range(40)), (), 40)


def build_plan(model, round_id, sender_ids=SENDER_IDS, policy=POLICY, site_count=40):
    layout, encoding = Layout("striped", sender_ids, sender_ids), model.plan_encoding(policy.min_honest_participants)
    return RoundPlan(
        round_id, 1, 1, model.digest, model.task, policy, layout, b"", 30.0, encoding, site_count=site_count
    )


def start_site(directory):
    contributor = build_contributor(directory)
    contributor.site.statistics = StatisticRecord(directory)
    return contributor


def upload(site, model, round_id, **plan_fields):
    plan = build_plan(model, round_id, **plan_fields)
    return plan, site.encode_release(site.compute(model), model, plan)


@pytest.fixture(params=[True, False], ids=["confirmed", "unconfirmed"])
def first_round(request, tmp_path):
    """Return the model, the site's integers and the closed release. An unconfirmed site has missed the Close."""
    site, model = start_site(tmp_path), create_model(build_job())
    plan, symbols = upload(site, model, 1)
    release = site.describe_release(model)[0].close_list(LISTED_IDS)
    if request.param:
        site.site.statistics.record_release(plan.plan_hash, LISTED_IDS)
    return model, symbols, release


def test_job_with_another_budget_and_size_gets_the_statistic_of_the_first_sum(tmp_path, first_round):
    first, symbols, release = first_round
    second = create_model(build_job(parameter_count=200_000, privacy=PrivacySettings(epsilon=2)))
    second = load_model(second.repeat_release(release).serialize())
    plan, repeated_symbols = upload(site := start_site(tmp_path), second, 2)
    np.testing.assert_array_equal(repeated_symbols, symbols)
    site.site.statistics.record_release(plan.plan_hash, LISTED_IDS)
    summaries = (RoundSummary(1, 35, 1, encoding) for encoding in (release.encoding, plan.encoding))
    expected, actual = (
        model.apply_aggregate(symbols, item) for model, item in zip((first, second), summaries, strict=True)
    )
    assert actual.packed_statistic == expected.packed_statistic != b""
    assert actual.progress.statistic.cost == pytest.approx(expected.progress.statistic.cost)
    assert load_model(actual.serialize()).repeated_release is None
    with pytest.raises(PadsumError, match="already contributed"):
        upload(start_site(tmp_path), create_model(build_job()), 3)


@pytest.mark.parametrize(
    "fields",
    [
        {"plan_hash": bytes(32)},
        {"site_count": 35},
        {"policy": Policy(3, 30)},
        {"column_count": 1},
        {"participant_ids": pack_ids(range(29))},
        {"participant_ids": pack_ids([*LISTED_IDS, 39])},
    ],
)
def test_site_repeats_no_other_release(tmp_path, first_round, fields):
    model, _, release = first_round
    with pytest.raises(PadsumError, match="already contributed"):
        upload(start_site(tmp_path), model.repeat_release(replace(release, **fields)), 2)


def test_site_confirms_one_list_of_its_integers_in_all_repeats(tmp_path, first_round):
    model, _, release = first_round
    plan, _ = upload(site := start_site(tmp_path), model.repeat_release(release), 2)
    with pytest.raises(PadsumError, match="not that of its release"):
        site.site.statistics.record_release(plan.plan_hash, LISTED_IDS[:-1])
    site.site.statistics.record_release(plan.plan_hash, LISTED_IDS)
    with pytest.raises(PadsumError, match="already contributed"):
        upload(start_site(tmp_path), model.repeat_release(release.close_list(LISTED_IDS[:-1])), 3)


@pytest.mark.parametrize("listed_ids", [range(29), (*LISTED_IDS, 39)])
def test_site_records_no_list_that_its_plan_forbids(tmp_path, listed_ids):
    plan, _ = upload(site := start_site(tmp_path), create_model(build_job()), 1)
    with pytest.raises(PadsumError, match="release"):
        site.site.statistics.record_release(plan.plan_hash, listed_ids)


@pytest.mark.parametrize("cluster_version", [1, 2])
def test_new_noise_ends_the_repeats_of_an_unconfirmed_upload(tmp_path, cluster_version):
    upload(site := start_site(tmp_path), model := create_model(build_job()), 1)
    release = site.describe_release(model)[0].close_list(LISTED_IDS)
    upload(site, create_model(build_job(), cluster_version=cluster_version), 2)
    with pytest.raises(PadsumError, match="already contributed"):
        upload(start_site(tmp_path), model.repeat_release(release), 3)


@pytest.mark.parametrize(
    "fields",
    [{"site_count": 35}, {"policy": Policy(4, 34)}, {"policy": Policy(3, 35)}, {"sender_ids": (*LISTED_IDS[1:], 36)}],
)
def test_plan_of_a_repeat_has_the_list_and_the_quorum_of_its_release(first_round, fields):
    model, valid_fields = (
        first_round[0].repeat_release(first_round[2]),
        {"sender_ids": LISTED_IDS, "policy": Policy(4, 35)},
    )
    check_contributor_plan(build_plan(model, 2, **valid_fields), ROSTER, model)
    with pytest.raises(PadsumError, match=r"site_count|repeated release"):
        check_contributor_plan(build_plan(model, 2, **valid_fields | fields), ROSTER, model)


def test_job_of_the_previous_format_neither_stores_nor_repeats(tmp_path, first_round):
    (directory := tmp_path / "other").mkdir()
    upload(site := start_site(directory), model := create_model(build_job(), cluster_version=1), 1)
    assert site.describe_release(model) == (None, b"")
    assert b'"format_version":1' in (directory / RECORD_NAME).read_bytes()
    with pytest.raises(ModelError, match="cannot repeat"):
        model.repeat_release(first_round[2])


@pytest.mark.parametrize("prepares_before_upload", [False, True])
def test_record_names_the_job_of_the_release_and_not_a_concurrent_one(tmp_path, prepares_before_upload):
    site, model, other = start_site(tmp_path), create_model(build_job()), create_model(build_job())
    contribution, plan, record = site.compute(model), build_plan(model, 1), site.site.statistics
    if prepares_before_upload:
        record.prepare_upload(other.statistic_key, other.job_id)
    site.encode_release(contribution, model, plan)
    if not prepares_before_upload:
        record.prepare_upload(other.statistic_key, other.job_id)
    record.record_release(plan.plan_hash, LISTED_IDS)
    assert read_contributions(tmp_path)[model.statistic_key].job_id == model.job_id
