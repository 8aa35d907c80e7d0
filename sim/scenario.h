// Draws a topology, options, workloads and faults from a seed.
#pragma once

#include <map>
#include <string>

#include "sim/faults/fault_generator.h"
#include "sim/workloads/sensor_workload.h"
#include "sim/workloads/transaction_workload.h"

namespace firmdb::sim {

inline constexpr Duration kDefaultLoadDuration = 800ms;
/// The share of the seeds whose sites draw 1 to 4 shards.
inline constexpr double kDefaultShardedRatio = 0.25;

struct Scenario {
  ClusterOptions cluster;
  /// Time during which the workloads run and faults begin.
  Duration load_duration = kDefaultLoadDuration;
  TransactionWorkloadOptions transactions;
  /// nullopt: no readings.
  std::optional<SensorWorkloadOptions> sensors;
  int definition_count = 0;
  int burst_count = 0;
  bool has_lagging_subscriber = false;
  bool has_actuator = false;
  FaultGeneratorOptions faults;
  /// If positive, clients also submit batches of up to this many calls, which share blocks.
  int max_batch_size = 0;
  /// Adds the rules and sensors of sim/model/scheme_rules.h. Requires `sensors`.
  bool has_schemes = false;
  /// The same for sim/model/retry_rules.h.
  bool has_retries = false;
  /// Adds the table and rules of sim/model/signal_rules.h.
  std::optional<SensorWorkloadOptions> signals;
  /// Adds the table and workload of sim/workloads/meter_workload.h.
  bool has_meters = false;
  /// The same for sim/workloads/frame_workload.h.
  bool has_frames = false;
  /// Adds the rules and operations of sim/model/speculative_rules.h.
  bool has_speculative_rules = false;
  /// Adds an UpgradeOperator.
  bool has_upgrade = false;
  /// See MarkTransaction::unwritten_bucket.
  bool has_unwritten_buckets = false;
  /// Adds the operations of sim/model/shed_operations.h.
  bool has_sheds = false;
  /// The same for sim/model/live_sensor_rules.h.
  bool has_live_sensors = false;
  /// The `shard_range_size` of each table that has `id` as its shard column.
  std::map<std::string_view, std::int64_t> shard_range_sizes;
};

/// A change to the scenario that a seed draws.
enum class Variant : std::uint8_t {
  kStandard,
  /// Frequent faults in a replicated cluster, and nothing that suspends P2's time limits.
  kDenseFaults,
  /// Blocks have many slots.
  kFullBlocks,
  /// Guards near their bounds, whose attempts stay undecided while leaders change.
  kContendedGuards,
  /// Pickup delays, hysteresis, OLD, a shared hold-off and a shadow rule.
  kProtectionSchemes,
  /// Cascades across sites, and only cut links and splits.
  kPartitions,
  /// One fault among frequent transactions, many of which are proposed at their control points.
  kOneFault,
  /// The same with a second fault, about 20 ms after the first.
  kTwoFaults,
  /// Rules with several children, keys and partial failures.
  kRetries,
  /// Sensors that fail, return and are deleted, for long enough that their readings are released.
  kSensorRetirement,
  /// Queries of ranges and frames of a table's history, for long enough that it is discarded.
  kHistory,
  /// ON UPDATE rules and branches on values near their thresholds.
  kSpeculativeGuards,
  /// Shards change between 3 and 5 voters about every 100 ms, among the seed's faults.
  kMembership,
  /// Nodes change between this version and the next, and the upgrade is finalized.
  kUpgrade,
  /// Range updates of up to thousands of rows, among small writes, inserts and deletes.
  kWideSheds,
  /// Writers whose sensors change faster than a validation, among readers and failovers.
  kLiveSensors,
  /// Sites are destroyed and recovered, among the seed's faults. RecoverySimulation runs it.
  kSiteRecovery,
  /// Rules with windows, settings and delayed steps.
  kSignals,
  /// DDL races with moves of the catalog, among the seed's faults. CatalogSimulation runs it.
  kCatalogMoves,
  /// As kSiteRecovery, with participants that have only a guard or update a missing row.
  kUnwrittenSites,
};

/// Each seed enables a random subset of the operations and fault kinds, because a run with all of
/// them rarely reaches the states that a few of them lead to.
Scenario draw_scenario(std::uint64_t seed, Duration load_duration = kDefaultLoadDuration,
                       Variant variant = Variant::kStandard,
                       double sharded_ratio = kDefaultShardedRatio);

}  // namespace firmdb::sim
