"""Labels from the two layouts of a table: one column per label, or one column that names findings."""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from itertools import compress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MAX_LABEL_COUNT, MISSING_LABEL, DataError
from padsum.datasets.denials import NO_FINDING_NAMES, decide_normal_value, find_denial_pairs, includes_normal
from padsum.datasets.label_cells import (
    BLANK,
    NEGATION_PATTERN,
    NEGATIVE,
    POSITIVE,
    UNASSESSED_PATTERN,
    UNCERTAIN,
    UNKNOWN,
    is_list_literal,
    parse_code,
    split_findings,
)
from padsum.datasets.label_map import LabelMap
from padsum.datasets.label_table import LabelTable
from padsum.datasets.names import find_related_names, get_name_key, is_negation, normalize_name, record_spelling
from padsum.datasets.policy import LabelPolicy, UnlistedSources
from padsum.datasets.source import LABEL_VALUES, NIH_LABEL_NAMES, SourceOptions
from padsum.datasets.voting import apply_vote, merge_findings
from padsum.formatting import format_names

_NEGATING_PREFIXES: Final = "no|non|not|without|ohne|keine?|negative_?for|free_?of"
_NEGATING_SUFFIXES: Final = "neg|negative|absent|free|excluded|ruled_?out"
_NORMAL_CLASS_PATTERN: Final = re.compile(
    r"(?!non_[^_]+_\D)"  # Unlike "non_covid_19", "non_covid_pneumonia" is a finding.
    rf"((.+_)?({_NEGATING_SUFFIXES}|normal|healthy|controls?|0)|({_NEGATING_PREFIXES}|normal|healthy)_.+)"
)
OTHER_FINDINGS_ADVICE: Final = "To decide all at once, pass --other-findings negative or --other-findings missing"
_SIGN_PATTERN: Final = re.compile(r"^[-\u2010-\u2015\u2212!~#]|[-\u2010-\u2015\u2212\u00b1]\)?$")
_DETACHED_NEGATION_PATTERN: Final = re.compile(r"(?i),\s*(absent|negative|excluded|ruled out|resolved)\b")
_PUBLIC_LAYOUT_KEYS: Final = (
    {"imageid", "imagedir", "projection", "labels"},
    {"imageid", "labels", "labelslocalizationsbysentence"},
    {"imageid", "classname", "classid", "radid"},
    {"imageid", "classname", "xmin", "ymin", "xmax", "ymax"},
)
_MAX_FINDING_COUNT: Final = 10_000
_MAX_NAMES_IN_MESSAGE: Final = 30


@dataclass(frozen=True)
class Labels:
    """One row of `values` for each data row of the table.

    `is_normal` marks the rows that state "no finding". It is None unless the table has one finding per row, in which
    case the rows of one image and reader complement each other. `absent_labels` is as in `Examples`.
    """

    names: tuple[str, ...]
    values: NDArray[np.int8]
    policy: LabelPolicy
    notes: list[str]
    unlisted_sources: UnlistedSources
    is_normal: NDArray[np.bool_] | None = None
    absent_labels: NDArray[np.int8] | None = None

    def drop_negatives(self, row_index: int, source: str, label_map: LabelMap) -> None:
        """In place, make those negatives of a row missing that `source` does not rule out according to `label_map`."""
        for index in label_map.find_unassessed(source, self.names):
            if self.values[row_index, index] == NEGATIVE:
                self.values[row_index, index] = UNKNOWN
        if self.absent_labels is not None and self.absent_labels[row_index] == 0 and label_map.means_unread(source):
            self.absent_labels[row_index] = UNKNOWN


def is_chexpert_layout(table: LabelTable) -> bool:
    return {"path", "frontal_lateral"} <= set(table.columns)


def is_nih_layout(table: LabelTable) -> bool:
    return {"image_index", "finding_labels"} <= set(table.columns)


def is_opposite(name: str, label: str) -> bool:
    """Return whether one negates the other, or `name` means "normal" and the normalized `label` may be a finding."""
    is_normal = normalize_name(name) in NO_FINDING_NAMES and not _is_denial(label)
    is_inverted = is_normal and not _NORMAL_CLASS_PATTERN.fullmatch(label)
    return is_inverted or _negates_class(name, label) or _negates_class(label, name)


