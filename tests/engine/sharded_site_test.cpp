// Sites with several shards keep the behavior of a site.
#include <fmt/format.h>

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

/// It has three shards, and shard `id % 3` stores a row of `breaker` or `line`.
constexpr SiteId kHub = 1;

class ShardedSiteTest : public EngineTest {
 public:
  ShardedSiteTest() : EngineTest([](ClusterOptions& options) { options.shard_counts = {2, 3}; }) {
    define(R"(
        CREATE TABLE breaker (site integer, id integer, trip_count integer NOT NULL
            CHECK (trip_count >= 0), PRIMARY KEY (site, id))
          WITH (site_column = site, shard_column = id, shard_range_size = 1);
        CREATE TABLE line (site integer, id integer, mw integer, sampled_at timestamptz,
            PRIMARY KEY (site, id))
          WITH (site_column = site, shard_column = id, shard_range_size = 1,
                time_column = sampled_at, valid_for = '300ms');
        CREATE PROCEDURE trip(p_site integer, p_id integer) LANGUAGE plpgsql AS $$ BEGIN
          UPDATE breaker SET trip_count = trip_count + 1 WHERE site = p_site AND id = p_id;
        END $$)");
    for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
      query_rows(site, fmt::format("INSERT INTO breaker VALUES ({0}, 0, 0), ({0}, 1, 0), "
                                   "({0}, 2, 0), ({0}, 3, 0), ({0}, 4, 0), ({0}, 5, 0)",
                                   site));
    }
  }

  PublishResult publish_line(int id, int mw, SiteId site = kHub) {
    const std::vector<Row> rows{{std::int64_t{site}, id, mw, cluster.get_time()}};
    return clients[site]->run_request<PublishResult>(&ClientCore::publish_readings, "line", rows);
  }

  std::vector<std::int64_t> list_trip_counts(SiteId site = kHub) {
    std::vector<std::int64_t> counts;
    for (const Row& row : query_rows(
             site,
             fmt::format("SELECT trip_count FROM breaker WHERE site = {} ORDER BY id", site))) {
      counts.push_back(std::get<std::int64_t>(row.at(0)));
    }
    return counts;
  }

  Decision run_at_shard(ShardIndex index, const std::string& statement) {
    return run_sql(kHub, statement, {.timeout = 200ms, .home_shard = index});
  }

  void stop_shard(ShardIndex index, Duration duration) {
    faults.kill_nodes(cluster.list_replicas(kHub, index), duration);
  }
};

TEST_F(ShardedSiteTest, EachShardStoresOnlyItsOwnRows) {
  stop_shard(1, 2s);
  run_for(200ms);
  EXPECT_THAT(run_sql(3, "CALL trip(1, 0)"), is_committed());
  EXPECT_THAT(run_sql(3, "CALL trip(1, 5)"), is_committed());
  EXPECT_THAT(run_sql(3, "CALL shed(1, 1, 1)"), is_committed());
  EXPECT_EQ(run_sql(3, "CALL trip(1, 4)", {200ms}).error.reason, Reason::kSiteUnreachable);
  EXPECT_EQ(run_sql(3, "SELECT count(*) FROM breaker", {200ms}).error.reason,
            Reason::kSiteUnreachable);
  run_for(3s);
  EXPECT_THAT(list_trip_counts(), ElementsAre(1, 0, 0, 0, 0, 1));
}

TEST_F(ShardedSiteTest, GuardSpansShards) {
  define(R"(CREATE PROCEDURE trip_within_budget(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
      UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 1 AND id = p_id;
      IF (SELECT sum(trip_count) FROM breaker WHERE site = 1 AND id IN (0, 1, 2)) > 4 THEN
        RAISE EXCEPTION 'over budget';
      END IF;
    END $$)");
  std::array<Submission, 9> submissions;
  for (int index = 0; index < std::ssize(submissions); ++index) {
    submissions.at(index) = submit_call(index % 4, "trip_within_budget", {index % 3}, {1s});
  }
  EXPECT_EQ(std::ranges::count(submissions, Status::kCommitted,
                               [&](const auto& call) { return wait_for_answer(call).status; }),
            4);
  EXPECT_THAT(query_rows(kHub, "SELECT sum(trip_count) FROM breaker"), ElementsAre(Row{4}));
}

