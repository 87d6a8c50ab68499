// Canvas charts. The pointer and the arrow keys select a cell or a point, whose details the tooltip shows.

import { createElement, getElement, renderInto } from "./dom.js";
import { formatCount } from "./format.js";

const MARGIN = { left: 40, top: 8, right: 12, bottom: 22 };
const KEY_STEPS = {
  ArrowLeft: [0, -1], ArrowRight: [0, 1], ArrowUp: [-1, 0], ArrowDown: [1, 0],
  Home: [0, -Infinity], End: [0, Infinity], PageUp: [-10, 0], PageDown: [10, 0],
};
const clamp = (value, low, high) => Math.min(Math.max(value, low), high);
// The chart that owns the tooltip, with the selected row and column.
let selection = null;

/** Return the colors of the current theme, which a canvas cannot take from CSS variables. */
function resolveColors(element) {
  return Object.fromEntries(["main", "empty", "muted", "text", "warning", "critical"].map((name) => {
    element.style.color = `var(--${name})`;
    return [name, getComputedStyle(element).color];
  }));
}

/** Return the fill, a color name and an opacity, for a fraction from 0 to 1. */
export const getShade = (fraction) => ["main", 0.2 + 0.8 * clamp(fraction, 0, 1)];

export function renderLegend(id, entries, note = "") {
  renderInto(id, ...entries.map(([[color, opacity = 1], text]) => {
    const swatch = createElement("i", {});
    Object.assign(swatch.style, { background: `var(--${color})`, opacity });
    return createElement("span", {}, swatch, text);
  }), note);
}

export class Chart {
  #canvas;
  // { rowCount, columnCount, findCell(x, y), getCenter(row, column), describeCell(row, column) }
  #layout = null;
  #image = null;

