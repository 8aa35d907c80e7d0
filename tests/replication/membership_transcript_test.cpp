// Transcripts of the membership rules. The names in comments are mutations of spec/replication.pml.
#include "tests/replication/transcript_fixture.h"

namespace firmdb::replication {
namespace {

const Configuration kJoint{make_replica_range(3), make_replica_range(5), ChangePhase::kJoint};

class MembershipTranscriptTest : public TranscriptTest {
 protected:
  /// Replica 1, the leader of term 1, sends an entry with `configuration` and falls silent.
  void follow_configuration(const Configuration& configuration) {
    answer_probe(wait_for_probe(), 0);
    receive_message(1, 1,
                    Append{.entries = {{Term{1}, "", kThreeVoters}, {Term{1}, "", configuration}}});
  }

  /// Returns a probe that promises no respondents.
  Probe wait_for_plain_probe() {
    Probe probe = wait_for_probe();
    probe.promised_respondents = {};
    return probe;
  }

  void report_log(ReplicaIndex peer, const Probe& probe, const Configuration& configuration) {
    receive_message(peer, 1,
                    ProbeReply{.probe = probe,
                               .wall_time = shard_.scheduler.get_time(),
                               .last_position = make_position(1, configuration == kJoint ? 2 : 1),
                               .is_caught_up = true,
                               .configuration = configuration});
  }

  bool has_floor() {
    receive_message(1, 1, Append{.token = ++token_});
    return find_sent<Ack>(1).has_value();
  }

