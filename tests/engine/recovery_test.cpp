// Revocation and recovery of an attempt at site 0, with witnesses 1 and 2 and participant 3.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class RecoveryTest : public EngineTest {
 public:
  Submission submit_write(Duration timeout) {
    return submit_call(0, "shed_pair", {0, 10}, {timeout, kMaxCriticality});
  }
  void pause_site(SiteId site) { faults.pause_nodes(cluster.list_nodes_at(site), 1s); }
  void pause_leader(SiteId site) { faults.pause_nodes({&get_leader(site)}, 1s); }

  /// Returns when the next leader of `site` has just started to serve.
  void replace_leader(SiteId site) {
    faults.kill_nodes({&get_leader(site)}, 1s);
    ASSERT_TRUE(cluster.get_scheduler().run_until(
        [&] { return cluster.find_leader(site) != nullptr; }, 1s));
  }

  /// Returns the time until `site` has a running leader without locks.
  Duration measure_release_time(SiteId site = 3) {
    const WallTime start_time = cluster.get_time();
    const auto has_released = [](Node* node) {
      return node->is_running_leader() && node->get_shard().list_locks().empty();
    };
    while (std::ranges::none_of(cluster.list_replicas(site), has_released) &&
           cluster.get_time() < start_time + 500ms) {
      run_for(100us);
    }
    return cluster.get_time() - start_time;
  }
};

TEST_F(RecoveryTest, RevocationOverridesARecoveryInOneRoundTrip) {
  pause_site(2);
  const Submission call = submit_write(50ms);
  run_until_sent<site::BallotMessage>(0);
  faults.pause_nodes(cluster.list_nodes_at(0), call.deadline + 1ms - cluster.get_time());
  EXPECT_THAT(wait_for_answer(call), is_aborted(Reason::kDeadlineMissed));
  EXPECT_LT(call.answer->completed_at, faults.get_repair_time() + kRoundTrip + 3ms);
  EXPECT_EQ(get_counter("witness_ballots"), 1);
  EXPECT_EQ(get_counter("home_ballots"), 0);
}

TEST_F(RecoveryTest, SlightlyLateHomeAbortsInTimeIfTheRecoveryStalls) {
  const Submission call = submit_write(50ms);
  run_until_sent<site::BallotMessage>(0);
  faults.pause_nodes(cluster.list_nodes_at(0), call.deadline + 1ms - cluster.get_time());
  run_until_sent<site::BallotMessage>(1);
  faults.slow_disks(cluster.list_nodes_at(2), 100ms, 100ms);
  EXPECT_THAT(wait_for_answer(call), is_aborted(Reason::kDeadlineMissed));
  measure_release_time();
  EXPECT_LE(cluster.get_time(), call.deadline + kAnswerGrace);
}

// The witnesses cannot recover, so only home could choose commit.
TEST_F(RecoveryTest, NewHomeLeaderDoesNotCommitAfterAReadingHasExpired) {
  publish_flow(0, 0, 1, kValidity - 70ms);
  const WallTime expires_at = cluster.get_time() + 70ms;
  const Submission call = submit_sql(0, R"(DO $$ BEGIN
      IF (SELECT mw FROM flow WHERE site = 0 AND line = 0) > 0 THEN CALL shed_pair(0, 10); END IF;
      END $$)",
                                     {300ms, kMaxCriticality});
  run_until_sent<site::YesVote>(3);
  pause_site(2);
  run_until_sent<site::BallotMessage>(0);
  faults.kill_nodes({&get_leader(0)}, 1s);
  faults.pause_nodes({&cluster.get_node({0, 1}), &cluster.get_node({0, 2})},
                     expires_at + 5ms - cluster.get_time());
  EXPECT_THAT(wait_for_answer(call), is_aborted(Reason::kStaleReading));
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