TEST_F(ShardedSiteTest, IslandedSiteCommitsLocalTripsAcrossItsShards) {
  define(R"(
      CREATE PROCEDURE trip_all() LANGUAGE plpgsql AS $$ BEGIN
        CALL trip(current_site(), 0); CALL trip(current_site(), 1); CALL trip(current_site(), 2);
      END $$;
      CREATE PROCEDURE check_lines() LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT sum(mw) FROM line WHERE site = current_site() AND id IN (0, 1, 2)) > 1000 THEN
          PERFORM trigger_transaction(trip_all(), criticality => 15, deadline => '50ms');
        END IF;
      END $$;
      CREATE RULE overload AS ON UPDATE TO line WHERE NEW.mw > 900
      DO ALSO SELECT trigger_transaction(check_lines(), criticality => 15, repeat => 'once'))");
  faults.isolate_sites({kHub}, Direction::kBoth, 10s);
  // Just after the cut, once the others are known to be unreachable, and after a machine fails.
  for (int round = 0; round < 3; ++round) {
    if (round == 2) {
      const ReplicaIndex machine = get_leader(kHub).get_id().replica;
      faults.kill_nodes(
          {&cluster.get_node({kHub, machine, 0}), &cluster.get_node({kHub, machine, 1}),
           &cluster.get_node({kHub, machine, 2})},
          5s);
    }
    for (int id = 0; id < 3; ++id) {
      EXPECT_EQ(publish_line(id, 100).accepted_count, 1);
    }
    EXPECT_EQ(publish_line(round, 950).accepted_count, 1);
    run_for(500ms);
  }
  ASSERT_THAT(list_outcomes("trip_all"), SizeIs(3));
  for (const Outcome& outcome : list_outcomes("trip_all")) {
    EXPECT_THAT(outcome.decision, is_committed());
    EXPECT_LT(outcome.decision.decided_at - outcome.info.event_time, 5ms);
  }
  EXPECT_THAT(list_trip_counts(), ElementsAre(3, 3, 3, 0, 0, 0));
}

TEST_F(ShardedSiteTest, TimerRuleFiresOnceForEachSite) {
  define(R"(CREATE RULE tick AS ON UPDATE TO firmdb_timer
            DO ALSO SELECT trigger_transaction(trip(NEW.site, 1), repeat => '1h'))");
  run_for(300ms);
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    EXPECT_THAT(list_trip_counts(site), ElementsAre(0, 1, 0, 0, 0, 0));
  }
}

TEST_F(ShardedSiteTest, SensorsOfAllShardsShareAHoldOffGroup) {
  define(R"(CREATE RULE overload AS ON UPDATE TO line WHERE NEW.mw > 900
            DO ALSO SELECT trigger_transaction(trip(NEW.site, NEW.id), repeat => 'once',
                hold_off => '10s', hold_off_group => 'corridor', hold_off_site => NEW.site))");
  for (const int id : {2, 1, 0}) {
    publish_line(id, 950);
    run_for(20ms);
  }
  EXPECT_THAT(list_trip_counts(), ElementsAre(0, 0, 1, 0, 0, 0));
  EXPECT_THAT(query_rows(0, "SELECT name FROM firmdb_hold_offs"), SizeIs(1));
}

