"""Makes every process of a job import the same source of a plug-in's own modules."""

import os
import sys
import sysconfig
from collections.abc import Mapping
from contextlib import suppress
from importlib import machinery
from importlib.machinery import ExtensionFileLoader
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType
from typing import Any, Final

_LIBRARY_DIRECTORY_NAMES: Final = ("site-packages", "dist-packages")
_TARGET_PREFIX: Final = b"\0"  # No path has it. Such a key of `pinned_sources` has the resolved path as its value.
# By path, each source file's content when a process of this job first imported it. Installed modules have no entry.
pinned_sources: Final[dict[bytes, bytes]] = {}


class _UncachedSourceLoader(machinery.SourceFileLoader):
    def path_stats(self, path: str) -> Mapping[str, Any]:
        """Without a file's modification time, the loader neither reads nor writes cached bytecode."""
        if _is_installed(Path(path)):
            return super().path_stats(path)
        raise OSError(f"{path} is not installed")

    def get_data(self, path: str) -> bytes:
        return read_source(Path(path)) if path == self.path else super().get_data(path)


class _PinnedSourceFinder(machinery.FileFinder):
    """Also finds the pinned modules of a directory after they are moved or deleted."""

    def find_spec(self, fullname: str, target: ModuleType | None = None) -> machinery.ModuleSpec | None:
        directory = Path(self.path, name := fullname.rpartition(".")[2])
        for path in directory / "__init__.py", directory.parent / f"{name}.py":
            if os.fsencode(path) in pinned_sources:
                return spec_from_file_location(fullname, path, loader=_UncachedSourceLoader(fullname, str(path)))
        if (spec := super().find_spec(fullname, target)) is None and _has_pinned_sources(directory):
            spec = machinery.ModuleSpec(fullname, None)  # A part of a namespace package.
            spec.submodule_search_locations = [str(directory)]
        return spec


def has_source(path: Path) -> bool:
    return os.fsencode(path) in pinned_sources or path.is_file()


def read_source(path: Path) -> bytes:
    """Return the content that this job has first read."""
    if _is_installed(path) or not _is_pinning_enabled():
        return path.read_bytes()
    if (source := pinned_sources.get(key := os.fsencode(path))) is None:
        return pinned_sources.setdefault(key, path.read_bytes())
    with suppress(OSError):
        if path.read_bytes() != source:
            print(f"{path} has changed; the edit applies from the next job or restart", file=sys.stderr)
    return source


def find_project_file(source_path: Path) -> Path | None:
    """Return the nearest `pyproject.toml` above `source_path`, and pin it."""
    paths = (directory / "pyproject.toml" for directory in source_path.parents)
    if path := next(filter(has_source, paths), None):
        with suppress(OSError):  # Only a ClientApp needs its content.
            read_source(path)
    return path


def resolve_source(path: Path) -> Path:
    """Return the target that the symbolic links in `path` had when this job first read it."""
    if not _is_pinning_enabled():
        return path.resolve()
    return Path(os.fsdecode(pinned_sources.setdefault(_TARGET_PREFIX + os.fsencode(path), os.fsencode(path.resolve()))))


def _is_pinning_enabled() -> bool:
    """A simulation loads plug-ins in the caller's process, which outlives its jobs."""
    return _create_finder in sys.path_hooks


def _has_pinned_sources(directory: Path) -> bool:
    prefix = os.fsencode(directory) + b"/"
    return any(key.startswith(prefix) for key in tuple(pinned_sources))


def _is_installed(path: Path) -> bool:
    is_library = any(name in path.parts for name in _LIBRARY_DIRECTORY_NAMES)
    return is_library or path.is_relative_to(sysconfig.get_path("stdlib"))


def _create_finder(directory: str) -> _PinnedSourceFinder:
    if not (Path(directory).is_dir() or _has_pinned_sources(Path(directory).absolute())):
        raise ImportError("only directories are supported", path=directory)
    return _PinnedSourceFinder(
        directory,
        (ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
        (_UncachedSourceLoader, machinery.SOURCE_SUFFIXES),
        (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
    )


def disable_bytecode_cache() -> None:
    """Compile all but installed modules from source. The cache misses an edit of the same size within a second."""
    sys.path_hooks.insert(0, _create_finder)
    sys.path_importer_cache.clear()
