"""A federation in one process: the real model and contributors, with a plain sum in the role of the masked one."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset
from padsum.learning.contributor import Contribution, Contributor
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.settings import LearningSettings
from padsum.masking.policy import create_policy
from padsum.masking.task import IntegerVector
from padsum.protocol.model import RoundSummary


@dataclass(frozen=True)
class Participation:
    """Who takes part. `dropout_count` random hospitals miss each round.

    `join_rounds[hospital_id]` is a late hospital's first round. `delays[hospital_id]` is the number of rounds that
    a slow hospital needs for one update.
    """

    dropout_count: int = 5
    join_rounds: Mapping[int, int] = field(default_factory=dict)
    delays: Mapping[int, int] = field(default_factory=dict)
    seed: int = 0


@dataclass(frozen=True)
class SavedRound:
    """`exact_values` are the participants' values before noise and rounding, which never leave a real hospital."""

    base_model: GlobalModel
    exact_values: dict[int, NDArray[np.floating]]
    total: IntegerVector
    model: GlobalModel


def create_contributors(job: JobSpec, datasets: Sequence[Dataset]) -> list[Contributor]:
    """Return one hospital per data set, which accepts `job`, has the default policy and stores nothing."""
    settings = LearningSettings(privacy=job.privacy, lifetime_epsilon=job.privacy.epsilon)
    policy = create_policy(len(datasets))
    return [Contributor(settings, policy, None, index, dataset) for index, dataset in enumerate(datasets)]


def simulate_rounds(
    model: GlobalModel, contributors: Sequence[Contributor], participation: Participation
) -> Iterator[SavedRound]:
    """Run the model's job to its end. Between rounds, the caller may use `contributors` for abandoned rounds."""
    generator = np.random.default_rng(participation.seed)
    slow_contributions: dict[int, tuple[int, Contribution]] = {}

    def get_contribution(hospital_id: int, is_absent: bool) -> Contribution | None:
        if not (delay := participation.delays.get(hospital_id, 0)):
            return None if is_absent else contributors[hospital_id].compute(model)
        if model.progress.kind != "training":
            return None
        if hospital_id not in slow_contributions:
            slow_contributions[hospital_id] = model.round_count + delay, contributors[hospital_id].compute(model)
        if is_absent or slow_contributions[hospital_id][0] > model.round_count:
            return None
        return slow_contributions.pop(hospital_id)[1]

    while not model.is_finished:
        absent_ids = generator.choice(len(contributors), participation.dropout_count, replace=False)
        exact_values = {}
        total = np.zeros(model.task.length, np.int32)
        for hospital_id, contributor in enumerate(contributors):
            if model.round_count < participation.join_rounds.get(hospital_id, 0):
                continue
            contribution = get_contribution(hospital_id, hospital_id in absent_ids)
            if contribution is not None and contribution.values is not None:
                exact_values[hospital_id] = contribution.values
                total += contributor.encode(contribution, model)
                contributor.settle(included=True)
        round_id = model.round_count + 1
        next_model = model.apply_aggregate(total, RoundSummary(round_id, len(exact_values), round_id))
        yield SavedRound(model, exact_values, total, next_model)
        model = next_model
