"""A job's evaluations as a text table and as an SVG plot."""

import math
import textwrap
from functools import partial
from typing import Final
from xml.etree import ElementTree

from padsum.formatting import replace_control_characters
from padsum.learning.evaluation import MAX_STANDARD_ERROR, format_auc
from padsum.learning.progress import JobProgress
from padsum.learning.report import markup

_MAX_CHANCE_AUC: Final = 0.55  # Random parameters are not independent of the labels.
_BAR_WIDTH: Final = 30
_TEXT_WIDTH: Final = 105
_NO_AUC_MARK: Final = "\N{MULTIPLICATION SIGN}"
_WIDTH, _HEIGHT, _MARGIN = 720, 400, 56
_MEAN_COLOR, _LABEL_COLOR, _GRID_COLOR = "#0b5cad", "#b9c7d6", "#e3e3e3"


def format_history(progress: JobProgress) -> str:
    job = progress.job
    lines = [f"Job {job.name!r}: round {progress.round_count} of {job.rounds}"]
    if not progress.evaluations:
        interval = progress.evaluation_interval
        return f"{lines[0]}\n" + (
            f"No evaluation yet; one runs every {interval} rounds." if interval else "No evaluation."
        )
    if progress.evaluations[-1].is_vote_only:
        return "\n".join([*lines, "", *_format_votes(progress)])
    lines += [
        "",
        f"{'Round':>8}  {'Hospitals':>9}  {'Clipped':>7}  {'Labels':>6}  {'Mean AUC':<14}  0.5{'1':>{_BAR_WIDTH - 3}}",
    ]
    for evaluation in progress.evaluations:
        bar = "#" * round(max((evaluation.mean_auc or 0) - 0.5, 0) * 2 * _BAR_WIDTH)
        clipped = "unknown" if evaluation.clipped_fraction is None else f"{evaluation.clipped_fraction:.2%}"
        line = (
            f"{evaluation.round_count:>8}  {evaluation.participant_count:>9}  {clipped:>7}  "
            f"{evaluation.defined_label_count:>6}  "
            f"{_format_auc(evaluation.mean_auc, evaluation.standard_error)}  {bar:<{_BAR_WIDTH}}"
        )
        lines.append(f"{line}  best" if evaluation == progress.best_evaluation else line.rstrip())
    lines += [
        "",
        f"{'AUC':<14}  {'Weight':>9}  Label, at round {progress.evaluations[-1].round_count}",
    ]
    for name, result in zip(job.labels, progress.evaluations[-1].labels, strict=True):
        auc, weight = _format_auc(result.auc, result.standard_error), min(result.positive_count, result.negative_count)
        lines.append(f"{auc}  {max(weight, 0):>9.0f}  {replace_control_characters(name)}")
    lines += [
        "",
        f"+- is the standard error from noise. An AUC is unavailable if that exceeds {MAX_STANDARD_ERROR}, or if noise",
        "could explain the weight. A mean needs half of the labels. An AUC compares patients of the same hospital,",
        "whose weight grows with the count of its rarer class, up to a limit.",
        *textwrap.wrap(describe_selection(progress), _TEXT_WIDTH),
    ]
    return "\n".join(lines)


def describe_selection(progress: JobProgress) -> str:
    """Say how much the choice of the best version knows (journal/bugs/best-version-on-small-splits.md)."""
    if (best := progress.best_evaluation) is None or len(progress.evaluations) < 2 or not progress.job.privacy.enabled:
        return ""
    errors = [item.standard_error for item in progress.evaluations if item != best and item.mean_auc is not None]
    text = "The best version is chosen from noisy sums, and another may have a higher AUC: "
    if best.mean_auc is None or not errors:
        return text + "too few evaluations have an AUC to bound the difference."
    return text + f"the noise can hide a difference of about {2 * math.hypot(best.standard_error, max(errors)):.2g}."


def _format_votes(progress: JobProgress) -> list[str]:
    return [
        f"{'Round':>8}  {'Hospitals':>9}  Vote",
        *(
            f"{item.round_count:>8}  {item.participant_count:>9}  {item.vote_margin:+.0f} +- "
            f"{item.vote_standard_error:.0f}{'  best' * (item == progress.best_evaluation)}"
            for item in progress.evaluations
        ),
        "",
        "A vote is how many more hospitals prefer the version to the best earlier one than the reverse, with the",
        "standard error from noise. This job measures an AUC only at its end; `padsum report` shows it.",
        *textwrap.wrap(describe_selection(progress), _TEXT_WIDTH),
    ]


