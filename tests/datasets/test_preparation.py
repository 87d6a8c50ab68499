from padsum.bench.layout import RunLayout
from padsum.bench.provision import provision_local_run
from padsum.bench.scenario import read_scenario
from padsum.datasets.dataset import load_dataset
from padsum.datasets.synthetic import write_synthetic_archive
from padsum.operations.ports import PortAllocator


def test_benchmark_data_has_the_views_of_its_job(tmp_path):
    write_synthetic_archive(data_path := tmp_path / "data.npz", 60)
    (path := tmp_path / "scenario.toml").write_text(
        f'duration_s = 9\nfederation.hospitals = 12\ntraining.data = "{data_path}"\njob.views = ["frontal"]'
    )
    with PortAllocator() as allocator:
        federation = provision_local_run(read_scenario(path), RunLayout(tmp_path / "run"), allocator)
    assert {load_dataset(item.learning.data).selection.views for item in federation.hospitals} == {("frontal",)}
