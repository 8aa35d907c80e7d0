#include "sim/scale.h"

#include <gtest/gtest.h>

namespace firmdb::sim {
namespace {

TEST(ScaleTest, TrafficOfANodeDoesNotGrowWithTheSiteCount) {
  // A smaller grid has too few nodes for an interior site to reach its full number of sessions.
  const TrafficReport small = measure_scale(24).neighbor_traffic;
  const TrafficReport large = measure_scale(96).neighbor_traffic;
  EXPECT_EQ(large.commit_share, 1.0);
  EXPECT_LT(large.messages_per_second.max, 1.25 * small.messages_per_second.max);
  EXPECT_LT(large.session_count.max, 1.25 * small.session_count.max);
}

}  // namespace
}  // namespace firmdb::sim
