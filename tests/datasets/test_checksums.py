import pytest

from padsum.datasets.dataset import DataError, load_dataset
from padsum.datasets.writer import save_dataset
from tests.support.learning import build_dataset


@pytest.mark.parametrize("array_name", ["features", "labels", "patient_indices"])
def test_flipped_bit_in_an_array_is_refused_by_name(tmp_path, array_name):
    save_dataset(tmp_path, build_dataset(600))
    load_dataset(tmp_path)
    (path,) = tmp_path.glob(f"validation-{array_name}-*.npy")
    content = bytearray(path.read_bytes())
    content[-4] ^= 1
    path.write_bytes(content)
    with pytest.raises(DataError, match=f"{path.name} is damaged"):
        load_dataset(tmp_path)