def _negates_class(name: str, other_name: str) -> bool:
    """The name of a class negates in more forms than a finding does, as "noncancerous" and "tb_negative" do."""
    key = re.escape(get_name_key(other_name))
    pattern = f"({_NEGATING_PREFIXES}){key}.*|ab{key}|{key}(?!not|un).{{0,3}}({_NEGATING_SUFFIXES})"
    return is_negation(name, other_name) or bool(key and re.fullmatch(pattern, get_name_key(name)))


def _is_denial(name: str) -> bool:
    return name in NO_FINDING_NAMES or name.startswith(("no_", "not_"))


def _has_public_findings(table: LabelTable) -> bool:
    """In NIH's, PadChest's and VinDr's layout, a reading is complete, so it is negative for all that it omits."""
    keys = set(map(get_name_key, table.columns))
    return is_nih_layout(table) or any(keys >= layout for layout in _PUBLIC_LAYOUT_KEYS)


def group_sources(sources: Iterable[str], label_map: LabelMap) -> dict[str, list[str]]:
    """Return the findings or columns of each label, by the key of the label's name."""
    sources_by_key = defaultdict(list)
    for source in sources:
        for label in label_map.get_labels(source):
            sources_by_key[get_name_key(label)].append(source)
    return sources_by_key


def read_label_columns(table: LabelTable, columns: list[str], label_map: LabelMap, options: SourceOptions) -> Labels:
    """Read those of `columns` that `options` select, or all."""
    # In CheXpert and MIMIC-CXR, an empty cell is a finding that the report does not mention.
    is_report_labeler = is_chexpert_layout(table) or {"subject_id", "study_id", "no_finding"} <= set(table.columns)
    policy = options.create_policy("negative" if is_report_labeler else "missing")
    notes: list[str] = []
    spellings = dict(label_map.spellings)
    try:
        for name in table.header:
            record_spelling(spellings, name)
    except ValueError as error:
        raise table.create_error(table.header_line_number, str(error)) from None
    table_names = [name for index, name in enumerate(table.columns) if name and index != table.key_index]
    if options.label_names and group_sources(columns, label_map).keys().isdisjoint(
        map(get_name_key, options.label_names)
    ):
        # No cell would be read, so `options.absent` would decide every value.
        raise DataError(
            f"label {options.label_names[0]!r} never occurs in {table.path}, which has the columns "
            f"{_format_list(table_names)}. Give it a column of 1 and 0, translate the name of such a column with "
            "--label-map, or select a column that names findings with --findings-column"
        )
    sources_by_name = _select_sources(table, options.label_names, columns, table_names, label_map, options, notes)
    for name, sources in sources_by_name.items():
        if not sources and options.absent == "negative" and includes_normal(name):
            raise DataError(
                f"{table.path} has no column for {name!r}, and --absent negative would make normal images negative "
                "for it; give it a column, name the finding instead of its negation, or pass --absent missing"
            )
    used_columns = sorted({column for sources in sources_by_name.values() for column in sources})
    indices = [table.columns.index(column) for column in used_columns]
    content, row_count = bytearray(), 0
    for line_number, cells in table.iterate_rows():
        row_count += 1
        for index in indices:
            if (code := parse_code(cells[index])) is None:
                raise table.create_error(
                    line_number,
                    f"column {table.columns[index]!r} has the value {cells[index]!r}; a label is 1, 0, -1 (uncertain) "
                    "or empty. If this column is not a label, list the label columns with --label",
                )
            content.append(code % 256)
    codes = np.frombuffer(content, np.int8).reshape(row_count, len(indices))
    if not is_report_labeler:
        _check_negatives_are_explicit(table, used_columns, codes, options)
    is_unread = ((codes == UNKNOWN) | ((codes == BLANK) & (policy.blank == "missing"))).all(axis=1)
    _apply_policy(codes, policy, notes)
    values = np.full((row_count, len(sources_by_name)), LABEL_VALUES[options.absent or "missing"], np.int8)
    values[is_unread] = MISSING_LABEL
    for label_index, (name, sources) in enumerate(sources_by_name.items()):
        indices_by_reader = defaultdict(list)
        for source in sources:
            indices_by_reader[label_map.get_reader(source)].append(used_columns.index(source))
        if len(indices_by_reader) > 1 and policy.vote == "none":
            raise DataError(f"{options.label_map_path} names several readers for label {name!r}; pass --vote")
        if readings := [merge_findings(codes.T[code_indices]) for code_indices in indices_by_reader.values()]:
            values[:, label_index] = apply_vote(np.stack(readings), policy.vote)
    return Labels(tuple(sources_by_name), values, policy, notes, UnlistedSources(tuple(table_names)))


