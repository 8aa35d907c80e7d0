// One real replica, with index 0, against scripted messages from its two peers.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

LogPosition make_position(std::uint32_t term, std::uint64_t index) {
  return {Term{term}, LogIndex{index}};
}

class TranscriptTest : public testing::Test {
 protected:
  static constexpr Duration kBeforeSync = 100us;
  static constexpr Duration kAfterSync = 2ms;

  TranscriptTest() {
    shard_.machines[1].crash_node();
    shard_.machines[2].crash_node();
    shard_.should_drop = [this](const TestShard::SentMessage& message, const auto& /*body*/) {
      sent_.push_back(message);
      return true;
    };
  }

  /// Forgets the earlier output, delivers a message and runs for `duration`.
  template <typename Body>
  void receive_message(ReplicaIndex from, std::uint32_t term, const Body& body,
                       Duration duration = kAfterSync) {
    const Message message{{.term = Term{term}, .restart_epoch = 1}, body};
    shard_.deliver_message({from, 0, encode_bytes(message)});
    sent_.clear();
    shard_.scheduler.run_for(duration);
  }

  /// The last message of type Body to `peer`.
  template <typename Body>
  std::optional<Body> find_sent(ReplicaIndex peer) {
    std::optional<Body> found;
    for (const TestShard::SentMessage& message : sent_) {
      const MessageBody body = decode_bytes<Message>(message.encoded)->body;
      if (message.to == peer && std::holds_alternative<Body>(body)) {
        found = std::get<Body>(body);
      }
    }
    return found;
  }

  Probe wait_for_probe() {
    sent_.clear();
    shard_.wait_until([&] { return find_sent<Probe>(1).has_value(); });
    return *find_sent<Probe>(1);
  }

  void answer_probe(const Probe& probe, std::uint32_t term, LogPosition last_position = {}) {
    for (const ReplicaIndex peer : {1, 2}) {
      receive_message(peer, term,
                      ProbeReply{probe, shard_.scheduler.get_time(), {}, last_position, true},
                      kBeforeSync);
    }
  }

  /// Replica 1 grants the pre-vote and the vote that follow `term`.
  void win_election(std::uint32_t term) {
    shard_.wait_until([&] { return find_sent<VoteRequest>(1).has_value(); });
    receive_message(1, term, VoteGrant{find_sent<VoteRequest>(1)->token, true});
    receive_message(1, term + 1, VoteGrant{find_sent<VoteRequest>(1).value().token, false});
    ASSERT_EQ(machine_.get_role(), "leader");
  }

  TestShard shard_{{.load = {.proposal_interval = 0ms}}};
  Machine& machine_ = shard_.machines[0];
  std::deque<TestShard::SentMessage> sent_;
};

TEST_F(TranscriptTest, VotesOncePerTermAndOnlyAfterTheSync) {
  answer_probe(wait_for_probe(), 0);
  receive_message(1, 1, VoteRequest{}, kBeforeSync);
  EXPECT_FALSE(find_sent<VoteGrant>(1));
  receive_message(2, 1, VoteRequest{});
  EXPECT_TRUE(find_sent<VoteGrant>(1));
  EXPECT_FALSE(find_sent<VoteGrant>(2));
}

TEST_F(TranscriptTest, EmptyReplicaVotesOnlyAboveTheLearnedTermAndPosition) {
  answer_probe(wait_for_probe(), 5, make_position(4, 10));
  receive_message(1, 5, VoteRequest{.last_position = make_position(4, 10)});
  EXPECT_FALSE(find_sent<VoteGrant>(1)) << "an earlier incarnation may have voted in term 5";
  receive_message(1, 6, VoteRequest{.last_position = make_position(4, 9)});
  EXPECT_FALSE(find_sent<VoteGrant>(1)) << "an earlier incarnation may have stored entry 10";
  receive_message(2, 6, VoteRequest{.last_position = make_position(4, 10)}, 1s);
  EXPECT_TRUE(find_sent<VoteGrant>(2));
  EXPECT_FALSE(find_sent<VoteRequest>(2));
}

TEST_F(TranscriptTest, IgnoresRepliesToAnEarlierIncarnation) {
  const std::uint64_t old_incarnation = wait_for_probe().incarnation;
  machine_.crash_node();
  machine_.start_node();
  answer_probe({old_incarnation, wait_for_probe().sent_at}, 0);
  receive_message(1, 1, Append{.token = 1});
  EXPECT_FALSE(find_sent<Ack>(1));
  EXPECT_EQ(machine_.get_role(), "recovering");
}

