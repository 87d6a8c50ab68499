"""Sizes, lists and untrusted text in messages for operators."""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

MAX_NAMED_COUNT = 5


def format_bytes(byte_count: float) -> str:
    for unit, size in (("GB", 1e9), ("MB", 1e6), ("KB", 1e3)):
        if byte_count >= size:
            return f"{byte_count / size:.1f} {unit}"
    return f"{byte_count:.0f} B"


def format_missing_extra(error: ModuleNotFoundError, extra: str) -> str:
    return f'needs {error.name}: run `pip install ".[{extra}]"` in the padsum source directory'


def format_names(names: Sequence[object], total_count: int, max_count: int = MAX_NAMED_COUNT) -> str:
    text = ", ".join(map(str, names[:max_count]))
    return text if total_count <= max_count else f"{text} and {total_count - max_count} more"


def format_ids(noun: str, ids: Iterable[int], max_count: int = MAX_NAMED_COUNT) -> str:
    """Return, for example, "hospitals 1, 2 and 7 more"."""
    ordered = sorted(ids)
    return f"{noun}{'s' if len(ordered) > 1 else ''} {format_names(ordered, len(ordered), max_count)}"


def replace_control_characters(text: str) -> str:
    return "".join(character if character.isprintable() else " " for character in text)


def format_wall_time(wall_time: float) -> str:
    return datetime.fromtimestamp(wall_time, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
