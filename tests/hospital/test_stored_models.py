"""What a site shows and exports, with its monitoring endpoint running."""

import asyncio
import contextlib
import errno
import math
import os
from unittest import mock

import pytest
from cryptography import x509
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.hospital.model_store import ModelStore, list_model_paths, read_model
from padsum.hospital.site import Site
from padsum.hospital.status import STATUS_FILE_NAME, DaemonStatus, read_stored_status
from padsum.learning.model import create_model, sign_update
from padsum.operations.results import find_job_number
from padsum.operations.site import (
    change_settings,
    decide_job,
    describe_job_settings,
    flush_daemon,
    read_job,
    read_site_status,
    set_state,
)
from padsum.operations.site_results import SiteResults
from padsum.protocol.log import ModelVersion
from padsum.protocol.messages import JobAccepted
from padsum.protocol.operators import compute_key_digest
from padsum.protocol.roster import Roster
from tests.support.learning import advance_model, build_job
from tests.support.operators import AUTHORITY, create_operator_signer
from tests.support.read_errors import fail_reads
from tests.support.sites import iterate_bit_flips, record_decision
from tests.support.waiting import wait_until_async

SIGNER = create_operator_signer()
ROSTER = Roster("test", 1, (), (), 0)
ACCEPTANCE = JobAccepted("0", 1, ModelVersion(), None, "running")


def create_job(job_number, signer=SIGNER):
    return create_model(build_job(name=f"job{job_number}"), signer=signer, job_number=job_number)


def fill_disk(function_name):
    return mock.patch(
        f"padsum.hospital.site.{function_name}", side_effect=OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    )


def replace_job(site, model, acceptance=ACCEPTANCE):
    site.retain_jobs({model.job_id})
    site.observe_model(model, acceptance)


@contextlib.asynccontextmanager
async def run_site(config, *models, roster=ROSTER):
    """Yield a running site that has observed `models`."""
    site = Site(config)
    site.set_trust((AUTHORITY.certificate, roster))
    for model in models:
        replace_job(site, model)
    task = asyncio.create_task(site.run(DaemonStatus, mock.AsyncMock(return_value=()), mock.AsyncMock()))
    try:
        await wait_until_async(lambda: site._metrics_port)
        yield site
    finally:
        task.cancel()
        await asyncio.wait([task])


async def read_progress(config, job_number=None):
    return await (await asyncio.to_thread(SiteResults, config)).get_progress(job_number)


async def test_status_shows_only_a_version_that_is_on_disk(config):
    async with run_site(config, model := create_job(1)) as site:
        await asyncio.to_thread(flush_daemon, config)
        while not model.progress.round_count:
            site.observe_model(model := advance_model(model), ACCEPTANCE)
        with fill_disk("ModelStore.write_model"):
            status = await asyncio.to_thread(read_site_status, config)
        assert status.job.round_count == 0 and "cannot store the model" in status.problems[0]

        async def read_round_count():
            return (await asyncio.to_thread(read_site_status, config)).job.round_count

        assert await wait_until_async(read_round_count) == read_stored_status(config).job.round_count
        # This is what a crash would leave.
        with mock.patch("padsum.operations.site.find_daemon_port", return_value=None):
            assert (await read_progress(config)).round_count == model.progress.round_count


async def test_last_version_is_stored_although_it_closely_follows_a_store(config, monkeypatch):
    monkeypatch.setattr("padsum.hospital.site.MAX_STORE_INTERVAL_S", 1e6)
    monkeypatch.setattr("padsum.hospital.site.MIN_STORE_INTERVAL_S", 0.05)
    monkeypatch.setattr("padsum.hospital.site.get_monotonic_time", lambda: 0.0)
    async with run_site(config, model := create_job(1)) as site:
        await wait_until_async(lambda: read_stored_status(config).job)
        while not model.progress.round_count:
            site.observe_model(model := advance_model(model), ACCEPTANCE)
        await wait_until_async(lambda: read_stored_status(config).job.round_count)
        [path] = list_model_paths(config.data_directory).values()
        assert read_model(path) == model.serialize()


async def test_refusal_names_the_current_job_although_its_model_has_no_room(config):
    async with run_site(config, create_job(1)) as site:
        await asyncio.to_thread(flush_daemon, config)
        with fill_disk("ModelStore.write_model"):
            replace_job(site, model := create_job(2))
            await asyncio.to_thread(decide_job, config, None)
            site.consent.reload_changed_files()
            assert site.get_abstention(model) == "refused"
            with pytest.raises(PadsumError, match="no model of the current job 'job2'"):
                await read_progress(config)
            assert (await read_progress(config, 1)).job.name == "job1"


async def test_default_job_is_no_earlier_one_while_the_current_job_has_no_model(config):
    async with run_site(config, create_job(1)) as site:
        await asyncio.to_thread(flush_daemon, config)
        await asyncio.to_thread(change_settings, config.bundle_directory, require_approval=True)
        replace_job(site, create_job(2))
        results = await asyncio.to_thread(SiteResults, config)
        with pytest.raises(PadsumError, match="no model of the current job 'job2'"):
            await find_job_number(results, None)
        assert await find_job_number(results, "job1") == 1


