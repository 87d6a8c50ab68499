"""The computation on a hospital's own records. Every result has the sensitivity that `encoding` assumes."""

import logging
import math
import secrets
from dataclasses import dataclass, field
from typing import cast

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import ATTRIBUTE_NAMES, UNKNOWN_ATTRIBUTE, Dataset
from padsum.datasets.label_alignment import align_counted_labels
from padsum.errors import PadsumError
from padsum.learning import bounded_statistics, encoding
from padsum.learning.balancing import build_evaluation_values, build_final_values, build_subgroup_values
from padsum.learning.calibration import NO_CALIBRATION
from padsum.learning.counts import count_patients
from padsum.learning.evaluation import VOTED_VALUE_SCALE, compute_vote
from padsum.learning.feature_statistic.layout import CenteringLayout
from padsum.learning.feature_statistic.values import compute_statistic_values, limit_center_sum
from padsum.learning.final import statistic, subgroups
from padsum.learning.head import BuiltinHead
from padsum.learning.model import GlobalModel
from padsum.learning.patient_scores import predict_logits
from padsum.learning.plugins import failures
from padsum.learning.privacy.class_contrast import compute_row_factors, sum_class_contrasts
from padsum.learning.privacy.hospital_bound import (
    FULL_WEIGHT_HOSPITAL_COUNT,
    choose_count_encoding,
    compute_contrast_norm,
    compute_model_influence,
    get_max_co_occurring_mass,
    get_max_label_weight,
    get_max_norm,
    get_max_pair_class_weight,
    limit_values,
    project_groups,
)
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.privacy.pair_contrast import sum_pair_contrasts
from padsum.learning.progress import FINAL_KINDS
from padsum.learning.trainer import (
    ClipSettings,
    Examples,
    FloatArray,
    GradientTrainer,
    Plugin,
    PredictionUnsupportedError,
    Trainer,
    TrainerError,
    select_inputs,
)
from padsum.learning.whitening import Whitening

# At an equal norm per label, a module reveals more of a prevalence than the built-in head
# (journal/decisions/torch-modules.md).
_MODULE_NORM_SHARE = 0.7
_NO_EXAMPLES = Examples(np.empty((0, 0), np.float32), np.empty((0, 0), np.int8))

logger = logging.getLogger(__name__)


class NonFiniteUpdateError(PadsumError):
    """The local result has a NaN or an infinite value."""


class UnchangedParametersError(TrainerError):
    """A private job would spend its budget on noise alone."""


@dataclass(frozen=True)
class LocalResult:
    """`error` may depend on one patient, so it stays at this hospital. `failure_signal` is sent under the noise."""

    values: NDArray[np.floating] = field(repr=False)
    failure_signal: float = field(default=0.0, repr=False)
    error: Exception | None = None


def compute_values(
    model: GlobalModel,
    dataset: Dataset | None,
    trainer: Plugin | None,
    hospital_count: int = FULL_WEIGHT_HOSPITAL_COUNT,
) -> NDArray[np.floating]:
    return compute_result(model, dataset, trainer, hospital_count).values


def compute_result(
    model: GlobalModel,
    dataset: Dataset | None,
    trainer: Plugin | None,
    hospital_count: int = FULL_WEIGHT_HOSPITAL_COUNT,
    has_changed_parameters: bool = False,
) -> LocalResult:
    """Return this hospital's exact values for the model's next round. `trainer` is None for the built-in head.

    A failure can depend on one patient, so with privacy it gives zeros, and is not raised.
    `has_changed_parameters` says that an earlier round of the job has had a nonzero update here.
    """
    examples = _NO_EXAMPLES if dataset is None else dataset.splits[model.progress.split]
    try:
        if model.progress.kind == "count" and dataset is not None:
            splits = _select_read_splits(model, align_counted_labels(dataset, model.job.labels))
            totals = count_patients(splits, range(len(model.job.labels)))
            return LocalResult(choose_count_encoding(model.progress).build_values(totals))
        if model.progress.kind in FINAL_KINDS:
            return LocalResult(_compute_final_values(model, dataset, trainer, hospital_count))
        if model.progress.kind == "training" and not model.job.clips_patients:
            return LocalResult(_compute_clipped_update(model, examples, cast(Trainer, trainer), has_changed_parameters))
        values = _sum_patients(model, examples, trainer, hospital_count) if len(examples) else _create_zeros(model)
        if model.progress.kind == "training" and failures.get_signal_length(model.job) and len(examples):
            return _build_module_result(model, values, examples, cast(GradientTrainer, trainer).get_failed_weight())
        return LocalResult(values)
    except PredictionUnsupportedError:
        return LocalResult(_create_zeros(model))
    except Exception as error:
        return hide_failure(model, examples, error)


