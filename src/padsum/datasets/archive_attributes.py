"""The sex, age and view of the examples in an `.npz` archive, and their selection by view."""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.archive_arrays import read_rows
from padsum.datasets.attribute_columns import find_attribute_columns
from padsum.datasets.attributes import merge_attributes, read_attribute
from padsum.datasets.dataset import DataError
from padsum.datasets.filters import (
    UNRECOGNIZED_VIEW,
    UNRECOGNIZED_VIEW_PROBLEM,
    choose_view,
    describe_exclusion,
    is_view_undecided,
)
from padsum.datasets.source import SPLIT_INDICES, SourceOptions
from padsum.formatting import format_names


def read_attribute_arrays(
    path: Path, keys: Sequence[str], counts_by_prefix: Mapping[str, int], options: SourceOptions, notes: list[str]
) -> tuple[NDArray[np.int8], list[str]]:
    """Return `Examples.attributes`, and each example's normalized view or "". `notes` names the unused `keys`.

    Only a selection by view needs an attribute, so any other unreadable array is a note and no error.
    """
    example_count, start, used_keys = sum(counts_by_prefix.values()), 0, set[str]()
    views = [""] * example_count
    cells_by_column = defaultdict[tuple[str, str], list[tuple[int, str]]](list)
    for prefix, count in counts_by_prefix.items():
        names = [key.removeprefix(prefix) for key in keys if key.startswith(prefix)]
        for column in find_attribute_columns(names, options, is_table=False):
            indices = [index for index in (column.column_index, column.unit_index) if index is not None]
            used_keys.update(prefix + names[index] for index in indices)
            try:
                arrays = [_read_texts(path, prefix + names[index], count) for index in indices]
            except DataError as error:
                if column.attribute == "view" and options.views:
                    raise DataError(f"--view and --assume-view need the views that {path} states: {error}") from error
                notes.append(f"The array {prefix}{column.name} is not used: {error}.")
                continue
            for index, row in enumerate(zip(*arrays, strict=True), start):
                text = column.get_text(dict(zip(indices, row, strict=True)))
                cells_by_column[column.attribute, f"The array {column.name}"].append((index, text))
                if column.attribute == "view":
                    views[index] = choose_view([views[index], text])
        start += count
    if unused_keys := [key for key in keys if key not in used_keys]:
        _check_unused_views(path, unused_keys, list(counts_by_prefix), options)
        notes.append(f"These arrays are not used: {format_names(unused_keys, len(unused_keys))}.")
    columns = [
        (attribute, read_attribute(attribute, source_name, example_count, cells, notes))
        for (attribute, source_name), cells in cells_by_column.items()
    ]
    return merge_attributes(example_count, columns, options.assume_view, notes), views


def filter_views(
    views: Sequence[str], options: SourceOptions, get_item_name: Callable[[int], str], notes: list[str]
) -> tuple[NDArray[np.bool_], list[str]]:
    """Return which examples `options.views` select, and a problem for each whose view is too unspecific."""
    if options.views and not options.assume_view and not any(views):
        raise DataError("--view needs an array named view; if the archive states none, declare it with --assume-view")
    is_usable, problems, exclusion_counts = np.zeros(len(views), bool), [], Counter[str]()
    for index, view in enumerate(choose_view([view], options.assume_view) for view in views):
        if exclusion := describe_exclusion(view, "", options):
            exclusion_counts[exclusion] += 1
        elif is_view_undecided(view, options):
            advice = "pass --view frontal" if view == "frontal" else "declare it with --assume-view"
            problem = f"its view is {view or 'unknown'}; {advice}"
            problem = UNRECOGNIZED_VIEW_PROBLEM if view == UNRECOGNIZED_VIEW else problem
            problems.append(f"{get_item_name(index)}: {problem}")
        else:
            is_usable[index] = True
    notes.extend(f"{count} images with {kind} are left out." for kind, count in sorted(exclusion_counts.items()))
    return is_usable, problems


def _check_unused_views(path: Path, keys: Sequence[str], prefixes: list[str], options: SourceOptions) -> None:
    """An array of views whose prefix is no split's, as `view` beside `train_images`, belongs to unknown examples."""
    names = ["_".join(word for word in key.split("_") if word.casefold() not in SPLIT_INDICES) for key in keys]
    for column in find_attribute_columns(names, options) if options.views else ():
        if column.attribute == "view":
            raise DataError(
                f"--view and --assume-view cannot match the array {keys[column.column_index]} in {path} with its "
                f"examples; expected {', '.join(f'{prefix}view' for prefix in prefixes)}"
            )


def _read_texts(path: Path, key: str, row_count: int) -> list[str]:
    if (array := read_rows(path, key, row_count)).shape[1] > 1:
        raise DataError(f"{key} in {path} has shape {array.shape}; expected ({row_count},)")
    if array.dtype.kind == "m":
        array = array.astype(str)  # This keeps the unit of a timedelta64.
    return list(map(str, array[:, 0].tolist()))
