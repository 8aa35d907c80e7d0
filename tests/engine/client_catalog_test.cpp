// Readings and streams while the catalogs of the client and the sites differ.
#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ClientCatalogTest : public ClientProtocolTest {
 public:
  ClientCatalogTest()
      : ClientProtocolTest(
            [](ClusterOptions& options) { options.engine.change_retention_bytes = 1'000'000; }) {}

  void replace_phasor_table(std::string_view columns) {
    define(
        fmt::format("DROP TABLE IF EXISTS phasor; CREATE TABLE phasor (site int PRIMARY KEY, "
                    "at timestamptz, {}) WITH (site_column = site, time_column = at, "
                    "valid_for = '10s')",
                    columns));
  }
};

TEST_F(ClientCatalogTest, ReadingInFlightIsNotStoredInOtherColumns) {
  replace_phasor_table("mw float8, hz float8");
  const Bytes request = capture_request<protocol::Publish>(
      [&] { publish_rows(*clients[1], "phasor", {{0, cluster.get_time(), 900.0, 50.0}}); });
  replace_phasor_table("hz float8, mw float8");
  repeat_request(*clients[1], request);
  EXPECT_THAT(query_rows(0, "SELECT hz FROM phasor"), IsEmpty());
}

TEST_F(ClientCatalogTest, IdleFeedUsesTheReplacedTable) {
  replace_phasor_table("mw float8, hz float8");
  publish_rows(*clients[1], "phasor", {{0, cluster.get_time(), 900.0, 50.0}});
  replace_phasor_table("hz float8");
  EXPECT_EQ(publish_rows(*clients[1], "phasor", {{0, cluster.get_time(), 50.0}}).accepted_count, 1);
  replace_phasor_table("kv float8");
  run_for(200ms);
  EXPECT_EQ(publish_rows(*clients[1], "phasor", {{0, cluster.get_time(), 11.0}}).accepted_count, 1);
}

TEST_F(ClientCatalogTest, TextThatIsNotUtf8IsRejected) {
  replace_phasor_table("label text");
  for (const std::string& text : {std::string("caf\xE9"), std::string("a\0b", 3)}) {
    EXPECT_EQ(publish_rows(*clients[0], "phasor", {{0, cluster.get_time(), text}}).rejected_count,
              1);
    EXPECT_THAT(clients[0]
                    ->run_request<TransactionResult>(&client::ClientCore::execute_sql,
                                                     clients[0]->create_ticket({}),
                                                     "SELECT $1::text", Row{text})
                    .decision,
                is_aborted(Reason::kDataError));
  }
}

TEST_F(ClientCatalogTest, ClientThatPrecededItsRoleNamesTheTable) {
  ClientProcess& actuator = connect_client(1, "actuator");
  EXPECT_EQ(follow_changes(actuator, {.site = 0}).error, Reason::kPermissionDenied);
  faults.isolate_sites({1}, Direction::kBoth, 100ms);
  define("CREATE ROLE actuator; GRANT SELECT ON feeder TO actuator");
  // The batch arrives before the catalog.
  cluster.get_world().links.add_fault({.matches = [](const Host&, const Host&) { return true; },
                                       .loss_ratio = 0,
                                       .max_extra_delay = 30ms});
  const ChangeFollower& follower = follow_changes(actuator, {.site = 0, .start_sequence = 0});
  run_for(1s);
  EXPECT_THAT(follower.tables, testing::AllOf(testing::SizeIs(4), testing::Each("feeder")));
}

TEST_F(ClientCatalogTest, ChangeThatOvertakesItsGrantIsDelivered) {
  define("CREATE ROLE actuator");
  ClientProcess& actuator = connect_client(3, "actuator");
  const ChangeFollower& follower = follow_changes(actuator, {.cursor = "bay"});
  // Site 3 needs a heartbeat and a round trip to get the catalog, and the write only one way.
  for (int round = 0; round < 5; ++round) {
    const std::size_t change_count = follower.tables.size();
    const auto version = get_leader(0).get_shard().get_status().catalog_version;
    clients[0]->start_request<Result<DefinitionResult>>(&client::ClientCore::apply_definitions,
                                                        "GRANT SELECT ON feeder TO actuator");
    ASSERT_TRUE(cluster.get_scheduler().run_until(
        [&] { return get_leader(0).get_shard().get_status().catalog_version > version; }, 1s));
    run_for(2ms);
    ASSERT_THAT(run_sql(0, "CALL shed(3, 0, 1)"), is_committed());
    run_for(207ms);
    EXPECT_EQ(follower.tables.size(), change_count + 1);
    define("REVOKE SELECT ON feeder FROM actuator");
  }
}

