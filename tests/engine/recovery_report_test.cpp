// What a recovery's source cannot prove is reported, and is neither repeated nor taken for absent.
#include "sim/workloads/subscriber.h"
#include "tests/engine/backup_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kTableOptions = "WITH (site_column = site)";

class RecoveryReportTest : public BackupFixture {
 public:
  using BackupFixture::BackupFixture;
};

TEST_F(RecoveryReportTest, ChildThatMayHaveRunAtTheLostSiteIsNotRetried) {
  define(R"(
    CREATE PROCEDURE order_shed() LANGUAGE plpgsql AS $$ BEGIN
      PERFORM trigger_transaction(shed_pair(0, 1), site => 3, idempotency_key => 'pair'); END $$;
    CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 100 DO ALSO
      SELECT trigger_transaction(order_shed()))");
  run_for(100ms);
  publish_flow(1, 0, 200);
  run_until_sent<site::Resolve>(3);
  // Site 3 is lost after the commit, and site 1 never gets the result.
  faults.isolate_sites({1}, Direction::kBoth, 300ms);
  faults.cut_power(cluster.list_replicas(1), 300ms);
  run_for(30ms);
  const SourceFactory replica = copy_replicas({&get_leader(3)});
  destroy_site(3);
  run_for(1s);
  const auto publish_overload = [&] {
    for (int count = 0; count < 10; ++count) {
      publish_flow(1, 0, 200);
      run_for(100ms);
    }
  };
  publish_overload();
  EXPECT_THAT(recover_sites({3}, replica).canceled_firings,
              ElementsAre(Field(&state::PendingFiring::procedure, "shed_pair")));
  publish_overload();
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
  EXPECT_THAT(query_rows(1,
                         "SELECT status FROM firmdb_transactions WHERE site = 3 AND "
                         "reason = 'canceled'"),
              ElementsAre(Row{"outcome_unknown"}));
}

