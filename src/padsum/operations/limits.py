"""A site's privacy limits: the settings of node.toml that nothing from outside may weaken.

`accepted-limits-RANDOM.json` records what the site has accepted. Files that are copied over the bundle cannot replace
it, because nobody else knows its name. The first start converts the `limits.toml` of a release up to 0.3.0.
"""

import logging
import operator
import secrets
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from padsum.config.nodes import HospitalConfig
from padsum.config.site import read_consent
from padsum.config.toml import Table, build_table, convert_table, flatten_table, format_value, read_table
from padsum.errors import ConfigError, PadsumError, check_format_version
from padsum.hospital.state import STATE_FILE_NAME
from padsum.learning.job import BUILTIN_TRAINER, PrivacySettings
from padsum.learning.settings import LearningSettings
from padsum.masking.policy import Policy, create_policy
from padsum.operations.site import pin_decisions, write_consent
from padsum.operations.transaction import Transaction, open_transaction
from padsum.storage import decode_with_checksum, encode_with_checksum, list_directory, path_exists

LIMITS_FILE_NAME = "limits.toml"
ACCEPTED_FILE_PATTERN = "accepted-limits-*.json"
LIMITS_VERSION = 1

# Takes the new value and the accepted one. Any change of a key that is not listed counts as weaker.
_WEAKER_TESTS: dict[str, Any] = {
    "learning.data": lambda *_: False,
    "learning.device": lambda *_: False,
    "learning.trainer_timeout_s": lambda *_: False,
    "learning.min_training_s": lambda new, accepted: (new or 0) < (accepted or 0),
    "learning.trainer": lambda new, accepted: new not in (accepted, BUILTIN_TRAINER),
    "learning.lifetime_epsilon": operator.gt,
    "learning.former_hospital_ids": lambda new, accepted: not set(new or ()) >= set(accepted or ()),
    "policy.collusion_threshold": operator.lt,
    "policy.min_participants": operator.lt,
}

logger = logging.getLogger(__name__)


class Limits(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Without `policy`, the limit is the default policy for the hospitals of the bundle's roster."""

    version: int = LIMITS_VERSION
    learning: LearningSettings = field(default_factory=LearningSettings)
    policy: Policy | None = None


def get_limits(config: HospitalConfig) -> Limits:
    return Limits(learning=replace(config.learning, data=None), policy=config.policy)


def read_accepted_limits(bundle_directory: Path) -> Limits | None:
    paths, toml_path = _list_accepted_paths(bundle_directory), bundle_directory / LIMITS_FILE_NAME
    if not paths:
        return _convert_limits(read_table(toml_path), toml_path) if path_exists(toml_path) else None
    try:
        tables = [decode_with_checksum(path.read_bytes(), dict, msgspec.json) for path in paths]
    except msgspec.DecodeError:
        tables = []
    if not tables or any(table != tables[0] for table in tables):
        raise ConfigError(
            f"the accepted limits in {', '.join(map(str, paths))} are damaged or disagree; "
            f"review node.toml with `padsum limits {bundle_directory}`, and repeat that with --accept"
        )
    return _convert_limits(tables[0], paths[0])


def write_limits(transaction: Transaction, bundle_directory: Path, limits: Limits) -> None:
    new_path = bundle_directory / ACCEPTED_FILE_PATTERN.replace("*", secrets.token_hex(8))
    for path in _list_accepted_paths(bundle_directory) or [new_path]:
        transaction.write_file(path, encode_with_checksum(build_table(limits), msgspec.json))


def _list_accepted_paths(bundle_directory: Path) -> list[Path]:
    return list_directory(bundle_directory, ACCEPTED_FILE_PATTERN)


def _convert_limits(table: Table, path: Path) -> Limits:
    check_format_version(path, table.get("version"), LIMITS_VERSION, ConfigError)
    return convert_table(table, Limits, path)


def accept_limits(config: HospitalConfig, *, is_confirmed: bool = True) -> None:
    with open_transaction(config.bundle_directory) as transaction:
        write_limits(transaction, config.bundle_directory, get_limits(config))
        if read_consent(config.bundle_directory).has_unaccepted_limits == is_confirmed:
            write_consent(
                transaction, config.bundle_directory, lambda old: replace(old, has_unaccepted_limits=not is_confirmed)
            )


def list_limits(limits: Limits) -> Table:
    """Return the values by their dotted key in node.toml."""
    return flatten_table(build_table({"learning": limits.learning, "policy": limits.policy}))


def list_weaker_limits(config: HospitalConfig, reference: Limits) -> list[str]:
    """Describe each setting of `config` that protects less than `reference`."""
    policy = reference.policy or _get_default_policy(config)
    old, new = list_limits(replace(reference, policy=policy)), list_limits(get_limits(config))
    return [
        f"{key} = {format_value(new.get(key))} instead of {format_value(old.get(key))}"
        for key in new | old
        if _is_weaker(key, new.get(key), old.get(key), reference.learning.privacy)
    ]


def _is_weaker(key: str, new_value: object, old_value: object, privacy: PrivacySettings) -> bool:
    table_name, _, name = key.rpartition(".")
    if table_name == "learning.privacy":
        return replace(privacy, **{name: new_value}).find_weaker_key(privacy) is not None
    return bool(_WEAKER_TESTS.get(key, operator.ne)(new_value, old_value))


def pin_limits(config: HospitalConfig) -> None:
    """At the first start of a bundle without accepted limits, record its values. Call `check_limits` first.

    An upgraded site whose values are weaker than the defaults takes part only in jobs that it approves.
    """
    directory = config.bundle_directory
    if (accepted := read_accepted_limits(directory)) is None:
        accept_limits(config, is_confirmed=not list_weaker_limits(config, Limits()))
        return
    # On a full disk, the site starts with the earlier release's files.
    try:
        if not _list_accepted_paths(directory):
            with open_transaction(directory) as transaction:
                write_limits(transaction, directory, accepted)
        (directory / LIMITS_FILE_NAME).unlink(missing_ok=True)
        pin_decisions(config)
    except (OSError, PadsumError) as error:
        logger.warning("cannot store the checksummed copies of the site's limits and decisions: %s", error)


def check_limits(config: HospitalConfig) -> str | None:
    """Raise ConfigError if node.toml is weaker than the site has accepted. Return any shortfall from the defaults.

    A bundle without accepted limits is held to the defaults, unless a release without limits.toml has already run it.
    """
    accepted = read_accepted_limits(config.bundle_directory)
    is_upgrade = accepted is None and path_exists(config.data_directory / STATE_FILE_NAME)
    if not is_upgrade and (weaker := list_weaker_limits(config, accepted or Limits())):
        raise ConfigError(
            f"node.toml protects less than this site has accepted: {', '.join(weaker)}; "
            f"if that is intended, run `padsum limits {config.bundle_directory} --accept`"
        )
    weaker = list_weaker_limits(config, Limits())
    return f"node.toml protects less than the defaults: {', '.join(weaker)}" if weaker else None


def _get_default_policy(config: HospitalConfig) -> Policy:
    try:
        return create_policy(len(config.roster.hospitals), None, None)
    except ConfigError:
        # The roster is too small for the default, so no stronger policy could run.
        return config.policy
