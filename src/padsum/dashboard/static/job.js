// The history of the selected job.

import { Chart, getShade, renderLegend } from "./charts.js";
import { formatCount, formatHospitals, formatRange, formatTime } from "./format.js";

const MIN_COLUMN_COUNT = 40;
const MAX_ROW_COUNT = 100;
const charts = Object.fromEntries(["rounds", "auc", "epsilon", "participants"].map((id) => [id, new Chart(id)]));

/** Return the IDs of the selected job's cohort, without the hospitals that have joined since its end. */
export function listCohortIds({ jobs, job_id, hospitals }, jobHistory) {
  const ids = jobs.find((job) => job.job_id === job_id)?.hospital_ids ?? hospitals.map((item) => item.hospital_id);
  return ids.filter((id) => id < (jobHistory?.next_hospital_id ?? Infinity));
}

/** Say why a job has no validation AUC. */
export const describeMissingEvaluation = (job) => (
  { evaluation: "`padsum report` has this job's test results", count: "a count evaluates no model" }[job?.job.kind] ?? "no evaluation yet"
);
export const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

function describeBucket(bucket) {
  const noun = bucket.first_round_id === bucket.last_round_id ? "round ID" : "round IDs";
  return `${noun} ${formatRange(bucket.first_round_id, bucket.last_round_id)}, ${formatTime(bucket.end_wall_time)}`;
}

function renderParticipation(status, jobHistory) {
  const { columns, hospital_ids, rounds_per_column } = jobHistory;
  const indexes = new Map(hospital_ids.map((id, index) => [id, index]));
  const ids = [...new Set([...hospital_ids, ...listCohortIds(status, jobHistory)])].sort((a, b) => a - b);
  const groupSize = Math.ceil(ids.length / MAX_ROW_COUNT);
  const groups = ids.flatMap((_, index) => (index % groupSize ? [] : [ids.slice(index, index + groupSize)]));
  const countUpdates = (row, column) => sumValues(groups[row].map((id) => columns[column].inclusion_counts[indexes.get(id)] ?? 0));
  // Row 0 shows the abandoned rounds.
  const getFill = (row, column) => {
    const { saved_count, abandoned_count } = columns[column].bucket;
    if (!row || !saved_count) return abandoned_count ? ["critical", row ? 0.25 : 1] : null;
    const updateCount = countUpdates(row - 1, column);
    return updateCount ? getShade(updateCount / saved_count / groups[row - 1].length) : ["empty"];
  };
  const describeCell = (row, column) => {
    const [{ bucket }, group] = [columns[column], groups[row - 1]];
    return [
      describeBucket(bucket),
      `${bucket.saved_count} saved, ${bucket.abandoned_count} abandoned`,
      bucket.last_abandon_reason && `last reason: ${bucket.last_abandon_reason}`,
      group && `${formatHospitals(status, group[0], group.at(-1))}: ${countUpdates(row - 1, column)} of ${bucket.saved_count * group.length} updates`,
    ].filter(Boolean).join("\n");
  };
  const [rowLabels, columnLabels] = [["", ...groups.map(([id]) => id)], columns.map(({ bucket }) => bucket.first_round_id)];
  charts.rounds.drawGrid({ rowLabels, columnLabels, getFill, describeCell, minColumnCount: MIN_COLUMN_COUNT });
  const entries = [[getShade(1), "in the sum"], [["empty"], "not in the sum"], [["critical"], "round abandoned"]];
  renderLegend("rounds-legend", entries, rounds_per_column > 1 ? `${formatCount(rounds_per_column)} rounds per column, by round ID` : "columns by round ID");
}

function renderCurves(status, jobHistory) {
  const [{ job }, { columns, hospital_ids }] = [status, jobHistory];
  const rows = columns.filter(({ bucket }) => bucket.saved_count).map((column) => ({ ...column, x: column.bucket.job_round_count }));
  const drawCurve = (chart, points, limit) => {
    const maxY = Math.max(limit, ...points.map((point) => point.y));
    chart.drawCurve({ points, maxX: Math.max(rows.at(-1).x, 1), minY: 0, maxY, formatY: (y) => +y.toPrecision(3) });
  };
  const participants = rows.map(({ x, bucket, inclusion_counts }) => {
    const y = sumValues(inclusion_counts) / bucket.saved_count;
    return { x, y, text: `${describeBucket(bucket)}\n${+y.toFixed(1)} hospitals per sum` };
  });
  if (rows.length) drawCurve(charts.participants, participants, listCohortIds(status, jobHistory).length || hospital_ids.length);
  else charts.participants.drawNotice("no saved round yet");
  const epsilons = rows.filter(({ epsilon }) => epsilon !== null).map(({ x, bucket, epsilon }) => (
    { x, y: epsilon, text: `${describeBucket(bucket)}\nε = ${epsilon.toFixed(2)}` }
  ));
  if (epsilons.length) drawCurve(charts.epsilon, epsilons, job?.job.privacy.epsilon ?? 0);
  else charts.epsilon.drawNotice(job && !job.job.privacy.enabled ? "differential privacy is off" : "no history yet");
}

function renderEvaluations({ evaluations, status: { job, is_leader } }) {
  if (!evaluations.length) return charts.auc.drawNotice(is_leader ? describeMissingEvaluation(job) : "unknown without a leader");
  if (evaluations.at(-1).is_vote_only) return charts.auc.drawNotice("this job's evaluations are votes");
  const points = evaluations.map(({ round_count, mean_auc, standard_error, text, label_texts }) => {
    const lines = label_texts.length > 1 ? label_texts.map((auc, index) => `${job.job.labels[index]}: ${auc}`) : [];
    return { x: round_count, y: mean_auc, error: standard_error, text: [`round ${round_count}: ${text}`, ...lines].join("\n") };
  });
  const lowest = Math.min(0.9, ...points.map(({ y, error }) => (y === null ? 0.5 : y - error)));
  const minY = Math.max(Math.floor(10 * lowest) / 10, 0);
  charts.auc.drawCurve({ points, maxX: job.round_count, minY, maxY: 1, formatY: (y) => y.toFixed(2) });
}

/** `jobHistory` is null until it has loaded, and while it lags behind the snapshot. */
export function renderJob(snapshot, jobHistory) {
  renderEvaluations(snapshot);
  if (jobHistory?.columns.length) {
    renderParticipation(snapshot.status, jobHistory);
    renderCurves(snapshot.status, jobHistory);
  } else {
    for (const id of ["rounds", "epsilon", "participants"]) charts[id].drawNotice(jobHistory ? "no round yet" : "no current history at this coordinator");
    renderLegend("rounds-legend", []);
  }
}
