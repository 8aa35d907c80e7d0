// Everything that the clients of one run sent and received. What they sent is the Trace, a pure
// function of TraceSource; what they received is one SiteRecord for each site.
// These are plain aggregates, so base/codec.h can ship a partial history between machines.
#pragma once

#include <stdexcept>
#include <string>
#include <vector>

#include "bench/record/site_record.h"

namespace firmdb::checker {

/// A history is malformed or incomplete, so it cannot be checked.
class HistoryError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The arguments of parse_workload(), apply_variant(), scale_storm() and generate_trace().
struct TraceSource {
  std::string workload_text;
  std::vector<std::string> overrides;
  double storm_scale = 1;
  std::uint64_t seed = 0;
  std::vector<std::string> variants;

  bool operator==(const TraceSource&) const = default;
};

struct History {
  TraceSource source;
  /// Wall time of the end of warm-up, from which all other times count.
  WallTime epoch;
  Coupling coupling = Coupling::kParallel;
  /// Bound on the offset between the clocks of two machines of the run; 0 on one machine.
  Duration clock_tolerance{};
  /// When each of Workload::faults was really in force. A missing entry means "as scheduled".
  std::vector<bench::Interval> fault_intervals;
  /// Sorted by site. A complete history has every site.
  bench::RunRecord sites;
  /// In time order. Only the report of an unmerged history uses them.
  std::vector<bench::HostSample> host_samples;
  bench::StallRecord stalls;
  /// Empty unless the run was deployed. Only the report uses them.
  std::vector<bench::HostRecord> hosts;
  std::vector<bench::RecoveryRecord> recoveries;

  /// True if `site` was destroyed while a transaction that started at `start` may have run there.
  [[nodiscard]] bool was_destroyed(SiteId site, Duration start) const;
  /// True if the streams of `site` may then lack the records of that transaction.
  [[nodiscard]] bool may_lack_records(SiteId site, Duration start) const {
    return sites[site].missed_record_count > 0 || was_destroyed(site, start);
  }
};

/// These throw what parse_workload(), apply_variant() and generate_trace() throw.
bench::Workload regenerate_workload(const TraceSource& source);
bench::Trace regenerate_trace(const TraceSource& source);

/// Joins the partial histories of several generators. Throws HistoryError if `parts` is empty, if
/// they describe different runs, or if a site occurs twice.
History merge_histories(std::vector<History> parts);

}  // namespace firmdb::checker
