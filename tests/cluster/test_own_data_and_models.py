"""Imported files, optional backbones and plug-in trainers, each through a running cluster."""

import asyncio
import csv
import importlib
import json
import os
from dataclasses import replace

import numpy as np
import pytest
import safetensors.numpy

from padsum import api
from padsum.datasets.dataset import load_dataset
from padsum.datasets.images import decode_image
from padsum.datasets.policy import LabelPolicy
from padsum.datasets.source import NIH_LABEL_NAMES
from padsum.datasets.synthetic import draw_examples
from padsum.datasets.writer import save_dataset
from padsum.errors import PadsumError
from tests.support import faulty_trainer
from tests.support.cluster import FEATURE_COUNT, run_padsum, start_cluster, write_dataset
from tests.support.images import encode_dicom, encode_image, write_onnx_backbone

HOSPITAL_COUNT = 11
POLICY = {"collusion_threshold": 1, "min_participants": 10}


def start_idle_cluster(directory, learning, hospital_count=HOSPITAL_COUNT, **overrides):
    table = {"hospital_count": hospital_count, "policy": POLICY, "job": None, "rounds": {"interval_s": 0}}
    return start_cluster(directory, {**table, "learning": learning, **overrides})


def start_job(cluster, data_directory, *assignments):
    options = [part for assignment in assignments for part in ("--set", assignment)]
    run_padsum("job", "start", cluster.directory, "--data", data_directory, *options)


def export_finished_model(cluster):
    # The timeout applies to each round, since the whole job's duration depends on the number of cores.
    status = cluster.wait_for_status(lambda _: True, "a leader answers")
    while not status.is_job_finished:
        status = cluster.wait_for_status(
            lambda later, earlier=status: later.is_job_finished or later.saved_round_count > earlier.saved_round_count,
            "the job saves a round or finishes",
        )
    model_path = cluster.directory / "model.safetensors"
    run_padsum("export", cluster.directory, "--output", model_path)
    return status, model_path


def read_test_aucs(*arguments, column="test_auc"):
    return [float(row[column]) for row in csv.DictReader(run_padsum("predict", *arguments).stdout.splitlines())]


