"""Named data sets and trainers, which change while the daemon runs."""

import asyncio
import contextlib
import os
import shutil
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from padsum.config.site import read_site_settings
from padsum.datasets.dataset import DataError
from padsum.datasets.policy import Selection
from padsum.datasets.writer import save_dataset
from padsum.errors import ConfigError, PadsumError
from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.jobs import HospitalJobs
from padsum.hospital.site import Site
from padsum.learning.admission import JobRefusedError
from padsum.learning.local_work import compute_result
from padsum.learning.model import create_model
from padsum.learning.plugins.deadline import DeadlineTrainer
from padsum.learning.plugins.messages import pinned_descriptors
from padsum.operations.doctor import _check_data, check_bundle
from padsum.operations.site import change_settings
from padsum.operations.site_resources import add_dataset, permit_trainer, remove_dataset
from padsum.protocol.log import ModelVersion
from padsum.protocol.messages import JobAccepted
from tests.learning.plugins.test_isolation import IMPORT_PATH
from tests.support.cluster import run_padsum
from tests.support.learning import build_dataset, build_job, upload_update
from tests.support.operators import AUTHORITY, create_operator_signer
from tests.support.waiting import wait_until_async


@pytest.fixture
async def jobs(config, monkeypatch):
    monkeypatch.setattr("padsum.hospital.datasets.CHECK_INTERVAL_S", 0.01)
    jobs = HospitalJobs(config, mock.Mock(), HospitalEnvironment(), Site(config), lambda: None)
    task = asyncio.create_task(jobs.run())
    yield jobs
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


def start_job(jobs, dataset_name):
    model = create_model(build_job(dataset=dataset_name))
    jobs.create_updates(model.job_id)
    return jobs.get_runner(model.job_id).contributor, model


async def import_dataset(config, jobs, name):
    """Return a job's contributor and model, once the site has loaded the new import."""
    contributor, model = start_job(jobs, name)
    previous = contributor.site.datasets.get(name)
    save_dataset(directory := config.bundle_directory / name, build_dataset(20))
    add_dataset(config, name, directory)
    jobs.reload_settings()
    await wait_until_async(lambda: contributor.site.datasets.get(name) is not previous)
    return contributor, model


async def test_job_follows_the_addition_and_the_removal_of_its_data_set(config, jobs):
    contributor, model = start_job(jobs, "adults")
    with pytest.raises(JobRefusedError, match=r"no data set for job\.dataset='adults'"):
        contributor.check_job(model)
    await import_dataset(config, jobs, "adults")
    contribution = contributor.compute(model)
    remove_dataset(config, "adults")
    jobs.reload_settings()
    with pytest.raises(JobRefusedError, match="no data set"):
        contributor.encode(contribution, model)
    await wait_until_async(lambda: not pinned_descriptors)


async def test_removal_of_a_data_set_denies_an_encoded_update_at_once(config, jobs):
    _, model = await import_dataset(config, jobs, "adults")
    assert not jobs._site.find_denial("update", model)
    remove_dataset(config, "adults")
    assert "no data set" in jobs._site.find_denial("update", model)


async def test_update_from_a_replaced_import_is_not_sent(config, jobs):
    contributor, model = await import_dataset(config, jobs, "adults")
    contribution, import_id = contributor.compute(model), jobs.get_import_id(model)
    await import_dataset(config, jobs, "adults")
    assert jobs.get_import_id(model) != import_id
    with pytest.raises(PadsumError, match="data set has changed"):
        contributor.encode(contribution, model)
    upload_update(contributor, model)


async def test_names_of_one_directory_share_its_copy(config, jobs):
    site = (await import_dataset(config, jobs, "adults"))[0].site
    add_dataset(config, "alias", config.bundle_directory / "adults")
    jobs.reload_settings()
    assert site.datasets["alias"] is site.datasets["adults"]


async def test_broken_data_set_stops_only_its_own_jobs_and_its_path_stays_at_the_site(config, jobs):
    healthy, unwritable = [await import_dataset(config, jobs, name) for name in ("adults", "unwritable")]
    (config.bundle_directory / "unwritable" / "ledgers").write_text("")
    save_dataset(directory := config.bundle_directory / "missing", build_dataset(20))
    add_dataset(config, "children", directory)
    shutil.rmtree(directory)
    jobs.reload_settings()
    await wait_until_async(lambda: any(str(directory) in problem for problem in jobs.list_problems()))
    with pytest.raises(JobRefusedError, match="'children' is not loaded") as error:
        upload_update(*start_job(jobs, "children"))
    assert "missing" not in str(error.value)
    with pytest.raises(OSError, match="reads the data set only once"):
        upload_update(*unwritable)
    upload_update(*healthy)
    [copy_path] = (config.bundle_directory / "adults" / "ledgers").iterdir()
    assert healthy[1].job_id in copy_path.read_text()


