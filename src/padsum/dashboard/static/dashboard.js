// Polls the coordinator, and tracks the age of what the page shows.

import { getElement, renderInto } from "./dom.js";
import { renderHospitals } from "./hospitals.js";
import { renderJob } from "./job.js";
import { renderJobs } from "./jobs.js";
import { renderLinks } from "./links.js";
import { renderBanner, renderFigures, renderHealth } from "./overview.js";
import { TokenError, adoptFragmentToken, clearToken, fetchJson, getToken, setToken } from "./session.js";

const SNAPSHOT_INTERVAL_MS = 1500;
const HISTORY_INTERVAL_MS = 4000;
// A hidden tab only keeps the verdict in its title current.
const HIDDEN_INTERVAL_MS = 30000;
// Longer than a follower waits for the leader.
const MAX_REPLY_DELAY_MS = 3000;
const AGE_INTERVAL_MS = 500;

const state = { snapshot: null, jobHistory: null, receivedAt: 0, requestedAt: null, hasFailed: false };
// The ID of the job that the viewer has chosen. Until then the page shows `followedJobId`, or the coordinator chooses.
let selectedJobId = null;
let followedJobId = null;
let activeJobIds = new Set();
let polling = new AbortController();

function renderAge() {
  const isOld = state.snapshot && !document.hidden && Date.now() - state.receivedAt > SNAPSHOT_INTERVAL_MS + MAX_REPLY_DELAY_MS;
  const isStale = isOld || state.hasFailed || (state.requestedAt !== null && Date.now() - state.requestedAt > MAX_REPLY_DELAY_MS);
  if (state.snapshot) renderHealth(state.snapshot, isStale ? (Date.now() - state.receivedAt) / 1000 : null);
  else if (getToken() === null) renderBanner("unknown", "");
  else renderBanner(isStale ? "stale" : "unknown", isStale ? "This coordinator does not answer." : "Loading…");
}

/** The snapshot is the leader's, and the history comes from this coordinator's log, which may lag. */
function isHistoryCurrent({ status, coordinator_id }, { job_id }) {
  const own = status.replication.replicas.find((replica) => replica.coordinator_id === coordinator_id);
  const isBehind = !["leader", "follower"].includes(own.state) && own.commit_index < status.replication.commit_index;
  return !isBehind && (!status.job || job_id === status.job.job_id);
}

function renderPage() {
  const { snapshot } = state;
  const jobHistory = snapshot && state.jobHistory && isHistoryCurrent(snapshot, state.jobHistory) ? state.jobHistory : null;
  getElement("login").hidden = getToken() !== null;
  document.querySelector("main").hidden = !snapshot;
  renderAge();
  if (!snapshot) getElement("tooltip").hidden = true;
  else for (const render of [renderFigures, renderJobs, renderJob, renderLinks, renderHospitals]) render(snapshot, jobHistory);
}

/** Stay with the shown job until it ends or another starts. */
function updateFollowedJob({ jobs, job_id }) {
  const activeJobs = jobs.filter((job) => ["running", "paused"].includes(job.state));
  const started = activeJobs.findLast((job) => job.state === "running" && !activeJobIds.has(job.job_id));
  followedJobId = (started ?? activeJobs.find((job) => job.job_id === job_id))?.job_id ?? null;
  activeJobIds = new Set(activeJobs.map((job) => job.job_id));
}

const addJob = (path, jobId) => (jobId ? `${path}?job=${jobId}` : path);

async function loadSnapshot(signal) {
  const jobId = state.snapshot?.status.job_id;
  state.requestedAt = Date.now();
  try {
    Object.assign(state, { snapshot: await fetchJson(addJob("api/snapshot", selectedJobId ?? followedJobId), signal), receivedAt: Date.now(), hasFailed: false });
    updateFollowedJob(state.snapshot.status);
  } catch (error) {
    if (signal.aborted) return;
    if (error instanceof TokenError) return showLogin(error.message);
    state.hasFailed = true;
  }
  state.requestedAt = null;
  renderPage();
  if (jobId !== state.snapshot?.status.job_id) loadHistory(signal);
}

async function loadHistory(signal) {
  if (document.hidden || !state.snapshot) return;
  try {
    state.jobHistory = await fetchJson(addJob("api/history", state.snapshot?.status.job_id), signal);
  } catch {
    // An old history stays only beside an old snapshot, where the whole page is marked as out of date.
    if (signal.aborted || !(await fetchJson("api/snapshot", signal).catch(() => null))) return;
    state.jobHistory = null;
  }
  renderPage();
}

async function pollRepeatedly(load, intervalMs, signal) {
  while (!signal.aborted) {
    await load(signal).catch(reportError);
    await new Promise((resolve) => setTimeout(resolve, document.hidden ? HIDDEN_INTERVAL_MS : intervalMs));
  }
}

function showLogin(message) {
  polling.abort();
  clearToken();
  Object.assign(state, { snapshot: null, jobHistory: null, requestedAt: null, hasFailed: false });
  renderInto("login-error", message);
  renderPage();
  getElement("token").focus();
}

function restartPolling() {
  polling.abort();
  polling = new AbortController();
  adoptFragmentToken();
  renderPage();
  if (getToken() === null) return;
  pollRepeatedly(loadSnapshot, SNAPSHOT_INTERVAL_MS, polling.signal);
  pollRepeatedly(loadHistory, HISTORY_INTERVAL_MS, polling.signal);
}

function applyTheme() {
  getElement("theme").value = document.documentElement.style.colorScheme = localStorage.getItem("theme") ?? "";
  renderPage();
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value);
  event.target.reset();
  restartPolling();
});
getElement("theme").addEventListener("change", (event) => {
  localStorage.setItem("theme", event.target.value);
  applyTheme();
});
document.querySelector("main").addEventListener("click", ({ target }) => {
  if (target.dataset.job === undefined) return;
  selectedJobId = target.dataset.job;
  restartPolling();
});
getElement("link-measure").addEventListener("change", renderPage);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", renderPage);
document.addEventListener("visibilitychange", () => document.hidden || restartPolling());
addEventListener("resize", renderPage);
addEventListener("hashchange", restartPolling);
setInterval(renderAge, AGE_INTERVAL_MS);
applyTheme();
restartPolling();
