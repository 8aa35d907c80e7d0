// The header's state and the warnings, from the nodes' health and the recent outcomes.
import { createElement, formatNumber, formatPercent, replaceContent } from "./dom.js";
import { describeRefusals, summarizeRecentClasses } from "./statistics.js";

export const WARNING_PERCENT = 99;
const FAILING_PERCENT = 90;
// Criticality 0 includes interactive SQL, whose other errors say nothing about the cluster.
const CAPACITY_REASONS = ["overload", "deadline_missed", "site_unreachable"];
const STATES_BY_SEVERITY = ["unavailable", "failing", "degraded", "shedding", "healthy"];

function listClassProblems(state) {
  const classes = summarizeRecentClasses(state).filter(
    ({ label, reasons, onTimePercent }) =>
      Number.isFinite(onTimePercent) &&
      (label !== "0" || CAPACITY_REASONS.some((reason) => reasons.has(reason))),
  );
  return classes.flatMap(({ label, onTimePercent, missCount }, index) => {
    if (onTimePercent >= (index === 0 ? 100 : WARNING_PERCENT)) {
      return [];
    }
    const isFailing = index === 0 && label !== "0" && onTimePercent < FAILING_PERCENT;
    return {
      health: isFailing ? "failing" : "degraded",
      text:
        `criticality ${label} is ${formatPercent(onTimePercent)} on time, ` +
        `with ${formatNumber(missCount)} missed in the last 10 s`,
    };
  });
}

function listSheddingProblems({ sites }) {
  const levels = sites.map((site) => site.admission_level).filter(Boolean);
  const text =
    `shedding at ${levels.length} of ${sites.length} sites, ` +
    `below criticality ${Math.max(...levels)}`;
  return levels.length > 0 ? [{ health: "shedding", text }] : [];
}

function listRefusalProblems(state) {
  const refusals = state.sites.map((_, index) => describeRefusals(state, index));
  const first = refusals.findIndex(Boolean);
  const text =
    `overload at ${refusals.filter(Boolean).length} of ${refusals.length} sites: ` +
    `site ${first} ${refusals[first]}`;
  return first >= 0 ? [{ health: "shedding", text }] : [];
}

export function renderHealthBadge(health, text) {
  const element = document.getElementById("health");
  element.dataset.state = health;
  // A screen reader announces every assignment.
  if (element.textContent !== text) {
    element.textContent = text;
    document.title = `FirmDB: ${text}`;
  }
}

export function renderHealth(state) {
  const problems = [listClassProblems, listSheddingProblems, listRefusalProblems].flatMap((list) =>
    list(state),
  );
  const states = [state, ...problems].map(({ health }) => health);
  const health = STATES_BY_SEVERITY.find((candidate) => states.includes(candidate));
  renderHealthBadge(health, health);
  const warnings = [...problems.map(({ text }) => text), ...state.warnings];
  const items = [
    ...warnings.map((warning) => createElement("li", "warning", warning)),
    ...state.operations.map((operation) => createElement("li", "", `in progress: ${operation}`)),
  ];
  replaceContent("warnings", ...(items.length ? items : [createElement("li", "muted", "none")]));
}
