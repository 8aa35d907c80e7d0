// A stall of 1 to 25 ms is neither a loss nor congestion.
#include "tests/net/connection_fixture.h"

namespace firmdb::net::simulated {
namespace {

constexpr std::size_t kMessageBytes = 1200;

/// The parameter is 1 if the receiver's whole machine stalls, and 0 if only its process does.
class StallTest : public ConnectionTest {
 protected:
  StallTest() {
    receiver_.is_machine_paused = GetParam() == 1;
    measure_round_trip();
  }

  Duration draw_interval(Duration mean) {
    return Duration(std::llround(std::exponential_distribution(1.0 / mean.count())(random_)));
  }

  /// Sends messages at random times. Returns the least capacity that the sender assumed for 1 ms.
  std::size_t run_load(Duration duration, Duration mean_interval) {
    std::size_t min_capacity_bytes = SIZE_MAX;
    MonotonicTime send_time = now_;
    MonotonicTime stall_time = mean_run_time_ ? now_ : kNever;
    for (const MonotonicTime end = now_ + duration; now_ < end; run_for(100us)) {
      if (now_ >= stall_time) {
        receiver_.paused_until = now_ + 1ms + Duration(random_() % 24'000);
        stall_time = receiver_.paused_until + draw_interval(*mean_run_time_);
        ++stall_count_;
      }
      for (; now_ >= send_time; send_time += draw_interval(mean_interval)) {
        send_message(Bytes(kMessageBytes, 'x'), {.lifetime = 200ms});
      }
      receiver_.messages.clear();
      min_capacity_bytes = std::min(min_capacity_bytes, sender_.connection.get_max_run_bytes());
    }
    return min_capacity_bytes;
  }

  /// Between two stalls. nullopt: there are none.
  std::optional<Duration> mean_run_time_;
  std::size_t stall_count_ = 0;
};

TEST_P(StallTest, FrequentStallsCauseAlmostNoRetransmission) {
  mean_run_time_ = 25ms;
  EXPECT_EQ(run_load(10s, 3ms), SIZE_MAX);
  EXPECT_LE(sender_.counters.retransmissions, stall_count_ / 50);
}

TEST_P(StallTest, RareStallsCauseNoRetransmissionWhileDataFlows) {
  mean_run_time_ = 500ms;
  EXPECT_EQ(run_load(10s, 1ms), SIZE_MAX);
  EXPECT_EQ(sender_.counters.retransmissions, 0);
}

TEST_P(StallTest, OneLossAllowsABoundedNumberOfNeedlessProbes) {
  send_and_lose("lost", kReliable);
  mean_run_time_ = 25ms;
  run_load(10s, 1ms);
  EXPECT_THAT(sender_.counters.retransmissions, testing::AllOf(testing::Gt(1), testing::Le(20)));
}

TEST_P(StallTest, StallsOnThePathDoNotEngageTheWindow) {
  max_stall_ = 25ms;
  EXPECT_EQ(run_load(100s, 10ms), SIZE_MAX);
}

TEST_P(StallTest, StallsDoNotShrinkTheWindowOfANarrowLink) {
  emulation_->set_degradation(0, 1, {.bandwidth_mbps = 10});
  run_load(2s, 700us);
  const std::size_t calm_capacity_bytes = run_load(2s, 700us);
  ASSERT_LT(calm_capacity_bytes, 1500);
  mean_run_time_ = 500ms;
  EXPECT_GE(run_load(10s, 700us), calm_capacity_bytes * 9 / 10);
}

INSTANTIATE_TEST_SUITE_P(, StallTest, testing::Values(0U, 1U));

TEST_F(ConnectionTest, LaterPacketsDoNotPostponeATimeoutOnALossyLink) {
  measure_round_trip();
  send_and_lose("first loss", kReliable);
  send_message("reveals it", kReliable);
  run_for(1s);
  receiver_.messages.clear();
  send_and_lose("lost", kReliable);
  run_for(2 * kDelay);
  send_and_lose("also lost", kReliable);
  run_for(kDelay + kAckDelay + 1500us);
  EXPECT_THAT(receiver_.messages, testing::Contains("lost"));
}

TEST_F(ConnectionTest, LaterPacketsPostponeATimeoutByAtMost30Milliseconds) {
  measure_round_trip();
  for (int count = 0; count < 45; ++count) {
    send_and_lose("lost", kReliable);
    run_for(1ms);
  }
  EXPECT_GT(sender_.counters.retransmissions, 0);
}

}  // namespace
}  // namespace firmdb::net::simulated
