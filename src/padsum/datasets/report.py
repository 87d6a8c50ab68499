"""The usable examples of a source, with their patients and splits, once every item has been read."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import compress
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import SPLIT_NAMES
from padsum.datasets.embedding import ReadResult
from padsum.datasets.source import Source, SourceOptions
from padsum.datasets.splits import (
    DIGEST_SIZE,
    assign_splits,
    canonicalize_spelling,
    choose_patient_keys,
    compute_spelling_key,
    find_split_conflicts,
    has_fixed_width,
    hash_patient_id,
    list_canonical_keys,
    number_patients,
    unwrap_text_cell,
)

# Arguments: the number of items read so far, and their total.
ProgressCallback: TypeAlias = Callable[[int, int], None]

PATIENT_ID_HINT: Final = (
    "give IDs with --patient-column, --patient-pattern or patient_ids in an .npz file, "
    "or pass --one-image-per-patient if no patient has two images"
)
_MAX_PLAUSIBLE_PATIENT_IMAGES: Final = 20


@dataclass(frozen=True)
class SourceReport:
    """Each array has one row per usable example. `problems` names every input that is neither usable nor filtered."""

    label_names: tuple[str, ...]
    labels: NDArray[np.int8]
    split_indices: NDArray[np.int8]
    patient_indices: NDArray[np.int32]
    attributes: NDArray[np.int8]
    item_indices: NDArray[np.intp]
    digests: NDArray[np.uint8]
    embedded_count: int
    problems: list[str]
    notes: list[str]
    # Whether every patient has the split of their ID's canonical form. Another spelling may have another split.
    has_canonical_splits: bool
    # One result of `canonicalize_spelling` for all rows of a patient, or "" without an ID. It is never stored.
    patient_ids: list[str] = field(repr=False)
    # By a value of `patient_ids`, all of that patient's spellings in a spreadsheet's text syntax.
    wrapped_spellings: dict[str, set[str]] = field(repr=False)


def build_report(
    source: Source, options: SourceOptions, results: Iterable[ReadResult], report_progress: ProgressCallback | None
) -> SourceReport:
    item_count = len(source.labels)
    digests = bytearray()
    patient_digests: list[tuple[bytes, bytes]] = []  # From the tables, and from the file.
    spellings = {b"": ""}  # By canonical key.
    wrapped_spellings: dict[bytes, set[str]] = {}  # By canonical key.
    is_usable = np.zeros(item_count, bool)
    problems, notes = list(source.problems), list(source.notes)
    embedded_count = 0
    for index, result in enumerate(results):
        if report_progress:
            report_progress(index + 1, item_count)
        if isinstance(result, str):
            problems.append(f"{source.get_item_name(index)}: {result}")
            continue
        item_ids = source.patient_ids[index], result.patient_id
        item_patients = hash_patient_id(item_ids[0]), hash_patient_id(item_ids[1])
        if not any(item_patients) and not options.one_image_per_patient:
            problems.append(f"{source.get_item_name(index)}: no patient ID; {PATIENT_ID_HINT}")
        else:
            is_usable[index] = True
            digests += result.digest
            patient_digests.append(item_patients)
            patient_id, digest = item_ids[not item_patients[0]], item_patients[0] or item_patients[1]
            key, spelling = digest[DIGEST_SIZE // 2 :], canonicalize_spelling(patient_id)
            spellings.setdefault(key, spelling)
            # The plain spelling follows from a wrapped one, whose hash of 0.5.0 would otherwise be lost.
            if key and unwrap_text_cell(spelling) != spelling:
                spellings[key] = spelling
                wrapped_spellings.setdefault(key, set()).add(spelling)
            embedded_count += result.features is not None

    indices = np.flatnonzero(is_usable)
    content_keys = _convert_to_keys(digests)
    patient_keys = choose_patient_keys(patient_digests)
    has_patient = np.array(list(map(bool, patient_keys)), bool)
    canonical_keys = list_canonical_keys(patient_digests)
    patient_ids = [spellings[key] for key in canonical_keys]
    if has_fixed_width(filter(None, patient_ids)):
        canonical_keys = [compute_spelling_key(patient_id) if patient_id else b"" for patient_id in patient_ids]
    # Without a patient ID, the content decides, which keeps identical images in one split.
    group_keys, canonical_group_keys = (
        np.where(has_patient, _convert_to_keys(bytearray().join(key.ljust(DIGEST_SIZE) for key in keys)), content_keys)
        for keys in (patient_keys, canonical_keys)
    )
    splits, canonical_splits = (
        assign_splits(keys, source.split_indices[indices], options.validation_fraction, options.test_fraction)
        for keys in (group_keys, canonical_group_keys)
    )
    is_kept = has_patient | options.one_image_per_patient
    problems += [
        f"{source.get_item_name(index)}: no patient ID, and its DICOM PatientID belongs to several; {PATIENT_ID_HINT}"
        for index in indices[~is_kept]
    ]
    for row in find_split_conflicts(group_keys, splits):
        if has_patient[row]:
            is_kept[row] = False
            name, split_name = source.get_item_name(indices[row]), SPLIT_NAMES[splits[row]]
            problems.append(f"{name}: is in split {split_name}, but its patient also has images in a later split")
    if duplicate_count := len(find_split_conflicts(content_keys[is_kept], splits[is_kept])):
        notes.append(f"{duplicate_count} examples have an identical copy in another split, which inflates the AUC.")
    if anonymous_count := np.count_nonzero(~has_patient & is_kept):
        notes.append(f"{anonymous_count} examples have no patient ID; with --one-image-per-patient, each is a patient.")
    largest_count = np.unique(group_keys, return_counts=True)[1].max(initial=0)
    if largest_count > max(len(indices) / 2, _MAX_PLAUSIBLE_PATIENT_IMAGES):
        notes.append(
            f"{largest_count} examples have the same patient ID, so they share one split and one patient's weight. "
            "If that ID is a placeholder, add a patient_id column or pass --patient-pattern."
        )
    return SourceReport(
        label_names=source.label_names,
        labels=source.labels[indices[is_kept]],
        split_indices=splits[is_kept],
        patient_indices=number_patients(group_keys[is_kept], splits[is_kept]),
        attributes=source.attributes[indices[is_kept]],
        item_indices=indices[is_kept],
        digests=np.frombuffer(digests, np.uint8).reshape(-1, DIGEST_SIZE)[is_kept],
        embedded_count=embedded_count,
        problems=problems,
        notes=notes,
        has_canonical_splits=np.array_equal(splits, canonical_splits),
        patient_ids=list(compress(patient_ids, is_kept)),
        wrapped_spellings={spellings[key]: values for key, values in wrapped_spellings.items()},
    )


def _convert_to_keys(digests: bytearray) -> NDArray[np.uint64]:
    return np.frombuffer(digests, "<u8")[:: DIGEST_SIZE // 8]
