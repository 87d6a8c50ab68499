"""How the sum of each kind of round changes a model. Any integers give finite values, with the same bits everywhere."""

import math
from collections.abc import Mapping
from typing import Final, TypeAlias

import numpy as np
from msgspec.structs import replace

from padsum.learning import bounded_statistics, encoding
from padsum.learning.evaluation import VOTE_SIZE, VOTED_VALUE_SCALE, Evaluation, LabelResult, compute_label_results
from padsum.learning.feature_statistic.estimate import estimate_statistic
from padsum.learning.feature_statistic.identity import StatisticOrigin, get_statistic_cost
from padsum.learning.feature_statistic.rounds import adopt_statistic
from padsum.learning.final import subgroups
from padsum.learning.final.statistic import FinalEvaluation, FinalSum
from padsum.learning.plugins import failures
from padsum.learning.privacy.hospital_bound import choose_count_encoding
from padsum.learning.progress import MAX_PROBED_LIST_COUNT, JobProgress, RejectedSums
from padsum.learning.quantizer import Quantizer
from padsum.learning.trainer import FloatArray
from padsum.learning.training_step import apply_training
from padsum.masking.task import IntegerVector
from padsum.protocol.model import RoundSummary
from padsum.protocol.weights import NEGLIGIBLE_LIMIT, PROBE_LIMIT

Arrays: TypeAlias = Mapping[str, FloatArray]
RoundResult: TypeAlias = tuple[JobProgress, Arrays]  # The next progress, and the arrays that have changed.

MAX_STORED_EVALUATIONS: Final = 200
_SIGNIFICANT_DEVIATIONS: Final = 2
_MIN_SHARE_VARIANCE: Final = 1e-12  # The repeats of a faulty sum can have no scatter.


def apply_round(
    base: JobProgress, arrays: Arrays, total: IntegerVector, summary: RoundSummary, quantizer: Quantizer
) -> RoundResult:
    participant_count, weight_limit = summary.participant_count, encoding.get_weight_limit(summary.encoding)
    total, signal_total = failures.split_total(base.job, total) if base.kind == "training" else (total, total[:0])
    norm_ratio = encoding.compute_norm_ratio(base, quantizer, total, participant_count, weight_limit)
    if norm_ratio > 1 or quantizer.has_wrong_check_symbols(total):
        return _reject_sum(base.skip_round(summary, weight_limit == PROBE_LIMIT), summary, norm_ratio), {}
    if weight_limit == PROBE_LIMIT:
        probed_lists = (*base.probed_lists, summary.participant_ids)[:MAX_PROBED_LIST_COUNT]
        return replace(base.skip_round(summary, is_probe=True), probed_lists=probed_lists), {}
    progress = base.record_round(summary)
    if len(signal_total):
        progress = replace(progress, plugin_failures=_add_failure_signal(base, signal_total, summary, quantizer))
    match base.kind:
        case "centering":
            # With any lower limit, the sum is only noise, and the job goes on without a statistic.
            return (
                _apply_centering(base, progress, arrays, total, summary, quantizer)
                if weight_limit == 1
                else (progress, {})
            )
        case "training":
            progress = replace(
                progress,
                clipped_fraction=encoding.read_clipped_fraction(base.job, quantizer, total, participant_count),
                adaptive_step=encoding.choose_adaptive_step(base, quantizer, total, participant_count),
            )
            return progress, apply_training(base, arrays, total, quantizer, participant_count)
        case "evaluation" if base.job.bounds_hospital_statistics:
            return _apply_vote(base, progress, arrays, total, summary, quantizer.step)
        case "evaluation":
            return _choose_best(record_evaluation(base, progress, total, summary, quantizer.step), arrays)
        case "calibration" | "test":
            return replace(progress, final_evaluation=_add_final_sum(base, total, summary, quantizer.step)), {}
        case "count":
            values, deviation = encoding.build_statistic_layout(base).decode_total(total, quantizer.step)
            result = choose_count_encoding(base).decode_sum(values, deviation, summary.round_id, participant_count)
            return replace(progress, count_result=result), {}


def _apply_centering(
    base: JobProgress,
    progress: JobProgress,
    arrays: Arrays,
    total: IntegerVector,
    summary: RoundSummary,
    quantizer: Quantizer,
) -> RoundResult:
    values, _ = encoding.build_statistic_layout(base).decode_total(total, quantizer.step)
    count, deviation = summary.participant_count, quantizer.noise_deviation
    cost = 1 / (deviation * deviation) if base.repeated_release else get_statistic_cost(base.budget)
    statistic = estimate_statistic(values, quantizer.get_sum_deviation(count) * quantizer.step, base.job.feature_count)
    origin = StatisticOrigin(base.job_id, summary.round_id, count, len(statistic.directions), cost)
    return replace(progress, statistic=origin), adopt_statistic(arrays, statistic, base.is_warm_start)


