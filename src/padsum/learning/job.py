"""The specification of a job, which the round log commits as part of the model."""

import math
import re
from collections import Counter
from typing import Annotated, Any, Final, Literal, get_args

import msgspec

from padsum.datasets.dataset import ATTRIBUTE_NAMES, MAX_AGE, MAX_FEATURE_COUNT, MAX_LABEL_COUNT
from padsum.datasets.policy import VIEW_NAMES, LabelPolicy, Selection
from padsum.errors import ConfigError, check_range
from padsum.learning.calibration import Calibration, LabelCalibration
from padsum.protocol.log import MAX_INTERVAL_S, MAX_WEIGHT

BUILTIN_TRAINER: Final = "builtin"
DEFAULT_DATASET_NAME: Final = "default"  # That of `learning.data`.
NO_BACKBONE: Final = "none"
MODULE_PREFIX: Final = "torch:"
FLOWER_PREFIX: Final = "flower:"
IMAGE_BACKBONE_PREFIX: Final = "images@"  # Followed by the image size, for a model that reads pixels.
MAX_PARAMETER_COUNT: Final = 100_000_000
MAX_ROUNDS: Final = 100_000_000
MIN_FINAL_JOB_ROUNDS: Final = 20  # A shorter training job has no final evaluation.
MAX_EPSILON: Final = 500
MAX_TRAINING_S: Final = 86_400.0
DEFAULT_EPSILON: Final = 8.0
DEFAULT_STUDY_EPSILON: Final = 3.5  # Of a job that does not train. It costs a quarter as much as DEFAULT_EPSILON.
DEFAULT_MIN_CASES: Final = 30
CODE_FINGERPRINT_NAMES: Final = ("output_fingerprint", "loss_fingerprint")  # Fields of TensorLayout.
_MAX_AGE_LIMIT_COUNT: Final = 9
_MAX_HOSPITAL_ID: Final = 65_535
_DATASET_NAME_PATTERN: Final = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,63}")
_DEFAULT_TRAINING_S: Final = 10.0
_DEFAULT_CLIP_NORM: Final = 0.5

HospitalLevel = Literal["off", "label", "vector"]  # From the weakest to the strongest.
OptimizerName = Literal["fedavg", "momentum", "adam"]
JobKind = Literal["training", "evaluation", "count"]


class PrivacySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Patient-level differential privacy over all rounds of one job."""

    # False gains up to 0.09 of AUC with the built-in head, and lets any member estimate a hospital's update from the
    # sums. Use it only for public data (journal/decisions/leakage-defence.md).
    enabled: bool = True
    epsilon: float = DEFAULT_EPSILON
    delta: float = 1e-5
    # "vector" gives a whole hospital the patient's epsilon, and costs much AUC with several labels: choose it if that
    # proof is required. "off" gains 0.04 of AUC and reveals each hospital's prevalences; choose it where those are
    # public anyway (journal/decisions/hospital-statistics.md).
    hospital_level: HospitalLevel = "label"

    def __post_init__(self) -> None:
        check_range("privacy.epsilon", self.epsilon, 0.01, MAX_EPSILON)
        check_range("privacy.delta", self.delta, 1e-12, 1e-2)

    def find_weaker_key(self, other: "PrivacySettings") -> str | None:
        """Return a key in which these settings promise less than `other`, if there is one."""
        if not other.enabled:
            return None
        levels = get_args(HospitalLevel)
        comparisons = {
            "enabled": not self.enabled,
            "epsilon": self.epsilon > other.epsilon,
            "delta": self.delta > other.delta,
            "hospital_level": levels.index(self.hospital_level) < levels.index(other.hospital_level),
        }
        return next((name for name, is_weaker in comparisons.items() if is_weaker), None)


class TensorLayout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A plug-in's tensor, which equals `scale` times its flat parameters, or their magnitude if `is_variance`.

    The first layout of a module with frozen tensors has their `frozen_fingerprint`, except in releases up to 0.3.0.
    That of a module with an encoder has the `encoder_fingerprint` of its initial outputs, which names its center.
    From cluster version 2 on, the first layout of any module has the `output_fingerprint` of its code, and in a private
    training job the `loss_fingerprint`. An encoder's center is then also named by its `padded_fingerprint`.
    """

    name: str
    shape: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]
    scale: float = 1.0
    is_variance: bool = False
    frozen_fingerprint: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    encoder_fingerprint: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    output_fingerprint: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    loss_fingerprint: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    padded_fingerprint: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET

    @property
    def size(self) -> int:
        return math.prod(self.shape)