  Token token_ = 0;
};

TEST_F(MembershipTranscriptTest, TruncationRestoresThePreviousConfiguration) {
  follow_configuration(kJoint);
  EXPECT_EQ(machine_.node->get_replica().get_configuration(), kJoint);
  receive_message(2, 2, Append{.previous = make_position(1, 1), .entries = {{Term{2}, ""}}});
  EXPECT_EQ(machine_.node->get_replica().get_configuration(), kThreeVoters);
}

// joint_needs_only_old, joint_needs_only_new
TEST_F(MembershipTranscriptTest, JointElectionAndCommitNeedBothMajorities) {
  follow_configuration(kJoint);
  shard_.wait_until([&] { return find_sent<VoteRequest>(3).has_value(); });
  const Token pre_vote_token = find_sent<VoteRequest>(3)->token;
  for (const ReplicaIndex voter : {3, 4, 2}) {
    EXPECT_EQ(machine_.node->get_replica().get_term(), Term{1});
    receive_message(voter, 1, VoteGrant{pre_vote_token, true});
  }
  const Token token = find_sent<VoteRequest>(3).value().token;
  for (const ReplicaIndex voter : {2, 3}) {
    EXPECT_EQ(machine_.get_role(), "candidate");
    receive_message(voter, 2, VoteGrant{token, false});
  }
  ASSERT_EQ(machine_.get_role(), "leader");
  const Ack ack{find_sent<Append>(3).value().token, 1, LogIndex{3}, LogIndex{3}};
  for (const ReplicaIndex voter : {2, 3}) {
    EXPECT_EQ(machine_.node->get_status().commit_index, LogIndex{});
    EXPECT_EQ(machine_.node->get_status().configuration, kJoint);
    receive_message(voter, 2, ack);
  }
  EXPECT_EQ(machine_.node->get_status().configuration.phase, ChangePhase::kRetiring);
}

// floor_from_own_configuration, floor_only_from_old
TEST_F(MembershipTranscriptTest, FloorNeedsRepliesFromTheNewSetOfTheGreatestLog) {
  const Probe probe = wait_for_probe();
  report_log(1, probe, kJoint);
  report_log(2, probe, kThreeVoters);
  EXPECT_FALSE(has_floor());
  report_log(3, probe, kJoint);
  EXPECT_TRUE(has_floor());
}

// floor_only_from_new
TEST_F(MembershipTranscriptTest, FloorNeedsRepliesFromTheOldSetOfTheGreatestLog) {
  const Probe probe = wait_for_plain_probe();
  for (const ReplicaIndex peer : {1, 3, 4}) {
    report_log(peer, probe, kJoint);
  }
  EXPECT_FALSE(has_floor());
  report_log(2, probe, kThreeVoters);
  EXPECT_TRUE(has_floor());
}

// nonmember_counts_itself
TEST_F(MembershipTranscriptTest, NonmemberIsNoRespondentOfItsOwn) {
  const Configuration others = make_stable_configuration(make_replica_set({1, 2, 3}));
  const Probe probe = wait_for_plain_probe();
  report_log(1, probe, others);
  EXPECT_FALSE(has_floor());
  report_log(2, probe, others);
  EXPECT_TRUE(has_floor());
}

// three_voters_keep_epoch
TEST_F(MembershipTranscriptTest, EpochChangesForAnyReplicaThatARestartedPeerMayNotAsk) {
  answer_probe(wait_for_probe(), 0);
  const auto get_epoch = [&](ReplicaIndex peer, std::uint64_t incarnation, ReplicaSet promise) {
    receive_message(peer, 0, Probe{.incarnation = incarnation, .promised_respondents = promise});
    return decode_bytes<Message>(sent_.back().encoded)->header.restart_epoch;
  };
  const std::uint64_t epoch = get_epoch(3, 5, {});
  EXPECT_EQ(get_epoch(1, 7, make_replica_range(3)), epoch);
  EXPECT_EQ(get_epoch(3, 5, {}), epoch + 1);
  EXPECT_EQ(get_epoch(1, 7, {}), epoch + 2);
  EXPECT_EQ(get_epoch(1, 7, {}), epoch + 2);
  EXPECT_EQ(get_epoch(1, 8, {}), epoch + 3);
}

// promise_broken
TEST_F(MembershipTranscriptTest, ReplyCountsOnlyWithTheRespondentsThatItsProbePromised) {
  const Configuration moved = make_stable_configuration(make_replica_set({0, 1, 3}));
  const Probe probe = wait_for_probe();
  ASSERT_EQ(probe.promised_respondents, make_replica_range(3));
  report_log(1, probe, moved);
  report_log(3, probe, moved);
  EXPECT_FALSE(has_floor());
  const Probe next_probe = wait_for_probe();
  report_log(1, next_probe, moved);
  report_log(3, next_probe, moved);
  EXPECT_TRUE(has_floor());
}

TEST_F(MembershipTranscriptTest, EmptyLogsWithOtherFirstVotersGiveNoFloor) {
  for (int round = 0; round < 3; ++round) {
    const Probe probe = wait_for_probe();
    for (const ReplicaIndex peer : {1, 2}) {
      receive_message(
          peer, 0,
          ProbeReply{.probe = probe,
                     .wall_time = shard_.scheduler.get_time(),
                     .configuration = make_stable_configuration(make_replica_range(5))});
    }
  }
  EXPECT_FALSE(has_floor());
}

TEST_F(MembershipTranscriptTest, LearnerIsLaggingUntilItHasAppliedAnEntryOfItsLeader) {
  follow_configuration({make_replica_set({1, 2}), make_replica_range(3), ChangePhase::kLearning});
  EXPECT_EQ(find_sent<Ack>(1).value().readiness, Readiness::kLagging);
  for (const Token token : {1, 2}) {
    receive_message(
        1, 1, Append{.token = token, .commit_index = LogIndex{2}, .previous = make_position(1, 2)});
  }
  EXPECT_GT(find_sent<Ack>(1).value().readiness, Readiness::kLagging);
}

TEST_F(MembershipTranscriptTest, RemovedVoterCampaignsOnlyUntilItsRemovalIsCommitted) {
  follow_configuration({make_replica_range(3), make_replica_set({1, 2}), ChangePhase::kRetiring});
  shard_.scheduler.run_for(12ms);
  EXPECT_EQ(machine_.disk.get_image().term, Term{1});
  shard_.scheduler.run_for(40ms);
  EXPECT_TRUE(find_sent<VoteRequest>(1));
  receive_message(1, 1,
                  Append{.commit_index = LogIndex{2},
                         .has_quorum = true,
                         .previous = make_position(1, 2),
                         .sequence = 1},
                  50ms);
  EXPECT_FALSE(find_sent<VoteRequest>(1));
}

}  // namespace
}  // namespace firmdb::replication