TEST_F(ClientCatalogTest, SiteThatMissedUnrelatedDdlServesNewClients) {
  cluster.get_world().links.add_fault({.matches = [](const Host& sender, const Host& receiver) {
    return sender.node && receiver.node && (sender.location == 2) != (receiver.location == 2);
  }});
  define("CREATE ROLE visitor");
  const ChangeFollower& follower =
      follow_changes(connect_client(0, "admin"), {.site = 2, .start_sequence = 0});
  EXPECT_EQ(publish_rows(connect_client(0, "admin"), "flow", {{2, 0, 1.0, cluster.get_time()}})
                .accepted_count,
            1);
  EXPECT_THAT(follower.tables, testing::SizeIs(4));
}

TEST_F(ClientCatalogTest, SiteThatMissedAReplacementStoresTheReadingInTheNewTable) {
  replace_phasor_table("mw float8");
  bool is_cut = true;
  cluster.get_world().links.add_fault({.matches = [&](const Host& sender, const Host& receiver) {
    return is_cut && sender.node && receiver.node &&
           (sender.location == 2) != (receiver.location == 2);
  }});
  replace_phasor_table("mw float8");
  ClientProcess& feed = connect_client(0, "admin");
  const auto result =
      feed.start_request<PublishResult>(&client::ClientCore::publish_readings, "phasor",
                                        std::vector<Row>{{2, cluster.get_time(), 900.0}});
  run_for(300ms);
  is_cut = false;
  EXPECT_EQ(feed.wait_for(result).accepted_count, 1);
  run_for(2s);
  EXPECT_THAT(query_rows(2, "SELECT mw FROM phasor"), ElementsAre(Row{900.0}));
}

TEST_F(ClientCatalogTest, ReadingInFlightIsStoredInAReplacementWithTheSameColumns) {
  replace_phasor_table("mw float8");
  const Bytes request = capture_request<protocol::Publish>(
      [&] { publish_rows(*clients[1], "phasor", {{0, cluster.get_time(), 900.0}}); });
  replace_phasor_table("mw float8");
  repeat_request(*clients[1], request);
  EXPECT_THAT(query_rows(0, "SELECT mw FROM phasor"), ElementsAre(Row{900.0}));
}

TEST_F(ClientCatalogTest, DeadSiteDoesNotBlockOtherStreams) {
  faults.kill_nodes(cluster.list_replicas(2), 20s);
  ClientProcess& client = connect_client(0, "admin");
  follow_changes(client, {.site = 2});
  EXPECT_THAT(follow_changes(client, {.start_sequence = 0}).tables, testing::SizeIs(4));
}

TEST_F(ClientCatalogTest, LongRowDoesNotBlockAFeedWhoseHomeStops) {
  replace_phasor_table("mw float8");
  publish_rows(*clients[2], "phasor", {{1, cluster.get_time(), 1.0}});
  faults.kill_nodes(cluster.list_replicas(2), 20s);
  const auto long_result =
      clients[2]->start_request<PublishResult>(&client::ClientCore::publish_readings, "phasor",
                                               std::vector<Row>{{1, cluster.get_time(), 1.0, 0}});
  run_for(1ms);
  const WallTime start_time = cluster.get_time();
  EXPECT_EQ(publish_rows(*clients[2], "phasor", {{1, start_time, 2.0}}).accepted_count, 1);
  EXPECT_LT(cluster.get_time() - start_time, 500ms);
  EXPECT_EQ(clients[2]->wait_for(long_result).rejected_count, 1);
}