// Without a pause, home logs the commit. With one, it does so after the deadline, or learns that
// recovery chose commit.
TEST_F(RecoveryTest, CommitIsNotReportedAsDecidedBeforeAWitnessAcceptedIt) {
  for (const Duration pause_after_deadline : {-50ms, 1ms, 100ms}) {
    const Submission call = submit_write(50ms);
    run_until_sent<site::BallotMessage>(0);
    const WallTime proposed_at = cluster.get_time();
    faults.pause_nodes(cluster.list_nodes_at(0),
                       std::max(call.deadline + pause_after_deadline - proposed_at, Duration()));
    run_for(500ms);
    const Decision decision = fetch_outcome(call.id).decision;
    EXPECT_THAT(decision, is_committed());
    EXPECT_GE(decision.decided_at, proposed_at + (kRoundTrip / 2));
    EXPECT_LE(decision.decided_at, call.deadline);
  }
}

TEST_F(RecoveryTest, NewLeaderReservesItsMeasuredLogWriteTime) {
  faults.slow_disks(cluster.list_nodes_at(0), 1500us, 10s);
  Duration control_point{};
  for (int count = 0; count < 20; ++count) {
    control_point = wait_for_answer(submit_write(60ms)).timeline.control_point;
  }
  pause_leader(0);
  const Submission call = submit_write(60ms);
  const Timeline timeline = wait_for_answer(call).timeline;
  EXPECT_NEAR((timeline.started_at + timeline.control_point - call.submitted_at) / 1.0ms,
              control_point / 1.0ms, 2.5);
}

TEST_F(RecoveryTest, SlowSyncsMoveTheControlPointOnlyIfTheyLast) {
  const auto write_after_slow_syncs = [&](Duration slow_time) {
    faults.slow_disks(cluster.list_nodes_at(0), 5ms, slow_time);
    for (Duration elapsed{}; elapsed < slow_time; elapsed += 1ms) {
      submit_call(0, "shed", {0, 1, -1});
      run_for(1ms);
    }
    return wait_for_answer(submit_write(50ms));
  };
  EXPECT_THAT(write_after_slow_syncs(50ms), is_committed());
  EXPECT_THAT(write_after_slow_syncs(250ms), ends_with(Status::kRefused, Reason::kDeadlineMissed));
}

