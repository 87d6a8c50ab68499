"""At a hospital: changes the data sets and the trainers that jobs may use. A running daemon follows within seconds."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from padsum.config.nodes import HospitalConfig
from padsum.config.site import SiteSettings, read_site_settings
from padsum.datasets.dataset import read_manifest
from padsum.errors import ConfigError
from padsum.operations.site import write_settings
from padsum.operations.transaction import open_transaction


def add_dataset(config: HospitalConfig, name: str, directory: Path) -> None:
    """A name that exists gets the new `directory`."""
    read_manifest(directory)
    _update_settings(config, lambda settings: {"datasets": settings.datasets | {name: directory.absolute()}})


def remove_dataset(config: HospitalConfig, name: str) -> None:
    def build_changes(settings: SiteSettings) -> dict[str, Any]:
        if name not in settings.datasets:
            raise ConfigError(f"name={name!r} is not among the data sets of site.toml, {list(settings.datasets)}")
        return {"datasets": {key: path for key, path in settings.datasets.items() if key != name}}

    _update_settings(config, build_changes)


def permit_trainer(config: HospitalConfig, trainer: str, *, is_permitted: bool) -> tuple[str, ...]:
    """Return the permitted trainers."""

    def build_changes(settings: SiteSettings) -> dict[str, Any]:
        trainers = settings.get_trainers(config.learning.trainer)
        if not is_permitted and trainer not in trainers:
            raise ConfigError(f"trainer={trainer!r} is not among the permitted trainers, {list(trainers)}")
        return {"trainers": tuple(item for item in trainers if item != trainer) + (trainer,) * is_permitted}

    return tuple(_update_settings(config, build_changes)["trainers"])


def _update_settings(config: HospitalConfig, build_changes: Callable[[SiteSettings], dict[str, Any]]) -> dict[str, Any]:
    with open_transaction(config.bundle_directory) as transaction:
        changes = build_changes(read_site_settings(config.bundle_directory))
        write_settings(transaction, config.bundle_directory, changes)
    return changes
