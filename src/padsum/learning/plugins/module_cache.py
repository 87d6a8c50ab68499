"""Makes the next import of a plug-in's own modules give the job's code and new globals."""

import importlib.util
import os
import sys
import sysconfig
from collections.abc import Mapping
from importlib import machinery
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from pathlib import Path
from typing import Any, Final

from padsum.learning.plugins.loading import get_module_name

_KEPT_PACKAGES: Final = sys.stdlib_module_names | {"__main__", "__mp_main__", "padsum"}
_LIBRARY_DIRECTORY_NAMES: Final = ("site-packages", "dist-packages")
# By path, each source file's content when a process of this job first imported it. Installed modules have no entry.
pinned_sources: Final[dict[bytes, bytes]] = {}


class _UncachedSourceLoader(machinery.SourceFileLoader):
    def path_stats(self, path: str) -> Mapping[str, Any]:
        """Without a file's modification time, the loader neither reads nor writes cached bytecode."""
        if _is_installed(Path(path)):
            return super().path_stats(path)
        raise OSError(f"{path} is not installed")

    def get_data(self, path: str) -> bytes:
        content = super().get_data(path)
        if path != self.path or _is_installed(Path(path)):
            return content
        if (source := pinned_sources.setdefault(os.fsencode(path), content)) != content:
            print(f"{path} has changed; the edit applies from the next job or restart", file=sys.stderr)
        return source


def _is_installed(path: Path) -> bool:
    is_library = any(name in path.parts for name in _LIBRARY_DIRECTORY_NAMES)
    return is_library or path.is_relative_to(sysconfig.get_path("stdlib"))


def disable_bytecode_cache() -> None:
    """Compile all but installed modules from source. The cache misses an edit of the same size within a second."""
    hook = machinery.FileFinder.path_hook(
        (ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
        (_UncachedSourceLoader, machinery.SOURCE_SUFFIXES),
        (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
    )
    sys.path_hooks.insert(0, hook)
    sys.path_importer_cache.clear()


def unload_modules(import_path: str) -> None:
    """Remove the plug-in's top-level package and, unless it is installed, the packages beside it."""
    module_name = get_module_name(import_path)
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
    for name in specs:
        if name.partition(".")[0] in packages:
            del sys.modules[name]


def _get_source_directories(spec: ModuleSpec | None) -> set[Path]:
    """Return the directories that contain a top-level module or package, except those of installed libraries."""
    if spec is None:
        return set()
    locations = spec.submodule_search_locations or ([spec.origin] if spec.has_location and spec.origin else [])
    directories = {Path(location).parent.resolve() for location in locations}
    return {directory for directory in directories if directory.name not in _LIBRARY_DIRECTORY_NAMES}
