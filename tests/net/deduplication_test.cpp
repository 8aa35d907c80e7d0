// Copies of a message that is on its way, and messages that outlive their lifetime.
#include "tests/net/connection_fixture.h"

namespace firmdb::net::simulated {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr SendOptions kResent{.lifetime = 200ms,
                              .extension = LifetimeExtension::kOnceStarted,
                              .deduplication_key = kContentKey};

class DeduplicationTest : public ConnectionTest {
 protected:
  DeduplicationTest() {
    emulation_->set_degradation(0, 1, {.bandwidth_mbps = 4});
    measure_round_trip();
  }

  /// Until then, the window lets most of `large_` leave at once.
  void measure_rate() {
    send_message(large_, kResent);
    run_for(2s);
    receiver_.messages.clear();
  }

  void resend_until_delivered(ByteView message, const SendOptions& options) {
    for (int count = 0; count < 100 && std::ranges::count(receiver_.messages, message) == 0;
         ++count) {
      send_message(message, options);
      run_for(100ms);
    }
  }

  /// The link carries it in 0.9 s.
  const Bytes large_ = Bytes(400'000, 'x');
};

TEST_F(DeduplicationTest, ResentLargeMessageCrossesTheLinkOnce) {
  resend_until_delivered(large_, kResent);
  EXPECT_LT(now_ - kStart, 1200ms);
  run_for(2s);
  EXPECT_THAT(receiver_.messages, SizeIs(1));
  EXPECT_EQ(sender_.counters.messages_sent, 1U);
}

TEST_F(DeduplicationTest, StartedMessageOutlivesItsLifetimeDespiteLoss) {
  loss_ratio_ = 0.05;
  send_message(large_, kResent);
  run_for(3s);
  EXPECT_THAT(receiver_.messages, SizeIs(1));
}

TEST_F(DeduplicationTest, MessageWithADeadlineAndAnUnstartedOneExpire) {
  measure_rate();
  send_message(large_, {.lifetime = 300ms});
  send_message(Bytes(2000, 'y'), kResent);
  run_for(2s);
  EXPECT_THAT(receiver_.messages, IsEmpty());
}

TEST_F(DeduplicationTest, StreamWaitsBehindALargeMessage) {
  measure_rate();
  send_message(large_, kResent);
  send_message("next", {.lifetime = 200ms, .extension = LifetimeExtension::kAlways});
  run_for(2s);
  EXPECT_THAT(receiver_.messages, SizeIs(2));
}

TEST_F(DeduplicationTest, SilentPeerEndsEveryExtension) {
  measure_rate();
  send_message(large_, kResent);
  send_message("next", {.lifetime = 200ms, .extension = LifetimeExtension::kAlways});
  run_for(400ms);
  EXPECT_FALSE(sender_.queue.empty());
  loss_ratio_ = 1;
  run_for(300ms);
  EXPECT_TRUE(sender_.queue.empty());
}

TEST_F(DeduplicationTest, CopyReplacesAMessageThatACutHasBroken) {
  send_message(large_, kResent);
  run_for(400ms);
  loss_ratio_ = 1;
  run_for(1s);
  loss_ratio_ = 0;
  resend_until_delivered(large_, kResent);
  EXPECT_THAT(receiver_.messages, SizeIs(1));
  EXPECT_LT(now_ - kStart, 3s);
}

TEST_F(DeduplicationTest, CopyReplacesAMessageThatAClosedSessionHasBroken) {
  send_message(large_, kResent);
  run_for(100ms);
  sender_.connection.restore_chunks();
  sender_.queue.push_message(large_, kResent, now_);
  EXPECT_EQ(sender_.counters.messages_sent, 2U);
}

TEST_F(DeduplicationTest, CopyOfATransmittedSmallMessageLeavesAtOnce) {
  measure_rate();
  send_message(large_, kResent);
  SendOptions options = kResent;
  options.priority = kControlPriority;
  send_and_lose("request", options);
  const std::size_t packet_count = sender_.packet_count;
  send_message("request", options);
  EXPECT_EQ(sender_.packet_count, packet_count + 1);
}

TEST_F(DeduplicationTest, QueuedSmallMessageIsSentOnceUnlessItsPriorityRises) {
  measure_rate();
  send_message(large_, kResent);
  for (int count = 0; count < 5; ++count) {
    send_message("first", kResent);
    run_for(140ms);
  }
  send_message("first", kResent);
  run_for(500ms);
  EXPECT_THAT(receiver_.messages, SizeIs(2));

  receiver_.messages.clear();
  send_message(large_, kResent);
  send_message("second", kResent);
  SendOptions options = kResent;
  options.priority = 1;
  send_message("second", options);
  run_for(100ms);
  EXPECT_THAT(receiver_.messages, ElementsAre("second"));
}

}  // namespace
}  // namespace firmdb::net::simulated
