// A transaction whose intents cannot be confirmed runs again with exact reads.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using ExactFallbackTest = EngineTest;

TEST_F(ExactFallbackTest, RepeatedUpdatesOfAMissingRowCommitBelowTheTopClass) {
  ASSERT_THAT(run_sql(0, "CALL shed(0, 0, 1)", {.criticality = 15}), is_committed());
  for (int index = 0; index < 4000; ++index) {
    ASSERT_THAT(run_sql(0, "UPDATE feeder SET load_kw = 1 WHERE site = 0 AND id = 77"),
                is_committed())
        << index;
  }
}

}  // namespace
}  // namespace firmdb::sim
