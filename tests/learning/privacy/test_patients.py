"""A hospital imports its data again while a job runs."""

import dataclasses

import numpy as np
import pytest

from padsum.datasets.importer import import_dataset
from padsum.datasets.source import SourceOptions
from padsum.learning.admission import JobRefusedError
from padsum.learning.model import create_model
from padsum.learning.privacy.budget import LEDGER_NAME
from padsum.learning.privacy.patients import PATIENTS_NAME
from padsum.learning.progress import SPLITS
from padsum.protocol.model import RoundSummary
from tests.support.learning import (
    advance_model,
    build_contributor,
    build_dataset,
    build_examples,
    build_job,
    upload_update,
)

EXAMPLES = dataclasses.replace(build_examples(60), patient_indices=np.arange(60, dtype=np.int32) // 2)


def select_dataset(train=range(20), validation=range(20, 30), test=range(30, 40), patient_indices=None):
    examples = EXAMPLES if patient_indices is None else dataclasses.replace(EXAMPLES, patient_indices=patient_indices)
    splits = (examples.select_rows(np.array(rows)) for rows in (train, validation, test))
    return dataclasses.replace(build_dataset(1), **dict(zip(SPLITS, splits, strict=True)))


@pytest.fixture
def model(tmp_path):
    """A job of which the hospital in `tmp_path` has spent some training budget."""
    model, contributor = create_model(build_job()), build_contributor(tmp_path, dataset=select_dataset())
    for _ in range(4):
        upload_update(contributor, model)
        model = advance_model(model)
    contributor.close()
    return model


def compute_split_costs(directory, dataset, model):
    contributor = build_contributor(directory, dataset=dataset)
    contributor.compute(model)
    contributor.close()
    return [build_contributor(directory).ledger.get_job_cost(split, model.progress.job_id) for split in SPLITS]


@pytest.mark.parametrize(
    "changes",
    [
        {"train": range(18), "test": [18, 19, *range(30, 40)]},
        {"patient_indices": np.arange(60, dtype=np.int32)},
        {"patient_indices": np.arange(60, dtype=np.int32) // 4},
    ],
    ids=["split", "divided patients", "joined patients"],
)
def test_job_is_refused_while_a_patient_has_moved(tmp_path, model, changes):
    with pytest.raises(JobRefusedError, match="another split or patient"):
        compute_split_costs(tmp_path, select_dataset(**changes), model)
    assert compute_split_costs(tmp_path, select_dataset(), model)[1:] == [0, 0]


def test_new_rows_and_new_patient_numbers_cost_nothing(tmp_path, model):
    dataset = select_dataset([*range(40, 60), *range(20)], patient_indices=100 - EXAMPLES.patient_indices)
    assert compute_split_costs(tmp_path, dataset, model)[1:] == [0, 0]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_patient_who_cannot_be_traced_is_charged_in_every_split(tmp_path, model, is_damaged):
    if is_damaged:
        (tmp_path / PATIENTS_NAME).write_bytes((tmp_path / PATIENTS_NAME).read_bytes()[:-1] + b"\x07")
    dataset = select_dataset() if is_damaged else select_dataset(range(18), test=range(30, 42))
    assert compute_split_costs(tmp_path, dataset, model) == pytest.approx([model.progress.spent_costs["train"]] * 3)


@pytest.mark.parametrize(
    "changes",
    [
        {"train": range(18)},
        {"train": range(19), "test": range(30, 42)},
        {"train": [*range(18), 40, 41]},
    ],
    ids=["removed patient", "removed image and new patient", "new patient in the same split"],
)
def test_removal_that_lets_nobody_change_the_split_costs_nothing(tmp_path, model, changes):
    for _ in range(2):
        assert compute_split_costs(tmp_path, select_dataset(**changes), model)[1:] == [0, 0]


@pytest.mark.parametrize("fractions", [None, (0.1, 0.1), (0.1, 0.3)])
def test_patient_may_return_after_a_removal_unless_the_same_fractions_decide_the_split(tmp_path, model, fractions):
    for changes in ({}, {"train": range(18)}):
        dataset = dataclasses.replace(select_dataset(**changes), split_fractions=fractions and (0.1, 0.1))
        assert compute_split_costs(tmp_path, dataset, model)[2] == 0
    dataset = dataclasses.replace(select_dataset(range(18), test=range(30, 42)), split_fractions=fractions)
    assert (compute_split_costs(tmp_path, dataset, model)[2] == 0) == (fractions == (0.1, 0.1))


def test_equal_fractions_say_nothing_if_most_images_have_changed(tmp_path, model):
    dataset = dataclasses.replace(select_dataset(), split_fractions=(0.1, 0.1))
    assert compute_split_costs(tmp_path, dataset, model)[2] == 0
    splits = {name: dataclasses.replace(item, features=item.features + 1) for name, item in dataset.splits.items()}
    assert compute_split_costs(tmp_path, dataclasses.replace(dataset, **splits), model)[2] > 0


@pytest.mark.parametrize("import_delay_s", [-60, 60])
def test_empty_disk_charges_every_split_if_the_import_is_newer_than_the_job(tmp_path, import_delay_s):
    model = create_model(build_job())
    model = model.apply_aggregate(np.zeros(model.task.length, np.int32), RoundSummary(1, 14, 1, b"", (0, 1)))
    wall_time = model.progress.signed_job.decode_statement().start_wall_time + import_delay_s
    dataset = dataclasses.replace(select_dataset(), import_wall_time=wall_time)
    assert (compute_split_costs(tmp_path, dataset, model)[2] > 0) == (import_delay_s > 0)


@pytest.mark.xfail(reason="only the ledger records the merge of the splits", strict=True, raises=AssertionError)
def test_merged_splits_survive_a_lost_ledger(tmp_path, model):
    dataset = select_dataset(range(18), test=range(30, 42))
    expected_costs = compute_split_costs(tmp_path, dataset, model)
    (tmp_path / LEDGER_NAME).unlink()
    assert compute_split_costs(tmp_path, dataset, model) == pytest.approx(expected_costs)


def test_next_job_accepts_moved_patients_and_a_return_to_the_earlier_one_covers_them(tmp_path, model):
    dataset = select_dataset(range(30, 40), test=range(20))
    assert compute_split_costs(tmp_path, dataset, create_model(build_job(), previous=model.progress)) == [0, 0, 0]
    assert compute_split_costs(tmp_path, dataset, model) == pytest.approx([model.progress.spent_costs["train"]] * 3)


@pytest.mark.parametrize(("prefix", "has_ids"), [("", True), ("train_", True), ("", False)])
def test_import_records_the_fractions_only_if_patient_ids_decide_the_splits(tmp_path, prefix, has_ids):
    images = np.random.default_rng(0).integers(0, 256, (8, 32, 32), np.uint8)
    arrays = {"images": images, "labels": np.arange(8) % 2} | ({"patient_ids": np.arange(8)} if has_ids else {})
    np.savez(tmp_path / "mass.npz", **{prefix + name: array for name, array in arrays.items()})
    options = SourceOptions(one_image_per_patient=not has_ids)
    dataset = import_dataset(tmp_path / "mass.npz", tmp_path / "dataset", options=options, worker_count=1).dataset
    assert dataset.split_fractions == ((0.1, 0.1) if has_ids and not prefix else None)
    assert dataset.import_wall_time >= (tmp_path / "mass.npz").stat().st_mtime
