import numpy as np
import pytest

from padsum.datasets.importer import import_dataset
from padsum.datasets.source import NIH_LABEL_NAMES
from padsum.datasets.synthetic import draw_examples
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.learning.scoring import compute_label_aucs, compute_mean_auc
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from tests.support.images import encode_image, write_onnx_backbone
from tests.support.learning import seed_noise


def measure_mean_auc(tmp_path, image_count, participation):
    pytest.importorskip("onnxruntime")
    (images := tmp_path / "images").mkdir()
    write_onnx_backbone(tmp_path / "backbone.onnx", ("batch", 1, 96, 96))
    rows = ["Image Index,Finding Labels,Patient ID"]
    for index, (image, labels) in enumerate(draw_examples(image_count, label_count=14)):
        (images / f"{index}.png").write_bytes(encode_image(image))
        rows.append(f"{index}.png,{'|'.join(np.array(NIH_LABEL_NAMES)[labels == 1]) or 'No Finding'},{index // 2}")
    (images / "labels.csv").write_text("\n".join(rows))
    dataset = import_dataset(images, tmp_path / "dataset", f"onnx:{tmp_path}/backbone.onnx", worker_count=1).dataset
    job = JobSpec("job", 40, dataset.backbone, dataset.feature_count, dataset.label_names, parameter_count=16_000)
    aucs = []
    for seed in range(4):
        with seed_noise(np.random.default_rng(seed)):
            contributors = create_contributors(job, [dataset] * 11)
            *_, last_round = simulate_rounds(create_model(job), contributors, participation)
        aucs.append(compute_mean_auc(compute_label_aucs(last_round.model, dataset.test)))
    return np.mean(aucs)


def test_eleven_sites_with_a_thousand_images_and_14_labels_learn(tmp_path):
    """So few patients stay far below the limit on a label's weight, which makes this the noisiest usual case."""
    assert (
        measure_mean_auc(tmp_path, 1000, Participation(0, margin_count=1)) > 0.65
    )  # It is 0.661, with a standard error of 0.01.


def test_eleven_sites_with_two_thousand_images_and_14_labels_learn(tmp_path):
    assert measure_mean_auc(tmp_path, 2000, Participation(0)) > 0.68  # It is 0.697.