TEST_F(ClientCatalogTest, OnlyRunningClientsCountAgainstTheSubscriptionLimit) {
  const auto count_rejections = [&](ClientProcess& client) {
    const auto count = std::make_shared<int>();
    for (int index = 0; index < 150; ++index) {
      client.invoke(&client::ClientCore::follow_changes, client.create_stream_id(), StreamOptions(),
                    StreamHandler<Change>{.on_error = [count](const Error&) { ++*count; }});
    }
    run_for(2s);
    return *count;
  };
  ClientProcess& first = connect_client(0, "admin");
  EXPECT_EQ(count_rejections(first), 0);
  first.get_process().pause();
  EXPECT_EQ(count_rejections(connect_client(0, "admin")), 0);
  // The fixture has two subscriptions.
  EXPECT_EQ(count_rejections(connect_client(0, "admin")), 302 - 256);
}

TEST_F(ClientCatalogTest, GrantShowsNoOutcomeOfAnEarlierProcedureOfTheSameName) {
  const std::string definition =
      "CREATE PROCEDURE configure(code text) LANGUAGE plpgsql AS $$ BEGIN CALL shed(0, 0, 1); END "
      "$$;";
  define(definition);
  const Submission earlier = submit_call(0, "configure", {"secret"});
  ASSERT_THAT(wait_for_answer(earlier), is_committed());
  define("DROP PROCEDURE configure;" + definition +
         "CREATE ROLE guest; GRANT EXECUTE ON PROCEDURE configure TO guest");
  ASSERT_THAT(wait_for_answer(submit_call(0, "configure", {"public"})), is_committed());
  faults.cut_power(cluster.list_replicas(0), 10ms);
  run_for(1s);

  ClientProcess& guest = connect_client(0, "guest");
  const auto arguments = std::make_shared<std::vector<Row>>();
  guest.invoke(&client::ClientCore::follow_outcomes, guest.create_stream_id(),
               StreamOptions{.start_sequence = 0},
               StreamHandler<Outcome>{[arguments](std::uint64_t, Outcome&& outcome) {
                 arguments->push_back(outcome.info.arguments);
               }});
  run_for(200ms);
  EXPECT_THAT(*arguments, ElementsAre(Row{"public"}));
  const auto outcome =
      guest.run_request<Result<Outcome>>(&client::ClientCore::get_outcome, earlier.id);
  EXPECT_THAT(std::get<Outcome>(outcome).info.arguments, IsEmpty());
}

TEST_F(ClientCatalogTest, CursorsKeepTheRecordsOfObjectsThatAScriptReplaces) {
  const std::string objects = R"(
    CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
    CREATE PROCEDURE send_trip(id int) LANGUAGE plpgsql AS $$
      BEGIN INSERT INTO command VALUES (0, id); END $$;)";
  const std::string grants =
      "GRANT SELECT ON command TO actuator; GRANT EXECUTE ON PROCEDURE send_trip TO actuator;";
  define("CREATE ROLE actuator;" + objects);
  ClientProcess& actuator = connect_client(0, "actuator");
  const auto follow_cursor = [&]<typename Record>(auto follow, const std::string& cursor,
                                                  StreamHandler<Record> handler) {
    const StreamId stream = actuator.create_stream_id();
    actuator.invoke(follow, stream, StreamOptions{.cursor = cursor}, std::move(handler));
    run_for(300ms);
    actuator.invoke(&client::ClientCore::cancel_stream, stream);
  };
  follow_cursor(&client::ClientCore::follow_changes, "changes", StreamHandler<Change>());
  follow_cursor(&client::ClientCore::follow_outcomes, "outcomes", StreamHandler<Outcome>());

  // The role has no privilege on the objects' first and last versions.
  std::vector<TransactionId> expected_ids;
  for (const bool is_granted : {false, true, true, false}) {
    define("DROP PROCEDURE send_trip; DROP TABLE command;" + objects + (is_granted ? grants : ""));
    const Submission call = submit_call(0, "send_trip", {1});
    ASSERT_THAT(wait_for_answer(call), is_committed());
    if (is_granted) {
      expected_ids.push_back(call.id);
    }
  }
  faults.cut_power(cluster.list_replicas(0), 10ms);
  run_for(2s);

  std::vector<TransactionId> change_ids;
  std::vector<TransactionId> outcome_ids;
  follow_cursor(&client::ClientCore::follow_changes, "changes",
                StreamHandler<Change>{[&](std::uint64_t, Change&& change) {
                  change_ids.push_back(change.transaction);
                }});
  follow_cursor(&client::ClientCore::follow_outcomes, "outcomes",
                StreamHandler<Outcome>{[&](std::uint64_t, Outcome&& outcome) {
                  outcome_ids.push_back(outcome.info.id);
                }});
  EXPECT_EQ(change_ids, expected_ids);
  EXPECT_EQ(outcome_ids, expected_ids);
}

