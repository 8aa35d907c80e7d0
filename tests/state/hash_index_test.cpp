#include <gtest/gtest.h>

#include <map>
#include <random>

#include "state/attempt.h"
#include "state/stable_map.h"

namespace firmdb::state {
namespace {

struct Payload {
  int step = 0;
};

TEST(HashIndex, AgreesWithAnOrderedMapWhileItGrows) {
  StableMap<BlockId, Payload> map;
  std::map<BlockId, int> expected;
  std::mt19937 random(1);
  for (int step = 0; step < 100'000; ++step) {
    const BlockId id{static_cast<ShardId>(random() % 3), Term{1}, random() % 10'000};
    Payload* found = map.find(id);
    ASSERT_EQ(found != nullptr, expected.contains(id));
    if (found == nullptr) {
      map.insert(id).step = expected[id] = step;
    } else {
      ASSERT_EQ(found->step, expected.extract(id).mapped());
      map.erase(*found);
    }
  }
  EXPECT_EQ(map.size(), expected.size());
}

}  // namespace
}  // namespace firmdb::state
