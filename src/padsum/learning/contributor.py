"""The hospital's side of learning: it vets a job, computes on local records and turns the result into integers."""

import math
import secrets
import threading
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np
from cryptography import x509
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset, load_dataset
from padsum.errors import PadsumError
from padsum.learning import encoding
from padsum.learning.admission import (
    JobVerifier,
    check_compatibility,
    check_model_format,
)
from padsum.learning.balancing import jitter_label_weights
from padsum.learning.bounded_statistics import get_split_weight
from padsum.learning.feature_statistic.record import StatisticRecord
from padsum.learning.feedback import Feedback
from padsum.learning.job import BUILTIN_TRAINER, JobSpec
from padsum.learning.local_work import LocalResult, compute_result
from padsum.learning.model import GlobalModel
from padsum.learning.optimizers import compute_staleness_weight
from padsum.learning.plugins.failures import append_signal
from padsum.learning.plugins.hosting import HostedPlugin, PluginHost
from padsum.learning.plugins.messages import pin_files
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.privacy.hospital_bound import compute_list_weight, compute_model_influence, compute_training_weight
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.learning.privacy.readiness import ReadinessSchedule
from padsum.learning.progress import RoundKind
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT, Quantizer
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import FloatArray, Plugin, Trainer
from padsum.learning.upload_noise import UploadNoise
from padsum.masking.policy import Policy
from padsum.protocol.costs import SiteCosts
from padsum.protocol.messages import BudgetReport
from padsum.protocol.releases import RosterCounts
from padsum.protocol.roster import Roster
from padsum.protocol.weights import PROBE_LIMIT
from padsum.storage import create_directory, write_durably

FEEDBACK_NAME = "feedback.msgpack"
# Otherwise coordinators could publish forged rounds until all updates of a list but one have no weight.
_MIN_STALENESS_WEIGHT = 0.25