class TensorRoles(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Indices of a Flower client's arrays. A `variance` is trained and kept non-negative; a `local` one is not sent."""

    trained: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] = ()
    variance: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] = ()
    local: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] = ()

    def __post_init__(self) -> None:
        counts = Counter((*self.trained, *self.variance, *self.local))
        if repeated_indices := sorted(index for index, count in counts.items() if count > 1):
            raise ConfigError(f"job.tensor_roles has the indices {repeated_indices} more than once")


class JobSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`rounds` counts all saved rounds: centering, training and evaluation. docs/training.md explains each field."""

    name: str = "job"
    rounds: int = 600

    # A pretrained backbone gains about 0.01 of AUC. It is not the default because it needs an optional dependency and a
    # weights file at every site; use one where those are available (journal/decisions/backbones.md).
    backbone: str = "builtin-v1"
    feature_count: int = 576
    labels: tuple[str, ...] = ("pneumonia",)

    # A "torch:" module learns as well as the built-in head, but needs PyTorch at every site
    # (journal/decisions/torch-modules.md).
    # Of any other plug-in the whole update is clipped, so the noise costs more AUC
    # (journal/decisions/plugin-trainers.md).
    trainer: str = BUILTIN_TRAINER
    trainer_options: dict[str, bool | int | float | str] = {}
    # With privacy, the time that an opaque plug-in has for each round. Every hospital reports readiness after it.
    training_s: float | None = None
    tensor_roles: TensorRoles = TensorRoles()
    # The built-in head repeats its linear weights to the nearest width; a wider one is no more accurate
    # (journal/decisions/whitened-head.md). A plug-in's initial parameters override it.
    parameter_count: int = 150_000

    # The others measured no better on clipped gradients, and momentum tolerates the large rates of short jobs. Choose
    # "fedavg" to reproduce a plug-in's plain federated averaging (journal/decisions/private-head.md).
    optimizer: OptimizerName = "momentum"
    learning_rate: float | None = None
    clip_norm: float | None = None
    max_hospital_weight: int = 1000
    evaluation_interval: int | None = None

    # 4 and 2 bits save 30% and 52% of the key, but each hospital must then add all of the noise itself. Use them only
    # without privacy; `coordinate_fraction` saves more (journal/decisions/compression.md).
    bits: Literal[8, 4, 2] = 8
    # Below 1, each round carries this share of the coordinates and costs this share of the key. It is 1 because
    # learning takes more rounds; lower it when `padsum plan` finds the links too slow
    # (journal/decisions/compression.md).
    coordinate_fraction: float = 1.0
    # Offsets the bias from absent hospitals, which lowers the loss a little. Off because it hides nothing alone, and
    # with privacy needs the larger local noise. Turn it on for a job without privacy
    # (journal/decisions/leakage-defence.md).
    control_variates: bool = False

    privacy: PrivacySettings = PrivacySettings()
    label_policy: LabelPolicy | None = None  # A new job takes the defaults. Only earlier releases left it open.
    tensors: tuple[TensorLayout, ...] = ()  # From the plug-in when the job starts, so that an export runs no code.
    # The `--view` and `--label-map` of the researcher's data set. A hospital's may differ, but not contradict them.
    views: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    label_map: dict[str, tuple[str, ...]] | msgspec.UnsetType = msgspec.UNSET
    hospital_ids: tuple[int, ...] | None = None  # The cohort. None is the whole roster, as it changes.
    dataset: str = DEFAULT_DATASET_NAME
    # The attributes by which the test round also reports. None by default, because the groups take half of its budget;
    # name those that the study needs (journal/decisions/subgroups.md).
    subgroups: tuple[str, ...] = ()
    age_limits: tuple[int, ...] = (18, 40, 65)
    kind: JobKind = "training"
    # An evaluation job's model has this calibration, by label. Its parameters are signed as the initial ones.
    calibration: tuple[tuple[str, LabelCalibration], ...] = ()
    # Gives an evaluation nine times the patients. Off because it overstates a model that has trained on them; turn it
    # on for hospitals that the model has never seen (journal/decisions/evaluation-jobs.md).
    include_train: bool = False
    min_cases: int | None = None  # The patients of a label that a count job calls enough for one hospital.
    # Whether the initial model is not differentially private. `job start` sets it, except for a personalized model,
    # which leaves its site only if the user does. It is signed from cluster version 2 on.
    shares_unprotected_model: bool | msgspec.UnsetType = msgspec.UNSET
    # The log holds these two. `remove_schedule` unsets them in every signed statement and model.
    interval_s: float | Literal["default"] | msgspec.UnsetType = msgspec.UNSET
    weight: float | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if isinstance(self.interval_s, int | float):
            check_range("job.interval_s", self.interval_s, 0, MAX_INTERVAL_S)
        if self.weight is not msgspec.UNSET:
            check_range("job.weight", self.weight, 1 / MAX_WEIGHT, MAX_WEIGHT)
        check_dataset_name("job.dataset", self.dataset)
        if self.hospital_ids is not None:
            _check_hospital_ids(self.hospital_ids)
        check_range("job.rounds", self.rounds, 1, MAX_ROUNDS)
        check_range("job.parameter_count", self.parameter_count, 1, MAX_PARAMETER_COUNT)
        check_range("job.max_hospital_weight", self.max_hospital_weight, 1, 1_000_000)
        check_range("job.coordinate_fraction", self.coordinate_fraction, 0.01, 1)
        if self.training_s is not None:
            check_range("job.training_s", self.training_s, 0.1, MAX_TRAINING_S)
        if self.tensor_roles != TensorRoles() and not self.has_flower_client:
            raise ConfigError(f"job.tensor_roles applies to a Flower client, not to job.trainer={self.trainer!r}")
        if self.clip_norm is not None:
            check_range("job.clip_norm", self.clip_norm, 1e-9, 1e6)
        if self.learning_rate is not None:
            check_range("job.learning_rate", self.learning_rate, 1e-9, 1e4)
        if self.evaluation_interval is not None and self.evaluation_interval != 0:
            check_range("job.evaluation_interval", self.evaluation_interval, 2, MAX_ROUNDS)
        if self.control_variates and self.block_count > 1:
            raise ConfigError(
                f"job.control_variates=true cannot be combined with coordinate_fraction={self.coordinate_fraction}"
            )
        if self.has_data:
            self._check_data_fields()
        elif self.clips_patients:
            raise ConfigError(f"job.trainer={self.trainer!r} needs features, but job.backbone={NO_BACKBONE!r}")
        self._check_kind_fields()
        self._check_subgroups()

    def _check_subgroups(self) -> None:
        limits, names = list(self.age_limits), list(self.subgroups)
        is_ascending = limits == sorted({limit for limit in limits if 0 < limit <= MAX_AGE})
        if not (is_ascending and 0 < len(limits) <= _MAX_AGE_LIMIT_COUNT):
            raise ConfigError(
                f"job.age_limits={limits} must be 1 to {_MAX_AGE_LIMIT_COUNT} ascending ages from 1 to {MAX_AGE}"
            )
        if not names:
            return
        if len(set(names) & set(ATTRIBUTE_NAMES)) < len(names):
            raise ConfigError(f"job.subgroups={names} must be among {', '.join(ATTRIBUTE_NAMES)}, each at most once")
        is_tested = self.kind == "evaluation" or (self.rounds >= MIN_FINAL_JOB_ROUNDS and self.evaluation_interval != 0)
        if self.kind == "count":
            raise ConfigError(f"job.subgroups={names} applies to test results, which a count job lacks")
        if not (self.has_data and is_tested):
            raise ConfigError(
                f"job.subgroups={names} needs a test round, which ends a job with a data set, evaluations and at least "
                f"{MIN_FINAL_JOB_ROUNDS} rounds"
            )
        if self.bounds_hospital_statistics:
            raise ConfigError(
                f"job.subgroups={names} would be only noise, because the epsilon of an opaque plug-in and of "
                'privacy.hospital_level="vector" covers a whole hospital'
            )

    def _check_kind_fields(self) -> None:
        if self.min_cases is not None:
            check_range("job.min_cases", self.min_cases, 1, 1_000_000)
        for name, kind in (("calibration", "evaluation"), ("include_train", "evaluation"), ("min_cases", "count")):
            if getattr(self, name) and self.kind != kind:
                raise ConfigError(f"job.{name} applies to job.kind={kind!r}, not to job.kind={self.kind!r}")
        if self.kind == "count" and not self.has_builtin_head:
            raise ConfigError(f"a count job runs no model, so job.trainer={self.trainer!r} does not apply")
        if unknown_labels := sorted(dict(self.calibration).keys() - set(self.labels)):
            raise ConfigError(f"job.calibration has the labels {unknown_labels}, which job.labels lacks")
        if self.kind == "training":
            return
        if not self.has_data:
            raise ConfigError(f"job.kind={self.kind!r} reads a data set, but job.backbone={NO_BACKBONE!r}")
        if self.rounds != self.fixed_round_count:
            raise ConfigError(f"job.rounds={self.rounds}, but this {self.kind} job has rounds={self.fixed_round_count}")

    def _check_data_fields(self) -> None:
        check_range("job.feature_count", self.feature_count, 1, MAX_FEATURE_COUNT)
        check_range("the length of job.labels", len(self.labels), 1, MAX_LABEL_COUNT)
        if len({label.casefold() for label in self.labels}) < len(self.labels) or not all(self.labels):
            raise ConfigError(f"job.labels={list(self.labels)} has an empty or repeated name")
        if not set(self.selection.views) <= set(VIEW_NAMES):
            raise ConfigError(f"job.views={list(self.selection.views)} must be among {', '.join(VIEW_NAMES)}")

    def get_training_s(self) -> float:
        return self.training_s or _DEFAULT_TRAINING_S

    def get_clip_norm(self) -> float:
        """Return the bound on a record's gradient if `clips_patients`, or else on a plug-in's whole update."""
        if self.clip_norm is not None:
            return self.clip_norm
        # The noise that a plug-in's parameters collect over a job grows with clip_norm * rounds.
        is_private_plugin = self.has_plugin and not self.clips_patients and self.privacy.enabled
        return min(1 / self.rounds, _DEFAULT_CLIP_NORM) if is_private_plugin else _DEFAULT_CLIP_NORM

    @property
    def fixed_round_count(self) -> int:
        """The `rounds` of a job that does not train. A calibration round places the points of a test's curves."""
        return 1 if self.kind == "count" or self.bounds_hospital_statistics else 2

    @property
    def given_calibration(self) -> Calibration:
        """That of an evaluation job's model, per label. It is empty for any other job."""
        return tuple(map(dict(self.calibration).get, self.labels)) if self.kind == "evaluation" else ()

    @property
    def cohort_ids(self) -> frozenset[int] | None:
        return None if self.hospital_ids is None else frozenset(self.hospital_ids)

    @property
    def has_data(self) -> bool:
        return self.backbone != NO_BACKBONE

    @property
    def selection(self) -> Selection:
        return Selection(self.label_map or {}, self.views or ())

    @property
    def has_builtin_head(self) -> bool:
        return self.trainer == BUILTIN_TRAINER

    @property
    def has_module(self) -> bool:
        return is_module_path(self.trainer)

    @property
    def image_size(self) -> int | None:
        """The size of the images that the model reads, or None if it reads features."""
        size = self.backbone.removeprefix(IMAGE_BACKBONE_PREFIX)
        return int(size) if size != self.backbone and size.isdecimal() else None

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
    def has_opaque_plugin(self) -> bool:
        """Whether the plug-in's own code reads the records, so that one patient can change all of its results."""
        return self.has_plugin and not self.has_module

    @property
    def bounds_hospital_statistics(self) -> bool:
        """Whether epsilon covers a whole hospital: the splits share one budget, and `bounded_statistics` applies."""
        return self.privacy.enabled and self.has_data and (self.has_opaque_plugin or self.hospital_level == "vector")

    @property
    def has_flower_client(self) -> bool:
        return self.trainer.startswith(FLOWER_PREFIX)

    @property
    def balances_classes(self) -> bool:
        """Whether hospitals send class contrasts. Those use no `optimizer`, `learning_rate` or `clip_norm`."""
        return self.has_builtin_head and self.hospital_level != "off"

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