TEST_F(TranscriptTest, ReordersAppendsAndConfirmsBeforeTheSync) {
  answer_probe(wait_for_probe(), 0);
  receive_message(1, 1,
                  Append{.token = 1, .previous = make_position(1, 1), .entries = {{Term{1}, "b"}}});
  EXPECT_EQ(find_sent<Ack>(1).value().rewind_hint, make_position(0, 0));
  receive_message(1, 1, Append{.token = 2, .entries = {{Term{1}, "a"}}}, kBeforeSync);
  EXPECT_THAT(find_sent<Ack>(1).value(),
              testing::AllOf(testing::Field(&Ack::token, 2),
                             testing::Field(&Ack::matched_index, LogIndex{2}),
                             testing::Field(&Ack::durable_index, LogIndex{0})));
  shard_.scheduler.run_for(kAfterSync);
  EXPECT_EQ(find_sent<Ack>(1)->durable_index, LogIndex{2});
}

TEST_F(TranscriptTest, SyncOfAReplacedEntryDoesNotAcknowledgeItsReplacement) {
  answer_probe(wait_for_probe(), 0);
  receive_message(1, 1, Append{.entries = {{Term{1}, "old"}}}, kBeforeSync);
  machine_.disk.add_sync_delay(1s);
  receive_message(2, 2, Append{.token = 1, .entries = {{Term{2}, "new"}}});
  EXPECT_EQ(find_sent<Ack>(2).value().matched_index, LogIndex{1});
  EXPECT_EQ(find_sent<Ack>(2)->durable_index, LogIndex{0});
}

TEST_F(TranscriptTest, CommitsAnEarlierTermsEntryOnlyWithOneOfItsOwn) {
  answer_probe(wait_for_probe(), 0);
  receive_message(2, 1, Append{.entries = {{Term{1}, "a"}}});
  win_election(1);
  const Token token = find_sent<Append>(1).value().token;
  receive_message(1, 2, Ack{token, 1, LogIndex{2}, LogIndex{1}});
  EXPECT_EQ(machine_.node->get_applied_count(), 0);
  receive_message(1, 2, Ack{token, 2, LogIndex{2}, LogIndex{2}});
  EXPECT_EQ(machine_.node->get_applied_count(), 1);
  EXPECT_TRUE(machine_.node->is_serving());
}

TEST_F(TranscriptTest, LowersTheFloorWhenNoPeerHasItsEntryAnyMore) {
  answer_probe(wait_for_probe(), 1, make_position(1, 10));
  answer_probe(wait_for_probe(), 1, make_position(1, 9));
  receive_message(1, 2, VoteRequest{.last_position = make_position(1, 9)});
  EXPECT_TRUE(find_sent<VoteGrant>(1));
}

TEST_F(TranscriptTest, DoesNotMixTheChunksOfTwoLeaders) {
  answer_probe(wait_for_probe(), 0);
  const CheckpointInfo checkpoint{make_position(1, 10), 3, 3};
  receive_message(1, 1, Append{});
  receive_message(1, 1, CheckpointChunk{checkpoint, 0, "a"});
  EXPECT_EQ(find_sent<Ack>(1).value().chunk_count, 1);
  receive_message(2, 2, Append{});
  EXPECT_EQ(find_sent<Ack>(2).value().chunk_count, 0);
}

TEST_F(TranscriptTest, DiscardsADivergentLogThatOutlivesAReceivedCheckpoint) {
  shard_.options.load.snapshot_chunk_count = 1;
  const Bytes chunk = encode_bytes(SnapshotChunk{});
  // Each crash keeps a random part of the unsynced writes and of the compaction.
  for (int count = 0; count < 20; ++count) {
    answer_probe(wait_for_probe(), 0);
    receive_message(1, 1, Append{.entries = {{Term{1}, "a"}, {Term{1}, "b"}, {Term{1}, "c"}}});
    receive_message(2, 2, Append{});
    receive_message(2, 2, CheckpointChunk{{make_position(2, 2), 1}, 0, chunk}, kBeforeSync);
    shard_.wait_until([&] { return machine_.node->get_counter("checkpoint_index") == 2; });
    machine_.crash_node();
    machine_.start_node();
    EXPECT_EQ(machine_.node->get_counter("last_index"), 2);
    machine_.crash_node();
    machine_.disk.set_image({});
    machine_.start_node();
  }
}

TEST_F(TranscriptTest, CountsAndDropsMalformedMessages) {
  answer_probe(wait_for_probe(), 0);
  shard_.deliver_message({1, 0, Bytes("\0\xff", 2)});
  receive_message(1, 1, Append{.entries = {{Term{9}, "from a later term"}}});
  EXPECT_EQ(machine_.node->get_counter("replication_messages_malformed"), 2);
  EXPECT_EQ(machine_.node->get_counter("last_index"), 0);
}

}  // namespace
}  // namespace firmdb::replication
