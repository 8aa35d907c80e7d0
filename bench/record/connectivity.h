// Which sites run, and which have a path to a transaction's deciders, derived from the faults.
// docs/formats/history.md defines the terms.
#pragma once

#include <optional>
#include <span>

#include "bench/record/site_record.h"

namespace firmdb::bench {

/// An outcome that an outage delayed is due this long after the repair.
inline constexpr Duration kResolutionTimeout = std::chrono::seconds(5);

/// Whether `fault` stops every process located at its sites.
bool stops_sites(const Workload& workload, const Fault& fault);
/// The workload format's allowance after the end of `fault`.
Duration get_recovery_time(const Fault& fault);
/// How long after the end of `fault` a site may still hold the locks that it could not resolve.
Duration get_release_time(const Fault& fault);

/// What determines a transaction's deciders, and when it needs them.
struct DecisionScope {
  SiteId origin = 0;
  /// From its start until its answer is due.
  Interval interval;
  bool writes_remotely = false;
};

bool has_remote_key(SiteId origin, const KeyList& keys);

/// Immutable and thread-safe. `trace` must outlive it.
class Connectivity {
 public:
  /// A fault without an entry in `fault_intervals` is in force as scheduled.
  explicit Connectivity(const Trace& trace, std::span<const Interval> fault_intervals = {});

  /// Whether `site` is wholly stopped at some time in `interval`.
  [[nodiscard]] bool is_stopped(SiteId site, Interval interval) const;
  /// Whether the origin could reach its deciders 100 ms before the transaction began.
  [[nodiscard]] bool were_deciders_reachable(const DecisionScope& scope) const;
  /// When `site` runs and has a path to a quorum of the deciders again. nullopt if that holds
  /// throughout scope.interval.
  [[nodiscard]] std::optional<Duration> find_repair_time(SiteId site,
                                                         const DecisionScope& scope) const;
  /// Whether violation 7 forbids `site` to hold the transaction's locks at `time`, if their
  /// deadline has passed.
  [[nodiscard]] bool is_release_due(SiteId site, const DecisionScope& scope, Duration time) const;
  /// Whether a request of the transaction can reach `site`, if only in one direction.
  [[nodiscard]] bool can_receive_request(SiteId site, const DecisionScope& scope) const;

 private:
  /// Indexed by two SiteIds.
  using SiteMatrix = std::vector<std::vector<bool>>;

  /// The two nearest reachable sites of an origin. The server breaks ties by its measurements, so
  /// they are `required` and any others of `tied`. Both are empty if it needs or reaches no two.
  struct WitnessCandidates {
    std::vector<SiteId> required;
    std::vector<SiteId> tied;
  };

  /// The cluster from `begin` until the next period's, while no fault starts or ends.
  struct Period {
    Duration begin{};
    /// For each shard: the longest of the faults that stop its replicas, if it lacks a majority.
    std::vector<Duration> release_times;
    std::vector<bool> is_running;
    /// From one location to another, directly or through one running site.
    SiteMatrix can_send;
    /// From a location to a majority of a shard's replicas, over paths that work both ways.
    SiteMatrix reaches_majority;
    std::vector<WitnessCandidates> witnesses;
  };

  [[nodiscard]] Period build_period(Duration begin, std::span<const Fault* const> faults) const;
  [[nodiscard]] WitnessCandidates find_witnesses(SiteId origin, const Period& period,
                                                 std::span<const Fault* const> faults) const;
  /// The periods that overlap `interval`; never empty.
  [[nodiscard]] std::span<const Period> find_periods(Interval interval) const;
  [[nodiscard]] const Period& find_reference_period(const DecisionScope& scope) const;
  [[nodiscard]] bool reaches_quorum(const Period& period, SiteId site,
                                    const DecisionScope& scope) const;

  const Trace& trace_;
  /// Indexed by SiteId.
  std::vector<std::vector<SiteId>> replica_locations_;
  /// In time order. The first and the last have no fault.
  std::vector<Period> periods_;
};

}  // namespace firmdb::bench