TEST_F(ClientCatalogTest, StreamOfADroppedRoleEnds) {
  define("CREATE ROLE actuator; GRANT SELECT ON feeder TO actuator");
  const ChangeFollower& follower = follow_changes(connect_client(0, "actuator"));
  define("REVOKE SELECT ON feeder FROM actuator; DROP ROLE actuator");
  run_for(200ms);
  EXPECT_EQ(follower.error, Reason::kPermissionDenied);
}

TEST_F(ClientCatalogTest, ManyCursorsPassHiddenRecordsBeforeTheyAreEvicted) {
  define(make_table_definition("meter") + "ALTER TABLE meter ADD COLUMN total bigint DEFAULT 0;" +
         "CREATE ROLE actuator; GRANT SELECT ON feeder TO actuator");
  query_rows(0,
             "DO $$ BEGIN FOR i IN 1..400 LOOP INSERT INTO meter VALUES (0, i); END LOOP; END $$");
  ClientProcess& actuator = connect_client(0, "actuator");
  for (int index = 0; index < 200; ++index) {
    const StreamId stream = actuator.create_stream_id();
    actuator.invoke(&client::ClientCore::follow_changes, stream,
                    StreamOptions{.cursor = fmt::format("bay_{}", index)}, StreamHandler<Change>());
    run_for(5ms);
    actuator.invoke(&client::ClientCore::cancel_stream, stream);
  }
  const auto update_meters = [&](int count) {
    for (int index = 0; index < count; ++index) {
      query_rows(0, "UPDATE meter SET total = total + 1 WHERE site = 0");
      run_for(15ms);
    }
  };
  update_meters(100);
  EXPECT_THAT(query_rows(0, "SELECT name FROM firmdb_cursors WHERE missed_records > 0"), IsEmpty());
  query_rows(0, "CALL shed(0, 0, 1)");
  update_meters(10);
  run_for(500ms);
  EXPECT_THAT(follow_changes(actuator, {.cursor = "bay_199"}).tables, ElementsAre("feeder"));
}

/// Client 0 follows `site` only until the stream is live.
void subscribe_to_site(EngineTest& test, SiteId site) {
  bool is_live = false;
  StreamHandler<Change> handler;
  handler.on_live = [&](std::uint64_t /*sequence*/) { is_live = true; };
  const StreamId stream = test.clients[0]->create_stream_id();
  test.clients[0]->invoke(&client::ClientCore::follow_changes, stream, StreamOptions{.site = site},
                          handler);
  for (int step = 0; step < 1000 && !is_live; ++step) {
    test.run_for(100us);
  }
  test.clients[0]->invoke(&client::ClientCore::cancel_stream, stream);
  ASSERT_TRUE(is_live);
}

/// The parameter selects a scan instead of a query.
class SubscriptionOrderTest : public ClientProtocolTest, public testing::WithParamInterface<bool> {
 public:
  /// The subscription and the read are then faster than the heartbeats of site 3.
  SubscriptionOrderTest()
      : ClientProtocolTest([](ClusterOptions& options) { options.links.base_round_trip = 200us; }) {
  }
};

TEST_P(SubscriptionOrderTest, ReadHasTheCommitsThatPrecedeTheSubscription) {
  cluster.get_world().links.add_fault({.matches =
                                           [](const Host& sender, const Host& receiver) {
                                             return sender.node && receiver.node &&
                                                    sender.location == 3 && receiver.location != 3;
                                           },
                                       .loss_ratio = 0,
                                       .queue_delay = 20ms});
  for (std::int64_t load = 1; load <= 5; ++load) {
    // A new leader starts at the timestamp ceiling, which this write raises.
    query_rows(3, "UPDATE feeder SET load_kw = 0 WHERE site = 3");
    faults.kill_nodes({&get_leader(3)}, 300ms);
    ASSERT_THAT(run_sql(3, fmt::format("UPDATE feeder SET load_kw = {} WHERE site = 3", load)),
                is_committed());
    ASSERT_NO_FATAL_FAILURE(subscribe_to_site(*this, 3));
    const auto scan_site = [&](SiteId site, Timestamp timestamp) {
      return std::get<ScanPage>(clients[0]->run_request<Result<ScanPage>>(
          &client::ClientCore::scan_table, ScanRequest{site, "feeder", timestamp}));
    };
    const std::vector<Row> rows = GetParam() ? scan_site(3, scan_site(0, {}).timestamp).rows
                                             : query_rows(0, "SELECT * FROM feeder WHERE site = 3");
    EXPECT_EQ(rows.at(0).at(2), Value(load));
    run_for(1s);
  }
}

