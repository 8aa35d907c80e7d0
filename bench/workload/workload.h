// A workload file. docs/workload-format.md defines each field; names here drop the unit suffix
// where the type carries it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/actor.h"
#include "bench/workload/random.h"
#include "config/network_config.h"
#include "firmdb/types.h"

namespace firmdb::bench {

/// The workload is invalid or unsupported, so it is not run.
class WorkloadError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline constexpr Range<std::uint32_t> kNormalValues{300, 900};
inline constexpr std::uint32_t kQuantileScale = 10'000;
/// Criticality 0 and 1 belong to background work and read-only checks.
inline constexpr std::size_t kMaxClassCount = kMaxCriticality - 1;

struct ClusterSpec {
  SiteId site_count = 0;
  std::uint8_t replica_count = 0;
  /// `placement` is nearest_sites.
  bool spans_sites = false;
  /// One for each site, also if the file's list is empty.
  std::vector<double> site_weights;
  std::uint32_t max_server_cores = 0;
  Duration fsync_time{};
  Duration clock_skew{};
  /// By site; empty if `shards` is not given.
  std::vector<ShardIndex> shard_counts;

  [[nodiscard]] ShardIndex get_shard_count(SiteId site) const {
    return shard_counts.empty() ? 1 : shard_counts[site];
  }
  /// The node at `index` among those of `site`, which are ordered by shard and then by replica.
  [[nodiscard]] NodeId get_node(SiteId site, std::size_t index) const {
    return {site, static_cast<ReplicaIndex>(index % replica_count),
            static_cast<ShardIndex>(index / replica_count)};
  }
  [[nodiscard]] std::size_t get_node_count(SiteId site) const {
    return std::size_t{get_shard_count(site)} * replica_count;
  }
};

struct SensorGroup {
  std::string name;
  std::uint32_t count = 0;
  double rate_hz = 0;
  Duration ttl{};
  bool is_aligned = false;
  Range<Duration> ingest_delay;
  bool fires = false;
};

struct FeedSpec {
  std::uint32_t payload_bytes = 0;
  double drop_ratio = 0;
  double duplicate_ratio = 0;
  double reorder_ratio = 0;
  Duration reorder_delay{};
};

struct CheckSpec {
  double rate_per_s = 0;
  Duration deadline{};
  Range<std::uint32_t> sites;
  Range<std::uint32_t> readings;
  double zipf = 0;
  std::uint32_t max_retries = 0;
  Duration retry_delay{};
};

struct ClassSpec {
  std::string name;
  std::uint32_t min_value = 0;
  Duration min_deadline{};
  Duration mode_deadline{};
  Duration max_deadline{};

  /// The triangular distribution's value at `quantile / kQuantileScale`.
  [[nodiscard]] Duration get_deadline(std::uint32_t quantile) const;
};

struct TriggerSpec {
  Range<std::uint32_t> fanout;
  Range<Duration> hold;
  double parent_abort_ratio = 0;
};

enum class ActionKind : std::uint8_t { kBlindSet, kGuardedUpdate, kTransfer };
inline constexpr std::array<std::string_view, 3> kActionKindNames{"blind_set", "guarded_update",
                                                                  "transfer"};

struct ActionSpec {
  Range<std::uint32_t> sites;
  std::uint32_t neighbors = 0;
  Range<std::uint32_t> keys_per_site;
  std::uint32_t value_bytes = 0;
  Range<std::uint32_t> amount;
  /// Indexed by ActionKind.
  std::array<double, kActionKindNames.size()> weights{};
  /// Only apply_variant() sets these.
  bool reads_plan = false;
  /// A guarded update selects `used`, and adds twice its amount at or above the threshold.
  bool selects_used = false;
};

struct KeySpec {
  std::uint32_t per_site = 0;
  double zipf = 0;
  std::int64_t limit = 0;
  std::int64_t initial_balance = 0;
  bool is_sharded = false;
  /// Only apply_variant() sets these.
  bool is_text = false;
  bool has_update_rule = false;
  bool has_threshold_rule = false;
  /// See bench/record/sheds.h.
  bool has_sheds = false;