def read_finding_lists(table: LabelTable, column_index: int, label_map: LabelMap, options: SourceOptions) -> Labels:
    is_nih = is_nih_layout(table)
    nih_names = {*NIH_LABEL_NAMES, *NO_FINDING_NAMES, *options.label_names, *label_map.labels_by_source}
    indices_by_cell: dict[str, int] = {}
    parsed_cells: list[tuple[dict[str, int], int]] = []
    cell_indices, spellings = [], dict(label_map.spellings)
    for line_number, cells in table.iterate_rows():
        if (cell := cells[column_index]) not in indices_by_cell:
            indices_by_cell[cell] = len(parsed_cells)
            try:
                parsed_cells.append(_parse_findings(cell, spellings))
            except ValueError as error:
                raise table.create_error(line_number, f"column {table.columns[column_index]!r} {error}") from None
            names = parsed_cells[-1][0].keys() - nih_names if is_nih else ()
            if unknown := [name for name in names if not UNASSESSED_PATTERN.fullmatch(name)]:
                raise table.create_error(line_number, f"{min(unknown)!r} is not one of the 14 NIH findings")
        cell_indices.append(indices_by_cell[cell])

    findings = {name for codes, _ in parsed_cells for name in codes} | set(NIH_LABEL_NAMES if is_nih else ())
    if len(findings) > _MAX_FINDING_COUNT:
        raise DataError(f"{table.path} names {len(findings)} findings; the limit is {_MAX_FINDING_COUNT}")
    selected_names = options.label_names or (NIH_LABEL_NAMES if is_nih and not label_map.labels_by_source else ())
    unassessed = {
        name
        for name in filter(UNASSESSED_PATTERN.fullmatch, findings)
        if not (label_map.find_source(name) and label_map.get_labels(name))
    }
    kept_names = {*selected_names, *(NO_FINDING_NAMES & label_map.list_labels())}
    findings -= {name for name in NO_FINDING_NAMES | unassessed if not label_map.find_source(name)} - kept_names
    notes: list[str] = []
    sources_by_name = _select_sources(table, selected_names, sorted(findings), findings, label_map, options, notes)

    label_indices_by_finding = defaultdict(list)
    for label_index, sources in enumerate(sources_by_name.values()):
        for source in sources:
            label_indices_by_finding[source].append(label_index)
    label_names = tuple(sources_by_name)
    other_findings = {name for name in findings if not label_indices_by_finding[name]} - NO_FINDING_NAMES
    other_findings = {name for name in other_findings if not label_map.find_source(name)}
    cell_values = np.empty((len(parsed_cells), len(sources_by_name)), np.int8)
    absent_codes = [
        UNKNOWN
        if any(name in unassessed or _is_inconclusive(name, code, label_map) for name, code in codes.items())
        else unlisted_code
        for codes, unlisted_code in parsed_cells
    ]
    for row, (codes, _), absent_code in zip(cell_values, parsed_cells, absent_codes, strict=True):
        row[:] = absent_code
        row[[index for name in codes for index in label_map.find_unassessed(name, label_names)]] = UNKNOWN
        for name in codes.keys() & other_findings if options.other_findings == "missing" else ():
            row[[not is_negation(name, label) for label in label_names]] = UNKNOWN
        for finding in sorted(codes, key=codes.__getitem__, reverse=True):  # POSITIVE overwrites UNCERTAIN.
            row[label_indices_by_finding[finding]] = codes[finding]
    if options.label_names:  # Otherwise `align_labels` does that, also for a label that no row names.
        is_normal_cell = np.array([_is_normal_cell(codes, label_map) for codes, _ in parsed_cells], bool)
        _set_normal_values(table, cell_values, is_normal_cell, label_names, label_map)
    if options.absent == "missing":
        cell_values[:, [not sources for sources in sources_by_name.values()]] = MISSING_LABEL
    row_counts = np.bincount(np.array(cell_indices, np.intp)).tolist()
    readings = zip((codes.keys() - NO_FINDING_NAMES for codes, _ in parsed_cells), cell_values, row_counts, strict=True)
    other_meaning = options.other_findings or ("negative" if _has_public_findings(table) else None)
    _check_negative_findings(table, readings, sources_by_name, label_map, other_meaning == "negative", notes)
    values, policy, absent_labels = cell_values[cell_indices], options.create_policy("missing"), None
    _apply_policy(values, policy, notes)
    if is_nih or options.label_names:
        unlisted_names = (*label_names, *(NIH_LABEL_NAMES if is_nih else ()))
        is_open = other_meaning == "negative" and not is_nih
        unlisted_sources = UnlistedSources(tuple(sorted({*unlisted_names})), "negative" if is_open else "none")
    else:
        is_complete = options.absent == "negative" or (options.absent is None and _has_public_findings(table))
        mapped_labels = tuple(sorted(label_map.list_labels()))
        unlisted_sources = UnlistedSources(
            (),
            "labels",
            "all" if is_complete else mapped_labels,
            are_further_labels_negative=other_meaning == "negative",
        )
        if is_complete and other_meaning is None:
            _check_further_labels(table, label_names, mapped_labels)
        _apply_policy(absent_labels := np.array(absent_codes, np.int8)[cell_indices], policy, [])
    has_lists = is_nih or any(is_list_literal(cell) or len(split_findings(cell)) > 1 for cell in indices_by_cell)
    is_normal = np.array([codes.keys() == NO_FINDING_NAMES for codes, _ in parsed_cells], bool)[cell_indices]
    return Labels(label_names, values, policy, notes, unlisted_sources, None if has_lists else is_normal, absent_labels)


