"""Gives a site the last model of a job that has left the log's state, from the archive.

The site's first Subscribe is answered with the job's offer, so that it can decide, and the next one with the model.
JobRemoved ends each exchange. A failure has no answer, so the site asks again in its next session.
"""

import asyncio
import logging

from padsum.coordinator.archive import Archive
from padsum.coordinator.job_index import IndexedJob
from padsum.coordinator.term import LeaderTerm
from padsum.errors import PadsumError
from padsum.learning.model import load_model
from padsum.protocol.leader.sessions import Session
from padsum.protocol.log import JobStatus, ModelVersion
from padsum.protocol.messages import JobAccepted, JobOffer, JobRemoved, LeaderJobMessage, ModelSnapshot, Subscribe

POLL_INTERVAL_S = 0.25

logger = logging.getLogger(__name__)


async def serve_last_models(term: LeaderTerm, archive: Archive) -> None:
    """Answer one request at a time, so that only one model is loaded, until cancelled."""
    sessions = term.leader.sessions
    while True:
        while not sessions.archive_requests:
            await asyncio.sleep(POLL_INTERVAL_S)
        hospital_id, job_id = next(iter(sessions.archive_requests))
        session, request = sessions.archive_requests.pop((hospital_id, job_id))
        try:
            messages = await _answer_request(archive, session, request)
        except (OSError, PadsumError, MemoryError) as error:
            logger.warning("cannot give hospital-%d the last model: %s", hospital_id, error, extra={"job_id": job_id})
            continue
        for message in messages if sessions.get_session(hospital_id) is session else ():
            term.dispatcher.send_message([hospital_id], message, job_id)


async def _answer_request(archive: Archive, session: Session, request: Subscribe) -> list[LeaderJobMessage]:
    job_id, is_offered = request.job_id, request.job_id in session.archived_job_ids
    if is_offered and not request.subscription_number:
        return []
    await archive.job_index.read_jobs()
    job = archive.job_index.get_job(job_id)
    if job is None or not (is_offered or await _needs_model(archive, job, session, request.model_digest)):
        return [JobRemoved(job_id)]
    info, content = job.info, (await archive.get_model(job_number=job.info.number)).model
    version = ModelVersion(info.last_round_id or 0, info.version_index, info.version_digest)
    status: JobStatus = "stopped" if info.status == "ended" else info.status
    if not is_offered:
        description = await asyncio.to_thread(lambda: load_model(content).describe_job())
        session.archived_job_ids.add(job_id)
        return [JobOffer(job_id, description, status, version)]
    session.archived_job_ids.remove(job_id)
    acceptance = JobAccepted(job_id, request.subscription_number, version, None, status)
    return [ModelSnapshot(job_id, memoryview(content), version.digest), acceptance, JobRemoved(job_id)]


async def _needs_model(archive: Archive, job: IndexedJob, session: Session, model_digest: bytes) -> bool:
    """The last model is only for the cohort's sites that a saved round lists. A discarded job has none."""
    info = job.info
    is_member = info.hospital_ids is None or session.hospital_id in info.hospital_ids
    is_missing = info.status != "ended" and info.version_digest != model_digest
    return is_member and is_missing and await archive.has_participant(job, session.site_ids)
