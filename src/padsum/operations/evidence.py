"""Authenticates an auditor's evidence, a backup and the nodes' exports, and passes it to the history checker."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from cryptography import x509

from padsum.audit.findings import Findings, Verification
from padsum.audit.history import LogFile, Node, NodeLog, get_file_index
from padsum.audit.production import Backup, verify_production
from padsum.coordinator.log_reader import iterate_entries
from padsum.errors import ConfigError, PadsumError
from padsum.formatting import format_ids, format_wall_time
from padsum.operations.adoption import compute_fingerprint, compute_record_fingerprint
from padsum.operations.backup_files import MANIFEST_FILE_NAME, BackupError, BackupLog
from padsum.operations.record_export import ArchivedFile, Export, open_export
from padsum.protocol.authorities import list_since_root
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Entry, RosterChanged, RoundSaved, verify_entry
from padsum.protocol.roster import Roster, SignedRoster, is_signed_by
from padsum.protocol.signing import verify_signature
from padsum.storage import path_exists

MAX_NAMED_COUNT = 20


@dataclass(frozen=True)
class _LogSummary:
    """`rosters` are verified, and in the order of the log."""

    rosters: list[Roster]
    last_entry: Entry
    first_round_id: int


def is_backup(path: Path) -> bool:
    return path.is_dir() and path_exists(path / MANIFEST_FILE_NAME)


def verify_evidence(
    paths: Sequence[Path], min_wall_time: float = 0.0, expected_fingerprint: str | None = None
) -> Verification:
    """`paths` are one backup, and exports or directories of them. Raise PadsumError if any is not authentic."""
    backup_paths = set(map(Path.resolve, filter(is_backup, paths)))
    if len(backup_paths) != 1:
        raise ConfigError(f"the arguments include {len(backup_paths)} backups; exports are checked against exactly one")
    backup, findings = BackupLog(backup_paths.pop()), Findings()
    summary = asyncio.run(_summarize_log(backup, min_wall_time))
    with ExitStack() as stack:
        exports = [stack.enter_context(open_export(path)) for path in _list_export_paths(paths)]
        for export in exports:
            _verify_export(export, backup, summary.rosters)
        _check_fingerprint(backup, summary.rosters[-1], exports, expected_fingerprint, findings)
        _describe_evidence(backup, summary, exports, min_wall_time, findings)
        replica_count = len(summary.rosters[0].coordinators)
        read_segment = partial(_read_corrected_segment, backup)
        audited = Backup(backup.directory, backup.state.index, summary.first_round_id, replica_count, read_segment)
        return verify_production(audited, _merge_exports(exports, findings), findings)


def _read_corrected_segment(backup: BackupLog, path: Path) -> bytes:
    """Return the frames that `_summarize_log` has authenticated. A file that is no segment of the log has none."""
    first_index = int(path.stem) if path.stem.isdecimal() else 0
    if path != backup.segments.get_path(first_index) or not 0 < first_index <= backup.state.index:
        return b""
    return backup.segments.read_corrected_content(first_index)


def _list_export_paths(paths: Sequence[Path]) -> list[Path]:
    found = []
    for path in (path for path in paths if not is_backup(path)):
        if not path_exists(path):
            raise ConfigError(f"{path} does not exist")
        # macOS puts a file "._NAME" beside each file that it archives.
        members = sorted(path.rglob("[!.]*.[zZ][iI][pP]")) if path.is_dir() else [path]
        if not members:
            raise ConfigError(f"{path} holds no *.zip from `padsum export-record`")
        found += members
    return list({path.resolve(): path for path in found}.values())


async def _summarize_log(backup: BackupLog, min_wall_time: float) -> _LogSummary:
    """The last entry's signature covers all entries, through the hash chain."""
    signed_rosters: list[SignedRoster] = []
    last_entry, first_round_id = None, None if min_wall_time else 0
    async for entry in iterate_entries(backup, 1, backup.state.index):
        if entry.previous_hash != (last_entry.entry_hash if last_entry else b""):
            raise BackupError(f"the hash chain of {backup.directory} breaks at entry index={entry.index}")
        if isinstance(body := (last_entry := entry).body, RosterChanged):
            signed_rosters.append(body.signed_roster)
        elif isinstance(body, RoundSaved) and entry.wall_time >= min_wall_time:
            first_round_id = body.round_id if first_round_id is None else min(first_round_id, body.round_id)
    if last_entry is None or last_entry.entry_hash != backup.state.entry_hash or not signed_rosters:
        raise BackupError(f"{backup.directory} is incomplete: run `padsum backup` again")
    if first_round_id is None:
        raise ConfigError(f"{backup.directory} has no round since {format_wall_time(min_wall_time)}")
    rosters = _verify_rosters(backup, signed_rosters)
    for roster in reversed(rosters):
        with suppress(ProtocolError):
            verify_entry(last_entry, roster)
            return _LogSummary(rosters, last_entry, first_round_id)
    raise BackupError(f"no coordinator has signed the last entry of {backup.directory}")


