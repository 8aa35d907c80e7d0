// What the answer to a disarming says about other sites, and disarmings by a revoked role.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kDisarm = "CALL disarm_rule('overload')";

void use_frequent_checkpoints(ClusterOptions& options) {
  options.replication.checkpoint_log_bytes = 4096;
  options.replication.checkpoint_size_multiple = 0;
}

class ArmingConfirmationTest : public EngineTest {
 public:
  ArmingConfirmationTest() : EngineTest(use_frequent_checkpoints) {
    define(R"(CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000
              DO ALSO SELECT trigger_transaction(shed(NEW.site, 0, 1));
              CREATE ROLE dispatcher; GRANT ARM ON flow TO dispatcher;
              GRANT EXECUTE ON PROCEDURE shed TO dispatcher;)");
    run_for(100ms);
  }

  /// Publishes an overload of a new line at every site.
  std::vector<SiteId> list_firing_sites() {
    std::vector<SiteId> sites;
    for (SiteId site = 0; site < 4; ++site) {
      const std::uint64_t previous_count = get_counter("rule_firings");
      EXPECT_EQ(publish_flow(site, next_line_++, 2000).accepted_count, 1);
      if (get_counter("rule_firings") > previous_count) {
        sites.push_back(site);
      }
    }
    return sites;
  }

  void expect_commit(ClientProcess& client, const std::string& statement) {
    EXPECT_THAT(wait_for_answer(submit_sql(client, statement)), is_committed());
    run_for(20ms);
  }

  /// Cuts off site 2, and returns a client of `role` there.
  ClientProcess& isolate_client(const std::string& role) {
    ClientProcess& client = connect_client(2, role);
    faults.isolate_sites({2}, Direction::kBoth, 30s);
    run_for(200ms);
    return client;
  }

  void revoke(const std::string& script = "REVOKE ARM ON flow FROM dispatcher") {
    define(script);
    run_for(100ms);
  }

  std::vector<SiteId> list_firing_sites_after_repair() {
    run_until(faults.get_repair_time() + 1s);
    return list_firing_sites();
  }

 private:
  int next_line_ = 100;
};

TEST_F(ArmingConfirmationTest, NoSiteFiresAfterTheAnswer) {
  const Submission call = submit_sql(1, kDisarm);
  const Decision decision = wait_for_answer(call);
  EXPECT_THAT(decision, is_committed());
  EXPECT_THAT(decision.result.skipped_sites, IsEmpty());
  EXPECT_LT(call.get_latency(), 2 * kRoundTrip);
  EXPECT_THAT(list_firing_sites(), IsEmpty());
}

TEST_F(ArmingConfirmationTest, AnswerNamesASiteThatIsCutOffWithoutWaitingForTheDeadline) {
  faults.isolate_sites({3}, Direction::kBoth, 10s);
  const Submission call = submit_sql(1, kDisarm, {5s});
  const Decision decision = wait_for_answer(call);
  EXPECT_THAT(decision, is_committed());
  EXPECT_THAT(decision.result.skipped_sites, ElementsAre(3));
  EXPECT_THAT(decision.error.message, HasSubstr("have not confirmed"));
  EXPECT_LT(call.get_latency(), 500ms);
  EXPECT_THAT(list_firing_sites(), ElementsAre(3));
}

TEST_F(ArmingConfirmationTest, AnswerDoesNotWaitBeyondTheDeadline) {
  faults.pause_nodes(cluster.list_nodes_at(3), 1s);
  const Submission call = submit_sql(1, kDisarm, {40ms});
  const Decision decision = wait_for_answer(call);
  EXPECT_THAT(decision, is_committed());
  EXPECT_THAT(decision.result.skipped_sites, ElementsAre(3));
  EXPECT_LT(call.get_latency(), 42ms);
}

