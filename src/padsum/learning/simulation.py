"""A federation in one process: the real model and contributors, with a plain sum in the role of the masked one."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from padsum.learning.contributor import Contribution, Contributor
from padsum.learning.datasets.dataset import Dataset
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.settings import LearningSettings
from padsum.protocol.policy import create_policy
from padsum.protocol.task import RoundSummary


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
class SimulatedRound:
    """`exact_values` are the participants' values before noise and rounding, which never leave a real hospital."""

    base_model: GlobalModel
    exact_values: dict[int, NDArray[np.floating]]
    total: NDArray[np.int32]
    model: GlobalModel


def simulate_job(job: JobSpec, datasets: Sequence[Dataset], participation: Participation) -> Iterator[SimulatedRound]:
    """Run the built-in head's `job` to its end, with the default policy and one hospital per data set."""
    settings = LearningSettings(privacy=job.privacy, lifetime_epsilon=job.privacy.epsilon)
    policy = create_policy(len(datasets))
    contributors = [Contributor(settings, policy, None, index, dataset) for index, dataset in enumerate(datasets)]
    generator = np.random.default_rng(participation.seed)
    model = create_model(job)
    pending: dict[int, tuple[int, Contribution]] = {}
    while not model.is_finished:
        round_index = model.round_count
        absent_ids = set(generator.choice(len(datasets), participation.dropout_count, replace=False).tolist())
        exact_values = {}
        total = np.zeros(model.task.length, np.int32)
        for hospital_id, contributor in enumerate(contributors):
            if round_index < participation.join_rounds.get(hospital_id, 0):
                continue
            if delay := participation.delays.get(hospital_id, 0):
                if hospital_id not in pending and model.progress.kind == "training":
                    pending[hospital_id] = round_index + delay, contributor.compute(model)
                if hospital_id in absent_ids or model.progress.kind != "training":
                    continue
                if pending[hospital_id][0] > round_index:
                    continue
                contribution = pending.pop(hospital_id)[1]
            elif hospital_id in absent_ids:
                continue
            else:
                contribution = contributor.compute(model)
            assert contribution.values is not None
            exact_values[hospital_id] = contribution.values
            total += contributor.encode(contribution, model)
            contributor.settle(included=True)
        next_model = model.apply_aggregate(total, RoundSummary(round_index + 1, len(exact_values), round_index + 1))
        yield SimulatedRound(model, exact_values, total, next_model)
        model = next_model
