// Transcripts of voting, replication and checkpoint transfer.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/replication/transcript_fixture.h"

namespace firmdb::replication {
namespace {

TEST_F(TranscriptTest, VotesOncePerTermAndOnlyAfterTheSync) {
  answer_probe(wait_for_probe(), 0);
  receive_message(1, 1, VoteRequest{}, kBeforeSync);
  EXPECT_FALSE(find_sent<VoteGrant>(1));
  receive_message(2, 1, VoteRequest{});
  EXPECT_TRUE(find_sent<VoteGrant>(1));
  EXPECT_FALSE(find_sent<VoteGrant>(2));
}

TEST_F(TranscriptTest, GrantsAnEarlyPreVoteOnceTheLeaderIsSilent) {
  answer_probe(wait_for_probe(), 0);
  receive_message(1, 1, Append{});
  receive_message(2, 1, VoteRequest{.is_pre_vote = true});
  EXPECT_FALSE(find_sent<VoteGrant>(2));
  shard_.scheduler.run_for(4ms);
  EXPECT_TRUE(find_sent<VoteGrant>(2));
}

TEST_F(TranscriptTest, CountsAPreVoteRequestWithAShorterLogAsAGrant) {
  answer_probe(wait_for_probe(), 0);
  receive_message(1, 1, Append{.entries = {{Term{1}, "a"}}}, 8ms);
  receive_message(2, 1, VoteRequest{.is_pre_vote = true}, kBeforeSync);
  EXPECT_FALSE(find_sent<VoteRequest>(2).value().is_pre_vote);
}

TEST_F(TranscriptTest, AnswersAPreVoteRequestWithItsOnlyVoteOfTheNextTerm) {
  answer_probe(wait_for_probe(), 0);
  receive_message(2, 1, Append{}, 8ms);
  const VoteRequest request{.token = 7, .is_pre_vote = true};
  receive_message(1, 1, request, kBeforeSync);
  EXPECT_FALSE(find_sent<VoteGrant>(1).value().is_pre_vote);
  EXPECT_EQ(machine_.disk.get_image().term, Term{2});
  receive_message(2, 2, VoteRequest{});
  EXPECT_FALSE(find_sent<VoteGrant>(2));
  shard_.wait_until([&] { return find_sent<VoteRequest>(1).has_value(); });
  receive_message(1, 1, request, kBeforeSync);
  EXPECT_EQ(machine_.node->get_replica().get_term(), Term{2});
}

TEST_F(TranscriptTest, LeadsOnAVoteThatAnswersItsPreVoteRequest) {
  answer_probe(wait_for_probe(), 1);
  shard_.wait_until([&] { return find_sent<VoteRequest>(1).has_value(); });
  receive_message(1, 2, VoteGrant{find_sent<VoteRequest>(1)->token, false});
  EXPECT_EQ(machine_.get_role(), "leader");
}

TEST_F(TranscriptTest, IgnoresSuchAVoteAfterItsOwnOrAfterAPeersRestart) {
  answer_probe(wait_for_probe(), 1);
  for (const std::uint32_t term : {2, 3}) {
    sent_.clear();
    shard_.wait_until([&] { return find_sent<VoteRequest>(1).has_value(); });
    const Token token = find_sent<VoteRequest>(1)->token;
    if (term == 2) {
      receive_message(2, term, VoteRequest{});
    } else {
      ++restart_epochs_[1];
    }
    receive_message(1, term, VoteGrant{token, false});
    EXPECT_NE(machine_.get_role(), "leader");
  }
}

TEST_F(TranscriptTest, LeaderDeposedByAShorterLogCampaignsWithoutATimeout) {
  answer_probe(wait_for_probe(), 1);
  win_election(1);
  receive_message(2, 3, VoteRequest{}, kBeforeSync);
  EXPECT_TRUE(find_sent<VoteRequest>(2));
}

TEST_F(TranscriptTest, EntriesOfAReturningLeaderDoNotDefeatAGrantedPreVote) {
  answer_probe(wait_for_probe(), 0);
  receive_message(1, 1, Append{}, 8ms);
  receive_message(2, 1, VoteRequest{.token = 1, .is_pre_vote = true}, kBeforeSync);
  ASSERT_TRUE(find_sent<VoteGrant>(2));
  receive_message(1, 1, Append{.entries = {{Term{1}, "a"}}, .sequence = 1}, kBeforeSync);
  receive_message(2, 2, VoteRequest{.token = 2});
  EXPECT_FALSE(find_sent<VoteGrant>(2).value().is_pre_vote);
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

TEST_F(TranscriptTest, DoesNotMixTheChunksOfTwoLeaders) {
  answer_probe(wait_for_probe(), 0);
  const CheckpointInfo checkpoint{make_position(1, 10), 3, 3, kThreeVoters};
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
    receive_message(2, 2, CheckpointChunk{{make_position(2, 2), 1, 0, kThreeVoters}, 0, chunk},
                    kBeforeSync);
    shard_.wait_until([&] { return machine_.node->get_status().checkpoint_index == LogIndex{2}; });
    machine_.crash_node();
    machine_.start_node();
    EXPECT_EQ(machine_.node->get_status().last_index, LogIndex{2});
    machine_.crash_node();
    machine_.disk.set_image({});
    machine_.start_node();
  }
}

TEST_F(TranscriptTest, CountsAndDropsMalformedMessages) {
  answer_probe(wait_for_probe(), 0);
  shard_.deliver_message({1, 0, Bytes("\0\xff", 2)});
  receive_message(1, 1, Append{.entries = {{Term{9}, "from a later term"}}});
  EXPECT_EQ(machine_.node->get_counter("messages_malformed"), 2);
  EXPECT_EQ(machine_.node->get_status().last_index, LogIndex{0});
}

TEST_F(TranscriptTest, OnlyTheStrongerRivalEndsASplitVote) {
  answer_probe(wait_for_probe(), 1);
  shard_.wait_until([&] { return find_sent<VoteRequest>(1).has_value(); });
  receive_message(1, 1, VoteGrant{find_sent<VoteRequest>(1)->token, true});
  receive_message(2, 2, VoteRequest{7, false, make_position(1, 1)}, 4ms);
  EXPECT_EQ(machine_.node->get_replica().get_term(), Term{2});
  receive_message(1, 2, VoteRequest{7, false, {}}, kBeforeSync);
  EXPECT_EQ(machine_.node->get_replica().get_term(), Term{3});
}

}  // namespace
}  // namespace firmdb::replication