def _check_further_labels(table: LabelTable, label_names: Sequence[str], mapped_labels: Sequence[str]) -> None:
    """Refuse complete readings whose images a job may omit. A site's refusal of that job would reveal a finding."""
    decided_keys = set(map(get_name_key, (*mapped_labels, *NO_FINDING_NAMES)))
    if names := [name for name in label_names if get_name_key(name) not in decided_keys]:
        raise DataError(
            f"{table.path} has findings that may or may not rule out the labels of a job that lacks them: "
            f"{_format_list(names)}. In the file of --label-map, below the header `source,label`, write "
            "`FINDING,LABEL` for each subtype or synonym of a label. For all others, pass --other-findings negative, "
            "or --other-findings missing to omit their images from such a job and its figures"
        )


def _is_normal_cell(codes: dict[str, int], label_map: LabelMap) -> bool:
    """Return whether a cell names no finding, or only translations of "normal"."""
    return all(name in NO_FINDING_NAMES or NO_FINDING_NAMES.intersection(label_map.get_labels(name)) for name in codes)


def _set_normal_values(
    table: LabelTable, values: NDArray[np.int8], is_normal: NDArray[np.bool_], names: Sequence[str], label_map: LabelMap
) -> None:
    """In place, correct the negatives for a label such as "no_mass": those of normal images, and those for "mass"."""
    for name, column in zip(names, values.T, strict=True):
        if not (is_selected := is_normal & (column == NEGATIVE)).any():
            continue
        if (value := decide_normal_value(name, label_map.labels_by_source)) is None:
            raise DataError(
                f"{table.path} has normal images, which may or may not be positive for {name!r}. In the file of "
                f"--label-map, below the header `source,label`, write `normal,{name}` if they are, and else `normal,`"
            )
        column[is_selected] = value
    for index, denial_index in find_denial_pairs(names, label_map.labels_by_source):
        values[(values[:, index] == NEGATIVE) & (values[:, denial_index] == NEGATIVE), denial_index] = UNKNOWN


def _is_inconclusive(name: str, code: int, label_map: LabelMap) -> bool:
    """Return whether a cell with this name rules out no finding, as with "normal?" or "no mass?"."""
    is_doubtful = code == UNCERTAIN and any(map(_is_denial, (name, *label_map.get_labels(name))))
    return is_doubtful or label_map.means_unread(name)


