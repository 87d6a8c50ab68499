// The table of hospitals, with its filter and its sort order.

import { createBadge, createElement, getElement, renderInto, renderTable } from "./dom.js";
import { UNKNOWN } from "./format.js";
import { listCohortIds, sumValues } from "./job.js";

const PAGE_ROW_COUNT = 50;
const SEVERITIES = ["critical", "warning", "notice", "healthy"];
// [heading, sort key, cell]
const COLUMNS = [
  ["ID", (row) => row.hospital_id, (row) => row.hospital_id],
  ["Name", (row) => row.name, (row) => row.name],
  ["State", (row) => SEVERITIES.indexOf(row.severity), (row) => createBadge(row.state, row.severity)],
  ["Share of the job's sums", (row) => row.share ?? 0, (row) => (row.share === null ? UNKNOWN : `${(100 * row.share).toFixed(1)}%`)],
  ["Last round ID", (row) => row.last_included_round_id ?? 0, (row) => row.last_included_round_id ?? "none"],
  ["Lifetime ε left", (row) => row.remaining_epsilon ?? Number.MAX_VALUE, (row) => row.remaining_epsilon ?? UNKNOWN],
  ["Problem", (row) => row.problem, (row) => row.problem],
];
const collator = new Intl.Collator("en", { numeric: true });
const view = { sortColumn: 2, sortSign: 1, rowLimit: PAGE_ROW_COUNT };
let rows = [];

export function renderHospitals({ status }, jobHistory) {
  // A hospital's own problem replaces one that it only reports.
  const isOwn = (problem) => problem.cause.startsWith("hospital_");
  const ordered = status.health.problems.filter((problem) => isOwn(problem) || problem.subject).sort((a, b) => isOwn(a) - isOwn(b));
  const problems = new Map(ordered.flatMap((problem) => problem.hospital_ids.map((id) => [id, problem])));
  const columns = jobHistory?.columns ?? [];
  const savedCount = sumValues(columns.map(({ bucket }) => bucket.saved_count));
  const counts = new Map(jobHistory?.hospital_ids.map((id, index) => [id, sumValues(columns.map((column) => column.inclusion_counts[index]))]));
  const cohortIds = new Set(listCohortIds(status, jobHistory));
  rows = status.hospitals.map((hospital) => {
    const problem = problems.get(hospital.hospital_id);
    const linkProblem = problem?.cause === "hospital_excluded" ? problem.detail : problem?.subject && `reports a problem with ${problem.subject}`;
    const share = savedCount && cohortIds.has(hospital.hospital_id) ? (counts.get(hospital.hospital_id) ?? 0) / savedCount : null;
    return { ...hospital, share, severity: problem && isOwn(problem) ? problem.severity : "healthy", problem: hospital.problem || linkProblem || "" };
  });
  renderRows();
}

function renderRows() {
  const filter = getElement("hospital-filter").value.trim().toLowerCase();
  const getKey = COLUMNS[view.sortColumn][1];
  const compareKeys = (a, b) => (typeof a === "string" ? collator.compare(a, b) : a - b);
  const hospitalId = Number(filter.match(/^(?:hospital[- ])?(\d+)$/)?.[1]);
  const matches = rows.filter((row) => row.hospital_id === hospitalId || `${row.name} ${row.state} ${row.problem}`.toLowerCase().includes(filter));
  const shown = matches.sort((a, b) => view.sortSign * compareKeys(getKey(a), getKey(b))).slice(0, view.rowLimit);
  const headings = COLUMNS.map(([heading], index) => {
    const order = view.sortSign > 0 ? "ascending" : "descending";
    return createElement("th", { "aria-sort": index === view.sortColumn ? order : "none" }, createElement("button", {}, heading));
  });
  renderTable("hospitals", headings, shown.map((row) => COLUMNS.map(([, , createCell]) => createCell(row))));
  renderInto("hospital-count", rows.length ? `${shown.length} of ${rows.length} shown` : "unknown without a leader");
  getElement("more-hospitals").hidden = shown.length === matches.length;
}

getElement("hospital-filter").addEventListener("input", renderRows);
getElement("more-hospitals").addEventListener("click", () => {
  view.rowLimit *= 4;
  renderRows();
});
getElement("hospitals").addEventListener("click", (event) => {
  const sortColumn = event.target.closest("th")?.cellIndex;
  if (sortColumn === undefined) return;
  Object.assign(view, { sortColumn, sortSign: sortColumn === view.sortColumn ? -view.sortSign : 1 });
  renderRows();
});
