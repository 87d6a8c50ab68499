"""At a hospital: reads its status, and records its administrator's settings and decisions."""

import contextlib
import http.client
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from padsum.config.address import LOOPBACK_HOST
from padsum.config.nodes import HospitalConfig, load_hospital_config
from padsum.config.site import (
    DECISIONS_FILE_NAME,
    DECISIONS_MARKER,
    DECISIONS_MARKER_NAME,
    SETTINGS_FILE_NAME,
    Consent,
    Decisions,
    JobDecision,
    SiteSettings,
    VanishedDecisionsError,
    read_consent,
    read_decisions,
    read_site_settings,
)
from padsum.config.toml import Table, build_table, encode_table, flatten_table, format_value
from padsum.errors import ConfigError, PadsumError
from padsum.formatting import replace_control_characters
from padsum.hospital.consent import compute_statistic_code
from padsum.hospital.daemon_port import find_daemon_port
from padsum.hospital.dated_settings import DATED_KEYS, date_settings, mark_lost_settings
from padsum.hospital.restrictions import (
    date_state,
    encode_copy,
    list_copy_paths,
    list_restrictions,
    restore_restrictions,
    restore_settings,
)
from padsum.hospital.status import (
    DaemonState,
    DaemonStatus,
    SiteJob,
    SiteStatus,
    build_site_status,
    get_status_path,
    read_stored_status,
)
from padsum.hospital.status_text import format_cohort, format_job
from padsum.legacy.decisions import CONSENT_FILE_NAME
from padsum.operations.job_selection import select_job
from padsum.operations.transaction import Transaction, act_as_owner, open_transaction
from padsum.storage import create_directory, encode_with_checksum, path_exists

STATUS_TIMEOUT_S = 5.0


def call_daemon(config: HospitalConfig, method: str, timeout_s: float) -> bytes | None:
    """Return the body of the daemon's reply, or None if it is stopped. Raise PadsumError if it runs but fails."""
    if (port := find_daemon_port(config.data_directory)) is None:
        return None
    with contextlib.closing(http.client.HTTPConnection(LOOPBACK_HOST, port, timeout_s)) as connection:
        try:
            connection.request(method, get_status_path(config))
            body = (response := connection.getresponse()).read()
        except (OSError, http.client.HTTPException) as error:
            if find_daemon_port(config.data_directory) is None:
                return None
            raise PadsumError(f"the daemon does not respond on port={port}: {error}") from None
    if response.status != http.client.OK:
        raise PadsumError(replace_control_characters(f"the daemon has replied: {body.decode(errors='replace')}"))
    return body


def read_daemon_status(config: HospitalConfig) -> tuple[DaemonStatus, DaemonState]:
    try:
        if (body := call_daemon(config, "GET", STATUS_TIMEOUT_S)) is None:
            return read_stored_status(config), "stopped"
        return msgspec.json.decode(body, type=DaemonStatus), "running"
    except (PadsumError, msgspec.DecodeError):
        return read_stored_status(config), "not responding"


def read_site_status(config: HospitalConfig, job_reference: str | None = None) -> SiteStatus:
    """With `job_reference`, the status has only that job."""
    status, daemon_state = read_daemon_status(config)
    if job_reference is not None:
        job = select_job(status.jobs, job_reference)
        status = replace(status, job=job, jobs=(job,))
    return build_site_status(config, status, daemon_state)


def write_settings(transaction: Transaction, bundle_directory: Path, changes: dict[str, Any]) -> None:
    """A value of None in `changes` leaves its key as it is. `update_settings` also dates a restriction."""
    if changes := {key: value for key, value in changes.items() if value is not None}:
        settings = SiteSettings(**msgspec.structs.asdict(read_site_settings(bundle_directory)) | changes)
        _write_settings_file(transaction, bundle_directory, settings)
        if changes.keys() & {"require_approval", "min_cohort_size"}:
            decisions = _build_decisions(read_consent(bundle_directory), settings)
            _write_decisions(transaction, bundle_directory, decisions)


def change_settings(bundle_directory: Path, **changes: Any) -> None:
    """A value of None in `changes` leaves its key as it is."""
    changes = {key: value for key, value in changes.items() if value is not None}
    # A new site.toml must have the dated restrictions, since it would otherwise count as an edit that undoes them.
    is_file_lost = path_exists(bundle_directory / DECISIONS_FILE_NAME) and not path_exists(
        bundle_directory / SETTINGS_FILE_NAME
    )
    if changes.keys() & DATED_KEYS or (changes and is_file_lost):
        update_settings(load_hospital_config(bundle_directory), lambda _: changes)
        return
    with open_transaction(bundle_directory) as transaction:
        write_settings(transaction, bundle_directory, changes)