def _parse_findings(cell: str, spellings: dict[str, str]) -> tuple[dict[str, int], int]:
    """Return the code of each listed finding, and the code of all others."""
    if (code := parse_code(cell)) in (BLANK, UNKNOWN):
        return {}, code
    names = set(map(normalize_name, split_findings(cell)))
    negations = set(filter(NEGATION_PATTERN.fullmatch, names))
    if _DETACHED_NEGATION_PATTERN.search(cell) or (negations and names - negations - NO_FINDING_NAMES):
        raise ValueError(f"has the value {cell!r}, which may negate a finding; list only findings that are present")
    codes: dict[str, int] = {}
    for text in (unicodedata.normalize("NFKC", item) for item in split_findings(cell)):
        if parse_code(text) is not None or not re.search(r"[^\W\d_]", text):
            raise ValueError(f"has the value {text!r}, which is not the name of a finding")
        if _SIGN_PATTERN.search(text):
            raise ValueError(f"has the value {text!r}, whose sign is ambiguous; list only findings that are present")
        record_spelling(spellings, text)
        name = normalize_name(text)
        codes[name] = UNCERTAIN if "?" in text and codes.get(name) != POSITIVE else POSITIVE
    if not codes and cell.replace(" ", "") != "[]":  # An empty list is a reading, but a list of empty text is none.
        return {}, BLANK
    if findings := {name: code for name, code in codes.items() if name not in NO_FINDING_NAMES}:
        return findings, NEGATIVE
    # An image that may be abnormal rules out no finding.
    code = min(codes.values(), default=POSITIVE)
    return dict.fromkeys(NO_FINDING_NAMES, code), NEGATIVE if code == POSITIVE else UNKNOWN


def _select_sources(
    table: LabelTable,
    selected_names: Sequence[str],
    sources: list[str],
    table_names: Collection[str],
    label_map: LabelMap,
    options: SourceOptions,
    notes: list[str],
) -> dict[str, list[str]]:
    """Return the findings or columns of each label. Without `selected_names`, all labels are returned, sorted.

    `table_names` are `sources` and all other names that might mean a label.
    """
    all_names = sorted(label_map.list_labels().union(*map(label_map.get_labels, sources)))
    names = selected_names or sorted({get_name_key(name): name for name in reversed(all_names)}.values())
    if not 1 <= len(names) <= MAX_LABEL_COUNT:
        raise DataError(
            f"{table.path} has {len(names)} labels; expected 1 to {MAX_LABEL_COUNT}. A label is a column of 1 and 0, "
            "or a name in a column of findings (--findings-column); --label selects among them"
        )
    if unknown_keys := label_map.list_unassessed_keys() - set(map(get_name_key, (*all_names, *names))):
        raise DataError(
            f"{options.label_map_path} has '{min(unknown_keys)}?', but the labels are {_format_list(all_names)}"
        )
    sources_by_key = group_sources(sources, label_map)
    sources_by_name = {name: sources_by_key[get_name_key(name)] for name in names}
    absent_names = [name for name in names if not sources_by_name[name]]
    if options.absent is None and absent_names:
        raise DataError(
            f"label {absent_names[0]!r} never occurs in {table.path}, which has {_format_list(table_names)}. "
            "Translate names with --label-map. If none of them means it, pass --absent negative (no case here) or "
            "--absent missing (not assessed)"
        )
    used_names = set[str]().union(*sources_by_name.values())
    unused_names = sorted(name for name in table_names if name not in used_names and not label_map.find_source(name))
    _refuse_related_names(table, {name: find_related_names(name, unused_names, True) for name in absent_names})
    if unused_sources := label_map.labels_by_source.keys() - map(label_map.find_source, (*sources, *table.columns)):
        others = {name for name in sources if not label_map.find_source(name)} - label_map.list_labels()
        _refuse_related_names(table, {name: find_related_names(name, others) for name in sorted(unused_sources)})
        notes.append(f"These sources of --label-map never occur: {_format_list(unused_sources)}.")
    return sources_by_name


