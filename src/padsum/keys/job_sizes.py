"""The pad sizes of a job that does not run yet, and how long key is usable for its rounds."""

import math
from collections.abc import Callable
from functools import cache

from msgspec.structs import replace

from padsum.keys.link import MAC_KEY_BYTES
from padsum.learning.encoding import STATISTIC_LENGTH, build_quantizer, build_task, plan_encoding
from padsum.learning.job import JobSpec, create_vector_job
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.learning.progress import JobProgress
from padsum.masking.layout import compute_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.masking.width import narrow_for_deviation
from padsum.protocol.leader.timing import Timing
from padsum.protocol.leader.traffic import Traffic
from padsum.protocol.leader.widths import WidthController
from padsum.scheduling.availability import AvailabilityTable
from padsum.scheduling.buffers import MIN_BUFFERED_PAD_BYTES
from padsum.scheduling.decisions import PadSizer
from padsum.scheduling.settings import STOCK_LIFETIME_FACTOR, RoundSettings
from padsum.scheduling.workload import WorkloadJob

COORDINATE_FRACTIONS = (0.5, 0.25, 0.2, 0.1, 0.05, 0.02, 0.01)
# A pad from a standard device also takes its MAC key, and half of a key of 1,024 bits.
BUFFERED_PAD_OVERHEAD_BYTES = MAC_KEY_BYTES + 64


def create_sizer(
    job: JobSpec,
    policy: Policy,
    is_buffered: bool = False,
    *,
    is_first_round: bool = False,
    parameter_count: int | None = None,
) -> PadSizer:
    """Return the pad sizes in the narrow field for exactly `parameter_count` values, by default the job's.

    With `is_first_round`, the field is the wider one of a leader that has not yet saved a sum of the job.
    """
    vector_job = create_vector_job(parameter_count or job.parameter_count, job.rounds)
    vector_job = replace(vector_job, bits=job.bits, coordinate_fraction=job.coordinate_fraction, privacy=job.privacy)
    return create_round_sizer(create_progress(vector_job), policy, is_buffered, is_first_round=is_first_round)


def create_round_sizer(progress: JobProgress, policy: Policy, is_buffered: bool, *, is_first_round: bool) -> PadSizer:
    """Return the pad sizes of the next round of `progress`."""
    task = build_task(progress)

    @cache
    def narrow_task(contributor_count: int) -> Task:
        encoding = plan_encoding(progress, contributor_count - policy.collusion_threshold)
        quantizer = build_quantizer(progress, encoding)
        deviation = quantizer.get_sum_deviation(contributor_count)
        if is_first_round:
            is_known = progress.kind == "training" and quantizer.is_noise_shared
            return WidthController().narrow_task(task, contributor_count, deviation * is_known)
        return narrow_for_deviation(task, deviation)

    return create_task_sizer(narrow_task, is_buffered)


def create_task_sizer(get_task: Callable[[int], Task], is_buffered: bool) -> PadSizer:
    overhead_bytes, min_bytes = (BUFFERED_PAD_OVERHEAD_BYTES, MIN_BUFFERED_PAD_BYTES) if is_buffered else (0, 0)
    return lambda count, holder_count, stripe_count: max(
        overhead_bytes + compute_pad_bytes(get_task(count), count, holder_count, stripe_count), min_bytes
    )


def create_progress(job: JobSpec) -> JobProgress:
    return JobProgress(job, "0", compute_cost_limit(job.privacy.epsilon, job.privacy.delta))


def list_statistic_rounds(progress: JobProgress) -> list[JobProgress]:
    """Return the job before its next round, its last evaluation and its last round, where those are statistics."""
    round_counts = (progress.job.rounds - count for count in (progress.final_round_count + 1, 1))
    later = (
        replace(progress, round_count=count, training_count=1) for count in round_counts if count > progress.round_count
    )
    return [item for item in (progress, *later) if item.kind != "training"]


def compute_usable_lifetime(job: JobSpec, policy: Policy, settings: RoundSettings, lifetime_s: float) -> float:
    """Return the age up to which a new leader counts key as stock for a job that needs it. A large update lowers it."""
    timing = Timing(settings, AvailabilityTable(), Traffic())
    value_count = max(math.ceil(job.parameter_count / job.block_count), STATISTIC_LENGTH)
    timing.is_key_expiring = True
    timeout_s = timing.choose_timeout(value_count, policy.min_participants, lifetime_s, follows_interval=False)
    return lifetime_s - STOCK_LIFETIME_FACTOR * timeout_s


def create_workload_job(
    job: JobSpec, policy: Policy, interval_s: float, weight: float, lifetime_s: float, is_buffered: bool
) -> WorkloadJob:
    """`job` must name its `hospital_ids`."""
    return WorkloadJob(
        name=job.name,
        value_count=math.ceil(job.parameter_count / job.block_count),
        sizer=create_sizer(job, policy, is_buffered),
        first_sizer=create_sizer(job, policy, is_buffered, is_first_round=True),
        usable_lifetime_s=compute_usable_lifetime(job, policy, RoundSettings(), lifetime_s),
        cohort_ids=job.hospital_ids or (),
        interval_s=interval_s,
        weight=weight,
    )
