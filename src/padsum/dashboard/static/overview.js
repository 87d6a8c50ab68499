// The banner, the problems, the coordinators and the headline figures.

import { createBadge, createElement, renderInto, renderTable } from "./dom.js";
import { UNKNOWN, formatBytes, formatCount, formatDuration } from "./format.js";
import { describeMissingEvaluation, listCohortIds, sumValues } from "./job.js";
import { createJobBadge, listUnfinishedJobs, summarizeJobs } from "./jobs.js";
import { getToken } from "./session.js";

const RATE_COLUMN_COUNT = 20;
const TITLES = {
  healthy: "✓ Healthy", degraded: "▲ Degraded", critical: "✕ Critical", stale: "? Out of date",
  paused: "‖ Paused", stopped: "■ Stopped", finished: "✓ Finished", queued: "Queued", idle: "No job", unknown: "padsum",
};

export function renderBanner(level, headline, alternatives = []) {
  document.body.dataset.level = level;
  document.title = level === "unknown" ? "padsum" : `${TITLES[level]} · padsum`;
  renderInto("level", TITLES[level]);
  renderInto("headline", headline);
  renderInto("alternatives", ...(alternatives.length ? ["Open", ...alternatives] : []));
}

/** A loopback address on another machine needs a tunnel, so it gets no link. */
function createDashboardLink({ coordinator_id, url, tunnel_host }) {
  const name = `coordinator-${coordinator_id}`;
  if (tunnel_host) return createElement("span", { title: `Tunnel to ${url} on ${tunnel_host}` }, ` ${name} (via ${tunnel_host})`);
  return createElement("a", { href: `${url}#token=${encodeURIComponent(getToken())}` }, name);
}

/** `staleAgeS` is the age of a snapshot that is out of date, and otherwise null. */
export function renderHealth(snapshot, staleAgeS) {
  const { status, coordinator_id, dashboards } = snapshot;
  // The banner covers all jobs, whichever is selected.
  const unfinishedJobs = listUnfinishedJobs(status);
  const job_state = ["running", "paused", "queued"].find((state) => unfinishedJobs.some((job) => job.state === state)) ?? snapshot.job_state;
  const hasOtherJobs = unfinishedJobs.some((job) => job.job_id !== status.job_id);
  const alternatives = dashboards.filter((item) => item.coordinator_id !== coordinator_id).map(createDashboardLink);
  let { problems } = status.health;
  if (staleAgeS !== null) {
    const summary = `coordinator-${coordinator_id} does not answer. Everything below is ${formatDuration(staleAgeS)} old.`;
    renderBanner("stale", summary, alternatives);
    problems = [{ severity: "unknown", summary }, ...problems];
  } else if (status.health.level === "healthy") {
    renderBanner(job_state === "running" ? "healthy" : (job_state ?? "idle"), hasOtherJobs ? `Jobs: ${summarizeJobs(status)}` : status.waiting_for);
  } else {
    const rest = problems.length > 1 ? ` (+${problems.length - 1} more)` : "";
    const jobState = job_state && job_state !== "running" && !hasOtherJobs ? `The job is ${job_state}. ` : "";
    renderBanner(status.health.level, jobState + problems[0].summary + rest, status.is_leader ? [] : alternatives);
  }
  renderInto("waiting-title", hasOtherJobs && status.job ? `Next round of ${status.job.job.name}` : "Next round");
  renderInto("waiting", staleAgeS === null ? status.waiting_for : UNKNOWN);
  renderInto("problems-title", problems.length ? `Problems (${problems.length})` : "Problems");
  const items = problems.map(({ severity, summary, detail = "" }) => [
    createBadge(severity, severity),
    createElement("div", {}, summary, createElement("p", { class: "detail" }, detail)),
  ]);
  renderInto("problems", ...(items.length ? items : [["None"]]).map((children) => createElement("li", {}, ...children)));
  renderReplicas(snapshot, staleAgeS !== null);
  renderAggregators(status.aggregators, staleAgeS !== null);
}

function renderAggregators(aggregators, isStale) {
  const nodes = aggregators.filter(({ name }) => name.startsWith("aggregator-"));
  if (!nodes.length) return renderInto("aggregators");
  renderTable("aggregators", ["Aggregator", "State", "Hospitals"], nodes.map(({ name, is_connected, is_draining, problem, session_count }) => {
    const state = !is_connected ? "unreachable" : is_draining ? "draining" : problem && "avoided";
    const badge = isStale ? createBadge("unknown") : createBadge(state || "serving", state ? "warning" : "");
    return [name, badge, is_connected ? session_count : UNKNOWN];
  }));
}

function renderReplicas({ status, coordinator_id, dashboards }, isStale) {
  renderTable("replicas", ["Coordinator", "State", "Log entries", "Free disk", "etcd"], status.replication.replicas.map((replica) => {
    const isOwn = replica.coordinator_id === coordinator_id;
    const dashboard = !isOwn && dashboards.find((item) => item.coordinator_id === replica.coordinator_id);
    const details = [formatCount(replica.commit_index), formatBytes(replica.free_bytes), replica.etcd_version];
    return [
      dashboard ? createDashboardLink(dashboard) : `coordinator-${replica.coordinator_id}${isOwn ? " (this)" : ""}`,
      isStale ? createBadge("unknown") : createBadge(replica.state, { leader: "healthy", follower: "" }[replica.state] ?? "warning"),
      ...details.map((text) => (replica.state === "unreachable" ? UNKNOWN : text)),
    ];
  }));
}

