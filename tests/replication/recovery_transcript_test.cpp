// Transcripts of a restart and of both ends of a log copy.
#include "tests/replication/transcript_fixture.h"

namespace firmdb::replication {
namespace {

class RecoveryTranscriptTest : public TranscriptTest {
 protected:
  /// Reports `floor` in `term`, and stays silent for longer than the election timeout.
  void report_floor(std::uint32_t term, LogPosition floor) {
    answer_probe(wait_for_probe(), term, floor);
    shard_.scheduler.run_for(20ms);
  }

  /// Returns the identifier of the replica's latest copy.
  CopyId request_pre_vote(ReplicaIndex candidate, std::uint32_t term, LogPosition last_position) {
    receive_message(candidate, term, VoteRequest{1, true, last_position});
    return last_copy_id_;
  }

  [[nodiscard]] std::uint64_t get_last_index() const {
    return static_cast<std::uint64_t>(machine_.node->get_status().last_index);
  }
};

TEST_F(RecoveryTranscriptTest, VotesOnlyOnceTheCopiedEntriesAreDurable) {
  const LogPosition floor = make_position(4, 2);
  report_floor(5, floor);
  request_pre_vote(1, 5, floor);
  EXPECT_FALSE(find_sent<VoteGrant>(1));
  receive_message(1, 6, VoteRequest{.last_position = floor});
  EXPECT_FALSE(find_sent<VoteGrant>(1));
  EXPECT_EQ(find_sent<CopyRequest>(1).value().target, floor);

  machine_.disk.add_sync_delay(1s);
  receive_message(1, 6, Append{.entries = {{Term{4}, "a"}, {Term{4}, "b"}}}, kAfterSync,
                  last_copy_id_);
  ASSERT_EQ(get_last_index(), 2);
  receive_message(1, 6, VoteRequest{.last_position = floor}, 100ms);
  EXPECT_FALSE(find_sent<VoteGrant>(1));
  EXPECT_FALSE(find_sent<VoteRequest>(1));
  EXPECT_EQ(machine_.get_role(), "recovering");

  shard_.wait_until([&] { return machine_.get_role() != "recovering"; });
  receive_message(1, 6, VoteRequest{.last_position = floor});
  EXPECT_TRUE(find_sent<VoteGrant>(1));
}

TEST_F(RecoveryTranscriptTest, NeverVotesInTheLearnedTerm) {
  report_floor(5, {});
  receive_message(1, 5, VoteRequest{});
  EXPECT_FALSE(find_sent<VoteGrant>(1)) << "an earlier incarnation may have voted in term 5";
  receive_message(1, 6, VoteRequest{});
  EXPECT_TRUE(find_sent<VoteGrant>(1));
}

TEST_F(RecoveryTranscriptTest, StaysRecoveringUntilTheLearnedTermIsDurable) {
  machine_.disk.add_sync_delay(1s);
  report_floor(5, {});
  shard_.wait_until([&] { return machine_.get_role() != "recovering"; });
  EXPECT_EQ(machine_.disk.get_image().term, Term{5});
}

TEST_F(RecoveryTranscriptTest, IgnoresRepliesToAnEarlierIncarnation) {
  const std::uint64_t old_incarnation = wait_for_probe().incarnation;
  machine_.crash_node();
  machine_.start_node();
  answer_probe({old_incarnation, wait_for_probe().sent_at}, 0);
  receive_message(1, 1, Append{.token = 1});
  EXPECT_FALSE(find_sent<Ack>(1));
  EXPECT_EQ(machine_.get_role(), "recovering");
}

TEST_F(RecoveryTranscriptTest, CountsUnverifiedPeersOnlyIfTheyRanAtTheSameTime) {
  const auto reply_unverified = [&](ReplicaIndex peer) {
    receive_message(peer, 0, ProbeReply{wait_for_probe(), shard_.scheduler.get_time()});
  };
  // Replica 1 may have replied from an empty disk and caught up before replica 2 lost its disk.
  reply_unverified(1);
  reply_unverified(1);
  reply_unverified(2);
  reply_unverified(2);
  EXPECT_EQ(machine_.get_role(), "recovering");
  reply_unverified(1);
  EXPECT_EQ(machine_.get_role(), "follower");
}

TEST_F(RecoveryTranscriptTest, DelayedFirstRepliesBoundTheErrorOfAWrongLocalClock) {
  const Probe probe = wait_for_probe();
  const WallTime local_time = WallTime(probe.sent_at.time_since_epoch() + probe.clock_base);
  shard_.scheduler.run_for(20ms);
  for (const ReplicaIndex peer : {1, 2}) {
    receive_message(peer, 0, ProbeReply{probe, local_time - 1h, {}, {}, true});
  }
  ASSERT_EQ(machine_.get_role(), "follower");
  const WallTime site_time =
      machine_.node->get_replica().get_site_time({probe.sent_at, local_time});
  EXPECT_LE(std::chrono::abs(site_time - (local_time - 1h)), 25ms);
}

TEST_F(RecoveryTranscriptTest, LowersTheFloorWhenNoPeerHasItsEntryAnyMore) {
  report_floor(1, make_position(1, 2));
  receive_message(1, 1, Append{.entries = {{Term{1}, "a"}}});
  EXPECT_EQ(machine_.get_role(), "recovering");
  answer_probe(wait_for_probe(), 1, make_position(1, 1));
  receive_message(1, 2, VoteRequest{.last_position = make_position(1, 1)});
  EXPECT_TRUE(find_sent<VoteGrant>(1));
}

TEST_F(RecoveryTranscriptTest, LaterLeaderEndsTheCopyAndOverwritesAnUncommittedFloor) {
  report_floor(1, make_position(1, 9));
  const CopyId copy_id = request_pre_vote(1, 1, make_position(1, 9));
  const Append copied{.entries = {{Term{1}, "a"}, {Term{1}, "b"}, {Term{1}, "c"}}};
  receive_message(1, 1, copied, kAfterSync, copy_id);
  ASSERT_EQ(get_last_index(), 3);
  EXPECT_FALSE(machine_.node->get_replica().get_leader());

  receive_message(2, 2,
                  Append{.token = 1, .previous = make_position(1, 1), .entries = {{Term{2}, ""}}},
                  kBeforeSync);
  EXPECT_EQ(find_sent<Ack>(2).value().readiness, Readiness::kRecovering);
  receive_message(1, 1, copied, kAfterSync, copy_id);
  EXPECT_EQ(get_last_index(), 2);
  EXPECT_NE(find_sent<Ack>(2).value().readiness, Readiness::kRecovering);
}

TEST_F(RecoveryTranscriptTest, CopiesFromTheMostUpToDateCandidateThatReachesTheFloor) {
  report_floor(3, make_position(1, 10));
  EXPECT_EQ(request_pre_vote(1, 3, make_position(1, 9)), kNoCopy);
  const CopyId first_id = request_pre_vote(1, 3, make_position(1, 10));
  const CheckpointInfo checkpoint{make_position(1, 5), 3, 3, kThreeVoters};
  receive_message(1, 3, CheckpointChunk{checkpoint, 0, "a"}, kAfterSync, first_id);
  EXPECT_EQ(find_sent<Ack>(1).value().chunk_count, 1);

  const CopyId second_id = request_pre_vote(2, 3, make_position(2, 6));
  EXPECT_EQ(request_pre_vote(1, 3, make_position(1, 10)), second_id);
  receive_message(1, 3, CheckpointChunk{checkpoint, 0, "a"}, kAfterSync, first_id);
  receive_message(2, 3, Append{.token = 1}, kAfterSync, second_id);
  EXPECT_EQ(find_sent<Ack>(2).value().chunk_count, 0);
}

TEST_F(RecoveryTranscriptTest, ReplacesASilentSource) {
  report_floor(1, make_position(1, 5));
  request_pre_vote(1, 1, make_position(1, 9));
  shard_.scheduler.run_for(100ms);
  request_pre_vote(2, 1, make_position(1, 5));
  EXPECT_EQ(find_sent<CopyRequest>(2).value().target, make_position(1, 5));
}

TEST_F(RecoveryTranscriptTest, EndsTheCopyWhenItsSourceRestarts) {
  report_floor(1, make_position(1, 5));
  const CopyId copy_id = request_pre_vote(1, 1, make_position(1, 5));
  ++restart_epochs_[1];
  receive_message(1, 1, Append{.entries = {{Term{1}, "a"}}}, kAfterSync, copy_id);
  EXPECT_EQ(get_last_index(), 0);
  EXPECT_NE(request_pre_vote(1, 1, make_position(1, 5)), copy_id);
}

TEST_F(RecoveryTranscriptTest, RejectsASourceThatDivergesFromTheCommittedEntries) {
  report_floor(3, make_position(2, 2));
  receive_message(2, 3, Append{.commit_index = LogIndex{2}, .entries = {{Term{1}, "a"}}}, 20ms);
  ASSERT_EQ(machine_.node->get_applied_count(), 1);
  const CopyId copy_id = request_pre_vote(1, 3, make_position(2, 2));
  ASSERT_NE(copy_id, kNoCopy);
  receive_message(1, 3, Append{.previous = make_position(2, 1), .entries = {{Term{2}, "y"}}},
                  kAfterSync, copy_id);
  EXPECT_EQ(get_last_index(), 1);
}

TEST_F(RecoveryTranscriptTest, SourceStreamsOnlyWhileItsLogHasTheTarget) {
  answer_probe(wait_for_probe(), 0);
  receive_message(1, 1, Append{.entries = {{Term{1}, "a"}}});
  const CopyRequest request{make_position(1, 1)};
  receive_message(2, 2, request, kAfterSync, CopyId{7});
  EXPECT_EQ(find_sent<Append>(2).value().previous, request.target);
  receive_message(1, 2, Append{.entries = {{Term{2}, ""}}});
  receive_message(2, 2, request, 10ms, CopyId{7});
  EXPECT_FALSE(find_sent<Append>(2));
}

TEST_F(RecoveryTranscriptTest, LeaderCountsARecoveringFollowerTowardNoMajority) {
  answer_probe(wait_for_probe(), 0);
  win_election(0);
  Ack ack{find_sent<Append>(1).value().token, 1, LogIndex{1}, LogIndex{1}};
  receive_message(1, 1, ack);
  Replica& replica = machine_.node->get_replica();
  replica.propose_entry("a");
  const std::uint64_t round = replica.request_confirmation();
  receive_message(1, 1, TermNotice{});

  ack = {.token = find_sent<Append>(2).value().token,
         .matched_index = LogIndex{2},
         .durable_index = LogIndex{2},
         .readiness = Readiness::kRecovering};
  for (ack.sequence = 1; ack.sequence <= 25; ++ack.sequence) {
    receive_message(2, 1, ack);
  }
  EXPECT_LT(replica.get_confirmed_round(), round);
  EXPECT_EQ(machine_.node->get_status().commit_index, LogIndex{1});
  EXPECT_EQ(machine_.node->get_counter("step_downs"), 1);
}

}  // namespace
}  // namespace firmdb::replication
