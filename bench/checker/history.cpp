#include "bench/checker/history.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/workload/variants.h"
#include "bench/workload/workload_file.h"

namespace firmdb::checker {
namespace {

/// Each machine applies its part of a fault separately, so the fault covers all of their intervals.
void merge_fault_intervals(std::vector<bench::Interval>& merged,
                           const std::vector<bench::Interval>& part) {
  for (std::size_t index = 0; index < part.size(); ++index) {
    if (index == merged.size()) {
      merged.push_back(part[index]);
    }
    merged[index] = {std::min(merged[index].begin, part[index].begin),
                     std::max(merged[index].end, part[index].end)};
  }
}

}  // namespace

bool History::was_destroyed(SiteId site, Duration start) const {
  // Above every deadline of the workloads.
  constexpr Duration kMaxLifetime = std::chrono::seconds(2);
  return std::ranges::any_of(recoveries, [&](const bench::RecoveryRecord& recovery) {
    return recovery.site == site &&
           fault_intervals.at(recovery.fault_index).overlaps({start, start + kMaxLifetime});
  });
}

bench::Workload regenerate_workload(const TraceSource& source) {
  bench::Workload workload =
      bench::parse_workload(source.workload_text, "the history's workload", source.overrides);
  for (const std::string& name : source.variants) {
    bench::apply_variant(workload, name);
  }
  bench::scale_storm(workload, source.storm_scale);
  return workload;
}

bench::Trace regenerate_trace(const TraceSource& source) {
  return bench::generate_trace(regenerate_workload(source), source.seed);
}

History merge_histories(std::vector<History> parts) {
  if (parts.empty()) {
    throw HistoryError("there is no history to merge");
  }
  History merged{.source = parts[0].source, .epoch = parts[0].epoch, .coupling = parts[0].coupling};
  for (History& part : parts) {
    if (part.source != merged.source || part.epoch != merged.epoch ||
        part.coupling != merged.coupling) {
      throw HistoryError("the histories differ in workload, seed, epoch or coupling");
    }
    merged.clock_tolerance = std::max(merged.clock_tolerance, part.clock_tolerance);
    merge_fault_intervals(merged.fault_intervals, part.fault_intervals);
    std::ranges::move(part.sites, std::back_inserter(merged.sites));
    std::ranges::move(part.hosts, std::back_inserter(merged.hosts));
    std::ranges::move(part.recoveries, std::back_inserter(merged.recoveries));
    merged.stalls.process_time += part.stalls.process_time;
    std::ranges::copy(part.stalls.freezes, std::back_inserter(merged.stalls.freezes));
  }
  std::ranges::sort(merged.sites, {}, &bench::SiteRecord::site);
  const auto duplicate = std::ranges::adjacent_find(merged.sites, {}, &bench::SiteRecord::site);
  if (duplicate != merged.sites.end()) {
    throw HistoryError(fmt::format("site {} is in two histories", duplicate->site));
  }
  return merged;
}

}  // namespace firmdb::checker