def describe_dataset(name: str) -> str:
    return "learning.data" if name == DEFAULT_DATASET_NAME else f"the data set {name!r}"


def check_dataset_name(key: str, name: str) -> None:
    if not _DATASET_NAME_PATTERN.fullmatch(name):
        raise ConfigError(f"{key}={name!r} must be 1 to 64 ASCII letters, digits, - or _, and start with no - or _")


def _check_hospital_ids(hospital_ids: tuple[int, ...]) -> None:
    if not hospital_ids:
        raise ConfigError("job.hospital_ids is empty; omit it for the whole roster")
    for hospital_id, count in Counter(hospital_ids).items():
        check_range("each of job.hospital_ids", hospital_id, 0, _MAX_HOSPITAL_ID)
        if count > 1:
            raise ConfigError(f"job.hospital_ids has {hospital_id} more than once")


def is_module_path(import_path: str) -> bool:
    return import_path.startswith(MODULE_PREFIX) and import_path.count(":") > 1


def create_vector_job(parameter_count: int, rounds: int = 1_000_000, trainer: str = "vector") -> JobSpec:
    """Return a job on a plain vector, without data or evaluation. Each hospital passes its own Trainer object."""
    return JobSpec(
        name="vector",
        rounds=rounds,
        backbone=NO_BACKBONE,
        feature_count=0,
        labels=(),
        trainer=trainer,
        parameter_count=parameter_count,
        optimizer="fedavg",
    )


