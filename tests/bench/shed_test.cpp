#include "bench/cli/shed.h"

#include <gtest/gtest.h>

#include <sstream>

#include "tests/support/command.h"

namespace firmdb::bench {
namespace {

TEST(Shed, ShortRunCommitsWithoutAViolation) {
  std::ostringstream log;
  const ShedResult result = run_shed(
      {.options = {.check_hz = 20, .firing_count = 20, .firing_hz = 5},
       .cluster = {.process_overrides = {"pin_leaders=false", "preallocated_log_bytes=4194304",
                                         "prefault_heap_bytes=1048576"},
                   .executable = test_support::get_firmdb_program()}},
      false, log);
  EXPECT_EQ(result.violation_count, 0) << log.str();
  EXPECT_GT(result.commit_count, 0) << log.str();
}

}  // namespace
}  // namespace firmdb::bench