TEST_F(ArmingConfirmationTest, AnswerAfterAFailoverStillNamesTheSite) {
  faults.isolate_sites({3}, Direction::kBoth, 10s);
  bool is_armed = true;
  for (const Duration delay : {100us, 400us, 800us, 3000us}) {
    const Submission call = submit_sql(1, is_armed ? kDisarm : "CALL arm_rule('overload')", {1s});
    run_for(delay);
    faults.cut_power({&get_leader(1)}, 50ms);
    EXPECT_THAT(wait_for_answer(call).result.skipped_sites, ElementsAre(3));
    is_armed = !is_armed;
    EXPECT_EQ(list_firing_sites().size(), is_armed ? 4 : 1);
    run_for(1s);
  }
}

TEST_F(ArmingConfirmationTest, CallOfAProcedureThatHidesTheBuiltInOneMustNameItsSchema) {
  define("CREATE PROCEDURE disarm_rule(name text) LANGUAGE plpgsql AS $$ BEGIN END $$;");
  EXPECT_THAT(run_sql(0, kDisarm).error.message, HasSubstr("is ambiguous"));
  query_rows(0, "CALL public.disarm_rule('overload')");
  EXPECT_THAT(list_firing_sites(), ElementsAre(0, 1, 2, 3));
  query_rows(0, "CALL pg_catalog.disarm_rule('overload')");
  EXPECT_THAT(list_firing_sites(), IsEmpty());
}

TEST_F(ArmingConfirmationTest, AmbiguousCallInAProcedureFails) {
  define(
      "CREATE PROCEDURE begin_work() LANGUAGE plpgsql AS $$ BEGIN CALL disarm_rule('overload'); "
      "END $$;");
  define("CREATE PROCEDURE disarm_rule(name text) LANGUAGE plpgsql AS $$ BEGIN END $$;");
  EXPECT_THAT(run_sql(0, "CALL begin_work()").error.message, HasSubstr("is ambiguous"));
}

TEST_F(ArmingConfirmationTest, SiteLearnsThatARuleIsDisarmedBeforeItLearnsTheRule) {
  constexpr int kRuleCount = 1000;
  std::string script;
  for (int index = 0; index < kRuleCount; ++index) {
    script += fmt::format(
        "CREATE RULE r{0} AS ON UPDATE TO flow WHERE NEW.line = {0} DO ALSO "
        "SELECT trigger_transaction(shed(0, 0, 1));",
        index);
  }
  define(script);
  run_for(200ms);
  faults.isolate_sites({3}, Direction::kBoth, 30s);
  for (int first = 0; first < kRuleCount; first += 250) {
    std::string calls;
    for (int index = first; index < first + 250; ++index) {
      calls += fmt::format("CALL disarm_rule('r{}');", index);
    }
    ASSERT_THAT(run_sql(0, "DO $$ BEGIN " + calls + " END $$", {1s}), is_committed());
  }
  define(R"(CREATE RULE reclose AS ON UPDATE TO firmdb_timer DO ALSO
            SELECT trigger_transaction(shed(NEW.site, 1, 1), repeat => '1h'))");
  expect_commit(*clients[0], "CALL disarm_rule('reclose')");
  run_until(faults.get_repair_time() + 2s);
  EXPECT_EQ(query_rows(3, "SELECT is_armed FROM firmdb_rules WHERE site = 3 AND name = 'reclose'"),
            std::vector<Row>{{false}});
  EXPECT_EQ(get_load(3, 1), kInitialLoad);
}

TEST_F(ArmingConfirmationTest, DisarmingBeforeARevokeSpreads) {
  expect_commit(isolate_client("dispatcher"), kDisarm);
  revoke();
  EXPECT_THAT(list_firing_sites_after_repair(), IsEmpty());
}

class RevokedArmingTest : public ArmingConfirmationTest {
 public:
  /// Cuts off site 2, whose dispatcher then runs `statement` after `script` has applied elsewhere.
  void call_after_revoke(const std::string& script, const std::string& statement = kDisarm) {
    ClientProcess& client = isolate_client("dispatcher");
    revoke(script);
    run_for(1s);
    expect_commit(client, statement);
  }

  /// Makes the later state of `sites` come from a checkpoint.
  void checkpoint_and_restart(const std::vector<SiteId>& sites) {
    for (const SiteId site : sites) {
      for (int count = 0; count < 100; ++count) {
        query_rows(site,
                   fmt::format("UPDATE feeder SET load_kw = load_kw + 1 WHERE site = {}", site));
      }
      faults.cut_power(cluster.list_replicas(site), 10ms);
    }
  }

