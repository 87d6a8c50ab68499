"""Finds the jobs without privacy that a lost or old ledger lacks, as does one of a release up to 0.3.0."""

from contextlib import suppress
from itertools import takewhile
from pathlib import Path

from padsum.hospital.model_store import list_model_paths, read_progress
from padsum.hospital.sent_log import iterate_records
from padsum.learning.privacy.ledger import PrivacyLedger


def restore_unprotected_jobs(ledger: PrivacyLedger, data_directory: Path) -> None:
    """Add each stored job without privacy for which the site has sent an update. The ledger's next write stores it."""
    job_ids = set()
    for job_id, path in list_model_paths(data_directory).items():
        if job_id in ledger.unprotected_job_ids or ledger.get_job_cost("train", job_id):
            continue
        with suppress(OSError):
            if (progress := read_progress(path)) and not progress.job.privacy.enabled:
                job_ids.add(job_id)
    with suppress(OSError):
        for record in takewhile(lambda _: job_ids, iterate_records(data_directory)):
            if record is not None and record.kind == "update" and record.job_id in job_ids:
                job_ids.remove(record.job_id)
                ledger.add_unprotected_jobs([record.job_id])
