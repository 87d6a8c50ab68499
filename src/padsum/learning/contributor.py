"""The hospital's side of learning: it vets a job, computes on local records and turns the result into integers."""

import math
import secrets
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import cast

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.datasets.dataset import ARRAY_NAMES, Dataset
from padsum.datasets.integrity import ARRAY_NAMES_WITHOUT_IMAGES
from padsum.datasets.label_alignment import align_labels, list_undecided_findings
from padsum.errors import PadsumError
from padsum.learning import encoding
from padsum.learning.admission import JobVerifier, check_model_format, check_negatives, list_absent_attributes
from padsum.learning.balancing import jitter_label_weights
from padsum.learning.bounded_statistics import get_split_weight
from padsum.learning.feature_statistic.layout import CenteringLayout
from padsum.learning.feature_statistic.record import StoredUpload
from padsum.learning.feedback import Feedback
from padsum.learning.job import JobSpec
from padsum.learning.local_work import LocalResult, build_failure_result, compute_result
from padsum.learning.model import GlobalModel
from padsum.learning.optimizers import compute_staleness_weight
from padsum.learning.plugins.change_record import get_change_record_path, read_change_record, write_change_record
from padsum.learning.plugins.deadline import DeadlineTrainer
from padsum.learning.plugins.failures import append_signal
from padsum.learning.plugins.hosting import HostedPlugin
from padsum.learning.privacy.hospital_bound import compute_list_weight, compute_model_influence, compute_training_weight
from padsum.learning.privacy.lifetime import get_job_scope
from padsum.learning.privacy.readiness import ReadinessSchedule
from padsum.learning.privacy.selections import SelectedPatients
from padsum.learning.progress import FINAL_KINDS, JobProgress, RoundKind
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT, Quantizer
from padsum.learning.selected_rows import compute_on_selection
from padsum.learning.signed_job import SignedJob
from padsum.learning.site import LearningSite, get_feedback_path
from padsum.learning.trainer import FloatArray, Plugin
from padsum.learning.upload_noise import UploadNoise
from padsum.masking.id_sets import pack_ids
from padsum.protocol.plan import RoundPlan
from padsum.protocol.releases import Release
from padsum.protocol.weights import PROBE_LIMIT
from padsum.storage import write_durably

# Otherwise coordinators could publish forged rounds until all updates of a list but one have no weight.
_MIN_STALENESS_WEIGHT = 0.25
# The data set's check after a call of a fixed duration gets this multiple of the time of the check before it.
_CHECK_TIME_FACTOR = 2


@dataclass(eq=False)
class Contribution:
    """Exact local values for the task `task_id`. `Contributor.encode` consumes them.

    `plugin` is the process that has computed the values, from the job's data set number `dataset_number`.
    `failure_signal` and `error` are those of `local_work.LocalResult`. `selection_id` is empty for all patients.
    """

    task_id: str
    training_count: int
    values: NDArray[np.floating] | None = field(repr=False)
    kind: RoundKind = "training"
    is_private: bool = False
    fixed_duration_s: float | None = None
    dataset_number: int = 0
    plugin: HostedPlugin | None = None
    failure_signal: float = field(default=0.0, repr=False)
    error: Exception | None = None
    selection_id: str = ""
    is_charged: bool = False
    noise_secret: bytes = field(default_factory=partial(secrets.token_bytes, 32), repr=False)


