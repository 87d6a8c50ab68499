"""The backbone interface."""

from typing import Final, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from padsum.errors import PadsumError

DEFAULT_IMAGE_SIZE: Final = 224
# An `hf:` identity ends with this if its processor does more than `image_mean` and `image_std` say.
PROCESSOR_SUFFIX: Final = "+processor"
# A name with this applies only those two, as the data sets and models of release 0.5.0 did.
MEAN_STD_SUFFIX: Final = "+mean-std"


class BackboneError(PadsumError):
    """A backbone cannot be loaded or run."""


class Backbone(Protocol):
    """A frozen function from grayscale images to features. Equal identities mean equal functions."""

    identity: str
    image_size: int
    feature_count: int

    def compute_features(self, images: NDArray[np.float32]) -> NDArray[np.float32]:
        """Map (n, image_size, image_size) values in [0, 1] to (n, feature_count), on one core."""


@runtime_checkable
class OnnxConvertible(Backbone, Protocol):
    channel_count: int

    def serialize_onnx(self) -> bytes:
        """Return a graph from (batch, channel_count, image_size, image_size) to features, or to maps of them."""


def standardize_rows(rows: NDArray[np.float32]) -> NDArray[np.float32]:
    """Give each vector along the last axis mean 0 and variance 1. A constant vector becomes zero."""
    centered = rows - rows.mean(axis=-1, keepdims=True)
    deviation = np.sqrt(np.mean(np.square(centered), axis=-1, keepdims=True))
    standardized: NDArray[np.float32] = centered / np.maximum(deviation, np.float32(1e-6))
    return standardized


def embed_images(backbone: Backbone, images: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return the standardized features that data sets store and that heads receive."""
    features = backbone.compute_features(images)
    if not np.isfinite(features).all():
        raise BackboneError(f"backbone {backbone.identity} returned non-finite features")
    return standardize_rows(features)
