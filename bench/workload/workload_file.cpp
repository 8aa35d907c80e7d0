#include "bench/workload/workload_file.h"
#include "replication/configuration.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/actor.h"
#include "bench/workload/fields.h"
#include "bench/workload/toml_override.h"
#include "config/cluster_config.h"
#include "program/execution_limits.h"

namespace firmdb::bench {
namespace {

constexpr std::size_t kMaxSensorGroupCount = 16;
constexpr std::size_t kMaxPhaseCount = 10'000;
constexpr std::uint32_t kMaxRowCount = 10'000'000;
constexpr std::uint32_t kMaxPayloadBytes = 16'384;
constexpr std::uint32_t kMaxCheckReadingCount = 64;
/// Each key of an action is a column of its plan and a parameter of its procedure.
constexpr std::uint32_t kMaxKeysPerAction = 40;
constexpr std::uint32_t kMaxFanout = 256;
constexpr std::uint32_t kMaxCascadeDepth = 16;
constexpr std::uint32_t kMaxOperand = 1'000'000'000;
constexpr std::int64_t kMaxBalance = 1'000'000'000'000'000;

void read_cluster(TomlTable& table, Workload& workload) {
  ClusterSpec& cluster = workload.cluster;
  cluster.site_count = table.get_value("sites").get_integer<SiteId>(1, kMaxSiteCount);
  const TomlValue replicas = table.get_value("replicas");
  cluster.replica_count = replicas.get_integer<std::uint8_t>(1, replication::kMaxVoterCount);
  if (cluster.replica_count % 2 == 0) {
    replicas.throw_error("must be 1, 3 or 5");
  }
  const TomlValue placement = table.get_value("placement");
  cluster.spans_sites = placement.get_enumerator<bool>({"same_site", "nearest_sites"});
  if (cluster.spans_sites && cluster.site_count < cluster.replica_count) {
    placement.throw_error("\"nearest_sites\" needs at least as many sites as replicas");
  }
  const TomlValue weights = table.get_value("site_weights");
  if (weights.get_array().empty()) {
    cluster.site_weights.assign(cluster.site_count, 1);
  } else {
    for (const TomlValue& weight : weights.get_array(cluster.site_count)) {
      cluster.site_weights.push_back(weight.get_number(1 / kMaxWeight, kMaxWeight));
    }
  }
  cluster.max_server_cores = read_count(table, "max_server_cores", 1, 1'000'000);
  cluster.fsync_time = read_time(table, "fsync_ms");
  cluster.clock_skew = read_time(table, "clock_skew_ms");
  if (const std::optional<TomlValue> shards = table.find_value("shards")) {
    const std::string text = shards->get_string();
    try {
      cluster.shard_counts = config::parse_shard_counts(text, cluster.site_count);
    } catch (const config::ConfigError& error) {
      shards->throw_error(fmt::format("is invalid: {}", error.what()));
    }
  }
}

void read_network(TomlTable& table, Workload& workload) {
  workload.network = config::read_network_config(table, workload.cluster.site_count);
}

void read_sensor_group(TomlTable& table, Workload& workload) {
  workload.sensors.push_back(
      {.name = table.get_value("name").get_string(),
       .count = read_count(table, "count", 0, kMaxRowCount),
       .rate_hz = table.get_value("rate_hz").get_number(0.001, 100'000),
       .ttl = read_time(table, "ttl_ms", 1),
       .is_aligned = table.get_value("phase").get_enumerator<bool>({"random", "aligned"}),
       .ingest_delay = read_time_range(table, "ingest_delay_ms"),
       .fires = table.get_value("fires").get_boolean()});
}

void read_feed(TomlTable& table, Workload& workload) {
  workload.feed = {.payload_bytes = read_count(table, "payload_bytes", 0, kMaxPayloadBytes),
                   .drop_ratio = read_ratio(table, "drop_ratio"),
                   .duplicate_ratio = read_ratio(table, "duplicate_ratio"),
                   .reorder_ratio = read_ratio(table, "reorder_ratio"),
                   .reorder_delay = read_time(table, "reorder_delay_ms")};
}

void read_keys(TomlTable& table, Workload& workload) {
  workload.keys = {
      .per_site = read_count(table, "per_site", 1, kMaxRowCount),
      .zipf = table.get_value("zipf").get_number(0, 10),
      .limit = table.get_value("limit").get_integer<std::int64_t>(0, kMaxBalance),
      .initial_balance =
          table.get_value("initial_balance").get_integer<std::int64_t>(-kMaxBalance, kMaxBalance)};
  if (const std::optional<TomlValue> sharded = table.find_value("sharded")) {
    workload.keys.is_sharded = sharded->get_boolean();
    if (workload.keys.is_sharded && workload.cluster.shard_counts.empty()) {
      sharded->throw_error("needs cluster.shards, which --shards sets");
    }
  }
}

Range<std::uint32_t> read_site_range(TomlTable& table, const Workload& workload) {
  return read_count_range(table, "sites", 1, workload.actions.neighbors + 1);
}

Range<std::uint32_t> read_key_range(TomlTable& table, const Workload& workload,
                                    Range<std::uint32_t> sites, std::uint32_t max_key_count) {
  return read_count_range(table, "keys_per_site", 1,
                          std::min(workload.keys.per_site, max_key_count / sites.max));
}

void read_actions(TomlTable& table, Workload& workload) {
  ActionSpec& actions = workload.actions;
  actions.neighbors =
      std::min(read_count(table, "neighbors", 0, kMaxSiteCount), workload.cluster.site_count - 1U);
  actions.sites = read_site_range(table, workload);
  actions.keys_per_site = read_key_range(table, workload, actions.sites, kMaxKeysPerAction);
  actions.value_bytes = read_count(table, "value_bytes", 0, kMaxPayloadBytes);
  actions.amount = read_count_range(table, "amount", 0, kMaxOperand);
  const TomlValue weights = table.get_value("weights");
  weights.read_table([&](TomlTable& kinds) {
    for (std::size_t kind = 0; kind < kActionKindNames.size(); ++kind) {
      const std::optional<TomlValue> weight = kinds.find_value(kActionKindNames[kind]);
      actions.weights[kind] = weight ? weight->get_number(0, kMaxWeight) : 0;
    }
  });
  if (absl::c_accumulate(actions.weights, 0.0) == 0) {
    weights.throw_error("must have a positive weight");
  }
}

void read_checks(TomlTable& table, Workload& workload) {
  workload.checks = {.rate_per_s = table.get_value("rate_per_s").get_number(0, kMaxRatePerS),
                     .deadline = read_time(table, "deadline_ms", 0.001),
                     .sites = read_site_range(table, workload),
                     .readings = read_count_range(table, "readings", 1, kMaxCheckReadingCount),
                     .zipf = table.get_value("zipf").get_number(0, 10),
                     .max_retries = read_count(table, "max_retries", 0, 1000),
                     .retry_delay = read_time(table, "retry_delay_ms")};
}

void read_class(TomlTable& table, Workload& workload) {
  const std::uint32_t max_value =
      workload.classes.empty() ? kMaxOperand : workload.classes.back().min_value - 1;
  const TomlValue deadline = table.get_value("deadline_ms");
  std::vector<Duration> points;
  for (const TomlValue& point : deadline.get_array(3)) {
    points.push_back(point.get_milliseconds(0.001, kMaxTimeoutMs));
  }
  if (!absl::c_is_sorted(points)) {
    deadline.throw_error("must be [min, mode, max] with min <= mode <= max");
  }
  workload.classes.push_back({table.get_value("name").get_string(),
                              read_count(table, "min_value", kNormalValues.max + 1, max_value),
                              points[0], points[1], points[2]});
}

void read_triggers(TomlTable& table, Workload& workload) {
  workload.triggers = {.fanout = read_count_range(table, "fanout", 1, kMaxFanout),
                       .hold = read_time_range(table, "hold_ms", 0.001),
                       .parent_abort_ratio = read_ratio(table, "parent_abort_ratio")};
}

void read_cascade(TomlTable& table, Workload& workload) {
  workload.cascade = {.probability = read_ratio(table, "probability"),
                      .fanout = read_count_range(table, "fanout", 0, kMaxFanout),
                      .max_depth = read_count(table, "max_depth", 0, kMaxCascadeDepth),
                      .deadline_extension = read_time(table, "deadline_extension_ms"),
                      .escalate_ratio = read_ratio(table, "escalate_ratio")};
}

void read_background(TomlTable& table, Workload& workload) {
  BackgroundSpec& background = workload.background;
  background.rate_per_s = table.get_value("rate_per_s").get_number(0, kMaxRatePerS);
  background.sites = read_site_range(table, workload);
  background.keys_per_site =
      read_key_range(table, workload, background.sites, program::kMaxInlineWrittenRows);
  background.hot_key_ratio = read_ratio(table, "hot_key_ratio");
  background.hot_keys =
      read_count(table, "hot_keys", background.hot_key_ratio > 0 ? 1 : 0, workload.keys.per_site);
  background.think_time = read_time_range(table, "think_ms");
  background.deadline = read_time(table, "deadline_ms", 0.001);
  background.abandon_ratio = read_ratio(table, "abandon_ratio");
}

void read_pass(TomlTable& table, Workload& workload) {
  PassSpec& pass = workload.pass;
  for (const TomlValue& ratio :
       table.get_value("min_on_time_ratio").get_array(workload.classes.size())) {
    pass.min_on_time_ratio.push_back(ratio.get_number(0, 1));
  }
  pass.min_top_window_ratio = read_ratio(table, "min_top_window_ratio");
  pass.max_top_p99 = table.get_value("max_top_p99_ms").get_milliseconds(0, 1e12);
  pass.min_check_ratio = read_ratio(table, "min_check_ratio");
  pass.min_fresh_ratio = read_ratio(table, "min_fresh_ratio");
  pass.min_calm_ratio = read_ratio(table, "min_calm_ratio");
  pass.max_guard_failed_ratio = read_ratio(table, "max_guard_failed_ratio");
  if (const std::optional<TomlValue> ratio = table.find_value("max_memory_growth_ratio")) {
    pass.max_memory_growth_ratio = ratio->get_number(0, 1000);
  }
}

void read_workload(TomlTable& root, Workload& workload) {
  read_count(root, "schema_version", 1, 1);
  workload.name = root.get_value("name").get_string();
  workload.description = root.get_value("description").get_string();
  workload.seed = root.get_value("seed").get_integer<std::uint64_t>(0, INT64_MAX);
  workload.run_count = read_count(root, "runs", 1, 10'000);
  workload.warmup = root.get_value("warmup_ms").get_milliseconds(0, kMaxRunTimeMs);
  workload.duration = root.get_value("duration_ms").get_milliseconds(1, kMaxRunTimeMs);

  const auto bind_workload = [&](void (*reader)(TomlTable&, Workload&)) {
    return [&workload, reader](TomlTable& table) { reader(table, workload); };
  };
  root.get_value("cluster").read_table(bind_workload(read_cluster));
  root.get_value("network").read_table(bind_workload(read_network));
  read_tables(root.get_value("sensors"), kMaxSensorGroupCount, bind_workload(read_sensor_group));
  root.get_value("feed").read_table(bind_workload(read_feed));
  root.get_value("keys").read_table(bind_workload(read_keys));
  root.get_value("actions").read_table(bind_workload(read_actions));
  root.get_value("checks").read_table(bind_workload(read_checks));
  read_tables(root.get_value("classes"), kMaxClassCount, bind_workload(read_class));
  root.get_value("triggers").read_table(bind_workload(read_triggers));
  root.get_value("cascade").read_table(bind_workload(read_cascade));
  root.get_value("background").read_table(bind_workload(read_background));
  read_tables(root.get_value("phases"), kMaxPhaseCount, bind_workload(read_phase));
  if (const std::optional<TomlValue> faults = root.find_value("faults")) {
    for (const TomlValue& fault : faults->get_array()) {
      fault.read_table(bind_workload(read_fault));
    }
  }
  std::ranges::sort(workload.faults, {}, [](const Fault& fault) {
    return std::tie(fault.start, fault.end, fault.kind, fault.sites);
  });
  root.get_value("pass").read_table(bind_workload(read_pass));
}

}  // namespace

Workload load_workload(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides) {
  return parse_workload(config::read_config_text(path), path.string(), overrides);
}

Workload parse_workload(std::string_view text, const std::string& source_name,
                        const std::vector<std::string>& overrides) {
  Workload workload;
  read_overridden_toml(text, source_name, overrides,
                       [&](TomlTable& root) { read_workload(root, workload); });
  return workload;
}

}  // namespace firmdb::bench
