"""A tiny model that records its own history, and a contributor of random updates."""

import hashlib
from dataclasses import dataclass
from functools import cached_property
from types import SimpleNamespace

import msgspec
import numpy as np

from padsum.learning.settings import LearningSettings
from padsum.masking.task import Task
from padsum.protocol.costs import RoundCost
from padsum.protocol.messages import BudgetReport

TRAINING_TASK = Task("train", 6, 127)
EVALUATION_TASK = Task("evaluate", 3, 1000)
EVALUATION_PERIOD = 5


@dataclass(frozen=True)
class TinyModel:
    """`steps` has (round_id, aggregate) for each saved round."""

    steps: tuple = ()
    is_finished = False
    progress = SimpleNamespace(job_id="tiny", job=SimpleNamespace(name="tiny", rounds=0))

    @cached_property
    def digest(self):
        return hashlib.sha256(self.serialize()).digest()

    @property
    def task(self):
        return EVALUATION_TASK if len(self.steps) % EVALUATION_PERIOD == EVALUATION_PERIOD - 1 else TRAINING_TASK

    @property
    def round_count(self):
        return len(self.steps)

    @property
    def is_statistic_round(self):
        return self.task is EVALUATION_TASK

    @property
    def size_bytes(self):
        return len(self.serialize())

    def serialize(self):
        return msgspec.msgpack.encode(self.steps)

    rejected_round_id = None
    spent_cost = 0.0
    job_id = "0"
    cohort_ids = None

    def describe_job(self):
        return b""

    def get_round_cost(self, encoding):
        return RoundCost(self.job_id, "train", 1e9, 1.0, 1.0)

    def is_release(self, encoding=b""):
        return False

    def needs_probe(self, sender_ids):
        return False

    def plan_encoding(self, honest_count, weight_limit=1.0):
        return bytes([honest_count % 256])

    def predict_deviation(self, encoding, participant_count):
        return 0.0

    def can_overlap(self, pending_count):
        return len(self.steps) % EVALUATION_PERIOD + pending_count < EVALUATION_PERIOD - 1

    def apply_aggregate(self, total, summary):
        return TinyModel((*self.steps, (summary.round_id, tuple(total.tolist()))))


def load_model(data):
    return TinyModel(msgspec.msgpack.decode(data, type=tuple[tuple[int, tuple[int, ...]], ...]))


def create_learning_site(*_):
    def ignore_call(*_):
        pass

    return SimpleNamespace(
        settings=LearningSettings(),
        budget=SimpleNamespace(synchronize_costs=ignore_call, build_report=lambda: BudgetReport(1.0)),
        plugins=SimpleNamespace(retain_jobs=ignore_call),
        datasets={},
        trust=None,
        set_trust=ignore_call,
        close=ignore_call,
    )


class Contributor:
    """A fifth of the updates are zero, which shows a missing mask, and a fifth are at the bound."""

    def __init__(self, generator, checker, process):
        self._generator, self._checker, self._process = generator, checker, process

    def check_job(self, model):
        pass

    def restore_attempts(self, model, closed_round_count):
        pass

    def estimate_duration(self, model):
        return 0.0

    def choose_duration(self, contribution, duration_s):
        return duration_s

    def get_weight(self, model):
        return 1.0

    def compute(self, model):
        length, bound = model.task.length, model.task.bound
        random_values = [self._generator.randint(-bound, bound) for _ in range(length)]
        return self._generator.choice([[0] * length, [bound] * length, *[random_values] * 3])

    def encode(self, contribution, model, encoding=b"", honest_count=None, plan_hash=b""):
        self._checker.observe_update(self._process, plan_hash, contribution)
        return np.array(contribution)

    def record_round_outcome(self, included):
        pass

    def store_feedback(self):
        pass
