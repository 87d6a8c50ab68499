// The tables of the unfinished jobs and of the past ones. A job's name selects it for the figures and charts.

import { createBadge, createElement, getElement, renderInto, renderTable } from "./dom.js";
import { UNKNOWN, formatCount, formatTime } from "./format.js";

const JOB_SEVERITIES = { running: "healthy", paused: "warning", finished: "notice" };

export const createJobBadge = (state) => createBadge(state, JOB_SEVERITIES[state]);
export const listUnfinishedJobs = ({ jobs }) => jobs.filter(({ state }) => ["queued", "running", "paused"].includes(state));

function createName(status, { job_id, name }) {
  if (!status.jobs.some((job) => job.job_id === job_id)) return name ?? UNKNOWN;
  return createElement("button", { "data-job": job_id, "aria-pressed": job_id === status.job_id }, name || UNKNOWN);
}

function describeSchedule({ is_leader }, job) {
  const { state, interval_s, is_late, is_computing, waiting_cause, on_time_interval_count, interval_count } = job;
  if (!interval_s) return "unpaced";
  if (!is_leader || state !== "running") return `every ${interval_s} s`;
  const problem = is_late ? "late" : waiting_cause === "hospitals" && !is_computing && "lacks hospitals";
  const badge = problem ? createBadge(problem, "warning") : createBadge("on time", "healthy");
  const title = `${on_time_interval_count} of ${interval_count} intervals under this leader have had a round`;
  return createElement("span", { title }, badge, ` every ${interval_s} s`);
}

export function summarizeJobs(status) {
  const states = listUnfinishedJobs(status).map(({ state, is_late }) => (is_late ? "late" : state));
  return [...new Set(states)].map((state) => `${states.filter((item) => item === state).length} ${state}`).join(", ");
}

/** A row's elements are reused for another job when the rows above it change. */
export function renderJobs(snapshot, jobHistory) {
  const focused = document.activeElement;
  const [jobId, table] = [focused?.dataset.job, focused?.closest("table")];
  renderTables(snapshot, jobHistory);
  if (jobId === undefined || (focused.isConnected && focused.dataset.job === jobId && focused.offsetParent)) return;
  focused.blur();
  const buttons = [table, getElement("jobs")].flatMap((item) => [...item.querySelectorAll("button")]);
  buttons.find((button) => button.dataset.job === jobId)?.focus({ preventScroll: true });
}

function renderTables({ status }, jobHistory) {
  const jobs = listUnfinishedJobs(status);
  getElement("unfinished-section").hidden = !jobs.length;
  renderInto("job-count", summarizeJobs(status));
  const headings = ["Number", "Name", "State", "Rounds", "Hospitals", "Schedule", "Weight", "Key share", "AUC", "Next round"];
  renderTable("unfinished-jobs", headings, jobs.map((job) => [
    job.number,
    createName(status, job),
    createJobBadge(job.state),
    job.round_count === null ? UNKNOWN : `${formatCount(job.round_count)} of ${formatCount(job.round_count + job.remaining_round_count)}`,
    job.hospital_ids ? createElement("span", { title: job.hospital_ids.join(", ") }, job.hospital_ids.length) : "all",
    describeSchedule(status, job),
    job.weight,
    status.is_leader && job.state === "running" ? `${(100 * job.key_share).toFixed(1)}%` : UNKNOWN,
    job.validation?.mean_auc?.toFixed(3) ?? UNKNOWN,
    createElement("span", { title: job.waiting_for }, job.waiting_for),
  ]));
  renderTable("jobs", ["Number", "Name", "State", "Applied rounds", "Probes and discarded sums", "Started"], (jobHistory?.jobs ?? []).toReversed().map(([job, state]) => [
    job.number,
    createName(status, job),
    createJobBadge(state),
    formatCount(job.round_count) + (job.planned_round_count ? ` of ${formatCount(job.planned_round_count)}` : ""),
    formatCount(job.saved_round_count - job.round_count),
    formatTime(job.start_wall_time),
  ]));
}
