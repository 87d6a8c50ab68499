"""A patient who is left out has no effect on any upload."""

from contextlib import closing
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from padsum.datasets.dataset import load_dataset
from padsum.datasets.writer import save_dataset
from padsum.learning.contributor import Contributor
from padsum.learning.job import PrivacySettings
from padsum.learning.local_work import LocalResult, compute_result
from padsum.learning.model import create_model
from padsum.learning.plugins.hosting import PrivateModuleTrainer
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.privacy.accounts import JobAccount, PatientSelection
from padsum.learning.privacy.selections import SelectedPatients
from padsum.learning.selected_rows import compute_on_selection
from padsum.learning.trainer import create_context
from tests.support.learning import advance_model, build_contributor, build_dataset, build_job, seed_noise

ROW_COUNT = 60
IS_SELECTED = np.arange(ROW_COUNT) // 2 % 3 > 0  # Each patient has two rows.


def map_splits(dataset, change):
    return replace(dataset, **{name: change(examples) for name, examples in dataset.splits.items()})


def build_stable_dataset(image_size=None):
    def add_patients(examples):
        indices = examples.patient_indices // 2
        images = image_size and np.random.default_rng(0).integers(0, 256, (ROW_COUNT, image_size, image_size), np.uint8)
        return replace(examples, patient_indices=indices, patient_hashes=indices.astype(np.uint64), images=images)

    return replace(map_splits(build_dataset(ROW_COUNT, 2), add_patients), patient_secret_id="secret")


def select_patients(is_selected):
    return SelectedPatients("import.1", np.arange(3 * ROW_COUNT // 2, dtype=np.uint64), np.tile(is_selected[::2], 3))


def spoil_left_out_rows(examples):
    features = np.where(IS_SELECTED[:, None], examples.features, np.nan)
    images = None if examples.images is None else np.where(IS_SELECTED[:, None, None], examples.images, 255)
    return replace(
        examples, features=features, labels=np.where(IS_SELECTED[:, None], examples.labels, 1), images=images
    )


def drop_left_out_rows(examples):
    return examples.select_rows(np.flatnonzero(IS_SELECTED))


def list_round_kinds(model):
    """Return one version for each kind of round."""
    models = {}
    while not model.is_finished:
        models.setdefault(model.progress.kind, model)
        model = advance_model(model)
    assert models.keys() >= {"training", "evaluation", "calibration", "test"}
    return models.values()


@pytest.mark.parametrize("hospital_level", ["label", "vector", "off"])
def test_builtin_head_computes_as_if_the_import_lacked_the_left_out_patients(hospital_level):
    dataset, patients = build_stable_dataset(), select_patients(IS_SELECTED)
    contributors = [
        build_contributor(dataset=map_splits(dataset, change), privacy=PrivacySettings(hospital_level=hospital_level))
        for change in (spoil_left_out_rows, drop_left_out_rows)
    ]
    ledger = contributors[0].ledger
    ledger.selections.add_selection(SelectedPatients("other.1", patients.hashes, ~patients.is_selected), ())
    selections = {"other.1": PatientSelection(budget=1e3, secret_id="secret")}
    ledger.merge_accounts({"01": JobAccount("closed", 1e3, {"train": 1e3}, selections=selections)})
    job = build_job(2, privacy=PrivacySettings(hospital_level=hospital_level))
    for model in list_round_kinds(create_model(job)):
        values = []
        for contributor in contributors:
            with seed_noise(np.random.default_rng(0)):
                values.append(Contributor(contributor.site).compute(model).values)
        assert np.array_equal(*values) and (values[0].any() or model.progress.kind == "evaluation")


@pytest.mark.parametrize("trainer_name", ["HEAD_TRAINER", "PIXEL_TRAINER"])
def test_module_computes_as_if_the_import_lacked_the_left_out_patients(tmp_path, trainer_name):
    pytest.importorskip("torch")
    from tests.support import torch_models

    dataset = build_stable_dataset(torch_models.IMAGE_SIZE)
    save_dataset(tmp_path, map_splits(dataset, spoil_left_out_rows))
    job, patients = build_job(2, trainer=getattr(torch_models, trainer_name)), select_patients(IS_SELECTED)
    with closing(PrivateModuleTrainer(job.trainer, create_context(job), 120, checks_scores=False)) as trainer:
        for model in list_round_kinds(create_model(*prepare_job(job, trainer))):
            results = []
            for compute in (
                lambda model: compute_on_selection(compute_result, model, load_dataset(tmp_path), trainer, patients),
                lambda model: compute_result(model, map_splits(dataset, drop_left_out_rows), trainer),
            ):
                with seed_noise(np.random.default_rng(0)):
                    results.append(compute(model))
            assert results[0].values.any() and results[0].error is None
            assert results[0].failure_signal == pytest.approx(0, abs=1e-6)
            np.testing.assert_allclose(results[0].values, results[1].values, atol=1e-5)


@pytest.mark.parametrize("has_module", [False, True])
@pytest.mark.parametrize("is_selected", [IS_SELECTED, IS_SELECTED & False, IS_SELECTED | True])
def test_every_row_takes_its_time_once(has_module, is_selected):
    def compute(model, dataset, trainer):
        for examples in filter(len, (dataset.train, dataset.test)):
            if trainer is None:
                row_counts.append(len(examples))
            else:
                trainer.compute_logits(model.parameters, examples.features)
        return LocalResult(dataset.train.labels)

    def compute_logits(_, inputs):
        row_counts.append(len(inputs))
        return inputs

    row_counts, trainer = [], SimpleNamespace(compute_logits=compute_logits) if has_module else None
    model, patients = create_model(build_job(2)), select_patients(is_selected)
    patients.is_selected[-1] = True  # So the test split is never empty.
    result = compute_on_selection(compute, model, build_stable_dataset(), trainer, patients)
    assert (len(result.values), sum(row_counts)) == (is_selected.sum(), 2 * ROW_COUNT)
