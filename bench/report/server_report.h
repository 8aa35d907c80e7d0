// The "servers" object of a run's report: resource usage and final metrics of the nodes.
#pragma once

#include "bench/report/report.h"

namespace firmdb::bench {

Json describe_servers(const Workload& workload, const RunRecord& record,
                      std::uint64_t committed_action_count);

/// Total resident memory at the end of the scored time over that at two thirds of it. nullopt if it
/// was not measured.
std::optional<double> get_memory_growth_ratio(const Workload& workload, const RunRecord& record);

}  // namespace firmdb::bench
