"""At a hospital: changes the data sets and the trainers that jobs may use. A running daemon follows within seconds."""

from pathlib import Path
from typing import Any

from padsum.config.nodes import HospitalConfig
from padsum.config.site import SiteSettings
from padsum.datasets.dataset import read_manifest
from padsum.errors import ConfigError
from padsum.operations.site import update_settings


def add_dataset(config: HospitalConfig, name: str, directory: Path) -> None:
    """A name that exists gets the new `directory`."""
    read_manifest(directory)
    update_settings(config, lambda settings: {"datasets": settings.datasets | {name: directory.absolute()}})


def remove_dataset(config: HospitalConfig, name: str) -> None:
    def build_changes(settings: SiteSettings) -> dict[str, Any]:
        if name not in settings.datasets:
            raise ConfigError(f"name={name!r} is not among the data sets of site.toml, {list(settings.datasets)}")
        return {"datasets": {key: path for key, path in settings.datasets.items() if key != name}}

    update_settings(config, build_changes)


def permit_trainer(config: HospitalConfig, trainer: str, *, is_permitted: bool) -> tuple[str, ...]:
    """Return the permitted trainers."""

    def build_changes(settings: SiteSettings) -> dict[str, Any]:
        trainers = settings.get_trainers(config.learning.trainer)
        if not is_permitted and trainer not in trainers:
            raise ConfigError(f"trainer={trainer!r} is not among the permitted trainers, {list(trainers)}")
        return {"trainers": tuple(item for item in trainers if item != trainer) + (trainer,) * is_permitted}

    return update_settings(config, build_changes).get_trainers(config.learning.trainer)
