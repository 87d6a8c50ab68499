from padsum.datasets.writer import save_dataset
from padsum.hospital.model_store import ModelStore
from padsum.learning.model import create_model
from padsum.learning.weights import load_weights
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
