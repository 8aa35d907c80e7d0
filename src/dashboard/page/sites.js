// The site cards.
import { createElement, formatNumber, replaceContent } from "./dom.js";
import { summarizeReadings } from "./statistics.js";

const FEED_SILENCE_MS = 3000;

function createNode(node) {
  const label = node.is_diverged ? "diverged" : node.role;
  const element = createElement("div", "node", createElement("b", "", node.name), label);
  element.dataset.state = label;
  element.title = node.address;
  if (node.term !== undefined) {
    element.title += `, term ${node.term}, applied index ${node.applied_index}`;
    element.title += `, version ${node.version}`;
  }
  return element;
}

function createFreshness(interval, timeMs) {
  if (!interval) {
    return createElement("div", "muted", "no readings yet");
  }
  const silenceMs = timeMs - interval.time_ms;
  if (silenceMs > FEED_SILENCE_MS) {
    return createElement("div", "warning", `no reading for ${formatNumber(silenceMs / 1000)} s`);
  }
  const { rate, ageMs } = summarizeReadings([interval]);
  const text = `${formatNumber(rate)} readings/s, ${formatNumber(ageMs, 1)} ms old`;
  return createElement("div", "", text);
}

function createAdmission(site) {
  if (site.leader === undefined) {
    const text = site.shard_count > 1 ? "a shard has no leader" : "no leader";
    return createElement("div", "alarm", text);
  }
  return site.admission_level > 0
    ? createElement("div", "warning", `shedding below criticality ${site.admission_level}`)
    : createElement("div", "muted", "admitting all classes");
}

function createMembers({ nodes }) {
  const versions = new Set(nodes.flatMap((node) => node.version ?? []));
  const voters = nodes.filter((node) => node.role === "leader").map((node) => node.voters.join(" "));
  const text = `version ${[...versions].sort((a, b) => a - b).join(" and ") || "unknown"}`;
  const suffix = voters.length > 0 ? `, voters ${[...new Set(voters)].join(" / ")}` : "";
  return createElement("div", "muted", text + suffix);
}

function createShards(site) {
  return Array.from({ length: site.shard_count }, (_, shard) => {
    const nodes = site.nodes.filter((node) => node.shard === shard);
    return createElement("div", "nodes", ...nodes.map(createNode));
  });
}

export function renderSites(state) {
  const cards = state.sites.map((site, index) => {
    const leader = site.nodes[site.leader];
    const term = leader ? `term ${leader.term}` : "";
    const summary = site.shard_count > 1 ? `${site.shard_count} shards` : term;
    return createElement(
      "div",
      "site",
      createElement("h3", "", `Site ${index}`, createElement("small", "", summary)),
      ...createShards(site),
      createMembers(site),
      createFreshness(site.latest_readings, state.time_ms),
      createAdmission(site),
    );
  });
  replaceContent("sites", ...cards);
}
