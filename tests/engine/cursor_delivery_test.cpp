// A cursor passes a record of its tables only after it was delivered, or reported as a gap.
#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CursorDeliveryTest : public ClientProtocolTest {
 public:
  explicit CursorDeliveryTest(OptionsEditor edit_options =
                                  [](ClusterOptions& options) {
                                    options.engine.change_retention_bytes = 100'000;
                                    options.engine.cursor_retention_bytes = 1'000'000;
                                  })
      : ClientProtocolTest(edit_options) {
    define(R"(CREATE TABLE command (site integer, id integer, body text, PRIMARY KEY (site, id))
              WITH (site_column = site, shard_column = id, shard_range_size = 1);
              CREATE TABLE archive (site integer, id integer, body text, PRIMARY KEY (site, id))
              WITH (site_column = site);
              CREATE ROLE relay; GRANT SELECT ON command TO relay)");
  }

  /// Follows the cursor in a new process, and closes that one after `duration`.
  ChangeFollower run_actuator(Duration duration = 500ms, bool should_acknowledge = false) {
    ClientProcess& client = connect_client(0, "relay");
    std::uint64_t last_sequence = 0;
    ChangeFollower follower;
    client.invoke(&client::ClientCore::follow_changes, client.create_stream_id(),
                  StreamOptions{.cursor = "bay", .tables = {"command"}},
                  StreamHandler<Change>{.on_record =
                                            [&](std::uint64_t sequence, Change&& change) {
                                              follower.tables.push_back(change.table);
                                              last_sequence = sequence;
                                            },
                                        .on_gap =
                                            [&](std::uint64_t first, std::uint64_t count) {
                                              follower.missed_count += count;
                                              last_sequence = first + count - 1;
                                            }});
    run_for(duration);
    if (should_acknowledge) {
      EXPECT_EQ(update_cursor(client, "bay", last_sequence), Reason::kNone);
    }
    client.invoke(&client::ClientCore::close);
    return follower;
  }

  void insert_rows(std::string_view table, int first_id, int row_count) {
    query_rows(0, fmt::format("DO $$ BEGIN FOR n IN {}..{} LOOP INSERT INTO {} "
                              "VALUES (0, n, repeat('x', 1000)); END LOOP; END $$",
                              first_id, first_id + row_count - 1, table));
  }
};

TEST_F(CursorDeliveryTest, UnreadableRecordOfANamedTableIsAGapUntilItIsAcknowledged) {
  run_actuator();
  insert_rows("command", 0, 1);
  define("REVOKE SELECT ON command FROM relay");
  insert_rows("archive", 0, 5);
  insert_rows("command", 1, 2);
  insert_rows("archive", 5, 5);
  run_for(1s);
  const ChangeFollower first = run_actuator();
  EXPECT_THAT(first.tables, IsEmpty());
  EXPECT_EQ(first.missed_count, 3);
  EXPECT_EQ(run_actuator(500ms, true).missed_count, 3);
  insert_rows("command", 3, 1);
  run_for(1s);
  define("GRANT SELECT ON command TO relay");
  const ChangeFollower last = run_actuator();
  EXPECT_THAT(last.tables, ElementsAre("command"));
  EXPECT_EQ(last.missed_count, 0);
}

TEST_F(CursorDeliveryTest, BurstOfAnotherTableEvictsNoBacklog) {
  run_actuator();
  for (int first_id = 0; first_id < 900; first_id += 100) {
    insert_rows("command", first_id, 100);
  }
  for (int first_id = 0; first_id < 4000; first_id += 800) {
    insert_rows("archive", first_id, 800);
  }
  const ChangeFollower follower = run_actuator(2s);
  EXPECT_EQ(follower.tables.size(), 900);
  EXPECT_EQ(follower.missed_count, 0);
}

TEST_F(CursorDeliveryTest, NoSubscriptionReceivesTheRowsOfARestore) {
  const ChangeFollower& early_follower = follow_changes(*clients[0], {.cursor = "early"});
  define("CREATE ROLE firmdb_restore_in_progress");
  insert_rows("command", 0, 3);
  EXPECT_EQ(follow_changes(*clients[0], {.cursor = "late"}).error, Reason::kSiteUnreachable);
  insert_rows("command", 3, 3);
  define("DROP ROLE firmdb_restore_in_progress");
  EXPECT_THAT(early_follower.tables, IsEmpty());
  EXPECT_EQ(early_follower.error, Reason::kSiteUnreachable);
  const ChangeFollower& follower = follow_changes(*clients[0], {.cursor = "early"});
  insert_rows("command", 6, 1);
  run_for(100ms);
  EXPECT_THAT(follower.tables, ElementsAre("command"));
}

