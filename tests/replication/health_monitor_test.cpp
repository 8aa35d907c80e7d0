#include "replication/health_monitor.h"

#include <gtest/gtest.h>

namespace firmdb::replication {
namespace {

using namespace std::chrono_literals;

class HealthMonitorTest : public testing::Test {
 protected:
  /// Each poll is due at once and happens after `interval`, of which the thread is busy for `busy`.
  void run_polls(int count, Duration interval, Duration busy) {
    for (int index = 0; index < count; ++index) {
      now_ += interval;
      busy_time_ += busy;
      monitor_.advance_time(now_);
      monitor_.schedule_poll(monitor_.get_running_time());
    }
  }

  MonotonicTime now_;
  Duration busy_time_{};
  int read_count_ = 0;
  ReplicaOptions options_{.read_busy_time = [this] {
    ++read_count_;
    return busy_time_;
  }};
  HealthMonitor monitor_{options_};
};

TEST_F(HealthMonitorTest, OnlyRepeatedShortStallsRaiseTheTimeoutAndNotBeyondTheReserve) {
  run_polls(2, 1ms, 1ms);
  run_polls(1, 50ms, {});
  EXPECT_EQ(monitor_.get_silence_timeout(), options_.min_election_timeout);
  run_polls(1000, 12ms, {});
  EXPECT_EQ(monitor_.get_silence_timeout(), options_.get_reserved_election_timeout());
  run_polls(1100, 1ms, 1ms);
  EXPECT_EQ(monitor_.get_silence_timeout(), options_.min_election_timeout);
}

TEST_F(HealthMonitorTest, TwoLongStallsRaiseTheTimeoutAboveThemForTenSeconds) {
  const auto stall_and_run = [this](Duration length, Duration busy) {
    run_polls(1, length, busy);
    run_polls(2000, 1ms, 1ms);
    return monitor_.get_silence_timeout();
  };
  run_polls(2, 1ms, 1ms);
  EXPECT_EQ(stall_and_run(20ms, {}), options_.min_election_timeout);
  // An election is cheaper than waiting for this one.
  EXPECT_EQ(stall_and_run(41ms, {}), options_.min_election_timeout);
  EXPECT_EQ(stall_and_run(14ms, {}), 30ms);
  EXPECT_EQ(stall_and_run(35ms, {}), 4 * options_.min_election_timeout);
  run_polls(8100, 1ms, 1ms);
  EXPECT_EQ(monitor_.get_silence_timeout(), options_.min_election_timeout);
}

TEST_F(HealthMonitorTest, OwnLoadIsNotStarvation) {
  run_polls(100, 7ms, 7ms);
  EXPECT_FALSE(monitor_.is_cpu_starved());
  EXPECT_TRUE(monitor_.has_recent_stalls());
}

TEST_F(HealthMonitorTest, RepeatedPausesOfABusyThreadAreStarvation) {
  run_polls(10, 7ms, 2ms);
  EXPECT_TRUE(monitor_.is_cpu_starved());
}

TEST_F(HealthMonitorTest, OnlyConsecutiveStallsAreStarvationAtOnce) {
  run_polls(20, 1ms, 1ms);
  run_polls(1, 8ms, {});
  run_polls(20, 1ms, 1ms);
  run_polls(1, 4ms, {});
  EXPECT_FALSE(monitor_.is_cpu_starved());
  run_polls(1, 4ms, {});
  EXPECT_TRUE(monitor_.is_cpu_starved());
}

TEST_F(HealthMonitorTest, OnlyRecurringBurstsOfElectionsRaiseTheTimeoutForLong) {
  const auto run_burst = [this] {
    for (int count = 0; count < 6; ++count) {
      monitor_.record_election();
      run_polls(10, 1ms, 1ms);
    }
    EXPECT_GT(monitor_.get_silence_timeout(), 2 * options_.min_election_timeout);
    run_polls(250, 1ms, 1ms);
  };
  run_burst();
  EXPECT_EQ(monitor_.get_silence_timeout(), options_.min_election_timeout);
  for (int count = 0; count < 5; ++count) {
    run_burst();
  }
  EXPECT_GT(monitor_.get_silence_timeout(), 2 * options_.min_election_timeout);
}

TEST_F(HealthMonitorTest, OnlyARepeatedPauseDisqualifiesASuccessorForLong) {
  for (const bool is_repeated : {false, true}) {
    run_polls(1, 1ms, 1ms);
    run_polls(1, 50ms, {});
    run_polls(300, 1ms, 1ms);
    EXPECT_EQ(monitor_.has_recent_stalls(), is_repeated);
  }
}

TEST_F(HealthMonitorTest, ReadsTheBusyTimeOnlyForAWhileAfterALatePoll) {
  run_polls(1000, 1ms, 1ms);
  EXPECT_EQ(read_count_, 0);
  run_polls(1, 7ms, 7ms);
  run_polls(1000, 1ms, 1ms);
  EXPECT_EQ(read_count_, 250);
}

}  // namespace
}  // namespace firmdb::replication
