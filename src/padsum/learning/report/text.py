"""The main figures of a report, for a terminal."""

import textwrap
from collections.abc import Iterator, Mapping, Sequence
from typing import Final

from padsum.formatting import replace_control_characters
from padsum.learning.final.metrics import LabelMetrics
from padsum.learning.report.counts import (
    MEASURED_HOSPITALS_STATEMENT,
    describe_counts,
    list_count_rows,
    list_measured_rows,
)
from padsum.learning.report.page import Report, format_estimate, iterate_subgroup_rows

_LINE_LENGTH: Final = 100
_TEST_HEADINGS: Final = "Label", "AUC", "Threshold", "Sensitivity", "Specificity"


def format_results(report: Report) -> str:
    sections = [] if report.progress is None else [_format_federated_results(report)]
    if report.local_metrics:
        title = "Exact results on this site's test split, with 95% intervals. No privacy guarantee covers them."
        sections.append(_format_section(title, [[_TEST_HEADINGS, *_iterate_test_rows(report.local_metrics)]]))
    return "\n\n".join(sections)


def _format_federated_results(report: Report) -> str:
    tables: list[Sequence[Sequence[str]]] = []
    if report.counts is not None:
        title, tables = describe_counts(report.counts), [list_count_rows(report.counts)]
    elif report.test_metrics:
        title = f"Results of {sum(item.is_in_test for item in report.hospitals)} hospitals, with 95% intervals."
        tables = [[_TEST_HEADINGS, *_iterate_test_rows(report.test_metrics)]]
    else:
        round_kind = "count" if report.job.kind == "count" else "test"
        title = f"The federation has no result, since the job has had no {round_kind} round."
    if report.measured_hospitals:
        title += f" {MEASURED_HOSPITALS_STATEMENT}"
        tables.append(list_measured_rows(report.measured_hospitals))
    if report.subgroup_metrics:
        tables.append(list(iterate_subgroup_rows(report.subgroup_metrics)))
    if tables and (missing_names := [name for item in report.statistic_rounds[-1:] for name in item.missing_hospitals]):
        title += f" Missing: {', '.join(missing_names)}."
    return _format_section(title, tables)


def _format_section(title: str, tables: Sequence[Sequence[Sequence[str]]]) -> str:
    lines = [*textwrap.wrap(title, _LINE_LENGTH), *(line for table in tables for line in ("", *_align_columns(table)))]
    return "\n".join(replace_control_characters(line).rstrip() for line in lines)


def _iterate_test_rows(metrics: Mapping[str, LabelMetrics | None]) -> Iterator[Sequence[str]]:
    for label, item in metrics.items():
        cells = label, format_estimate(item.estimates["auc"] if item else None)
        if item is None or not item.thresholds:
            yield *cells, "", "", ""
            continue
        for name, threshold in item.thresholds.items():
            rates = (format_estimate(item.estimates[f"{name}_{kind}"]) for kind in ("sensitivity", "specificity"))
            yield *cells, f"{threshold:.4g} ({name})", *rates
            cells = "", ""


def _align_columns(rows: Sequence[Sequence[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)) for row in rows]