def find_learning_problem(progress: JobProgress) -> str | None:
    """Return a message unless the best version is clearly better than chance, or the job has no evaluation."""
    if progress.plugin_failures.detected_round_count is not None:
        return progress.plugin_failures.format_problem(progress.job)
    if progress.evaluations and progress.evaluations[-1].is_vote_only:
        return _find_low_test_auc(progress)
    evaluation = progress.best_evaluation
    if evaluation is None or evaluation.mean_auc is None:
        evaluation = progress.highest_evaluation
    if not progress.evaluations or (
        evaluation is not None and (evaluation.mean_auc or 0) - 2 * evaluation.standard_error > _MAX_CHANCE_AUC
    ):
        return None
    auc = "unavailable" if evaluation is None else evaluation.format_mean_auc()
    return f"the job may have learned nothing: its validation AUC is {auc}"


def _find_low_test_auc(progress: JobProgress) -> str | None:
    if (final := progress.final_evaluation) is None or final.test is None:
        return None
    if any(auc and auc[1] > _MAX_CHANCE_AUC for auc in final.test.estimate_aucs()):
        return None
    return f"the job may have learned nothing: no label has a test AUC that is clearly above {_MAX_CHANCE_AUC}"


def draw_curve(progress: JobProgress) -> bytes:
    return bytes(ElementTree.tostring(build_curve(progress), encoding="utf-8"))


def build_curve(progress: JobProgress) -> ElementTree.Element:
    """Plot the mean AUC with its standard error, over one faint line per label."""
    evaluations = [evaluation for evaluation in progress.evaluations if evaluation.mean_auc is not None]
    values = [label.auc for evaluation in evaluations for label in evaluation.labels if label.auc is not None]
    min_tenths = min(math.floor(min(values, default=0.5) * 10), 8)
    root = ElementTree.Element("svg", xmlns="http://www.w3.org/2000/svg", viewBox=f"0 0 {_WIDTH} {_HEIGHT}")
    root.set("style", "background: white; font: 13px sans-serif")
    add_element = partial(markup.add_element, root)

    def get_x(round_count: float) -> float:
        return round(_MARGIN + (_WIDTH - 2 * _MARGIN) * round_count / progress.job.rounds, 1)

    def get_y(auc: float) -> float:
        height = min(max((auc * 10 - min_tenths) / (10 - min_tenths), 0), 1)
        return round(_HEIGHT - _MARGIN - (_HEIGHT - 2 * _MARGIN) * height, 1)

    def add_line(points: list[tuple[int, float | None]], color: str, width: float) -> None:
        coordinates = " ".join(f"{get_x(x)},{get_y(y)}" for x, y in points if y is not None)
        add_element("polyline", points=coordinates, fill="none", stroke=color, stroke_width=width)

    title = f"{progress.job.name}: mean validation AUC, with the standard error from noise"
    add_element("text", title, x=_MARGIN, y=30)
    add_element("text", "Applied rounds", x=_WIDTH / 2, y=_HEIGHT - 12, text_anchor="middle")
    for tenths in range(min_tenths, 11):
        add_line([(0, tenths / 10), (progress.job.rounds, tenths / 10)], _GRID_COLOR, 1)
        add_element("text", f"{tenths / 10:.1f}", x=_MARGIN - 8, y=get_y(tenths / 10) + 4, text_anchor="end")
    for round_count in sorted({progress.job.rounds * index // 5 for index in range(6)}):
        add_element("text", str(round_count), x=get_x(round_count), y=_HEIGHT - _MARGIN + 20, text_anchor="middle")
    for index in range(len(progress.job.labels)):
        precise_items = [item for item in evaluations if item.labels[index].standard_error <= MAX_STANDARD_ERROR]
        add_line([(item.round_count, item.labels[index].auc) for item in precise_items], _LABEL_COLOR, 1)
    add_line([(item.round_count, item.mean_auc) for item in evaluations], _MEAN_COLOR, 2)
    for item in evaluations:
        auc = item.mean_auc or 0.0
        add_line([(item.round_count, auc + sign * item.standard_error) for sign in (-1, 1)], _MEAN_COLOR, 1)
        add_element("circle", cx=get_x(item.round_count), cy=get_y(auc), r=3, fill=_MEAN_COLOR)
    if noisy_counts := [item.round_count for item in progress.evaluations if item.mean_auc is None]:
        legend = f"{_NO_AUC_MARK} {len(noisy_counts)} of {len(progress.evaluations)} evaluations without an AUC"
        add_element("text", f"{legend}: too noisy, or too few patients", x=_MARGIN, y=46)
        for round_count in noisy_counts:
            add_element("text", _NO_AUC_MARK, x=get_x(round_count), y=_HEIGHT - _MARGIN - 4, text_anchor="middle")
    return root


def _format_auc(auc: float | None, standard_error: float) -> str:
    return f"{format_auc(auc, standard_error):<14}"
