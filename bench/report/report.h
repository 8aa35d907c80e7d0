// The result of one run as JSON (docs/benchmark.md#the-report), and its text form.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/checker/history.h"

namespace firmdb::bench {

using Json = nlohmann::ordered_json;

/// Checks and scores a complete history. The report's "verdict" is "pass", "fail" or "void".
Json evaluate_run(const Trace& trace, const checker::History& history);

std::string format_run(const Json& run);
/// One line for all runs of a workload. `runs` is not empty.
std::string format_summary(const std::vector<Json>& runs);
/// "fail" if any run failed, else "void" if any was void, else "pass".
std::string combine_verdicts(const std::vector<Json>& runs);

}  // namespace firmdb::bench
