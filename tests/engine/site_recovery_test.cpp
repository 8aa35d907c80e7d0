// `firmdb site recover` in simulated time. Site 0 has the witnesses 1 and 2.
#include "tests/engine/site_recovery_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

auto is_lost_commit(const Submission& submission, const std::vector<SiteId>& lacking_sites,
                    const std::vector<SiteId>& keeping_sites) {
  const auto to_shards = [](const std::vector<SiteId>& sites) {
    state::ShardList shards;
    std::ranges::transform(sites, std::back_inserter(shards), get_first_shard);
    return shards;
  };
  return FieldsAre(submission.id, submission.answer->value->decision.timestamp,
                   to_shards(lacking_sites), to_shards(keeping_sites));
}

TEST_F(SiteRecoveryTest, BackupLosesExactlyTheReportedCommits) {
  commit_sql(0, "CALL shed_pair(0, 1)");
  const SourceFactory backup = take_backup(*clients[1], {0});
  const Submission from_lost_home = commit_sql(0, "CALL shed_pair(0, 2)");
  const Submission from_other_home = commit_sql(1, "CALL shed_pair(0, 4)");
  const Submission only_at_lost_site = commit_sql(2, "CALL shed(0, 0, 8)");
  const Submission local = commit_sql(0, "CALL shed(0, 0, 16)");
  commit_sql(0, "CALL shed(3, 0, 32)");
  destroy_site(0);

  const auto expected = ElementsAre(is_lost_commit(from_lost_home, {0}, {3}),
                                    is_lost_commit(from_other_home, {0}, {3}),
                                    is_lost_commit(only_at_lost_site, {0}, {}));
  EXPECT_THAT(recover_sites({0}, backup, true).commits, expected);
  EXPECT_NE(run_sql(1, "CALL shed(0, 0, 1)").status, Status::kCommitted);
  const WallTime started_at = cluster.get_time();
  const recovery::LossReport report = recover_sites({0}, backup);
  EXPECT_LT(cluster.get_time() - started_at, 1s);
  EXPECT_THAT(report.commits, expected);
  EXPECT_TRUE(report.is_complete());
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 39);
  EXPECT_EQ(fetch_outcome(local.id).decision.status, Status::kOutcomeUnknown);

  commit_sql(0, "CALL shed_pair(1, 1)");
  commit_sql(3, "CALL shed_pair(1, 1)");
  EXPECT_THAT(recover_sites({0}, backup).commits, expected);
  faults.cut_power(cluster.list_replicas(0), 10ms);
  run_for(1s);
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 2);
}

/// The parameter is the home of the transactions. Site 3 is lost, and no site has a feeder 99.
class UnwrittenSiteTest : public SiteRecoveryTest, public testing::WithParamInterface<SiteId> {
 public:
  UnwrittenSiteTest() {
    define(R"(
      CREATE PROCEDURE shed_if_loaded(p_guarded integer, p_written integer) LANGUAGE plpgsql AS $$
      DECLARE guarded_load bigint;
      BEGIN
        SELECT load_kw INTO guarded_load FROM feeder WHERE site = p_guarded AND id = 0;
        IF guarded_load < 0 THEN RAISE EXCEPTION 'negative load'; END IF;
        UPDATE feeder SET load_kw = load_kw - 1 WHERE site = p_written AND id = 1;
      END $$;
      CREATE PROCEDURE update_three(p_kept integer, p_first integer, p_second integer)
      LANGUAGE plpgsql AS $$ BEGIN
        UPDATE feeder SET load_kw = 1 WHERE site = 1 AND id = p_kept;
        UPDATE feeder SET load_kw = 1 WHERE site = 3 AND id = p_first;
        UPDATE feeder SET load_kw = 1 WHERE site = 3 AND id = p_second;
      END $$)");
    run_for(100ms);
    backup = take_backup(*clients[1], {3});
  }

  SourceFactory backup;
};

