"""The file of `--label-map`, which translates a site's findings or columns into the labels of a study."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final

from padsum.datasets.dataset import DataError
from padsum.datasets.label_table import find_table
from padsum.datasets.names import get_name_key, normalize_name, record_spelling

_SOURCE_COLUMNS: Final = ("source", "finding", "column", "from")
_LABEL_COLUMNS: Final = ("label", "target", "to")
_NOT_ASSESSED_KEYS: Final = frozenset({"notassessed", "unassessed", "missing"})


@dataclass(frozen=True)
class LabelMap:
    """A source may have several labels, or none. A name that is no source is its own label."""

    labels_by_source: dict[str, tuple[str, ...]] = field(default_factory=dict)
    # The keys of the labels that a source does not rule out. One of _NOT_ASSESSED_KEYS stands for all labels.
    unassessed_keys_by_source: dict[str, set[str]] = field(default_factory=dict)
    readers_by_source: dict[str, str] = field(default_factory=dict)
    sources_by_key: dict[str, str] = field(default_factory=dict)
    # Of the sources and labels; see `record_spelling`.
    spellings: dict[str, str] = field(default_factory=dict)

    def find_source(self, name: str) -> str | None:
        return self.sources_by_key.get(get_name_key(name))

    def get_labels(self, name: str) -> tuple[str, ...]:
        return self.labels_by_source[source] if (source := self.find_source(name)) else (name,)

    def get_reader(self, name: str) -> str:
        return self.readers_by_source[source] if (source := self.find_source(name)) else ""

    def find_unassessed(self, name: str, labels: Sequence[str]) -> list[int]:
        """Return the indices of the `labels` that are missing, instead of negative, for an image with `name`."""
        if not (keys := self.unassessed_keys_by_source.get(self.find_source(name) or "")):
            return []
        return [index for index, label in enumerate(labels) if self.means_unread(name) or get_name_key(label) in keys]

    def means_unread(self, name: str) -> bool:
        """Return whether an image with `name` is negative for no label."""
        return not _NOT_ASSESSED_KEYS.isdisjoint(self.unassessed_keys_by_source.get(self.find_source(name) or "", ()))

    def list_unassessed_keys(self) -> set[str]:
        return set[str]().union(*self.unassessed_keys_by_source.values()) - _NOT_ASSESSED_KEYS

    def list_labels(self) -> set[str]:
        return {label for labels in self.labels_by_source.values() for label in labels}


def read_label_map(path: Path | None) -> LabelMap:
    label_map = LabelMap()
    if path is None:
        return label_map
    table = find_table(path, _SOURCE_COLUMNS)
    if table is None or (label_index := table.find_column(_LABEL_COLUMNS)) is None:
        raise DataError(f"{path} has no header row with the columns source and label")
    reader_index = table.find_column(["reader"])
    is_ignored_by_source: dict[str, bool] = {}
    for line_number, cells in table.iterate_rows():
        name, label = normalize_name(cells[table.key_index]), normalize_name(cells[label_index])
        reader = "" if reader_index is None else normalize_name(cells[reader_index])
        if not name:
            raise table.create_error(line_number, "the source is empty")
        if set("|;,") & set(cells[label_index]) or set("|;") & set(cells[table.key_index]):
            raise table.create_error(line_number, "a cell holds several names; use one row per source and label")
        try:
            for index in (table.key_index, label_index):
                record_spelling(label_map.spellings, cells[index])
        except ValueError as error:
            raise table.create_error(line_number, str(error)) from None
        source = label_map.sources_by_key.setdefault(get_name_key(name), name)
        labels = label_map.labels_by_source.setdefault(source, ())
        was_ignored = is_ignored_by_source.setdefault(source, not label)
        if was_ignored == bool(label) or label_map.readers_by_source.setdefault(source, reader) != reader:
            raise table.create_error(line_number, f"contradicts an earlier row for source {name!r}")
        if "?" in cells[label_index] or get_name_key(label) in _NOT_ASSESSED_KEYS:
            keys = {get_name_key(label)} if label else _NOT_ASSESSED_KEYS
            label_map.unassessed_keys_by_source.setdefault(source, set()).update(keys)
        elif label and label not in labels:
            label_map.labels_by_source[source] += (label,)
    if not label_map.labels_by_source:
        raise DataError(f"{path} has no rows below its header")
    return label_map
