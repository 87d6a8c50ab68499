"""A label's ROC curve and reliability diagram, as SVG."""

import math
from collections.abc import Iterable
from typing import Final
from xml.etree.ElementTree import Element

from padsum.learning.final.metrics import LabelMetrics
from padsum.learning.report.markup import add_element

_SIZE, _LEFT, _TOP = 190, 50, 10
_DATA_COLOR: Final = "#0b5cad"


class _SquarePlot:
    """Both axes run from 0 to `limit`."""

    def __init__(self, parent: Element, x_title: str, y_title: str, limit: float) -> None:
        self._limit = limit
        self._root = root = add_element(parent, "svg", viewBox="0 0 256 244", width=256, role="img")
        add_element(root, "title", f"{y_title} against {x_title}")
        for value in (limit * index / 5 for index in range(6)):
            self.add_line([(value, 0), (value, limit)], "#e3e3e3")
            self.add_line([(0, value), (limit, value)], "#e3e3e3")
            x, y = self._convert_point(value, value)
            add_element(root, "text", f"{value:.2g}", x=x, y=_TOP + _SIZE + 15, text_anchor="middle")
            add_element(root, "text", f"{value:.2g}", x=_LEFT - 5, y=y + 4, text_anchor="end")
        self.add_line([(0, 0), (limit, limit)], "#aaa")
        add_element(root, "text", x_title, x=_LEFT + _SIZE / 2, y=_TOP + _SIZE + 34, text_anchor="middle")
        add_element(root, "text", y_title, x=-_TOP - _SIZE / 2, y=14, transform="rotate(-90)", text_anchor="middle")

    def add_line(self, points: Iterable[tuple[float, float]], color: str = _DATA_COLOR) -> None:
        coordinates = " ".join("{},{}".format(*self._convert_point(*point)) for point in points)
        add_element(self._root, "polyline", points=coordinates, fill="none", stroke=color, stroke_width=1.4)

    def add_point(self, x: float, y: float) -> None:
        center_x, center_y = self._convert_point(x, y)
        add_element(self._root, "circle", cx=center_x, cy=center_y, r=3, fill=_DATA_COLOR)

    def _convert_point(self, x: float, y: float) -> tuple[float, float]:
        return round(_LEFT + _SIZE * min(x / self._limit, 1), 1), round(_TOP + _SIZE * max(1 - y / self._limit, 0), 1)


def add_roc_curve(parent: Element, metrics: LabelMetrics) -> None:
    plot = _SquarePlot(parent, "1 - specificity", "Sensitivity", 1.0)
    plot.add_line([*metrics.roc, (0, 0)])
    for name in metrics.thresholds:
        specificity, sensitivity = (metrics.estimates[f"{name}_{kind}"] for kind in ("specificity", "sensitivity"))
        if specificity is None or sensitivity is None:
            continue
        plot.add_line([(1 - specificity.low, sensitivity.value), (1 - specificity.high, sensitivity.value)])
        plot.add_line([(1 - specificity.value, sensitivity.low), (1 - specificity.value, sensitivity.high)])
        plot.add_point(1 - specificity.value, sensitivity.value)


def add_reliability_diagram(parent: Element, metrics: LabelMetrics) -> None:
    if not metrics.reliability:
        return
    max_value = max(max(probability, share.value, 0.01) for probability, share in metrics.reliability)
    plot = _SquarePlot(parent, "Predicted probability", "Share of positives", math.ceil(max_value * 10) / 10)
    for probability, share in metrics.reliability:
        plot.add_line([(probability, share.low), (probability, share.high)])
        plot.add_point(probability, share.value)