TEST_P(UnwrittenSiteTest, GuardIsNoWrite) {
  commit_sql(GetParam(), "CALL shed_if_loaded(3, 1)");
  const Submission lost = commit_sql(GetParam(), "CALL shed_if_loaded(1, 3)");
  destroy_site(3);
  EXPECT_THAT(recover_sites({3}, backup).commits, ElementsAre(is_lost_commit(lost, {3}, {})));
}

TEST_P(UnwrittenSiteTest, UpdateOfAMissingRowIsNoWrite) {
  commit_sql(GetParam(), "CALL update_three(0, 98, 99)");
  const Submission lost = commit_sql(GetParam(), "CALL update_three(99, 0, 99)");
  const Submission half_lost = commit_sql(GetParam(), "CALL update_three(0, -1, 0)");
  destroy_site(3);
  EXPECT_THAT(recover_sites({3}, backup).commits,
              ElementsAre(is_lost_commit(lost, {3}, {}), is_lost_commit(half_lost, {3}, {1})));
}

TEST_P(UnwrittenSiteTest, NextLeaderCopiesTheUnchangedSlots) {
  submit_sql(GetParam(), "CALL update_three(0, 98, 99)");
  run_until_sent<site::UnchangedSlots>(3);
  // The copies arrive while their receivers are down.
  for (SiteId site = 0; site < 3; ++site) {
    faults.cut_power(cluster.list_replicas(site), 100ms);
  }
  faults.kill_nodes({&get_leader(3)}, 300ms);
  run_for(3s);
  ASSERT_EQ(get_load(1, 0), 1);
  destroy_site(3);
  EXPECT_THAT(recover_sites({3}, backup).commits, IsEmpty());
}

TEST_P(UnwrittenSiteTest, SeveralChunksOfUnchangedSlotsAreCopied) {
  std::vector<Submission> submissions;
  for (int index = 0; index < 1200; ++index) {
    submissions.push_back(submit_sql(GetParam(), "CALL update_three(0, 98, 99)"));
    run_for(200us);
  }
  for (const Submission& submission : submissions) {
    ASSERT_THAT(wait_for_answer(submission), is_committed());
  }
  run_for(200ms);
  destroy_site(3);
  EXPECT_THAT(recover_sites({3}, backup).commits, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Homes, UnwrittenSiteTest, testing::Values(0, 1, 3));

TEST_F(SiteRecoveryTest, EmptySiteDoesNotDenyACommitOfItsPredecessor) {
  const Submission submission = commit_sql(0, "CALL shed_pair(0, 1)");
  destroy_site(0);
  run_for(5s);
  const auto result =
      clients[1]->run_request<Result<Outcome>>(&client::ClientCore::get_outcome, submission.id);
  const Decision& decision = std::get<Outcome>(result).decision;
  EXPECT_EQ(decision.status, Status::kOutcomeUnknown);
  EXPECT_EQ(decision.error.reason, Reason::kNotRetained);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 1);
}

TEST_F(SiteRecoveryTest, EmptySitesRefuseRequestsUntilTheirRecovery) {
  const auto is_refusal = FieldsAre(Reason::kSiteUnreachable, HasSubstr("firmdb site recover"), 0);
  const SourceFactory backup = take_backup(*clients[1], {0, 3});
  destroy_site(0);
  destroy_site(3);
  run_for(3s);
  // The sites still refuse after a failover, and without further messages from their neighbors.
  faults.isolate_sites({0, 3}, Direction::kBoth, 6s);
  faults.transfer_leadership(get_leader(0));
  run_for(4s);
  for (const SiteId site : {SiteId{0}, SiteId{3}}) {
    clients[site] = &connect_client(site, "admin");
    const Decision decision = run_sql(site, "CALL shed(0, 0, 1)");
    EXPECT_EQ(decision.status, Status::kAborted);
    EXPECT_THAT(decision.error, is_refusal);
  }
  EXPECT_THAT(submit_marker_table(), testing::VariantWith<Error>(is_refusal));

  run_until(faults.get_repair_time() + 2s);
  recover_sites({0, 3}, backup);
  commit_sql(0, "CALL shed_pair(0, 1)");
  commit_sql(3, "CALL shed_pair(0, 1)");
  EXPECT_THAT(submit_marker_table(), testing::VariantWith<DefinitionResult>(testing::_));
}