def record_evaluation(
    base: JobProgress, progress: JobProgress, total: IntegerVector, summary: RoundSummary, step: float
) -> JobProgress:
    values, deviation = encoding.build_statistic_layout(base).decode_total(total, step)
    votes = 0.0, 0.0
    if base.has_votes:
        votes = float(values[-1]) / VOTE_SIZE, deviation / VOTE_SIZE
        values, deviation = values[:-1] / VOTED_VALUE_SCALE, deviation / VOTED_VALUE_SCALE
    results = compute_label_results(values, deviation)
    evaluation = Evaluation(
        summary.round_id, progress.round_count, summary.participant_count, progress.clipped_fraction, results, *votes
    )
    return replace(progress, evaluations=(*progress.evaluations, evaluation)[-MAX_STORED_EVALUATIONS:])


def _add_failure_signal(
    base: JobProgress, signal_total: IntegerVector, summary: RoundSummary, quantizer: Quantizer
) -> failures.FailureEvidence:
    total_weight, budget_share = _estimate_round_weight(base, summary)
    deviation = quantizer.get_sum_deviation(summary.participant_count)
    estimate = failures.estimate_failed_share(base.job, signal_total, quantizer.step, deviation, total_weight)
    return base.plugin_failures.add_round(*estimate, budget_share, base.round_count + 1)


def _add_vote_signal(
    base: JobProgress, signal_sum: float, deviation: float, summary: RoundSummary
) -> failures.FailureEvidence:
    total_weight, budget_share = _estimate_round_weight(base, summary)
    scale = 1 / (failures.VOTE_SIGNAL * total_weight)
    variance = max(deviation * scale * deviation * scale, _MIN_SHARE_VARIANCE)
    return base.plugin_failures.add_evaluation(signal_sum * scale, variance, budget_share, base.round_count + 1)


def _estimate_round_weight(base: JobProgress, summary: RoundSummary) -> tuple[float, float]:
    """Return the sum of the participants' weights, and the round's share of its split's budget."""
    limit = encoding.get_weight_limit(summary.encoding)
    weight = max(min(math.sqrt(base.round_cost / base.max_round_cost), limit), limit / 2, NEGLIGIBLE_LIMIT)
    total_weight = summary.participant_count * weight * bounded_statistics.get_split_weight(base.job, base.split)
    return total_weight, weight * weight * base.max_round_cost / base.budget


def _apply_vote(
    base: JobProgress, progress: JobProgress, arrays: Arrays, total: IntegerVector, summary: RoundSummary, step: float
) -> RoundResult:
    """The latest version is best unless it loses by a standard error. It must beat a tested or initial one by that."""
    values, deviation = encoding.build_statistic_layout(base).decode_total(total, step)
    if base.has_vote_signal:
        progress = replace(progress, plugin_failures=_add_vote_signal(base, float(values[1]), deviation, summary))
    margin, error = float(values[0]) / bounded_statistics.VOTE_SIZE, deviation / bounded_statistics.VOTE_SIZE
    labels = (LabelResult(None, 0.0, 0.0, 0.0),) * len(base.job.labels)
    counts = summary.round_id, progress.round_count, summary.participant_count
    latest = Evaluation(*counts, progress.clipped_fraction, labels, margin, error, is_vote_only=True)
    progress = replace(progress, evaluations=(*progress.evaluations, latest)[-MAX_STORED_EVALUATIONS:])
    is_preferred = margin > error if base.final_evaluation or base.is_initial_best else margin >= -error
    if base.best_evaluation is not None and not is_preferred:
        return progress, {}
    return _set_latest_best(progress, arrays, latest)