  void step_site(SiteId site, Duration step) {
    for (Node* node : cluster.list_replicas(site)) {
      node->get_process().step_wall_clock(step);
    }
    run_for(500ms);
  }

  std::vector<std::string> list_warnings(SiteId site) {
    return get_leader(site).get_shard().get_status().warnings;
  }
};

TEST_F(RevokedArmingTest, DisarmingStaysAtItsSiteUntilAnotherChangeSupersedesIt) {
  call_after_revoke("REVOKE ARM ON flow FROM dispatcher");
  define("CREATE ROLE unrelated");
  checkpoint_and_restart({0, 1, 2, 3});
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(0, 1, 3));
  EXPECT_THAT(list_warnings(2), ElementsAre(HasSubstr("role dispatcher disarmed rule overload")));
  expect_commit(*clients[0], "CALL arm_rule('overload')");
  EXPECT_THAT(list_firing_sites(), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(list_warnings(2), IsEmpty());
}

TEST_F(RevokedArmingTest, DroppedRoleCannotArmARule) {
  expect_commit(*clients[0], kDisarm);
  call_after_revoke("DROP ROLE dispatcher", "CALL arm_rule('overload')");
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(2));
}

TEST_F(RevokedArmingTest, OnlyTheRevokedTableIsAffected) {
  define("GRANT ARM ON feeder TO dispatcher");
  call_after_revoke("REVOKE ARM ON feeder FROM dispatcher");
  EXPECT_THAT(list_firing_sites_after_repair(), IsEmpty());
  define("GRANT ARM ON feeder TO dispatcher");
  call_after_revoke("REVOKE ARM ON flow FROM dispatcher", "CALL arm_rule('overload')");
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(2));
}

TEST_F(RevokedArmingTest, LossOfAProcedureCountsAsARevoke) {
  define(R"(CREATE PROCEDURE begin_work() LANGUAGE plpgsql AS $$
            BEGIN CALL disarm_rule('overload'); END $$;
            GRANT EXECUTE ON PROCEDURE begin_work TO dispatcher;)");
  revoke();
  run_for(1s);
  expect_commit(connect_client(1, "dispatcher"), "CALL begin_work()");
  EXPECT_THAT(list_firing_sites(), IsEmpty());
  expect_commit(*clients[0], "CALL arm_rule('overload')");
  call_after_revoke("REVOKE EXECUTE ON PROCEDURE begin_work FROM dispatcher", "CALL begin_work()");
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(0, 1, 3));
}

TEST_F(RevokedArmingTest, ValidChangeThatItSupersededStillSpreads) {
  ClientProcess& dispatcher = isolate_client("dispatcher");
  revoke();
  expect_commit(*clients[2], kDisarm);
  run_for(1s);
  expect_commit(dispatcher, "CALL arm_rule('overload')");
  checkpoint_and_restart({2});
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(2));
}

TEST_F(RevokedArmingTest, RepeatedCallsDoNotHideTheValidOne) {
  ClientProcess& dispatcher = isolate_client("dispatcher");
  expect_commit(dispatcher, kDisarm);
  revoke();
  run_for(1s);
  for (int count = 0; count < 100; ++count) {
    expect_commit(dispatcher, kDisarm);
  }
  checkpoint_and_restart({2});
  EXPECT_THAT(list_firing_sites_after_repair(), IsEmpty());
}

TEST_F(RevokedArmingTest, RepeatedCallDoesNotSupersedeALaterValidChange) {
  ClientProcess& dispatcher = isolate_client("dispatcher");
  expect_commit(dispatcher, kDisarm);
  revoke();
  expect_commit(*clients[0], "CALL arm_rule('overload')");
  run_for(1s);
  expect_commit(dispatcher, kDisarm);
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(0, 1, 3));
}

