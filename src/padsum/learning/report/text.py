"""The main figures of a report, for a terminal."""

import textwrap
from collections.abc import Iterator, Sequence
from typing import Final

from padsum.formatting import replace_control_characters
from padsum.learning.report.counts import describe_counts, list_count_rows
from padsum.learning.report.page import Report, format_estimate, iterate_subgroup_rows

_LINE_LENGTH: Final = 100


def format_results(report: Report) -> str:
    if report.counts is not None:
        title, tables = describe_counts(report.counts), [_align_columns(list_count_rows(report.counts))]
    else:
        title = f"Results of {sum(item.is_in_test for item in report.hospitals)} hospitals, with 95% intervals."
        headings = "Label", "AUC", "Threshold", "Sensitivity", "Specificity"
        tables = [_align_columns([headings, *_iterate_test_rows(report)])]
    if report.subgroup_metrics:
        tables.append(_align_columns(list(iterate_subgroup_rows(report.subgroup_metrics))))
    if missing_names := [name for item in report.statistic_rounds[-1:] for name in item.missing_hospitals]:
        title += f" Missing: {', '.join(missing_names)}."
    lines = [*textwrap.wrap(title, _LINE_LENGTH), *(line for table in tables for line in ("", *table))]
    return "\n".join(replace_control_characters(line).rstrip() for line in lines)


def _iterate_test_rows(report: Report) -> Iterator[Sequence[str]]:
    for label, item in report.test_metrics.items():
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