// The deadline is too distant for the witnesses to copy their acceptances to home's followers.
TEST_F(RecoveryTest, NewHomeLeaderCommitsWhatAWitnessHasAccepted) {
  const Submission call = submit_write(200ms);
  run_until_sent<site::BallotMessage>(0);
  replace_leader(0);
  const WallTime elected_at = cluster.get_time();
  EXPECT_THAT(wait_for_answer(call), is_committed());
  EXPECT_LT((call.answer->completed_at - elected_at).count(), 15'000);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RecoveryTest, CommitAtHomeCancelsARequestedRecovery) {
  const Timeline timeline = wait_for_answer(submit_write(50ms)).timeline;
  const Submission call = submit_write(50ms - (timeline.control_point - timeline.proposed) + 13ms);
  run_until_sent<site::Recover>(3);
  EXPECT_THAT(wait_for_answer(call), is_committed());
  run_for(50ms);
  EXPECT_EQ(get_counter("witness_ballots"), 0);
}

TEST_F(RecoveryTest, SecondWitnessAnnouncesAbortWithoutTheFirst) {
  submit_write(50ms);
  run_until_sent<site::Prepare>(0);
  pause_site(0);
  run_until_sent<site::BallotMessage>(1);
  pause_site(1);
  EXPECT_LT(measure_release_time(), kRoundTrip + 3ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(RecoveryTest, FailoverOfTheSecondWitnessLosesNoBallot) {
  submit_write(50ms);
  run_until_sent<site::Prepare>(0);
  pause_site(0);
  run_until_sent<site::BallotMessage>(1);
  pause_leader(2);
  EXPECT_LT(measure_release_time(), 15ms + (kRoundTrip / 2));
}

// Too many ballots for copies to the followers go to the second witness's failed leader. The next
// one appears before their promises are logged.
TEST_F(RecoveryTest, UnloggedBallotIsRepeatedForANewLeader) {
  for (int count = 0; count < 300; ++count) {
    submit_call(0, "shed", {3, count % 4, -1}, {50ms, kMaxCriticality});
  }
  run_until_sent<site::BallotMessage>(1);
  run_for(kRoundTrip / 4);
  pause_site(0);
  run_until_sent<site::Recover>(3);
  faults.slow_disks(cluster.list_nodes_at(1), 20ms, 10ms);
  pause_leader(2);
  EXPECT_LT(measure_release_time().count(), 42'000);
}

// Site 1 is also the only participant, so its followers have received no Recover.
TEST_F(RecoveryTest, FailoverOfTheFirstWitnessLosesNoAcceptance) {
  submit_call(0, "shed", {1, 0, 10}, {50ms, kMaxCriticality});
  run_until_sent<site::BallotMessage>(0);
  pause_site(0);
  run_until_sent<site::Recover>(1);
  run_until_sent<site::BallotMessage>(2);
  pause_site(2);
  pause_leader(1);
  EXPECT_LT(measure_release_time(1), 16ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 10);
}

TEST_F(RecoveryTest, FailoverOfTheParticipantLosesNoDecision) {
  submit_write(50ms);
  run_until_sent<site::BallotMessage>(0);
  pause_site(0);
  run_until_sent<site::Resolve>(1);
  pause_leader(3);
  EXPECT_LT(measure_release_time(), 15ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RecoveryTest, NewLeaderLogsABufferedDecisionInItsFirstEntry) {
  submit_write(50ms);
  run_until_sent<site::BallotMessage>(0);
  pause_site(0);
  run_until_sent<site::Resolve>(1);
  replace_leader(3);
  EXPECT_EQ(count_locks(3), 0);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RecoveryTest, NewLeaderLogsABufferedBallotInItsFirstEntry) {
  submit_write(50ms);
  run_until_sent<site::Prepare>(0);
  pause_site(0);
  run_until_sent<site::BallotMessage>(1);
  replace_leader(2);
  pause_site(2);
  EXPECT_LT(measure_release_time(), kRoundTrip);
}

TEST_F(RecoveryTest, SilentHomeLeavesTimeForAFailoverAtEachOtherSite) {
  const Submission call = submit_write(110ms);
  run_until_sent<site::BallotMessage>(0);
  pause_site(0);
  run_until_sent<site::Recover>(3);
  pause_leader(1);
  run_until_sent<site::BallotMessage>(1);
  pause_leader(2);
  run_until_sent<site::Resolve>(1);
  pause_leader(3);
  measure_release_time();
  EXPECT_LE(cluster.get_time(), call.deadline + kAnswerGrace);
}

// The participant's request for recovery reaches the first witness before the proposal.
TEST_F(RecoveryTest, RecoveryDoesNotRejectAProposalAtTheControlPoint) {
  const Duration control_point = wait_for_answer(submit_write(50ms)).timeline.control_point;
  run_for(3 * kRoundTrip);
  const Submission call = submit_write(50ms);
  for (sim::Node* node : cluster.list_nodes_at(3)) {
    node->get_disk().stall_syncs(control_point - (kRoundTrip / 2) - 500us);
  }
  pause_site(2);
  const Decision answer = wait_for_answer(call);
  EXPECT_THAT(answer, is_committed());
  EXPECT_GT(answer.timeline.proposed, control_point - 1ms);
}

TEST_F(RecoveryTest, RejectedProposalIsRevokedWhenTheSecondReplyIsDue) {
  const Duration control_point = wait_for_answer(submit_write(50ms)).timeline.control_point;
  run_for(3 * kRoundTrip);
  faults.slow_disks(cluster.list_nodes_at(2), 1s, 1s);
  const Submission call = submit_write(50ms);
  run_until_sent<site::Prepare>(0);
  // The first witness does not wait for the proposal of a silent home.
  faults.pause_nodes(cluster.list_nodes_at(0), control_point - 1ms);
  const Decision answer = wait_for_answer(call);
  EXPECT_THAT(answer, is_aborted(Reason::kDeadlineMissed));
  EXPECT_LT(call.get_latency(), answer.timeline.proposed + (2 * kRoundTrip) + 5ms);
}

TEST_F(RecoveryTest, NewHomeLeaderCommitsOnABufferedAcceptance) {
  const Submission call = submit_write(50ms);
  run_until_sent<site::BallotMessage>(0);
  run_for(kRoundTrip / 2);
  pause_leader(0);
  run_for(2ms);
  pause_site(1);
  pause_site(2);
  EXPECT_THAT(wait_for_answer(call), is_committed());
  EXPECT_LT(measure_release_time(), kRoundTrip);
}

TEST_F(RecoveryTest, NewHomeLeaderIgnoresAnAcceptanceAfterARevocation) {
  faults.slow_disks(cluster.list_nodes_at(1), 27ms, 20ms);
  pause_site(2);
  const Submission call = submit_write(50ms);
  run_until_sent<site::BallotMessage>(0);
  run_for(5ms);
  run_until_sent<site::BallotMessage>(0);
  run_until_sent<site::BallotMessage>(1);
  pause_leader(0);
  EXPECT_NE(wait_for_answer(call).status, Status::kCommitted);
  run_for(100ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(RecoveryTest, AcceptanceCancelsARevocationThatIsNotYetSent) {
  pause_site(2);
  const Submission call = submit_write(50ms);
  run_until_sent<site::BallotMessage>(0);
  faults.slow_disks(cluster.list_nodes_at(1), 18ms, 10ms);
  faults.slow_disks(cluster.list_nodes_at(0), 15ms, 30ms);
  EXPECT_THAT(wait_for_answer(call), is_committed());
  EXPECT_EQ(get_counter("revocations"), 1);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

// The second witness's new leader appears while home logs the commit that follows its promise.
TEST_F(RecoveryTest, CancelledRevocationIsNotSentToANewLeader) {
  const Submission call = submit_write(50ms);
  run_until_sent<site::YesVote>(3);
  faults.isolate_sites({2}, Direction::kIncoming, 1s);
  run_until_sent<site::BallotMessage>(0);
  faults.slow_disks(cluster.list_nodes_at(1), 18ms, 10ms);
  faults.slow_disks(cluster.list_nodes_at(0), 15ms, 60ms);
  int revocation_count = 0;
  cluster.get_world().send_observer = [&](const Host& /*sender*/, ByteView message) {
    if (static_cast<Channel>(message.front()) == Channel::kSite) {
      const site::Message body = decode_bytes<site::Envelope>(message).value().message;
      const auto* ballot = std::get_if<site::BallotMessage>(&body);
      revocation_count += ballot != nullptr && ballot->request.input.has_accepted_abort() ? 1 : 0;
    }
  };
  run_for(33ms);
  faults.transfer_leadership(get_leader(2));
  run_until(call.deadline + 100ms);
  cluster.get_world().send_observer = nullptr;
  EXPECT_EQ(get_counter("revocations"), 1);
  EXPECT_EQ(revocation_count, 0);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(RecoveryTest, AcceptanceAfterTheDeadlineCancelsNoRevocationIfAWitnessIsSilent) {
  pause_site(2);
  const Submission call = submit_write(50ms);
  run_until_sent<site::BallotMessage>(0);
  // The witness has appended its acceptance, which reaches home 2 ms after the deadline.
  run_for((kRoundTrip / 2) + 200us);
  faults.pause_nodes(cluster.list_nodes_at(1), call.deadline - 3ms - cluster.get_time());
  faults.slow_disks(cluster.list_nodes_at(0), 30ms, 60ms);
  run_for(200ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(RecoveryTest, ParticipantAlsoAsksTheFollowersOfAWitness) {
  submit_write(50ms);
  run_until_sent<site::YesVote>(3);
  pause_site(0);

  run_until_sent<site::Recover>(3);
  pause_site(3);
  pause_leader(1);
  run_for(20ms);
  EXPECT_EQ(get_counter("witness_ballots"), 1);
}

TEST_F(RecoveryTest, SilentWitnessIsReplacedBeforeItIsUnreachable) {
  pause_site(1);
  run_for(50ms);
  submit_write(50ms);
  run_until_sent<site::YesVote>(3);
  EXPECT_THAT(get_leader(3).get_shard().list_locks().at(0).witnesses,
              testing::ElementsAre(ShardId{2}, ShardId{3}));
}

class ThreeSiteRecoveryTest : public EngineTest {
 public:
  ThreeSiteRecoveryTest()
      : EngineTest([](ClusterOptions& options) {
          options.site_count = 3;
          options.links.base_round_trip = 6ms;
        }) {}
};

TEST_F(ThreeSiteRecoveryTest, SilentWitnessReservesARevocationByTheNextLeader) {
  const auto measure_control_point = [&] {
    return run_sql(0, "CALL shed(1, 0, 1)", {50ms}).timeline.control_point;
  };
  const Duration control_point = measure_control_point();
  faults.pause_nodes(cluster.list_nodes_at(2), 1s);
  run_for(30ms);
  EXPECT_LT(measure_control_point(), control_point - 1ms);
}

class FiveReplicaTest : public EngineTest {
 public:
  FiveReplicaTest() : EngineTest([](ClusterOptions& options) { options.replica_count = 5; }) {}
};

TEST_F(FiveReplicaTest, AnswersAreKnownIfTheSuccessorFailsToo) {
  std::vector<Submission> calls;
  for (Duration timeout = 1ms; timeout < 40ms; timeout += 1ms) {
    calls.push_back(submit_call(0, "shed", {0, 0, 1}, {timeout}));
  }
  faults.kill_nodes({&get_leader(0)}, 1s);
  while (cluster.find_leader(0) == nullptr) {
    run_for(100us);
  }
  faults.kill_nodes({&get_leader(0)}, 1s);
  for (const Submission& call : calls) {
    EXPECT_NE(wait_for_answer(call).status, Status::kOutcomeUnknown);
  }
}

template <unsigned kFailoverCount>
class FailoverReserveTest : public EngineTest {
 public:
  FailoverReserveTest()
      : EngineTest([](ClusterOptions& options) {
          options.placement = Placement::kNearestSites;
          options.engine.reserved_failover_count = kFailoverCount;
        }) {}
};
using OneFailoverReserveTest = FailoverReserveTest<1>;
using NoFailoverReserveTest = FailoverReserveTest<0>;

TEST_F(OneFailoverReserveTest, RefusesAShortDeadlineUnlessItIsReadOnly) {
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)", {55ms}),
              ends_with(Status::kRefused, Reason::kDeadlineMissed));
  EXPECT_THAT(run_sql(0, "SELECT load_kw FROM feeder WHERE site = 3 AND id = 0",
                      {.timeout = 55ms, .is_read_only = true}),
              is_committed());
}

TEST_F(OneFailoverReserveTest, RefusesARequestForAMissingCatalogBeforeTheReservedTime) {
  cluster.get_world().links.add_fault({[](const Host& sender, const Host& receiver) {
    return sender.node && receiver.node && sender.node->site != 3 && receiver.node->site == 3;
  }});
  const auto result = std::get<DefinitionResult>(clients[3]->run_request<Result<DefinitionResult>>(
      &client::ClientCore::apply_definitions, "DROP PROCEDURE shed_pair"));
  // The client requires a version once a leader of its home has reported it.
  Bytes report;
  cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
    auto reply = decode_bytes<protocol::Envelope<protocol::Reply>>(message);
    auto* info = reply ? std::get_if<protocol::LeaderInfo>(&reply->body) : nullptr;
    if (info != nullptr && info->is_leader && host.node && host.node->site == 3) {
      *info = {.is_leader = true, .catalog_version = result.catalog_version};
      report = encode_bytes(*reply);
    }
  };
  run_for(60ms);
  cluster.get_world().send_observer = nullptr;
  clients[3]->get_process().post_event(
      [&, leader = to_peer_id(get_leader(3).get_id())](Actor& client, Instant now) {
        client.on_message(leader, report, now);
      });
  run_for(60ms);
  const Submission call = submit_call(3, "shed", {3, 0, 1}, {150ms});
  EXPECT_THAT(wait_for_answer(call), ends_with(Status::kRefused, Reason::kDeadlineMissed));
  // A failover, the successor's log write and its answer, less the grace.
  constexpr Duration kReservedTime = 15ms + (7 * kRoundTrip / 2) + 8ms - kAnswerGrace;
  EXPECT_LT(call.answer->completed_at, call.deadline - kReservedTime);
}

TEST_F(NoFailoverReserveTest, CommitsWithAShortDeadline) {
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)", {70ms}), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