TEST_F(RevokedArmingTest, AlternatingCallsDoNotHideAnotherRolesChange) {
  ClientProcess& dispatcher = isolate_client("dispatcher");
  revoke();
  expect_commit(*clients[2], kDisarm);
  run_for(1s);
  for (int count = 0; count < 100; ++count) {
    expect_commit(dispatcher, count % 2 == 0 ? kDisarm : "CALL arm_rule('overload')");
  }
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(2));
}

TEST_F(RevokedArmingTest, OnlyTheEarlierChangeSpreadsIfItsSitesClockWasAhead) {
  ClientProcess& dispatcher = isolate_client("dispatcher");
  step_site(2, 1h);
  expect_commit(dispatcher, kDisarm);
  revoke();
  run_for(1s);
  expect_commit(dispatcher, "CALL arm_rule('overload')");
  step_site(2, -1h);
  checkpoint_and_restart({2});
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(2));
}

class RestartedArmingTest : public RevokedArmingTest {
 public:
  /// Site 2 is cut off, and its clock is an hour ahead. It restarts with the clock moved by `step`.
  void disarm_and_restart(bool is_authorized, bool is_reboot, Duration step) {
    for (Node* node : cluster.list_replicas(2)) {
      node->get_options().boot_id =
          is_reboot ? "" : fmt::format("machine {}", node->get_id().replica);
    }
    faults.cut_power(cluster.list_replicas(2), 10ms);
    run_for(2s);
    ClientProcess& dispatcher = isolate_client("dispatcher");
    step_site(2, 1h);
    if (is_authorized) {
      expect_commit(dispatcher, kDisarm);
      revoke();
    } else {
      revoke();
      run_for(1s);
      expect_commit(dispatcher, kDisarm);
    }
    faults.cut_power(cluster.list_replicas(2), 5s);
    step_site(2, step);
    run_for(6s);
    if (step != -1h) {
      step_site(2, -1h - step);
    }
  }
};

TEST_F(RestartedArmingTest, AuthorizedDisarmingSpreadsAfterABackwardStep) {
  disarm_and_restart(true, false, -1h);
  EXPECT_THAT(list_firing_sites_after_repair(), IsEmpty());
}

TEST_F(RestartedArmingTest, RevokedDisarmingStaysAtItsSiteAfterABackwardStep) {
  disarm_and_restart(false, false, -1h);
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(0, 1, 3));
}

TEST_F(RestartedArmingTest, RevokedDisarmingStaysAtItsSiteAfterARebootWithABackwardStep) {
  disarm_and_restart(false, true, -1h);
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(0, 1, 3));
}

TEST_F(RestartedArmingTest, RevokedDisarmingStaysAtItsSiteAfterARebootWithAForwardStep) {
  disarm_and_restart(false, true, 1min);
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(0, 1, 3));
}

TEST_F(RestartedArmingTest, DisarmingOfUnknownAgeStaysAtItsSiteWithAWarning) {
  disarm_and_restart(true, true, -1h);
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(0, 1, 3));
  EXPECT_THAT(list_warnings(2),
              testing::Contains(HasSubstr("role dispatcher disarmed rule overload")));
}

TEST_F(RevokedArmingTest, BackwardStepOfAllClocksDoesNotSpreadARejectedChange) {
  call_after_revoke("REVOKE ARM ON flow FROM dispatcher");
  for (SiteId site = 0; site < 4; ++site) {
    step_site(site, -10s);
  }
  run_until(faults.get_repair_time() + 1s);
  EXPECT_EQ(query_rows(0, "SELECT is_armed FROM firmdb_rules WHERE site = 0"),
            std::vector<Row>{{true}});
}

TEST_F(RevokedArmingTest, EarlierCorrectionAtIsolatedSiteZeroDoesNotPostponeARevoke) {
  ClientProcess& dispatcher = connect_client(2, "dispatcher");
  faults.isolate_sites({0}, Direction::kBoth, 30s);
  for (SiteId site = 0; site < 4; ++site) {
    step_site(site, -60s);
  }
  revoke();
  run_for(1s);
  expect_commit(dispatcher, kDisarm);
  run_until(faults.get_repair_time() + 1s);
  EXPECT_EQ(query_rows(0, "SELECT is_armed FROM firmdb_rules WHERE site = 0"),
            std::vector<Row>{{true}});
}

