// The small demo workload with overrides.
#pragma once

#include <gmock/gmock.h>

#include "bench/workload/trace.h"
#include "bench/workload/workload_file.h"

namespace firmdb::bench {

using namespace std::chrono_literals;

inline constexpr const char* kTestWorkloadFile = FIRMDB_WORKLOAD_DIRECTORY "/demo-small.toml";

inline Trace make_test_trace(const std::vector<std::string>& overrides = {},
                             std::uint64_t seed = 7) {
  return generate_trace(load_workload(kTestWorkloadFile, overrides), seed);
}

/// An override that schedules one fault from 3 s to 4 s. `fields` are its other keys.
inline std::string make_fault_override(const std::string& fields) {
  return "faults=[{at_ms = 3000, duration_ms = 1000, " + fields + "}]";
}

}  // namespace firmdb::bench