TEST_F(SiteRecoveryTest, EmptySiteThatNoSurvivorHasReachedRefusesDefinitions) {
  faults.isolate_sites({0}, Direction::kBoth, 40s);
  destroy_site(0);
  run_for(1s);
  clients[0] = &connect_client(0, "admin");
  EXPECT_THAT(submit_marker_table(),
              testing::VariantWith<Error>(
                  FieldsAre(Reason::kSiteUnreachable, HasSubstr("need 2 of its 4 sites"), 0)));
  run_until(faults.get_repair_time() + 2s);
  recover_sites({0}, kNoSource);
  EXPECT_THAT(submit_marker_table(), testing::VariantWith<DefinitionResult>(testing::_));
}

TEST_F(SiteRecoveryTest, SiteThatGotDefinitionsInIsolationDoesNotDenyAnEarlierCommit) {
  const Submission submission = commit_sql(0, "CALL shed_pair(0, 1)");
  // Half of the sites can be a new cluster's.
  for (const SiteId site : {SiteId{0}, SiteId{3}}) {
    faults.cut_links(site, {1, 2}, Direction::kBoth, 4s);
  }
  destroy_site(3);
  destroy_site(0);
  run_for(1s);
  clients[0] = &connect_client(0, "admin");
  ASSERT_THAT(submit_marker_table(), testing::VariantWith<DefinitionResult>(testing::_));
  run_for(6s);
  const auto result =
      clients[1]->run_request<Result<Outcome>>(&client::ClientCore::get_outcome, submission.id);
  EXPECT_EQ(std::get<Outcome>(result).decision.status, Status::kOutcomeUnknown);
  EXPECT_THAT(run_sql(0, "INSERT INTO marker VALUES (0)").error.message,
              HasSubstr("firmdb site recover"));
  expect_refusal({0, 3}, kNoSource, "loses the definitions and rows");
}

TEST_F(SiteRecoveryTest, ClusterThatIsErasedSiteBySiteAcceptsDefinitions) {
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    destroy_site(site);
    run_for(2s);
  }
  clients[0] = &connect_client(0, "admin");
  EXPECT_THAT(submit_marker_table(), testing::VariantWith<DefinitionResult>(testing::_));
}

TEST_F(SiteRecoveryTest, NewClusterBesideASurvivorNeedsTheOperatorsOption) {
  const auto erase_sites = [&](bool is_new_cluster) {
    for (SiteId site = 0; site < 3; ++site) {
      for (Node* node : cluster.list_replicas(site)) {
        node->get_options().is_new_cluster = is_new_cluster;
        faults.replace_disk(*node, {}, 200ms);
      }
    }
    run_for(3s);
    clients[0] = &connect_client(0, "admin");
  };
  erase_sites(false);
  EXPECT_THAT(submit_marker_table(), testing::VariantWith<Error>(testing::_));
  erase_sites(true);
  EXPECT_THAT(submit_marker_table(), testing::VariantWith<DefinitionResult>(testing::_));
  commit_sql(0, "INSERT INTO marker VALUES (0), (1), (2)");
}

TEST_F(SiteRecoveryTest, ReplicaThatIsOneCommitBehindLosesThatCommit) {
  Node& follower = get_follower(3);
  commit_sql(0, "CALL shed_pair(0, 1)");
  follower.get_process().pause();
  const Submission last = commit_sql(0, "CALL shed_pair(0, 2)");
  const SourceFactory replica = copy_replicas({&follower});
  follower.get_process().resume();
  destroy_site(3);
  EXPECT_THAT(recover_sites({3}, replica).commits, ElementsAre(is_lost_commit(last, {3}, {0})));
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 1);
}

