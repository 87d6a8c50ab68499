"""Version 1 of a site's decisions: consent.json and, from 0.4.0 on, its checksummed copy in decisions.json."""

from pathlib import Path
from typing import Any

import msgspec

from padsum.errors import ConfigError

CONSENT_FILE_NAME = "consent.json"


class _JobDecision(msgspec.Struct):
    job_id: str
    approval_code: str
    is_approved: bool
    wall_time: float
    job: dict[str, Any]


class _Consent(msgspec.Struct, forbid_unknown_fields=True):
    format_version: int = 1
    state: str = "active"
    decisions: list[_JobDecision] = []
    has_unaccepted_limits: bool = False

    def list_effects(self) -> list[object]:
        """The copy of a job's settings may have fields that the original lacks, so they are not compared."""
        decisions = ((item.job_id, item.approval_code, item.is_approved) for item in self.decisions)
        return [self.state, self.has_unaccepted_limits, *decisions]


class _Copy(msgspec.Struct):
    consent: _Consent
    requires_approval: bool = False
    # The views and label map of each decided job that has any, by approval code.
    selections: dict[str, dict[str, Any]] = {}


def upgrade_decisions(bundle_directory: Path, copy_fields: dict[str, Any] | None) -> dict[str, Any] | None:
    """Return the fields of the current decisions.json, or None if the bundle has neither file."""
    copy = None if copy_fields is None else msgspec.convert(copy_fields, _Copy)
    try:
        consent = msgspec.json.decode((path := bundle_directory / CONSENT_FILE_NAME).read_bytes(), type=_Consent)
    except FileNotFoundError:
        if copy is None:
            return None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigError(f"{path} is damaged: {error}") from None
    else:
        copy = copy or _Copy(consent)
        if consent.list_effects() != copy.consent.list_effects():
            raise ConfigError(f"{path} differs from its checksummed copy decisions.json; delete the outdated one")
    for decision in copy.consent.decisions:
        decision.job |= {key: value for key, value in copy.selections.get(decision.approval_code, {}).items() if value}
    fields = msgspec.to_builtins(copy.consent)
    del fields["format_version"]
    return {"consent": fields, "requires_approval": copy.requires_approval}