  /// The value of `used` at which the threshold rule fires, or a guarded update changes branch.
  [[nodiscard]] std::int64_t get_threshold() const { return limit / 2; }
};

struct CascadeSpec {
  double probability = 0;
  Range<std::uint32_t> fanout;
  std::uint32_t max_depth = 0;
  Duration deadline_extension{};
  double escalate_ratio = 0;
};

struct BackgroundSpec {
  double rate_per_s = 0;
  Range<std::uint32_t> sites;
  Range<std::uint32_t> keys_per_site;
  std::uint32_t hot_keys = 0;
  double hot_key_ratio = 0;
  Range<Duration> think_time;
  Duration deadline{};
  double abandon_ratio = 0;
};

struct Phase {
  Duration start{};
  /// The next phase's start, or the workload's duration.
  Duration end{};
  double start_rate_per_s = 0;
  double end_rate_per_s = 0;
  Duration batch_interval{};
  std::vector<double> class_weights;
  std::vector<SiteId> hot_sites;
  double hot_ratio = 0;
  double check_rate_multiplier = 1;
  bool is_calm = false;
};

enum class FaultKind : std::uint8_t {
  kPause,
  kKill,
  kPowerLoss,
  kPartition,
  kDegradeLink,
  kFeedStall,
  kClockStep,
  kSlowDisk,
  kSlowCpu,
  kStalls,
  kDestroy,
};
inline constexpr std::array<std::string_view, 11> kFaultKindNames{
    "pause",      "kill",      "power_loss", "partition", "degrade_link", "feed_stall",
    "clock_step", "slow_disk", "slow_cpu",   "stalls",    "destroy"};

enum class FaultTarget : std::uint8_t { kLeader, kCoordinator, kFollower, kAll };

struct Fault {
  FaultKind kind = FaultKind::kPause;
  Duration start{};
  Duration end{};
  std::vector<SiteId> sites;
  /// kAll for the kinds that have no target.
  FaultTarget target = FaultTarget::kAll;
  /// partition and degrade_link. An empty list in the file becomes all other sites.
  std::vector<SiteId> peers;
  bool is_one_way = false;
  Duration extra_round_trip{};
  /// nullopt keeps the value of [network].
  std::optional<double> loss_ratio;
  std::optional<double> bandwidth_mbps;
  double replay_multiplier = 0;
  Duration clock_offset{};
  Duration fsync_time{};
  /// For stalls, the mean of an exponential distribution.
  Duration run_time{};
  Duration stop_time{};
  Range<Duration> stall_time;
  /// destroy: when the backup starts.
  Duration backup_at{};

  [[nodiscard]] bool has_site(SiteId site) const;
  /// Whether `from` is in `sites` and `to` is another site in `peers`.
  [[nodiscard]] bool has_directed_link(SiteId from, SiteId to) const;
  /// The same in either direction.
  [[nodiscard]] bool has_link(SiteId first, SiteId second) const;
};

struct PassSpec {
  /// One for each class.
  std::vector<double> min_on_time_ratio;
  double min_top_window_ratio = 0;
  Duration max_top_p99{};
  double min_check_ratio = 0;
  double min_fresh_ratio = 0;
  double min_calm_ratio = 0;
  double max_guard_failed_ratio = 0;
  std::optional<double> max_memory_growth_ratio;
};

struct Workload {
  std::string name;
  std::string description;
  std::uint64_t seed = 0;
  std::uint32_t run_count = 0;
  Duration warmup{};
  Duration duration{};
  ClusterSpec cluster;
  NetworkModel network;
  std::vector<SensorGroup> sensors;
  FeedSpec feed;
  CheckSpec checks;
  /// Most critical first.
  std::vector<ClassSpec> classes;
  TriggerSpec triggers;
  ActionSpec actions;
  KeySpec keys;
  CascadeSpec cascade;
  BackgroundSpec background;
  /// Not empty; in time order, from 0.
  std::vector<Phase> phases;
  /// In order of start time.
  std::vector<Fault> faults;
  PassSpec pass;

  /// Warm-up belongs to phase 0 and any time after the end to the last phase.
  [[nodiscard]] std::size_t get_phase_index(Duration time) const;
  [[nodiscard]] Duration get_round_trip(SiteId first, SiteId second) const;
};

/// Multiplies the action rates of the phases that are not calm.
void scale_storm(Workload& workload, double factor);

}  // namespace firmdb::bench
