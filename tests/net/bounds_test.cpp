// The memory bounds and the input checks of the reliability layer's components.
#include <gmock/gmock.h>

#include "net/connection.h"

namespace firmdb::net {
namespace {

using namespace std::chrono_literals;

class SendQueueTest : public testing::Test {
 protected:
  std::vector<Priority> drain_priorities(MonotonicTime now) {
    std::vector<Priority> priorities;
    while (const Chunk* chunk = queue_.find_next_chunk(now)) {
      priorities.push_back(queue_.pop_chunk(chunk->priority).priority);
    }
    return priorities;
  }

  EndpointCounters counters_;
  SendQueue queue_{3100, 1200, counters_};
};

TEST_F(SendQueueTest, DropsTheLowestPriorityWhenFull) {
  for (const Priority priority : {5, 1, 3, 9, 0}) {
    queue_.push_message(Bytes(1000, 'x'), {.priority = priority}, {});
  }
  EXPECT_THAT(drain_priorities({}), testing::ElementsAre(9, 5, 3));
  EXPECT_EQ(counters_.messages_dropped, 2);
  EXPECT_EQ(queue_.get_byte_count(), 0);
}

TEST_F(SendQueueTest, DropsAllFragmentsOfAMessageTogether) {
  queue_.push_message(Bytes(3000, 'x'), {.priority = 1}, {});
  queue_.push_message(Bytes(200, 'x'), {.priority = 2}, {});
  EXPECT_THAT(drain_priorities({}), testing::ElementsAre(2));
}

TEST_F(SendQueueTest, LaterMessagesDoNotKeepAnExpiredOneQueued) {
  queue_.push_message("old", {.lifetime = 10ms}, {});
  queue_.push_message("new", {.lifetime = Duration::max()}, MonotonicTime(5ms));
  EXPECT_EQ(drain_priorities(MonotonicTime(10ms)).size(), 1);
  EXPECT_EQ(counters_.messages_expired, 1);
}

TEST(ReassemblerTest, IgnoresInconsistentAndRepeatedFragments) {
  Reassembler reassembler;
  const Bytes head(300, 'a');
  const Bytes tail(100, 'b');
  EXPECT_FALSE(reassembler.add_fragment({7, 400, 300, 0}, head));
  EXPECT_FALSE(reassembler.add_fragment({7, 400, 300, 0}, head));
  EXPECT_FALSE(reassembler.add_fragment({7, 400, 300, 1}, head));
  EXPECT_FALSE(reassembler.add_fragment({7, 600, 300, 1}, head));
  EXPECT_FALSE(reassembler.add_fragment({7, 400, 300, 2}, tail));
  EXPECT_FALSE(reassembler.add_fragment({8, kMaxMessageBytes + 1, 300, 0}, head));
  const auto message = reassembler.add_fragment({7, 400, 300, 1}, tail);
  ASSERT_TRUE(message);
  EXPECT_EQ(ByteView(message->data(), message->size()), head + tail);
  EXPECT_EQ(reassembler.get_byte_count(), 0);
}

TEST(ReassemblerTest, BoundsTheMemoryOfIncompleteMessages) {
  Reassembler reassembler;
  for (std::uint64_t id = 0; id < 20; ++id) {
    reassembler.add_fragment({id, kMaxMessageBytes, 300, 0}, Bytes(300, 'x'));
  }
  EXPECT_EQ(reassembler.get_byte_count(), Reassembler::kMaxBytes);
}

TEST(SequenceSetTest, TruncatesAnAckThatDoesNotFit) {
  SequenceSet set;
  for (const std::uint64_t sequence : {1, 3, 5, 4, 9, 8, 12}) {
    EXPECT_TRUE(set.insert_sequence(sequence));
    EXPECT_FALSE(set.insert_sequence(sequence));
  }
  EXPECT_FALSE(set.insert_sequence(UINT64_MAX));
  Ack ack;
  set.fill_ack(ack, 12);
  EXPECT_EQ(ack.first_missing, 2);
  EXPECT_THAT(ack.ranges, testing::ElementsAre(testing::FieldsAre(1, 3), testing::FieldsAre(2, 2)));
  EXPECT_TRUE(ack.is_truncated);
}

TEST(RoundTripEstimatorTest, IgnoresOutliersAndFollowsALastingChange) {
  RoundTripEstimator estimator;
  for (const Duration sample : {10ms, 10ms, 10ms, 3000ms, 40ms}) {
    estimator.add_sample(sample);
    EXPECT_EQ(estimator.get_estimate(), 10ms);
  }
  estimator.add_sample(40ms);
  EXPECT_EQ(estimator.get_estimate(), 40ms);
}

}  // namespace
}  // namespace firmdb::net