@dataclass(eq=False)
class Contribution:
    """Exact local values for the task `task_id`. `Contributor.encode` consumes them.

    `private_kind` is the round's kind if the job has privacy. `plugin` is the process that has computed the values.
    `failure_signal` and `error` are those of `local_work.LocalResult`.
    """

    task_id: str
    training_count: int
    values: NDArray[np.floating] | None = field(repr=False)
    private_kind: RoundKind | None = None
    fixed_duration_s: float | None = None
    plugin: HostedPlugin | None = None
    failure_signal: float = field(default=0.0, repr=False)
    error: Exception | None = None
    is_charged: bool = False
    noise_secret: bytes = field(default_factory=partial(secrets.token_bytes, 32), repr=False)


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
        trainer: Plugin | None = None,
        ledger: PrivacyLedger | None = None,
    ) -> None:
        self._settings = settings
        self.hospital_count = policy.min_participants  # Of the roster.
        self._honest_count = policy.min_honest_participants
        self._collusion_threshold = policy.collusion_threshold
        self._hospital_id = hospital_id
        self._dataset = dataset
        self.import_id = "" if dataset is None else dataset.revision
        self.former_hospital_ids = settings.former_hospital_ids
        self.logged_import_ids: tuple[str, ...] = ()  # Those of the last SessionAccepted.
        self._given_trainer = trainer
        self._plugins = PluginHost(settings, hospital_id)
        # By job ID, why the last computation gave only noise. Only this site's administrator may see it.
        self.local_problems: dict[str, str] = {}
        self._verifier = JobVerifier(None)
        self._budget = HospitalBudget(settings, data_directory, hospital_id, ledger, policy.collusion_threshold)
        self.ledger = self._budget.ledger
        self.statistics = StatisticRecord()  # A daemon replaces it with that of its bundle.
        self._readiness = ReadinessSchedule(settings.min_training_s or 0.0)
        self._last_contribution: Contribution | None = None
        self._contrasts: tuple[tuple[JobSpec, str, bytes], LocalResult] | None = None
        self._data_directory = data_directory
        self._feedback_path: Path | None = None
        self._feedback: Feedback | None = None
        self._feedback_lock = threading.Lock()
        self._pending_actions: dict[bool, Callable[[], None]] = {}
        # The version of the last upload with a control variate, and the action that takes that upload out of it.
        self._control_revert: tuple[GlobalModel, Callable[[], None]] | None = None

    def set_trust(self, authority_certificate: x509.Certificate, roster: Roster) -> None:
        """Accept only jobs signed by an operator of this authority. Only a simulation omits this call."""
        self._verifier = JobVerifier((authority_certificate, roster))
        self.hospital_count = len(roster.hospitals)
        removed_count = roster.next_hospital_id - self.hospital_count
        self._budget.roster_counts = RosterCounts(roster.next_hospital_id, removed_count)

    def get_remaining_cost(self) -> float:
        """Return what is left of the lifetime budget. It depends on the uploads alone, not on any record."""
        return self._budget.get_remaining_cost()

    def get_weight(self, model: GlobalModel) -> float:
        """Return the highest weight that the budget affords for the next upload. No record affects it either."""
        if model.is_release() and not self.statistics.can_upload(model.progress.statistic_key):
            return 0.0
        return self._budget.get_weight(model.progress)

    def build_budget_report(self) -> BudgetReport:
        return self._budget.build_report()

    def synchronize_costs(self, job_costs: Mapping[str, SiteCosts]) -> None:
        self._budget.synchronize_costs(job_costs)

    def restore_attempts(self, model: GlobalModel, closed_round_count: int) -> None:
        self._budget.restore_attempts(model.progress, closed_round_count)

    def check_job(self, model: GlobalModel) -> None:
        """Raise JobRefusedError unless this hospital can take part."""
        self._verifier.verify_model(model)
        assert model.progress.signed_job is not None
        if not self._budget.has_accepted(model.progress.signed_job):
            self._verifier.check_expiry(model.progress.signed_job)
        self._budget.accept_revision(model.progress)
        self._revert_rejected_upload(model)
        check_model_format(model.progress)
        check_compatibility(model.job, self._settings, self._dataset, self._given_trainer)
        if not model.is_finished:
            self._budget.check_admission(model.progress)

    def compute(self, model: GlobalModel) -> Contribution:
        """Train or evaluate, and durably reserve the privacy cost. Raise PadsumError to skip this round."""
        self.check_job(model)
        progress = model.progress
        # Whatever can raise comes first, since the time of an error is not hidden.
        if progress.job.privacy.enabled and progress.job.has_data and self._dataset is not None:
            self._budget.bind_patients(progress, self._dataset, self.logged_import_ids)
        is_hosted = not (self._given_trainer or progress.job.has_builtin_head)
        plugin = self._plugins.open_plugin(progress) if is_hosted else None
        trainer = plugin or self._given_trainer
        if start_round := getattr(trainer, "start_round", None):
            start_round(progress.training_count + 1)
        if progress.kind == "training" and progress.job.has_feedback:
            self._synchronize_feedback(model)
        if model.is_release():
            self.statistics.prepare_upload(progress.statistic_key, progress.job_id)
        self._budget.reserve_round(progress, 1 + self._is_upload_pending(model))
        result = self._compute_result(model, trainer)
        private_kind = progress.kind if progress.job.privacy.enabled else None
        contribution = Contribution(
            model.task.task_id,
            progress.training_count,
            result.values,
            private_kind,
            self._plugins.get_fixed_duration(progress.job),
            plugin,
            result.failure_signal,
            result.error,
        )
        problem = f"this hospital sends only noise to job {progress.job.name!r}: {result.error}"
        self.local_problems = self.local_problems | {progress.job_id: problem if result.error else ""}
        self._last_contribution = contribution
        return contribution

    def choose_duration(self, contribution: Contribution, duration_s: float) -> float:
        """Return how long after its start the computation of `contribution` may count as finished."""
        if contribution.private_kind is None:
            return duration_s
        if fixed_s := contribution.fixed_duration_s:
            return fixed_s * max(math.ceil(duration_s / fixed_s), 1)
        return self._readiness.choose_duration(contribution.private_kind, duration_s)

    def retain_jobs(self, job_ids: Collection[str]) -> None:
        """End the plug-ins of all other jobs, with their running calls. This does not block."""
        self._plugins.retain_jobs(job_ids)
        self.local_problems = {key: problem for key, problem in self.local_problems.items() if key in job_ids}

    def encode(
        self,
        contribution: Contribution,
        model: GlobalModel,
        round_encoding: bytes = b"",
        honest_count: int | None = None,
        plan_hash: bytes = b"",
        /,
    ) -> NDArray[np.int8]:
        """Return the noisy integers for `model.task` and charge the budget. This does no I/O.

        `model` may be newer than the version that `contribution` was computed on. `honest_count` is the plan's
        `min_participants` less its `collusion_threshold`; the default is that of this hospital's own policy.
        """
        values, contribution.values = contribution.values, None
        noise, contribution.noise_secret = UploadNoise(contribution.noise_secret, plan_hash), b""
        if values is None:
            raise PadsumError(f"the contribution to task_id={contribution.task_id} is already encoded")
        if contribution.task_id != model.task.task_id:
            raise PadsumError(f"a contribution to task_id={contribution.task_id} does not fit {model.task.task_id}")
        if contribution.plugin is not None and not self._plugins.is_open(contribution.plugin):
            # Whether that has interrupted the computation depends on the number of records.
            raise PadsumError(f"the job was stopped after the computation for task_id={contribution.task_id} had begun")
        self.check_job(model)
        self.record_round_outcome(included=False)
        progress = model.progress
        honest_count = honest_count or self._honest_count
        quantizer = model.build_quantizer(round_encoding, honest_count)
        quantizer.check_step()
        if model.is_release(round_encoding):
            self.statistics.begin_upload(progress.statistic_key, plan_hash)
            self._budget.charge_upload(progress, 1.0)
            return noise.quantize_values(quantizer, encoding.build_statistic_layout(progress).spread_values(values))
        if (weight_limit := encoding.get_weight_limit(round_encoding)) == PROBE_LIMIT or progress.kind == "centering":
            value_count = model.task.length - CLIP_SYMBOL_COUNT * quantizer.counts_clipping
            return noise.quantize_values(quantizer, np.zeros(value_count, np.float32))
        weight = self._budget.charge_upload(progress, weight_limit)
        contribution.is_charged = True
        weight *= get_split_weight(progress.job, progress.split)
        signal = weight * contribution.failure_signal
        min_participants = honest_count + self._collusion_threshold
        weight *= compute_list_weight(progress.job, progress.kind, min_participants, self.hospital_count)
        has_label_weights = progress.split != "train" and not progress.job.bounds_hospital_statistics
        if has_label_weights and progress.job.hospital_level == "label":
            source = noise.create_source("label weights", values)
            values = jitter_label_weights(values, len(progress.job.labels), progress.kind, source)
        if progress.kind != "training":
            values = encoding.build_statistic_layout(progress).spread_values(values)
        else:
            weight *= compute_training_weight(progress.job, self.hospital_count)
            lag = progress.training_count - contribution.training_count
            weight *= max(compute_staleness_weight(progress.job, lag), _MIN_STALENESS_WEIGHT)
            if progress.job.has_feedback:
                update = np.multiply(values, weight, dtype=np.float32)
                return self._encode_with_feedback(update, signal, model, quantizer, noise)
            if progress.job.has_plugin and progress.job.privacy.enabled:
                values, weight = append_signal(progress.job, values * np.float32(weight), signal), 1.0
        return noise.quantize_values(quantizer, values, weight)

    def record_round_outcome(self, included: bool) -> None:
        """Report whether the last encoded vector is part of a saved round."""
        actions, self._pending_actions = self._pending_actions, {}
        if included in actions:
            with self._feedback_lock:
                actions[included]()

    def close(self) -> None:
        self._plugins.close()
        # Both files are safe as they are: the ledger overstates the cost, and feedback can be recomputed.
        with suppress(OSError):
            self.ledger.flush()
            self._save_feedback()

    def _compute_result(self, model: GlobalModel, trainer: Plugin | None) -> LocalResult:
        """If class contrasts read no parameter, all training rounds of a job share one computation."""
        is_fixed = model.job.balances_classes and not compute_model_influence(self.hospital_count)
        if model.progress.kind != "training" or not is_fixed or model.statistic is None:
            return compute_result(model, self._dataset, trainer, self.hospital_count)
        key = model.job, model.task.task_id, model.packed_statistic
        if self._contrasts is None or self._contrasts[0] != key or self._contrasts[1].error:
            self._contrasts = key, compute_result(model, self._dataset, trainer, self.hospital_count)
            self._contrasts[1].values.flags.writeable = False
        return self._contrasts[1]

    def _is_upload_pending(self, model: GlobalModel) -> bool:
        """Return whether the last contribution may still be encoded, before the one that is being computed."""
        last = self._last_contribution
        return (
            model.progress.kind == "training"
            and last is not None
            and last.task_id == model.task.task_id
            and not last.is_charged
        )

    def _revert_rejected_upload(self, model: GlobalModel) -> None:
        """The model's control variate omits a rejected sum, and must remain the sum of the hospitals' own."""
        with self._feedback_lock:
            if self._control_revert is None:
                return
            base, revert = self._control_revert
            if model.progress.job_id == base.progress.job_id:
                if model.progress.closed_round_count <= base.progress.closed_round_count:
                    return
                if model.rejected_round_id != base.rejected_round_id:
                    self._pending_actions = {}
                    revert()
            self._control_revert = None

    def _synchronize_feedback(self, model: GlobalModel) -> None:
        """Store the feedback of the model's task, or load it if this process has none yet."""
        if self._feedback is not None and self._feedback.task_id == _get_feedback_id(model):
            self._save_feedback()
            return
        job = model.job
        feedback = Feedback(_get_feedback_id(model), encoding.get_trained_count(job), job.block_count)
        # Stored blocks may have been sent after they were stored, and with privacy a second release has a cost.
        is_stored = job.control_variates or not job.privacy.enabled
        self._feedback_path = self._data_directory / FEEDBACK_NAME if self._data_directory and is_stored else None
        if self._feedback_path is not None:
            feedback.load_state(self._feedback_path)
        with self._feedback_lock:
            self._feedback = feedback

    def _save_feedback(self) -> None:
        if self._feedback is not None and self._feedback_path is not None:
            with self._feedback_lock:
                data = self._feedback.serialize()
            write_durably(self._feedback_path, data)

    def _encode_with_feedback(
        self, update: FloatArray, signal: float, model: GlobalModel, quantizer: Quantizer, noise: UploadNoise
    ) -> NDArray[np.int8]:
        progress, job = model.progress, model.job
        quantize = partial(noise.quantize_values, quantizer)
        with self._feedback_lock:
            feedback = self._feedback
            if feedback is None or feedback.task_id != _get_feedback_id(model):
                raise PadsumError(f"the feedback of task_id={model.task.task_id} was replaced by another task's")
            if job.control_variates:
                control = feedback.advance_control(progress.training_count)
                self._control_revert = model, partial(feedback.restore_control, control.copy(), progress.training_count)
                symbols = quantize(append_signal(job, update, signal), offset=append_signal(job, control, 0.0))
                sent_values = symbols[: len(update)] * np.float32(quantizer.step)
                self._pending_actions[True] = partial(feedback.record_sent_values, sent_values)
                return symbols
            block = encoding.get_block(progress)
            earlier_values = feedback.values.copy() if job.privacy.enabled else None
            values = feedback.exchange_block(update, block, progress.max_round_cost)
        if earlier_values is None:
            self._pending_actions[False] = partial(feedback.restore_block, values, block)
        else:
            self._pending_actions[False] = partial(feedback.discard_update, earlier_values)
        values = np.pad(values, (0, math.ceil(len(update) / job.block_count) - len(values)))
        return quantize(append_signal(job, values, signal))


def _get_feedback_id(model: GlobalModel) -> str:
    """A forged model can keep the task ID and change the blocks, whose layout the noise depends on."""
    return f"{model.task.task_id}/{model.job.parameter_count}/{model.job.block_count}"


def create_contributor(
    settings: LearningSettings,
    policy: Policy,
    data_directory: Path,
    hospital_id: int,
    trainer: Trainer | None = None,
    ledger: PrivacyLedger | None = None,
) -> Contributor:
    """Return the contributor of a hospital whose data set is `settings.data`."""
    create_directory(data_directory)
    dataset = None if settings.data is None else load_dataset(settings.data)
    if dataset is not None and settings.trainer != BUILTIN_TRAINER:
        pin_files(dataset)
    return Contributor(settings, policy, data_directory, hospital_id, dataset, trainer, ledger)
