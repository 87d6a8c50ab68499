import csv
import os

import numpy as np
import pytest

from padsum import api
from padsum.datasets.synthetic import write_synthetic_directory
from padsum.errors import ConfigError, PadsumError
from tests.support.cluster import run_padsum
from tests.support.images import draw_image, encode_dicom


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("api")
    write_synthetic_directory(root / "images", 300, 1, 1, lambda *_: None)
    report = api.import_data(root / "images", root / "data", label_names="pneumonia", test_fraction=0.3)
    assert 60 < len(report.dataset.test) < 120
    job = api.build_job(root / "data", rounds=3, parameter_count=2000)
    api.save_model(api.simulate_job(job, root / "data", hospital_count=12).model, root / "model.safetensors")
    return root


def test_loaded_model_predicts_what_the_command_prints(root):
    paths = sorted((root / "images").glob("*.png"))[:40]
    result = api.predict(api.load_model(root / "model.safetensors"), paths)
    rows = list(csv.DictReader(run_padsum("predict", root / "model.safetensors", *paths).stdout.splitlines()))
    assert (result.labels, result.paths) == (("pneumonia",), [row["file"] for row in rows])
    assert result.probabilities[:, 0] == pytest.approx([float(row["pneumonia"]) for row in rows], abs=1e-6)


def test_contradictory_monochrome1_is_refused_unless_trusted(root, tmp_path):
    model, source = api.load_model(root / "model.safetensors"), tmp_path / "images"
    source.mkdir()
    (source / "a.dcm").write_bytes(encode_dicom(draw_image()))
    (source / "b.dcm").write_bytes(encode_dicom(~draw_image(), "MONOCHROME1", PresentationLUTShape="IDENTITY"))
    (source / "labels.csv").write_text("file,patient,pneumonia\na.dcm,1,1\nb.dcm,2,0\n")
    with pytest.raises(PadsumError, match=r"b\.dcm: .*--trust-monochrome1"):
        api.predict(model, source)
    assert list(api.predict(model, source, skip_invalid=True).problems) == [str(source / "b.dcm")]
    assert np.ptp(api.predict(model, source, trust_monochrome1=True).probabilities) < 1e-5
    assert len(api.import_data(source, tmp_path / "data", trust_monochrome1=True).source.labels) == 2
    with pytest.raises(PadsumError, match=r"b\.dcm: .*--trust-monochrome1"):  # Also from the cache.
        api.import_data(source, tmp_path / "data")


def test_simulation_takes_site_sizes_or_one_data_set_per_site(root, monkeypatch):
    sizes, create_contributors = [], api.simulation.create_contributors

    def record_sizes(job, datasets, plugins):
        sizes[:] = (len(item.train) for item in datasets)
        return create_contributors(job, datasets, plugins)

    monkeypatch.setattr(api.simulation, "create_contributors", record_sizes)
    job = api.build_job(root / "data", rounds=3, parameter_count=2000)
    api.simulate_job(job, root / "data", site_sizes=[20] + [1] * 11)
    assert len(sizes) == 12 and sizes[0] > 0.4 * sum(sizes)
    total_size = sum(sizes)
    assert api.simulate_job(job, [root / "data"] * 13).exact_metrics["pneumonia"] is not None
    assert sizes == [total_size] * 13
    with pytest.raises(ConfigError, match="hospital_count=20 differs"):
        api.simulate_job(job, [root / "data"] * 13, hospital_count=20)


def test_unknown_import_option_is_named(root):
    with pytest.raises(ConfigError, match=r"\['lables'\]"):
        api.import_data(root / "images", root / "other", lables="x")


@pytest.mark.skipif(os.geteuid(), reason="only root can change an owner")
def test_import_by_root_belongs_to_the_owner_of_the_directory(root, tmp_path):
    os.chown(tmp_path, 1234, 1235)
    for _ in range(2):
        api.import_data(root / "images", tmp_path / "new" / "data", one_image_per_patient=True)
        assert {(path.stat().st_uid, path.stat().st_gid) for path in tmp_path.rglob("*")} == {(1234, 1235)}