async def test_trainers_and_the_minimum_cohort_apply_to_a_running_job(config, jobs):
    contributor, model = await import_dataset(config, jobs, "adults")
    assert permit_trainer(config, "torch:heads:create", is_permitted=True) == ("builtin", "torch:heads:create")
    permit_trainer(config, "builtin", is_permitted=False)
    jobs.reload_settings()
    with pytest.raises(JobRefusedError, match=r"job\.trainer='builtin' differs"):
        contributor.check_job(model)
    permit_trainer(config, "builtin", is_permitted=True)
    change_settings(config.bundle_directory, min_cohort_size=20)
    jobs.reload_settings()
    with pytest.raises(JobRefusedError, match="min_cohort_size=20"):
        contributor.check_job(model)


@pytest.mark.parametrize("is_refused", [False, True])
async def test_refusal_or_removal_of_its_trainer_ends_a_jobs_plugin(config, jobs, is_refused):
    await import_dataset(config, jobs, "adults")
    permit_trainer(config, IMPORT_PATH, is_permitted=True)
    job = build_job(dataset="adults", trainer=IMPORT_PATH)
    model = create_model(job, np.zeros(1, np.float32), create_operator_signer())
    jobs._authority_certificate = AUTHORITY.certificate
    jobs.set_roster(config.roster)
    jobs.reload_settings()
    jobs.create_updates(model.job_id)
    jobs.observe_model(model, JobAccepted(model.job_id, 1, ModelVersion(), None, "running"))
    plugins = jobs.get_runner(model.job_id).contributor.site.plugins
    plugin = plugins.open_plugin(model.progress)
    if is_refused:
        change_settings(config.bundle_directory, require_approval=True)
    else:
        permit_trainer(config, IMPORT_PATH, is_permitted=False)
    jobs.reload_settings()
    assert not plugins.is_open(plugin)
    assert model.job_id in plugins._memories
    jobs.remove_job(model.job_id)
    assert not plugins._memories


def test_doctor_checks_each_named_data_set(config):
    save_dataset(directory := config.bundle_directory / "adults", build_dataset(20))
    add_dataset(config, "adults", directory)
    shutil.rmtree(directory)
    failures = [item for item in check_bundle(config.bundle_directory, is_offline=True) if item.severity == "failure"]
    assert len(failures) == 1 and str(directory) in failures[0].detail


def test_minimum_cohort_survives_the_loss_of_the_settings(config):
    change_settings(config.bundle_directory, min_cohort_size=20)
    (config.bundle_directory / "site.toml").unlink()
    assert read_site_settings(config.bundle_directory).min_cohort_size == 20


@pytest.mark.parametrize(("key", "value"), [("require_approval", "true"), ("proxy", '"http://user:secret@host:1"')])
def test_setting_that_is_appended_below_the_data_sets_is_refused(config, key, value):
    (config.bundle_directory / "site.toml").write_text(f'[datasets]\nchildren = "/srv/children"\n{key} = {value}\n')
    with pytest.raises(ConfigError, match=rf"site.toml: .*{key}.* above the header \[datasets\]") as error:
        read_site_settings(config.bundle_directory)
    assert "secret" not in str(error.value)


def test_invalid_change_leaves_the_settings(config):
    settings = read_site_settings(config.bundle_directory)
    with pytest.raises(DataError, match="not an imported data set"):
        add_dataset(config, "adults", config.bundle_directory)
    save_dataset(directory := config.bundle_directory / "adults", build_dataset(20))
    for name in ("default", "", "a/b", "proxy"):
        with pytest.raises(ConfigError, match="name"):
            add_dataset(config, name, directory)
    with pytest.raises(ConfigError, match="MODULE:NAME"):
        permit_trainer(config, "biultin", is_permitted=True)
    with pytest.raises(ConfigError, match="training_workers"):
        change_settings(config.bundle_directory, training_workers=1)
    assert read_site_settings(config.bundle_directory) == settings


def find_array(config, name):
    [path] = (config.bundle_directory / "adults").glob(f"train-{name}-*.npy")
    return path


def flip_last_bit(path):
    content = path.read_bytes()
    with path.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(bytes([content[-1] ^ 1]))


@pytest.mark.parametrize("array_name", ["features", "labels", "patient_indices"])
@pytest.mark.parametrize("has_computed", [False, True])
async def test_damaged_data_set_is_withdrawn_until_it_is_repaired(config, jobs, array_name, has_computed):
    contributor, model = await import_dataset(config, jobs, "adults")
    if has_computed:
        upload_update(contributor, model)
    flip_last_bit(path := find_array(config, array_name))
    with pytest.raises(JobRefusedError) as error:
        contributor.compute(model)
    assert str(error.value) == "job.dataset='adults' is damaged; this hospital's status has the cause"
    await wait_until_async(lambda: "adults" not in contributor.site.datasets)
    assert any(f"{path} is damaged" in problem for problem in jobs.list_problems())
    flip_last_bit(path)
    await wait_until_async(lambda: "adults" in contributor.site.datasets)
    upload_update(contributor, model)
    assert not any(jobs.list_problems())


