"""A site follows the end of a job whose model the leader cannot serve, and remembers the changes of a queued job."""

from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.jobs import HospitalJobs
from padsum.hospital.site import Site
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import JobSpec, PrivacySettings
from padsum.learning.model import create_model, sign_update
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.protocol.costs import SiteCosts
from padsum.protocol.messages import JobOffer
from tests.support.operators import AUTHORITY, create_operator_signer


def create_jobs(config):
    jobs = HospitalJobs(config, mock.Mock(), HospitalEnvironment(), site := Site(config), lambda: None)
    jobs._authority_certificate = AUTHORITY.certificate
    jobs.set_roster(config.roster)
    jobs.reload_settings()
    return jobs, site


@pytest.mark.parametrize(("status", "cost_state"), [("running", "lost"), ("paused", "closed"), ("queued", "lost")])
async def test_job_without_a_further_offer_stops_with_its_costs(config, status, cost_state):
    jobs, site = create_jobs(config)
    models = [create_model(JobSpec(), signer=create_operator_signer(), job_number=number) for number in (1, 2)]
    offers = [JobOffer(model.job_id, model.describe_job(), status) for model in models]
    for offer in offers:
        jobs.observe_offer(offer)

    jobs.synchronize_costs({models[0].job_id: SiteCosts(cost_state), models[1].job_id: SiteCosts()})
    assert [job.status for job in site.jobs.values()] == ["stopped", status]
    assert models[0].job_id not in {request.job_id for request in jobs._learning.budget.requests}

    # The daemon observes the last offers again after a roster change.
    jobs.observe_offer(offers[0])
    assert [job.status for job in site.jobs.values()] == ["stopped", status]


@pytest.mark.parametrize("is_signed", [True, False])
async def test_only_a_signed_offer_gives_a_lost_job_its_budget(config, is_signed):
    jobs, _ = create_jobs(config)
    model = create_model(
        JobSpec(privacy=PrivacySettings(epsilon=1)), signer=create_operator_signer() if is_signed else None
    )
    jobs.synchronize_costs({model.job_id: SiteCosts("lost", costs={"train": 0.0})})
    jobs.observe_offer(JobOffer(model.job_id, model.describe_job(), "stopped"))
    site_limit = calibrate_budget(config.learning.privacy)
    assert site_limit > model.progress.budget
    assert jobs._learning.budget.ledger.get_lifetime_cost() == (model.progress.budget if is_signed else site_limit)


@pytest.mark.parametrize("change", ["update", "stop", "unsigned update", "none"])
async def test_restarted_site_reports_and_refuses_a_queued_job_whose_change_the_log_has_lost(config, change):
    jobs, signer = create_jobs(config)[0], create_operator_signer()
    model = changed = create_model(JobSpec(), signer=signer)
    jobs.observe_offer(JobOffer(job_id := model.job_id, model.describe_job(), "queued"))
    if change == "stop":
        jobs.synchronize_costs({job_id: SiteCosts("closed")})
    elif change != "none":
        settings = replace(model.job, privacy=PrivacySettings(epsilon=1))
        changed = model.update_job(sign_update(model.progress, settings, signer if change == "update" else None))
        jobs.observe_offer(JobOffer(job_id, changed.describe_job(), "queued"))
    jobs._learning.budget.ledger.store_changes()

    jobs, _ = create_jobs(config)
    jobs.synchronize_costs({})
    jobs.observe_offer(JobOffer(job_id, model.describe_job(), "queued"))

    report, budget = jobs.build_budget_report(), jobs._learning.budget
    assert report.offered_revisions == {"update": {job_id: 1}, "stop": {job_id: None}}.get(change, {})
    assert not report.lost_budgets
    if change == "stop":
        with pytest.raises(JobRefusedError, match="has ended"):
            budget.check_admission(model.progress)
    elif change == "update":
        with pytest.raises(JobRefusedError, match="revision=0 does not follow revision=1"):
            budget.accept_revision(model.progress)
        # A new offer needs the same checks as before, such as that of its certificate's expiry.
        assert not budget.has_accepted(job_id, changed.progress.signed_job)
        budget.accept_revision(changed.progress)
    else:
        budget.accept_revision(model.progress)


@pytest.mark.parametrize("predates_job", [False, True])
async def test_site_without_a_record_counts_a_lost_job_that_was_queued_in_its_first_session(config, predates_job):
    jobs, _ = create_jobs(config)
    model = create_model(JobSpec(), signer=create_operator_signer())
    jobs.synchronize_costs({}, () if predates_job else (model.job_id,))
    jobs.synchronize_costs({model.job_id: SiteCosts("lost", costs={"train": 0.0})}, (model.job_id,))
    jobs.observe_offer(JobOffer(model.job_id, model.describe_job(), "stopped"))
    assert jobs._learning.budget.ledger.get_lifetime_cost() == model.progress.budget * (not predates_job)