TEST_F(ShardedSiteTest, EachSensorExpiresOnceAndIsRetiredAtItsShard) {
  define(R"(CREATE RULE silence AS ON DELETE TO line
            DO ALSO SELECT trigger_transaction(trip(OLD.site, OLD.id + 1), repeat => 'once'))");
  for (int id = 0; id < 4; ++id) {
    publish_line(id, 1);
  }
  EXPECT_EQ(run_at_shard(0, "DELETE FROM line WHERE site = 1 AND id = 2").result.affected_row_count,
            1);
  run_for(1s);
  EXPECT_THAT(list_trip_counts(), ElementsAre(0, 1, 1, 0, 1, 0));
  EXPECT_EQ(run_at_shard(2, "DELETE FROM line WHERE site = 1").result.affected_row_count, 3);
}

TEST_F(ShardedSiteTest, ReaderAwaitsTheNextSampleAtAnotherShard) {
  publish_line(2, 1);
  run_for(kValidity);
  const Submission query =
      submit_sql(kHub, "SELECT mw FROM line WHERE site = 1 AND id = 2", {.home_shard = 1});
  run_for(50ms);
  publish_line(2, 7);
  EXPECT_THAT(wait_for_answer(query).result.rows, ElementsAre(Row{7}));
}

TEST_F(ShardedSiteTest, ClientReadsItsOwnSampleAtAShardWhoseClockIsBehind) {
  faults.step_clocks(cluster.list_replicas(kHub, 2), 2 * kMaxClockError, 10s);
  run_for(1s);
  // The heartbeats of a subscription would carry the timestamp too.
  clients[kHub] = &connect_client(kHub, "admin");
  for (int mw = 0; mw < 10; ++mw) {
    ASSERT_EQ(publish_line(2, mw).accepted_count, 1);
    ASSERT_THAT(run_at_shard(0, "SELECT mw FROM line WHERE site = 1 AND id = 2").result.rows,
                ElementsAre(Row{mw}));
  }
}

/// Shards 0 and 2 see a step of site 3, but shard 1 does not. `commit` then trips a breaker of
/// shard 2, which the hub's client must read through shard 1.
void expect_read_after_step(ShardedSiteTest& test, const std::function<void()>& commit) {
  const auto is_cut = [](const Host& sender, const Host& receiver) {
    const ShardId shard = make_shard_id(kHub, 1);
    return sender.node && receiver.node && receiver.node->get_shard() == shard &&
           sender.node->get_shard() != shard;
  };
  const Links::FaultId cut = test.cluster.get_world().links.add_fault({is_cut});
  test.faults.step_clocks(test.cluster.list_nodes_at(3), 1s, 10s);
  test.run_for(100ms);
  test.clients[kHub] = &test.connect_client(kHub, "admin");
  test.query_rows(3, "CALL trip(3, 0)");
  test.run_for(30ms);
  commit();
  const Submission query = test.submit_sql(
      kHub, "SELECT trip_count FROM breaker WHERE site = 1 AND id = 2", {.home_shard = 1});
  test.run_for(5ms);
  test.cluster.get_world().links.remove_fault(cut);
  EXPECT_THAT(test.wait_for_answer(query).result.rows, ElementsAre(Row{1}));
}

TEST_F(ShardedSiteTest, ClientReadsItsOwnCommitAtAShardThatHasNotHeardOfAClockStep) {
  expect_read_after_step(*this,
                         [&] { ASSERT_THAT(run_at_shard(2, "CALL trip(1, 2)"), is_committed()); });
}

TEST_F(ShardedSiteTest, ClientReadsACommitThatItHasLookedUp) {
  ClientProcess& writer = *clients[kHub];
  expect_read_after_step(*this, [&] {
    const Submission call = submit_sql(writer, "CALL trip(1, 2)", {.home_shard = 2});
    ASSERT_THAT(wait_for_answer(call), is_committed());
    ASSERT_THAT(fetch_outcome(call.id).decision, is_committed());
  });
}

