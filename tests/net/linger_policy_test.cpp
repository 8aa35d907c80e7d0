#include "net/linger_policy.h"

#include <gtest/gtest.h>

namespace firmdb::net {
namespace {

using namespace std::chrono_literals;

class LingerPolicyTest : public testing::Test {
 protected:
  /// Sends a remote message every `spacing` for 100 ms. Returns the longest wait in the last 50 ms.
  Duration measure_max_wait(Duration spacing, Duration round_trip = 5ms) {
    Duration max_wait{};
    for (const MonotonicTime start = now_; now_ < start + 100ms; now_ += spacing) {
      const MonotonicTime end =
          policy_.join_interval(policy_.add_remote_message(round_trip, now_), now_);
      max_wait = now_ < start + 50ms ? Duration() : std::max(max_wait, end - now_);
    }
    return max_wait;
  }

  LingerPolicy policy_{{}};
  MonotonicTime now_{1s};
};

TEST_F(LingerPolicyTest, LingersLongerOnlyWhileTheLoadIsHeavy) {
  EXPECT_EQ(measure_max_wait(250us), 800us);
  EXPECT_EQ(measure_max_wait(150us), 3ms);
  EXPECT_EQ(measure_max_wait(250us), 800us);
}

TEST_F(LingerPolicyTest, HeavyLoadDoesNotDelayNearPeers) {
  EXPECT_EQ(measure_max_wait(50us, 1ms), 800us);
  EXPECT_EQ(policy_.join_interval(LingerPolicy::Linger::kLocal, now_), now_ + 100us);
}

TEST_F(LingerPolicyTest, ABusyLoopDoublesOnlyTheShortLingers) {
  policy_.set_busy(true);
  EXPECT_EQ(measure_max_wait(250us), 1600us);
  EXPECT_EQ(measure_max_wait(50us), 3ms);
  EXPECT_EQ(policy_.join_interval(LingerPolicy::Linger::kLocal, now_), now_ + 200us);
}

}  // namespace
}  // namespace firmdb::net
