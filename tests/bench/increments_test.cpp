#include "bench/increments/increments.h"

#include <gmock/gmock.h>

#include <sstream>

#include "bench/increments/increment_history.h"
#include "tests/support/command.h"

namespace firmdb::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Increment make_commit(std::uint64_t timestamp, std::int64_t value) {
  return {.timestamp = Timestamp{timestamp},
          .status = Status::kCommitted,
          .returned_values = std::array{value, value, value}};
}

TEST(Increments, CheckFindsAValueOutOfSerialOrderAndAnUnexpectedFailure) {
  Counters counters{{{0}, {0}, {0}}};
  std::vector increments{make_commit(2, 2), make_commit(1, 1),
                         Increment{.status = Status::kRefused, .reason = Reason::kOverload}};
  EXPECT_THAT(replay_increments(increments, counters), testing::IsEmpty());
  increments = {make_commit(3, 3),
                Increment{.status = Status::kAborted, .reason = Reason::kConflict}};
  increments[0].returned_values->at(1) = 4;
  EXPECT_THAT(replay_increments(increments, counters),
              ElementsAre(HasSubstr("conflict"), HasSubstr("returned 4 for site 1, expected 3")));
}

TEST(Increments, ShortRunOnHotRowsHasNoViolation) {
  std::ostringstream log;
  EXPECT_TRUE(run_increments(
      {.rates_per_s = {500},
       .step_seconds = 0.2,
       .rows_per_site = 3,
       .timeout_ms = 30'000,
       .thread_count = 1,
       .cluster = {.process_overrides = {"pin_leaders=false", "preallocated_log_bytes=4194304",
                                         "prefault_heap_bytes=1048576"},
                   .executable = test_support::get_firmdb_program()}},
      false, log))
      << log.str();
  EXPECT_THAT(log.str(), testing::ContainsRegex("peak: [1-9][0-9]*/s without RETURNING, [1-9]"));
}

}  // namespace
}  // namespace firmdb::bench