TEST_F(ShardedSiteTest, OneSilentShardMakesAQuerySkipItsWholeSite) {
  const std::string query = "SELECT count(*) FROM breaker WHERE is_reachable(site)";
  for (const Duration delay : {0ms, 300ms}) {
    stop_shard(2, 1s);
    run_for(delay);
    const Decision decision = run_sql(3, query, {200ms});
    EXPECT_THAT(decision.result.rows, ElementsAre(Row{18}));
    EXPECT_THAT(decision.result.skipped_sites, ElementsAre(kHub));
    // A transaction never skips its home site.
    EXPECT_NE(run_at_shard(0, query).status, Status::kCommitted);
    run_for(2s);
  }
}

TEST_F(ShardedSiteTest, ChildrenOfOtherSitesSpreadOverTheShards) {
  define(R"(
      CREATE PROCEDURE trip_here(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
        CALL trip(current_site(), p_id);
      END $$;
      CREATE PROCEDURE request_trip(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
        PERFORM trigger_transaction(trip_here(p_id), site => 1);
      END $$;
      CREATE PROCEDURE trip_twice(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
        CALL trip(1, p_id); CALL request_trip(p_id);
      END $$)");
  const auto run_parent = [&](SiteId site, const char* statement) {
    EXPECT_THAT(run_sql(site, statement, {.home_shard = 1}), is_committed());
    run_for(100ms);
    return format_shard(get_home_shard(list_outcomes("trip_here").back().info.id));
  };
  EXPECT_EQ(run_parent(2, "CALL request_trip(0)"), "1-2");
  EXPECT_EQ(run_parent(3, "CALL request_trip(0)"), "1");
  // A participant needs no handoff, and neither does the parent's own shard.
  EXPECT_EQ(run_parent(3, "CALL trip_twice(4)"), "1-1");
  EXPECT_EQ(run_parent(kHub, "CALL trip_twice(5)"), "1-1");
  EXPECT_THAT(list_trip_counts(), ElementsAre(2, 0, 0, 0, 2, 2));
}

TEST_F(ShardedSiteTest, ChildrenArePredictedFromAPlanAtTheSensorsShard) {
  const auto define_rule = [&](std::string_view plan) {
    return define(fmt::format(R"(
        CREATE PROCEDURE check_{0}(p_id integer) LANGUAGE plpgsql AS $$ DECLARE target integer; BEGIN
          SELECT id INTO target FROM {0} WHERE site = 1 AND id = p_id;
          IF (SELECT mw FROM line WHERE site = 3 AND id = 0) > 0 THEN
            PERFORM trigger_transaction(trip(2, target));
          END IF;
        END $$;
        CREATE OR REPLACE RULE overload AS ON UPDATE TO line WHERE NEW.mw > 900
        DO ALSO SELECT trigger_transaction(check_{0}(NEW.id), criticality => 15, deadline => '200ms'))",
                              plan))
        .warnings;
  };
  const auto measure_trip_time = [&](int id) {
    publish_line(0, 1, 3);
    publish_line(id, 950);
    run_for(100ms);
    const Outcome outcome = list_outcomes("trip").back();
    return outcome.decision.decided_at - outcome.info.event_time;
  };
  EXPECT_THAT(define_rule("breaker"), IsEmpty());
  const Duration predicted_time = measure_trip_time(1);
  EXPECT_THAT(define_rule("feeder"),
              ElementsAre(testing::HasSubstr(R"(reads "feeder", which is not split like "line")")));
  EXPECT_GT(measure_trip_time(2), predicted_time + (kRoundTrip / 2));
  EXPECT_THAT(list_trip_counts(2), ElementsAre(0, 1, 1, 0, 0, 0));
}

TEST_F(ShardedSiteTest, IslandedSiteDisarmsARuleAtAllShards) {
  define(R"(CREATE RULE overload AS ON UPDATE TO line WHERE NEW.mw > 900
            DO ALSO SELECT trigger_transaction(trip(NEW.site, NEW.id)))");
  faults.isolate_sites({kHub}, Direction::kBoth, 10s);
  const auto publish_overloads = [&] {
    for (int id = 0; id < 3; ++id) {
      publish_line(id, 950);
    }
    run_for(50ms);
  };
  EXPECT_THAT(run_at_shard(1, "CALL disarm_rule('overload')").result.skipped_sites,
              ElementsAre(0, 2, 3));
  publish_overloads();
  EXPECT_THAT(list_outcomes("trip"), IsEmpty());
  EXPECT_THAT(run_at_shard(2, "CALL arm_rule('overload')"), is_committed());
  publish_overloads();
  EXPECT_THAT(list_trip_counts(), ElementsAre(1, 1, 1, 0, 0, 0));
}

TEST_F(ShardedSiteTest, DefinitionsReachAShardThatWasDown) {
  stop_shard(2, 300ms);
  define(R"(DROP PROCEDURE trip; DROP TABLE line;
            ALTER TABLE breaker ADD COLUMN label text DEFAULT 'new')");
  run_for(2s);
  for (ShardIndex index = 0; index < 3; ++index) {
    const Decision decision = run_at_shard(index, "SELECT label FROM breaker WHERE site = 1");
    EXPECT_THAT(decision.result.rows, testing::AllOf(SizeIs(6), Each(Row{"new"})));
    EXPECT_THAT(run_at_shard(index, "SELECT * FROM line").error.message,
                testing::HasSubstr("does not exist"));
  }
}

TEST_F(ShardedSiteTest, IslandedSiteTakesNoSiblingAsAWitnessOfItsClock) {
  constexpr Duration kLag = 2 * kValidity;
  faults.isolate_sites({kHub}, Direction::kBoth, 20s);
  // The neighbors' reports expire.
  run_for(1500ms);
  faults.step_clocks(cluster.list_nodes_at(kHub), -kLag, 20s);
  run_for(kLag);
  const std::vector<Row> rows{{1, 2, 1, cluster.get_time() - kLag}};
  EXPECT_EQ(clients[kHub]
                ->run_request<PublishResult>(&ClientCore::publish_readings, "line", rows)
                .rejected_count,
            1);
}

TEST_F(ShardedSiteTest, ShardsOfOneNeighborAreOneWitnessOfAClock) {
  constexpr Duration kLead = 2 * kValidity;
  faults.isolate_sites({0, 2}, Direction::kBoth, 10s);
  faults.step_clocks(cluster.list_nodes_at(kHub), kLead, 10s);
  clients[3]->get_process().step_wall_clock(kLead);
  run_for(1500ms);
  EXPECT_EQ(publish_line(0, 1, 3).accepted_count, 1);
}

// The first shard refuses to start if its site has gained a shard, and has that one's rows.
TEST(NewShardTest, ServesNothingUntilTheFirstShardHasStarted) {
  Cluster cluster({.site_count = 2, .shard_counts = {1, 2}});
  FaultInjector faults(cluster);
  faults.kill_nodes(cluster.list_replicas(1), 3s);
  ClientProcess& client = cluster.add_client(0);
  client.start_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, R"(
      CREATE TABLE t (site integer, id integer, PRIMARY KEY (site, id))
        WITH (site_column = site, shard_column = id, shard_range_size = 1))");
  const auto insert_row = [&] {
    return client
        .run_request<TransactionResult>(&ClientCore::execute_sql, client.create_ticket({500ms}),
                                        "INSERT INTO t VALUES (1, 1)", Row{})
        .decision;
  };
  cluster.get_scheduler().run_for(2s);
  EXPECT_EQ(insert_row().error.reason, Reason::kSiteUnreachable);
  std::vector<std::string> warnings;
  for (Node* node : cluster.list_replicas(1, 1)) {
    std::ranges::copy(node->get_shard().get_status().warnings, std::back_inserter(warnings));
  }
  EXPECT_THAT(warnings, testing::Contains(testing::HasSubstr("shard 1-1 is new")));
  cluster.get_scheduler().run_for(2s);
  EXPECT_THAT(insert_row(), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
