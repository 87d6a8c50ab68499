"""The hospital's side of learning: it vets a job, computes on local records and turns the result into integers."""

import math
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset, load_dataset
from padsum.errors import PadsumError
from padsum.learning import encoding
from padsum.learning.feedback import Feedback
from padsum.learning.job import JobSpec
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel
from padsum.learning.optimizers import compute_staleness_weight
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.learning.privacy.noise import create_secret_generator
from padsum.learning.progress import COST_TOLERANCE, SPLITS, JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import FloatArray, Trainer, TrainerContext
from padsum.masking.policy import Policy
from padsum.storage import create_directory, write_durably

LEDGER_NAME: Final = "privacy-ledger.json"
FEEDBACK_NAME: Final = "feedback.msgpack"
# One fsync covers up to 32 uploads, and a crash forfeits at most a thousandth of the budget or one round.
_MAX_RESERVED_ROUNDS: Final = 32
_RESERVED_ROUND_SHARE: Final = 0.001


class JobRefusedError(PadsumError):
    """This hospital takes no part in the job as it stands. The message names the setting."""


@dataclass(eq=False)
class Contribution:
    """Exact local values for the task `task_id`. `Contributor.encode` consumes them."""

    task_id: str
    training_count: int
    values: NDArray[np.floating] | None = field(repr=False)