  constructor(id) {
    const canvas = (this.#canvas = getElement(id));
    Object.assign(canvas, { tabIndex: 0, role: "application", ariaDescription: "The arrow keys show the details." });
    for (const type of ["pointermove", "pointerdown"]) {
      canvas.addEventListener(type, (event) => {
        this.#selectCell(this.#layout?.findCell(event.offsetX - MARGIN.left, event.offsetY - MARGIN.top));
      });
    }
    canvas.addEventListener("focus", () => selection?.chart === this || this.#selectCell([0, Infinity]));
    // A finger leaves at the end of every tap. Its selection lasts until the focus moves or the page scrolls.
    canvas.addEventListener("pointerleave", (event) => event.pointerType === "mouse" && this.#clearSelection());
    for (const type of ["pointercancel", "blur"]) canvas.addEventListener(type, () => this.#clearSelection());
    canvas.addEventListener("keydown", (event) => {
      if (event.key === "Escape") this.#clearSelection();
      const step = KEY_STEPS[event.key];
      if (!step) return;
      event.preventDefault();
      const { row, column } = selection?.chart === this ? selection : { row: 0, column: 0 };
      this.#selectCell([row + step[0], column + step[1]]);
    });
    addEventListener("scroll", () => this.#renderSelection());
  }

  drawNotice(text) {
    const { width, height, drawLabel } = this.#prepareCanvas();
    drawLabel(text, width / 2, height / 2, "center");
    this.#setLayout(null);
  }

  /** `getFill` returns null for a blank cell. The axis has room for at least `minColumnCount` columns. */
  drawGrid({ rowLabels, columnLabels, getFill, describeCell, minColumnCount = 0 }) {
    const { context, colors, width, height, drawLabel } = this.#prepareCanvas();
    const [rowCount, columnCount] = [rowLabels.length, columnLabels.length];
    const [cellWidth, cellHeight] = [width / Math.max(columnCount, minColumnCount), height / rowCount];
    const getSpan = (index, size) => {
      const start = Math.round(index * size);
      return [start, Math.round((index + 1) * size) - start - (size >= 7 ? 1 : 0)];
    };
    for (let row = 0; row < rowCount; row++) {
      const [top, spanHeight] = getSpan(row, cellHeight);
      for (let column = 0; column < columnCount; column++) {
        const fill = getFill(row, column);
        if (!fill) continue;
        const [left, spanWidth] = getSpan(column, cellWidth);
        Object.assign(context, { fillStyle: colors[fill[0]], globalAlpha: fill[1] ?? 1 });
        context.fillRect(left, top, spanWidth, spanHeight);
      }
    }
    context.globalAlpha = 1;
    const getStep = (size, spacing) => [1, 2, 5, 10, 20].find((step) => step * size >= spacing) ?? 50;
    for (let row = 0; row < rowCount; row += getStep(cellHeight, 22)) {
      drawLabel(rowLabels[row], -6, (row + 0.5) * cellHeight, "right");
    }
    for (let column = 0; column < columnCount; column += getStep(cellWidth, 48)) {
      drawLabel(columnLabels[column], (column + 0.5) * cellWidth, height + 12, "center");
    }
    const findCell = (x, y) => [Math.floor(y / cellHeight), Math.floor(x / cellWidth)];
    const getCenter = (row, column) => [(column + 0.5) * cellWidth, (row + 0.5) * cellHeight];
    this.#setLayout({ rowCount, columnCount, findCell, getCenter, describeCell });
  }

  /** Draw points { x, y, error, text }. A point whose `y` is null interrupts the line. */
  drawCurve({ points, maxX, minY, maxY, formatY }) {
    const { context, colors, width, height, drawLabel } = this.#prepareCanvas();
    const getX = (x) => (width * x) / maxX;
    const getY = (y) => (height * (maxY - clamp(y, minY, maxY))) / (maxY - minY);
    for (const y of [minY, (minY + maxY) / 2, maxY]) {
      context.fillStyle = colors.empty;
      context.fillRect(0, getY(y), width, 1);
      drawLabel(formatY(y), -6, getY(y), "right");
    }
    drawLabel("0", 0, height + 13, "left");
    drawLabel("applied rounds", width / 2, height + 13, "center");
    drawLabel(formatCount(maxX), width, height + 13, "right");
    for (const { x, y } of points) if (y === null) drawLabel("×", getX(x), height - 5, "center");
    Object.assign(context, { fillStyle: colors.main, strokeStyle: colors.main, lineWidth: 2, lineJoin: "round" });
    context.beginPath();
    points.forEach(({ x, y, error }, index) => {
      if (y === null) return;
      if (points[index - 1]?.y === null) context.moveTo(getX(x), getY(y));
      context.lineTo(getX(x), getY(y));
      if (error !== undefined || index === points.length - 1) context.fillRect(getX(x) - 2.5, getY(y) - 2.5, 5, 5);
      if (error) context.fillRect(getX(x) - 0.5, getY(y + error), 1, getY(y - error) - getY(y + error));
    });
    context.stroke();
    const findCell = (x) => {
      const distances = points.map((point) => Math.abs(getX(point.x) - x));
      return [0, distances.indexOf(Math.min(...distances))];
    };
    const getCenter = (_, index) => [getX(points[index].x), getY(points[index].y ?? minY)];
    const describeCell = (_, index) => points[index].text;
    this.#setLayout({ rowCount: 1, columnCount: points.length, findCell, getCenter, describeCell });
  }

  #prepareCanvas() {
    const canvas = this.#canvas;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const [context, colors] = [canvas.getContext("2d", { willReadFrequently: true }), resolveColors(canvas)];
    context.scale(devicePixelRatio, devicePixelRatio);
    context.translate(MARGIN.left, MARGIN.top);
    const drawLabel = (text, x, y, textAlign) => {
      Object.assign(context, { font: "12px system-ui", fillStyle: colors.muted, textAlign, textBaseline: "middle" });
      context.fillText(text, x, y);
    };
    const width = canvas.clientWidth - MARGIN.left - MARGIN.right;
    return { context, colors, width, height: canvas.clientHeight - MARGIN.top - MARGIN.bottom, drawLabel };
  }

  #setLayout(layout) {
    [this.#layout, this.#image] = [layout, null];
    if (layout) this.#renderSelection();
    else this.#clearSelection();
  }

  #selectCell(cell) {
    if (!this.#layout) return;
    if (selection?.chart !== this) selection?.chart.#clearSelection();
    selection = { chart: this, row: cell[0], column: cell[1] };
    this.#renderSelection();
  }

  #clearSelection() {
    if (selection?.chart !== this) return;
    selection = null;
    getElement("tooltip").hidden = true;
    if (this.#image) this.#canvas.getContext("2d").putImageData(this.#image, 0, 0);
  }

  #renderSelection() {
    if (selection?.chart !== this) return;
    const [canvas, layout, tooltip] = [this.#canvas, this.#layout, getElement("tooltip")];
    const row = (selection.row = clamp(selection.row, 0, layout.rowCount - 1));
    const column = (selection.column = clamp(selection.column, 0, layout.columnCount - 1));
    const [x, y] = layout.getCenter(row, column);
    const context = canvas.getContext("2d");
    this.#image ??= context.getImageData(0, 0, canvas.width, canvas.height);
    context.putImageData(this.#image, 0, 0);
    Object.assign(context, { strokeStyle: resolveColors(canvas).text, lineWidth: 2 });
    context.strokeRect(x - 5, y - 5, 10, 10);
    renderInto("tooltip", layout.describeCell(row, column));
    tooltip.hidden = false;
    const { left, top } = canvas.getBoundingClientRect();
    tooltip.style.left = `${clamp(left + MARGIN.left + x + 12, 0, innerWidth - tooltip.offsetWidth - 20)}px`;
    tooltip.style.top = `${Math.min(top + MARGIN.top + y + 12, innerHeight - tooltip.offsetHeight - 4)}px`;
  }
}
