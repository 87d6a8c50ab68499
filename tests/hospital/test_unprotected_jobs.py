"""A site's ledger lacks a job without privacy, as after its loss or an upgrade."""

import shutil
from contextlib import suppress
from unittest import mock

import msgspec
import pytest

from padsum.hospital.daemon import run_hospital
from padsum.hospital.model_store import list_model_paths, write_model
from padsum.hospital.sent_log import FORMAT_VERSION, SENT_LOG_FILE_NAME, SentRecord, SentTotals, append_record
from padsum.hospital.status import DaemonStatus, build_site_status
from padsum.hospital.unprotected_jobs import restore_unprotected_jobs
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.privacy.budget import LEDGER_NAME
from padsum.learning.privacy.ledger import PrivacyLedger
from tests.support.learning import NO_PRIVACY, build_contributor, build_job, save_round


def store_job(config, privacy=NO_PRIVACY, kind="update"):
    write_model(config.data_directory, model := create_model(build_job(privacy=privacy)))
    for round_id in (1, 2):
        record = SentRecord(FORMAT_VERSION, 0.0, kind, round_id, model.progress.job_id, 0, 0, 1, "", SentTotals())
        append_record(config.data_directory, record)
    return model


def count_unprotected_jobs(config, daemon_state):
    return build_site_status(config, DaemonStatus(), daemon_state).unprotected_job_count


def count_restored_jobs(config, model):
    contributor = build_contributor(config.data_directory)
    with suppress(JobRefusedError):
        contributor.check_job(model, 0)
    contributor.close()
    return count_unprotected_jobs(config, "stopped")


def test_stopped_site_counts_only_the_jobs_without_privacy_that_have_its_updates(config):
    store_job(config, PrivacySettings())
    store_job(config, kind="share")
    damaged = store_job(config, PrivacySettings())
    list_model_paths(config.data_directory)[damaged.progress.job_id].write_bytes(b"damaged")
    for expected_count in range(3):
        assert count_unprotected_jobs(config, "stopped") == expected_count
        store_job(config)


def test_damaged_version_of_a_line_without_a_checksum_hides_no_later_job(config):
    record = SentRecord(FORMAT_VERSION ^ 2, 0.0, "update", 1, "a", 0, 0, 1, "", SentTotals())
    (config.data_directory / SENT_LOG_FILE_NAME).write_bytes(msgspec.json.encode(record) + b"\n")
    store_job(config)
    restore_unprotected_jobs(ledger := PrivacyLedger(None), config.data_directory)
    assert len(ledger.unprotected_job_ids) == 1


async def test_daemon_restores_the_job_to_its_ledger_once(config):
    store_job(config)
    for _ in range(2):
        with mock.patch("padsum.hospital.daemon.HospitalDaemon", return_value=mock.AsyncMock()):
            await run_hospital(config, observer=mock.Mock(), contributor=build_contributor(config.data_directory))
        assert count_unprotected_jobs(config, "running") == 1


def test_next_job_without_privacy_keeps_a_restored_one_that_is_not_yet_stored(config):
    store_job(config)
    restore_unprotected_jobs(ledger := PrivacyLedger(config.data_directory / LEDGER_NAME), config.data_directory)
    ledger.record_unprotected_job("a")
    assert count_unprotected_jobs(config, "running") == 2


@pytest.mark.parametrize("later_job_count", [0, 1, 2])
@pytest.mark.parametrize(
    ("privacy", "listed_id", "expected_count"), [(NO_PRIVACY, 0, 1), (NO_PRIVACY, 1, 0), (PrivacySettings(), 0, 0)]
)
def test_site_with_an_empty_disk_counts_an_earlier_job_without_privacy(
    config, later_job_count, privacy, listed_id, expected_count
):
    model = save_round(store_job(config, privacy), 1, (listed_id,))
    shutil.rmtree(config.data_directory)
    config.data_directory.mkdir()
    for _ in range(later_job_count):
        model = create_model(build_job(), previous=model.progress)
    assert count_restored_jobs(config, model) == expected_count
