"""An `.npz` archive of images in the MedMNIST layout, or of precomputed embeddings."""

import zipfile
from collections.abc import Iterator
from itertools import compress
from pathlib import Path
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.archive_arrays import open_member, read_array, read_rows
from padsum.datasets.archive_attributes import filter_views, read_attribute_arrays
from padsum.datasets.dataset import MAX_FEATURE_COUNT, MAX_LABEL_COUNT, MISSING_LABEL, DataError
from padsum.datasets.denials import NO_FINDING_NAMES, includes_normal
from padsum.datasets.label_cells import UNASSESSED_PATTERN
from padsum.datasets.label_layouts import OTHER_FINDINGS_ADVICE, is_opposite
from padsum.datasets.names import find_related_names, is_negation, normalize_name
from padsum.datasets.pixels import MAX_PIXEL_COUNT
from padsum.datasets.policy import UnlistedSources
from padsum.datasets.source import (
    LABEL_VALUES,
    NIH_LABEL_NAMES,
    SPLIT_INDICES,
    UNASSIGNED_SPLIT,
    Source,
    SourceOptions,
)
from padsum.datasets.splits import convert_patient_ids

MIN_EMBEDDING_LENGTH: Final = 8  # Standardizing a row removes two degrees of freedom.
_PREFIXES: Final = {"": UNASSIGNED_SPLIT, **{f"{name}_": index for name, index in SPLIT_INDICES.items()}}
_KINDS: Final = ("images", "embeddings", "features")
# MedMNIST files do not store their label names.
_LABEL_NAMES_BY_FILE_PREFIX: Final = {"pneumonia": ("pneumonia",), "chestmnist": NIH_LABEL_NAMES}


def open_archive_source(path: Path, options: SourceOptions) -> Source:
    if not zipfile.is_zipfile(path):
        raise DataError(f"{path} is neither a directory of images nor a complete .npz file")
    for option, value in (
        ("--labels", options.labels_path),
        ("--file-column", options.file_column),
        ("--patient-column", options.patient_column),
        ("--patient-pattern", options.patient_pattern),
        ("--label-map", options.label_map_path),
        ("--metadata", options.metadata_paths),
        ("--findings-column", options.findings_column),
        ("--reader-column", options.reader_column),
        ("--view-column", options.view_column),
        ("--sex-column", options.sex_column),
        ("--age-column", options.age_column),
        ("--modality", options.modalities),
    ):
        if value:
            raise DataError(f"{option} applies to a directory of images; {path} holds its own labels and patient_ids")
    with zipfile.ZipFile(path) as archive:
        keys = [name.removesuffix(".npy") for name in archive.namelist()]
    kinds = [kind for kind in _KINDS if any(prefix + kind in keys for prefix in _PREFIXES)]
    if len(kinds) != 1:
        raise DataError(
            f"{path} has the arrays {', '.join(keys[:20])}; expected train_images and train_labels, "
            "or train_embeddings and train_labels (also with val_, test_ or no prefix)"
        )
    kind = kinds[0]
    prefixes = [prefix for prefix in _PREFIXES if f"{prefix}{kind}" in keys or f"{prefix}labels" in keys]
    shapes = [_read_item_shape(path, prefix + kind, is_image=kind == "images") for prefix in prefixes]
    counts = [shape[0] for shape in shapes]
    label_arrays = []
    patient_ids: list[str] = []
    for prefix, count in zip(prefixes, counts, strict=True):
        label_arrays.append(read_rows(path, f"{prefix}labels", count))
        if (key := f"{prefix}patient_ids") in keys:
            patient_ids += convert_patient_ids(read_rows(path, key, count)[:, 0], f"{key} in {path}")
        else:
            patient_ids += [""] * count
    if len({array.shape[1] for array in label_arrays}) > 1 or (kind != "images" and len({s[1] for s in shapes}) > 1):
        raise DataError(f"{path}: the splits differ in their number of labels or in their embedding length")
    stored_names: tuple[str, ...] = ()
    if "label_names" in keys:
        stored_names = tuple(map(normalize_name, read_array(path, "label_names").astype(str).ravel()))
    all_labels = _convert_labels(path, np.concatenate(label_arrays), stored_names, options)
    known_names = stored_names or _choose_label_names(path, all_labels.shape[1])
    names, labels = _select_labels(path, all_labels, known_names, options.label_names)
    if all_labels.shape[1] > label_arrays[0].shape[1]:
        class_names = names if len(names) == all_labels.shape[1] else stored_names
        _check_classes(path, names, class_names)
        _apply_other_classes(path, all_labels, class_names, names, labels, options)
    starts = np.cumsum([0, *counts])

    def iterate_items() -> Iterator[NDArray[Any]]:
        for prefix in prefixes:
            with open_member(path, prefix + kind) as member:
                if member.is_fortran_order:
                    yield from member.read_array(member.shape)
                else:
                    yield from (member.read_array(member.shape[1:]) for _ in range(member.shape[0]))

    def get_item_name(index: int) -> str:
        part_index = int(np.searchsorted(starts, index, side="right")) - 1
        return f"{prefixes[part_index]}{kind}[{index - starts[part_index]}]"

    split_indices = np.repeat([_PREFIXES[prefix] for prefix in prefixes], counts).astype(np.int8)
    embedding_length = None if kind == "images" else shapes[0][1]
    policy = options.create_policy("missing")
    notes: list[str] = []
    read_keys = {"label_names", *(prefix + name for prefix in prefixes for name in (kind, "labels", "patient_ids"))}
    other_keys, counts_by_prefix = sorted({*keys} - read_keys), dict(zip(prefixes, counts, strict=True))
    attributes, views = read_attribute_arrays(path, other_keys, counts_by_prefix, options, notes)
    is_usable, problems = filter_views(views, options, get_item_name, notes)
    usable_indices = np.flatnonzero(is_usable)
    return Source(
        names,
        labels[is_usable],
        split_indices[is_usable],
        list(compress(patient_ids, is_usable)),
        lambda: compress(iterate_items(), is_usable),
        lambda index: get_item_name(usable_indices[index]),
        policy,
        attributes[is_usable],
        embedding_length,
        problems=problems,
        notes=notes,
        unlisted_sources=UnlistedSources(known_names if set(names) <= set(known_names) else names),
    )


