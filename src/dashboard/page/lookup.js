// Keeps the timeline current: it shows the selected id, or else follows the recent actions.
import { createElement, formatNumber, formatTimestamp, replaceContent } from "./dom.js";
import { fetchJson, runPeriodically } from "./polling.js";
import { summarizeRecentClasses } from "./statistics.js";
import { renderTimeline, renderTimelineMessage } from "./timeline.js";

const REFRESH_INTERVAL_MS = 1000;
const FINAL_STATUSES = ["committed", "aborted", "refused"];

const container = document.getElementById("timeline");
const idField = document.getElementById("transaction-id");
const tokenField = document.getElementById("access-token");
let selectedId = "";
// The latest response for selectedId: a timeline, an Error or null.
let result = null;
let latestState = null;

function isFinal(timeline) {
  return timeline?.transactions?.every(({ status }) => FINAL_STATUSES.includes(status));
}

// A selected timeline stays after its site stops retaining it. A focused id does not change.
function isPinned() {
  return selectedId ? isFinal(result) : container.contains(document.activeElement);
}

async function refreshTimeline() {
  if (!result || !isPinned()) {
    const id = selectedId;
    const path = `api/timeline/${encodeURIComponent(id || "recent")}`;
    // No token has other characters, and fetch() rejects some of them in a header.
    const token = tokenField.value.trim().replace(/[^!-~]/g, "?");
    const headers = { Authorization: `Bearer ${token}` };
    const response = await fetchJson(path, headers).catch((error) => error);
    if (id !== selectedId || (result && isPinned())) {
      return;
    }
    result = response;
  }
  if (result?.transactions) {
    renderTimeline(result);
  } else {
    renderTimelineMessage(result?.message ?? "No recent triggered transaction.");
  }
  renderLookupStatus(latestState);
}

function selectId(id) {
  selectedId = idField.value = id;
  result = null;
  renderTimelineMessage("Waiting for the outcome.");
  renderLookupStatus(latestState);
  refreshTimeline();
}

/** Shows the age of the timeline, and the recent misses that a sampled commit would hide. */
export function renderLookupStatus(state) {
  latestState = state;
  if (!state) {
    return;
  }
  const transaction = result?.transactions?.at(-1);
  const lines = [];
  if (transaction?.stages && !container.classList.contains("paused")) {
    const timeMs = transaction.decided_at_ms;
    const age = formatNumber(Math.max(0, state.wall_time_ms - timeMs) / 1000, 0, " s ago");
    lines.push(createElement("div", "", `Decided ${formatTimestamp(timeMs)} UTC, ${age}`));
  }
  const missed = summarizeRecentClasses(state).find(({ missCount }) => missCount > 0);
  if (!selectedId && missed && Number(missed.label) >= (transaction?.criticality ?? 1)) {
    const count = formatNumber(missed.missCount);
    const text = `${count} missed at criticality ${missed.label} in the last 10 s`;
    lines.push(createElement("div", "warning", text));
  }
  replaceContent("lookup-status", ...lines);
}

export function startLookup() {
  tokenField.value = sessionStorage.getItem("accessToken") ?? "";
  tokenField.addEventListener("input", () => {
    sessionStorage.setItem("accessToken", tokenField.value);
  });
  document.getElementById("lookup").addEventListener("submit", (event) => {
    event.preventDefault();
    selectId(idField.value.trim());
  });
  container.addEventListener("click", ({ target }) => {
    if (target.matches("button")) {
      selectId(target.textContent);
    }
  });
  runPeriodically(refreshTimeline, REFRESH_INTERVAL_MS);
}