def test_dicom_and_png_files_with_14_labels_train_on_an_onnx_backbone_and_mismatches_are_named(tmp_path):
    onnxruntime = pytest.importorskip("onnxruntime")
    images, data, backbone = tmp_path / "images", tmp_path / "imported", f"onnx:{tmp_path}/backbone.onnx"
    images.mkdir()
    write_onnx_backbone(tmp_path / "backbone.onnx", ("batch", 1, 96, 96))
    rows = ["Image Index,Finding Labels,Patient ID"]
    for index, (image, labels) in enumerate(draw_examples(2000, label_count=14)):
        name = f"{index}.dcm" if index % 2 else f"{index}.png"
        inverted = 4095 - image.astype(np.uint16) * 16
        (images / name).write_bytes(encode_dicom(inverted, "MONOCHROME1", 12) if index % 2 else encode_image(image))
        rows.append(f"{name},{'|'.join(np.array(NIH_LABEL_NAMES)[labels == 1]) or 'No Finding'},{index // 2}")
    (images / "labels.csv").write_text("\n".join(rows))
    run_padsum("data", "import", images, "--output", data, "--backbone", backbone, "--workers", 2)
    dataset = load_dataset(data)
    save_dataset(tmp_path / "backbone", replace(dataset, backbone="builtin-v1"))
    save_dataset(tmp_path / "labels", replace(dataset, label_names=(*NIH_LABEL_NAMES[:-1], "fracture")))
    save_dataset(tmp_path / "policy", replace(dataset, label_policy=LabelPolicy(uncertain="positive")))
    save_dataset(tmp_path / "patients", replace(dataset, train=replace(dataset.train, patient_indices=None)))
    hospitals = [{"learning": {"data": str(tmp_path / name)}} for name in ("backbone", "labels", "policy", "patients")]

    # Over a quarter of the roster refuses, so the job has no feature statistic.
    with start_idle_cluster(tmp_path, {"data": str(data)}, HOSPITAL_COUNT + 4, hospital=hospitals) as cluster:
        start_job(cluster, data, "rounds=40", "parameter_count=16000")
        status = cluster.wait_for_status(
            lambda status: all(hospital.problem for hospital in status.hospitals[:4]), "four hospitals refuse the job"
        )
        assert (
            f"job.backbone='{dataset.backbone}' differs from this hospital's 'builtin-v1'"
            in status.hospitals[0].problem
        )
        assert "job.labels=" in status.hospitals[1].problem and "fracture" in status.hospitals[1].problem
        assert "label policy is --uncertain positive" in status.hospitals[2].problem
        assert "no patient index" in status.hospitals[3].problem
        status, model_path = export_finished_model(cluster)
        run_padsum("export", cluster.directory, "-o", tmp_path / "model.onnx", "--backbone", backbone)
    assert [hospital.last_included_round_id for hospital in status.hospitals[:4]] == [None] * 4
    assert len(status.job.evaluations[-1].labels) == 14
    # The daemons' noise has no seed, and moves the large train split's AUC half as much as the test split's.
    assert np.mean(read_test_aucs(model_path, data, column="train_auc")) > 0.715
    assert np.mean(read_test_aucs(model_path, data)) > 0.69
    output = run_padsum("predict", model_path, images / "0.png", images / "1.dcm", "--backbone", backbone).stdout
    assert [len(row) for row in csv.reader(output.splitlines())] == [15, 15, 15]
    batch = np.stack([decode_image((images / name).read_bytes(), 96).pixels[None] for name in ("0.png", "1.dcm")])
    (probabilities,) = onnxruntime.InferenceSession(tmp_path / "model.onnx").run(None, {"images": batch})
    expected = np.array([row[1:] for row in csv.reader(output.splitlines()[1:])], float)
    np.testing.assert_allclose(probabilities, expected, atol=1e-4)
    assert safetensors.numpy.load_file(model_path)["center"].shape == (dataset.feature_count,)


def test_warm_start_is_evaluated_first_and_an_unused_setting_is_named(tmp_path):
    data, warnings = tmp_path / "dataset", []
    with start_idle_cluster(tmp_path, {}) as cluster:
        api.start_job(cluster.directory, api.build_job(data, rounds=4, parameter_count=1000))
        api.wait_for_job(cluster.directory)
        initial = api.export_model(cluster.directory, tmp_path / "model")
        job = api.build_job(data, rounds=4, parameter_count=1000, learning_rate=3)
        api.start_job(cluster.directory, job, tmp_path / "model", warnings.append)
        first_evaluation = api.wait_for_job(cluster.directory).evaluations[0]
        evaluated = api.fetch_model(cluster.directory, round_id=first_evaluation.round_id)
    assert any("ignores learning_rate=3" in warning for warning in warnings)
    assert first_evaluation.round_count == 1
    assert first_evaluation.mean_auc > 0.7
    np.testing.assert_array_equal(evaluated.parameters, initial.parameters)


def test_pytorch_trainer_learns(tmp_path):
    pytest.importorskip("torch")
    trainer = "padsum.learning.examples.torch_trainer:TorchTrainer"
    with start_idle_cluster(tmp_path, {"trainer": trainer, "privacy": {"enabled": False}}) as cluster:
        assignments = (f'trainer="{trainer}"', "rounds=20", "privacy.enabled=false", "trainer_options.step_count=20")
        start_job(cluster, tmp_path / "dataset", *assignments)
        status, model_path = export_finished_model(cluster)
    assert status.job.evaluations[-1].mean_auc > 0.9
    assert read_test_aucs(model_path, tmp_path / "dataset", "--trainer", trainer)[0] > 0.9


