#include "bench/overload/overload.h"

#include <gmock/gmock.h>

#include <sstream>

#include "tests/support/command.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;

TEST(OverloadBenchmark, EachGoalHasItsLimit) {
  OverloadStep step{.peak_rate_per_s = 100,
                    .goodput_per_s = 81,
                    .on_time_trip_ratio = 0.999,
                    .recovery_time = 1s};
  EXPECT_THAT(step.list_missed_goals(), testing::IsEmpty());
  step = {.peak_rate_per_s = 100,
          .goodput_per_s = 79,
          .on_time_trip_ratio = 0.998,
          .late_count = 1,
          .recovery_time = 1001ms};
  EXPECT_THAT(step.list_missed_goals(),
              testing::ElementsAre("trips", "goodput", "late", "recovery"));
}

TEST(OverloadBenchmark, LoadBelowTheAssumedPeakMissesItsGoodput) {
  std::ostringstream log;
  EXPECT_FALSE(run_overload(
      {.rows = {"firings"},
       .factors = {0.2},
       .step_seconds = 0.5,
       .peak_rate_per_s = 2000,
       .thread_count = 1,
       .cluster = {.process_overrides = {"pin_leaders=false", "preallocated_log_bytes=4194304",
                                         "prefault_heap_bytes=1048576"},
                   .executable = test_support::get_firmdb_program()}},
      false, log));
  EXPECT_THAT(log.str(),
              testing::ContainsRegex("firings .*goodput.*\n0 of 1 steps passed; 0 violations"));
}

}  // namespace
}  // namespace firmdb::bench
