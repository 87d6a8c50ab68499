"""A hospital imports its data again while a job runs."""

import dataclasses
import itertools
from unittest import mock

import numpy as np
import pytest

from padsum.datasets.dataset import Examples
from padsum.datasets.importer import import_dataset
from padsum.datasets.source import SourceOptions
from padsum.learning.admission import JobRefusedError
from padsum.learning.local_work import compute_result
from padsum.learning.model import create_model
from padsum.learning.privacy.ledger import LEDGER_NAME
from padsum.learning.privacy.patients import PatientRecord, get_record_path
from padsum.learning.progress import SPLITS
from padsum.protocol.costs import SiteCosts
from tests.support.images import write_images
from tests.support.learning import (
    ConstantTrainer,
    advance_model,
    advance_to,
    build_contributor,
    build_dataset,
    build_examples,
    build_job,
    upload_update,
)

EXAMPLES = dataclasses.replace(build_examples(60), patient_indices=np.arange(60, dtype=np.int32) // 2)
REVISIONS = map(str, itertools.count())


def select_dataset(train=range(20), validation=range(20, 30), test=range(30, 40), patient_indices=None):
    examples = EXAMPLES if patient_indices is None else dataclasses.replace(EXAMPLES, patient_indices=patient_indices)
    splits = (examples.select_rows(np.array(rows)) for rows in (train, validation, test))
    fields = dict(zip(SPLITS, splits, strict=True)) | {"revision": next(REVISIONS), "importer_version": "0.4.0"}
    return dataclasses.replace(build_dataset(1), **fields)


FIRST_DATASET = select_dataset()
TRAIN_COSTS = 1.0, 0.0, 0.0


@pytest.fixture
def model(tmp_path):
    """A job of which the hospital in `tmp_path` has spent some training budget."""
    model, contributor = create_model(build_job()), build_contributor(tmp_path, dataset=FIRST_DATASET)
    for _ in range(4):
        upload_update(contributor, model)
        model = advance_model(model)
    contributor.close()
    return model


def compute_split_costs(directory, dataset, model, logged_import_ids=(), listed_ids=()):
    """`listed_ids` are the hospital IDs under which the job has read the site. Its present one is 0."""
    contributor = build_contributor(directory, dataset=dataset)
    contributor.synchronize_costs(
        dict.fromkeys(contributor.ledger.accounts, SiteCosts()) | {model.job_id: SiteCosts("open", 1.0, {}, listed_ids)}
    )
    contributor.logged_import_ids = logged_import_ids
    contributor.compute(model)
    contributor.close()
    return [build_contributor(directory).ledger.get_job_cost(split, model.progress.job_id) for split in SPLITS]


def list_left_out_rows(directory, dataset, model, logged_import_ids=()):
    """Return the indices in EXAMPLES of the rows of `dataset` that a restarted hospital does not compute on."""
    with mock.patch("padsum.learning.contributor.compute_result", wraps=compute_result) as compute:
        assert compute_split_costs(directory, dataset, model, logged_import_ids)[1:] == [0, 0]
    all_digests, read_digests = (
        {digest for examples in item.splits.values() for digest in examples.iterate_digests()}
        for item in (dataset, compute.call_args_list[0].args[1])
    )
    return [index for index, digest in enumerate(EXAMPLES.iterate_digests()) if digest in all_digests - read_digests]


@pytest.mark.parametrize(
    ("changes", "expected_rows"),
    [
        ({"train": range(18), "test": [18, 19, *range(30, 40)]}, [18, 19]),
        ({"train": range(19), "test": [19, *range(30, 40)]}, [18, 19]),
        (
            {"train": range(18), "validation": [*range(20, 30), 40, 41], "test": [18, 19, *range(30, 40)]},
            [18, 19, 40, 41],
        ),
        ({"patient_indices": np.where(np.arange(60) == 3, 99, EXAMPLES.patient_indices)}, [2, 3]),
        ({"patient_indices": np.maximum(EXAMPLES.patient_indices, 1)}, [0, 1, 2, 3]),
        ({"patient_indices": np.arange(60, dtype=np.int32)}, list(range(40))),
        ({"patient_indices": np.arange(60, dtype=np.int32) // 4}, [*range(28), *range(32, 40)]),
    ],
    ids=["split", "one image", "beside a new patient", "one divided", "two joined", "all divided", "most joined"],
)
def test_job_leaves_out_a_patient_while_the_patient_has_moved(tmp_path, model, changes, expected_rows):
    for _ in range(2):
        assert list_left_out_rows(tmp_path, select_dataset(**changes), model) == expected_rows
    assert not list_left_out_rows(tmp_path, select_dataset(), model)


def test_opaque_trainer_gets_no_row_of_a_moved_patient(tmp_path):
    trainer = mock.Mock(wraps=ConstantTrainer(0.0))
    model = create_model(build_job(trainer="own:Trainer"), np.zeros(1000, np.float32))
    for dataset in (select_dataset(range(18), test=[18, 19]), select_dataset()):
        assert build_contributor(tmp_path, trainer, dataset).compute(model).error is None
        assert np.array_equal(trainer.train.call_args.args[1].features, EXAMPLES.features[:18])


def test_moved_patient_whose_images_are_then_replaced_stays_out(tmp_path, model):
    assert list_left_out_rows(tmp_path, select_dataset(range(18), test=[18, 19, *range(30, 40)]), model) == [18, 19]
    assert list_left_out_rows(tmp_path, select_dataset(range(18), test=range(30, 42)), model) == [40, 41]


def test_removed_image_that_returns_as_another_patients_is_left_out(tmp_path, model):
    assert not list_left_out_rows(tmp_path, select_dataset([0, *range(2, 20)]), model)
    patient_indices = np.where(np.arange(60) == 1, 1, EXAMPLES.patient_indices)
    assert list_left_out_rows(tmp_path, select_dataset(patient_indices=patient_indices), model) == [0, 1, 2, 3]
    assert not list_left_out_rows(tmp_path, select_dataset(), model)


def test_lack_of_memory_for_the_remaining_rows_gives_only_noise(tmp_path, model):
    contributor = build_contributor(tmp_path, dataset=select_dataset(range(18), test=[18, 19, *range(30, 40)]))
    with mock.patch.object(Examples, "select_rows", side_effect=MemoryError):
        contribution = contributor.compute(model)
    assert isinstance(contribution.error, MemoryError) and not contribution.values.any()


def test_import_that_was_read_in_part_is_refused_without_the_record(tmp_path, model):
    moved = select_dataset(range(18), test=[18, 19, *range(30, 40)])
    old_record = (path := get_record_path(tmp_path, model.job_id)).read_bytes()
    assert is_accepted(tmp_path, moved, model)
    path.write_bytes(old_record)
    assert list_left_out_rows(tmp_path, moved, model, logged_ids := (FIRST_DATASET.revision, moved.revision))
    path.unlink()
    assert not is_accepted(tmp_path, moved, model, logged_ids)


def test_new_rows_and_new_patient_numbers_cost_nothing(tmp_path, model):
    dataset = select_dataset([*range(40, 60), *range(20)], patient_indices=100 - EXAMPLES.patient_indices)
    assert compute_split_costs(tmp_path, dataset, model)[1:] == [0, 0]


def is_accepted(*arguments):
    try:
        compute_split_costs(*arguments)
    except JobRefusedError as error:
        assert "budget could be spent twice" in str(error)
        return False
    return True


@pytest.mark.parametrize("has_ledger", [False, True])
def test_job_leaves_out_a_new_patient_who_may_be_a_removed_one(tmp_path, model, has_ledger):
    for _ in range(2):
        dataset = select_dataset([*range(18), 42, 43], test=range(30, 42))
        assert list_left_out_rows(tmp_path, dataset, model) == [40, 41]
        if not has_ledger:
            (tmp_path / LEDGER_NAME).unlink(missing_ok=True)
    assert not list_left_out_rows(tmp_path, select_dataset([*range(20), 42, 43]), model)


@pytest.mark.parametrize("fractions", [None, (0.1, 0.1)])
@pytest.mark.parametrize(
    ("first_changes", "second_changes"),
    [
        ({"train": range(2, 20)}, {}),
        ({}, {}),
        ({"validation": range(22, 30)}, {"validation": range(22, 30)}),
        ({}, {"validation": range(22, 30)}),
        ({}, {"validation": [0, 1, *range(20, 30)]}),
    ],
    ids=["absent", "removed", "absent in validation", "removed from validation", "moved"],
)
def test_one_patient_does_not_decide_whether_new_patients_are_read(tmp_path, first_changes, second_changes, fractions):
    first = dataclasses.replace(select_dataset(**first_changes), split_fractions=fractions)
    model, contributor = create_model(build_job()), build_contributor(tmp_path, dataset=first)
    upload_update(contributor, model)
    contributor.close()
    second = select_dataset([*range(2, 20), *range(50, 60)], test=range(30, 50), **second_changes)
    rows = list_left_out_rows(tmp_path, dataclasses.replace(second, split_fractions=fractions), advance_model(model))
    assert [row for row in rows if row >= 2] == list(range(40, 50))


@pytest.mark.parametrize("seed", range(20))
def test_patient_with_new_images_in_any_split_costs_at_most_the_most_expensive_split(tmp_path, seed):
    """Patient 0 has other images in each split, and the record may be restored from an earlier copy."""
    generator, path = np.random.default_rng(seed), tmp_path / "record"
    split_costs, patient_cost, logged_ids, copies = np.zeros(3), 0.0, [], []
    for _ in range(20):
        rows, index = [[10, 11], [20, 21], [30, 31]], generator.integers(3)
        rows[index] = [2 * index, *rows[index]]
        dataset = select_dataset(*rows)
        if copies and generator.random() < 0.1:
            content, dataset, index = copies[generator.integers(len(copies))]
            path.write_bytes(content)
        (record := PatientRecord(path, dataset, split_costs.tolist(), logged_ids)).store_rows()
        logged_ids.append(dataset.revision)
        copies.append((path.read_bytes(), dataset, index))
        split_costs += (round_costs := generator.integers(0, 4, 3))
        patient_cost += round_costs[index] * (record.row_masks is None or record.row_masks[index][0])
        assert patient_cost <= split_costs.max()


@pytest.mark.parametrize("record", ["lost", "damaged", "of an earlier job", "of a copy that has sent nothing"])
def test_site_without_a_record_reads_only_the_import_that_the_log_names(tmp_path, model, record):
    logged_ids, other_dataset = (FIRST_DATASET.revision,), select_dataset(range(20, 40), range(10), range(10, 20))
    path = get_record_path(tmp_path, model.job_id)
    content = path.read_bytes()
    path.unlink()
    if record == "damaged":
        path.write_bytes(content[:-1] + b"\x07")
    elif record != "lost":
        assert is_accepted(tmp_path, other_dataset, create_model(build_job()) if "job" in record else model)
    assert not is_accepted(tmp_path, other_dataset, model, logged_ids)
    if "copy" not in record:
        assert compute_split_costs(tmp_path, FIRST_DATASET, model, logged_ids)[1:] == [0, 0]


@pytest.mark.parametrize("record", ["lost", "damaged", "old"])
def test_running_site_remembers_the_patients_of_a_record_that_is_no_longer_intact(tmp_path, record):
    model, contributor = create_model(build_job()), build_contributor(tmp_path, dataset=FIRST_DATASET)
    upload_update(contributor, model)
    content = (path := get_record_path(tmp_path, model.job_id)).read_bytes()
    contributor.site.datasets = {"default": select_dataset([*range(20), *range(40, 50)])}
    upload_update(contributor, model := advance_model(model))
    path.unlink()
    if record != "lost":
        path.write_bytes(content if record == "old" else content[:-1] + b"\x07")
    for _ in range(2):
        contributor.site.datasets = {"default": select_dataset(test=range(30, 50))}
        contributor.compute(model)
        assert contributor.site.budget.get_row_masks(model.job_id)[2].tolist() == [True] * 10 + [False] * 10
    contributor.site.datasets = {"default": select_dataset([*range(20), *range(40, 60)])}
    upload_update(contributor, model)


def test_charges_that_neither_a_record_nor_the_log_traces_count_for_every_split(tmp_path, model):
    charged_cost = build_contributor(tmp_path).ledger.get_account(model.job_id).charged_cost
    get_record_path(tmp_path, model.job_id).unlink()
    costs = compute_split_costs(tmp_path, select_dataset(range(30, 40), test=range(20)), model)
    assert costs == [charged_cost] * 3 and charged_cost > 0


def test_one_moved_patient_decides_no_refusal(tmp_path, model):
    contributor = build_contributor(tmp_path, dataset=select_dataset(range(18), test=[18, 19, *range(30, 40)]))
    upload_update(contributor, model)
    assert "leaves out 2 images" in contributor.local_problem


def test_old_record_accepts_only_logged_imports(tmp_path, model):
    old_record = get_record_path(tmp_path, model.job_id).read_bytes()
    extended, moved = select_dataset([*range(20), *range(40, 50)]), select_dataset(test=range(30, 50))
    logged_ids = FIRST_DATASET.revision, extended.revision
    assert is_accepted(tmp_path, extended, model, logged_ids[:1])
    get_record_path(tmp_path, model.job_id).write_bytes(old_record)
    assert not is_accepted(tmp_path, moved, model, logged_ids)
    assert is_accepted(tmp_path, FIRST_DATASET, model, logged_ids)
    assert not is_accepted(tmp_path, moved, model, logged_ids)
    assert is_accepted(tmp_path, extended, model, logged_ids)
    assert is_accepted(tmp_path, select_dataset([*range(20), *range(40, 60)]), model, logged_ids)


@pytest.mark.parametrize("has_uploaded", [False, True])
def test_record_traces_no_import_if_the_job_has_read_the_site_under_a_former_id(tmp_path, model, has_uploaded):
    logged_ids = (FIRST_DATASET.revision,)
    assert is_accepted(tmp_path, FIRST_DATASET, model, logged_ids, (7,))
    assert not is_accepted(tmp_path, select_dataset(test=range(30, 50)), model, logged_ids * has_uploaded, (7,))
    assert is_accepted(tmp_path, select_dataset(test=range(30, 50)), model, logged_ids * has_uploaded)


def test_refusal_for_a_former_id_names_the_setting(tmp_path, model):
    with pytest.raises(JobRefusedError, match=r"hospital IDs \[7\].*former_hospital_ids.*--accept"):
        compute_split_costs(tmp_path, select_dataset(), model, (), (7,))


def test_return_to_an_earlier_job_accepts_the_same_rows_under_a_new_revision(tmp_path, model):
    assert is_accepted(tmp_path, FIRST_DATASET, create_model(build_job()))
    assert is_accepted(tmp_path, select_dataset(), model, (FIRST_DATASET.revision,))


def test_return_to_an_earlier_job_reads_no_removed_patient_in_another_split(tmp_path, model):
    reduced = select_dataset(range(18))
    logged_ids = FIRST_DATASET.revision, reduced.revision
    assert is_accepted(tmp_path, reduced, model, logged_ids[:1])
    assert is_accepted(tmp_path, reduced, create_model(build_job()))
    assert is_accepted(tmp_path, reduced, model, logged_ids)
    moved = select_dataset(range(18), test=[18, 19, *range(30, 40)])
    assert list_left_out_rows(tmp_path, moved, model, logged_ids) == [18, 19]


def test_interleaved_jobs_each_follow_a_new_import_until_they_are_closed(tmp_path, model):
    other = create_model(build_job())
    assert is_accepted(tmp_path, FIRST_DATASET, other)
    extended = select_dataset(test=range(30, 42))
    assert all(is_accepted(tmp_path, extended, item, (FIRST_DATASET.revision,)) for item in (other, model))

    contributor = build_contributor(tmp_path, dataset=extended)
    contributor.synchronize_costs({model.job_id: SiteCosts("closed"), other.job_id: SiteCosts()})
    contributor.compute(other)
    assert [get_record_path(tmp_path, item.job_id).exists() for item in (model, other)] == [False, True]


def test_record_connects_a_new_import_with_the_logged_one(tmp_path, model):
    for count in (42, 44):
        assert is_accepted(tmp_path, select_dataset(test=range(30, count)), model, (FIRST_DATASET.revision,))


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
def test_patient_may_return_after_a_removal_whatever_decides_the_split(tmp_path, model, fractions):
    for changes in ({}, {"train": range(18)}):
        dataset = dataclasses.replace(select_dataset(**changes), split_fractions=fractions and (0.1, 0.1))
        assert compute_split_costs(tmp_path, dataset, model)[2] == 0
    dataset = dataclasses.replace(select_dataset(range(18), test=range(30, 42)), split_fractions=fractions)
    if fractions == (0.1, 0.3):
        assert not is_accepted(tmp_path, dataset, model)
    else:
        assert list_left_out_rows(tmp_path, dataset, model) == [40, 41]


def test_other_fractions_are_refused_whether_or_not_a_patient_has_moved(tmp_path, model):
    for fractions in ((0.1, 0.1), (0.1, 0.3), (0.1, 0.1)):
        dataset = dataclasses.replace(select_dataset(), split_fractions=fractions)
        assert is_accepted(tmp_path, dataset, model) == (fractions == (0.1, 0.1))


def test_equal_fractions_say_nothing_if_most_images_have_changed(tmp_path, model):
    dataset = dataclasses.replace(select_dataset(), split_fractions=(0.1, 0.1))
    assert compute_split_costs(tmp_path, dataset, model)[2] == 0
    splits = {name: dataclasses.replace(item, features=item.features + 1) for name, item in dataset.splits.items()}
    for _ in range(2):
        record = PatientRecord(
            get_record_path(tmp_path, model.job_id), dataclasses.replace(dataset, **splits), TRAIN_COSTS
        )
        assert [mask.any() for mask in record.row_masks] == [True, False, False]
        record.store_rows()


@pytest.mark.parametrize("listed_ids", [(), (0,), (0, 7)])
def test_listed_site_without_a_record_or_a_logged_import_is_refused(tmp_path, listed_ids):
    assert is_accepted(tmp_path, select_dataset(), create_model(build_job()), (), listed_ids) == (not listed_ids)


@pytest.mark.parametrize("has_record", [False, True])
def test_only_the_logged_import_is_trusted_for_the_rounds_of_a_former_id(tmp_path, model, has_record):
    if not has_record:
        get_record_path(tmp_path, model.job_id).unlink()
    dataset = select_dataset(test=range(30, 50))
    assert not is_accepted(tmp_path, dataset, model, (), (7,))
    assert is_accepted(tmp_path, dataset, model, (dataset.revision,), (7,))


@pytest.mark.parametrize("has_record", [False, True])
def test_import_that_a_former_id_has_read_in_part_needs_its_record(tmp_path, model, has_record):
    moved = select_dataset(range(18), test=[18, 19, *range(30, 40)])
    assert is_accepted(tmp_path, moved, model)
    if not has_record:
        get_record_path(tmp_path, model.job_id).unlink()
    contributor = build_contributor(tmp_path, dataset=moved)
    import_ids = FIRST_DATASET.revision, moved.revision
    contributor.synchronize_costs({model.job_id: SiteCosts("open", 1.0, {}, (7,), import_ids)})
    # JobAccepted tells a new hospital ID only of its present import.
    contributor.logged_import_ids = (moved.revision,)
    if has_record:
        contributor.compute(model)
        assert "leaves out 2 images" in contributor.local_problem
    else:
        with pytest.raises(JobRefusedError, match="not the only import"):
            contributor.compute(model)


def test_next_job_accepts_moved_patients_and_a_return_to_the_earlier_one_does_not(tmp_path, model):
    dataset = select_dataset(range(30, 40), test=range(20))
    assert compute_split_costs(tmp_path, dataset, create_model(build_job())) == [0, 0, 0]
    assert list_left_out_rows(tmp_path, dataset, model) == [*range(20), *range(30, 40)]
    assert not list_left_out_rows(tmp_path, FIRST_DATASET, model)


@pytest.mark.parametrize(("prefix", "has_ids"), [("", True), ("train_", True), ("", False)])
def test_import_records_the_fractions_only_if_patient_ids_decide_the_splits(tmp_path, prefix, has_ids):
    images = np.random.default_rng(0).integers(0, 256, (8, 32, 32), np.uint8)
    arrays = {"images": images, "labels": np.arange(8) % 2} | ({"patient_ids": np.arange(8)} if has_ids else {})
    np.savez(tmp_path / "mass.npz", **{prefix + name: array for name, array in arrays.items()})
    options = SourceOptions(one_image_per_patient=not has_ids)
    dataset = import_dataset(tmp_path / "mass.npz", tmp_path / "dataset", options=options, worker_count=1).dataset
    assert dataset.split_fractions == ((0.1, 0.1) if has_ids and not prefix else None)
    assert dataset.revision
    assert dataset.importer_version


def import_with_new_images(directory, seed, spellings):
    """Return eight fixed patients and one with an image per ID in `spellings`, and the split of that patient."""
    images = [np.random.default_rng(key).integers(0, 256, (8, 32, 32), np.uint8) for key in (0, seed)]
    patient_ids = [*(f"fixed-{index}" for index in range(8)), *spellings]
    labels = (np.arange(len(patient_ids)) >= 8).astype(int)
    source = directory / "mass.npz"
    np.savez(source, images=np.concatenate(images)[: len(labels)], labels=labels, patient_ids=patient_ids)
    options = SourceOptions(validation_fraction=0.3, test_fraction=0.3)
    dataset = import_dataset(source, directory / f"dataset-{seed}", options=options, worker_count=1).dataset
    return dataset, next(name for name, examples in dataset.splits.items() if examples.labels.any())


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(
    ("canonical_id", "spellings", "keeps_split"),
    [
        ("m\u00fcller-10", ["mu\u0308ller-10"], False),
        ("p10", ["\uff5010"], False),
        ("p10", ["p\u200b10"], False),
        ("10", ["1.0e+01"], False),
        ("m\u00fcller-10", ["m\u00fcller-10", "mu\u0308ller-10"], True),
        ("m\u00fcller-12", ["mu\u0308ller-12"], True),
    ],
)
def test_record_detects_that_another_spelling_of_an_id_has_moved_its_patient(
    tmp_path, canonical_id, spellings, keeps_split, is_reversed
):
    imports = [import_with_new_images(tmp_path, 1, [canonical_id]), import_with_new_images(tmp_path, 2, spellings)]
    (first, first_split), (second, second_split) = reversed(imports) if is_reversed else imports
    assert (first_split == second_split) == keeps_split
    PatientRecord(tmp_path / "record", first, (0, 0, 0)).store_rows()
    # The patient has new images, so they join only the train split, and only if no other one has cost more.
    split_costs = [float(name == first_split) for name in SPLITS]
    is_read = PatientRecord(tmp_path / "record", second, split_costs).row_masks is None
    assert is_read == (first_split == second_split == "train")
    assert (first.split_fractions == second.split_fractions == (0.3, 0.3)) == keeps_split


@pytest.mark.parametrize(
    ("patient_id", "split"), [("p10", ""), ("p\u200b10", ""), ("p10", "test")], ids=["plain", "spelling", "split"]
)
def test_one_patient_does_not_decide_whether_other_fractions_are_refused(tmp_path, patient_id, split):
    write_images(tmp_path, ["0.png", "1.png", "2.png"])
    rows = f"file,patient,split,mass\n0.png,a,,0\n1.png,b,,1\n2.png,{patient_id},{split},1\n"
    (tmp_path / "labels.csv").write_text(rows)
    for fraction in (0.1, 0.3, 0.1):
        options = SourceOptions(validation_fraction=fraction, test_fraction=fraction)
        dataset = import_dataset(tmp_path, tmp_path / "dataset", options=options, worker_count=1).dataset
        record = PatientRecord(tmp_path / "record", dataset, TRAIN_COSTS)
        assert record.has_other_fractions == (fraction == 0.3)
        if not record.has_other_fractions:
            record.store_rows()


def test_new_train_patient_is_left_out_once_another_split_has_cost_more(tmp_path):
    model = advance_to(create_model(build_job()), "test")
    contributor = build_contributor(tmp_path, dataset=FIRST_DATASET)
    upload_update(contributor, model)
    contributor.close()
    # Patient 15 of the test split may have become patient 20.
    contributor = build_contributor(tmp_path, dataset=select_dataset([*range(20), 40, 41], test=range(32, 40)))
    contributor.compute(model)
    assert "leaves out 2 images" in contributor.local_problem


def test_record_that_lacks_a_logged_import_admits_only_the_train_split(tmp_path, model):
    """The other import may have had the validation and test patients in the train split, with other images."""
    logged_ids = FIRST_DATASET.revision, "other"
    for _ in range(2):
        assert list_left_out_rows(tmp_path, FIRST_DATASET, model, logged_ids) == list(range(20, 40))
