"""At a hospital: reads its status, and records its administrator's settings and decisions."""

import contextlib
import http.client
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from padsum.config.address import LOOPBACK_HOST
from padsum.config.nodes import HospitalConfig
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
from padsum.hospital.status import (
    DaemonState,
    DaemonStatus,
    SiteJob,
    SiteStatus,
    build_site_status,
    get_status_path,
    read_stored_status,
)
from padsum.hospital.status_text import format_job
from padsum.legacy.decisions import CONSENT_FILE_NAME
from padsum.operations.transaction import Transaction, open_transaction
from padsum.storage import encode_with_checksum, path_exists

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


def read_site_status(config: HospitalConfig) -> SiteStatus:
    return build_site_status(config, *read_daemon_status(config))


def write_settings(transaction: Transaction, bundle_directory: Path, changes: dict[str, Any]) -> None:
    """A value of None in `changes` leaves its key as it is."""
    if changes := {key: value for key, value in changes.items() if value is not None}:
        settings = SiteSettings(**msgspec.structs.asdict(read_site_settings(bundle_directory)) | changes)
        transaction.write_file(bundle_directory / SETTINGS_FILE_NAME, encode_table(build_table(settings)))
        if "require_approval" in changes:
            decisions = replace(_collect_decisions(bundle_directory), requires_approval=settings.require_approval)
            _write_decisions(transaction, bundle_directory, decisions)


def change_settings(bundle_directory: Path, **changes: Any) -> None:
    with open_transaction(bundle_directory) as transaction:
        write_settings(transaction, bundle_directory, changes)


def write_consent(transaction: Transaction, bundle_directory: Path, change: Callable[[Consent], Consent]) -> None:
    try:
        decisions = _collect_decisions(bundle_directory)
    except VanishedDecisionsError:
        decisions = Decisions(Consent("paused"), read_site_settings(bundle_directory).require_approval)
    _write_decisions(transaction, bundle_directory, replace(decisions, consent=change(decisions.consent)))


def pin_decisions(bundle_directory: Path) -> None:
    """Give the decisions of an earlier release, and an edited `require_approval`, their checksummed copy."""
    has_earlier_file = path_exists(earlier_path := bundle_directory / CONSENT_FILE_NAME)
    if has_earlier_file or _collect_decisions(bundle_directory) != (read_decisions(bundle_directory) or Decisions()):
        with open_transaction(bundle_directory) as transaction:
            write_consent(transaction, bundle_directory, lambda consent: consent)
        earlier_path.unlink(missing_ok=True)


def _collect_decisions(bundle_directory: Path) -> Decisions:
    consent, settings = read_consent(bundle_directory), read_site_settings(bundle_directory)
    return Decisions(consent, settings.require_approval)


def _write_decisions(transaction: Transaction, bundle_directory: Path, decisions: Decisions) -> None:
    transaction.write_file(bundle_directory / DECISIONS_FILE_NAME, encode_with_checksum(decisions, msgspec.json))
    transaction.write_file(bundle_directory / DECISIONS_MARKER_NAME, DECISIONS_MARKER)


def set_state(config: HospitalConfig, state: Literal["active", "paused", "left"], *, rejoins: bool = False) -> None:
    def change_state(consent: Consent) -> Consent:
        if consent.state == "left" and state != "left" and not rejoins:
            raise ConfigError(f"{config.name} has left; `padsum site resume --rejoin` undoes that")
        return replace(consent, state=state)

    with open_transaction(config.bundle_directory) as transaction:
        write_consent(transaction, config.bundle_directory, change_state)


def flush_daemon(config: HospitalConfig) -> None:
    """Have a running daemon store its latest model and status. Raise PadsumError unless it has stored the status."""
    call_daemon(config, "POST", 6 * STATUS_TIMEOUT_S)


def read_job(config: HospitalConfig) -> SiteJob:
    """A decision rests on the daemon's owner-only file, not on a reply from a port that any local user could bind."""
    try:
        flush_daemon(config)
    except PadsumError as error:
        raise PadsumError(f"the current job is unknown, because {error}; `padsum site pause` stops every job") from None
    if (job := read_stored_status(config).job) is None:
        raise PadsumError(f"{config.name} has received no job")
    return job


def _build_settings_table(job: SiteJob) -> Table:
    """Return the settings as they read after storage in JSON."""
    return msgspec.json.decode(msgspec.json.encode(build_table(job.settings)), type=Table)


def describe_job_settings(config: HospitalConfig, job: SiteJob) -> str:
    """List every setting, and mark those that differ from the last approved revision."""
    decisions = read_consent(config.bundle_directory).decisions
    new = old = flatten_table(_build_settings_table(job))
    if approvals := [item for item in decisions if item.is_approved and item.job_id == job.job_id]:
        old = flatten_table(approvals[-1].job)
    lines = [f"Job {format_job(job)}"]
    for key in new | old:
        change = "" if new.get(key) == old.get(key) else f"  # CHANGED from {format_value(old.get(key))}"
        lines.append(replace_control_characters(f"  {key} = {msgspec.json.encode(new.get(key)).decode()}{change}"))
    return "\n".join(lines)


def decide_job(config: HospitalConfig, approval_code: str | None) -> SiteJob:
    """Approve the current job if it has `approval_code`, or with None refuse it."""
    job = read_job(config)
    if approval_code is not None:
        if job.signer_name is None:
            raise PadsumError(f"job {format_job(job)}, cannot be approved")
        if approval_code.strip().lower() != job.approval_code:
            raise ConfigError(
                f"code={approval_code!r} is not that of the current job, which may have changed; "
                "run `padsum site review` again"
            )
    is_approved = approval_code is not None
    _add_decision(
        config, JobDecision(job.job_id, job.approval_code, is_approved, time.time(), _build_settings_table(job))
    )
    return job


def decide_statistic(config: HospitalConfig, approval_code: str | None) -> str:
    """Approve the feature statistic that the current job asks for, or with None refuse it. Return its key."""
    if not (key := read_job(config).statistic_key):
        raise PadsumError("the current job asks for no feature statistic")
    code = compute_statistic_code(key)
    if approval_code is not None and approval_code.strip().lower() != code:
        raise ConfigError(f"code={approval_code!r} is not that of the statistic; run `padsum site review` again")
    # The key has a slash, so it equals no job's ID.
    _add_decision(config, JobDecision(key, code, approval_code is not None, time.time(), {}))
    return key


def _add_decision(config: HospitalConfig, decision: JobDecision) -> None:
    with open_transaction(config.bundle_directory) as transaction:
        write_consent(
            transaction, config.bundle_directory, lambda old: replace(old, decisions=(*old.decisions, decision))
        )