def test_module_goes_from_start_to_report_through_the_api_under_default_privacy(tmp_path):
    trainer, data = pytest.importorskip("tests.support.torch_models").HEAD_TRAINER, tmp_path / "dataset"

    async def read_in_event_loop():
        return api.read_history(cluster.directory)

    with start_idle_cluster(tmp_path, {"trainer": trainer}) as cluster:
        api.start_job(cluster.directory, api.build_job(data, trainer=trainer, rounds=30))
        assert api.wait_for_job(cluster.directory) == asyncio.run(read_in_event_loop())
        weights = api.export_model(cluster.directory, tmp_path / "model", best=True)
        first_version = api.start_job(
            cluster.directory, api.build_job(data, trainer=trainer, rounds=10**6), tmp_path / "model"
        )
        run_padsum("job", "update", cluster.directory, "--set", "name=second")
        assert (
            "timeout_s=0" in run_padsum("job", "wait", cluster.directory, "--timeout", 0, expected_exit_code=1).stderr
        )
        cluster.wait_for_rounds(2)
        run_padsum("job", "stop", cluster.directory)
        with pytest.raises(PadsumError, match="has stopped job 'second'"):
            api.wait_for_job(cluster.directory)
        assert "no test round" in run_padsum("report", cluster.directory, "-o", tmp_path / "report.html").stdout
        options = ("--job", 1, "--json", "--data", data, "--trainer", trainer)
        report = json.loads(run_padsum("report", cluster.directory, *options).stdout)
    assert np.array_equal(first_version.parameters, weights.parameters)
    (federated,), (exact,) = report["test_metrics"].values(), report["local_metrics"].values()
    assert exact["estimates"]["auc"]["value"] > 0.85
    assert federated["estimates"]["auc"]["value"] == pytest.approx(exact["estimates"]["auc"]["value"], abs=0.1)
    assert 30 * 10 <= sum(hospital["round_count"] for hospital in report["hospitals"]) <= 30 * HOSPITAL_COUNT