/// Clients still reach `site`.
void cut_site_from_other_sites(Cluster& cluster, SiteId site) {
  cluster.get_world().links.add_fault({.matches = [site](const Host& sender, const Host& receiver) {
    return sender.node && receiver.node && (sender.location == site) != (receiver.location == site);
  }});
}

/// The clock of site 3 steps forward by the parameter, in milliseconds.
class SteppedSubscriptionTest : public ClientProtocolTest, public testing::WithParamInterface<int> {
 public:
  SteppedSubscriptionTest()
      : ClientProtocolTest([](ClusterOptions& options) { options.links.base_round_trip = 200us; }) {
    query_rows(0, "SELECT * FROM feeder");
    query_rows(2, "SELECT * FROM feeder");
    query_rows(3, "SELECT * FROM feeder");
  }

  /// Site 0 then hears no other site until query_load(), whose reply precedes the next heartbeat.
  void drop_messages_to_site_0() {
    loss_fault_ = cluster.get_world().links.add_fault(
        {.matches = [](const Host& sender, const Host& receiver) {
          return sender.node && receiver.node && sender.location != 0 && receiver.location == 0;
        }});
  }

  void step_clock() {
    drop_messages_to_site_0();
    faults.step_clocks(cluster.list_nodes_at(3), GetParam() * 1ms, 20s);
    run_for(20ms);
    clients[3] = &connect_client(3, "admin");
  }

  void restore_links() { cluster.get_world().links.remove_fault(loss_fault_); }

  Value query_load(SiteId site) {
    restore_links();
    return query_rows(0, fmt::format("SELECT load_kw FROM feeder WHERE site = {} AND id = 0", site))
        .at(0)
        .at(0);
  }

 private:
  Links::FaultId loss_fault_ = 0;
};

TEST_P(SteppedSubscriptionTest, QueryHasTheCommitsThatPrecedeTheSubscription) {
  step_clock();
  query_rows(3, "UPDATE feeder SET load_kw = 1 WHERE site = 3");
  subscribe_to_site(*this, 3);
  EXPECT_EQ(query_load(3), Value(std::int64_t{1}));
}

TEST_P(SteppedSubscriptionTest, QueryHasTheirWritesAtAnotherSite) {
  step_clock();
  query_rows(3, "UPDATE feeder SET load_kw = 1 WHERE site IN (2, 3) AND id = 0");
  run_for(2ms);
  cut_site_from_other_sites(cluster, 3);
  // The client's timestamp is then above all that site 2 has heard.
  query_rows(3, "UPDATE feeder SET load_kw = 1 WHERE site = 3 AND id = 1");
  subscribe_to_site(*this, 3);
  EXPECT_EQ(query_load(2), Value(std::int64_t{1}));
}

TEST_P(SteppedSubscriptionTest, QueryHasTheirWritesAtAnotherSiteLongAfterTheStep) {
  step_clock();
  restore_links();
  run_for(2s);
  // The next heartbeat carries this timestamp to site 0.
  query_rows(3, "UPDATE feeder SET load_kw = 2 WHERE site = 3 AND id = 1");
  run_for(60ms);
  drop_messages_to_site_0();
  query_rows(3, "UPDATE feeder SET load_kw = 1 WHERE site IN (2, 3) AND id = 0");
  run_for(2ms);
  cut_site_from_other_sites(cluster, 3);
  query_rows(3, "UPDATE feeder SET load_kw = 1 WHERE site = 3 AND id = 1");
  subscribe_to_site(*this, 3);
  const WallTime started_at = cluster.get_time();
  EXPECT_EQ(query_load(2), Value(std::int64_t{1}));
  EXPECT_LT(cluster.get_time() - started_at, 20ms);
}

