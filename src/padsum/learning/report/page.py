"""The content of a report, and its HTML page."""

import statistics
from collections.abc import Iterator, Mapping
from typing import Final, TypeAlias
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

import msgspec

from padsum.learning.assumptions import Prevalence, resolve_prevalences
from padsum.learning.calibration import NEUTRAL_PREVALENCE, OPERATING_POINT_NAMES
from padsum.learning.curve import build_curve, describe_selection, find_learning_problem, format_history
from padsum.learning.final.federated import compute_federated_metrics, compute_subgroup_metrics
from padsum.learning.final.metrics import Estimate, LabelMetrics
from padsum.learning.job import MIN_FINAL_JOB_ROUNDS, JobSpec
from padsum.learning.model import GlobalModel, compute_parameter_digest
from padsum.learning.privacy.accounting import compute_spent_epsilon
from padsum.learning.progress import JobProgress
from padsum.learning.report.counts import (
    MEASURED_HOSPITALS_STATEMENT,
    Counts,
    compute_counts,
    compute_measured_hospitals,
    describe_counts,
    list_count_rows,
    list_measured_rows,
)
from padsum.learning.report.markup import add_element, add_table
from padsum.learning.report.origin import JobOrigin
from padsum.learning.report.participation import HospitalParticipation, Participation, StatisticRound
from padsum.learning.report.plots import add_reliability_diagram, add_roc_curve

SubgroupMetrics: TypeAlias = dict[str, dict[str, dict[str, Estimate | None]]]  # By label, group and metric.

_STYLE: Final = (
    "body{font:15px/1.45 system-ui,sans-serif;color:#1c2530;max-width:1080px;margin:2em auto;padding:0 1em}"
    "h1,p,figcaption{overflow-wrap:anywhere}h2{margin-top:1.8em;border-bottom:1px solid #ccd}"
    ".table{overflow-x:auto;margin:1em 0}"
    "table{border-collapse:collapse;font-size:13px;font-variant-numeric:tabular-nums}"
    "th,td{text-align:left;padding:3px 18px 3px 0;border-bottom:1px solid #eee}"
    "figure{display:inline-block;margin:.6em 1em .6em 0;break-inside:avoid}figcaption{font-weight:600}"
    "svg{font-size:11px;max-width:min(720px,100%)}"
)
_HOSPITAL_STATEMENTS: Final = {
    "off": "The size and prevalences of a hospital are not hidden from the other members.",
    "label": "The norm of each hospital's contribution was limited per label, to obscure its size and prevalences.",
    "vector": "The norm of each hospital's whole contribution was limited to that of one patient.",
}
_BALANCED_WEIGHTING: Final = (
    "A hospital's positives and negatives have the same total weight. It grows with the count of the rarer class up to "
    "a limit, so a hospital that lacks a class does not count for that label. "
)
_AUC_ONLY_STATEMENT: Final = (
    "This job's epsilon covers a whole hospital, so it has measured only an AUC, and no curves or calibration. Each "
    "hospital with both classes counts equally, and with at least 0.5, which overstates a useless model's AUC. The 95% "
    "intervals cover the noise only, not the sampling of patients."
)
_SUBGROUP_STATEMENT: Final = (
    "From a test round, at the same thresholds. Each figure compares patients of one group within hospitals that have "
    "both classes in it, so two groups may weight the hospitals differently. An image without a value is in no group. "
    "The 95% intervals are not adjusted for the number of comparisons. A figure is unavailable if its group has too "
    "few cases for the noise."
)
_FORMAT2_WEIGHTING: Final = "The round is from padsum 0.2.0, which limited each class's weight per hospital. "
_FORMAT1_STATEMENT: Final = (
    "However, this job began with padsum 0.1.0. For the rounds before the upgrade, the guarantee holds per image, not "
    "per patient, and a hospital's size and prevalences were not hidden from the other members."
)


class Report(msgspec.Struct, frozen=True):
    """The metrics are those of the parameters after `round_count` rounds, by label.

    `test_metrics` come from the federation's test round. `local_metrics` are exact, on one data set's test split.
    `parameter_digest` is the SHA-256 of the float32 parameters that an evaluation job was given.
    """

    job: JobSpec
    round_count: int
    test_metrics: dict[str, LabelMetrics | None] = {}
    local_metrics: dict[str, LabelMetrics | None] = {}
    hospitals: tuple[HospitalParticipation, ...] = ()
    progress: JobProgress | None = None
    statistic_rounds: tuple[StatisticRound, ...] = ()
    feature_statistic: str = ""
    learning_problem: str | None = None
    origin: JobOrigin | None = None
    parameter_digest: str = ""
    subgroup_metrics: SubgroupMetrics = {}
    counts: Counts | None = None
    measured_hospitals: dict[str, Estimate] = {}