def _add_final_sum(base: JobProgress, total: IntegerVector, summary: RoundSummary, step: float) -> FinalEvaluation:
    values, deviation = encoding.build_statistic_layout(base).decode_total(total, step)
    subgroup_sum = None
    if base.kind == "test" and base.job.subgroups:
        values, group_values = np.split(values, [-subgroups.count_values(base.job)])
        subgroup_sum = subgroups.build_sum(base.job, group_values, deviation)
        values, deviation = values / subgroups.PART_SCALE, deviation / subgroups.PART_SCALE
    data = values.astype("<f4").tobytes()
    final_sum = FinalSum(summary.round_id, summary.participant_count, data, deviation, subgroups=subgroup_sum)
    if base.format_version >= 7:
        final_sum = replace(final_sum, model_format=7)
    if base.job.bounds_hospital_statistics:
        final_sum = replace(final_sum, is_auc_only=True, weight=bounded_statistics.get_split_weight(base.job, "test"))
        if base.format_version >= 7 and base.kind == "test" and summary.encoding:
            plan = encoding.decode_encoding(summary.encoding)
            weight = plan.weight_limit / 2 if plan.weight_limit < 1 else 1.0  # As `charge_upload` gives a repeat.
            final_sum = replace(final_sum, plan_weight=final_sum.weight * weight, honest_count=plan.honest_count)
    if base.kind == "test" and base.job.rounds == 1:
        return FinalEvaluation(0, 0, final_sum, final_sum)
    if base.kind == "test" and (final := base.final_evaluation) is not None:
        # A second test of one version is for new subgroups, and has far less weight than the first.
        return replace(final, test=replace(final.test, subgroups=subgroup_sum) if final.test else final_sum)
    if best := base.earlier_best_evaluation:
        return FinalEvaluation(best.round_count, None, final_sum)
    return FinalEvaluation(base.round_count, base.training_count, final_sum)


def _choose_best(progress: JobProgress, arrays: Arrays) -> RoundResult:
    """The highest of several noisy scores is mostly luck, so the latest version wins unless the evidence is against it.

    A warm start is the exception: its initial version stays the best until the evidence favors a later one.
    """
    latest, highest, best = progress.evaluations[-1], progress.highest_evaluation, progress.best_evaluation
    if not progress.training_count:
        return _set_latest_best(progress, arrays, latest)
    if progress.is_initial_best and highest is not None:
        return _set_latest_best(progress, arrays, latest) if _compute_z_score(latest, highest) > 1 else (progress, {})
    advantage = _compute_advantage(latest, highest)
    if _is_significantly_worse(advantage):
        return progress, {}
    # A false rejection costs only the gain since `best`, so one standard error suffices
    # (journal/bugs/best-version-on-small-splits.md).
    if progress.format_version >= 7 and best and advantage != math.inf and _compute_z_score(latest, best) < -1:
        return progress, {}
    if latest.mean_auc is not None and advantage is not None:
        highest = latest if advantage >= 0 else highest
    elif not _is_latest_presumed_best(progress):
        return progress, {}
    return _set_latest_best(progress, arrays, highest)


def _set_latest_best(progress: JobProgress, arrays: Arrays, highest: Evaluation | None) -> RoundResult:
    latest, is_initial = progress.evaluations[-1], not progress.training_count
    progress = replace(progress, best_evaluation=latest, highest_evaluation=highest, is_initial_best=is_initial)
    return progress, {"best_parameters": arrays["parameters"]}


def _compute_advantage(evaluation: Evaluation, highest: Evaluation | None) -> float | None:
    """Return by how many standard errors `evaluation` exceeds `highest`, or an infinity after a significant vote."""
    if highest is None:
        return 0.0
    # Each hospital compares both versions on the same patients, so a clear vote is more precise than two noisy AUCs.
    if abs(evaluation.vote_margin) > _SIGNIFICANT_DEVIATIONS * evaluation.vote_standard_error:
        return math.copysign(math.inf, evaluation.vote_margin)
    return evaluation.compute_advantage(highest)


def _is_significantly_worse(advantage: float | None) -> bool:
    return advantage is not None and advantage < -_SIGNIFICANT_DEVIATIONS


def _compute_z_score(latest: Evaluation, best: Evaluation) -> float:
    """Return by how many standard errors the AUCs and the vote together favor `latest` over `best`."""
    scores = [latest.vote_margin / latest.vote_standard_error] if latest.vote_standard_error else []
    if (advantage := latest.compute_advantage(best)) is not None:
        scores.append(advantage)
    return sum(scores) / math.sqrt(max(len(scores), 1))


def _is_latest_presumed_best(progress: JobProgress) -> bool:
    """An undefined evaluation is no evidence against a version. It overturns no significant or final result."""
    earlier, best = progress.evaluations[:-1], progress.best_evaluation
    if best not in earlier or progress.final_evaluation is not None:
        return False
    rejected = earlier[earlier.index(best) + 1 :]
    if progress.format_version < 7:
        return not rejected
    return not any(_is_significantly_worse(_compute_advantage(item, progress.highest_evaluation)) for item in rejected)


def _reject_sum(progress: JobProgress, summary: RoundSummary, norm_ratio: float) -> JobProgress:
    earlier = progress.rejected_sums or RejectedSums(0, 0, 0.0, ())
    suspect_ids = tuple(sorted(set(earlier.suspect_ids) & set(summary.participant_ids))) or summary.participant_ids
    return replace(progress, rejected_sums=RejectedSums(earlier.count + 1, summary.round_id, norm_ratio, suspect_ids))