async def test_damage_during_a_computation_discards_its_result(config, jobs):
    contributor, model = await import_dataset(config, jobs, "adults")
    with pytest.raises(JobRefusedError, match="is damaged"):
        compute_with_damage(contributor, model, find_array(config, "features"))


async def test_truncated_file_is_not_read(config, jobs):
    contributor, model = await import_dataset(config, jobs, "adults")
    os.truncate(find_array(config, "features"), 0)
    with pytest.raises(JobRefusedError, match="is damaged"):
        contributor.compute(model)
    assert any("truncated to 0 bytes" in problem for problem in jobs.list_problems())


async def test_import_of_an_earlier_release_is_reported_and_refused_until_it_is_confirmed(config, jobs):
    contributor, model = start_job(jobs, "adults")
    save_dataset(directory := config.bundle_directory / "adults", replace(build_dataset(20), selection=Selection()))
    add_dataset(config, "adults", directory)
    jobs.reload_settings()
    await wait_until_async(lambda: any("--confirm-negatives" in problem for problem in jobs.list_problems()))
    assert _check_data(config, directory)[0] == "warning"
    with pytest.raises(JobRefusedError, match="earlier release"):
        contributor.compute(model)
    earlier = contributor.site.datasets["adults"]
    await asyncio.to_thread(run_padsum, "data", "upgrade", directory, "--confirm-negatives")
    await wait_until_async(lambda: contributor.site.datasets["adults"] is not earlier)
    upload_update(contributor, model)
    assert not any(jobs.list_problems()) and _check_data(config, directory)[0] == "ok"


def compute_with_damage(contributor, model, path, error=None):
    """Flip a bit of `path` during the computation, which then raises `error` if there is one."""

    def damage_and_compute(*arguments, **options):
        flip_last_bit(path)
        if error:
            raise error
        return compute_result(*arguments, **options)

    with mock.patch("padsum.learning.contributor.compute_result", damage_and_compute):
        contributor.compute(model)


async def test_damage_that_makes_a_computation_raise_is_named(config, jobs):
    contributor, model = await import_dataset(config, jobs, "adults")
    with pytest.raises(JobRefusedError, match="is damaged"):
        compute_with_damage(contributor, model, find_array(config, "features"), ValueError("Input contains NaN"))


async def test_damage_during_a_computation_of_a_fixed_duration_discards_its_result(config, jobs):
    contributor, model = await import_dataset(config, jobs, "adults")
    with (
        mock.patch.object(contributor.site.plugins, "get_fixed_duration", return_value=1.0),
        pytest.raises(JobRefusedError, match="is damaged"),
    ):
        compute_with_damage(contributor, model, find_array(config, "features"))


async def test_damage_during_a_call_becomes_known_only_at_the_end_of_the_fixed_duration(config, jobs):
    contributor, model = await import_dataset(config, jobs, "adults")
    (check,), plugin = contributor.site.integrity_checks[-1:], mock.Mock(DeadlineTrainer)
    known_damage = []
    plugin.wait_for_finish.side_effect = lambda: known_damage.append(check.damage)

    def damage_array():
        plugin.reserve_time.assert_called_once()
        flip_last_bit(find_array(config, "features"))

    with (
        mock.patch.object(contributor.site.plugins, "get_fixed_duration", return_value=1.0),
        pytest.raises(JobRefusedError, match="is damaged"),
    ):
        contributor._compute_on_verified_data(damage_array, model.job, check.dataset, plugin)
    assert known_damage == [""]


async def test_damaged_images_are_not_given_to_a_plugin(config, jobs):
    dataset = build_dataset(20)
    splits = {name: replace(item, images=np.ones((20, 16, 16), np.uint8)) for name, item in dataset.splits.items()}
    save_dataset(directory := config.bundle_directory / "adults", replace(dataset, **splits))
    add_dataset(config, "adults", directory)
    permit_trainer(config, IMPORT_PATH, is_permitted=True)
    jobs.reload_settings()
    model = create_model(build_job(dataset="adults", trainer=IMPORT_PATH), np.zeros(1, np.float32))
    jobs.create_updates(model.job_id)
    contributor = jobs.get_runner(model.job_id).contributor
    await wait_until_async(lambda: "adults" in contributor.site.datasets)
    flip_last_bit(path := find_array(config, "images"))
    trainer = mock.Mock()
    contributor.site.get_trainer = lambda _: trainer
    with pytest.raises(JobRefusedError, match="is damaged"):
        contributor.compute(model)
    trainer.train.assert_not_called()
    assert any(f"{path} is damaged" in problem for problem in jobs.list_problems())
