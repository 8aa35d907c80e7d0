// Stream cursors that the server stores.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using Rows = std::vector<Row>;

/// What one process received from a stream.
struct Actuator {
  ClientProcess* client = nullptr;
  std::vector<std::uint64_t> sequences;
  std::vector<std::int64_t> command_ids;
  std::uint64_t missed_count = 0;
  std::optional<Reason> error;
};

class CursorTest : public EngineTest {
 public:
  CursorTest()
      : EngineTest([](ClusterOptions& options) {
          options.engine.change_retention_bytes = 100'000;
          options.engine.outcome_retention_bytes = 20'000;
          options.engine.cursor_retention_bytes = 100'000;
          options.replication.checkpoint_log_bytes = 4096;
        }) {
    define(R"(CREATE TABLE command (site integer, id integer, body text, PRIMARY KEY (site, id))
              WITH (site_column = site);
              CREATE TABLE note (site integer PRIMARY KEY, body text) WITH (site_column = site);
              CREATE ROLE breaker; CREATE ROLE other; GRANT SELECT ON command TO breaker)");
  }

  Actuator& start_actuator(const StreamOptions& options = {.cursor = "bay_1"},
                           const std::string& role = "breaker") {
    Actuator& actuator = actuators_.emplace_back(Actuator{&connect_client(0, role)});
    const StreamHandler<Change> handler{
        .on_record =
            [&](std::uint64_t sequence, Change&& change) {
              actuator.sequences.push_back(sequence);
              if (change.table != "note") {
                actuator.command_ids.push_back(std::get<std::int64_t>(change.row.at(1)));
              }
            },
        .on_gap = [&](std::uint64_t, std::uint64_t count) { actuator.missed_count += count; },
        .on_error = [&](const Error& error) { actuator.error = error.reason; }};
    actuator.client->invoke(&ClientCore::follow_changes, actuator.client->create_stream_id(),
                            options, handler);
    run_for(50ms);
    return actuator;
  }

  static Reason update_cursor(ClientProcess& client, std::optional<std::uint64_t> sequence,
                              const std::string& name = "bay_1") {
    return client
        .run_request<std::optional<Error>>(&ClientCore::update_cursor, SiteId{0}, name, sequence)
        .value_or(Error())
        .reason;
  }

  void add_commands(int count, int body_bytes = 0) {
    for (int index = 0; index < count; ++index) {
      query_rows(0, fmt::format("INSERT INTO command VALUES (0, {}, repeat('x', {}))",
                                ++command_count_, body_bytes));
    }
    run_for(20ms);
  }

  /// Writes 3,000 bytes each time.
  void update_note(int count) {
    for (int index = 0; index < count; ++index) {
      query_rows(0,
                 "INSERT INTO note VALUES (0, repeat('x', 3000)) "
                 "ON CONFLICT (site) DO UPDATE SET body = excluded.body");
      run_for(10ms);
    }
    run_for(150ms);
  }

  std::vector<std::string> list_warnings() {
    return get_leader(0).get_shard().get_status().warnings;
  }

  Rows query_cursors(std::string_view columns) {
    return query_rows(1, fmt::format("SELECT {} FROM firmdb_cursors", columns));
  }

  double get_metric(std::string_view name) {
    const std::vector<protocol::Metric> metrics = get_leader(0).get_shard().get_status().metrics;
    const auto found = std::ranges::find(metrics, name, &protocol::Metric::name);
    return found != metrics.end() ? found->value : -1;
  }

 private:
  std::deque<Actuator> actuators_;
  int command_count_ = 0;
};