def compute_test_metrics(progress: JobProgress, prevalence: Prevalence = None) -> dict[str, LabelMetrics | None]:
    """Return the federation's metrics by label, or none before the job's test round."""
    labels, final = progress.job.labels, progress.final_evaluation
    stated = resolve_prevalences(prevalence, labels)
    if final is None or final.test is None:
        return {}
    stated = {label: item.get_prevalence() for label, item in progress.job.calibration} | stated
    prevalences = [stated.get(label, NEUTRAL_PREVALENCE) for label in labels]
    metrics = compute_federated_metrics(final, prevalences, progress.job.given_calibration)
    return dict(zip(labels, metrics, strict=True))


def compute_subgroup_results(progress: JobProgress) -> SubgroupMetrics:
    if (final := progress.final_evaluation) is None:
        return {}
    return dict(zip(progress.job.labels, compute_subgroup_metrics(final, progress.job.given_calibration), strict=False))


def iterate_subgroup_rows(metrics: SubgroupMetrics) -> Iterator[list[str]]:
    """Yield the headings, and then a row per label and group."""
    names = {"auc": "AUC"} | {
        f"{name}_{kind}": f"{kind.title()} ({name})"
        for name in OPERATING_POINT_NAMES
        for kind in ("sensitivity", "specificity")
    }
    yield ["Label", "Group", *names.values()]
    for label, groups in metrics.items():
        for group, estimates in groups.items():
            yield [label, group, *(format_estimate(estimates[name]) if name in estimates else "" for name in names)]


def build_job_report(
    model: GlobalModel, participation: Participation, origin: JobOrigin | None = None, prevalence: Prevalence = None
) -> Report:
    progress, final = model.progress, model.progress.final_evaluation
    return Report(
        progress.effective_job,
        model.round_count if final is None else final.round_count,
        compute_test_metrics(progress, prevalence),
        hospitals=participation.list_hospitals(),
        progress=progress,
        statistic_rounds=participation.list_statistic_rounds(),
        feature_statistic=progress.describe_statistic(),
        learning_problem=find_learning_problem(progress),
        origin=origin,
        counts=compute_counts(progress),
        measured_hospitals=compute_measured_hospitals(progress, participation),
        subgroup_metrics=compute_subgroup_results(progress),
        parameter_digest=compute_parameter_digest(model.parameters).hex() if model.job.kind == "evaluation" else "",
    )


def render_page(report: Report) -> bytes:
    job, progress = report.job, report.progress
    root = Element("html", lang="en")
    head, body = add_element(root, "head"), add_element(root, "body")
    add_element(head, "meta", charset="utf-8")
    add_element(head, "meta", name="viewport", content="width=device-width")
    add_element(head, "title", f"padsum report: {job.name}")
    add_element(head, "style", _STYLE)
    add_element(body, "h1", job.name)
    if report.origin is not None and progress is not None:
        fields = report.origin.format_fields()
        add_table(body, list(fields), [list(fields.values())])
        add_element(add_element(body, "p"), "strong", report.origin.describe_status(progress.round_count, job.rounds))
    add_element(body, "p", f"{_describe_subject(report)} Not for clinical use.")
    if report.learning_problem:
        add_element(add_element(body, "p"), "strong", f"Warning: {report.learning_problem}.")
    if report.counts is not None:
        add_element(body, "h2", "Counts")
        add_element(body, "p", describe_counts(report.counts))
        headings, *rows = list_count_rows(report.counts)
        add_table(body, headings, rows)
    if progress is not None and job.kind != "count":
        _add_federated_results(body, progress, report)
    if report.subgroup_metrics:
        add_element(body, "h2", "Results by subgroup")
        add_element(body, "p", _SUBGROUP_STATEMENT)
        headings, *rows = iterate_subgroup_rows(report.subgroup_metrics)
        add_table(body, headings, rows)
    if report.local_metrics:
        add_element(body, "h2", "Test split of this site")
        text = (
            "Exact figures per image, with 95% intervals from resampling patients. Unless one is stated, the "
            "prevalence is that of this split. The figures have no noise, so the job's privacy guarantee does not "
            "cover this section."
        )
        add_element(body, "p", text)
        _add_metrics(body, report.local_metrics, "Images")
    if progress is not None and job.kind == "training":
        add_element(body, "h2", "Validation during training")
        if any(item.is_vote_only for item in progress.evaluations):
            add_element(body, "pre", format_history(progress), style="overflow-x:auto")
        else:
            body.append(build_curve(progress))
            if text := describe_selection(progress):
                add_element(body, "p", text)
        if report.feature_statistic:
            add_element(body, "p", f"Features: {report.feature_statistic}.")
    if progress is not None:
        add_element(body, "h2", "Privacy")
        add_element(body, "p", _describe_privacy(progress))
        _add_participation(body, report)
    add_element(body, "h2", "Settings")
    settings = {key: value for key, value in msgspec.to_builtins(job).items() if value is not None and key != "tensors"}
    add_table(body, ["Key", "Value"], [(key, msgspec.json.encode(value).decode()) for key, value in settings.items()])
    if progress is not None and not progress.is_replay_only and job.balances_classes and job.kind == "training":
        add_element(body, "p", "This job takes no gradient steps, and ignores optimizer, learning_rate and clip_norm.")
    return b"<!doctype html>\n" + bytes(ElementTree.tostring(root, encoding="utf-8", method="html"))


