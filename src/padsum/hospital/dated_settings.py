"""Dates the settings of site.toml that restrict a site, so that `hospital.restrictions` copies them like refusals.

Each data set, each trainer, `require_approval` and each value of `min_cohort_size` is a subject in `Consent.decisions`.
"""

import hashlib
from collections.abc import Collection
from typing import Final

from msgspec.structs import replace

from padsum.config.site import Consent, JobDecision, SiteSettings

SETTING_PREFIX: Final = "setting "
DATED_KEYS: Final = frozenset(("require_approval", "min_cohort_size", "datasets", "trainers"))
_APPROVAL_SUBJECT: Final = f"{SETTING_PREFIX}require_approval"
_COHORT_PREFIX: Final = f"{SETTING_PREFIX}min_cohort_size="
_DATASET_PREFIX: Final = f"{SETTING_PREFIX}dataset="
_TRAINER_PREFIX: Final = f"{SETTING_PREFIX}trainer="
# The `approval_code` of a data set or trainer that the settings lack only because site.toml was lost.
_LOST_CODE: Final = "lost"


def date_settings(
    consent: Consent, settings: SiteSettings, default_trainer: str, restriction_time: float, permission_time: float
) -> Consent:
    """Add a decision for each subject on which `settings` differ from its last one."""
    last_decisions = {item.job_id: item for item in consent.decisions if item.job_id.startswith(SETTING_PREFIX)}
    last_approvals = {_build_subject(_TRAINER_PREFIX, default_trainer): True}
    last_approvals |= {key: item.is_approved for key, item in last_decisions.items()}
    # Their absence is no removal, and their return is a new permission.
    lost_subjects = {key for key, item in last_decisions.items() if item.approval_code == _LOST_CODE}
    last_approvals = {key: value for key, value in last_approvals.items() if key not in lost_subjects}
    approvals = {subject: not subject.startswith((_DATASET_PREFIX, _TRAINER_PREFIX)) for subject in last_approvals}
    approvals |= {_build_subject(_DATASET_PREFIX, name): True for name in settings.datasets}
    approvals |= {_build_subject(_TRAINER_PREFIX, name): True for name in settings.get_trainers(default_trainer)}
    if settings.require_approval:
        approvals[_APPROVAL_SUBJECT] = False
    if settings.min_cohort_size:
        approvals[f"{_COHORT_PREFIX}{settings.min_cohort_size}"] = False
    changes = (
        JobDecision(subject, "", is_approved, permission_time if is_approved else restriction_time, {})
        for subject, is_approved in approvals.items()
        if is_approved != last_approvals.get(subject)
    )
    return replace(consent, decisions=(*consent.decisions, *changes))


def mark_lost_settings(consent: Consent, settings: SiteSettings, default_trainer: str) -> Consent:
    """Keep the permitted data sets and trainers that `settings` lack, after a loss of site.toml, from being removed."""
    changes = date_settings(consent, settings, default_trainer, 0.0, 0.0).decisions[len(consent.decisions) :]
    marks = (
        replace(item, approval_code=_LOST_CODE, is_approved=True)
        for item in changes
        if not item.is_approved and item.job_id.startswith((_DATASET_PREFIX, _TRAINER_PREFIX))
    )
    return replace(consent, decisions=(*consent.decisions, *marks))


def restrict_settings(settings: SiteSettings, default_trainer: str, subjects: Collection[str]) -> SiteSettings:
    """Return `settings` with a restriction on each of `subjects`. Those that name no setting are ignored."""
    sizes = [int(item.removeprefix(_COHORT_PREFIX)) for item in subjects if item.startswith(_COHORT_PREFIX)]
    trainers = settings.get_trainers(default_trainer)
    kept_trainers = tuple(name for name in trainers if _build_subject(_TRAINER_PREFIX, name) not in subjects)
    return replace(
        settings,
        require_approval=settings.require_approval or _APPROVAL_SUBJECT in subjects,
        min_cohort_size=max([settings.min_cohort_size, *sizes]),
        trainers=settings.trainers if kept_trainers == trainers else kept_trainers,
        datasets={
            name: directory
            for name, directory in settings.datasets.items()
            if _build_subject(_DATASET_PREFIX, name) not in subjects
        },
    )


def _build_subject(prefix: str, name: str) -> str:
    """The coordinators can read the log's copy, and a trainer's `name` may contain a local path."""
    return prefix + hashlib.sha256(name.encode()).hexdigest()[:16]