TEST_F(SiteRecoveryTest, ReplicaAppliesAVoteWhoseCommitOnlyASurvivorKnows) {
  const Submission submission = submit_sql(0, "CALL shed_pair(0, 1)");
  run_until_sent<site::YesVote>(3);
  run_for(2ms);
  const SourceFactory replica = copy_replicas({&get_leader(3)});
  ASSERT_THAT(wait_for_answer(submission), is_committed());
  destroy_site(3);
  EXPECT_THAT(recover_sites({3}, replica).commits, IsEmpty());
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 1);
}

TEST_F(SiteRecoveryTest, InterruptedCommandContinuesWhileOtherSitesCommitOnTime) {
  const SourceFactory backup = take_backup(*clients[0], {1});
  const Submission lost = commit_sql(0, "CALL shed(1, 0, 1)");
  destroy_site(1);
  std::vector<Submission> calls;
  for (int index = 0; index < 200; ++index) {
    cluster.get_scheduler().schedule_after(index * 20ms, [&, index] {
      calls.push_back(submit_call(0, "shed_pair", {std::int64_t{index % 4}, std::int64_t{1}},
                                  {.timeout = 60ms, .criticality = kMaxCriticality}));
    });
  }
  std::optional<recovery::LossReport> report;
  int call_limit = 0;
  for (; !report; ++call_limit) {
    try {
      report = recover_sites({1}, backup, false, call_limit);
    } catch (const Interruption&) {
      run_for(20ms);
    }
  }
  EXPECT_GT(call_limit, 7);
  EXPECT_THAT(report->commits, ElementsAre(is_lost_commit(lost, {1}, {})));
  EXPECT_LT(calls.size(), 200);
  run_for(5s);
  for (const Submission& call : calls) {
    EXPECT_THAT(call.answer->value->decision, is_committed());
  }
  EXPECT_EQ(get_load(1, 0), kInitialLoad);
}

TEST_F(SiteRecoveryTest, RefusesUnsafeSteps) {
  const SourceFactory other_backup = take_backup(*clients[0], {3});
  const SourceFactory other_replica = copy_replicas({&get_leader(2)});
  expect_refusal({3}, kNoSource, "site 3 is running and has data");
  expect_refusal({4}, kNoSource, "the sites are 0 to 3");
  expect_refusal({0, 1, 2, 3}, kNoSource, "no site is left");
  define("CREATE ROLE operator");
  run_for(100ms);
  SimulatedEnvironment unprivileged(cluster, std::nullopt, "operator");
  recovery::RecoveryOptions options = make_recovery_options(cluster, {3});
  const auto run_command = [&] { recovery::recover_sites(unprivileged, options, *kNoSource()); };
  EXPECT_THAT(run_command, ThrowsMessage<std::runtime_error>(HasSubstr("only an administrator")));
  options = {.shards = options.shards, .lost_sites = {2, 3}};
  EXPECT_THAT(run_command, ThrowsMessage<std::runtime_error>(HasSubstr("--force-minority")));

  destroy_site(3);
  expect_refusal({3}, other_replica, "no directory is a replica of site 3");
  faults.pause_nodes(cluster.list_replicas(2), 11s);
  expect_refusal({3}, kNoSource, "site 2 has no leader that answers");
  run_for(2s);
  destroy_site(2);
  expect_refusal({3}, kNoSource, "site 2 has lost its data");
  EXPECT_THROW(recover_sites({2, 3}, kNoSource, false, 9), Interruption);
  expect_refusal({2, 3}, other_backup, "from another source");
  recover_sites({2, 3}, kNoSource);
  commit_sql(2, "INSERT INTO feeder VALUES (2, 0, 1), (3, 0, 1), (0, 9, 1)");
}

TEST_F(SiteRecoveryTest, FencedSiteThatStillRunsStops) {
  fence_running_sites(cluster, {3}, {});
  run_for(500ms);
  expect_rollback(3);
  EXPECT_NE(run_sql(0, "CALL shed_pair(0, 1)").status, Status::kCommitted);
  commit_sql(0, "CALL shed(1, 0, 1)");
}

