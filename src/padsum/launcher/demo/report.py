"""The result of `padsum demo`."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from padsum.coordinator.requests import RoundInfo
from padsum.coordinator.status import FederationStatus
from padsum.datasets.dataset import Examples
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.plugins.prediction import open_predictor
from padsum.learning.privacy.accounting import compute_spent_epsilon
from padsum.learning.report.page import Report, render_page
from padsum.learning.scoring import compute_mean_auc
from padsum.learning.trainer import PredictionUnsupportedError, select_inputs
from padsum.learning.weights import get_weights, serialize_weights
from padsum.masking.policy import Policy
from padsum.storage import write_durably

REPORT_FILE_NAME = "report.json"
PAGE_FILE_NAME = "report.html"
MODEL_FILE_NAME = "model.safetensors"


class DemoReport(msgspec.Struct, frozen=True, kw_only=True):
    """`test_auc` is the final model's mean AUC over the labels that have both classes in the central test split.

    `validation_auc` holds the round count and the noisy federated estimate of each evaluation. `saved_rounds`
    omits probes and rejected sums.
    """

    format_version: int = 1
    saved_rounds: int
    abandoned_rounds: int
    test_auc: float | None
    test_auc_by_label: dict[str, float | None]
    test_examples: int
    validation_auc: list[tuple[int, float | None]]
    spent_epsilon: float | None
    is_synthetic: bool
    hospitals: int
    mean_participants: float
    key_bytes_per_round: float
    initial_key_age_s: float
    training_s: float
    policy: Policy
    scheme: str
    job: JobSpec


class JobReports(msgspec.Struct, frozen=True, kw_only=True):
    """The report of a demo with several jobs."""

    format_version: int = 1
    jobs: list[DemoReport]


def build_report(
    status: FederationStatus,
    model: GlobalModel,
    rounds: Sequence[RoundInfo],
    test: Examples,
    *,
    is_synthetic: bool,
    initial_key_age_s: float,
    training_s: float,
) -> DemoReport:
    """`rounds` are the job's. It is charged for discarded key in proportion to the key that they have drawn."""
    saved_rounds = [item for item in rounds if item.abandon_reason is None]
    key_share = sum(item.drawn_key_bytes for item in rounds) / status.drawn_key_bytes
    job, progress = model.job, model.progress
    aucs = _compute_test_aucs(model, test)
    return DemoReport(
        saved_rounds=model.round_count,
        abandoned_rounds=len(rounds) - len(saved_rounds),
        test_auc=compute_mean_auc(aucs),
        test_auc_by_label=dict(zip(job.labels, aucs, strict=True)),
        test_examples=len(test),
        validation_auc=[(evaluation.round_count, evaluation.mean_auc) for evaluation in progress.evaluations],
        spent_epsilon=compute_spent_epsilon(progress) if job.privacy.enabled else None,
        is_synthetic=is_synthetic,
        hospitals=len(job.hospital_ids or status.hospitals),
        mean_participants=sum(len(item.participant_ids) for item in saved_rounds) / len(saved_rounds),
        key_bytes_per_round=key_share * (status.drawn_key_bytes + status.discarded_key_bytes) / len(saved_rounds),
        initial_key_age_s=initial_key_age_s,
        training_s=training_s,
        policy=status.policy,
        scheme=status.scheme,
        job=job,
    )


def _compute_test_aucs(model: GlobalModel, test: Examples) -> list[float | None]:
    # The demo's user has named the trainer.
    with suppress(PredictionUnsupportedError), open_predictor(get_weights(model), model.job.trainer) as predict:
        if len(test):
            return compute_exact_auc(predict(select_inputs(model.job, test)), test.labels)
    return [None] * len(model.job.labels)


def write_results(output_directory: Path, report: DemoReport, page: Report, model: GlobalModel) -> None:
    output_directory.mkdir(exist_ok=True)
    write_durably(output_directory / PAGE_FILE_NAME, render_page(page))
    write_durably(output_directory / MODEL_FILE_NAME, serialize_weights(get_weights(model)))
    write_report(output_directory, report)


def write_report(output_directory: Path, report: DemoReport | JobReports) -> None:
    write_durably(output_directory / REPORT_FILE_NAME, msgspec.json.format(msgspec.json.encode(report)) + b"\n")