TEST_F(RecoveryReportTest, DisarmingThatOnlyTheLostSiteHasIsKept) {
  define(
      "CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 100 DO ALSO "
      "SELECT trigger_transaction(shed(0, 0, 1))");
  run_for(100ms);
  faults.isolate_sites({3}, Direction::kBoth, 1s);
  run_for(300ms);
  submit_sql(3, "CALL disarm_rule('overload')");
  run_for(300ms);
  const SourceFactory replica = copy_replicas({&get_leader(3)});
  destroy_site(3);
  recover_sites({3}, replica);
  run_for(500ms);
  publish_flow(3, 0, 200);
  publish_flow(1, 0, 200);
  run_for(200ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
}

TEST_F(RecoveryReportTest, TableWithAReusedIdGetsNoRows) {
  write_backup();
  faults.isolate_sites({0}, Direction::kBoth, 400ms);
  clients[0]->start_request<Result<DefinitionResult>>(
      &ClientCore::apply_definitions,
      fmt::format("CREATE TABLE note (site integer PRIMARY KEY) {}", kTableOptions));
  run_for(100ms);
  commit_sql(0, "INSERT INTO note VALUES (0)");
  const SourceFactory replica = copy_replicas({&get_leader(0)});
  destroy_site(0);
  recover_sites({0}, backup_source);
  reconnect_clients();
  define(fmt::format("CREATE TABLE command (site integer PRIMARY KEY) {}", kTableOptions));
  run_for(100ms);
  destroy_site(0);
  EXPECT_THAT(recover_sites({0}, replica).warnings, ElementsAre(HasSubstr("table note")));
  run_for(500ms);
  EXPECT_THAT(query_rows(1, "SELECT * FROM command"), IsEmpty());
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
}

TEST_F(RecoveryReportTest, DiscardedDropTableHasNoEffect) {
  define(fmt::format("CREATE TABLE note (site integer PRIMARY KEY) {}", kTableOptions));
  commit_sql(0, "INSERT INTO note VALUES (0), (1)");
  Node& leader = get_leader(0);
  ClientProcess& administrator = connect_client(0, "admin");
  run_for(100ms);
  faults.isolate_node(leader, Direction::kBoth, false, 300ms);
  administrator.start_request<Result<DefinitionResult>>(&ClientCore::apply_definitions,
                                                        std::string("DROP TABLE note"));
  run_for(6ms);
  administrator.get_process().pause();
  const SourceFactory replica = copy_replicas({&leader});
  run_for(1s);
  commit_sql(1, "CALL shed_pair(0, 1)");
  destroy_site(0);
  EXPECT_THAT(
      recover_sites({0}, replica).warnings,
      testing::Contains(testing::AllOf(HasSubstr("ignored"), HasSubstr("drop table note"))));
  run_for(500ms);
  EXPECT_EQ(query_rows(1, "SELECT * FROM note").size(), 2);
}

TEST_F(RecoveryReportTest, RowOfATransactionThatMayBeAbortedIsListed) {
  // One of these copies ends with the commit record, which the other replicas may lack.
  faults.isolate_sites({3}, Direction::kBoth, 400ms);
  run_for(200ms);
  const Submission submission = submit_sql(3, "CALL shed(3, 0, 1)");
  std::vector<SourceFactory> copies;
  for (int count = 0; count < 40; ++count) {
    run_for(200us);
    copies.push_back(copy_replicas({&get_leader(3)}));
  }
  destroy_site(3);
  const auto first = std::ranges::find_if(copies, [&](const SourceFactory& copy) {
    return !recover_sites({3}, copy, true).unconfirmed_transactions.empty();
  });
  ASSERT_NE(first, copies.end());
  EXPECT_THAT(recover_sites({3}, copies.back(), true).unconfirmed_transactions, IsEmpty());
  EXPECT_THAT(recover_sites({3}, *first).unconfirmed_transactions, ElementsAre(submission.id));
  run_for(500ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 1);
}

TEST_F(RecoveryReportTest, ReportOfSeveralLostSitesSaysThatItIsIncomplete) {
  write_backup();
  commit_sql(2, "INSERT INTO feeder VALUES (2, 9, 1), (3, 9, 1)");
  destroy_sites({2, 3});
  EXPECT_THAT(format_report(recover_sites({2, 3}, backup_source)), HasSubstr("incomplete"));
}

TEST_F(RecoveryReportTest, BackupOfAnotherClusterWithTheSameIncarnationIsRefused) {
  BackupClient client(cluster, 0);
  backup::write_backup(client, backup_path, {}, "staging");
  destroy_site(3);
  expect_refusal({3}, backup_source, "another cluster");
}

TEST_F(RecoveryReportTest, NewNodesWithUnverifiedFilesAreRecovered) {
  destroy_site(3);
  run_for(1s);
  for (Node* const node : cluster.list_replicas(3)) {
    DiskImage image = node->get_disk().get_image();
    image.file_state.status = replication::FileStatus::kUnverified;
    faults.replace_disk(*node, std::move(image), 200ms);
  }
  run_for(2s);
  recover_sites({3}, kNoSource);
  commit_sql(0, "INSERT INTO feeder VALUES (3, 9, 1)");
}

/// The clocks of site 3 are 8 hours ahead for a second.
class SteppedSiteRecoveryTest : public RecoveryReportTest {
 public:
  static constexpr Duration kStep = std::chrono::hours(8);

  SteppedSiteRecoveryTest() {
    define(R"(CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 100 DO ALSO
              SELECT trigger_transaction(shed(3, 0, 1), hold_off => '1s'))");
    faults.step_clocks(cluster.list_nodes_at(3), kStep, 1s);
    run_for(500ms);
    reconnect_clients();
    publish_flow(3, 0, 200, -kStep);
    run_for(4s);
    reconnect_clients();
    publish_flow(3, 0, 50);
    EXPECT_EQ(get_load(3, 0), kInitialLoad - 1);
  }

  void recover_from_replica() {
    const SourceFactory replica = copy_replicas({&get_leader(3)});
    destroy_site(3);
    recover_sites({3}, replica);
    run_for(500ms);
    reconnect_clients();
  }
};

TEST_F(SteppedSiteRecoveryTest, CommitIsNotDenied) {
  const Submission submission = commit_sql(3, "CALL shed_pair(1, 1)");
  recover_from_replica();
  EXPECT_EQ(fetch_outcome(submission.id).decision.error.reason, Reason::kNotRetained);
}

TEST_F(SteppedSiteRecoveryTest, EndedHoldOffStaysEnded) {
  recover_from_replica();
  publish_flow(3, 0, 200);
  run_for(200ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 2);
}

TEST_F(SteppedSiteRecoveryTest, ReportDatesTheBackupByItsSiteTime) {
  write_backup();
  const WallTime saved_at = cluster.get_time();
  destroy_site(1);
  EXPECT_LE(recover_sites({1}, backup_source).source_times.at(get_first_shard(1)), saved_at);
}

TEST_F(RecoveryReportTest, CallOfAnOldNodeRaisesAWarning) {
  destroy_site(3);
  recover_sites({3}, kNoSource);
  run_for(15s);
  EXPECT_THAT(get_leader(0).get_shard().get_status().warnings, IsEmpty());
  deliver_fence_notices(0, 3);
  EXPECT_THAT(get_leader(0).get_shard().get_status().warnings,
              ElementsAre(HasSubstr("may have acknowledged commits")));
}

TEST_F(RecoveryReportTest, SequenceNumbersRiseWithEachRecovery) {
  const auto fetch_numbers = [&] {
    reconnect_clients();
    follow_streams(cluster, *clients[3], subscriptions.emplace_back(Subscription{3}));
    run_for(100ms);
    commit_sql(3, "INSERT INTO feeder VALUES (3, 9, 1)");
    const Row row = query_rows(3,
                               "SELECT first_sequence + event_count FROM firmdb_event_logs "
                               "WHERE site = 3 AND name = 'firmdb_events'")
                        .at(0);
    return std::pair(subscriptions.back().changes.entries.back().sequence,
                     std::get<std::int64_t>(row.at(0)));
  };
  auto previous = fetch_numbers();
  for (int count = 0; count < 6; ++count) {
    destroy_site(3);
    recover_sites({3}, kNoSource);
    const auto current = fetch_numbers();
    EXPECT_GT(current.first, previous.first);
    EXPECT_GT(current.second, previous.second);
    previous = current;
  }
}

TEST_F(RecoveryReportTest, DelayedCommandNeverFencesTheRecoveredSite) {
  write_backup();
  // The first command is interrupted after `first_count` rounds of calls, and is repeated while the
  // second waits after `second_count`.
  for (int first_count = 3; first_count < 8; ++first_count) {
    for (int second_count = 2; second_count < 7; ++second_count) {
      destroy_site(3);
      EXPECT_THROW(recover_sites({3}, backup_source, false, first_count), Interruption);
      run_for(50ms);
      bool is_recovered = false;
      const auto try_recover = [&](const std::function<void()>& recover) {
        try {
          recover();
          is_recovered = true;
        } catch (const std::runtime_error&) {
          SUCCEED() << "one of two commands may be refused";
        }
      };
      SimulatedEnvironment delayed(cluster);
      delayed.before_calls = [&, count = 0]() mutable {
        if (count++ == second_count) {
          try_recover([&] { recover_sites({3}, backup_source); });
        }
      };
      try_recover([&] {
        recovery::recover_sites(delayed, make_recovery_options(cluster, {3}), *kNoSource());
      });
      if (!is_recovered) {
        recover_sites({3}, backup_source);
      }
      run_for(500ms);
      ASSERT_THAT(run_sql(0, "INSERT INTO feeder VALUES (3, 9, 1)"), is_committed())
          << first_count << " " << second_count;
    }
  }
}

/// Site 0 is cut off after its proposal, which its witnesses commit. They are saved, and then lost.
class LostWitnessesTest : public RecoveryReportTest {
 public:
  LostWitnessesTest() {
    submission = submit_sql(0, "CALL shed(1, 0, 1)", {.timeout = 30s});
    run_until_sent<site::BallotMessage>(0);
    run_for(kRoundTrip / 2 + 200us);
    faults.isolate_sites({0}, Direction::kBoth, 3s);
    run_for(1s);
    write_backup({get_first_shard(0)});
    destroy_sites({1, 2});
    run_for(2s);
  }

  Submission submission;
};

TEST_F(LostWitnessesTest, CommitInTheBackupStands) {
  EXPECT_THAT(recover_sites({1, 2}, backup_source).discarded_transactions, IsEmpty());
  EXPECT_THAT(wait_for_answer(submission), is_committed());
  run_for(1s);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
}

TEST_F(LostWitnessesTest, CommitInABackupOfFormat3IsListedAndNotRepeated) {
  downgrade_backup();
  EXPECT_THAT(recover_sites({1, 2}, backup_source).discarded_transactions,
              ElementsAre(submission.id));
  EXPECT_EQ(wait_for_answer(submission).status, Status::kAborted);
  run_for(1s);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
}

class SkippedShardTest : public RecoveryReportTest {
 public:
  SkippedShardTest()
      : RecoveryReportTest([](ClusterOptions& options) { options.shard_counts = {1, 1, 2}; }) {}
};

TEST_F(SkippedShardTest, CommitBetweenSiblingsIsHalfLost) {
  define(
      "CREATE TABLE entry (site integer, account integer, PRIMARY KEY (site, account)) "
      "WITH (site_column = site, shard_column = account, shard_range_size = 1)");
  const Submission transfer = commit_sql(2, "INSERT INTO entry VALUES (2, 0), (2, 1)");
  write_backup({make_shard_id(2, 1)});
  destroy_sites({2});
  EXPECT_THAT(
      recover_sites({2}, backup_source).commits,
      ElementsAre(testing::FieldsAre(transfer.id, testing::_, ElementsAre(make_shard_id(2, 1)),
                                     ElementsAre(make_shard_id(2, 0)))));
}

}  // namespace
}  // namespace firmdb::sim