TEST_F(SiteRecoveryTest, FenceNoticeStopsASiteWithoutSessions) {
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 60s);
  EXPECT_THAT(get_leader(0).get_shard().encode_fence_notice(get_first_shard(3)), IsEmpty());
  fence_running_sites(cluster, {3}, {});
  run_for(500ms);
  ASSERT_EQ(get_leader(3).get_shard().get_status().role, "leader");
  deliver_fence_notices(0, 3);
  run_for(100ms);
  expect_rollback(3);
}

TEST_F(SiteRecoveryTest, FenceNoticeBeforeAnElectionStopsTheNextLeader) {
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 60s);
  fence_running_sites(cluster, {3}, {});
  Node& old_leader = get_leader(3);
  faults.kill_nodes({&old_leader}, 100ms);
  deliver_fence_notices(0, 3);
  run_for(3s);
  // A restarted replica does not copy rolled-back files.
  for (const Node* node : cluster.list_replicas(3)) {
    EXPECT_EQ(node->get_shard().get_status().role,
              node == &old_leader ? "recovering" : "rolled_back");
  }
}

TEST_F(SiteRecoveryTest, FenceNoticeDoesNotStopTheSuccessor) {
  destroy_site(3);
  recover_sites({3}, kNoSource);
  deliver_fence_notices(0, 3);
  run_for(100ms);
  faults.transfer_leadership(get_leader(3));
  run_for(500ms);
  EXPECT_EQ(get_leader(3).get_shard().get_status().role, "leader");
}

