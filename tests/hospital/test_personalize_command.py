from dataclasses import replace

import pytest
from msgspec import structs

from padsum.datasets.policy import Selection, UnlistedSources
from padsum.datasets.writer import save_dataset
from padsum.hospital.model_store import ModelStore
from padsum.learning.admission import JobRefusedError
from padsum.learning.model import create_model
from padsum.learning.weights import load_weights
from padsum.operations.personalization import personalize_job
from tests.support.cluster import run_padsum
from tests.support.learning import build_dataset, build_job


def test_command_prints_three_aucs_and_changes_nothing_in_the_bundle(config, tmp_path_factory):
    bundle_directory, directory = config.bundle_directory, tmp_path_factory.mktemp("output")
    save_dataset(directory / "dataset", build_dataset(500))
    path = bundle_directory / "node.toml"
    path.write_text(path.read_text().replace("[learning]\n", f'[learning]\ndata = "{directory / "dataset"}"\n'))
    command = "site", "personalize", bundle_directory, "-o", directory / "adapted.safetensors"
    ModelStore(config.data_directory).write_model(create_model(build_job(backbone="other")))
    assert "job.backbone='other' differs" in run_padsum(*command, expected_exit_code=1).stderr
    ModelStore(config.data_directory).write_model(create_model(build_job(name="study")))
    expected_paths = set(bundle_directory.rglob("*"))

    federated_auc, local_auc, adapted_auc = map(float, run_padsum(*command).stdout.splitlines()[2].split()[:3])

    assert federated_auc < 0.8 < 0.95 < min(local_auc, adapted_auc)
    assert load_weights(command[-1]).job.name == "study"
    assert set(bundle_directory.rglob("*")) == expected_paths
    assert "--overwrite" in run_padsum(*command, expected_exit_code=2).stderr


async def test_data_set_whose_negatives_may_be_positive_for_the_job_is_refused(config, tmp_path_factory):
    directory, dataset = tmp_path_factory.mktemp("dataset"), build_dataset(50)
    save_dataset(directory, replace(dataset, selection=Selection(unlisted_sources=UnlistedSources(others="negative"))))
    config = structs.replace(config, learning=structs.replace(config.learning, data=directory))
    job = build_job(label_map={"subtype": dataset.label_names})
    ModelStore(config.data_directory).write_model(create_model(job))
    with pytest.raises(JobRefusedError, match="subtype"):
        await personalize_job(config, None)