TEST_F(RevokedArmingTest, DisarmingSpreadsFromASiteWhoseClockStaysAhead) {
  ClientProcess& dispatcher = isolate_client("dispatcher");
  step_site(2, 1500ms);
  expect_commit(dispatcher, kDisarm);
  revoke();
  run_until(faults.get_repair_time() + 1s);
  EXPECT_EQ(query_rows(0, "SELECT is_armed FROM firmdb_rules WHERE site = 0"),
            std::vector<Row>{{false}});
  EXPECT_THAT(list_warnings(2), testing::Not(testing::Contains(HasSubstr("lost that right"))));
}

TEST_F(RevokedArmingTest, DisarmingSpreadsIfTheClockOfSiteZeroWasBehind) {
  ClientProcess& dispatcher = isolate_client("dispatcher");
  step_site(0, -1h);
  expect_commit(dispatcher, kDisarm);
  revoke();
  step_site(0, 1h);
  EXPECT_THAT(list_firing_sites_after_repair(), IsEmpty());
}

TEST_F(RevokedArmingTest, NewChangeSupersedesARejectedOneWithAFutureDate) {
  ClientProcess& dispatcher = isolate_client("dispatcher");
  step_site(2, 1h);
  revoke();
  run_for(1s);
  expect_commit(dispatcher, "CALL arm_rule('overload')");
  step_site(2, -1h);
  run_until(faults.get_repair_time() + 1s);
  checkpoint_and_restart({0});
  run_for(1s);
  expect_commit(*clients[0], kDisarm);
  EXPECT_THAT(list_firing_sites(), IsEmpty());
}

TEST_F(RevokedArmingTest, ChangeWithAFutureDateDoesNotPostponeARevoke) {
  step_site(1, 1h);
  expect_commit(*clients[1], "CALL arm_rule('overload')");
  step_site(1, -1h);
  run_for(1s);
  call_after_revoke("REVOKE ARM ON flow FROM dispatcher");
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(0, 1, 3));
}

TEST_F(RevokedArmingTest, SecondRevokeDoesNotSpreadARejectedChange) {
  define("GRANT ARM ON feeder TO dispatcher");
  expect_commit(*clients[0], kDisarm);
  call_after_revoke("REVOKE ARM ON flow FROM dispatcher", "CALL arm_rule('overload')");
  EXPECT_THAT(list_firing_sites_after_repair(), ElementsAre(2));
  revoke("DROP ROLE dispatcher");
  EXPECT_THAT(list_firing_sites(), ElementsAre(2));
}

TEST_F(RevokedArmingTest, DisarmingSpreadsToASiteThatMissedANewGrant) {
  revoke();
  run_for(1s);
  faults.isolate_sites({3}, Direction::kBoth, 30s);
  define("GRANT ARM ON flow TO dispatcher");
  run_for(100ms);
  expect_commit(connect_client(1, "dispatcher"), kDisarm);
  EXPECT_THAT(list_firing_sites(), ElementsAre(3));
  EXPECT_THAT(list_firing_sites_after_repair(), IsEmpty());
}

TEST_F(ArmingConfirmationTest, DisarmingByARoleThatASiteDoesNotKnowYetSpreads) {
  faults.isolate_sites({3}, Direction::kBoth, 30s);
  define("CREATE ROLE newcomer; GRANT ARM ON flow TO newcomer");
  expect_commit(connect_client(1, "newcomer"), kDisarm);
  EXPECT_THAT(list_firing_sites_after_repair(), IsEmpty());
}

TEST_F(ArmingConfirmationTest, SiteThatMissedAGrantAndItsRevokeKeepsTheDisarming) {
  define("CREATE ROLE crew");
  faults.isolate_sites({2}, Direction::kBoth, 30s);
  define("GRANT ARM ON flow TO crew");
  expect_commit(connect_client(0, "crew"), kDisarm);
  revoke("REVOKE ARM ON flow FROM crew");
  EXPECT_THAT(list_firing_sites_after_repair(), IsEmpty());
}

}  // namespace
}  // namespace firmdb::sim