TEST_F(SiteRecoveryTest, LoadedRowsFireNoRuleAndADisarmedRuleStaysDisarmed) {
  define(R"(
    CREATE RULE on_insert AS ON INSERT TO feeder DO ALSO
      SELECT trigger_transaction(shed(0, 1, 1));
    CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 100 AND NEW.line = 0 DO ALSO
      SELECT trigger_transaction(shed(0, 2, 1));
    CREATE RULE held AS ON UPDATE TO flow WHERE NEW.mw > 100 AND NEW.line = 1 DO ALSO
      SELECT trigger_transaction(shed(0, 3, 1), hold_off => '1 hour');
    CREATE RULE armed AS ON UPDATE TO flow WHERE NEW.mw > 100 AND NEW.line = 2 DO ALSO
      SELECT trigger_transaction(shed(0, 0, 1));)");
  run_for(100ms);
  publish_flow(3, 1, 200);
  run_for(100ms);
  const SourceFactory backup = take_backup(*clients[0], {3});
  commit_sql(1, "CALL disarm_rule('overload')");
  destroy_site(3);
  recover_sites({3}, backup);
  for (const int line : {0, 1, 2}) {
    EXPECT_EQ(publish_flow(3, line, 200).accepted_count, 1);
  }
  run_for(200ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
  EXPECT_EQ(get_load(0, 1), kInitialLoad);
  EXPECT_EQ(get_load(0, 2), kInitialLoad);
  EXPECT_EQ(get_load(0, 3), kInitialLoad - 1);
}

TEST_F(SiteRecoveryTest, PartlyCopiedCatalogVersionIsDiscarded) {
  const auto make_script = [](char letter) {
    std::string script;
    for (int index = 0; index < 8; ++index) {
      script += fmt::format(
          "CREATE PROCEDURE {0}_{1}() LANGUAGE plpgsql AS $$ BEGIN PERFORM '{2}'; END $$;", letter,
          index, std::string(16'000, letter));
    }
    return script;
  };
  const SourceFactory backup = take_backup(*clients[1], {0});
  clients[0]->start_request<Result<DefinitionResult>>(&client::ClientCore::apply_definitions,
                                                      make_script('a'));
  run_until_sent<site::VersionedCatalogChunk>(0);
  run_for(8ms);
  const SourceFactory replica = copy_replicas({&get_leader(0)});
  destroy_site(0);
  recover_sites({0}, backup);
  define(make_script('b'));
  run_for(500ms);
  for (SiteId site = 0; site < 4; ++site) {
    EXPECT_THAT(run_sql(site, "CALL b_0()"), is_committed());
    EXPECT_THAT(run_sql(site, "CALL a_0()"), testing::Not(is_committed()));
  }
}

TEST_F(SiteRecoveryTest, ReplicaSuppliesACatalogVersionThatNoSurvivorHas) {
  faults.isolate_sites({0}, Direction::kBoth, 300ms);
  clients[0]->start_request<Result<DefinitionResult>>(
      &client::ClientCore::apply_definitions,
      "CREATE TABLE note (site integer PRIMARY KEY) WITH (site_column = site)");
  run_for(100ms);
  commit_sql(0, "INSERT INTO note VALUES (0)");
  const SourceFactory replica = copy_replicas({&get_leader(0)});
  destroy_site(0);
  recover_sites({0}, replica);
  EXPECT_EQ(query_rows(3, "SELECT * FROM note").size(), 1);
}

/// Each shard has replicas at three sites, and so decides without witnesses.
class SoleDeciderRecoveryTest : public SiteRecoveryTest {
 public:
  SoleDeciderRecoveryTest()
      : SiteRecoveryTest(
            [](ClusterOptions& options) { options.placement = Placement::kNearestSites; }) {
    define(R"(CREATE PROCEDURE shed_remote() LANGUAGE plpgsql AS $$
              BEGIN CALL shed(2, 0, 1); CALL shed(3, 0, 1); END $$)");
    run_for(100ms);
  }

  /// Site 0 commits, and is lost before the leaders of `uninformed_sites` hear of that.
  Submission commit_and_destroy_home(const std::vector<SiteId>& uninformed_sites) {
    Submission submission = submit_sql(0, "CALL shed_remote()");
    run_until_sent<site::YesVote>(2);
    run_for(8ms);
    for (const SiteId site : uninformed_sites) {
      faults.isolate_node(get_leader(site), Direction::kBoth, false, 60ms);
    }
    run_until_sent<site::Resolve>(0);
    run_for(6ms);
    replica = copy_replicas({&get_leader(0)});
    for (Node* node : cluster.list_replicas(0)) {
      faults.replace_disk(*node, {}, 200ms);
    }
    for (const SiteId site : uninformed_sites) {
      faults.cut_power(cluster.list_replicas(site), 10ms);
    }
    run_for(2s);
    for (const SiteId site : uninformed_sites) {
      EXPECT_EQ(count_locks(site), 1);
    }
    EXPECT_THAT(submission.answer->value->decision, is_committed());
    return submission;
  }

  void expect_shed_amount(std::int64_t amount) {
    EXPECT_EQ(get_load(2, 0), kInitialLoad - amount);
    EXPECT_EQ(get_load(3, 0), kInitialLoad - amount);
  }

  SourceFactory replica;
};

TEST_F(SoleDeciderRecoveryTest, CommitThatOneSurvivorHasLoggedStands) {
  commit_and_destroy_home({3});
  EXPECT_THAT(recover_sites({0}, kNoSource).discarded_transactions, IsEmpty());
  expect_shed_amount(1);
}

TEST_F(SoleDeciderRecoveryTest, CommitThatOnlyTheReplicaHasLoggedStands) {
  commit_and_destroy_home({2, 3});
  EXPECT_THAT(recover_sites({0}, replica).discarded_transactions, IsEmpty());
  expect_shed_amount(1);
}

TEST_F(SoleDeciderRecoveryTest, CommitWithoutARecordIsAbortedAndListed) {
  const Submission submission = commit_and_destroy_home({2, 3});
  for (const bool is_dry_run : {true, false, false}) {
    EXPECT_THAT(recover_sites({0}, kNoSource, is_dry_run).discarded_transactions,
                ElementsAre(submission.id));
  }
  expect_shed_amount(0);
}

}  // namespace
}  // namespace firmdb::sim
