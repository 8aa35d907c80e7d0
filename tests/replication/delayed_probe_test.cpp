// No clock is wrong in these tests, so site time must not step, however late the probes are.
#include <gtest/gtest.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

/// The parameter is the replica count.
class DelayedProbeTest : public testing::TestWithParam<int> {
 protected:
  /// Delays the replies to machine 0 by `delay`, as its full input queue would. The transport's
  /// typical round trip rises with it.
  void delay_replies(Duration delay) {
    shard_.options.round_trip = kRoundTrip + delay;
    shard_.should_drop = [this, delay](const auto& message, const MessageBody& body) {
      const bool is_delayed = message.to == 0 && std::holds_alternative<ProbeReply>(body);
      shard_.deliver_message(message, (kRoundTrip / 2) + (is_delayed ? delay : Duration()));
      return true;
    };
  }

  /// Tracks machine 0's site time after every event.
  void observe_site_time(Duration duration) {
    Machine& machine = shard_.machines[0];
    const auto measure_error = [&] {
      const Duration error =
          machine.node->get_replica().get_site_time(machine.process.read_clocks()) -
          shard_.scheduler.get_time();
      max_step_ = std::max(max_step_, std::chrono::abs(error - std::exchange(error_, error)));
      max_error_ = std::max(max_error_, std::chrono::abs(error));
      return false;
    };
    shard_.scheduler.run_until(measure_error, duration);
  }

  static constexpr Duration kRoundTrip = 200us;

  TestShard shard_{{.replica_count = static_cast<ReplicaIndex>(GetParam())}};
  Duration error_{};
  Duration max_error_{};
  Duration max_step_{};
};

TEST_P(DelayedProbeTest, SustainedDelayLeavesSiteTimeUnchanged) {
  shard_.wait_until_stable();
  observe_site_time(1s);
  delay_replies(40ms);
  observe_site_time(25s);
  delay_replies({});
  observe_site_time(1s);
  EXPECT_LE(max_error_.count(), 200);
}

TEST_P(DelayedProbeTest, DelayFromTheStartMakesNoStep) {
  delay_replies(40ms);
  observe_site_time(3s);
  delay_replies({});
  observe_site_time(3s);
  EXPECT_LE(max_step_, shard_.options.replica.max_clock_error);
  EXPECT_LE(std::chrono::abs(error_).count(), 200);
}

TEST_P(DelayedProbeTest, StepOfTheOtherClocksIsFollowedDuringTheDelay) {
  shard_.wait_until_stable();
  delay_replies(40ms);
  observe_site_time(3s);
  for (std::size_t index = 1; index < shard_.machines.size(); ++index) {
    shard_.machines[index].process.step_wall_clock(1s);
  }
  observe_site_time(300ms);
  EXPECT_LE(std::chrono::abs(error_ - 1s), 21ms);
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, DelayedProbeTest, testing::Values(3, 5));

}  // namespace
}  // namespace firmdb::replication
