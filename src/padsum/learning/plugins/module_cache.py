"""Makes every process of a job import the same source of a plug-in's own modules."""

import os
import sys
import sysconfig
from collections.abc import Mapping
from importlib import machinery
from importlib.machinery import ExtensionFileLoader
from pathlib import Path
from typing import Any, Final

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
