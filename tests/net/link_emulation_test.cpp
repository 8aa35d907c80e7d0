#include "net/delay_queue.h"
#include "tests/net/endpoint_fixture.h"

namespace firmdb::net {
namespace {

constexpr MonotonicTime kStart{100s};

class LinkEmulationTest : public EndpointTest {
 protected:
  void create_table(NetworkModel model) {
    model.rtt_ms = {{0, 10}, {10, 0}};
    std::filesystem::create_directories(directory_);
    controller_ = LinkEmulation::create_file(directory_ / "links", model);
    emulation_ = LinkEmulation::open_file(directory_ / "links");
  }

  /// The datagram is 10,000 bits long with its IP and UDP headers.
  std::optional<Duration> measure_delay(SiteId from, SiteId to, Duration send_offset = {}) {
    const MonotonicTime sent_at = kStart + send_offset;
    const auto arrival = emulation_->transmit_datagram(from, to, 1222, sent_at,
                                                       {uniform_(random_), uniform_(random_)});
    return arrival ? std::optional(*arrival - sent_at) : std::nullopt;
  }

  /// Sends a datagram each millisecond. Returns the share lost and the mean run of losses.
  std::pair<double, double> measure_loss() {
    constexpr int kCount = 200'000;
    double loss_count = 0;
    double run_count = 0;
    bool was_lost = false;
    for (int index = 0; index < kCount; ++index) {
      const bool is_lost = !measure_delay(0, 1, index * 1ms);
      loss_count += is_lost ? 1 : 0;
      run_count += is_lost && !was_lost ? 1 : 0;
      was_lost = is_lost;
    }
    return {loss_count / kCount, loss_count / run_count};
  }

  /// A second mapping of the control file.
  std::shared_ptr<LinkEmulation> controller_;
  std::mt19937_64 random_;
  std::uniform_real_distribution<double> uniform_;
};

TEST_F(LinkEmulationTest, AppliesAsymmetryAndTheLocalRoundTrip) {
  create_table({.local_rtt_ms = 0.2, .asymmetry = 0.2});
  EXPECT_EQ(measure_delay(0, 1), 6ms);
  EXPECT_EQ(measure_delay(1, 0), 4ms);
  EXPECT_EQ(measure_delay(1, 1), 100us);
  EXPECT_EQ(measure_delay(7, 1), 0us);
}

TEST_F(LinkEmulationTest, SharesFaultsThroughTheFile) {
  create_table({});
  controller_->set_partitioned(0, 1, true);
  EXPECT_FALSE(measure_delay(0, 1));
  EXPECT_EQ(measure_delay(1, 0), 5ms);
  controller_->set_degradation(0, 1, {.extra_rtt_ms = 40, .bandwidth_mbps = 10});
  EXPECT_EQ(measure_delay(1, 0), 26ms);
  controller_->set_degradation(0, 1, {.loss_ratio = 1});
  EXPECT_FALSE(measure_delay(1, 0));
  controller_->set_degradation(0, 1, {});
  EXPECT_EQ(measure_delay(1, 0), 5ms);
  controller_->set_min_sync_time({1, 4}, 7ms);
  EXPECT_EQ(emulation_->get_min_sync_time({1, 4}), 7ms);
  EXPECT_EQ(emulation_->get_min_sync_time({1, 3}), 0ms);
}

TEST_F(LinkEmulationTest, LosesDatagramsIndependentlyOrInBursts) {
  using testing::DoubleNear;
  create_table({.loss_ratio = 0.1});
  EXPECT_THAT(measure_loss(), testing::Pair(DoubleNear(0.1, 0.005), DoubleNear(1.11, 0.02)));
  create_table({.loss_ratio = 0.1, .loss_burst_ms = 20});
  EXPECT_THAT(measure_loss(), testing::Pair(DoubleNear(0.1, 0.01), DoubleNear(21, 1)));
}

TEST_F(LinkEmulationTest, BandwidthQueueHoldsFiftyMilliseconds) {
  create_table({.bandwidth_mbps = 10});
  for (int index = 0; index <= 50; ++index) {
    ASSERT_EQ(measure_delay(0, 1), 6ms + index * 1ms);
  }
  EXPECT_FALSE(measure_delay(0, 1));
  EXPECT_EQ(measure_delay(1, 0), 6ms);
  EXPECT_EQ(measure_delay(0, 1, 41ms), 16ms);
}

TEST_F(LinkEmulationTest, JitterIsCappedAndKeepsTheOrderOfAFlow) {
  create_table({.jitter_mean_ms = 1, .jitter_max_ms = 2});
  DelayQueue queue(*emulation_, 1, 1);
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(queue.push_datagram({{}, std::to_string(index), kStart}, 0));
  }
  EXPECT_FALSE(queue.pop_due_datagram(kStart + 5ms));
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(queue.pop_due_datagram(kStart + 7ms).value().bytes, std::to_string(index));
  }
}

TEST_F(LinkEmulationTest, RejectsAnotherKindOfFile) {
  create_authority(directory_);
  EXPECT_THROW(LinkEmulation::open_file(directory_ / "ca.crt"), std::runtime_error);
}

}  // namespace
}  // namespace firmdb::net
