#include "sim/scenario.h"

#include "sim/model/live_sensor_rules.h"
#include "sim/model/signal_rules.h"
#include "sim/model/speculative_rules.h"
#include "sim/workloads/frame_workload.h"
#include "sim/workloads/meter_workload.h"

namespace firmdb::sim {
namespace {

LinkOptions draw_links(Random& random) {
  return {.column_count = random.draw_choice({2, 3, 7}),
          .base_round_trip = random.draw_duration(1ms, 8ms),
          .step_round_trip = random.draw_duration({}, 3ms),
          .local_round_trip = random.draw_duration(100us, 500us),
          .mean_jitter = random.draw_choice<Duration>({0us, 50us, 300us}),
          .loss_ratio = random.draw_choice({0.0, 0.0, 0.0, 0.002, 0.03}),
          .duplicate_ratio = random.draw_choice({0.0, 0.0, 0.01, 0.1}),
          .reorder_ratio = random.draw_choice({0.0, 0.0, 0.0, 0.02, 0.2})};
}

replication::ReplicaOptions draw_replica_options(Random& random) {
  replication::ReplicaOptions options;
  if (random.draw_boolean(0.7)) {
    options.checkpoint_log_bytes = random.draw_integer(500, 20'000);
    options.checkpoint_size_multiple = 0;
    options.checkpoint_chunk_interval = random.draw_choice<Duration>({1ms, 5ms});
  }
  if (random.draw_boolean(0.3)) {
    options.max_cached_log_bytes = random.draw_integer(1, 10'000);
    options.max_append_bytes = random.draw_integer(100, 5'000);
    options.max_apply_bytes = random.draw_integer(100, 5'000);
  }
  return options;
}

ClusterOptions draw_cluster(Random& random) {
  ClusterOptions options;
  options.seed = random.draw_bits();
  options.site_count = random.draw_choice<SiteId>({1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 6, 7});
  options.replica_count = random.draw_choice<ReplicaIndex>({1, 1, 3, 3, 3, 3, 3, 5});
  if (options.site_count >= options.replica_count && random.draw_boolean(0.25)) {
    options.placement = Placement::kNearestSites;
  }
  options.neighbor_count = random.draw_integer(2, 4);
  options.links = draw_links(random);
  options.sync_delay = random.draw_duration(100us, 2ms);
  options.max_clock_offset = random.draw_choice<Duration>({0ms, 1ms, 2ms});
  options.engine.use_intents = random.draw_boolean(0.8);
  if (random.draw_boolean(0.2)) {
    options.engine.outcome_retention_bytes = random.draw_integer(4'000, 40'000);
    options.engine.change_retention_bytes = random.draw_integer(4'000, 40'000);
    // A site writes only a few kilobytes of changes while its actuator is down.
    options.engine.change_retention_bytes /= options.seed % 2 == 0 ? 1 : 16;
    if (options.seed % 3 == 0) {
      options.engine.cursor_retention_bytes = 100 + (options.seed % 2'000);
    }
  }
  if (options.seed % 2 == 0) {
    options.engine.event_log_criticality = options.seed / 2 % (kMaxCriticality + 1);
  }
  if (options.seed % 3 == 0) {
    // The clients behave as they do among thousands of others.
    options.hello_interval_per_client = protocol::kMaxHelloInterval;
  }
  options.replication = draw_replica_options(random);
  return options;
}

/// A non-empty random subset of `elements`.
template <typename T>
std::vector<T> draw_subset(Random& random, const std::vector<T>& elements) {
  const double share = random.draw_choice({0.1, 0.3, 0.6, 1.0});
  std::vector<T> subset{random.draw_element(elements)};
  std::ranges::copy_if(elements, std::back_inserter(subset),
                       [&](const T&) { return random.draw_boolean(share); });
  return subset;
}

TransactionWorkloadOptions draw_transactions(Random& random) {
  std::vector<const Operation*> operations;
  for (const Operation& operation : list_operations()) {
    operations.push_back(&operation);
  }
  return {.operations = draw_subset(random, operations),
          .keys_per_site = random.draw_choice({3, 3, 5, 10}),
          .mean_interval = random.draw_duration(1500us, 8ms),
          .min_timeout = random.draw_choice<Duration>({5ms, 60ms}),
          .max_timeout = random.draw_choice<Duration>({100ms, 300ms}),
          .local_key_ratio = random.draw_choice({0.0, 0.3, 0.7}),
          .interactive_ratio = random.draw_choice({0.0, 0.1, 0.4})};
}

SensorWorkloadOptions draw_sensors(Random& random) {
  return {.mean_interval = random.draw_duration(25ms, 90ms),
          .alarm_ratio = random.draw_choice({0.05, 0.3}),
          .silence_ratio = random.draw_choice({0.0, 0.05}),
          .feed_fault_ratio = random.draw_choice({0.0, 0.1})};
}

FaultGeneratorOptions draw_faults(Random& random) {
  if (random.draw_boolean(0.05)) {
    return {};
  }
  std::vector<FaultKind> kinds;
  for (int kind = 0; kind <= static_cast<int>(FaultKind::kMaxValue); ++kind) {
    kinds.push_back(static_cast<FaultKind>(kind));
  }
  return {.kinds = draw_subset(random, kinds),
          .mean_interval = random.draw_choice<Duration>({60ms, 150ms, 300ms}),
          .max_duration = random.draw_choice<Duration>({60ms, 200ms, 400ms})};
}

void use_dense_faults(Random& random, Scenario& scenario) {
  ClusterOptions& cluster = scenario.cluster;
  while (cluster.replica_count == 1) {
    cluster = draw_cluster(random);
  }
  cluster.links.loss_ratio = 0;
  FaultGeneratorOptions& faults = scenario.faults;
  for (faults = {}; faults.kinds.empty();) {
    faults = draw_faults(random);
    std::erase_if(faults.kinds, [](FaultKind kind) {
      return kind == FaultKind::kClockStep || kind == FaultKind::kSessionReset ||
             kind > FaultKind::kSitePause;
    });
  }
  faults.mean_interval = 60ms;
}

void use_site_losses(Random& random, Scenario& scenario) {
  while (scenario.cluster.site_count == 1) {
    scenario.cluster = draw_cluster(random);
  }
  // An old disk would be of the lost incarnation.
  std::erase(scenario.faults.kinds, FaultKind::kOldDisk);
  if (random.draw_boolean(0.15)) {
    scenario.cluster.engine.ledger_retention_bytes = 0;
    scenario.transactions.mean_interval = 1ms;
  }
}

// A write can break a promise only if it votes later and commits at a lower timestamp. That needs a
// delayed vote at another site, which site pauses and degraded links cause.
void use_contended_guards(Random& random, Scenario& scenario) {
  ClusterOptions& cluster = scenario.cluster;
  while (cluster.replica_count == 1 || cluster.site_count < 3) {
    cluster = draw_cluster(random);
  }
  cluster.engine.use_intents = true;
  TransactionWorkloadOptions& transactions = scenario.transactions;
  transactions.operations = draw_subset<const Operation*>(
      random, {&get_operation("move_usage"), &get_operation("transfer_balance"),
               &get_operation("tag_if_funded")});
  transactions.keys_per_site = 3;
  transactions.interactive_ratio = 0;
  scenario.sensors.reset();
  scenario.max_batch_size = 8;
  scenario.faults = {.kinds = {FaultKind::kLeadershipTransfer, FaultKind::kKill,
                               FaultKind::kSitePause, FaultKind::kDegradedLink},
                     .mean_interval = 30ms,
                     .max_duration = 100ms};
}

void use_speculative_guards(Random& random, Scenario& scenario) {
  if (random.draw_boolean(0.5)) {
    use_contended_guards(random, scenario);
  }
  scenario.cluster.engine.use_intents = true;
  scenario.has_speculative_rules = true;
  std::vector<const Operation*> operations;
  for (const std::string_view name :
       {"level_balances", "wrap_usage", "branch_on_item", "insert_item", "delete_item",
        "move_usage", "tag_if_funded", "derive_tag", "sum_accounts"}) {
    operations.push_back(&get_operation(name));
  }
  scenario.transactions.operations = draw_subset(random, operations);
  scenario.transactions.operations.push_back(&get_operation("shift_balance"));
}

void use_wide_sheds(Random& random, Scenario& scenario) {
  if (random.draw_boolean(0.5)) {
    use_contended_guards(random, scenario);
    scenario.faults.mean_interval = 100ms;
    scenario.max_batch_size = 0;
  }
  EngineOptions& engine = scenario.cluster.engine;
  engine.use_intents = true;
  // The replay needs every change.
  engine.outcome_retention_bytes = EngineOptions{}.outcome_retention_bytes;
  engine.change_retention_bytes = EngineOptions{}.change_retention_bytes;
  scenario.has_actuator = false;
  scenario.burst_count = 0;
  scenario.has_sheds = true;
  std::vector<const Operation*> others;
  for (const std::string_view name : {"shed_and_report", "shift_usage", "set_stage", "put_spare",
                                      "delete_spares", "move_usage", "move_load", "derive_tag"}) {
    others.push_back(&get_operation(name));
  }
  TransactionWorkloadOptions& transactions = scenario.transactions;
  transactions.keys_per_site = random.draw_choice({3, 3, 3, 10, 10, 10, 300, 1100});
  transactions.min_timeout = 60ms;
  transactions.max_timeout = 300ms;
  transactions.operations = draw_subset(random, others);
  transactions.operations.push_back(&get_operation("shed_accounts"));
  const std::size_t small_write_count =
      transactions.operations.size() * (transactions.keys_per_site > 10 ? 12 : 2);
  transactions.operations.insert(transactions.operations.end(), small_write_count,
                                 &get_operation("add_balances"));
}

void use_live_sensors(Random& random, Scenario& scenario) {
  if (random.draw_boolean(0.5)) {
    use_contended_guards(random, scenario);
    scenario.faults.mean_interval = 100ms;
  }
  scenario.has_live_sensors = true;
  scenario.max_batch_size = 0;
  scenario.sensors = draw_sensors(random);
  scenario.sensors->mean_interval = random.draw_duration(5ms, 25ms);
  scenario.sensors->alarm_ratio = 0.005;
  scenario.sensors->silence_ratio /= 10;
  std::vector<const Operation*> other_operations;
  for (const std::string_view name :
       {"set_tags", "move_usage", "tag_if_funded", "tag_if_stocked", "derive_tag", "limit_items",
        "read_accounts", "sum_accounts", "count_items"}) {
    other_operations.push_back(&get_operation(name));
  }
  std::vector<const Operation*> live_operations;
  for (const Operation& operation : list_live_sensor_operations()) {
    live_operations.push_back(&operation);
  }
  TransactionWorkloadOptions& transactions = scenario.transactions;
  transactions.operations = draw_subset(random, other_operations);
  std::ranges::copy(draw_subset(random, live_operations),
                    std::back_inserter(transactions.operations));
  // The checker learns the versions of the samples from their readers.
  transactions.operations.push_back(&get_operation("read_sensors"));
  transactions.interactive_ratio /= 4;
}

void use_long_sensor_load(Scenario& scenario) {
  ClusterOptions& cluster = scenario.cluster;
  cluster.site_count = std::min<SiteId>(cluster.site_count, 3);
  cluster.placement = Placement::kSameSite;
  scenario.load_duration = std::max<Duration>(scenario.load_duration, 5s);
  scenario.transactions.mean_interval = 100ms;
  scenario.sensors.reset();
  scenario.burst_count = 0;
  scenario.faults.mean_interval *= 3;
}

void use_signals(Random& random, Scenario& scenario) {
  scenario.signals = {.mean_interval = random.draw_duration(5ms, 40ms),
                      .alarm_ratio = 0.05,
                      .silence_ratio = 0.01,
                      .feed_fault_ratio = 0.01};
  scenario.load_duration = std::max<Duration>(scenario.load_duration, 2s);
  scenario.transactions.mean_interval = 50ms;
  scenario.sensors = SensorWorkloadOptions{.mean_interval = 100ms};
  scenario.burst_count = 0;
  // The checks need every outcome.
  scenario.cluster.engine.outcome_retention_bytes = EngineOptions{}.outcome_retention_bytes;
}

void use_spare_nodes(ClusterOptions& cluster) {
  cluster.replica_count = 3;
  cluster.spare_count = 3;
}

void use_control_site(Random& random, Scenario& scenario) {
  ClusterOptions& cluster = scenario.cluster;
  while (cluster.site_count < 4 || cluster.replica_count != 3) {
    cluster = draw_cluster(random);
  }
  cluster.has_control_site = true;
  scenario.faults.kinds.push_back(FaultKind::kSitePartition);
  scenario.faults.kinds.push_back(FaultKind::kLinkCut);
}

void use_partitions(Random& random, Scenario& scenario) {
  ClusterOptions& cluster = scenario.cluster;
  while (cluster.site_count < 4) {
    cluster = draw_cluster(random);
  }
  cluster.links.loss_ratio = 0;
  for (const std::string_view name : {"trigger_cascade", "trigger_detached"}) {
    scenario.transactions.operations.push_back(&get_operation(name));
  }
  scenario.faults = {.kinds = {FaultKind::kLinkCut, FaultKind::kSitePartition},
                     .mean_interval = 300ms,
                     .max_duration = 400ms};
}

void use_short_deadlines(Random& random, int fault_count, Scenario& scenario) {
  ClusterOptions& cluster = scenario.cluster;
  while (cluster.site_count < 3) {
    cluster = draw_cluster(random);
  }
  cluster.links.loss_ratio = 0;
  TransactionWorkloadOptions& transactions = scenario.transactions;
  transactions.keys_per_site = 10;
  transactions.mean_interval = random.draw_duration(400us, 1500us);
  transactions.min_timeout = 10ms;
  transactions.max_timeout = cluster.placement == Placement::kSameSite ? 70ms : 140ms;
  scenario.load_duration = std::min<Duration>(scenario.load_duration, 200ms);
  scenario.burst_count = 0;
  // A clock step of a majority suspends P2's time limits, and so does a stopped cluster.
  scenario.faults = {
      .mean_interval = 20ms, .start_delay = 70ms, .max_duration = 200ms, .max_count = fault_count};
  for (int kind = 0; kind < static_cast<int>(FaultKind::kClusterClockStep); ++kind) {
    scenario.faults.kinds.push_back(kind == static_cast<int>(FaultKind::kSiteClockStep)
                                        ? FaultKind::kLinkCut
                                        : static_cast<FaultKind>(kind));
  }
}

void use_shards(Random& random, Scenario& scenario) {
  std::vector<ShardIndex>& counts = scenario.cluster.shard_counts;
  for (SiteId site = 0; site < scenario.cluster.site_count; ++site) {
    counts.push_back(random.draw_choice<ShardIndex>({1, 1, 1, 2, 3, 4}));
  }
  ShardIndex& count = counts[random.draw_integer(0, std::ssize(counts) - 1)];
  count = std::max(count, random.draw_choice<ShardIndex>({2, 3, 4}));
  for (const std::string_view table :
       {kAccountTable, kItemTable, kSensorTable, kLogTable, kMeterTable}) {
    if (random.draw_boolean(0.8)) {
      scenario.shard_range_sizes[table] = random.draw_choice({1, 1, 2});
    }
  }
  scenario.shard_range_sizes[kFrameTable] = 1;
  scenario.shard_range_sizes.insert({{kSignalTable, 1}, {kSignalSettingTable, 1}});
}

}  // namespace

Scenario draw_scenario(std::uint64_t seed, Duration load_duration, Variant variant,
                       double sharded_ratio) {
  Random random(seed);
  const auto scale = static_cast<int>(std::max<std::int64_t>(1, load_duration / 1s));
  Scenario scenario{draw_cluster(random), load_duration, draw_transactions(random)};
  if (random.draw_boolean(0.6)) {
    scenario.sensors = draw_sensors(random);
  }
  scenario.definition_count = scale * random.draw_choice({0, 0, 1, 2});
  scenario.burst_count = random.draw_boolean(0.15) ? scale : 0;
  scenario.has_lagging_subscriber = random.draw_boolean(0.3);
  scenario.has_actuator =
      scenario.cluster.engine.change_retention_bytes < EngineOptions{}.change_retention_bytes;
  scenario.faults = draw_faults(random);
  if (variant == Variant::kDenseFaults) {
    use_dense_faults(random, scenario);
  } else if (variant == Variant::kFullBlocks) {
    scenario.max_batch_size = random.draw_choice({8, 24, 80});
  } else if (variant == Variant::kContendedGuards) {
    use_contended_guards(random, scenario);
  } else if (variant == Variant::kProtectionSchemes) {
    scenario.sensors = draw_sensors(random);
    scenario.sensors->alarm_ratio = 0.3;
    scenario.has_schemes = true;
  } else if (variant == Variant::kRetries) {
    scenario.sensors = draw_sensors(random);
    scenario.sensors->alarm_ratio = 0.6;
    scenario.transactions.mean_interval = 10ms;
    // The checks need every outcome.
    scenario.cluster.engine.outcome_retention_bytes = EngineOptions{}.outcome_retention_bytes;
    scenario.cluster.engine.change_retention_bytes = EngineOptions{}.change_retention_bytes;
    scenario.has_retries = true;
  } else if (variant == Variant::kSensorRetirement) {
    use_long_sensor_load(scenario);
    scenario.has_meters = true;
  } else if (variant == Variant::kHistory) {
    use_long_sensor_load(scenario);
    scenario.has_frames = true;
  } else if (variant == Variant::kSpeculativeGuards) {
    use_speculative_guards(random, scenario);
  } else if (variant == Variant::kWideSheds) {
    use_wide_sheds(random, scenario);
  } else if (variant == Variant::kLiveSensors) {
    use_live_sensors(random, scenario);
  } else if (variant == Variant::kSignals) {
    use_signals(random, scenario);
  } else if (variant == Variant::kMembership) {
    use_spare_nodes(scenario.cluster);
  } else if (variant == Variant::kUpgrade) {
    scenario.has_upgrade = true;
    scenario.cluster.next_version_ratio = random.draw_choice({0.0, 0.7, 1.0});
  } else if (variant == Variant::kSiteRecovery || variant == Variant::kUnwrittenSites) {
    scenario.has_unwritten_buckets = variant == Variant::kUnwrittenSites;
    use_site_losses(random, scenario);
  } else if (variant == Variant::kCatalogMoves) {
    use_control_site(random, scenario);
  } else if (variant == Variant::kPartitions) {
    use_partitions(random, scenario);
  } else if (variant == Variant::kOneFault || variant == Variant::kTwoFaults) {
    use_short_deadlines(random, variant == Variant::kOneFault ? 1 : 2, scenario);
  }
  if (random.draw_boolean(sharded_ratio)) {
    use_shards(random, scenario);
  }
  return scenario;
}

}  // namespace firmdb::sim