def _verify_rosters(backup: BackupLog, signed_rosters: list[SignedRoster]) -> list[Roster]:
    """The last roster names the authorities, and the fingerprint vouches for that. Omit those of a thief's own."""
    succession, federation_key = signed_rosters[-1].roster.authorities, backup.state.authority_public_key
    keys = [record.public_key for record in succession] or [federation_key]
    root_key = list_since_root(succession)[0].public_key if succession else federation_key
    if keys[0] != federation_key or not is_signed_by(signed_rosters[-1], root_key):
        raise BackupError(f"the last roster in {backup.directory} is not signed by its federation's authority")
    return [
        signed.roster
        for signed in signed_rosters
        if (known := signed.roster.authorities) == succession[: len(known)]
        and is_signed_by(signed, keys[max(len(known) - 1, 0)])
    ]


def _verify_export(export: Export, backup: BackupLog, rosters: list[Roster]) -> None:
    """Only a member's last key counts, because an earlier one is revoked."""
    name = export.manifest.node_name
    if export.manifest.federation_key != backup.state.authority_public_key:
        raise ConfigError(f"{export.path} is from another federation than {backup.directory}")
    role, node_id = _parse_name(name)
    members = (item for roster in reversed(rosters) for item in getattr(roster, f"{role}s"))
    if (member := next((item for item in members if item.member_id == node_id), None)) is None:
        raise ConfigError(f"{export.path} is from {name}, which the backup's rosters do not list: make a later backup")
    try:
        verify_signature(member.public_key, "record", export.content, export.signature, name)
    except (ProtocolError, ValueError):
        raise PadsumError(
            f"{export.path} is not signed by the key that the backup lists for {name}; after a key replacement, "
            "both the export and the backup must be made again"
        ) from None


def _parse_name(node_name: str) -> Node:
    role, _, number = node_name.partition("-")
    return Node(role, int(number))


def _check_fingerprint(
    backup: BackupLog, roster: Roster, exports: list[Export], expected_fingerprint: str | None, findings: Findings
) -> None:
    """All else follows from the authority's key, which the evidence itself cannot vouch for."""
    fingerprints = set(map(compute_record_fingerprint, roster.authorities[-1:]))
    for export in () if fingerprints else exports:
        with suppress(ValueError):
            certificate = x509.load_der_x509_certificate(export.manifest.authority_certificate)
            fingerprints.add(compute_fingerprint(backup.state.authority_public_key, certificate))
    found = " or ".join(sorted(fingerprints)) or "unknown without an export"
    if expected_fingerprint is None:
        findings.add_note(f"the authority's fingerprint is {found}, and was not compared: pass --fingerprint")
    elif expected_fingerprint.strip().lower() in fingerprints:
        findings.add_note("the authority has the expected fingerprint")
    else:
        raise PadsumError(f"the authority of {backup.directory} is {found}; expected {expected_fingerprint}")


def _describe_evidence(
    backup: BackupLog, summary: _LogSummary, exports: list[Export], min_wall_time: float, findings: Findings
) -> None:
    roster, end_time = summary.rosters[-1], summary.last_entry.wall_time
    findings.add_note(
        f"a backup of {roster.federation_name!r} with {backup.state.index:,} chained entries, until "
        f"{format_wall_time(end_time)}" + (f", checked from round_id={summary.first_round_id}" if min_wall_time else "")
    )
    export_times: dict[Node, float] = {}
    for export in sorted(exports, key=lambda item: item.manifest.wall_time):
        export_times[_parse_name(export.manifest.node_name)] = export.manifest.wall_time
    for role, members in (("hospital", roster.hospitals), ("coordinator", roster.coordinators)):
        times = {node.node_id: time for node, time in export_times.items() if node.role == role}
        member_ids = {member.member_id for member in members}
        for template, node_ids in (
            ("signed records of {}", times.keys() & member_ids),
            ("records of the removed {}, whose last key may have been stolen", times.keys() - member_ids),
            ("the records of {} end before the backup", {key for key, time in times.items() if time < end_time}),
            ("no record of {}", member_ids - times.keys()),
        ):
            if node_ids:
                findings.add_note(template.format(format_ids(role, node_ids, MAX_NAMED_COUNT)))


def _merge_exports(exports: list[Export], findings: Findings) -> list[NodeLog]:
    """Join each node's exports. A file that is in several must only have grown."""
    files: defaultdict[Node, dict[int, ArchivedFile]] = defaultdict(dict)
    paths = {}
    for export in sorted(exports, key=lambda item: item.manifest.wall_time):
        paths[node := _parse_name(export.manifest.node_name)] = export.path
        for file in export.files:
            earlier = files[node].setdefault(index := get_file_index(file), file)
            if earlier.listed == file.listed:
                continue
            if file.read_bytes().startswith(earlier.read_bytes()):
                files[node][index] = file
            else:
                findings.add_alteration(f"{file} does not continue the earlier {earlier}")
    return [
        NodeLog(node, paths[node], list[LogFile](file for _, file in sorted(by_index.items())))
        for node, by_index in files.items()
    ]