def _describe_subject(report: Report) -> str:
    if report.job.kind == "training":
        return f"This report describes the model after {report.round_count} of {report.job.rounds} rounds."
    if report.job.kind == "count":
        return "This report counts cases, and describes no model."
    digest = f", whose parameters have the SHA-256 {report.parameter_digest}" * bool(report.parameter_digest)
    return f"This report describes a given model{digest}. The job has changed none of them, nor any threshold."


def _add_participation(body: Element, report: Report) -> None:
    add_element(body, "h2", "Participation")
    headings = ["ID", "Hospital", "Rounds, of those as a member"]
    if any(item.is_in_test for item in report.hospitals):
        headings.append("In the test round")
    rows = [
        (
            item.hospital_id,
            item.name,
            f"{item.round_count} of {item.member_round_count}",
            "yes" if item.is_in_test else "no",
        )
        for item in report.hospitals
    ]
    add_table(body, headings, [row[: len(headings)] for row in rows])
    if round_rows := [
        (item.kind, item.round_id, ", ".join(item.missing_hospitals) or "none") for item in report.statistic_rounds
    ]:
        add_table(body, ["Statistic round", "Round ID", "Missing members"], round_rows)


def _add_federated_results(body: Element, progress: JobProgress, report: Report) -> None:
    job = progress.job
    add_element(body, "h2", f"{'Train and test splits' if job.include_train else 'Test split'} of the federation")
    if (final := progress.final_evaluation) is None or final.test is None:
        text = f"a test round ends a job with evaluations and {MIN_FINAL_JOB_ROUNDS} rounds or more"
        add_element(body, "p", f"No result: {text if job.kind == 'training' else 'the job has had no test round'}.")
        return
    if job.include_train:
        add_element(body, "p", "These figures overstate the model if it was trained at any of these hospitals.")
    missing = [name for item in report.statistic_rounds if item.kind == "test" for name in item.missing_hospitals]
    text = f"From one masked sum over {final.test.participant_count} hospitals"
    text += f", without {', '.join(missing)}. " if missing else ". "
    if final.test.is_auc_only:
        add_element(body, "p", text + _AUC_ONLY_STATEMENT)
        rows = [
            (label, format_estimate(item.estimates["auc"] if item else None))
            for label, item in report.test_metrics.items()
        ]
        add_table(body, ["Label", "AUC within hospitals"], rows)
        if report.measured_hospitals:
            add_element(body, "p", MEASURED_HOSPITALS_STATEMENT)
            headings, *count_rows = list_measured_rows(report.measured_hospitals)
            add_table(body, headings, count_rows)
        return
    text += _BALANCED_WEIGHTING if final.test.is_balanced else _FORMAT2_WEIGHTING
    text += (
        "A patient's images together count once. The 95% intervals cover the noise and the sampling of patients at "
        "these hospitals, not the choice of hospitals. A ROC curve is a smooth fit to the noisy sum, with the measured "
        "AUC as its area; its points are measured separately. The federation measures no prevalence: unless "
        f"`padsum report --prevalence` states one, {'that of the model' if job.calibration else NEUTRAL_PREVALENCE} is "
        "assumed."
    )
    if progress.format_version < 7 and job.kind == "training":
        text += (
            " This job has the arithmetic of padsum 0.5.0 or earlier, whose sensitive threshold can miss its target if "
            "the positives' scores are not normal."
        )
    add_element(body, "p", text)
    auc_heading = "AUC within hospitals" if final.test.is_balanced else "AUC"
    _add_metrics(body, report.test_metrics, "Effective patients", auc_heading)


