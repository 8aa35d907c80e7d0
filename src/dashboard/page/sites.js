// The site cards.
import { createElement, formatNumber, replaceContent } from "./dom.js";
import { describeRefusals, summarizeReadings } from "./statistics.js";

const FEED_SILENCE_MS = 3000;

function createNode(node) {
  const label = node.is_diverged ? "diverged" : node.role;
  const element = createElement("div", "node", createElement("b", "", node.name), label);
  element.dataset.state = label;
  element.title = node.address;
  if (node.term !== undefined) {
    element.title += `, term ${node.term}, applied index ${node.applied_index}`;
    element.title += `, uses version ${node.active_version}, supports ${node.version}`;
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

function createAdmission(site, refusals) {
  if (site.leader === undefined) {
    const text = site.shard_count > 1 ? "a shard has no leader" : "no leader";
    return createElement("div", "alarm", text);
  }
  const shedding = site.admission_level > 0 && `shedding below criticality ${site.admission_level}`;
  const text = [shedding, refusals].filter(Boolean).join("; ");
  return createElement("div", text ? "warning" : "muted", text || "admitting all classes");
}

function createVersions({ nodes }) {
  const formatVersions = (reporters, field) => {
    const versions = new Set(reporters.flatMap((node) => node[field] ?? []));
    return [...versions].sort((a, b) => a - b).join(" and ");
  };
  // A replica that has just started may not have applied the activation yet.
  const leaders = nodes.filter((node) => node.role === "leader");
  const active = formatVersions(leaders.length > 0 ? leaders : nodes, "active_version");
  const supported = formatVersions(nodes, "version");
  const suffix = supported === active ? "" : `, nodes support ${supported}`;
  return createElement("div", "muted", `version ${active || "unknown"}${suffix}`);
}

function createVoters({ nodes, shard_count: shardCount }) {
  return Array.from({ length: shardCount }, (_, shard) => {
    const leader = nodes
      .filter((node) => node.shard === shard && node.role === "leader")
      .sort((a, b) => b.term - a.term)[0];
    const text = leader ? `voters ${leader.voters.join(" ")}` : "voters unknown, no leader";
    return createElement("div", "muted", shardCount > 1 ? `shard ${shard}: ${text}` : text);
  });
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
      ...createVoters(site),
      createVersions(site),
      createFreshness(site.latest_readings, state.time_ms),
      createAdmission(site, describeRefusals(state, index)),
    );
  });
  replaceContent("sites", ...cards);
}
