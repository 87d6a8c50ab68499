// Canvas charts. Each returns a function from a pointer position to the text of its tooltip.

export const COLORS = { main: "#2a6fb0", absent: "#e8ebf0", problem: "#c8401e", dead: "#1d2733", waste: "#e3a23b", text: "#5b6878" };
const MARGIN = { left: 34, top: 4, right: 12, bottom: 20 };

function prepareCanvas(canvas) {
  const scale = window.devicePixelRatio;
  canvas.width = canvas.clientWidth * scale;
  canvas.height = canvas.clientHeight * scale;
  const context = canvas.getContext("2d");
  context.scale(scale, scale);
  context.translate(MARGIN.left, MARGIN.top);
  context.font = "11px system-ui, sans-serif";
  const width = canvas.clientWidth - MARGIN.left - MARGIN.right;
  return { context, width, height: canvas.clientHeight - MARGIN.top - MARGIN.bottom };
}

function drawLabel(context, text, x, y, align) {
  Object.assign(context, { fillStyle: COLORS.text, textAlign: align, textBaseline: "middle" });
  context.fillText(text, x, y);
}

/** Draw one cell per pair of labels. `marks` are [row, column] cells that stay visible however small the cells are. */
export function drawGrid(canvas, rowLabels, columnLabels, getColor, describeCell, marks = []) {
  const { context, width, height } = prepareCanvas(canvas);
  const cellWidth = width / columnLabels.length;
  const cellHeight = height / rowLabels.length;
  const gap = Math.min(cellWidth, cellHeight) >= 5 ? 1 : 0;
  rowLabels.forEach((_, row) => {
    const top = Math.round(row * cellHeight);
    columnLabels.forEach((_, column) => {
      const left = Math.round(column * cellWidth);
      context.fillStyle = getColor(row, column);
      context.fillRect(left, top, Math.round((column + 1) * cellWidth) - left - gap, Math.max(Math.round((row + 1) * cellHeight) - top - gap, 1));
    });
  });
  context.fillStyle = COLORS.problem;
  const size = Math.max(cellWidth, 6);
  for (const [row, column] of marks) {
    context.fillRect((column + 0.5) * cellWidth - size / 2, (row + 0.5) * cellHeight - size / 2, size, size);
  }
  const getStep = (cellSize, spacing) => [1, 2, 5, 10, 20, 50, 100, 200].find((step) => step * cellSize >= spacing) ?? 500;
  for (let row = 0; row < rowLabels.length; row += getStep(cellHeight, 26)) {
    drawLabel(context, rowLabels[row], -6, (row + 0.5) * cellHeight + 1, "right");
  }
  for (let column = 0; column < columnLabels.length; column += getStep(cellWidth, 50)) {
    drawLabel(context, columnLabels[column], (column + 0.5) * cellWidth, height + 11, "center");
  }
  return (x, y) => {
    const row = Math.floor((y - MARGIN.top) / cellHeight);
    const column = Math.floor((x - MARGIN.left) / cellWidth);
    return row in rowLabels && column in columnLabels ? describeCell(row, column) : null;
  };
}

/** Draw `text` in place of a chart. */
export function drawNotice(canvas, text) {
  const { context, width, height } = prepareCanvas(canvas);
  drawLabel(context, text, width / 2, height / 2, "center");
  return () => null;
}

/** Draw points {x, y, error, text} with 0 <= x <= maxX and 0 <= y <= 1. */
export function drawCurve(canvas, points, maxX) {
  const { context, width, height } = prepareCanvas(canvas);
  const minY = Math.max(Math.min(Math.floor(10 * Math.min(...points.map((point) => point.y - point.error))) / 10, 0.9), 0);
  const getX = (x) => (width * x) / maxX;
  const getY = (y) => 4 + ((height - 4) * (1 - Math.min(Math.max(y, minY), 1))) / (1 - minY);
  for (const y of [minY, (minY + 1) / 2, 1]) {
    context.fillStyle = COLORS.absent;
    context.fillRect(0, getY(y), width, 1);
    drawLabel(context, y.toFixed(2), -6, getY(y), "right");
  }
  drawLabel(context, "round 0", 0, height + 11, "left");
  drawLabel(context, maxX.toLocaleString("en"), width, height + 11, "right");
  Object.assign(context, { fillStyle: COLORS.main, strokeStyle: COLORS.main, lineWidth: 2 });
  context.beginPath();
  for (const { x, y, error } of points) {
    context.lineTo(getX(x), getY(y));
    context.fillRect(getX(x) - 2.5, getY(y) - 2.5, 5, 5);
    context.fillRect(getX(x) - 0.5, getY(y + error), 1, getY(y - error) - getY(y + error));
  }
  context.stroke();
  const getDistance = (point, x) => Math.abs(getX(point.x) + MARGIN.left - x);
  return (x) => points.reduce((best, point) => (getDistance(point, x) < getDistance(best, x) ? point : best)).text;
}

/** Return the color for a fraction from 0 (pale) to 1 (dark blue). */
export function getShade(fraction) {
  const level = Math.min(Math.max(fraction, 0), 1);
  return `rgb(${[240, 246, 222].map((low, index) => Math.round(low + level * ([24, 92, 160][index] - low)))})`;
}
