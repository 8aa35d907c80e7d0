// Polls the server and renders the page.
import { drawChart, makeLogarithmicAxis } from "./chart.js";
import { renderClasses } from "./classes.js";
import { createElement, formatNumber, formatTimestamp, replaceContent } from "./dom.js";
import { renderHealth, renderHealthBadge } from "./health.js";
import { renderLookupStatus, startLookup } from "./lookup.js";
import { fetchJson, runPeriodically } from "./polling.js";
import { renderSites } from "./sites.js";
import { selectRecentIntervals, summarizeReadings } from "./statistics.js";

const STATE_INTERVAL_MS = 500;
// A request that takes longer marks the page as stale, and its response is still used.
const STALE_TIMEOUT_MS = 1500;

function renderSummary(state) {
  const nodes = state.sites.flatMap((site) => site.nodes);
  const readings = summarizeReadings(selectRecentIntervals(state));
  const formatShare = (items, predicate) => `${items.filter(predicate).length} / ${items.length}`;
  const figures = Object.entries({
    "Sites with a leader": formatShare(state.sites, (site) => site.leader !== undefined),
    "Nodes answering": formatShare(nodes, (node) => node.role !== "unreachable"),
    "Readings/s": formatNumber(readings.rate),
    "Ignored or rejected/s": formatNumber(readings.discardRate),
    "Updated (UTC)": state.updated_at_ms ? formatTimestamp(state.updated_at_ms).slice(11, 19) : "–",
  }).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
  );
  replaceContent("summary", ...figures);
}

function renderState(state) {
  replaceContent("cluster", state.cluster);
  renderHealth(state);
  renderSummary(state);
  renderSites(state);
  renderClasses(state);
  const getValue = (interval) => summarizeReadings([interval]).ageMs;
  drawChart("age-chart", state, [{ color: "var(--accent)", getValue }], makeLogarithmicAxis);
  renderLookupStatus(state);
}

function renderDisconnection() {
  renderHealthBadge("unavailable", "no connection to the dashboard");
  document.body.classList.add("disconnected");
}

async function refreshState() {
  const staleTimer = setTimeout(renderDisconnection, STALE_TIMEOUT_MS);
  try {
    renderState(await fetchJson("api/state"));
    document.body.classList.remove("disconnected");
  } catch (error) {
    console.error(error);
    renderDisconnection();
  }
  clearTimeout(staleTimer);
}

runPeriodically(refreshState, STATE_INTERVAL_MS);
startLookup();