/** Return the value and the detail of the AUC figure. */
function describeEvaluation(job, evaluation) {
  if (!evaluation) return [UNKNOWN, describeMissingEvaluation(job)];
  const [text, round] = [evaluation.text.replace("+-", "±"), `at round ${formatCount(evaluation.round_count)}`];
  if (evaluation.is_vote_only) return [UNKNOWN, `${text} ${round}`];
  if (evaluation.mean_auc === null) return [UNKNOWN, `too noisy or too few patients ${round}`];
  const [auc, labelCount] = text.split(" over ");
  return [auc, labelCount ? `${round}, over ${labelCount}` : round];
}

function listJobFigures({ status, job_state, evaluations }) {
  const [{ job }, latest] = [status, evaluations.at(-1)];
  const reason = status.is_leader ? "no job" : "unknown without a leader";
  if (!job) return ["Job", "Validation AUC", "Privacy spent (ε)"].map((name) => [name, UNKNOWN, reason]);
  const { name, rounds, privacy, kind = "training" } = job.job;
  const age = status.model_age_s === null || kind !== "training" ? "" : ` · model changed ${formatDuration(status.model_age_s)} ago`;
  const width = status.field_bits ? ` · field width ${status.field_bits.toFixed(1)} bits` : "";
  const unit = job.has_record_level_rounds ? "record" : "patient";
  return [
    ["Job", [`${formatCount(job.round_count)} of ${formatCount(rounds)}`, createJobBadge(job_state)], name + age + width],
    ["Validation AUC", ...describeEvaluation(job, latest)],
    privacy.enabled
      ? ["Privacy spent (ε)", `${status.is_epsilon_bound ? "≤ " : ""}${status.epsilon.toFixed(2)} of ${privacy.epsilon}`, `per ${unit}, at δ = ${privacy.delta.toExponential()}`]
      : ["Privacy spent (ε)", status.closed_round_count ? "unlimited" : "none", "differential privacy is off"],
  ];
}

/** The rates cover the latest columns since the job's last pause or update, and the time since the last saved round. */
function listRateFigures({ status, job_state }, jobHistory) {
  const recentColumns = jobHistory?.columns.filter(({ bucket }) => bucket.last_round_id > jobHistory.changed_round_id) ?? [];
  const [first, ...columns] = recentColumns.slice(-RATE_COLUMN_COUNT - 1);
  const durationS = columns.length && columns.at(-1).bucket.end_wall_time - first.bucket.end_wall_time;
  const isKnown = status.is_leader && job_state === "running" && durationS > 0;
  const elapsedS = Math.max(durationS, (durationS * (columns.length - 1)) / columns.length + (status.version_age_s ?? 0));
  const formatRate = (counts) => (isKnown ? formatCount(Math.round((3600 * sumValues(counts)) / elapsedS)) : UNKNOWN);
  const detail = isKnown ? `over the last ${formatDuration(elapsedS)}` : "";
  return [
    ["Updates per hour", formatRate(columns.flatMap((column) => column.inclusion_counts)), detail],
    ["Rounds per hour", formatRate(columns.map(({ bucket }) => bucket.saved_count)), detail],
  ];
}

export function renderFigures(snapshot, jobHistory) {
  const { status, available_ids } = snapshot;
  const active_rounds = status.active_rounds.filter((round) => round.job_id === status.job_id);
  const { policy, drawn_key_bytes, used_key_bytes, update_count } = status;
  renderInto("federation", status.federation_name);
  renderInto("policy", `${status.scheme} masks · collusion threshold ${policy.collusion_threshold} · roster version ${status.roster_version}`);
  const cohortIds = new Set(listCohortIds(status, jobHistory));
  const availableCount = available_ids.filter((id) => cohortIds.has(id)).length;
  const deviceKey = ["discarded", "buffered"].filter((name) => status[`${name}_key_bytes`])
    .map((name) => ` · ${formatBytes(status[`${name}_key_bytes`])} ${name}`).join("");
  const expired = status.expired_key_bytes ? ` · ≥ ${formatBytes(status.expired_key_bytes)} expired` : "";
  const unappliedCount = jobHistory?.unapplied_round_count;
  const unapplied = unappliedCount ? `${formatCount(unappliedCount)} not applied · ` : "";
  const figures = [
    ...listJobFigures(snapshot),
    ["Hospitals available", status.is_leader ? `${availableCount} of ${cohortIds.size}` : UNKNOWN, `a round needs ${policy.min_participants}`],
    ["Saved rounds, all jobs", formatCount(status.saved_round_count), `${unapplied}${formatCount(status.abandoned_round_count)} abandoned`],
    ...listRateFigures(snapshot, jobHistory),
    ["Rounds in flight", status.is_leader ? active_rounds.length : UNKNOWN, active_rounds.map((round) => `${round.round_id} ${round.phase.split(" ")[0]}`).join(", ")],
    ["Key per update, all jobs", update_count ? formatBytes(drawn_key_bytes / update_count) : UNKNOWN, ""],
    ["Key used", formatBytes(used_key_bytes), `${formatBytes(drawn_key_bytes - used_key_bytes)} destroyed${deviceKey}${expired}`],
  ];
  renderInto("figures", ...figures.map(([name, value, detail]) => createElement(
    "div", {}, createElement("dt", {}, name), createElement("dd", { class: "value" }, ...[value].flat()), createElement("dd", { class: "detail" }, detail),
  )));
}
