// A short run of the test workload on real processes.
#pragma once

#include <gmock/gmock.h>

#include "bench/report/report.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::bench {

inline std::vector<std::string> make_short_run_overrides() {
  return {"duration_ms=1500", "cluster.replicas=1", "sensors.0.count=200", "checks.rate_per_s=50",
          "phases.1.start_ms=100", "phases.2.start_ms=200", "phases.3.start_ms=1400",
          "cascade.probability=0.3", "keys.limit=5",
          // With these, the last class commits on a slow or busy machine too.
          "cluster.max_server_cores=64", "sensors.0.ttl_ms=5000", "checks.deadline_ms=2000",
          "classes.3.deadline_ms=[4000, 4000, 4000]"};
}

inline Json read_run_report(const std::filesystem::path& report_file) {
  return Json::parse(test_support::read_file(report_file)).at("runs").at(0);
}

/// Expects only what does not depend on the machine's speed.
inline void expect_safe_history(const Json& run) {
  for (const char* const kind :
       {"atomicity", "durability", "serializability", "freshness", "causality"}) {
    EXPECT_EQ(run["violations"]["by_kind"].at(kind), 0);
  }
  EXPECT_GT(run["classes"].back()["latency_ms"]["count"], 0);
}

}  // namespace firmdb::bench
