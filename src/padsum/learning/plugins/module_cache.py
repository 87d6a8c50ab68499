"""Removes a plug-in's own modules from `sys.modules`, so that its next import has current code and new globals."""

import importlib.util
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from pathlib import Path
from types import ModuleType
from typing import Final

from padsum.learning.job import MODULE_PREFIX
from padsum.learning.plugins.loading import FLOWER_PREFIX

_KEPT_PACKAGES: Final = sys.stdlib_module_names | {"__main__", "__mp_main__", "padsum"}
_LIBRARY_DIRECTORY_NAMES: Final = ("site-packages", "dist-packages")


def unload_modules(import_path: str) -> dict[str, ModuleType]:
    """Remove and return the plug-in's top-level package and, unless it is installed, the packages beside it."""
    module_name = import_path.rpartition(":")[0].removeprefix(FLOWER_PREFIX).removeprefix(MODULE_PREFIX)
    # Attribute access would make a lazy module import its content.
    specs = {name: getattr(item, "__dict__", {}).get("__spec__") for name, item in sys.modules.copy().items()}
    if module_name.endswith(".py"):
        packages, directories = set(), {Path(module_name).expanduser().resolve().parent}
    else:
        package = module_name.partition(".")[0]
        spec = specs[package] if package in specs else importlib.util.find_spec(package)
        packages, directories = {package}, _get_source_directories(spec)
    packages |= {
        name for name, spec in specs.items() if "." not in name and directories & _get_source_directories(spec)
    }
    # A process can initialize an extension module only once.
    packages -= _KEPT_PACKAGES | {
        name.partition(".")[0] for name, spec in specs.items() if spec and isinstance(spec.loader, ExtensionFileLoader)
    }
    return {name: sys.modules.pop(name) for name in specs if name.partition(".")[0] in packages}


@contextmanager
def isolate_modules(import_path: str) -> Iterator[None]:
    """Hide the caller's own imports of the plug-in's modules during the context."""
    modules = unload_modules(import_path)
    try:
        yield
    finally:
        unload_modules(import_path)
        sys.modules.update(modules)


def _get_source_directories(spec: ModuleSpec | None) -> set[Path]:
    """Return the directories that contain a top-level module or package, except those of installed libraries."""
    if spec is None:
        return set()
    locations = spec.submodule_search_locations or ([spec.origin] if spec.has_location and spec.origin else [])
    directories = {Path(location).parent.resolve() for location in locations}
    return {directory for directory in directories if directory.name not in _LIBRARY_DIRECTORY_NAMES}