def hide_failure(model: GlobalModel, examples: Examples, error: Exception) -> LocalResult:
    """Return the result of a failed computation on `examples`. Without privacy, raise `error`."""
    if not model.job.privacy.enabled:
        raise error
    logger.error(
        "the %s computation failed, so this hospital sends only noise: %s",
        model.progress.kind,
        error,
        exc_info=not isinstance(error, PadsumError),
    )
    if model.progress.kind == "training" and model.job.has_module:
        signal = _build_module_result(model, _create_zeros(model), examples, math.inf).failure_signal
        return LocalResult(_create_zeros(model), signal, error)
    return build_failure_result(model, error)


def build_failure_result(model: GlobalModel, error: Exception) -> LocalResult:
    signal = failures.VOTE_SIGNAL if model.progress.has_vote_signal else failures.OPAQUE_SIGNAL
    return LocalResult(_create_zeros(model), signal, error)


def _build_module_result(
    model: GlobalModel, values: NDArray[np.floating], examples: Examples, failed_weight: float
) -> LocalResult:
    patient_count = compute_row_weights(examples)[1]
    failed_weight, max_norm = min(failed_weight, patient_count), get_max_norm(model.job, "training")
    error = TrainerError(f"the module has no finite gradient for {failed_weight:.0f} of {patient_count} patients")
    values, signal = failures.add_module_signal(values, failed_weight, patient_count, max_norm)
    return LocalResult(values, signal, error if 2 * failed_weight > patient_count else None)


def compute_row_weights(examples: Examples) -> tuple[FloatArray, int]:
    """Return a weight per row, such that each patient's rows add up to 1, and the number of patients."""
    if examples.patient_indices is None:
        return np.ones(len(examples), np.float32), len(examples)
    _, inverse, counts = np.unique(examples.patient_indices, return_inverse=True, return_counts=True)
    return (1 / counts).astype(np.float32)[inverse], len(counts)


def _create_zeros(model: GlobalModel) -> FloatArray:
    if model.progress.kind == "training":
        return np.zeros(encoding.get_trained_count(model.job), np.float32)
    return np.zeros(encoding.build_statistic_layout(model.progress).value_count, np.float32)


def _sum_patients(
    model: GlobalModel, examples: Examples, trainer: Plugin | None, hospital_count: int
) -> NDArray[np.floating]:
    """Each image has a vector of norm at most 1, and a patient's vector is the mean over the patient's images."""
    job, kind = model.job, model.progress.kind
    weights, patient_count = compute_row_weights(examples)
    groups: NDArray[np.floating]
    if kind == "centering":
        return _compute_centering_values(model, examples, weights, trainer)
    if job.has_module and kind == "training":
        groups = _sum_module_values(model, examples, weights, cast(GradientTrainer, trainer)).reshape(1, 1, -1)
    elif kind == "training":
        return _compute_head_values(model, examples, weights, patient_count, hospital_count)
    elif job.bounds_hospital_statistics:
        return _compute_bounded_vote(model, examples, trainer)
    else:
        return _evaluate_parameters(model, examples, trainer, weights, get_max_label_weight(job, kind, hospital_count))
    if not np.isfinite(groups).all():
        raise NonFiniteUpdateError(f"the {kind} result has NaN or infinite values; check the data set's features")
    limit_values(groups, job, kind, patient_count)
    return groups.ravel()