def _read_item_shape(path: Path, key: str, is_image: bool) -> tuple[int, ...]:
    with open_member(path, key) as member:
        shape, dtype = member.shape, member.dtype
    if is_image:
        expected = f"(count, height, width) or (count, height, width, 1 or 3), up to {MAX_PIXEL_COUNT} pixels each"
        is_valid = len(shape) >= 3 and shape[3:] in ((), (1,), (3,)) and 0 < shape[1] * shape[2] <= MAX_PIXEL_COUNT
    else:
        expected = f"(count, {MIN_EMBEDDING_LENGTH} to {MAX_FEATURE_COUNT})"
        is_valid = len(shape) == 2 and MIN_EMBEDDING_LENGTH <= shape[1] <= MAX_FEATURE_COUNT
    if not is_valid or dtype.kind not in "iuf":
        raise DataError(f"{key} in {path} holds {dtype} {shape}; expected numbers with shape {expected}")
    return shape


def _convert_labels(
    path: Path, values: NDArray[Any], stored_names: tuple[str, ...], options: SourceOptions
) -> NDArray[np.int8]:
    """Accept 1, 0, and -1 or NaN for missing. One column of class indices becomes one label per class."""
    if values.dtype.kind not in "biuf":
        raise DataError(f"the labels in {path} have type {values.dtype}; expected numbers")
    is_uncertain = values == -1
    has_negative, has_positive = (values == 0).any(axis=0), (values > 0).any(axis=0)
    # A column of only -1 is an unlabelled finding, provided that another column writes its negatives as 0.
    is_ambiguous = is_uncertain.any(axis=0) & ~has_negative & (has_positive | ~has_negative.any())
    if is_ambiguous.any() and options.uncertain is None:
        raise DataError(
            f"the labels in {path} have -1 but no 0 in column {int(is_ambiguous.argmax())}, which is ambiguous; "
            "pass --uncertain negative or --uncertain missing"
        )
    values = values.astype(np.float32)
    policy = (("--uncertain", options.uncertain, is_uncertain), ("--blank", options.blank, np.isnan(values)))
    values[np.isnan(values)] = MISSING_LABEL
    # The value 255 is what -1 becomes in uint8, and is far more often that than a class index.
    max_value = 254 if values.shape[1] == 1 else 1
    is_invalid = (values != np.round(values)) | (values < MISSING_LABEL) | (values > max_value)
    if is_invalid.any():
        raise DataError(f"the labels in {path} contain {values[is_invalid][0]:g}; expected 1, 0, or -1 for missing")
    if values.shape[1] > MAX_LABEL_COUNT:
        raise DataError(f"{path} has {values.shape[1]} labels; the limit is {MAX_LABEL_COUNT}")
    class_count = max(int(values.max(initial=0)) + 1, len(stored_names or options.label_names))
    # A column of 1 and 0 is one label, unless the archive names both of its classes.
    has_classes = values.shape[1] == 1 and (class_count > 2 or len(stored_names) == 2)
    if has_classes and class_count > MAX_LABEL_COUNT:
        raise DataError(f"{path} has {class_count} classes; the limit is {MAX_LABEL_COUNT}")
    if has_classes and class_count == 2 and not has_negative.any():
        # Such a column writes class 0 as -1 or NaN.
        for _, meaning, is_selected in policy:
            if meaning == "negative":
                values[is_selected], is_selected[:] = 0, False
    if has_classes:
        values = np.where(values == MISSING_LABEL, MISSING_LABEL, values == np.arange(class_count))
    for option, meaning, is_selected in policy:
        if has_classes and meaning == "positive" and is_selected.any():
            raise DataError(f"the labels in {path} are class indices, so {option} positive names no class")
        values = np.where(is_selected, LABEL_VALUES[meaning or "missing"], values)
    return values.astype(np.int8)