TEST_P(SteppedSubscriptionTest, QueryHasTheWriteThatItWaitedForAtItsHome) {
  // Site 0 votes before the step, and site 3 after it.
  const Links::FaultId delay = cluster.get_world().links.add_fault(
      {.matches =
           [](const Host& sender, const Host& receiver) {
             return sender.node && receiver.node && sender.location == 2 && receiver.location == 3;
           },
       .loss_ratio = 0,
       .queue_delay = 15ms});
  const Submission writer =
      submit_sql(2, "UPDATE feeder SET load_kw = 1 WHERE site IN (0, 3) AND id = 0", {30s});
  run_until_sent<site::YesVote>(0);
  cluster.get_world().links.remove_fault(delay);
  step_clock();
  ASSERT_THAT(wait_for_answer(writer), is_committed());
  run_for(2ms);
  subscribe_to_site(*this, 3);
  const Submission reader = submit_sql(0, "SELECT load_kw FROM feeder WHERE site = 0 AND id = 0");
  run_for(2ms);
  restore_links();
  EXPECT_THAT(wait_for_answer(reader).result.rows, testing::ElementsAre(Row{std::int64_t{1}}));
}

TEST_P(SteppedSubscriptionTest, QueryHasTheWriteThatItWaitedForAtAnotherSite) {
  Links& links = cluster.get_world().links;
  const auto from_stepped_sites_to = [](SiteId site) {
    return [site](const Host& sender, const Host& receiver) {
      return sender.node && receiver.node && (sender.location == 1 || sender.location == 3) &&
             sender.location != site && receiver.location == site;
    };
  };
  // Site 2 votes before the step, and site 1, whose clock steps too, after it.
  const Links::FaultId delay =
      links.add_fault({.matches = from_stepped_sites_to(1), .loss_ratio = 0, .queue_delay = 15ms});
  const Submission writer =
      submit_sql(3, "UPDATE feeder SET load_kw = 1 WHERE site IN (1, 2) AND id = 0", {30s});
  run_until_sent<site::YesVote>(2);
  run_for(1ms);
  links.remove_fault(delay);
  // Site 2 learns the commit after the read has arrived.
  const Links::FaultId loss = links.add_fault({.matches = from_stepped_sites_to(2)});
  faults.step_clocks(cluster.list_nodes_at(1), GetParam() * 1ms, 20s);
  step_clock();
  ASSERT_THAT(wait_for_answer(writer), is_committed());
  subscribe_to_site(*this, 3);
  const Submission reader = submit_sql(0, "SELECT load_kw FROM feeder WHERE site = 2 AND id = 0");
  run_for(2ms);
  links.remove_fault(loss);
  links.add_fault({.matches = from_stepped_sites_to(0)});
  restore_links();
  EXPECT_THAT(wait_for_answer(reader).result.rows, testing::ElementsAre(Row{std::int64_t{1}}));
}

TEST_P(SteppedSubscriptionTest, LocalQueryDoesNotWaitForTheSteppedSite) {
  step_clock();
  query_rows(3, "UPDATE feeder SET load_kw = 1 WHERE site = 3");
  subscribe_to_site(*this, 3);
  cut_site_from_other_sites(cluster, 3);
  const WallTime started_at = cluster.get_time();
  EXPECT_EQ(query_load(0), Value(kInitialLoad));
  EXPECT_LT(cluster.get_time() - started_at, 20ms);
}

INSTANTIATE_TEST_SUITE_P(Steps, SteppedSubscriptionTest, testing::Values(300, 1000));

TEST_F(ClientCatalogTest, ScanFailsIfHomeCannotFollowTheClockOfASubscription) {
  cut_site_from_other_sites(cluster, 3);
  faults.step_clocks(cluster.list_nodes_at(3), 5s, 20s);
  run_for(3s);
  query_rows(3, "UPDATE feeder SET load_kw = 1 WHERE site = 3");
  follow_changes(*clients[0], {.site = 3});
  const auto result = clients[0]->run_request<Result<ScanPage>>(&client::ClientCore::scan_table,
                                                                ScanRequest{0, "feeder"});
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_EQ(std::get<Error>(result).reason, Reason::kInvalidRequest);
}

INSTANTIATE_TEST_SUITE_P(Reads, SubscriptionOrderTest, testing::Bool());

}  // namespace
}  // namespace firmdb::sim