def _compute_head_values(
    model: GlobalModel, examples: Examples, weights: FloatArray, patient_count: int, hospital_count: int
) -> FloatArray:
    job, head, whitening = model.job, BuiltinHead(model.job), Whitening(model.statistic, model.job.feature_count)
    if job.balances_classes:
        values = _sum_contrasts(model, examples, weights, whitening, hospital_count)
        effective_rank = None if model.statistic is None else whitening.effective_rank
        project_groups(values[None], compute_contrast_norm(job, effective_rank, hospital_count))
    else:
        values = head.sum_clipped_gradients(model.parameters, examples, weights, job.get_clip_norm(), whitening)
        limit_values(values[None], job, "training", patient_count)
    return head.spread_values(values)


def _sum_contrasts(
    model: GlobalModel, examples: Examples, weights: FloatArray, whitening: Whitening, hospital_count: int
) -> NDArray[np.float64]:
    head = BuiltinHead(model.job)
    if model.statistic is None:
        ranks, model_weights = NoiseSource().draw_uniform(len(examples)), head.compute_linear_weights(model.parameters)
        max_weight = get_max_pair_class_weight(model.job, hospital_count)
        return sum_pair_contrasts(examples, weights, ranks, model_weights[:, :-1], max_weight)
    factors: NDArray[np.float64] | float = 1.0
    if influence := compute_model_influence(hospital_count):
        factors = compute_row_factors(head.compute_logits(model.parameters, examples.features), influence)
    return sum_class_contrasts(examples, weights, whitening, factors, get_max_co_occurring_mass(hospital_count))


def _compute_centering_values(
    model: GlobalModel, examples: Examples, weights: FloatArray, trainer: Plugin | None
) -> NDArray[np.float64]:
    """Only an encoder reads the parameters, which in a job's first round are the signed ones."""
    if model.job.image_size is None:
        layout = cast(CenteringLayout, encoding.build_statistic_layout(model.progress))
        return compute_statistic_values(examples, weights, layout.column_count)
    inputs = select_inputs(model.job, examples)
    total = cast(GradientTrainer, trainer).sum_features(model.parameters, inputs, weights)
    if not np.isfinite(total).all():
        raise NonFiniteUpdateError("the centering result has NaN or infinite values; check the module's encoder")
    return limit_center_sum(total)


def _evaluate_parameters(
    model: GlobalModel, examples: Examples, trainer: Plugin | None, weights: FloatArray, max_weight: float
) -> NDArray[np.float64]:
    scores = predict_logits(model.job, model.parameters, examples, trainer)
    values = build_evaluation_values(scores, examples.labels, weights, max_weight)
    if not model.progress.has_votes:
        return values
    vote = 0.0
    if model.best_parameters is not None:
        vote = compute_vote(
            scores, predict_logits(model.job, model.best_parameters, examples, trainer), examples.labels
        )
    return np.append(values * VOTED_VALUE_SCALE, vote)


def _compute_final_values(
    model: GlobalModel, dataset: Dataset | None, trainer: Plugin | None, hospital_count: int
) -> NDArray[np.floating]:
    job, progress, final = model.job, model.progress, model.progress.final_evaluation
    if not (parts := _select_read_splits(model, dataset)):
        return _create_zeros(model)
    scores = np.concatenate([predict_logits(job, _get_final_parameters(model), part, trainer) for part in parts])
    labels = np.concatenate([part.labels for part in parts])
    if job.bounds_hospital_statistics:
        return bounded_statistics.build_auc_values(scores, labels)
    weights = np.concatenate([compute_row_weights(part)[0] for part in parts])
    max_weight = get_max_label_weight(job, progress.kind, hospital_count)
    thresholds = np.tile(statistic.get_calibration_thresholds(progress.format_version), (len(job.labels), 1))
    calibration = job.given_calibration
    if progress.kind == "test" and final is not None:
        from padsum.learning.final import fitting  # SciPy would slow commands. A hospital imports it at its start.

        thresholds = fitting.choose_test_thresholds(final.validation, calibration)
        calibration = calibration or fitting.fit_calibration(final)
    values = build_final_values(scores, labels, weights, max_weight, thresholds)
    if progress.kind != "test" or not job.subgroups:
        return values
    attributes = np.concatenate([_get_attributes(part) for part in parts])
    thresholds = np.array([(item or NO_CALIBRATION).thresholds for item in calibration or [None] * len(job.labels)])
    group_values = build_subgroup_values(job, scores, labels, weights, attributes, max_weight, thresholds)
    return np.concatenate([values * subgroups.PART_SCALE, group_values])