TEST_F(CursorDeliveryTest, BackwardStepExtendsNoDeadline) {
  run_actuator();
  std::vector<WallTime> deadlines;
  for (int id = 0; id < 3; ++id) {
    const Submission call =
        submit_sql(0, fmt::format("INSERT INTO command VALUES (0, {})", id), {300ms});
    ASSERT_THAT(wait_for_answer(call), is_committed());
    deadlines.push_back(call.deadline);
    for (Node* node : cluster.list_replicas(0)) {
      node->get_process().step_wall_clock(id < 2 ? -1s : 0s);
    }
    run_for(2s);
  }
  ClientProcess& client = connect_client(0, "relay");
  std::size_t count = 0;
  const auto check_change = [&](std::uint64_t, Change&& change) {
    const Duration expected = deadlines.at(count++) - cluster.get_time();
    EXPECT_LT(abs(change.deadline - *client.get_site_time() - expected), 20ms);
  };
  client.invoke(&client::ClientCore::follow_changes, client.create_stream_id(),
                StreamOptions{.cursor = "bay"}, StreamHandler<Change>{.on_record = check_change});
  run_for(200ms);
  EXPECT_EQ(count, 3);
}

TEST_F(CursorDeliveryTest, CommitThatIsAppliedAfterTheDropOfItsTableIsDelivered) {
  insert_rows("command", 0, 1);
  run_actuator();
  const Submission call = submit_sql(1, R"(DO $$ BEGIN
      INSERT INTO command VALUES (0, 1) ON CONFLICT (site, id) DO UPDATE SET body = excluded.body;
      UPDATE command SET body = 'y' WHERE site = 0 AND id = 0; END $$)");
  run_until_sent<site::YesVote>(0);
  run_for(1ms);
  define("DROP TABLE command");
  ASSERT_THAT(wait_for_answer(call), is_committed());
  EXPECT_THAT(run_actuator().tables, ElementsAre("", ""));
}

class PartialCursorTest : public CursorDeliveryTest {
 public:
  PartialCursorTest()
      : CursorDeliveryTest([](ClusterOptions& options) { options.shard_counts = {2}; }) {}

  /// The gap outlasts a subscription that does not acknowledge it.
  void expect_lasting_gap() {
    EXPECT_GT(run_actuator().missed_count, 0);
    EXPECT_GT(run_actuator(500ms, true).missed_count, 0);
    insert_rows("command", 10, 2);
    const ChangeFollower follower = run_actuator();
    EXPECT_EQ(follower.missed_count, 0);
    EXPECT_THAT(follower.tables, ElementsAre("command", "command"));
  }
};

TEST_F(PartialCursorTest, CompleteCursorHasNoGapAlsoIfALeaderFailsDuringItsCreation) {
  connect_client(0, "relay");
  cluster.get_scheduler().schedule_after(
      1ms, [&] { faults.kill_nodes({cluster.find_leader(0, 1)}, 100ms); });
  EXPECT_EQ(run_actuator(1s).missed_count, 0);
  EXPECT_EQ(run_actuator().missed_count, 0);
}

TEST_F(PartialCursorTest, CursorThatOneShardDidNotCreateHasAGap) {
  faults.cut_power(cluster.list_replicas(0, 1), 2s);
  run_actuator();
  run_for(4s);
  insert_rows("command", 0, 2);
  expect_lasting_gap();
}

TEST_F(PartialCursorTest, CursorThatOneShardHasDroppedHasAGap) {
  run_actuator();
  insert_rows("command", 0, 2);
  run_for(100ms);
  faults.cut_power(cluster.list_replicas(0, 1), 25s);
  EXPECT_NE(update_cursor(*clients[0], "bay", std::nullopt), Reason::kNone);
  run_until(faults.get_repair_time() + 3s);
  expect_lasting_gap();
}

}  // namespace
}  // namespace firmdb::sim
