"""`format_report` without a test round of the federation."""

import numpy as np
from msgspec.structs import replace

from benchmarks.evaluation_coverage import run_job
from padsum import api
from padsum.datasets.writer import save_dataset
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.head import BuiltinHead
from padsum.learning.model import create_model
from padsum.learning.weights import get_weights
from tests.support.learning import build_dataset, build_job, seed_noise


def test_text_report_of_an_exported_model_has_the_sites_figures(tmp_path):
    save_dataset(tmp_path / "dataset", dataset := build_dataset(200))
    with seed_noise(np.random.default_rng(0)):
        model = run_job(create_model(build_job(rounds=3)), [dataset] * 12)
    api.save_model(get_weights(model), tmp_path / "model.safetensors")
    report = api.build_report(tmp_path / "model.safetensors", data=tmp_path / "dataset")
    logits = BuiltinHead(model.job).compute_logits(model.parameters, dataset.test.features)
    (auc,) = compute_exact_auc(logits, dataset.test.labels)
    text = api.format_report(report)
    assert f" {auc:.3f} (" in text and "hospitals" not in text
    untested_text = api.format_report(replace(report, progress=model.progress))
    assert untested_text == f"The federation has no result, since the job has had no test round.\n\n{text}"
