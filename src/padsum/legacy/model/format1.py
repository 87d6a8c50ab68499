"""The rounds of format 1."""

import math

from msgspec.structs import replace

from padsum.legacy.model import encoding, rounds
from padsum.legacy.model.histograms import get_max_weight
from padsum.legacy.model.inputs import RoundSummary
from padsum.legacy.model.progress import JobProgress
from padsum.legacy.model.quantizer import Quantizer
from padsum.masking.task import IntegerVector


def apply_round(
    base: JobProgress, arrays: rounds.Arrays, total: IntegerVector, summary: RoundSummary
) -> rounds.RoundResult:
    job, cost = base.job, _compute_round_cost(base)
    attempt_count = max(summary.closed_round_count - base.closed_round_count, 1)
    if base.last_round_id is not None:
        attempt_count += min(max(summary.round_id - base.last_round_id - attempt_count, 0), 8)
    progress = base.count_round(summary, min(base.spent_costs.get(base.split, 0.0) + attempt_count * cost, base.budget))
    multiplier = 1 / math.sqrt(cost) if cost else 0.0
    if base.kind == "training":
        quantizer = _build_training_quantizer(base, multiplier)
        fraction = quantizer.read_clipped_fraction(total, summary.participant_count)
        step = encoding.adapt_step(quantizer, fraction, job.bits)
        mean_scale = base.centering_update_count / max(base.centering_weight, 1.0)
        scale = (mean_scale if job.has_builtin_head else job.get_clip_norm()) / summary.participant_count
        progress = replace(progress, clipped_fraction=fraction, adaptive_step=step)
        return progress, rounds.apply_training(base, arrays, total, quantizer.step, scale)
    layout = encoding.build_statistic_layout(base)
    max_value = get_max_weight(job, base.kind) * layout.max_value_share / math.sqrt(layout.repeat_count)
    step = max(max_value / 82.0, _get_min_step(multiplier))
    if base.kind == "centering":
        return rounds.apply_centering(base, progress, arrays, total, summary, step)
    progress = rounds.record_evaluation(base, progress, total, summary, step)
    results = [(item.auc, item.standard_error) for item in progress.evaluations[-1].labels if item.auc is not None]
    if not results:
        return progress, {}
    standard_error = math.sqrt(math.fsum(error * error for _, error in results)) / len(results)
    mean_auc = math.fsum(auc for auc, _ in results) / len(results)
    if mean_auc < progress.highest_auc - 2 * math.sqrt(2) * standard_error:
        return progress, {}
    highest_auc = max(progress.highest_auc, mean_auc)
    progress = replace(progress, best_evaluation=progress.evaluations[-1], highest_auc=highest_auc)
    return progress, {"best_parameters": arrays["parameters"]}


def _compute_round_cost(progress: JobProgress) -> float:
    job, interval = progress.job, progress.evaluation_interval
    if not job.privacy.enabled:
        return 0.0
    evaluation_count = math.ceil(progress.remaining_round_count / interval) if interval else 0
    if progress.split == "validation":
        release_count = evaluation_count + 2
    else:
        spare_count = 5 + int(job.rounds * 0.02) + (2 * job.block_count if job.block_count > 1 else 0)
        release_count = progress.remaining_round_count - evaluation_count + spare_count
    return max((progress.budget - progress.spent_costs.get(progress.split, 0.0)) / release_count, 1e-18)


def _get_min_step(noise_deviation: float) -> float:
    return noise_deviation / math.sqrt(10) / 4.5


def _build_training_quantizer(progress: JobProgress, multiplier: float) -> Quantizer:
    job, step = progress.job, progress.adaptive_step
    deviation = multiplier * (1 if job.has_builtin_head else 2) * math.sqrt(job.block_count)
    if job.can_share_noise and deviation:
        step = max(step, _get_min_step(deviation))
    elif not step:
        typical_norm = job.max_hospital_weight / 10 if job.has_builtin_head else 1
        step = 2 * (deviation + typical_norm * job.block_count / math.sqrt(encoding.get_trained_count(job))) / job.bound
    return Quantizer(step, job.bound, deviation, 1, counts_clipping=True, has_check_symbols=False)
