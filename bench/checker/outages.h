// The periods in which a site may answer outcome_unknown, derived from the injected faults.
#pragma once

#include "bench/checker/history.h"

namespace firmdb::checker {

/// An unknown outcome must be resolved this long after the repair.
inline constexpr Duration kResolutionTimeout = std::chrono::seconds(5);

/// A period in which a site is stopped or cut off from its deciding quorum.
struct Outage {
  /// After a restart it extends to the site's first commit, but by at most kResolutionTimeout.
  bench::Interval interval;
  Duration repaired_at{};
};

/// In time order. Consecutive outages are joined.
std::vector<Outage> list_outages(const bench::Trace& trace, const History& history, SiteId origin);

}  // namespace firmdb::checker