def test_flower_client_needs_no_imported_data_set(tmp_path):
    flower_client = pytest.importorskip("tests.support.flower_client")
    trainer = f"flower:{flower_client.__file__}:client_fn"
    for hospital_id in range(HOSPITAL_COUNT):
        np.savez(tmp_path / f"{hospital_id}.npz", features=np.eye(4), labels=np.ones((4, 1)))
    # All hospitals import Flower within training_s, and share this machine's cores.
    training_s = max(5, 80 // len(os.sched_getaffinity(0)))
    (tmp_path / "job.toml").write_text(
        f'backbone = "none"\ntrainer = "{trainer}"\nrounds = 4\ntraining_s = {training_s}\ntensor_roles.local = [1]\n'
        f'trainer_options = {{data-directory = "{tmp_path}", feature-count = 4, learning-rate = 0.5}}'
    )
    with start_idle_cluster(tmp_path, {"trainer": trainer, "data": None}) as cluster:
        assert "5 parameters" in run_padsum("job", "start", cluster.directory, tmp_path / "job.toml").stdout
        status, _ = export_finished_model(cluster)
    assert status.job.job.get_clip_norm() == 1 / 4


def test_flower_project_with_the_message_api_trains(tmp_path):
    pytest.importorskip("flwr")
    project = importlib.import_module("tests.learning.plugins.test_flower_app")
    trainer = project.write_project(tmp_path)
    (tmp_path / "job.toml").write_text(f'backbone = "none"\ntrainer = "{trainer}"\nrounds = 2\nprivacy.enabled = false')
    with start_idle_cluster(tmp_path, {"trainer": trainer, "data": None, "privacy": {"enabled": False}}) as cluster:
        assert "5 parameters" in run_padsum("job", "start", cluster.directory, tmp_path / "job.toml").stdout
        _, model_path = export_finished_model(cluster)
    # The app replies with the ServerApp's lr=0.25 and mu=3. Clipping keeps only the direction.
    lr, mu = safetensors.numpy.load_file(model_path)["arrays.0"][:2]
    assert mu > 0.03
    assert mu == pytest.approx(12 * lr, rel=0.2)


def test_flower_app_follows_the_schedule_in_its_servers_loop(tmp_path):
    pytest.importorskip("flwr.serverapp.strategy")
    project = importlib.import_module("tests.learning.plugins.test_flower_schedule")
    # Each of the server's rates 12, 6 and 3 moves another parameter.
    update = "msg.content['arrays']['0'].numpy() + 0.01 * (np.array([12, 6, 3, 1.5, 0]) == config['lr'])"
    client = project.CLIENT.replace("np.float32(values)", update)
    trainer = project.write_project(tmp_path, client, project.SERVERS["loop"])
    (tmp_path / "job.toml").write_text(
        f'backbone = "none"\ntrainer = "{trainer}"\nrounds = 3\noptimizer = "fedavg"\nprivacy.enabled = false'
    )
    learning = {"trainer": trainer, "data": None, "privacy": {"enabled": False}}
    with start_idle_cluster(tmp_path, learning, rounds={"max_active_rounds": 1}) as cluster:
        run_padsum("job", "start", cluster.directory, tmp_path / "job.toml")
        _, model_path = export_finished_model(cluster)
    assert safetensors.numpy.load_file(model_path)["arrays.0"] == pytest.approx([0.01] * 3 + [0] * 2, abs=0.003)


def test_unmodified_flower_client_learns(tmp_path):
    flower_client = pytest.importorskip("tests.support.flower_client")
    trainer = f"flower:{flower_client.__file__}:client_fn"
    write_dataset(tmp_path / "own-data")
    examples = load_dataset(tmp_path / "own-data").train
    for hospital_id in range(HOSPITAL_COUNT):
        np.savez(tmp_path / f"{hospital_id}.npz", features=examples.features, labels=examples.labels)
    options = {"data-directory": f'"{tmp_path}"', "feature-count": FEATURE_COUNT, "learning-rate": 0.5}
    with start_idle_cluster(tmp_path, {"trainer": trainer, "privacy": {"enabled": False}}) as cluster:
        assignments = [f"trainer_options.{key}={value}" for key, value in options.items()] + ["tensor_roles.local=[1]"]
        start_job(
            cluster, tmp_path / "dataset", f'trainer="{trainer}"', "rounds=10", "privacy.enabled=false", *assignments
        )
        _, model_path = export_finished_model(cluster)
    scoring_trainer = trainer.replace(":client_fn", ":scoring_client_fn")
    assert read_test_aucs(model_path, tmp_path / "dataset", "--trainer", scoring_trainer)[0] > 0.9


def test_failing_trainers_cost_only_their_own_turns(tmp_path):
    trainer = f"{faulty_trainer.__file__}:FaultyTrainer"
    problems = {"hang": "no result within timeout_s=5", "raise": "RuntimeError", "nan": "NaN"}
    for hospital_id, fault in enumerate(problems):
        (tmp_path / str(hospital_id)).write_text(fault)
    learning = {"trainer": trainer, "trainer_timeout_s": 5, "privacy": {"enabled": False}}
    with start_idle_cluster(tmp_path, learning, HOSPITAL_COUNT + 3, rounds={"interval_s": 0.5}) as cluster:
        assignments = (f'trainer="{trainer}"', f'trainer_options.fault_directory="{tmp_path}"', "evaluation_interval=0")
        start_job(cluster, tmp_path / "dataset", "rounds=100000", "privacy.enabled=false", *assignments)
        for hospital_id, problem in enumerate(problems.values()):
            cluster.wait_for_status(
                lambda status, index=hospital_id, text=problem: text in status.hospitals[index].problem, problem
            )
        status = cluster.wait_for_rounds(3)
        assert [hospital.last_included_round_id for hospital in status.hospitals[:3]] == [None] * 3
        # The text of an exception stays at the hospital.
        assert "injected failure" in (cluster.directory / "logs" / "hospital-1.log").read_text()
        assert "injected failure" not in status.hospitals[1].problem
        for hospital_id in range(3):
            (tmp_path / str(hospital_id)).unlink()
        for hospital_id in range(3):
            cluster.wait_for_inclusion(hospital_id)