class Contributor:
    """`compute` blocks and belongs in a thread. The other methods may overlap with it; `close` may not.

    A `trainer` object runs in this process and replaces `settings.trainer`. With `data_directory=None` nothing is
    stored, which suits simulations only.
    """

    def __init__(
        self,
        settings: LearningSettings,
        policy: Policy,
        data_directory: Path | None,
        hospital_id: int,
        dataset: Dataset | None,
        trainer: Trainer | None = None,
    ) -> None:
        self._settings = settings
        self._honest_count = policy.min_honest_participants
        self._hospital_id = hospital_id
        self._dataset = dataset
        self._given_trainer = trainer
        self._plugin: tuple[TrainerContext, Trainer] | None = None
        self._plugin_stack = ExitStack()
        self._ledger = PrivacyLedger(data_directory and data_directory / LEDGER_NAME)
        self._completed_checks: set[tuple[str, bool]] = set()  # Job ID, and whether the log's count was known.
        self._feedback_path = data_directory and data_directory / FEEDBACK_NAME
        self._feedback: Feedback | None = None
        self._feedback_lock = threading.Lock()
        self._pending_actions: dict[bool, Callable[[], None]] = {}

    def check_job(self, model: GlobalModel, closed_round_count: int | None = None) -> None:
        """Raise JobRefusedError unless this hospital can take part in the model's next round.

        `closed_round_count` is the log's count for the job. A restarted hospital cannot tell whether its ledger is
        old, so it assumes that it took part in every one of those rounds.
        """
        progress = model.progress
        self._check_compatibility(progress.job)
        check_key = (progress.job_id, closed_round_count is not None)
        if self._completed_checks.isdisjoint({check_key, (progress.job_id, True)}):
            for split in SPLITS:
                log_cost = progress.get_spent_cost(split, closed_round_count or 0)
                self._ledger.raise_job_cost(split, progress.job_id, log_cost)
            self._completed_checks.add(check_key)
        # Without validation budget a hospital adds only noise to an evaluation, so that training goes on.
        if progress.split == "train" and not progress.is_finished and (reason := self._find_budget_shortage(progress)):
            raise JobRefusedError(reason)

    def compute(self, model: GlobalModel) -> Contribution:
        """Train or evaluate, and durably reserve the privacy cost. Raise PadsumError to skip this turn."""
        self.check_job(model)
        progress = model.progress
        values = compute_values(model, self._dataset, self._open_trainer(progress.job))
        if progress.kind == "training" and (progress.job.block_count > 1 or progress.job.control_variates):
            self._synchronize_feedback(model)
        if progress.job.privacy.enabled:
            round_count = 1 if progress.split == "validation" else int(progress.job.rounds * _RESERVED_ROUND_SHARE)
            cost = progress.round_cost * (1 + COST_TOLERANCE)
            reserved_cost = cost * min(max(round_count, 1), _MAX_RESERVED_ROUNDS)
            self._ledger.reserve(progress.split, progress.job_id, cost, reserved_cost)
        return Contribution(model.task.task_id, progress.training_count, values)

    def encode(self, contribution: Contribution, model: GlobalModel) -> NDArray[np.int8]:
        """Return the noisy integers for `model.task` and charge the budget. This does no I/O.

        `model` is the plan's model, which may be newer than the one that `contribution` was computed on.
        """
        values, contribution.values = contribution.values, None
        if values is None:
            raise PadsumError(f"the contribution to task_id={contribution.task_id} is already encoded")
        if contribution.task_id != model.task.task_id:
            raise PadsumError(f"a contribution to task_id={contribution.task_id} does not fit {model.task.task_id}")
        self.check_job(model)
        self.settle(included=False)
        progress = model.progress
        if progress.job.privacy.enabled:
            if self._find_budget_shortage(progress):
                values = np.zeros_like(values)
            elif not self._ledger.charge(progress.split, progress.job_id, progress.round_cost):
                raise PadsumError(f"round_cost={progress.round_cost:.3g} is not reserved; the update is computed again")
        if progress.kind == "training":
            weight = compute_staleness_weight(progress.training_count - contribution.training_count)
            return self._encode_update((values * np.float32(weight)).astype(np.float32, copy=False), model)
        statistic = encoding.build_statistic_encoding(progress)
        spread_values = statistic.spread_values(values)
        return statistic.quantizer.quantize(spread_values, self._honest_count, create_secret_generator())

    def settle(self, included: bool) -> None:
        """Report whether the last encoded vector is part of a saved round."""
        actions, self._pending_actions = self._pending_actions, {}
        if included in actions:
            with self._feedback_lock:
                actions[included]()

    def close(self) -> None:
        self._plugin_stack.close()
        # Both files are safe as they are: the ledger overstates the cost, and feedback can be recomputed.
        with suppress(OSError):
            self._ledger.flush()
            self._save_feedback()

    def _check_compatibility(self, job: JobSpec) -> None:
        own_privacy = self._settings.privacy
        if own_privacy.enabled and not job.privacy.enabled:
            raise JobRefusedError("job.privacy.enabled=false, but this hospital has learning.privacy.enabled=true")
        for name in ("epsilon", "delta"):
            job_value, own_value = getattr(job.privacy, name), getattr(own_privacy, name)
            if own_privacy.enabled and job_value > own_value:
                raise JobRefusedError(f"job.privacy.{name}={job_value} exceeds this hospital's limit of {own_value}")
        own_values: dict[str, object] = {} if self._given_trainer else {"trainer": self._settings.trainer}
        if self._given_trainer and job.has_builtin_head:
            own_values["trainer"] = type(self._given_trainer).__name__
        if job.has_data:
            if self._dataset is None:
                raise JobRefusedError(
                    f"the job needs features from backbone={job.backbone!r}; learning.data is not set"
                    + (' (a trainer that reads its own data needs job.backbone="none")' if job.has_plugin else "")
                )
            own_values["backbone"] = self._dataset.backbone
            own_values["feature_count"] = self._dataset.feature_count
            own_values["labels"] = self._dataset.label_names
        for name, own_value in own_values.items():
            if getattr(job, name) != own_value:
                raise JobRefusedError(f"job.{name}={getattr(job, name)!r} differs from this hospital's {own_value!r}")

    def _find_budget_shortage(self, progress: JobProgress) -> str | None:
        """Return the reason why this hospital cannot pay for the next round, if there is one."""
        privacy, own_privacy = progress.job.privacy, self._settings.privacy
        if not privacy.enabled:
            return None
        job_cost = self._ledger.get_job_cost(progress.split, progress.job_id) + progress.round_cost
        if job_cost > compute_cost_limit(privacy.epsilon, privacy.delta):
            return f"this hospital has spent the job's privacy budget of epsilon={privacy.epsilon}"
        lifetime_cost = self._ledger.get_lifetime_cost(progress.split) + progress.round_cost
        lifetime_epsilon = self._settings.lifetime_epsilon
        if own_privacy.enabled and lifetime_cost > compute_cost_limit(lifetime_epsilon, own_privacy.delta):
            return f"all jobs together have spent this hospital's learning.lifetime_epsilon={lifetime_epsilon}"
        return None

    def _open_trainer(self, job: JobSpec) -> Trainer | None:
        if self._given_trainer or job.has_builtin_head:
            return self._given_trainer
        context = TrainerContext(job.feature_count, job.labels, job.trainer_options, self._hospital_id)
        if self._plugin is None or self._plugin[0] != context:
            from padsum.learning.plugins.isolation import IsolatedTrainer

            self._plugin = None
            self._plugin_stack.close()
            trainer = IsolatedTrainer(self._settings.trainer, context, self._settings.trainer_timeout_s)
            self._plugin_stack.callback(trainer.close)
            self._plugin = context, trainer
        return self._plugin[1]

    def _synchronize_feedback(self, model: GlobalModel) -> None:
        """Store the feedback of the model's task, or load it if this process has none yet."""
        if self._feedback is not None and self._feedback.task_id == _get_feedback_id(model):
            self._save_feedback()
            return
        progress, job = model.progress, model.job
        create_feedback = partial(Feedback, _get_feedback_id(model), encoding.get_trained_count(job), job.block_count)
        feedback = create_feedback()
        if self._feedback_path is not None:
            feedback.load_state(self._feedback_path)
        # Stored blocks may have been sent after they were stored, so their updates are charged again.
        cost = self._ledger.get_job_cost("train", progress.job_id) + max(feedback.update_counts) * feedback.round_cost
        allowance = (progress.restore_round_count + 1) * progress.round_cost
        if cost <= min(progress.get_spent_cost("train") + allowance, progress.budget):
            self._ledger.raise_job_cost("train", progress.job_id, cost)
        elif any(feedback.update_counts):
            feedback = create_feedback()
        with self._feedback_lock:
            self._feedback = feedback

    def _save_feedback(self) -> None:
        if self._feedback is not None and self._feedback_path is not None:
            with self._feedback_lock:
                data = self._feedback.serialize()
            write_durably(self._feedback_path, data)

    def _encode_update(self, update: FloatArray, model: GlobalModel) -> NDArray[np.int8]:
        progress, job = model.progress, model.job
        quantizer = encoding.build_training_quantizer(progress)
        quantize = partial(quantizer.quantize, honest_count=self._honest_count, generator=create_secret_generator())
        if job.block_count == 1 and not job.control_variates:
            return quantize(update)
        with self._feedback_lock:
            feedback = self._feedback
            if feedback is None or feedback.task_id != _get_feedback_id(model):
                raise PadsumError(f"the feedback of task_id={model.task.task_id} was replaced by another task's")
            if job.control_variates:
                symbols = quantize(update, offset=feedback.advance_control(progress.training_count))
                sent_values = symbols[: len(update)] * np.float32(quantizer.step)
                self._pending_actions[True] = partial(feedback.record_sent_values, sent_values)
                return symbols
            block = encoding.get_block(progress)
            values = feedback.exchange_block(update, block, progress.round_cost)
        if not job.privacy.enabled:
            self._pending_actions[False] = partial(feedback.restore_block, values, block)
        return quantize(np.pad(values, (0, math.ceil(len(update) / job.block_count) - len(values))))


def _get_feedback_id(model: GlobalModel) -> str:
    """A forged model can keep the task ID and change the blocks, whose layout the noise depends on."""
    return f"{model.task.task_id}/{model.job.parameter_count}/{model.job.block_count}"


def create_contributor(
    settings: LearningSettings, policy: Policy, data_directory: Path, hospital_id: int, trainer: Trainer | None = None
) -> Contributor:
    """Return the contributor of a hospital whose data set is `settings.data`."""
    create_directory(data_directory)
    dataset = None if settings.data is None else load_dataset(settings.data)
    return Contributor(settings, policy, data_directory, hospital_id, dataset, trainer)