def update_settings(config: HospitalConfig, build_changes: Callable[[SiteSettings], dict[str, Any]]) -> SiteSettings:
    """Return the new settings. `build_changes` gets those in force, which an old bundle's site.toml may lack."""
    # A data set that is removed needs a copy too, since an old bundle still names it.
    copy_paths = list_copy_paths(config)
    with open_transaction(directory := config.bundle_directory) as transaction:
        consent, settings = _restore_decisions(config, read_consent(directory), read_site_settings(directory))
        consent = _record_lost_settings(config, consent, settings)
        settings = SiteSettings(**msgspec.structs.asdict(settings) | build_changes(settings))
        consent = date_settings(consent, settings, config.learning.trainer, now := time.time(), now)
        _write_settings_file(transaction, directory, settings)
        _write_decisions(transaction, directory, _build_decisions(consent, settings))
    _write_copies(config, {*copy_paths[1:], *list_copy_paths(config)[1:]}, consent)
    return settings


def write_consent(transaction: Transaction, bundle_directory: Path, change: Callable[[Consent], Consent]) -> None:
    consent = change(_read_consent_or_pause(bundle_directory))
    _write_decisions(transaction, bundle_directory, _build_decisions(consent, read_site_settings(bundle_directory)))


def _change_consent(config: HospitalConfig, change: Callable[[Consent], Consent]) -> None:
    """Record a decision of the administrator, together with the restrictions that an old bundle lacks."""
    with open_transaction(directory := config.bundle_directory) as transaction:
        stored_consent, stored_settings = _read_consent_or_pause(directory), read_site_settings(directory)
        consent, settings = _restore_decisions(config, stored_consent, stored_settings)
        consent = date_state(change(date_state(consent, 0.0)), time.time())
        if settings != stored_settings:
            consent = _record_lost_settings(config, consent, settings)
            _write_settings_file(transaction, directory, settings)
        _write_decisions(transaction, directory, _build_decisions(consent, settings))
    _write_copies(config, list_copy_paths(config)[1:], consent)


def pin_decisions(config: HospitalConfig) -> None:
    """Record an earlier release's decisions, edits of site.toml, and the restrictions that an old bundle lacks."""
    directory = config.bundle_directory
    has_earlier_file = path_exists(earlier_path := directory / CONSENT_FILE_NAME)
    decisions = _build_decisions(*_restore_decisions(config, read_consent(directory), read_site_settings(directory)))
    if has_earlier_file or decisions != (read_decisions(directory) or Decisions()):
        _change_consent(config, lambda consent: consent)
        earlier_path.unlink(missing_ok=True)


def _read_consent_or_pause(bundle_directory: Path) -> Consent:
    try:
        return read_consent(bundle_directory)
    except VanishedDecisionsError:
        return Consent("paused")


def _restore_decisions(config: HospitalConfig, stored: Consent, settings: SiteSettings) -> tuple[Consent, SiteSettings]:
    """Add the copies' restrictions, and date the edits of site.toml.

    An undated permission may be from a backup, so it follows only the bundle's own decisions, and no later copy.
    """
    settings = restore_settings(config, settings, stored, consent := restore_restrictions(config, stored))
    if not path_exists(config.bundle_directory / SETTINGS_FILE_NAME):  # Its loss is no edit.
        return consent, settings
    return date_settings(consent, settings, config.learning.trainer, time.time(), 0.0), settings


def _record_lost_settings(config: HospitalConfig, consent: Consent, settings: SiteSettings) -> Consent:
    """Call this before site.toml is written. What only a lost one had would otherwise count as removed."""
    if path_exists(config.bundle_directory / SETTINGS_FILE_NAME):
        return consent
    return mark_lost_settings(consent, settings, config.learning.trainer)


def _write_copies(config: HospitalConfig, paths: Iterable[Path], consent: Consent) -> None:
    """The daemon writes every copy too, and logs a failure. This covers a decision while it is stopped."""
    restrictions = list_restrictions(consent)
    for path in paths:
        with contextlib.suppress(OSError, PadsumError):
            # The daemon could not write its ledger into a directory of another user.
            if restrictions and path.parent.parent.stat().st_uid == config.bundle_directory.stat().st_uid:
                with act_as_owner(config.bundle_directory):
                    create_directory(path.parent)
            with open_transaction(path.parent) as transaction:
                transaction.write_file(path, encode_copy(restrictions))


def _write_settings_file(transaction: Transaction, bundle_directory: Path, settings: SiteSettings) -> None:
    content = encode_table(build_table(settings, bundle_directory.absolute()))
    transaction.write_file(bundle_directory / SETTINGS_FILE_NAME, content)


def _build_decisions(consent: Consent, settings: SiteSettings) -> Decisions:
    return Decisions(consent, settings.require_approval, settings.min_cohort_size)


def _write_decisions(transaction: Transaction, bundle_directory: Path, decisions: Decisions) -> None:
    transaction.write_file(bundle_directory / DECISIONS_FILE_NAME, encode_with_checksum(decisions, msgspec.json))
    transaction.write_file(bundle_directory / DECISIONS_MARKER_NAME, DECISIONS_MARKER)