async def test_default_job_is_the_latest_although_no_round_has_listed_the_site(config):
    async with run_site(config) as site:
        first, second = create_job(1), create_job(2)
        for model in (first, second):
            site.observe_model(model, ACCEPTANCE)
        site.set_ended_jobs({first.job_id, second.job_id})
        await asyncio.to_thread(flush_daemon, config)
        # The leader removes an ended job at a site that was paused in all of its rounds.
        site.retain_jobs({first.job_id})
        results = await asyncio.to_thread(SiteResults, config)
        assert await find_job_number(results, "job2") == 2
        assert await find_job_number(results, None) == 2


async def test_site_that_starts_on_a_full_disk_is_running_and_refuses_no_earlier_job(config):
    async with run_site(config, create_job(1)):
        pass
    with fill_disk("write_durably"):
        async with run_site(config, create_job(2)):
            with pytest.raises(PadsumError, match=r"current job is unknown.*No space left"):
                await asyncio.to_thread(decide_job, config, None)
            status = await asyncio.to_thread(read_site_status, config)
    assert (status.daemon_state, status.job.settings.name) == ("running", "job2")
    assert read_site_status(config).daemon_state == "stopped"


@pytest.mark.parametrize("expected_status", ["running", "paused", "stopped"])
async def test_job_list_has_the_operators_status(config, expected_status):
    async with run_site(config, create_job(1)) as site:
        replace_job(site, create_job(2), replace(ACCEPTANCE, status=expected_status))
    assert [job.status for job in await SiteResults(config).list_jobs()] == ["ended", expected_status]


async def test_job_that_has_finished_without_the_site_is_not_listed_as_stopped(config):
    async with run_site(config, create_job(1)):
        pass
    status = read_stored_status(config)
    status = replace(status, jobs=tuple(replace(job, state="finished") for job in status.jobs))
    with mock.patch("padsum.operations.site_results.read_daemon_status", return_value=(status, None)):
        assert [job.status for job in await SiteResults(config).list_jobs()] == ["ended"]


async def test_verified_job_is_kept_after_its_signer_is_revoked_and_no_other(config):
    certificate = x509.load_der_x509_certificate(SIGNER.sign("job", b"").certificate)
    roster = replace(ROSTER, revoked_keys=(compute_key_digest(certificate),))
    async with run_site(config, model := create_job(1)):
        pass
    for _ in range(3):
        async with run_site(config, model := advance_model(model), roster=roster):
            pass
        assert (await read_progress(config)).last_round_id == model.progress.last_round_id
    async with run_site(config, model := create_job(2), advance_model(model), roster=roster):
        pass
    assert len(list_model_paths(config.data_directory)) == 1
    assert "no valid signature" in read_site_status(config).problems[0]


async def test_damaged_model_hides_no_other_job(config, caplog):
    async with run_site(config, create_job(1), create_job(2)):
        pass
    path, _ = list_model_paths(config.data_directory).values()
    path.write_bytes(path.read_bytes()[:-1])
    assert [(job.number, job.name) for job in await SiteResults(config).list_jobs()] == [(2, "job2")]
    assert f"{path} is damaged" in caplog.text


async def test_flipped_bit_changes_no_stored_job(config):
    async with run_site(config, create_job(1)):
        pass
    job = read_stored_status(config).job
    assert all(
        read_stored_status(config).job in (job, None)
        for _ in iterate_bit_flips(config.data_directory / STATUS_FILE_NAME)
    )


async def test_site_that_has_left_refuses_the_current_job_and_stores_it_only_after_rejoining_and_approving(config):
    async with run_site(config, create_job(1)) as site:
        set_state(config, "left")
        site.consent.reload_changed_files()
        replace_job(site, model := create_job(2))
        job = await asyncio.to_thread(decide_job, config, None)
        assert (await read_progress(config)).job.name == "job1"
        set_state(config, "active", rejoins=True)
        site.consent.reload_changed_files()
        assert site.get_abstention(model) == "refused"
        site.observe_model(model, ACCEPTANCE)
        await asyncio.to_thread(decide_job, config, job.approval_code)
        assert model.job_id not in list_model_paths(config.data_directory)
        site.observe_model(model, ACCEPTANCE)
        assert (await read_progress(config)).job.name == "job2"


async def test_site_keeps_the_last_model_of_the_revision_that_it_has_approved(config):
    change_settings(config.bundle_directory, require_approval=True)
    async with run_site(config, model := create_job(1)) as site:
        await asyncio.to_thread(decide_job, config, (await asyncio.to_thread(read_job, config)).approval_code)
        site.observe_model(model := advance_model(model), ACCEPTANCE)
        changed = model.update_job(sign_update(model.progress, build_job(name="job1", bits=4), SIGNER))
        site.observe_model(advance_model(changed), ACCEPTANCE)
    assert read_model(list_model_paths(config.data_directory)[model.job_id]) == model.serialize()


