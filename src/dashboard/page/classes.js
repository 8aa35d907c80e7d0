// The charts and the table by criticality. The table is also the legend of the charts.
import { drawChart, makeLogarithmicAxis, makePercentAxis } from "./chart.js";
import { createElement, formatNumber, replaceContent } from "./dom.js";
import { listClasses, selectRecentIntervals, summarizeClass } from "./statistics.js";

// Indexed by criticality.
const CLASS_COLORS = [
  "#66727f", "#a1887f", "#7986cb", "#9e9d24", "#4fc3a1", "#90a4ae", "#ce93d8", "#81c784",
  "#58a6d6", "#e6a57e", "#b392f0", "#4dd0e1", "#f48fb1", "#c5e17a", "#ffe08a", "#ffffff",
];

function createClassRow(intervals, label) {
  const summary = summarizeClass(intervals, label);
  const swatch = createElement("span", "swatch");
  swatch.style.background = CLASS_COLORS[label];
  const reasons = [...summary.reasons]
    .sort((left, right) => right[1] - left[1])
    .map(([reason, count]) => `${reason}\u00a0${formatNumber(count)}`);
  // Rounding down keeps a share with any failure below 100%.
  const percent = Math.floor(10 * summary.onTimePercent) / 10;
  return createElement(
    "tr",
    "",
    createElement("td", "", swatch, label),
    createElement("td", "", formatNumber(summary.rate, 1)),
    createElement("td", percent < 99 ? "warning" : "", formatNumber(percent, 1, "%")),
    createElement("td", "", formatNumber(summary.slackMs, 0, " ms")),
    createElement("td", summary.refused > 0 ? "warning" : "muted", formatNumber(summary.refused)),
    createElement("td", summary.aborted > 0 ? "" : "muted", formatNumber(summary.aborted)),
    createElement("td", "muted", reasons.join(", ")),
  );
}

export function renderClasses(state) {
  const labels = listClasses(state.history);
  const makeSeries = (field) =>
    labels.map((label) => ({
      color: CLASS_COLORS[label],
      getValue: (interval) => summarizeClass([interval], label)[field],
    }));
  drawChart("on-time-chart", state, makeSeries("onTimePercent"), makePercentAxis);
  drawChart("slack-chart", state, makeSeries("slackMs"), makeLogarithmicAxis);
  const intervals = selectRecentIntervals(state);
  replaceContent("classes", ...labels.reverse().map((label) => createClassRow(intervals, label)));
}