def set_state(config: HospitalConfig, state: Literal["active", "paused", "left"], *, rejoins: bool = False) -> None:
    def change_state(consent: Consent) -> Consent:
        if consent.state == "left" and state != "left" and not rejoins:
            raise ConfigError(f"{config.name} has left; `padsum site resume --rejoin` undoes that")
        return replace(consent, state=state, paused_job_ids=() if state == "active" else consent.paused_job_ids)

    if state == "left":
        # The daemon stores no model afterwards, also none that it has already received.
        with contextlib.suppress(PadsumError):
            call_daemon(config, "POST", STATUS_TIMEOUT_S)
    _change_consent(config, change_state)


def pause_job(config: HospitalConfig, job_reference: str, *, is_paused: bool) -> SiteJob:
    job = read_job(config, job_reference)

    def change_pauses(consent: Consent) -> Consent:
        if not is_paused and consent.state != "active":
            command = "padsum site resume" + " --rejoin" * (consent.state == "left")
            raise ConfigError(
                f"{config.name} has {consent.state} for all jobs; only `{command}` without --job ends that"
            )
        other_ids = tuple(job_id for job_id in consent.paused_job_ids if job_id != job.job_id)
        return replace(consent, paused_job_ids=other_ids + (job.job_id,) * is_paused)

    _change_consent(config, change_pauses)
    return job


def flush_daemon(config: HospitalConfig) -> None:
    """Have a running daemon store its latest model and status. Raise PadsumError unless it has stored the status."""
    call_daemon(config, "POST", 6 * STATUS_TIMEOUT_S)


def read_jobs(config: HospitalConfig) -> tuple[SiteJob, ...]:
    """A decision rests on the daemon's owner-only file, not on a reply from a port that any local user could bind."""
    try:
        flush_daemon(config)
    except PadsumError as error:
        raise PadsumError(f"the current job is unknown, because {error}; `padsum site pause` stops every job") from None
    if not (jobs := read_stored_status(config).jobs):
        raise PadsumError(f"{config.name} has received no job")
    return jobs


def read_job(config: HospitalConfig, job_reference: str | None = None) -> SiteJob:
    return select_job(read_jobs(config), job_reference)


def _select_by_code(
    config: HospitalConfig, code: str | None, job_reference: str | None, get_code: Callable[[SiteJob], str]
) -> SiteJob:
    """An approval's code identifies its job, so that needs no `job_reference`."""
    if code is None:
        return read_job(config, job_reference)
    for job in read_jobs(config) if job_reference is None else [read_job(config, job_reference)]:
        if get_code(job) == code.strip().lower():
            return job
    subject = "a current job" if job_reference is None else f"job={job_reference!r}"
    raise ConfigError(f"code={code!r} is not that of {subject}, which may have changed; run `padsum site review` again")


def _build_settings_table(job: SiteJob) -> Table:
    """Return the settings as they read after storage in JSON."""
    return msgspec.json.decode(msgspec.json.encode(build_table(job.settings)), type=Table)


def describe_job_settings(config: HospitalConfig, job: SiteJob) -> str:
    """List every setting, and mark those that differ from the last approved revision."""
    decisions = read_consent(config.bundle_directory).decisions
    new = old = flatten_table(_build_settings_table(job))
    if approvals := [item for item in decisions if item.is_approved and item.job_id == job.job_id]:
        old = flatten_table(approvals[-1].job)
    lines = [f"Job {format_job(job)}", f"Cohort: {format_cohort(job)}"]
    for key in new | old:
        change = "" if new.get(key) == old.get(key) else f"  # CHANGED from {format_value(old.get(key))}"
        lines.append(replace_control_characters(f"  {key} = {msgspec.json.encode(new.get(key)).decode()}{change}"))
    return "\n".join(lines)


def decide_job(config: HospitalConfig, approval_code: str | None, job_reference: str | None = None) -> SiteJob:
    """Approve the job that has `approval_code`, or with None refuse the selected one."""
    job = _select_by_code(config, approval_code, job_reference, lambda job: job.approval_code)
    if approval_code is not None and job.signer_name is None:
        raise PadsumError(f"job {format_job(job)}, cannot be approved")
    is_approved = approval_code is not None
    _add_decision(
        config, JobDecision(job.job_id, job.approval_code, is_approved, time.time(), _build_settings_table(job))
    )
    return job


def decide_statistic(config: HospitalConfig, approval_code: str | None, job_reference: str | None = None) -> str:
    """Approve the feature statistic that a job asks for, or with None refuse it. Return its key."""
    job = _select_by_code(config, approval_code, job_reference, lambda job: compute_statistic_code(job.statistic_key))
    if not (key := job.statistic_key):
        raise PadsumError(f"job {format_job(job)}, asks for no feature statistic")
    code = compute_statistic_code(key)
    # The key has a slash, so it equals no job's ID.
    _add_decision(config, JobDecision(key, code, approval_code is not None, time.time(), {}))
    return key


def _add_decision(config: HospitalConfig, decision: JobDecision) -> None:
    _change_consent(config, lambda old: replace(old, decisions=(*old.decisions, decision)))
