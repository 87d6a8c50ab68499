"""What leaves a private hospital does not show whether its plug-in has failed or hung."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.hospital.threads import call_in_thread
from padsum.learning.model import create_model
from padsum.learning.plugins.installation import check_installation
from padsum.learning.plugins.preparation import set_default_duration
from tests.learning.plugins.test_isolation import IMPORT_PATH, wait_for_trainer_exit
from tests.support.learning import FEATURE_COUNT, NO_PRIVACY, build_contributor, build_job
from tests.support.waiting import wait_until


def compute_problem(contributor, model):
    """Return the text that the leader gets."""
    result = asyncio.run(
        call_in_thread(lambda call: call(), lambda: contributor.compute(model), "training", model.job_id)
    )
    assert isinstance(result, PadsumError)
    return str(result)


def create_faulty_model(directory, fault, **fields):
    (directory / "0").write_text(fault)
    job = build_job(trainer=IMPORT_PATH, trainer_options={"fault_directory": str(directory)}, **fields)
    return create_model(job, np.zeros(FEATURE_COUNT, np.float32))


@pytest.mark.parametrize("fault", ["", "raise", "crash", "nan", "shape"])
def test_failure_is_charged_and_ready_at_the_signed_duration(tmp_path, fault):
    model = create_faulty_model(tmp_path, fault, training_s=600.0)
    with closing(build_contributor(trainer=IMPORT_PATH)) as contributor:
        contribution = contributor.compute(model)
        assert {contributor.choose_duration(contribution, duration_s) for duration_s in (0.01, 5, 590)} == {600}
        assert contribution.values.any() != bool(fault)
        assert bool(contributor.local_problem) == bool(fault)
        assert len(contributor.encode(contribution, model)) == model.task.length
        assert contributor.ledger.get_job_cost("train", model.progress.job_id) > 0


def test_late_call_is_killed_and_a_job_update_gives_more_time(tmp_path):
    model = create_faulty_model(tmp_path, "", training_s=600.0)
    with closing(build_contributor(trainer=IMPORT_PATH)) as contributor:
        assert contributor.compute(model).values.any()
        (tmp_path / "0").write_text("hang")
        contribution = contributor.compute(model := model.update_job(replace(model.job, training_s=3.0)))
        assert "job.training_s=3" in str(contribution.error) and not contribution.values.any()
        wait_for_trainer_exit(tmp_path)
        (tmp_path / "0").unlink()
        assert contributor.compute(model.update_job(replace(model.job, training_s=600.0))).values.any()


@pytest.mark.parametrize(
    "statement",
    [
        "raise ValueError('one record')",
        "import time; time.sleep(600)",
        "if not 'one record':\n    create = None",
        "if 'one record':\n    import absent_decoder",
        "def create(context):\n    import absent_decoder",
        "from padsum.learning.trainer import PluginSetupError\nraise PluginSetupError('one record')",
    ],
)
def test_import_that_fails_or_hangs_on_a_record_gives_noise(tmp_path, statement):
    (tmp_path / "reading.py").write_text(statement)
    model = create_model(build_job(trainer=f"{tmp_path}/reading.py:create", training_s=3.0), np.ones(1, np.float32))
    with closing(build_contributor(trainer=model.job.trainer)) as contributor:
        assert contributor.compute(model).failure_signal > 0


@pytest.mark.parametrize(
    "trainer", ["missing_module:factory", "missing.py:factory", "plugin.py:factory", "plugin:factory"]
)
def test_plugin_that_is_not_installed_is_reported(tmp_path, monkeypatch, trainer):
    (tmp_path / "plugin.py").write_text('"""A docstring."""\nimport numpy\nfrom missing_module.images import load')
    monkeypatch.chdir(tmp_path)
    model = create_model(build_job(trainer=trainer, training_s=600.0), np.ones(1, np.float32))
    with closing(build_contributor(trainer=trainer)) as contributor:
        assert "missing" in compute_problem(contributor, model)


@pytest.mark.parametrize("source", ["import extend_path", "import sys; sys.path.append(__file__[:-9] + 'library')"])
def test_plugin_may_extend_the_search_path_before_an_import(tmp_path, source):
    (tmp_path / "extend_path.py").write_text("import sys; sys.path.append(__file__[:-14] + 'library')")
    (tmp_path / "plugin.py").write_text(f"{source}\nimport site_library")
    check_installation(f"{tmp_path}/plugin.py:create")


@pytest.mark.parametrize("is_installed", [False, True], ids=["PYTHONPATH", "site-packages"])
def test_module_on_the_search_path_may_extend_it(tmp_path, monkeypatch, is_installed):
    if is_installed:
        monkeypatch.setattr("site.getusersitepackages", lambda: str(tmp_path / "site"))
    for name in ("site", "plugins"):
        (tmp_path / name).mkdir()
    (tmp_path / "site/site_paths.py").write_text("import sys; sys.path.append('library')")
    (tmp_path / "plugins/plugin.py").write_text("import numpy\nimport site_paths\nimport site_library")
    monkeypatch.syspath_prepend(tmp_path / "site")
    check_installation(f"{tmp_path}/plugins/plugin.py:create")


@pytest.mark.parametrize(
    ("statement", "kind"),
    [
        ("raise TrainerError('record 7777')", "TrainerError"),
        ("import record_7777", "ModuleNotFoundError"),
        ("return [0] * 7777", "the result has a wrong shape"),
    ],
)
def test_failure_without_privacy_names_only_its_kind(tmp_path, caplog, statement, kind):
    (path := tmp_path / "reading.py").write_text(
        "from padsum.learning.trainer import TrainerError\n"
        "class Trainer:\n"
        "    __init__ = predict = lambda *_: None\n"
        "    get_initial_parameters = lambda _: [0]\n"
        f"    def train(*_): {statement}\n"
    )
    model = create_model(build_job(trainer=f"{path}:Trainer", privacy=NO_PRIVACY), np.zeros(1, np.float32))
    with closing(build_contributor(trainer=model.job.trainer, privacy=NO_PRIVACY)) as contributor:
        assert compute_problem(contributor, model).endswith(f"failed in train: {kind}; see this hospital's log")
    assert "7777" in caplog.text


@pytest.mark.parametrize("settings", [{}, {"privacy": NO_PRIVACY}], ids=["private", "without privacy"])
def test_end_of_a_job_ends_its_running_call(tmp_path, settings):
    model = create_faulty_model(tmp_path, "hang", training_s=600.0, **settings)
    with ThreadPoolExecutor() as executor, closing(build_contributor(trainer=IMPORT_PATH, **settings)) as contributor:
        future = executor.submit(contributor.compute, model)
        wait_until((tmp_path / "0.pids").exists, "the trainer hung")
        next_model = create_faulty_model(tmp_path, "", training_s=600.0, **settings)
        contributor.site.plugins.retain_jobs({next_model.progress.job_id})
        wait_for_trainer_exit(tmp_path)
        # An error would show that the call was still running.
        assert (future.exception(60) is None) == model.job.privacy.enabled
        assert contributor.compute(next_model).values.any()


def test_no_update_from_before_a_stop_is_sent_if_the_job_returns(tmp_path):
    model = create_faulty_model(tmp_path, "", training_s=600.0)
    with closing(build_contributor(trainer=IMPORT_PATH)) as contributor:
        contribution = contributor.compute(model)
        for job_ids in ((), {model.progress.job_id}):
            contributor.site.plugins.retain_jobs(job_ids)
        with pytest.raises(PadsumError, match="was stopped"):
            contributor.encode(contribution, model)


def test_default_duration_follows_the_round_interval():
    job = build_job(trainer=IMPORT_PATH)
    assert [set_default_duration(job, interval_s).training_s for interval_s in (0, 180)] == [10, 90]
    assert set_default_duration(replace(job, training_s=2.0), 180).training_s == 2
    assert set_default_duration(build_job(), 180).training_s is None


def test_plugin_trains_although_its_import_and_one_call_together_exceed_the_duration(tmp_path):
    (path := tmp_path / "slow.py").write_text(
        "import time\n"
        "time.sleep(1.5)\n"
        "class Trainer:\n"
        "    __init__ = predict = lambda *_: None\n"
        "    get_initial_parameters = lambda _: [0]\n"
        "    train = lambda self, parameters, *_: time.sleep(1.5) or parameters + 1\n"
    )
    model = create_model(build_job(trainer=f"{path}:Trainer", training_s=3.0), np.zeros(1, np.float32))
    with closing(build_contributor(trainer=model.job.trainer)) as contributor:
        wait_until(lambda: contributor.compute(model).values.any(), "an update is in time")
