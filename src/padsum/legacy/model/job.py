"""The specification of a training job, which the round log commits as part of the model."""

import math
from typing import Annotated, Final, Literal

import msgspec

BUILTIN_TRAINER: Final = "builtin"
NO_BACKBONE: Final = "none"
MODULE_PREFIX: Final = "torch:"
FLOWER_PREFIX: Final = "flower:"
_DEFAULT_CLIP_NORM: Final = 0.5
_BOUNDED_CLIP_NORM: Final = 0.1  # At it, small hospitals too reach the bound on their norm.

HospitalLevel = Literal["off", "label", "vector"]  # From the weakest to the strongest.
OptimizerName = Literal["fedavg", "momentum", "adam"]


class PrivacySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Patient-level differential privacy over all rounds of one job."""

    enabled: bool = True
    epsilon: float = 8.0
    delta: float = 1e-5
    hospital_level: HospitalLevel = "label"


class TensorLayout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A plug-in's tensor, which equals `scale` times its flat parameters, or their magnitude if `is_variance`.

    The first layout of a module with frozen tensors has their `frozen_fingerprint`, except in releases up to 0.3.0.
    """

    name: str
    shape: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]
    scale: float = 1.0
    is_variance: bool = False
    frozen_fingerprint: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET

    @property
    def size(self) -> int:
        return math.prod(self.shape)


class JobSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`rounds` counts all saved rounds: centering, training and evaluation."""

    name: str = "job"
    rounds: int = 600

    backbone: str = "builtin-v1"
    feature_count: int = 576
    labels: tuple[str, ...] = ("pneumonia",)

    trainer: str = BUILTIN_TRAINER
    trainer_options: dict[str, bool | int | float | str] = {}
    parameter_count: int = 150_000

    optimizer: OptimizerName = "momentum"
    learning_rate: float | None = None
    clip_norm: float | None = None
    max_hospital_weight: int = 1000
    evaluation_interval: int | None = None

    bits: Literal[8, 4, 2] = 8
    coordinate_fraction: float = 1.0
    control_variates: bool = False

    privacy: PrivacySettings = PrivacySettings()
    label_policy: dict[str, str] | None = None
    tensors: tuple[TensorLayout, ...] = ()  # From the plug-in when the job starts, so that an export runs no code.
    views: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    label_map: dict[str, tuple[str, ...]] | msgspec.UnsetType = msgspec.UNSET

    def get_clip_norm(self) -> float:
        """Return the bound on a record's gradient if `clips_patients`, or else on a plug-in's whole update."""
        if self.clip_norm is not None:
            return self.clip_norm
        if self.balances_classes:
            return _BOUNDED_CLIP_NORM
        # The noise that a plug-in's parameters collect over a job grows with clip_norm * rounds.
        is_private_plugin = self.has_plugin and not self.clips_patients and self.privacy.enabled
        return min(1 / self.rounds, _DEFAULT_CLIP_NORM) if is_private_plugin else _DEFAULT_CLIP_NORM

    @property
    def has_data(self) -> bool:
        return self.backbone != NO_BACKBONE

    @property
    def has_builtin_head(self) -> bool:
        return self.trainer == BUILTIN_TRAINER

    @property
    def has_module(self) -> bool:
        return is_module_path(self.trainer)

    @property
    def has_center(self) -> bool:
        """Whether the first `feature_count` parameters are the feature center, which a centering round estimates."""
        return self.clips_patients

    @property
    def clips_patients(self) -> bool:
        """Whether a hospital sends a sum of clipped per-patient gradients, instead of one clipped update."""
        return self.has_builtin_head or self.has_module

    @property
    def hospital_level(self) -> HospitalLevel:
        return self.privacy.hospital_level if self.privacy.enabled else "off"

    @property
    def has_flower_client(self) -> bool:
        return self.trainer.startswith(FLOWER_PREFIX)

    @property
    def has_overlapping_splits(self) -> bool:
        """Whether one budget must cover training and statistics: a Flower client trains on patients of any split."""
        return self.privacy.enabled and self.has_data and self.has_flower_client

    @property
    def balances_classes(self) -> bool:
        """Whether the built-in head gives a label's classes equal weight (journal/decisions/class-contrast.md).

        Without shared noise the hospital bound is higher, and one label's balanced sum would stay far below it.
        """
        return self.has_builtin_head and self.hospital_level != "off" and (self.can_share_noise or len(self.labels) > 1)

    @property
    def can_share_noise(self) -> bool:
        return self.bits == 8 and not self.control_variates

    @property
    def has_feedback(self) -> bool:
        """Whether an upload depends on the outcome of the hospital's previous one."""
        return self.block_count > 1 or self.control_variates

    @property
    def has_plugin(self) -> bool:
        """False for the built-in head, and for a vector job, whose `trainer` is no import path."""
        return not self.has_builtin_head and (self.has_data or ":" in self.trainer)

    @property
    def block_count(self) -> int:
        """The number of training rounds that cover every coordinate once."""
        return math.ceil(1 / self.coordinate_fraction - 1e-9)

    @property
    def bound(self) -> int:
        """The largest magnitude of a quantized value in a training round."""
        return (1 << (self.bits - 1)) - 1


def is_module_path(import_path: str) -> bool:
    return import_path.startswith(MODULE_PREFIX) and import_path.count(":") > 1