async def test_refusal_between_the_arrival_of_a_model_and_its_write_discards_it(config):
    async with run_site(config) as site:
        site.observe_model(model := create_job(1), ACCEPTANCE)
        record_decision(config, "refused", model.job_id)
    assert not list_model_paths(config.data_directory)


def create_versions(first_model):
    versions = [first_model]
    while not versions[-1].is_finished:
        versions.append(advance_model(versions[-1]))
    return versions


async def store_versions(config, *versions):
    """Return the serialized models that the site lists afterwards, by the name of their job."""
    for version in versions:
        async with run_site(config, version):
            pass
    results = SiteResults(config)
    return {
        job.name: (await results.get_model(job_number=await find_job_number(results, job.job_id))).model
        for job in await results.list_jobs()
    }


async def test_recovery_to_an_earlier_version_keeps_the_finished_model(config):
    first, second, *_, finished = create_versions(create_job(1))
    assert await store_versions(config, first, second, finished, finished) == {"job1": finished.serialize()}
    expected_models = {"job1.replaced": finished.serialize(), "job1": first.serialize()}
    assert await store_versions(config, first) == expected_models
    # A second recovery gives up fewer rounds.
    expected_models |= {"job1.1.replaced": finished.serialize(), "job1.replaced": second.serialize()}
    assert await store_versions(config, finished, second, first) == expected_models
    assert (await read_progress(config)).round_count == (await read_progress(config, 1)).round_count == 0


def test_model_that_is_unreadable_or_undecodable_is_not_overwritten(tmp_path):
    first, second, *_ = create_versions(create_job(1))
    ModelStore(tmp_path).write_model(first)
    [path] = list_model_paths(tmp_path).values()
    with fail_reads("*.model"), pytest.raises(OSError, match="Input/output error"):
        ModelStore(tmp_path).write_model(second)
    assert read_model(path) == first.serialize()
    path.write_bytes(damaged_data := path.read_bytes()[:-1])

    ModelStore(tmp_path).write_model(second)

    assert (read_model(path), path.with_suffix(".replaced").read_bytes()) == (second.serialize(), damaged_data)


async def test_site_that_was_absent_during_a_recovery_keeps_its_finished_model(config):
    *_, finished = create_versions(create_job(1))
    repeated = finished.replace_progress(replace(finished.progress, last_round_id=100_000))
    expected_models = {"job1.replaced": finished.serialize(), "job1": repeated.serialize()}
    assert await store_versions(config, finished, repeated) == expected_models


@pytest.mark.parametrize("value", [math.inf, math.nan])
async def test_job_with_an_option_that_json_lacks_can_be_reviewed_and_refused(config, value):
    model = create_model(build_job(trainer_options={"max_norm": value}), signer=SIGNER, job_number=1)
    async with run_site(config, model):
        job = await asyncio.to_thread(decide_job, config, None)
        assert (await asyncio.to_thread(read_site_status, config)).abstention == "refused"
    assert f'trainer_options.max_norm = "{value}"' in describe_job_settings(config, job)


async def test_views_are_reviewed(config):
    model = create_model(build_job(views=("pa",), label_map={"a": ("b",)}), signer=SIGNER, job_number=1)
    async with run_site(config, model):
        job = await asyncio.to_thread(decide_job, config, None)
    assert 'views = ["pa"]' in describe_job_settings(config, job)


@pytest.mark.parametrize(
    ("old_fields", "new_fields", "expected_keys"),
    [
        ({}, {"views": ("pa",), "label_map": {"a": ("b",)}}, ["label_map.a", "views"]),
        ({"views": ("pa",), "label_map": {"a": ("b",)}}, {}, ["label_map.a", "views"]),
        ({"views": ("pa",), "label_map": {"a": ("b",)}}, {"views": ("ap",), "label_map": {"a": ("b",)}}, ["views"]),
        ({"views": ()}, {"views": ()}, []),
    ],
)
async def test_review_marks_changed_views_and_label_maps(config, old_fields, new_fields, expected_keys):
    model = create_model(build_job(**old_fields), signer=SIGNER)
    async with run_site(config, model) as site:
        job = await asyncio.to_thread(read_job, config)
        assert "CHANGED" not in describe_job_settings(config, job)
        await asyncio.to_thread(decide_job, config, job.approval_code)
        site.observe_model(model.update_job(sign_update(model.progress, build_job(**new_fields), SIGNER)), ACCEPTANCE)
        job = await asyncio.to_thread(decide_job, config, None)
    set_state(config, "paused")
    change_settings(config.bundle_directory, require_approval=True)
    lines = describe_job_settings(config, job).splitlines()
    assert sorted(line.split()[0] for line in lines if "CHANGED" in line) == expected_keys
