"""A table of findings that was imported without --label is read with a job's labels."""

import dataclasses

import numpy as np
import pytest

from padsum.datasets.label_alignment import align_labels
from padsum.datasets.label_table import open_label_table
from padsum.datasets.labels import read_labels
from padsum.datasets.policy import Selection
from padsum.datasets.source import SourceOptions
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_dataset

JOB_LABELS = ("mass", "hernia", "effusion")


def align_cells(directory, cells):
    (path := directory / "labels.csv").write_text(
        "file,findings\n" + "".join(f"{index}.png,{cell}\n" for index, cell in enumerate(cells))
    )
    labels, dataset = read_labels(open_label_table(path, None), SourceOptions()), build_dataset(len(cells))
    splits = {name: dataclasses.replace(item, labels=labels.values) for name, item in dataset.splits.items()}
    selection = Selection(unlisted_sources=labels.unlisted_sources)
    dataset = dataclasses.replace(dataset, label_names=labels.names, selection=selection, **splits)
    return align_labels(dataset, JOB_LABELS).train.labels


@pytest.mark.parametrize("added_cell", ["hernia", "kaposi sarcoma", "normal"])
def test_finding_of_one_patient_changes_no_other_row(tmp_path, added_cell):
    cells = ["mass", "normal", "effusion|mass", "pneumothorax", "mass|pneumothorax", "not read", "mass|not read"]
    expected = [[1, 0, 0], [0, 0, 0], [1, 0, 1], [-1, -1, -1], [1, -1, -1], [-1, -1, -1], [1, -1, -1]]
    assert align_cells(tmp_path, cells).tolist() == expected
    assert align_cells(tmp_path, [*cells, added_cell])[:-1].tolist() == expected


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a row with every label does not store `not read`")
def test_finding_of_one_patient_changes_no_unread_row_that_has_every_label(tmp_path):
    cells = ["mass|not read", "normal"]
    first, second = align_cells(tmp_path, cells), align_cells(tmp_path, [*cells, "hernia"])
    with mark_known_issue():
        assert np.array_equal(first, second[:-1])


def test_negation_of_a_label_is_negative_for_only_that_label(tmp_path):
    cells = ["mass", "no mass", "not hernia", "normal"]
    assert align_cells(tmp_path, cells).tolist() == [[1, 0, 0], [0, -1, -1], [-1, 0, -1], [0, 0, 0]]


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a table of one finding looks like complete readings")
def test_case_of_the_only_finding_is_not_negative_for_other_labels(tmp_path):
    case, normal = align_cells(tmp_path, ["mass", "normal"]).tolist()
    assert case[0] == 1 and normal[0] == 0
    with mark_known_issue():
        assert case[1:] == [-1, -1]