def get_schedule_keys(job: JobSpec) -> dict[str, Any]:
    """Return those fields of a JobSchedule that `job` sets."""
    values = {"interval_s": job.interval_s, "weight": job.weight}
    return {
        key: None if value == "default" else float(value) for key, value in values.items() if value is not msgspec.UNSET
    }


def remove_schedule(job: JobSpec) -> JobSpec:
    return msgspec.structs.replace(job, interval_s=msgspec.UNSET, weight=msgspec.UNSET)


def set_default_label_policy(job: JobSpec) -> JobSpec:
    """Return `job` as a federation starts it. Without a policy, hospitals would accept labels of any meaning."""
    return msgspec.structs.replace(job, label_policy=job.label_policy or LabelPolicy()) if job.has_data else job


def describe_unused_settings(job: JobSpec) -> str:
    """Return a warning about the settings of `job` that have no effect, or "" if there are none."""
    # The budget grows faster than epsilon, and a count uses at most sqrt(labels) times the default one.
    max_epsilon = DEFAULT_STUDY_EPSILON * (1 if job.hospital_level == "vector" else math.sqrt(len(job.labels)))
    if job.kind == "count" and job.hospital_level != "off" and job.privacy.epsilon > max_epsilon:
        return (
            f"A count gains nothing from privacy.epsilon={job.privacy.epsilon:g} over {max_epsilon:.3g}: it keeps "
            "enough noise to hide each hospital's answers. Fewer labels give narrower intervals."
        )
    names = [
        name for name in ("optimizer", "learning_rate", "clip_norm") if getattr(job, name) != getattr(JobSpec(), name)
    ]
    if not names or (job.kind == "training" and not job.balances_classes):
        return ""
    reason = f"with privacy.hospital_level={job.hospital_level!r}, the built-in head"
    return (
        f"The job ignores {', '.join(f'{name}={getattr(job, name)!r}' for name in names)}: "
        f"{reason if job.kind == 'training' else 'it'} takes no gradient steps."
    )


def find_whitened_tensor(tensors: tuple[TensorLayout, ...]) -> TensorLayout | None:
    """Return the first trained matrix of a module's head, if it has a column per feature."""
    first = next((item for item in tensors if item.name.startswith("head.") and len(item.shape) > 1), None)
    return first if first is not None and first.shape[1:] == tensors[0].shape else None


def remove_fingerprint(
    tensors: tuple[TensorLayout, ...], field_names: tuple[str, ...] = ("frozen_fingerprint",)
) -> tuple[TensorLayout, ...]:
    """Return `tensors` without `field_names`, by default as releases up to 0.3.0 record them."""
    return tuple(msgspec.structs.replace(layout, **dict.fromkeys(field_names, msgspec.UNSET)) for layout in tensors)