class Contributor:
    """One job's part of `site`. `compute` blocks and belongs in a thread; the other methods may overlap with it."""

    def __init__(self, site: LearningSite) -> None:
        self.site = site
        self.logged_import_ids: tuple[str, ...] = ()  # Those of the last JobAccepted.
        # Why the last computation gave only noise, or omitted data. Only this site's administrator may see it.
        self.local_problem = ""
        self._budget = site.budget
        self._verifier = JobVerifier(site.trust)
        self._readiness = ReadinessSchedule(site.settings.min_training_s or 0.0, site.readiness_margin)
        self._durations_s: dict[RoundKind, float] = {}  # The last results of `choose_duration`.
        # That of the last computation, and the count of those that this object has read.
        self._dataset: Dataset | None = None
        self._dataset_number = 0
        self._last_contribution: Contribution | None = None
        self._contrasts: tuple[tuple[object, ...], LocalResult] | None = None
        self._prediction_error: Exception | None = None  # That of the last evaluation with a failure signal.
        self._has_changed_parameters = False
        self._feedback_path: Path | None = None
        self._feedback: Feedback | None = None
        self._feedback_lock = threading.Lock()
        self._pending_actions: dict[bool, Callable[[], None]] = {}
        # The version of the last upload with a control variate, and the action that takes that upload out of it.
        self._control_revert: tuple[GlobalModel, Callable[[], None]] | None = None

    def get_weight(self, model: GlobalModel) -> float:
        """Return the highest weight that the budget affords for the next upload. No record affects it."""
        if model.is_release() and not self.site.statistics.can_upload(model.statistic_key, model.repeated_release):
            return 0.0
        return self._budget.get_weight(model.progress)

    def restore_attempts(self, model: GlobalModel, closed_round_count: int) -> None:
        self._budget.restore_attempts(model.progress, closed_round_count)

    def check_job(self, model: GlobalModel) -> None:
        """Raise JobRefusedError unless this hospital can take part."""
        self._select_dataset(model)

    def check_statement(self, signed_job: SignedJob | None) -> None:
        """Make those checks of `check_job` that need no model."""
        self._check_limits(self._get_verifier().verify_statement(signed_job))

    def compute(self, model: GlobalModel) -> Contribution:
        """Train or evaluate, and durably reserve the privacy cost. Raise PadsumError to skip this round."""
        site, progress, dataset = self.site, model.progress, self._select_dataset(model)
        # Whatever can raise comes first, since the time of an error is not hidden.
        is_new_dataset = not self._dataset_number or dataset is not self._dataset
        site.verify_dataset(progress.job, dataset, ARRAY_NAMES_WITHOUT_IMAGES if is_new_dataset else ())
        if is_new_dataset:
            site.remove_closed_files()
            # A running process has not inherited the files of a later import.
            site.plugins.restart_plugin(progress.job_id)
            self._dataset_number, self._dataset, self._contrasts = self._dataset_number + 1, dataset, None
        if progress.job.privacy.enabled and progress.job.has_data and dataset is not None:
            self._budget.bind_patients(progress, dataset, self.logged_import_ids)
        given_trainer = site.get_trainer(progress.job)
        plugin = None if given_trainer or progress.job.has_builtin_head else site.plugins.open_plugin(progress)
        trainer = plugin or given_trainer
        if start_round := getattr(trainer, "start_round", None):
            start_round(progress.training_count + 1)
        if model.is_release():
            site.statistics.prepare_upload(progress.statistic_key, progress.job_id)
        patients = self._budget.reserve_round(progress, 1 + self._is_upload_pending(model), dataset)
        selection_id = self._budget.get_selection_id(progress.job_id)
        if progress.kind == "training" and progress.job.has_feedback:
            self._synchronize_feedback(model, _get_feedback_id(model, selection_id))
        if (change_path := self._get_change_record_path(progress)) is not None:
            self._has_changed_parameters |= read_change_record(change_path)
        if progress.kind == "training" and progress.plugin_failures.suspects_predict and self._prediction_error:
            result = build_failure_result(model, self._prediction_error)
        else:
            result = self._compute_result(model, dataset, trainer, patients)
        if plugin is not None:
            site.plugins.check_release(plugin)
        if progress.has_vote_signal:
            self._prediction_error = result.error
        if progress.kind == "training" and progress.job.has_opaque_plugin:
            self._has_changed_parameters |= bool(result.values.any())
        if change_path is not None:
            write_change_record(change_path, self._has_changed_parameters)
        contribution = Contribution(
            model.task.task_id,
            progress.training_count,
            result.values,
            progress.kind,
            progress.job.privacy.enabled,
            site.plugins.get_fixed_duration(progress.job),
            self._dataset_number,
            plugin,
            result.failure_signal,
            result.error,
            selection_id,
        )
        problem = f"this hospital sends only noise to job {progress.job.name!r}: {result.error}"
        self.local_problem = problem if result.error else self._describe_omitted_data(progress, dataset)
        self._last_contribution = contribution
        return contribution

    def estimate_duration(self, model: GlobalModel) -> float:
        """Return the expected result of `choose_duration`. It follows from earlier results, and so reveals no more."""
        unknown_s = math.inf if model.job.has_plugin else 0.0
        last_s = self._durations_s.get(model.progress.kind, self._durations_s.get("training", unknown_s))
        return self.site.plugins.get_fixed_duration(model.job) or last_s

    def choose_duration(self, contribution: Contribution, duration_s: float) -> float:
        """Return how long after its start the computation of `contribution` may count as finished."""
        if fixed_s := contribution.fixed_duration_s:
            duration_s = fixed_s * max(math.ceil(duration_s / fixed_s), 1)
        elif contribution.is_private:
            duration_s = self._readiness.choose_duration(contribution.kind, duration_s)
        self._durations_s[contribution.kind] = duration_s
        return duration_s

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
        if contribution.plugin is not None and not self.site.plugins.is_open(contribution.plugin):
            # Whether that has interrupted the computation depends on the number of records.
            raise PadsumError(f"the job was stopped after the computation for task_id={contribution.task_id} had begun")
        if self._select_dataset(model) is not self._dataset or contribution.dataset_number != self._dataset_number:
            # The log would name the new import for this upload.
            raise PadsumError(f"the data set has changed since the computation for task_id={contribution.task_id}")
        scope, selection_id = get_job_scope(model.job, self._dataset), contribution.selection_id
        if selection_id and selection_id not in self._budget.list_admissions(model.progress, scope):
            raise PadsumError(
                f"a budget has changed, so the patients are selected anew for task_id={contribution.task_id}"
            )
        self.record_round_outcome(included=False)
        progress, policy, cohort_size = model.progress, self.site.policy, self.site.count_cohort(model.job)
        honest_count = honest_count or policy.min_honest_participants
        quantizer = model.build_quantizer(round_encoding, honest_count)
        quantizer.check_step()
        if model.is_release(round_encoding) and (release := model.repeated_release):
            symbols = self.site.statistics.begin_repeat(progress.statistic_key, plan_hash, progress.job_id, release)
            # The log charges every closed round, and may have lost the first one's.
            self._budget.charge_upload(progress, 1.0)
            return symbols
        if model.is_release(round_encoding):
            self.site.statistics.begin_upload(progress.statistic_key, plan_hash, progress.job_id)
            self._budget.charge_upload(progress, 1.0)
            return noise.quantize_values(quantizer, encoding.build_statistic_layout(progress).spread_values(values))
        if (weight_limit := encoding.get_weight_limit(round_encoding)) == PROBE_LIMIT or progress.kind == "centering":
            value_count = model.task.length - CLIP_SYMBOL_COUNT * quantizer.counts_clipping
            return noise.quantize_values(quantizer, np.zeros(value_count, np.float32))
        weight = self._budget.charge_upload(progress, weight_limit)
        contribution.is_charged = True
        weight *= get_split_weight(progress.job, progress.split)
        signal = weight * contribution.failure_signal
        min_participants = honest_count + policy.collusion_threshold
        weight *= (list_weight := compute_list_weight(progress.job, progress.kind, min_participants, cohort_size))
        has_label_weights = (
            progress.kind in ("evaluation", *FINAL_KINDS) and not progress.job.bounds_hospital_statistics
        )
        if has_label_weights and progress.job.hospital_level == "label":
            source = noise.create_source("label weights", values)
            values = jitter_label_weights(values, len(progress.job.labels), progress.kind, source)
        if progress.has_vote_signal:
            # The list weight hides a case mix, and does not apply to a signal.
            values = np.array([values[0], contribution.failure_signal / list_weight])
        if progress.kind != "training":
            values = encoding.build_statistic_layout(progress).spread_values(values)
        else:
            weight *= compute_training_weight(progress.job, cohort_size)
            lag = progress.training_count - contribution.training_count
            weight *= max(compute_staleness_weight(progress.job, lag), _MIN_STALENESS_WEIGHT)
            if progress.job.has_feedback:
                update = np.multiply(values, weight, dtype=np.float32)
                return self._encode_with_feedback(update, signal, model, quantizer, noise, selection_id)
            if progress.job.has_plugin and progress.job.privacy.enabled:
                values, weight = append_signal(progress.job, values * np.float32(weight), signal), 1.0
        return noise.quantize_values(quantizer, values, weight)

    def encode_release(self, contribution: Contribution, model: GlobalModel, plan: RoundPlan) -> NDArray[np.int8]:
        """Like `encode`, and durably store new integers, so that a later round can repeat their sum."""
        round_encoding, progress = plan.encoding or b"", model.progress
        symbols = self.encode(contribution, model, round_encoding, plan.policy.min_honest_participants, plan.plan_hash)
        if not progress.repeated_release:
            _check_release(symbols, model, round_encoding, plan.policy.min_honest_participants)
        if progress.can_restore_statistic and not progress.repeated_release:
            column_count = cast(CenteringLayout, encoding.build_statistic_layout(progress)).column_count
            sender_ids = pack_ids(plan.layout.contributor_ids)
            release = Release(
                plan.plan_hash, plan.site_count or 0, plan.policy, round_encoding, column_count, sender_ids
            )
            upload = StoredUpload(release, symbols.tobytes(), progress.job_id, progress.job.dataset)
            self.site.statistics.store_upload(upload)
        return symbols

    def describe_release(self, model: GlobalModel) -> tuple[Release | None, bytes]:
        if not model.progress.can_restore_statistic:
            return None, b""
        record = self.site.statistics
        return record.get_release(model.statistic_key), record.get_statistic(model.statistic_key)

    def record_round_outcome(self, included: bool) -> None:
        """Report whether the last encoded vector is part of a saved round."""
        actions, self._pending_actions = self._pending_actions, {}
        if included in actions:
            with self._feedback_lock:
                actions[included]()

    def store_feedback(self) -> None:
        if self._feedback is not None and self._feedback_path is not None:
            with self._feedback_lock:
                data = self._feedback.serialize()
            write_durably(self._feedback_path, data)

    def _select_dataset(self, model: GlobalModel) -> Dataset | None:
        """Return the data set that has passed all checks of the job. The site's may be replaced at any time."""
        self._get_verifier().verify_model(model)
        self._revert_rejected_upload(model)
        return self._check_limits(model.progress)

    def _get_verifier(self) -> JobVerifier:
        if self._verifier.trust is not self.site.trust:
            self._verifier = JobVerifier(self.site.trust)
        return self._verifier

    def _check_limits(self, progress: JobProgress) -> Dataset | None:
        """`progress` is verified. Return the job's data set."""
        assert progress.signed_job is not None
        if not self._budget.has_accepted(progress.job_id, progress.signed_job):
            self._verifier.check_expiry(progress.signed_job)
        self._budget.accept_revision(progress)
        check_model_format(progress)
        dataset = self.site.check_settings(progress.job)
        if not progress.is_finished:
            # The upgrade to cluster version 2 asks for a new import, which must not end a job that runs across it.
            if progress.format_version >= 7 or self._budget.ledger.get_account(progress.job_id).state != "open":
                check_negatives(progress, dataset)
            self._budget.check_admission(progress, get_job_scope(progress.job, dataset))
        return dataset

    def _compute_result(
        self, model: GlobalModel, dataset: Dataset | None, trainer: Plugin | None, patients: SelectedPatients | None
    ) -> LocalResult:
        """If class contrasts read no parameter, all training rounds of a job share one computation."""
        cohort_size = self.site.count_cohort(model.job)
        compute = partial(
            compute_result, hospital_count=cohort_size, has_changed_parameters=self._has_changed_parameters
        )
        row_masks = self._budget.get_row_masks(model.job_id)

        def compute_on_permitted_rows() -> LocalResult:
            if dataset is None or not model.job.has_data:
                return compute(model, dataset, trainer)
            aligned = dataset if model.job.kind == "count" else align_labels(dataset, model.job.labels)
            if patients is None and row_masks is None:
                return compute(model, aligned, trainer)
            return compute_on_selection(compute, model, aligned, trainer, patients, row_masks)

        compute_values = partial(self._compute_on_verified_data, compute_on_permitted_rows, model.job, dataset, trainer)
        is_fixed = model.job.balances_classes and not compute_model_influence(cohort_size)
        if model.progress.kind != "training" or not is_fixed or model.statistic is None:
            return compute_values()
        key = model.job, model.task.task_id, model.packed_statistic, cohort_size, patients
        if self._contrasts is None or self._contrasts[0] != key or self._contrasts[1].error:
            self._contrasts = key, compute_values()
            self._contrasts[1].values.flags.writeable = False
        return self._contrasts[1]

    def _compute_on_verified_data(
        self, compute_values: Callable[[], LocalResult], job: JobSpec, dataset: Dataset | None, trainer: Plugin | None
    ) -> LocalResult:
        """A check after the call also finds damage during it. It must not show when a fixed duration's call ended."""
        reads_images = job.image_size is not None or job.has_opaque_plugin
        array_names = ARRAY_NAMES if reads_images else ARRAY_NAMES_WITHOUT_IMAGES
        verify_dataset = partial(self.site.verify_dataset, job, dataset, array_names)
        if self.site.plugins.get_fixed_duration(job):
            started_at = get_monotonic_time()
            verify_dataset()
            if isinstance(trainer, DeadlineTrainer):
                trainer.reserve_time(_CHECK_TIME_FACTOR * (get_monotonic_time() - started_at))
                verify_dataset = partial(verify_dataset, trainer.wait_for_finish)
        try:
            return compute_values()
        finally:
            verify_dataset()  # Damage may also be the cause of an exception.

    def _describe_omitted_data(self, progress: JobProgress, dataset: Dataset | None) -> str:
        """A refusal would tell the coordinators what these texts say about single records."""
        job, texts = progress.job, []
        if dataset is None or not job.has_data:
            return ""
        if row_masks := self._budget.get_row_masks(progress.job_id):
            texts.append(
                f"it leaves out {sum(int((~mask).sum()) for mask in row_masks)} images, whose patients it may have "
                "read in another split or as other patients of an earlier import"
            )
        if names := list_absent_attributes(job, dataset):
            texts.append(f"no image has a value of {names}, so this hospital is in none of those subgroups")
        if job.kind != "count" and (names := list_undecided_findings(dataset, job.labels)):
            texts.append(f"it has no label for {names}, so images with those findings are negative for no label")
        return f"job {job.name!r}: {'; '.join(texts)}" if texts else ""

    def _get_change_record_path(self, progress: JobProgress) -> Path | None:
        directory, job = self.site.data_directory, progress.job
        is_needed = progress.kind == "training" and job.has_opaque_plugin and job.privacy.enabled
        return get_change_record_path(directory, progress.job_id) if directory and is_needed else None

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

    def _synchronize_feedback(self, model: GlobalModel, feedback_id: str) -> None:
        """Store the feedback of the model's task, or load it if this process has none yet."""
        if self._feedback is not None and self._feedback.task_id == feedback_id:
            self.store_feedback()
            return
        job = model.job
        feedback = Feedback(feedback_id, encoding.get_trained_count(job), job.block_count)
        # Stored blocks may have been sent after they were stored, and with privacy a second release has a cost.
        is_stored = job.control_variates or not job.privacy.enabled
        directory = self.site.data_directory
        self._feedback_path = get_feedback_path(directory, model.job_id) if directory and is_stored else None
        if self._feedback_path is not None:
            feedback.load_state(self._feedback_path)
        with self._feedback_lock:
            self._feedback = feedback

    def _encode_with_feedback(
        self,
        update: FloatArray,
        signal: float,
        model: GlobalModel,
        quantizer: Quantizer,
        noise: UploadNoise,
        selection_id: str,
    ) -> NDArray[np.int8]:
        progress, job = model.progress, model.job
        quantize = partial(noise.quantize_values, quantizer)
        with self._feedback_lock:
            feedback = self._feedback
            if feedback is None or feedback.task_id != _get_feedback_id(model, selection_id):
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


def _check_release(symbols: NDArray[np.int8], model: GlobalModel, round_encoding: bytes, honest_count: int) -> None:
    """Apply the test of a sum to one upload, since a spoiled release is final. No records can make it fail."""
    quantizer = model.build_quantizer(round_encoding, honest_count)
    if encoding.compute_norm_ratio(model.progress, quantizer, symbols.astype(np.int32), 1) > 1:
        raise PadsumError("the values for the feature statistic are implausible, and are computed again")


def _get_feedback_id(model: GlobalModel, selection_id: str) -> str:
    """A forged model can keep the task ID and change the blocks, whose layout the noise depends on.

    Unsent blocks hold exact updates, which may include a patient whom the next selection leaves out. A control variate
    holds only values that were sent.
    """
    feedback_id = f"{model.task.task_id}/{model.job.parameter_count}/{model.job.block_count}"
    return feedback_id if model.job.control_variates else feedback_id + selection_id