def _get_attributes(examples: Examples) -> NDArray[np.int8]:
    if examples.attributes is None:
        return np.full((len(examples), len(ATTRIBUTE_NAMES)), UNKNOWN_ATTRIBUTE, np.int8)
    return examples.attributes


def _select_read_splits(model: GlobalModel, dataset: Dataset | None) -> list[Examples]:
    """Return those that have rows. No patient is in two."""
    splits = [] if dataset is None else [dataset.splits[name] for name in model.progress.read_splits]
    return [examples for examples in splits if len(examples)]


def _get_final_parameters(model: GlobalModel) -> FloatArray:
    progress, final = model.progress, model.progress.final_evaluation
    if progress.kind == "test" and final is not None:
        is_earlier = final.training_count != progress.training_count
    else:
        is_earlier = progress.earlier_best_evaluation is not None
    return model.best_parameters if is_earlier and model.best_parameters is not None else model.parameters


def _compute_bounded_vote(model: GlobalModel, examples: Examples, trainer: Plugin | None) -> NDArray[np.float64]:
    def predict(parameters: FloatArray) -> NDArray[np.float64]:
        return predict_logits(model.job, parameters, examples, trainer)

    # The first evaluation has no vote, but shows whether `predict` fails.
    values, scores = _create_zeros(model).astype(np.float64), predict(model.parameters)
    if model.best_parameters is not None:
        vote = compute_vote(scores, predict(model.best_parameters), examples.labels)
        values[0] = np.sign(vote) * bounded_statistics.VOTE_SIZE
    return values


def _sum_module_values(
    model: GlobalModel, examples: Examples, weights: FloatArray, trainer: GradientTrainer
) -> FloatArray:
    job, inputs = model.job, select_inputs(model.job, examples)
    label_norm = None
    if job.hospital_level != "off":
        label_norm = _MODULE_NORM_SHARE * get_max_norm(job, "training") / math.sqrt(len(job.labels))
    clip = ClipSettings(job.get_clip_norm(), label_norm, model.packed_statistic)
    return trainer.sum_gradients(model.parameters, inputs, examples.labels, weights, clip)


def _compute_clipped_update(
    model: GlobalModel, examples: Examples, trainer: Trainer, has_changed_parameters: bool
) -> FloatArray:
    """Return the plug-in's change of the parameters, clipped to `clip_norm` and divided by it."""
    parameters = np.asarray(trainer.train(model.parameters.copy(), examples, secrets.randbits(32)), np.float32)
    if parameters.shape != model.parameters.shape:
        raise TrainerError(f"the trainer returned shape={parameters.shape}; expected {model.parameters.shape}")
    update = parameters - model.parameters
    norm = math.sqrt(np.einsum("i,i", update, update, dtype=np.float64))
    if not math.isfinite(norm):
        raise NonFiniteUpdateError("the trainer returned NaN or infinite parameters")
    # A warm-up may start at a rate of 0, and a site without rows has nothing to learn from.
    # A plug-in that has changed the parameters before may have converged, or follow a schedule with a rate of 0.
    expects_change = (
        not has_changed_parameters and model.progress.training_count and (len(examples) or not model.job.has_data)
    )
    if not norm and expects_change and model.job.privacy.enabled and model.progress.format_version >= 7:
        raise UnchangedParametersError("the trainer returned its input parameters unchanged")
    update *= np.float32(1 / max(norm, model.job.get_clip_norm()))
    return update
