"""Interleaved jobs on one lifetime budget, and their cohorts."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import numpy as np
import pytest

from padsum.errors import PadsumError
from padsum.journaled_file import get_journal_path
from padsum.learning.admission import JobRefusedError
from padsum.learning.contributor import Contributor
from padsum.learning.model import create_model
from padsum.learning.privacy.accounting import compute_lifetime_limit
from padsum.learning.privacy.accounts import JobAccount
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.protocol.costs import SiteCosts
from padsum.protocol.roster import Member, Roster
from tests.support.learning import NO_PRIVACY, advance_model, advance_to, build_contributor, build_job, upload_update
from tests.support.operators import AUTHORITY, create_operator_signer
from tests.support.planting import plant_wrappers

SIGNER = create_operator_signer()


def create_site(roster_size=40, **settings):
    set_members(site := build_contributor(**settings).site, range(roster_size))
    return site


def set_members(site, hospital_ids):
    members = tuple(Member(key, f"hospital-{key}", bytes([key]) * 32) for key in hospital_ids)
    site.set_trust(AUTHORITY.certificate, Roster("test", 1, members, (), max(hospital_ids) + 1))


def create_job(job_number=1, **fields):
    return create_model(build_job(**fields), signer=SIGNER, job_number=job_number)


def test_lowest_numbers_get_the_budget_in_any_order_of_arrival_and_all_finish():
    site, models = create_site(), {number: create_job(number, rounds=5) for number in range(12, 0, -1)}
    site.set_candidates((number, model.job_id, model.job) for number, model in models.items())
    contributors = {number: Contributor(site) for number in models}
    for _ in range(5):
        for number, model in models.items():
            with suppress(JobRefusedError):
                upload_update(contributors[number], model)
                models[number] = advance_model(model)
    assert [models[number].round_count for number in sorted(models)] == [5] * 8 + [0] * 4


def test_report_counts_reservations_and_a_stopped_job_releases_its_rest():
    site, models = create_site(lifetime_epsilon=13), [create_job(number) for number in (1, 2, 3)]
    limit, budget = compute_lifetime_limit(site.settings), models[0].progress.budget
    Contributor(site).compute(models[0])
    site.set_candidates([(2, models[1].job_id, models[1].job), (0, "ab", build_job(dataset="absent"))])
    assert site.budget.build_report().remaining_cost == pytest.approx(limit - 2 * budget)
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        Contributor(site).check_job(models[2])
    site.budget.synchronize_costs({models[0].job_id: SiteCosts("closed")})
    Contributor(site).check_job(models[2])


@pytest.mark.parametrize("kind", ["training", "evaluation"])
def test_cohort_uploads_like_a_roster_of_its_size(kind):
    def encode_update(roster_size, hospital_ids):
        model = advance_to(create_job(hospital_ids=hospital_ids), kind)
        contribution = (contributor := Contributor(create_site(roster_size))).compute(model)
        contribution.values, contribution.noise_secret = np.full(len(contribution.values), 0.01), bytes(32)
        return contributor.encode(contribution, model, b"", None, b"plan").tolist()

    assert encode_update(40, (*range(16), 99)) == encode_update(16, None) != encode_update(40, None)


@pytest.mark.parametrize(
    ("hospital_ids", "is_accepted"), [(range(39), True), (None, False), (range(30), False), (range(29), True)]
)
def test_jobs_without_privacy_need_equal_or_very_different_cohorts(hospital_ids, is_accepted):
    site, hospital_ids = create_site(privacy=NO_PRIVACY), hospital_ids and tuple(hospital_ids)
    upload_update(Contributor(site), create_job(privacy=NO_PRIVACY, hospital_ids=tuple(range(39))))
    upload_update(Contributor(site), create_job(hospital_ids=hospital_ids))
    with nullcontext() if is_accepted else pytest.raises(JobRefusedError, match="differs by only"):
        upload_update(Contributor(site), create_job(privacy=NO_PRIVACY, hospital_ids=hospital_ids))


@pytest.mark.parametrize("is_admitted_before", [False, True])
@pytest.mark.parametrize(
    ("first_ids", "member_ids"), [(None, range(41)), (None, range(1, 40)), (range(40), range(1, 40))]
)
def test_change_of_the_roster_changes_the_cohort_of_the_next_job(first_ids, member_ids, is_admitted_before):
    site, first = (
        create_site(privacy=NO_PRIVACY),
        create_job(privacy=NO_PRIVACY, hospital_ids=first_ids and tuple(first_ids)),
    )
    upload_update(running := Contributor(site), first)
    second, contributor = create_job(privacy=NO_PRIVACY), Contributor(site)
    contribution = contributor.compute(second) if is_admitted_before else None
    set_members(site, member_ids)
    with pytest.raises(JobRefusedError, match="differs by only 1 hospitals"):
        contributor.encode(contribution or contributor.compute(second), second)
    upload_update(running, advance_model(first))


def test_default_cohort_of_an_earlier_release_has_every_id_until_the_upgrade():
    site = create_site(privacy=NO_PRIVACY)
    site.budget.ledger.merge_accounts({"ab": JobAccount("closed", is_unprotected=True)})
    site.budget.synchronize_costs({})
    Contributor(site).check_job(create_job(privacy=NO_PRIVACY))
    set_members(site, range(41))
    with pytest.raises(JobRefusedError, match="differs by only 1 hospitals"):
        Contributor(site).check_job(create_job(privacy=NO_PRIVACY))


def open_long_ledger(path, job_count):
    ledger = PrivacyLedger(path)
    ledger.merge_accounts({f"{index:x}": JobAccount("open", 1e4, {"train": 1.0}) for index in range(job_count)})
    ledger.store_changes()
    return ledger


def charge_upload(ledger, job_id):
    ledger.reserve_cost("train", job_id, 1.0, 1.0)
    assert ledger.charge_cost("train", job_id, 1.0)


@pytest.mark.parametrize("job_count", [200, 2000])
def test_bytes_per_upload_do_not_grow_with_the_jobs(tmp_path, monkeypatch, job_count):
    def count_bytes(write, *arguments):
        sizes.append(len(arguments[-1]))
        write(*arguments)

    names, sizes = ("write_durably", "append_durably"), []
    plant_wrappers(monkeypatch, {f"learning.privacy.ledger.{name}": count_bytes for name in names})
    ledger = open_long_ledger(tmp_path / LEDGER_NAME, job_count)
    sizes.clear()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda job_id: [charge_upload(ledger, job_id) for _ in range(50)], "0123"))
    assert sum(sizes) < 200 * 400
    assert PrivacyLedger(tmp_path / LEDGER_NAME).accounts == ledger.accounts


def test_journal_tolerates_a_torn_line_but_no_damaged_one_and_ends_with_a_flush(tmp_path):
    ledger = open_long_ledger(path := tmp_path / LEDGER_NAME, 200)
    charge_upload(ledger, "0")
    ledger.reserve_cost("train", "0", 1.0, 5.0)
    content = (journal_path := get_journal_path(path)).read_bytes()
    assert PrivacyLedger(path).get_job_cost("train", "0") == 7
    journal_path.write_bytes(content[:-9])
    assert PrivacyLedger(path).get_job_cost("train", "0") == 2
    journal_path.write_bytes(content.replace(b"7.0", b"3.0"))
    with pytest.raises(PadsumError, match=r"\.journal"):
        PrivacyLedger(path)
    ledger.flush()
    assert PrivacyLedger(path).get_job_cost("train", "0") == 2
