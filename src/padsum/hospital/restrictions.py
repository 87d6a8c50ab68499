"""A site's *restrictions*: its refusals, pauses, departure and stricter settings. They outlive an old bundle.

Copies are in `data/`, in each data set, and signed in the round log. A copied restriction holds unless the bundle has a
decision on the same subject that is at least as recent. So a copy permits nothing, and the administrator can undo it.
"""

import logging
import math
from collections.abc import Iterable
from pathlib import Path
from typing import Final, Literal

import msgspec
from msgspec.structs import replace

from padsum.config.nodes import HospitalConfig
from padsum.config.site import SETTINGS_FILE_NAME, Consent, JobDecision, SiteSettings
from padsum.errors import PadsumError, check_format_version
from padsum.hospital.dated_settings import SETTING_PREFIX, restrict_settings
from padsum.hospital.ledger_copies import list_copy_directories
from padsum.protocol.restrictions import MAX_RESTRICTION_BYTES
from padsum.storage import decode_with_checksum, encode_with_checksum, path_exists, read_if_exists

FORMAT_VERSION: Final = 1
# `Consent.decisions` dates the state and the pauses under these names, which equal no job ID and no statistic's key.
_STATE_SUBJECT: Final = "state"
_PAUSE_PREFIX: Final = "pause "

logger = logging.getLogger(__name__)


class Restriction(msgspec.Struct, frozen=True, array_like=True, order=True):
    """`subject` is the `job_id` of a JobDecision."""

    wall_time: float
    subject: str
    kind: Literal["refused", "paused", "left"]


class _Copy(msgspec.Struct, frozen=True):
    format_version: int
    restrictions: tuple[Restriction, ...]


def date_state(consent: Consent, wall_time: float) -> Consent:
    """Add a decision at `wall_time` for the state and for each pause that differs from its last one."""
    last_states = {
        item.job_id: item.approval_code
        for item in consent.decisions
        if item.job_id == _STATE_SUBJECT or item.job_id.startswith(_PAUSE_PREFIX)
    }
    states = dict.fromkeys(last_states, "active") | {_STATE_SUBJECT: consent.state}
    states |= {_PAUSE_PREFIX + job_id: "paused" for job_id in consent.paused_job_ids}
    changes = (
        JobDecision(subject, state, state == "active", wall_time, {})
        for subject, state in states.items()
        if state != last_states.get(subject, "active")
    )
    return replace(consent, decisions=(*consent.decisions, *changes))


def _find_last_decisions(consent: Consent) -> dict[str, JobDecision]:
    """Return them by subject, each with a later `wall_time` than its predecessors, even if the clock was set back."""
    decisions: dict[str, JobDecision] = {}
    for item in consent.decisions:
        min_time = math.nextafter(previous.wall_time, math.inf) if (previous := decisions.get(item.job_id)) else 0.0
        decisions[item.job_id] = replace(item, wall_time=max(item.wall_time, min_time))
    return decisions


def list_restrictions(consent: Consent) -> tuple[Restriction, ...]:
    """Releases up to 0.5.0 have dated no state and no pause, so those get the earliest possible time."""
    restrictions = []
    for subject, decision in _find_last_decisions(date_state(consent, 0.0)).items():
        if decision.is_approved:
            continue
        if subject == _STATE_SUBJECT and consent.state != "active":
            restrictions.append(Restriction(decision.wall_time, subject, consent.state))
        else:
            kind: Literal["paused", "refused"] = "paused" if subject.startswith(_PAUSE_PREFIX) else "refused"
            restrictions.append(Restriction(decision.wall_time, subject, kind))
    return tuple(restrictions)


def apply_restrictions(consent: Consent, restrictions: Iterable[Restriction]) -> Consent:
    """Return `consent` with those of `restrictions` that are later than all of its decisions on their subject."""
    times = {subject: item.wall_time for subject, item in _find_last_decisions(consent).items()}
    state, decisions, paused_ids = consent.state, list(consent.decisions), dict.fromkeys(consent.paused_job_ids)
    for item in sorted(set(restrictions)):
        if item.subject in times and times[item.subject] >= item.wall_time:
            continue
        decisions.append(JobDecision(item.subject, item.kind, False, item.wall_time, {}))
        if item.subject == _STATE_SUBJECT and item.kind != "refused":
            state = item.kind
        elif item.subject.startswith(_PAUSE_PREFIX):
            paused_ids[item.subject.removeprefix(_PAUSE_PREFIX)] = None
    return replace(consent, state=state, decisions=tuple(decisions), paused_job_ids=tuple(paused_ids))


def restore_settings(
    config: HospitalConfig, settings: SiteSettings, stored: Consent, restored: Consent
) -> SiteSettings:
    """Return the bundle's `settings` with the restrictions that `apply_restrictions` has added to its `stored` ones.

    Without site.toml, `settings` are only defaults, so all restrictions apply.
    """
    subjects = {item.job_id for item in restored.decisions[len(stored.decisions) :]}
    if not path_exists(config.bundle_directory / SETTINGS_FILE_NAME):
        subjects = {item.subject for item in list_restrictions(restored)}
    return restrict_settings(settings, config.learning.trainer, subjects)


def encode_restrictions(restrictions: Iterable[Restriction]) -> bytes:
    """Return the content of the log's copy, or no bytes for none. If that is full, it omits the oldest jobs."""
    prefixes = _STATE_SUBJECT, SETTING_PREFIX
    items = sorted(restrictions, key=lambda item: (item.subject.startswith(prefixes) or "/" in item.subject, item))
    while len(content := msgspec.msgpack.encode(items)) > MAX_RESTRICTION_BYTES:
        del items[: len(items) // 8 + 1]
    return content if items else b""


def decode_restrictions(content: bytes) -> list[Restriction]:
    """`content` has this site's own signature."""
    return msgspec.msgpack.decode(content, type=list[Restriction])


def list_copy_paths(config: HospitalConfig) -> list[Path]:
    """Return the one in `data/` first. The hospitals of a rehearsal share a data set, so the name has the ID."""
    name = f"{config.federation_key.hex()[:16]}-hospital-{config.hospital_id}.restrictions"
    return [directory / name for directory in (config.data_directory, *list_copy_directories(config))]


def encode_copy(restrictions: tuple[Restriction, ...]) -> bytes:
    return encode_with_checksum(_Copy(FORMAT_VERSION, restrictions), msgspec.json)


def read_copies(paths: Iterable[Path]) -> list[Restriction]:
    """An unreadable copy is skipped, since the bundle and the other copies have the same restrictions."""
    restrictions: list[Restriction] = []
    for path in paths:
        try:
            if (content := read_if_exists(path)) is not None:
                copy = decode_with_checksum(content, _Copy, msgspec.json)
                check_format_version(path, copy.format_version, FORMAT_VERSION)
                restrictions += copy.restrictions
        except (OSError, PadsumError, msgspec.DecodeError) as error:
            logger.error("cannot read the copy of the site's refusals in %s: %s", path, error)
    return restrictions


def restore_restrictions(config: HospitalConfig, consent: Consent) -> Consent:
    """Return the bundle's `consent` with the restrictions that only the site's copies have."""
    return apply_restrictions(consent, read_copies(list_copy_paths(config)))