def _check_negative_findings(
    table: LabelTable,
    readings: Iterable[tuple[set[str], NDArray[np.int8], int]],
    sources_by_name: dict[str, list[str]],
    label_map: LabelMap,
    permits_other_findings: bool,
    notes: list[str],
) -> None:
    """Refuse a finding that counts as negative for a related label, and list those that count only as negative.

    No name shows that a finding is a subtype or means "not read", so the latter need a row in `label_map`, or
    `permits_other_findings`. `readings` has the findings, the label codes and the row count of each distinct cell.
    """
    is_negative: dict[str, NDArray[np.bool_]] = defaultdict(lambda: np.zeros(len(sources_by_name), bool))
    row_counts: Counter[str] = Counter()
    for findings, codes, row_count in readings:
        for finding in findings if (mask := codes == NEGATIVE).any() else ():
            is_negative[finding] |= mask
            row_counts[finding] += row_count
    undecided = [finding for finding in is_negative if not label_map.find_source(finding)]
    related_names: dict[str, set[str]] = defaultdict(set)
    for index, (label, sources) in enumerate(sources_by_name.items()):
        negatives = [finding for finding in undecided if is_negative[finding][index]]
        for name in {label, *sources} - NO_FINDING_NAMES:
            related_names[label] |= find_related_names(name, negatives, includes_parents=name == label)
    _refuse_related_names(table, related_names)
    unused = sorted(row_counts.keys() - set[str]().union(*sources_by_name.values()))
    unconfirmed = [
        finding
        for finding in ({*unused} & {*undecided} if not permits_other_findings else ())
        if not all(is_negation(finding, label) for label in compress(sources_by_name, is_negative[finding]))
    ]
    if unconfirmed:
        finding, label = min(unconfirmed), next(iter(sources_by_name))
        raise DataError(
            f"{table.path} has findings that are not among the labels, and may or may not rule them out: "
            f"{_format_list(unconfirmed)}. In the file of --label-map, below the header `source,label`, write "
            f"`{finding},{label}` for a subtype of that label, `{finding},not assessed` for an image without a "
            f"reading, and `{finding},` for another finding. {OTHER_FINDINGS_ADVICE}"
        )
    if unused:
        notes.append(
            "These findings are not among the labels, and count as negative unless --label-map marks them as "
            f"'not assessed': {', '.join(f'{name} ({row_counts[name]})' for name in unused)}."
        )


def _refuse_related_names(table: LabelTable, related_names: dict[str, set[str]]) -> None:
    if not (conflicts := [(name, others) for name, others in related_names.items() if others]):
        return
    descriptions = [f"{_format_list(others)}, which may or may not mean {name!r}" for name, others in conflicts]
    name, other = conflicts[0][0], min(conflicts[0][1])
    raise DataError(
        f"{table.path} has {'; and '.join(descriptions[:_MAX_NAMES_IN_MESSAGE])}. In the file of --label-map, below "
        f"the header `source,label`, give each one row per label: `{other},{name}` if it means that label, "
        f"`{other},{name}?` if it may, and `{other},{other}` to keep it as a label. `{other},` ignores it"
    )


def _check_negatives_are_explicit(
    table: LabelTable, columns: list[str], codes: NDArray[np.int8], options: SourceOptions
) -> None:
    """Some files write a negative as -1 or as an empty cell. Reading those as missing would drop every negative."""
    for name, column in zip(columns, codes.T, strict=True):
        if (column == NEGATIVE).any() or not (column == POSITIVE).any():
            continue
        for code, description, option, meaning in (
            (UNCERTAIN, "-1", "--uncertain", options.uncertain),
            (BLANK, "empty cells", "--blank", options.blank),
        ):
            if meaning is None and (column == code).any():
                raise DataError(
                    f"{table.path}: column {name!r} has 1 and {description} but no 0, which is ambiguous; "
                    f"pass {option} negative or {option} missing"
                )


def _apply_policy(codes: NDArray[np.int8], policy: LabelPolicy, notes: list[str]) -> None:
    """Turn `codes` into label values, in place."""
    for code, option, meaning in ((UNCERTAIN, "uncertain", policy.uncertain), (BLANK, "blank", policy.blank)):
        if count := np.count_nonzero(codes == code):
            codes[codes == code] = LABEL_VALUES[meaning]
            notes.append(f"{count} {option} labels count as {meaning} (--{option}).")


def _format_list(names: Collection[str]) -> str:
    return format_names(sorted(names), len(names), _MAX_NAMES_IN_MESSAGE) or "none"