TEST_F(CursorTest, RestartedActuatorResumesAfterItsLastAcknowledgement) {
  add_commands(1);
  const Actuator& first = start_actuator();
  add_commands(3);
  ASSERT_THAT(first.command_ids, testing::ElementsAre(2, 3, 4));
  EXPECT_EQ(update_cursor(*first.client, first.sequences[1]), Reason::kNone);
  EXPECT_EQ(update_cursor(*first.client, first.sequences[0]), Reason::kNone);
  first.client->get_process().pause();
  faults.kill_nodes({&get_leader(0)}, 100ms);
  run_for(500ms);
  add_commands(1);

  // `start_sequence` does not apply to a cursor that exists.
  const Actuator& second = start_actuator({.start_sequence = 0, .cursor = "bay_1"});
  EXPECT_THAT(second.command_ids, testing::ElementsAre(4, 5));
  EXPECT_THAT(start_actuator({.start_sequence = 0, .cursor = "bay_2"}).command_ids,
              testing::ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(CursorTest, FailoverNeitherRepeatsRecordsNorLosesAnAcknowledgement) {
  const Actuator& actuator = start_actuator();
  add_commands(2);
  const auto result = actuator.client->start_request<std::optional<Error>>(
      &ClientCore::update_cursor, SiteId{0}, "bay_1", std::optional(actuator.sequences[0]));
  faults.kill_nodes({&get_leader(0)}, 100ms);
  EXPECT_FALSE(actuator.client->wait_for(result));
  run_for(500ms);
  add_commands(1);
  EXPECT_THAT(actuator.command_ids, testing::ElementsAre(1, 2, 3));
  EXPECT_THAT(start_actuator().command_ids, testing::ElementsAre(2, 3));
}

TEST_F(CursorTest, GapIsReportedUntilItIsAcknowledged) {
  start_actuator().client->get_process().pause();
  add_commands(60, 5000);
  EXPECT_GT(get_counter("replication_checkpoints_written"), 0);
  faults.cut_power(cluster.list_replicas(0), 100ms);
  run_for(2s);

  const Actuator& first = start_actuator();
  ASSERT_GT(first.missed_count, 0);
  EXPECT_EQ(first.missed_count + first.sequences.size(), 60);
  EXPECT_EQ(query_cursors("lag_records, missed_records"),
            (Rows{{60, static_cast<std::int64_t>(first.missed_count)}}));
  EXPECT_EQ(get_metric("firmdb_cursor_missed_records"), first.missed_count);
  EXPECT_EQ(start_actuator().missed_count, first.missed_count);
  EXPECT_EQ(update_cursor(*first.client, first.sequences.front() - 1), Reason::kNone);
  const Actuator& last = start_actuator();
  EXPECT_EQ(last.missed_count, 0);
  EXPECT_EQ(last.sequences, first.sequences);
}

TEST_F(CursorTest, HiddenRecordsCauseNeitherLagNorAGap) {
  start_actuator().client->get_process().pause();
  update_note(100);
  EXPECT_EQ(query_cursors("lag_records, acknowledged_at"), (Rows{{0, Null()}}));
  add_commands(1);
  run_for(500ms);
  const Actuator& actuator = start_actuator();
  EXPECT_EQ(actuator.missed_count, 0);
  EXPECT_THAT(actuator.command_ids, testing::ElementsAre(1));
}

TEST_F(CursorTest, BulkLoadOfAHiddenTableEvictsNoCommandOnAnyReplica) {
  start_actuator().client->get_process().pause();
  faults.kill_nodes({cluster.list_replicas(0).at((get_leader(0).get_id().replica + 1) % 3)}, 3s);
  for (int count = 0; count < 3; ++count) {
    add_commands(1);
    update_note(100);
  }
  run_for(2s);
  faults.cut_power(cluster.list_replicas(0), 100ms);
  run_for(2s);
  for (ReplicaIndex replica = 0; replica < 3; ++replica) {
    get_leader(0).get_shard().transfer_leadership(replica);
    run_for(300ms);
    ASSERT_EQ(get_leader(0).get_id().replica, replica);
    const Actuator& actuator = start_actuator();
    EXPECT_THAT(actuator.command_ids, testing::ElementsAre(1, 2, 3));
    EXPECT_EQ(actuator.missed_count, 0);
    EXPECT_EQ(query_cursors("missed_records, held_bytes BETWEEN 1 AND 200"), (Rows{{0, true}}));
    EXPECT_LT(get_metric("firmdb_cursor_retention_ratio"), 0.01);
  }
  const Actuator& actuator = start_actuator();
  update_cursor(*actuator.client, actuator.sequences.back());
  run_for(500ms);
  EXPECT_EQ(query_cursors("lag_records, held_bytes"), (Rows{{0, 0}}));
  EXPECT_EQ(get_metric("firmdb_cursor_retention_ratio"), 0);
}

TEST_F(CursorTest, CursorOfAllTablesLosesOnlyTheLargestTablesChanges) {
  start_actuator({.cursor = "bay_1"}, "admin").client->get_process().pause();
  for (int count = 0; count < 3; ++count) {
    add_commands(1);
    update_note(100);
  }
  const Actuator& actuator = start_actuator({.cursor = "bay_1"}, "admin");
  EXPECT_THAT(actuator.command_ids, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(actuator.missed_count + actuator.sequences.size(), 303);
  EXPECT_EQ(get_metric("firmdb_cursor_missed_records"), actuator.missed_count);
}

TEST_F(CursorTest, NamedTableIsTheOnlyOneDeliveredAlsoAfterItIsReplaced) {
  const StreamOptions options{.cursor = "bay_1", .tables = {"command"}};
  start_actuator(options, "admin").client->get_process().pause();
  for (int count = 0; count < 3; ++count) {
    add_commands(1);
    define(R"(DROP TABLE command; CREATE TABLE command (site integer, id integer, body text,
              PRIMARY KEY (site, id)) WITH (site_column = site))");
    update_note(100);
  }
  define("DROP TABLE note");
  const Actuator& actuator = start_actuator(options, "admin");
  EXPECT_THAT(actuator.command_ids, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(actuator.sequences.size(), 3);
  EXPECT_EQ(actuator.missed_count, 0);
  EXPECT_EQ(query_cursors("table_names"), Rows{{"command"}});
}

TEST_F(CursorTest, PausedActuatorSeesNoGapForTheRecordsThatItsCursorSkipped) {
  const Actuator& actuator = start_actuator();
  actuator.client->get_process().pause();
  faults.kill_nodes({&get_leader(0)}, 100ms);
  run_for(500ms);
  update_note(100);
  add_commands(1);
  update_note(100);
  actuator.client->get_process().resume();
  run_for(1s);
  EXPECT_THAT(actuator.command_ids, testing::ElementsAre(1));
  EXPECT_EQ(actuator.missed_count, 0);
}

TEST_F(CursorTest, OutcomeCursorKeepsItsProceduresOutcomes) {
  define(R"(CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO command VALUES (0, 1); END $$;
            GRANT EXECUTE ON PROCEDURE trip TO breaker)");
  ClientProcess& client = connect_client(0, "breaker");
  std::vector<std::string> received;
  const auto follow_outcomes = [&] {
    const StreamId stream = client.create_stream_id();
    client.invoke(
        &ClientCore::follow_outcomes, stream, StreamOptions{.cursor = "log"},
        StreamHandler<Outcome>{
            .on_record = [&](std::uint64_t,
                             Outcome&& outcome) { received.push_back(outcome.info.procedure); },
            .on_gap = [&](std::uint64_t, std::uint64_t) { received.emplace_back("gap"); }});
    run_for(50ms);
    client.invoke(&ClientCore::cancel_stream, stream);
  };
  follow_outcomes();
  query_rows(0, "SELECT trigger_transaction(trip())");
  update_note(400);
  faults.kill_nodes({&get_leader(0)}, 100ms);
  run_for(1s);
  EXPECT_EQ(query_cursors("held_bytes > 0"), Rows{{true}});
  follow_outcomes();
  EXPECT_THAT(received, testing::ElementsAre("trip"));
}

TEST_F(CursorTest, StatusWarnsAtHalfOfTheLimitAndAtAGap) {
  using testing::ElementsAre;
  using testing::HasSubstr;
  start_actuator().client->get_process().pause();
  add_commands(22, 5000);
  EXPECT_THAT(list_warnings(), testing::IsEmpty());
  add_commands(10, 5000);
  EXPECT_THAT(list_warnings(), ElementsAre(HasSubstr("most of them for cursor \"bay_1\"")));
  EXPECT_NEAR(get_metric("firmdb_cursor_retention_ratio"), 0.7, 0.2);
  EXPECT_EQ(get_metric("firmdb_cursor_missed_records"), 0);
  add_commands(20, 5000);
  EXPECT_LE(get_metric("firmdb_cursor_retention_ratio"), 1);
  EXPECT_THAT(list_warnings(), testing::Contains(HasSubstr("acknowledged them: bay_1")));
  update_cursor(*clients[0], std::nullopt);
  run_for(200ms);
  EXPECT_THAT(list_warnings(), testing::IsEmpty());
  EXPECT_EQ(get_metric("firmdb_cursor_retention_ratio"), 0);
}

TEST_F(CursorTest, LagIsAMetricAndAColumn) {
  const Actuator& actuator = start_actuator();
  add_commands(3);
  run_for(2s);
  EXPECT_EQ(get_metric("firmdb_cursor_lag_records"), 3);
  EXPECT_NEAR(get_metric("firmdb_cursor_lag_seconds"), 2.03, 0.03);
  EXPECT_EQ(query_cursors("site, name, role_name, stream, lag_records, lag_time > '2s'"),
            (Rows{{0, "bay_1", "breaker", "changes", 3, true}}));
  update_cursor(*actuator.client, actuator.sequences.back());
  EXPECT_EQ(get_metric("firmdb_cursor_lag_seconds"), 0);
  EXPECT_EQ(query_cursors("next_sequence, lag_records, acknowledged_at IS NOT NULL"),
            (Rows{{static_cast<std::int64_t>(actuator.sequences.back() + 1), 0, true}}));
}

TEST_F(CursorTest, OnlyItsRoleUsesACursor) {
  const Actuator& owner = start_actuator();
  add_commands(1);
  for (const char* role : {"other", "admin"}) {
    const Actuator& actuator = start_actuator({.cursor = "bay_1"}, role);
    EXPECT_EQ(actuator.error, Reason::kPermissionDenied);
    EXPECT_EQ(update_cursor(*actuator.client, owner.sequences[0]), Reason::kPermissionDenied);
  }
  EXPECT_EQ(update_cursor(connect_client(0, "other"), std::nullopt), Reason::kPermissionDenied);
  EXPECT_EQ(query_cursors("lag_records"), Rows{{1}});
  EXPECT_EQ(update_cursor(*clients[2], std::nullopt), Reason::kNone);
  EXPECT_EQ(query_cursors("name"), Rows());
  EXPECT_EQ(update_cursor(*owner.client, owner.sequences[0]), Reason::kInvalidRequest);
}

TEST_F(CursorTest, InvalidRequestsChangeNothing) {
  const Actuator& actuator = start_actuator();
  add_commands(1);
  for (const std::uint64_t sequence : {std::uint64_t{7}, actuator.sequences[0] + 1, UINT64_MAX}) {
    EXPECT_EQ(update_cursor(*actuator.client, sequence), Reason::kInvalidRequest);
  }
  for (const StreamOptions& options :
       {StreamOptions{.cursor = "a b"}, StreamOptions{.cursor = std::string(64, 'a')},
        StreamOptions{.start_sequence = 7, .cursor = "bay_2"}, StreamOptions{.tables = {"command"}},
        StreamOptions{.cursor = "bay_1", .tables = {"comand"}},
        StreamOptions{.cursor = "bay_2", .tables = {"flow"}}}) {
    EXPECT_EQ(start_actuator(options).error, Reason::kInvalidRequest);
  }
  EXPECT_EQ(start_actuator({.cursor = "bay_1", .tables = {"note"}}).error,
            Reason::kPermissionDenied);
  std::string message;
  actuator.client->invoke(
      &ClientCore::follow_outcomes, actuator.client->create_stream_id(),
      StreamOptions{.cursor = "bay_1"},
      StreamHandler<Outcome>{.on_error = [&](const Error& error) { message = error.message; }});
  run_for(20ms);
  EXPECT_EQ(message, "cursor \"bay_1\" belongs to the change stream");
  EXPECT_EQ(query_cursors("name, lag_records"), (Rows{{"bay_1", 1}}));
}

TEST_F(CursorTest, SiteHasABoundedNumberOfCursors) {
  ClientProcess& client = connect_client(0, "breaker");
  for (int index = 0; index < 256; ++index) {
    const StreamId stream = client.create_stream_id();
    client.invoke(&ClientCore::follow_outcomes, stream,
                  StreamOptions{.cursor = std::to_string(index)}, StreamHandler<Outcome>());
    run_for(3ms);
    client.invoke(&ClientCore::cancel_stream, stream);
  }
  EXPECT_EQ(start_actuator().error, Reason::kLimitExceeded);
  EXPECT_EQ(update_cursor(client, std::nullopt, "0"), Reason::kNone);
  EXPECT_EQ(start_actuator().error, std::nullopt);
  EXPECT_EQ(query_cursors("count(*)"), Rows{{256}});
}

}  // namespace
}  // namespace firmdb::sim
