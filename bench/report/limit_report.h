// The "limit" object of a deployed run's report: what a bare commit would have achieved.
#pragma once

#include "bench/report/report.h"

namespace firmdb::bench {

/// The time of a commit that starts at `start`: votes, a log write, a witness and a log write. A
/// step without a reply is repeated in the next round. nullopt if `record` ends before the commit.
std::optional<Duration> compute_bare_commit(const BareRecord& record, Duration start);

/// null if the run was not deployed.
Json describe_limit(const Trace& trace, const checker::History& history);
std::string format_limit(const Json& run);

}  // namespace firmdb::bench
