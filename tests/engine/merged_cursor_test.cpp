// A cursor at a site with three shards, while their leaders fail.
#include <random>

#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

class MergedCursorTest : public ClientProtocolTest {
 public:
  MergedCursorTest()
      : ClientProtocolTest([](ClusterOptions& options) {
          options.shard_counts = {3};
          options.engine.change_retention_bytes = 100'000;
          options.engine.cursor_retention_bytes = 100'000;
        }) {
    define(R"(CREATE TABLE command (site integer, id integer, body text, PRIMARY KEY (site, id))
              WITH (site_column = site, shard_column = id, shard_range_size = 1))");
  }

  /// Ends the previous subscription, and follows the cursor in a new process.
  void restart_actuator() {
    if (actuator != nullptr) {
      actuator->invoke(&client::ClientCore::close);
    }
    commands.clear();
    gap_end.reset();
    actuator = &connect_client(0, "admin");
    actuator->invoke(
        &client::ClientCore::follow_changes, actuator->create_stream_id(),
        StreamOptions{.cursor = "bay"},
        StreamHandler<Change>{.on_record =
                                  [this](std::uint64_t sequence, Change&& change) {
                                    commands.emplace_back(sequence,
                                                          std::get<std::int64_t>(change.row.at(1)));
                                  },
                              .on_gap = [this](std::uint64_t first,
                                               std::uint64_t count) { gap_end = first + count; }});
    run_for(100ms);
  }

  ClientProcess* actuator = nullptr;
  /// The sequence number and the id of each that the present process has received.
  std::vector<std::pair<std::uint64_t, std::int64_t>> commands;
  std::optional<std::uint64_t> gap_end;
};

TEST_F(MergedCursorTest, RestartedActuatorReceivesExactlyTheUnacknowledgedCommands) {
  std::mt19937 random(1);
  std::vector<std::int64_t> processed_ids;
  const auto process_commands = [&](std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      EXPECT_EQ(commands[index].first, commands[0].first + index);
      processed_ids.push_back(commands[index].second);
    }
    EXPECT_EQ(update_cursor(*actuator, "bay", commands.at(count - 1).first), Reason::kNone);
  };
  restart_actuator();
  for (int id = 0; id < 360; ++id) {
    submit_sql(0, fmt::format("INSERT INTO command VALUES (0, {})", id));
    run_for(Duration(random() % 10'000));
    if (id % 60 == 20) {
      faults.kill_nodes({cluster.find_leader(0, id / 60 % 3)}, 100ms);
    } else if (id % 60 == 59) {
      process_commands(1 + (random() % (commands.size() - 1)));
      restart_actuator();
    }
  }
  run_for(2s);
  process_commands(commands.size());

  std::vector<std::int64_t> committed_ids;
  for (const Row& row : query_rows(0, "SELECT id FROM command WHERE site = 0 ORDER BY id")) {
    committed_ids.push_back(std::get<std::int64_t>(row.at(0)));
  }
  std::ranges::sort(processed_ids);
  EXPECT_GT(committed_ids.size(), 300);
  EXPECT_EQ(processed_ids, committed_ids);
}

TEST_F(MergedCursorTest, GapOfOneShardIsReportedUntilItIsAcknowledged) {
  restart_actuator();
  for (int id = 1; id < 150; id += 3) {
    query_rows(0, fmt::format("INSERT INTO command VALUES (0, {}, repeat('x', 9000))", id));
  }
  query_rows(0, "INSERT INTO command VALUES (0, 0), (0, 2)");
  restart_actuator();
  ASSERT_TRUE(gap_end);
  restart_actuator();
  ASSERT_TRUE(gap_end);
  const std::uint64_t end_sequence = commands.back().first;
  EXPECT_EQ(update_cursor(*actuator, "bay", *gap_end - 1), Reason::kNone);
  restart_actuator();
  EXPECT_FALSE(gap_end);
  EXPECT_EQ(commands.back().first, end_sequence);
}

using PositionAcknowledgementTest = MergedCursorTest;

TEST_F(PositionAcknowledgementTest, CoversOnlyItsRecordInAnotherClient) {
  restart_actuator();
  StreamPosition position;
  actuator->invoke(
      &client::ClientCore::follow_changes, actuator->create_stream_id(),
      StreamOptions{.cursor = "bay"},
      StreamHandler<Change>{.on_position = [&](const StreamPosition& next) { position = next; }});
  run_for(100ms);
  for (const auto [processed_id, unread_id] : {std::pair(1, 0), std::pair(3, 4)}) {
    query_rows(0, fmt::format("INSERT INTO command VALUES (0, {})", processed_id));
    run_for(100ms);
    const StreamPosition processed_position = std::exchange(position, {});
    query_rows(0, fmt::format("INSERT INTO command VALUES (0, {})", unread_id));
    ClientProcess& successor = connect_client(0, "admin");
    follow_changes(successor, {.cursor = "bay"});
    EXPECT_FALSE(successor.run_request<std::optional<Error>>(
        &client::ClientCore::acknowledge_position, SiteId{0}, "bay", processed_position));
    EXPECT_EQ(follow_changes(connect_client(0, "admin"), {.cursor = "bay"}).sequences.size(), 1);
  }
}

}  // namespace
}  // namespace firmdb::sim
