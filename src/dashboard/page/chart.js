// Line charts over the history.
import { formatNumber } from "./dom.js";

const MARGIN = { left: 50, right: 16, top: 8, bottom: 22 };
const TICK_COUNT = 4;
const TIME_SPAN_STEP_MS = 20_000;

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

// An axis has ticks, and maps a value to a fraction of the chart's height.
export function makePercentAxis(values) {
  const minimum = Math.min(...values);
  const range = [4, 20, 40].find((candidate) => 100 - candidate <= minimum) ?? 100;
  return {
    ticks: Array.from({ length: TICK_COUNT + 1 }, (_, index) => 100 - (index * range) / TICK_COUNT),
    toFraction: (value) => 1 - (100 - value) / range,
  };
}

/** Values below 1 are drawn at 1. */
export function makeLogarithmicAxis(values) {
  const decadeCount = Math.ceil(Math.log10(Math.max(100, ...values)));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, exponent) => 10 ** exponent),
    toFraction: (value) => Math.log10(Math.max(1, value)) / decadeCount,
  };
}

/** Each series has a color and getValue(interval). NaN leaves a gap in its line. */
export function drawChart(id, state, series, makeAxis) {
  const svg = document.getElementById(id);
  const right = svg.clientWidth - MARGIN.right;
  const bottom = svg.clientHeight - MARGIN.bottom;
  const values = series.map(({ getValue }) => state.history.map(getValue));
  const axis = makeAxis(values.flat().filter(Number.isFinite));
  const ages = state.history.map((interval) => state.time_ms - interval.time_ms);
  const spanMs = TIME_SPAN_STEP_MS * Math.max(1, Math.ceil(ages[0] / TIME_SPAN_STEP_MS));
  const toX = (ageMs) => right - (ageMs / spanMs) * (right - MARGIN.left);
  const toY = (value) => bottom - axis.toFraction(value) * (bottom - MARGIN.top);
  const addLabel = (x, y, anchor, text) =>
    svg.append(createSvgElement("text", { x, y, "text-anchor": anchor }, text));

  svg.replaceChildren();
  for (const tick of axis.ticks) {
    const y = toY(tick);
    svg.append(createSvgElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }));
    addLabel(MARGIN.left - 6, y + 4, "end", formatNumber(tick));
  }
  for (let ageMs = 0; ageMs <= spanMs; ageMs += spanMs / TICK_COUNT) {
    addLabel(toX(ageMs), bottom + 17, "middle", ageMs > 0 ? `−${ageMs / 1000} s` : "now");
  }
  values.forEach((line, seriesIndex) => {
    // "h0" draws a point that has no neighbor as a dot.
    const commands = line.map((value, index) =>
      Number.isFinite(value)
        ? `${Number.isFinite(line[index - 1]) ? "L" : "M"}${toX(ages[index])},${toY(value)}h0`
        : "",
    );
    const stroke = series[seriesIndex].color;
    svg.append(createSvgElement("path", { d: commands.join(""), stroke }));
  });
}