def _add_metrics(
    body: Element, metrics: Mapping[str, LabelMetrics | None], count_heading: str, auc_heading: str = "AUC"
) -> None:
    defined = {label: item for label, item in metrics.items() if item is not None}
    if undefined := [label for label in metrics if label not in defined]:
        add_element(
            body, "p", f"Unavailable, with too few positives or negatives for a result: {', '.join(undefined)}."
        )
    if uncalibrated := [label for label, item in defined.items() if not item.thresholds]:
        add_element(body, "p", f"Without calibration and thresholds: {', '.join(uncalibrated)}.")
    if not defined:
        return
    if len(defined) > 1:
        mean_auc = statistics.fmean(auc.value for item in defined.values() if (auc := item.estimates["auc"]))
        add_element(body, "p", f"Mean AUC over {len(defined)} labels: {mean_auc:.3f}.")
    rows = [
        [
            label,
            f"{item.positive_count:.0f} / {item.negative_count:.0f}",
            format_estimate(item.estimates["auc"]),
            f"{item.assumed_prevalence:.3g}",
            *(format_estimate(item.estimates[name]) for name in ("auprc", "mean_probability", "brier")),
        ]
        for label, item in defined.items()
    ]
    headings = [auc_heading, "Assumed prevalence", "AUPRC", "Mean probability", "Brier score"]
    add_table(body, ["Label", f"{count_heading}, + / -", *headings], rows)
    text = (
        "The AUPRC, the Brier score and all probabilities hold at the assumed prevalence. A figure that is mostly "
        "noise is unavailable. Calibration and thresholds come from the validation split of the job that trained the "
        "model: there, the balanced threshold has a likelihood ratio of 1, and the sensitive one a sensitivity of at "
        "least 0.9, within the noise of that split's sum. The table has the measured rates."
    )
    add_element(body, "p", text)
    rows = [
        [
            label,
            f"{threshold:.4g} ({name})",
            *(format_estimate(item.estimates[f"{name}_{kind}"]) for kind in ("sensitivity", "specificity")),
        ]
        for label, item in defined.items()
        for name, threshold in item.thresholds.items()
    ]
    add_table(body, ["Label", "Threshold", "Sensitivity", "Specificity"], rows)
    for label, item in defined.items():
        figure = add_element(body, "figure")
        add_element(figure, "figcaption", f"{label}, at prevalence {item.assumed_prevalence:.3g}")
        add_roc_curve(figure, item)
        add_reliability_diagram(figure, item)


def format_estimate(estimate: Estimate | None) -> str:
    if estimate is None:
        return "unavailable"
    return f"{estimate.value:.3f} ({estimate.low:.3f}\N{EN DASH}{estimate.high:.3f})"


def _describe_privacy(progress: JobProgress) -> str:
    privacy = progress.job.privacy
    text = "Images stayed at the hospitals. Every upload was masked with one-time pads, and only sums were revealed. "
    if not privacy.enabled:
        return text + "Differential privacy was off: the sums, the model and this report can reveal single patients."
    results, initial_statement = "the model and the federation's figures here", ""
    if progress.job.kind == "count":
        results = "the federation's figures here"
    elif progress.job.kind == "evaluation" or progress.is_warm_start or progress.job.shares_unprotected_model:
        results = "the federation's figures here and any change to the given model"
        initial_statement = "This does not cover the model with which the job started. "
        if progress.job.shares_unprotected_model:
            initial_statement += "That has no known guarantee, so the job's models can reveal its training data. "
    return text + (
        f"All sums together, and so {results}, are differentially private for "
        f"adding or removing one patient at one hospital, with epsilon {privacy.epsilon:g} and delta {privacy.delta:g} "
        f"(spent: epsilon {compute_spent_epsilon(progress):.2f}), provided that no more hospitals collude than the "
        "federation's threshold. Other jobs on the same patients add to this. "
        + initial_statement
        + (_FORMAT1_STATEMENT if progress.has_record_level_rounds else _HOSPITAL_STATEMENTS[privacy.hospital_level])
    )
