// Polls the coordinator and renders the page. All text from the server is inserted as text, never as markup.

import { COLORS, drawCurve, drawGrid, drawNotice, getShade } from "./charts.js";

const POLL_INTERVAL_MS = 2000;
const MIN_ROUND_COLUMN_COUNT = 40;
const WARNING_CAUSES = ["hospitals", "key_shortage", "backoff", "replication", "leader"];
const NO_LEADER_TEXT = "unknown without a leader";
const tooltips = {};
let snapshot = null;

const getElement = (id) => document.getElementById(id);

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

function formatBytes(count) {
  const power = Math.min(Math.floor(Math.log10(Math.max(count, 1)) / 3), 4);
  return `${(count / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function renderLegend(id, entries) {
  getElement(id).replaceChildren(...entries.flatMap(([color, text]) => {
    const swatch = createElement("i");
    swatch.style.background = color;
    return [createElement("span", swatch, text), " "];
  }));
}

function getEvaluationPoints(job) {
  return (job?.evaluations ?? []).flatMap((evaluation) => {
    const defined = evaluation.labels.filter((label) => label.auc !== null);
    const lines = evaluation.labels.map((label, index) => `${job.job.labels[index]}: ${label.auc?.toFixed(3) ?? "undefined"}`);
    return defined.length ? [{
      x: evaluation.round_count,
      y: defined.reduce((sum, label) => sum + label.auc, 0) / defined.length,
      error: Math.hypot(...defined.map((label) => label.standard_error)) / defined.length,
      text: [`round ${evaluation.round_count}`, ...lines].join("\n"),
    }] : [];
  });
}

function renderSummary({ status }, points) {
  const { policy, job, hospitals } = status;
  getElement("federation").textContent = status.federation_name;
  getElement("policy").textContent = `${status.scheme} masks · collusion threshold ${policy.collusion_threshold} · at least ${policy.min_participants} per sum`;
  getElement("waiting").replaceChildren(createElement("strong", "Next round: "), status.waiting_for);
  getElement("waiting").className = WARNING_CAUSES.includes(status.waiting_cause) ? "warning" : "";
  const connectedCount = hospitals.filter((hospital) => hospital.state !== "disconnected").length;
  const privacy = status.epsilon === null ? "off" : `${status.epsilon.toFixed(2)} of ${job.job.privacy.epsilon}`;
  const figures = [
    [job ? `Job “${job.job.name}”` : "Job", job ? `${job.round_count} of ${job.job.rounds}` : "–"],
    ["Saved / abandoned", `${status.saved_round_count} / ${status.abandoned_round_count}`],
    ["Hospitals connected", status.is_leader ? `${connectedCount} of ${hospitals.length}` : "–"],
    ["Key per update", status.update_count ? formatBytes(status.drawn_key_bytes / status.update_count) : "–"],
    ["Validation AUC", points.at(-1)?.y.toFixed(3) ?? "–"],
    ["Privacy spent (ε)", job ? privacy : "–"],
  ];
  getElement("figures").replaceChildren(...figures.map(([name, value]) => createElement("div", createElement("dt", name), createElement("dd", value))));
}

function renderLinks({ status, stock_bytes, rates_bytes_per_s }) {
  if (!status.is_leader) {
    tooltips.links = drawNotice(getElement("links"), NO_LEADER_TEXT);
    return renderLegend("links-legend", []);
  }
  const decodeFloats = (text) => new Float32Array(Uint8Array.from(atob(text), (char) => char.charCodeAt(0)).buffer);
  const [stocks, rates] = [stock_bytes, rates_bytes_per_s].map(decodeFloats);
  const ids = status.hospitals.map((hospital) => hospital.hospital_id);
  const getIndex = (row, column) => (row > column ? getIndex(column, row) : row * ids.length - (row * (row + 3)) / 2 + column - 1);
  const isRate = getElement("link-measure").value === "rate";
  const values = isRate ? rates : stocks;
  // The 95th percentile keeps a few rich links from washing out the rest.
  const sorted = values.filter(Number.isFinite).sort();
  const maximum = Math.max(sorted[Math.floor(0.95 * (sorted.length - 1))] ?? 0, 1);
  const getColor = (row, column) => {
    const index = getIndex(row, column);
    if (row === column) return "#fff";
    if (Number.isNaN(values[index])) return COLORS.absent;
    return rates[index] === 0 ? COLORS.dead : getShade(values[index] / maximum);
  };
  const describeCell = (row, column) => {
    const index = getIndex(row, column);
    const names = `${status.hospitals[row].name} – ${status.hospitals[column].name}`;
    if (row === column) return null;
    return Number.isNaN(stocks[index]) ? `${names}\nno report` : `${names}\n${formatBytes(stocks[index])}, ${formatBytes(rates[index])}/s`;
  };
  const cells = status.link_problems.map(({ link }) => link.map((id) => ids.indexOf(id))).filter((cell) => !cell.includes(-1));
  tooltips.links = drawGrid(getElement("links"), ids, ids, getColor, describeCell, cells.flatMap(([low, high]) => [[low, high], [high, low]]));
  const scale = [0, 0.5, 1].map((fraction) => [getShade(fraction), formatBytes(fraction * maximum) + (isRate ? "/s" : "")]);
  renderLegend("links-legend", [...scale, [COLORS.dead, "no supply"], [COLORS.problem, "quarantined"], [COLORS.absent, "no report"]]);
}

function renderRounds({ status, rounds }) {
  const columns = rounds.toReversed().map((round) => ({ ...round, members: new Set(round.participant_ids) }));
  const ids = status.is_leader ? status.hospitals.map((hospital) => hospital.hospital_id) : [...new Set(rounds.flatMap((round) => round.participant_ids))].sort((a, b) => a - b);
  const labels = Array.from({ length: Math.max(columns.length, MIN_ROUND_COLUMN_COUNT) }, (_, index) => columns[index]?.round_id ?? "");
  const getColor = (row, column) => {
    const round = columns[column];
    if (!round) return "#fff";
    if (round.abandon_reason !== null) return COLORS.problem;
    return round.members.has(ids[row]) ? COLORS.main : COLORS.absent;
  };
  const describeCell = (row, column) => {
    const round = columns[column];
    if (!round) return null;
    const heading = `round ${round.round_id}, ${new Date(1000 * round.wall_time).toLocaleTimeString()}`;
    const outcome = `${round.members.size} participants, ${round.members.has(ids[row]) ? "with" : "without"} hospital ${ids[row]}`;
    return `${heading}\n${round.abandon_reason ?? outcome}`;
  };
  tooltips.rounds = drawGrid(getElement("rounds"), ids, labels, getColor, describeCell);
  renderLegend("rounds-legend", [[COLORS.main, "hospital in the sum"], [COLORS.absent, "not in the sum"], [COLORS.problem, "round abandoned"]]);
}

function renderKeyUse({ status }) {
  const parts = [
    [COLORS.main, "used", status.used_key_bytes],
    [COLORS.problem, "destroyed", status.drawn_key_bytes - status.used_key_bytes],
    ...(status.is_leader ? [[COLORS.waste, "expired", status.expired_key_bytes]] : []),
  ];
  getElement("key-bar").replaceChildren(...parts.map(([color, , count]) => {
    const segment = createElement("div");
    Object.assign(segment.style, { background: color, flexGrow: count });
    return segment;
  }));
  renderLegend("key-legend", parts.map(([color, name, count]) => [color, `${name} ${formatBytes(count)}`]));
}

function renderReplicas({ status }) {
  const heading = createElement("tr", ...["Coordinator", "State", "Log entries", "Free disk"].map((text) => createElement("th", text)));
  getElement("replicas").replaceChildren(heading, ...status.replication.replicas.map((replica) => {
    const details = replica.state === "unreachable" ? ["–", "–"] : [replica.commit_index, formatBytes(replica.free_bytes)];
    const cells = [replica.coordinator_id, replica.state, ...details].map((text) => createElement("td", text));
    cells[1].className = ["leader", "follower"].includes(replica.state) ? "" : "warning";
    return createElement("tr", ...cells);
  }));
}

function renderPage() {
  if (!snapshot) return;
  document.querySelector("main").hidden = false;
  const { status: { job, is_leader }, problems } = snapshot;
  const points = getEvaluationPoints(job);
  renderSummary(snapshot, points);
  for (const render of [renderLinks, renderRounds, renderKeyUse, renderReplicas]) render(snapshot);
  tooltips.auc = points.length ? drawCurve(getElement("auc"), points, job.job.rounds) : drawNotice(getElement("auc"), is_leader ? "no evaluation yet" : NO_LEADER_TEXT);
  getElement("problems").replaceChildren(...(problems.length ? problems : ["none"]).map((text) => createElement("li", text)));
}

function showError(text) {
  Object.assign(getElement("error"), { textContent: text, hidden: !text });
}

async function fetchSnapshot() {
  const token = sessionStorage.getItem("token");
  getElement("login").hidden = token !== null;
  if (token === null) return;
  try {
    const response = await fetch("api/snapshot", { headers: { Authorization: `Bearer ${encodeURIComponent(token)}` }, signal: AbortSignal.timeout(10000) });
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      getElement("login").hidden = false;
    }
    if (!response.ok) return showError(await response.text());
    snapshot = await response.json();
  } catch (error) {
    return showError(`This coordinator does not answer, so the figures below are out of date (${error.message}).`);
  }
  showError("");
  renderPage();
}

async function pollForever() {
  await fetchSnapshot().finally(() => setTimeout(pollForever, POLL_INTERVAL_MS));
}

for (const id of ["links", "rounds", "auc"]) {
  const tooltip = getElement("tooltip");
  getElement(id).addEventListener("pointerleave", () => (tooltip.hidden = true));
  getElement(id).addEventListener("pointermove", (event) => {
    const text = tooltips[id]?.(event.offsetX, event.offsetY);
    Object.assign(tooltip, { textContent: text, hidden: !text });
    Object.assign(tooltip.style, { left: `${Math.min(event.clientX + 12, innerWidth - tooltip.offsetWidth - 20)}px`, top: `${event.clientY + 12}px` });
  });
}
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  fetchSnapshot();
});
getElement("link-measure").addEventListener("change", renderPage);
addEventListener("resize", renderPage);

const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (fragmentToken) {
  sessionStorage.setItem("token", fragmentToken);
  history.replaceState(null, "", location.pathname);
}
pollForever();
