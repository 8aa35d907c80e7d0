#include "state/expiring_map.h"

#include <gmock/gmock.h>

namespace firmdb::state {
namespace {

TEST(ExpiringMapTest, ClearedValueKeepsItsKeyUntilExpiry) {
  const WallTime deadline(std::chrono::seconds(1));
  ExpiringMap<int, std::string> map;
  map.insert(deadline, 1, "answer");
  map.clear_value(deadline, 1);
  map.clear_value(deadline, 2);
  EXPECT_THAT(map.find(deadline, 1), testing::Pointee(testing::IsEmpty()));
  EXPECT_EQ(map.find(deadline, 2), nullptr);
  map.drop_expired(deadline + std::chrono::seconds(1));
  EXPECT_EQ(map.size(), 0U);
}

}  // namespace
}  // namespace firmdb::state
