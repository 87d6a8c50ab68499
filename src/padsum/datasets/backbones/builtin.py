"""The built-in backbone: two layers of fixed random convolutions. See journal/decisions/backbones.md."""

from typing import Final

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from padsum.datasets.backbones.backbone import standardize_rows

BUILTIN_IDENTITY: Final = "builtin-v1"
_CHANNEL_COUNT: Final = 16
_GRID_SIZE: Final = 6
LOG_OFFSET: Final = np.float32(0.02)
_BATCH_SIZE: Final = 8  # The patch matrices of a batch fit in the L2 cache.


class BuiltinBackbone:
    """Log energies of 16 texture filters on a 6 x 6 grid. Any change to the output needs a new identity."""

    identity = BUILTIN_IDENTITY
    image_size = 96
    feature_count = _CHANNEL_COUNT * _GRID_SIZE**2

    def __init__(self) -> None:
        # NumPy guarantees the stream of RandomState across releases, but not that of Generator.
        random_state = np.random.RandomState(0)
        # Per layer: the filters, the stride of the convolution and the side of a pooling cell.
        self.layers = (
            (_draw_filters(random_state, kernel_size=5, input_count=1), 2, 2),
            (_draw_filters(random_state, kernel_size=3, input_count=_CHANNEL_COUNT), 1, 4),
        )

    def compute_features(self, images: NDArray[np.float32]) -> NDArray[np.float32]:
        features = np.empty((len(images), self.feature_count), np.float32)
        for start in range(0, len(images), _BATCH_SIZE):
            batch = images[start : start + _BATCH_SIZE]
            maps = standardize_rows(batch.reshape(len(batch), -1)).reshape(*batch.shape, 1)
            for filters, stride, cell_size in self.layers:
                maps = _pool_average(_convolve_and_rectify(maps, filters, stride), cell_size)
            features[start : start + _BATCH_SIZE] = np.log(maps + LOG_OFFSET).reshape(len(batch), -1)
        return features


def _draw_filters(random_state: np.random.RandomState, kernel_size: int, input_count: int) -> NDArray[np.float32]:
    """Return filters with mean 0 and norm 1, with shape (kernel_size, kernel_size, input_count, channels)."""
    filters = random_state.standard_normal((kernel_size, kernel_size, input_count, _CHANNEL_COUNT))
    filters -= filters.mean(axis=(0, 1, 2))
    filters /= np.sqrt(np.square(filters).sum(axis=(0, 1, 2)))
    return filters.astype(np.float32)


def _convolve_and_rectify(maps: NDArray[np.float32], filters: NDArray[np.float32], stride: int) -> NDArray[np.float32]:
    kernel_size = len(filters)
    margin = (kernel_size // 2, kernel_size // 2)
    padded = np.pad(maps, ((0, 0), margin, margin, (0, 0)), mode="edge")
    windows = sliding_window_view(padded, (kernel_size, kernel_size), axis=(1, 2))[:, ::stride, ::stride]
    responses: NDArray[np.float32] = np.tensordot(windows.transpose(0, 1, 2, 4, 5, 3), filters, axes=3)
    np.maximum(responses, 0, out=responses)
    return responses


def _pool_average(maps: NDArray[np.float32], cell_size: int) -> NDArray[np.float32]:
    rows = sum((maps[:, offset::cell_size] for offset in range(1, cell_size)), maps[:, ::cell_size])
    cells = sum((rows[:, :, offset::cell_size] for offset in range(1, cell_size)), rows[:, :, ::cell_size])
    return cells / np.float32(cell_size**2)
