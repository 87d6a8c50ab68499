"""What a site shows of a job, from the leader's offer or from a model."""

import math
from contextlib import suppress
from functools import lru_cache
from operator import attrgetter

import msgspec
from cryptography import x509
from msgspec.structs import replace

from padsum.errors import ConfigError
from padsum.hospital.consent import CACHED_JOB_COUNT, compute_approval_code
from padsum.hospital.status import JobState, SiteJob
from padsum.learning.admission import JobRefusedError, JobVerifier, Trust, verify_signature
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.signed_job import JobDescription, JobStatement, SignedJob
from padsum.protocol.log import JobStatus
from padsum.protocol.messages import JobOffer
from padsum.protocol.operators import get_common_name

_STATES: dict[JobStatus | None, JobState] = {"running": "running", "queued": "queued"}


@lru_cache(CACHED_JOB_COUNT)
def _decode_description(job_id: str, content: bytes) -> tuple[JobDescription, JobStatement] | None:
    """Return None if `content` is malformed, or describes another job."""
    with suppress(msgspec.DecodeError, ConfigError, ValueError):
        description = msgspec.msgpack.decode(content, type=JobDescription)
        if (statement := description.signed_job.decode_statement()).job_id == job_id:
            return description, statement
    return None


@lru_cache(CACHED_JOB_COUNT)
def _parse_signer_name(certificate: bytes) -> str:
    return get_common_name(x509.load_der_x509_certificate(certificate))


def read_settings(job: GlobalModel | JobOffer) -> JobSpec | None:
    if not isinstance(job, JobOffer):
        return job.job
    return decoded[1].job if (decoded := _decode_description(job.job_id, job.description)) else None


def read_revision(job: GlobalModel | JobOffer) -> int | None:
    if not isinstance(job, JobOffer):
        return job.revision
    return decoded[1].revision if (decoded := _decode_description(job.job_id, job.description)) else None


def read_signed_job(job: GlobalModel | JobOffer) -> SignedJob | None:
    if not isinstance(job, JobOffer):
        return job.progress.signed_job
    return decoded[0].signed_job if (decoded := _decode_description(job.job_id, job.description)) else None


def read_approval_code(job: GlobalModel | JobOffer) -> str:
    return "" if (signed_job := read_signed_job(job)) is None else compute_approval_code(signed_job.content)


def describe_offer(offer: JobOffer, trust: Trust) -> SiteJob | None:
    if (decoded := _decode_description(offer.job_id, offer.description)) is None:
        return None
    with suppress(JobRefusedError):
        verify_signature(decoded[0].signed_job, trust)
        return _build_job(*decoded, offer.status, is_verified=True)
    return _build_job(*decoded, offer.status, is_verified=False)


def describe_model(model: GlobalModel, status: JobStatus | None, verifier: JobVerifier) -> SiteJob:
    progress, description = model.progress, model.build_description()
    try:
        verifier.verify_model(model)
    except JobRefusedError:
        job = _build_job(description, JobStatement(model.job_id, progress.revision, model.job, b""), status, False)
    else:
        job = _build_job(description, description.signed_job.decode_statement(), status, is_verified=True)
    return replace(job, round_count=progress.round_count)


def inherit_signature(job: SiteJob, previous: SiteJob) -> SiteJob:
    """A job is kept only with a signature, so that a coordinator cannot fill the disk.

    The exception is one whose signer's key was revoked after this site had verified the same settings.
    """
    get_statement = attrgetter("approval_code", "settings")
    if job.signer_name is None and get_statement(previous) == get_statement(job):
        return replace(job, has_former_signature=previous.keeps_models, number=previous.number)
    return job


def _build_job(
    description: JobDescription, statement: JobStatement, status: JobStatus | None, is_verified: bool
) -> SiteJob:
    signature = description.signed_job.signature
    return SiteJob(
        statement.job_id,
        statement.revision,
        _spell_out_infinities(statement.job),
        _parse_signer_name(signature.certificate) if is_verified and signature else None,
        compute_approval_code(description.signed_job.content),
        "finished" if description.is_finished else _STATES.get(status, "paused or stopped"),
        round_count=0,
        is_paused=status == "paused",
        statistic_key=description.statistic_key if is_verified else "",
        number=statement.job_number or None,
    )


def _spell_out_infinities(job: JobSpec) -> JobSpec:
    """JSON has no infinity or NaN, and the null that would replace one is no valid trainer option."""
    options = {
        name: str(value) if isinstance(value, float) and not math.isfinite(value) else value
        for name, value in job.trainer_options.items()
    }
    return replace(job, trainer_options=options)
