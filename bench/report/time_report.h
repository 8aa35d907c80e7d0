// The "time" object of a run's report: where each node's thread spent the peak, and why the sites
// with the slowest top-class actions were last.
#pragma once

#include "bench/report/report.h"
#include "bench/score/score.h"

namespace firmdb::bench {

/// `origins` is indexed by SiteId. null if no node was measured at both ends of the peak.
Json describe_time(const Workload& workload, const RunRecord& record,
                   const std::vector<OriginScore>& origins);
std::string format_time(const Json& time);

}  // namespace firmdb::bench
