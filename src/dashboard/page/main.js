// Polls the server and renders the page.
import { drawChart, makeLogarithmicAxis } from "./chart.js";
import { renderClasses } from "./classes.js";
import { createElement, formatNumber, replaceContent } from "./dom.js";
import { renderSites } from "./sites.js";
import { selectRecentIntervals, summarizeReadings } from "./statistics.js";
import { renderTimeline, renderTimelineMessage } from "./timeline.js";

const STATE_INTERVAL_MS = 500;
const TIMELINE_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 5000;

let selectedId = "";

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

function renderHealth(health, text) {
  const element = document.getElementById("health");
  element.dataset.state = health;
  // A screen reader announces every assignment.
  if (element.textContent !== text) {
    element.textContent = text;
    document.title = `FirmDB: ${text}`;
  }
}

function renderSummary(state) {
  const nodes = state.sites.flatMap((site) => site.nodes);
  const readings = summarizeReadings(selectRecentIntervals(state));
  const formatShare = (items, predicate) => `${items.filter(predicate).length} / ${items.length}`;
  const figures = Object.entries({
    "Sites with a leader": formatShare(state.sites, (site) => site.leader !== undefined),
    "Nodes answering": formatShare(nodes, (node) => node.role !== "unreachable"),
    "Readings/s": formatNumber(readings.rate),
    "Ignored or rejected/s": formatNumber(readings.discardRate),
    "Updated (UTC)": new Date().toLocaleTimeString("en-GB", { timeZone: "UTC" }),
  }).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
  );
  replaceContent("summary", ...figures);
}

function renderState(state) {
  replaceContent("cluster", state.cluster);
  renderHealth(state.health, state.health);
  renderSummary(state);
  renderSites(state);
  renderClasses(state);
  const getValue = (interval) => summarizeReadings([interval]).ageMs;
  drawChart("age-chart", state, [{ color: "var(--accent)", getValue }], makeLogarithmicAxis);
  const items = state.warnings.map((warning) => createElement("li", "warning", warning));
  replaceContent("warnings", ...(items.length ? items : [createElement("li", "muted", "none")]));
}

async function refreshState() {
  try {
    renderState(await fetchJson("api/state"));
    document.body.classList.remove("disconnected");
  } catch (error) {
    console.error(error);
    renderHealth("unavailable", "no connection to the dashboard");
    document.body.classList.add("disconnected");
  }
}

async function refreshTimeline() {
  const id = selectedId;
  const path = `api/timeline/${encodeURIComponent(id || "recent")}`;
  const result = await fetchJson(path).catch((error) => error);
  if (id !== selectedId) {
    return;
  }
  if (result?.transactions) {
    renderTimeline(result, selectId);
  } else {
    renderTimelineMessage(result?.message ?? "No recent triggered transaction.");
  }
}

function selectId(id) {
  selectedId = document.getElementById("transaction-id").value = id;
  refreshTimeline();
}

async function runPeriodically(task, intervalMs) {
  await task();
  setTimeout(runPeriodically, intervalMs, task, intervalMs);
}

document.getElementById("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  selectId(document.getElementById("transaction-id").value.trim());
});
runPeriodically(refreshState, STATE_INTERVAL_MS);
// A selected timeline stays on the page after its site stops retaining the outcome.
runPeriodically(() => selectedId || refreshTimeline(), TIMELINE_INTERVAL_MS);