def _select_labels(
    path: Path, labels: NDArray[np.int8], known_names: tuple[str, ...], requested_names: tuple[str, ...]
) -> tuple[tuple[str, ...], NDArray[np.int8]]:
    """Return the names and their columns. `requested_names` select by name, or else rename all columns in order."""
    label_count = labels.shape[1]
    names = requested_names or known_names
    if len(set(known_names)) == len(known_names) == label_count:
        indices = [known_names.index(name) if name in known_names else None for name in names]
        if None not in indices:
            return names, labels[:, np.array(indices)]
        # Renaming must not move a known name to another column.
        if any(index not in (None, position) for position, index in enumerate(indices)):
            unknown_name = names[indices.index(None)]
            raise DataError(f"{path} has no label {unknown_name!r}; its labels are {', '.join(known_names)}")
        for old_name, name in zip(known_names, names, strict=True) if len(names) == label_count else ():
            if is_opposite(old_name, name):
                raise DataError(
                    f"--label cannot rename {old_name!r} to {name!r}, which may invert it; select among the labels "
                    f"of {path}, {', '.join(known_names)}, or store other label_names"
                )
    if not len(set(names)) == len(names) == label_count:
        raise DataError(f"{path} has {label_count} labels, which does not match the label names {list(names)}")
    return names, labels


def _check_classes(path: Path, label_names: tuple[str, ...], class_names: tuple[str, ...]) -> None:
    """A class index makes an image negative for all other classes, which a subtype or an unread image is not."""
    for name in sorted(set(label_names) - NO_FINDING_NAMES):
        others = set(class_names) - {name} - NO_FINDING_NAMES
        related = find_related_names(name, others, True).union(filter(UNASSESSED_PATTERN.fullmatch, others))
        if related := related.union(NO_FINDING_NAMES.intersection(class_names) if includes_normal(name) else ()):
            raise DataError(
                f"{path} has the class {min(related)!r}, which may or may not mean {name!r}; "
                "instead of class indices, store one column per label, with 1, 0, and -1 for missing"
            )


def _apply_other_classes(
    path: Path,
    class_labels: NDArray[np.int8],
    class_names: tuple[str, ...],
    label_names: tuple[str, ...],
    labels: NDArray[np.int8],
    options: SourceOptions,
) -> None:
    """Apply `options.other_findings` to `labels`, in place, for the examples of each class that is no label."""
    for name, is_member in zip(class_names, class_labels.T == 1, strict=False):
        indices = [index for index, label in enumerate(label_names) if not is_negation(name, label)]
        if name in label_names or name in NO_FINDING_NAMES or not indices or not is_member.any():
            continue
        if options.other_findings is None:
            raise DataError(
                f"{path} has the class {name!r}, which is not among the labels, and may or may not rule them out. "
                f"Store one column per label instead of class indices. {OTHER_FINDINGS_ADVICE}"
            )
        labels[np.ix_(is_member, indices)] = LABEL_VALUES[options.other_findings]


def _choose_label_names(path: Path, label_count: int) -> tuple[str, ...]:
    for prefix, names in _LABEL_NAMES_BY_FILE_PREFIX.items():
        if path.name.lower().startswith(prefix) and len(names) == label_count:
            return names
    return tuple(f"label_{index}" for index in range(label_count))
