"""Moves a machine's share of a run to the machine that checks it, as a tar.gz file in parts of limited size."""

import gzip
import re
import shutil
import tarfile
import tempfile
import zlib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from padsum.bench.layout import RunLayout, parse_role
from padsum.bench.shims import get_true_wall_time
from padsum.errors import ConfigError, PadsumError
from padsum.launcher.cluster import LOG_DIRECTORY_NAME
from padsum.replication.store import REPLICA_DIRECTORY_NAME

_PART_NAME_PATTERN = re.compile(r"(padsum-\d+-[a-z0-9-]+\.tar\.gz)\.\d{4}")


def pack_run(layout: RunLayout, output_directory: Path, part_bytes: int) -> list[Path]:
    """Pack the history, samples, logs and replica files of this machine's nodes. No credentials are included."""
    node_names = sorted(path.stem for path in layout.control_directory.glob("*.json"))
    if not node_names:
        raise ConfigError(f"no node of {layout.directory} has run on this machine")
    directories = [layout.history_directory, layout.samples_directory, layout.cluster_directory / LOG_DIRECTORY_NAME]
    for name in node_names:
        if parse_role(name) == "coordinator":
            directories.append(layout.get_data_directory(name) / REPLICA_DIRECTORY_NAME)
    output_directory.mkdir(parents=True, exist_ok=True)
    archive_name = f"padsum-{int(get_true_wall_time() * 1000)}-{node_names[0]}.tar.gz"
    part_paths: list[Path] = []
    with tempfile.TemporaryFile(dir=layout.directory) as file:
        with tarfile.open(fileobj=file, mode="w:gz", compresslevel=3) as archive:
            for directory in directories:
                _add_directory(archive, directory, layout.directory)
        file.seek(0)
        while content := file.read(part_bytes):
            part_paths.append(output_directory / f"{archive_name}.{len(part_paths):04d}")
            part_paths[-1].write_bytes(content)
    return part_paths


def _add_directory(archive: tarfile.TarFile, directory: Path, root: Path) -> None:
    # A replica writes a blob before the log entry that names it. The reverse order (log/, then blobs/) therefore gives
    # a consistent copy of a running replica.
    for path in sorted(directory.iterdir(), reverse=True) if directory.is_dir() else ():
        if path.is_dir():
            _add_directory(archive, path, root)
        else:
            try:
                archive.add(path, str(path.relative_to(root)))
            except FileNotFoundError:
                continue  # A running node has removed a temporary file.


def merge_archives(layout: RunLayout, sources: Iterable[Path]) -> int:
    """Unpack the archives whose parts are `sources` or lie under them, oldest first. Return their count."""
    parts_by_archive: dict[str, dict[str, Path]] = defaultdict(dict)
    for source in sources:
        matches = [
            (match[1], path)
            for path in ([source] if source.is_file() else source.rglob("*"))
            if (match := _PART_NAME_PATTERN.fullmatch(path.name))
        ]
        if not matches:
            raise ConfigError(f"{source} holds no output of `padsum bench-machines pack`")
        for archive_name, path in matches:
            parts_by_archive[archive_name][path.name] = path
    for archive_name, parts in sorted(parts_by_archive.items()):
        with tempfile.TemporaryFile(dir=layout.directory) as file:
            for _, path in sorted(parts.items()):
                file.write(path.read_bytes())
            file.seek(0)
            try:
                with gzip.GzipFile(fileobj=file, mode="rb") as stream:
                    while stream.read(1 << 20):  # Checks the length and the CRC before anything is replaced.
                        pass
                file.seek(0)
                with tarfile.open(fileobj=file, mode="r:gz") as archive:
                    _extract_archive(archive, layout)
            except (EOFError, zlib.error, gzip.BadGzipFile, tarfile.TarError) as error:
                raise PadsumError(f"{archive_name} is damaged or lacks a part ({len(parts)} found): {error}") from None
    return len(parts_by_archive)


def _extract_archive(archive: tarfile.TarFile, layout: RunLayout) -> None:
    """Histories accumulate, but a replica's files are one state, which a later archive replaces as a whole."""
    replaced_names = set()
    for member in archive:
        path = Path(member.name)
        if not member.isfile() or path.is_absolute() or ".." in path.parts:
            raise tarfile.TarError(f"member {member.name!r} is not a file inside the run directory")
        if path.parts[2:4] == ("data", REPLICA_DIRECTORY_NAME) and path.parts[1] not in replaced_names:
            replaced_names.add(path.parts[1])
            shutil.rmtree(layout.get_data_directory(path.parts[1]) / REPLICA_DIRECTORY_NAME, ignore_errors=True)
        (layout.directory / path).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        source = archive.extractfile(member)
        assert source is not None
        with source, (layout.directory / path).open("wb") as target:
            shutil.copyfileobj(source, target)
