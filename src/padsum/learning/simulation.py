"""A federation in one process: the real model and contributors, with a plain sum in the role of the masked one."""

from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import cycle

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset, assume_one_image_per_patient
from padsum.errors import PadsumError
from padsum.learning.contributor import Contribution, Contributor
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.settings import LearningSettings
from padsum.learning.site import LearningSite
from padsum.learning.trainer import Plugin
from padsum.masking.policy import create_policy
from padsum.masking.task import IntegerVector
from padsum.protocol.leader.suspects import SuspectSearch
from padsum.protocol.model import RoundSummary
from padsum.protocol.releases import MAX_RELEASE_ATTEMPT_COUNT, get_min_release_size
from padsum.protocol.weights import NEGLIGIBLE_LIMIT, PROBE_LIMIT, choose_weight_limit

_MAX_SKIPPED_COUNT = 2000


@dataclass(frozen=True)
class Participation:
    """Who takes part. `dropout_count` random hospitals miss each round.

    `join_rounds[hospital_id]` is a late hospital's first round. `delays[hospital_id]` is the number of rounds that
    a slow hospital needs for one update. `pending_count` earlier rounds are unfinished when an update is computed.
    The plan's `min_participants` is `margin_count` below the real number of participants.
    """

    dropout_count: int = 5
    join_rounds: Mapping[int, int] = field(default_factory=dict)
    delays: Mapping[int, int] = field(default_factory=dict)
    seed: int = 0
    pending_count: int = 0
    margin_count: int = 3


@dataclass(frozen=True)
class SavedRound:
    """`exact_values` are the participants' values before noise and rounding, which never leave a real hospital."""

    base_model: GlobalModel
    exact_values: dict[int, NDArray[np.floating]]
    total: IntegerVector
    encoding: bytes
    model: GlobalModel
    errors: tuple[Exception, ...] = ()  # Of the participants whose computation has failed.


def create_contributors(job: JobSpec, datasets: Sequence[Dataset], plugins: Sequence[Plugin] = ()) -> list[Contributor]:
    """Return one hospital per data set, which accepts `job`, has the default policy and stores nothing."""
    settings = LearningSettings(privacy=job.privacy, lifetime_epsilon=job.privacy.epsilon)
    policy = create_policy(len(datasets))

    def create_contributor(hospital_id: int, dataset: Dataset, plugin: Plugin | None) -> Contributor:
        site_datasets = {job.dataset: assume_one_image_per_patient(dataset)}
        site = LearningSite(settings, policy, None, hospital_id, site_datasets, lambda _: plugin)
        site.simulated_hospital_count = len(datasets)
        return Contributor(site)

    return list(map(create_contributor, range(len(datasets)), datasets, cycle(plugins or [None])))


def simulate_rounds(
    model: GlobalModel, contributors: Sequence[Contributor], participation: Participation
) -> Iterator[SavedRound]:
    """Run the model's job to its end, and yield every saved round but the probes that pass.

    Between rounds, the caller may use `contributors` for abandoned rounds.
    """
    generator = np.random.default_rng(participation.seed)
    slow_contributions: dict[int, tuple[int, Contribution]] = {}
    policy = create_policy(len(contributors))
    versions: deque[GlobalModel] = deque(maxlen=participation.pending_count + 1)

    def get_contribution(hospital_id: int, is_absent: bool) -> Contribution | None:
        if not (delay := participation.delays.get(hospital_id, 0)):
            return None if is_absent else contributors[hospital_id].compute(versions[0])
        if model.progress.kind != "training":
            return None
        if hospital_id not in slow_contributions:
            slow_contributions[hospital_id] = model.round_count + delay, contributors[hospital_id].compute(model)
        if is_absent or slow_contributions[hospital_id][0] > model.round_count:
            return None
        return slow_contributions.pop(hospital_id)[1]

    suspects, round_id = SuspectSearch(participation.seed), model.progress.closed_round_count
    suspended_ids: set[int] = set()
    skipped_count = lost_count = 0
    while not model.is_finished:
        round_id += 1
        if skipped_count > _MAX_SKIPPED_COUNT:
            raise PadsumError(f"{_MAX_SKIPPED_COUNT} sums in a row were not applied")
        absent_ids = generator.choice(len(contributors), participation.dropout_count, replace=False)
        versions.append(model)
        while len(versions) > 1 and not versions[0].can_overlap(len(versions) - 1):
            versions.popleft()
        weights = {
            hospital_id: contributor.get_weight(model)
            for hospital_id, contributor in enumerate(contributors)
            if model.round_count >= participation.join_rounds.get(hospital_id, 0) and hospital_id not in suspended_ids
        }
        weight_limit, holder_only_ids = choose_weight_limit(weights, len(weights), policy.min_participants)
        invited_ids = weights.keys() - holder_only_ids
        if draw := suspects.draw_exclusions(round_id, invited_ids, policy.min_participants, model.is_statistic_round):
            invited_ids -= draw.excluded_ids
            weight_limit = PROBE_LIMIT if draw.is_probe else weight_limit
        weight_limit = PROBE_LIMIT if model.needs_probe(invited_ids) else weight_limit
        contributions = {
            hospital_id: contribution
            for hospital_id in sorted(invited_ids)
            if (contribution := get_contribution(hospital_id, hospital_id in absent_ids))
        }
        exact_values = {key: item.values for key, item in contributions.items() if item.values is not None}
        min_participants = max(len(contributions) - participation.margin_count, policy.min_participants)
        if model.is_release() and weight_limit == 1:
            if len(contributions) >= (
                release_size := get_min_release_size(len(contributors), policy.collusion_threshold)
            ):
                min_participants = max(min_participants, release_size)
            elif lost_count < MAX_RELEASE_ATTEMPT_COUNT:
                # The round is lost before its Close.
                lost_count, round_id = lost_count + 1, round_id - 1
                continue
            else:
                weight_limit = NEGLIGIBLE_LIMIT
        honest_count = min_participants - policy.collusion_threshold
        encoding = model.plan_encoding(honest_count, weight_limit)
        total = np.zeros(model.task.length, np.int32)
        for hospital_id, contribution in contributions.items():
            total += contributors[hospital_id].encode(contribution, model, encoding, honest_count)
            contributors[hospital_id].record_round_outcome(included=True)
            if model.is_release(encoding):
                contributors[hospital_id].site.statistics.record_release(b"")
        summary = RoundSummary(round_id, len(contributions), round_id, encoding, tuple(contributions))
        next_model = model.apply_aggregate(total, summary)
        is_rejected = next_model.rejected_round_id == round_id
        for hospital_id in contributions if model.job.control_variates else ():
            contributors[hospital_id].check_job(next_model)  # As a real hospital does with each version.
        suspended_ids.update(suspects.record_outcome(draw, is_rejected))
        if is_rejected or weight_limit != PROBE_LIMIT:
            errors = tuple(item.error for item in contributions.values() if item.error)
            yield SavedRound(model, exact_values, total, encoding, next_model, errors)
        skipped_count = skipped_count + 1 if next_model.round_count == model.round_count else 0
        model = next_model
