// What every part of one node's engine shares, whether or not the node leads.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include "base/engine_options.h"
#include "replication/replica_options.h"
#include "sched/load_policy.h"
#include "site/child_predictor.h"
#include "site/child_time.h"
#include "site/metrics.h"
#include "site/neighbor_clocks.h"
#include "site/step_tracker.h"
#include "state/boot_table.h"

namespace firmdb::site {

struct RuleStatistics {
  std::uint64_t firing_count = 0;
  /// The time from the event that the rule's latest writing transaction needed.
  Duration min_deadline{};
  /// That transaction had less, and was refused.
  bool is_infeasible = false;
  ChildTime child_time;
  ChildPredictor predictor;
};

inline std::string describe_min_deadline(Duration min_deadline) {
  return fmt::format("the measured delays need a deadline of at least {} ms",
                     std::chrono::ceil<std::chrono::milliseconds>(min_deadline).count());
}

struct NodeContext {
  NodeId id;
  EngineOptions options;
  Topology topology;
  Network& network;
  /// See ReplicaOptions::get_local_failover_time(). All sites have the same [replication] table.
  Duration local_failover_time = replication::ReplicaOptions().get_local_failover_time();
  /// The time of the event being handled. `now.wall` is site time, not this machine's clock.
  Instant now;
  Metrics metrics;
  /// See Shard::get_work_count().
  std::uint64_t work_count = 0;
  /// By rule id.
  absl::btree_map<std::uint32_t, RuleStatistics> rule_statistics;
  /// The keys of `rule_statistics` whose is_infeasible is set.
  absl::btree_set<std::uint32_t> infeasible_rules;
  /// Of this shard, by this replica's log.
  ReplicaSet voters;
  /// The longest measured round trip between two of this shard's replicas.
  Duration replica_round_trip{};
  /// See replication::HealthMonitor::get_recurring_stall_time().
  Duration recurring_stall_time{};
  /// When this node last appended the first entry of a term.
  MonotonicTime elected_at;
  /// For a leader: no later catalog version that it has compiled changes a role.
  std::uint64_t role_version = 0;
  /// A leader recomputes it in each poll.
  sched::LoadPolicy policy;
  StepTracker steps;
  NeighborClocks neighbor_clocks;
  /// See ShardOptions::boot_id.
  std::string boot_id;
  /// See ShardOptions::new_cluster_version.
  ClusterVersion new_cluster_version = kFirstClusterVersion;
  /// By other replica of this site: its boot id, and how far its monotonic clock is behind this
  /// one's.
  absl::btree_map<ReplicaIndex, std::pair<std::string, Duration>> monotonic_lags;
  /// Derived from `topology`, for program::ShardMap. It is empty if no site has several shards.
  std::vector<ShardIndex> shard_counts;

  /// These count a large task as several typical ones, so that it ends the leader's poll.
  void charge_steps(std::size_t step_count) { work_count += step_count / 512; }
  void charge_writes(std::size_t write_count, std::size_t byte_count) {
    work_count += write_count + (byte_count / 16'384);
  }
  void charge_rows(std::size_t row_count, std::size_t byte_count) {
    work_count += (row_count / 64) + (byte_count / 16'384);
  }

  /// Ignores rule 0.
  void record_min_deadline(std::uint32_t rule, Duration min_deadline, bool is_infeasible) {
    if (rule != 0) {
      RuleStatistics& statistics = rule_statistics[rule];
      statistics.min_deadline = min_deadline;
      if (std::exchange(statistics.is_infeasible, is_infeasible) && !is_infeasible) {
        infeasible_rules.erase(rule);
      } else if (is_infeasible) {
        infeasible_rules.insert(rule);
      }
    }
  }

  [[nodiscard]] SiteId get_site_count() const { return topology.get_site_count(); }
  [[nodiscard]] const ShardTopology& get_own_topology() const { return topology[id.get_shard()]; }

  [[nodiscard]] MonotonicTime to_monotonic(WallTime time) const {
    return now.monotonic + (time - now.wall);
  }

  [[nodiscard]] WallTime get_steady_time() const { return steps.to_steady_time(now.wall); }
  /// For a new leader: how far site time has stepped forward since the log's last entry while no
  /// replica measured it. `clock` and `boot` are the applied ones.
  [[nodiscard]] Duration measure_unseen_step(const state::ClockRecord& clock,
                                             const state::BootTable& boot) const {
    const state::BootRecord* record = boot.find_record(boot_id);
    if (record == nullptr) {
      return neighbor_clocks.measure_unseen_step(now, clock.horizon - clock.step_offset);
    }
    // This machine's monotonic clock has run through the downtime.
    return now.wall + clock.step_offset - clock.forward_offset - steps.get_pending_forward_sum() -
           WallTime(now.monotonic.time_since_epoch() + record->clock_base);
  }
  /// Requires `id.is_from_client()`. Returns its deadline in site time.
  [[nodiscard]] WallTime get_deadline(const TransactionId& id) const {
    return steps.to_site_time(std::max(id.get_client_deadline(), WallTime()));
  }
  /// Returns how far another site's clock is ahead at most, or 0 unless `sent_at`, its stamp on a
  /// message that took up to `max_delay`, shows more than the clock error.
  [[nodiscard]] Duration measure_clock_lead(WallTime sent_at, Duration max_delay) const {
    return sent_at > now.wall + (2 * options.max_clock_error)
               ? std::min(sent_at, WallTime(Duration::max() / 8)) - now.wall + max_delay
               : Duration();
  }

  /// False for a deadline that no correct clock can have produced, or that time arithmetic would
  /// overflow on.
  [[nodiscard]] bool is_plausible_deadline(WallTime deadline) const {
    return deadline > WallTime() && deadline <= now.wall + kMaxTimeout + std::chrono::seconds(1);
  }
};

}  // namespace firmdb::site
