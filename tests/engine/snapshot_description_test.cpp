// What a site tells a backup, and how long it retains the backup's snapshot.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

class SnapshotDescriptionTest : public EngineTest {
 public:
  static Result<SnapshotState> describe_snapshot(ClientProcess& client, SiteId site) {
    return client.run_request<Result<SnapshotState>>(&ClientCore::describe_snapshot,
                                                     SnapshotRequest{site});
  }

  SnapshotState get_state(SiteId site) {
    return std::get<SnapshotState>(describe_snapshot(*clients[site], site));
  }

  Result<ScanPage> scan_feeders(Timestamp timestamp) {
    return clients[1]->run_request<Result<ScanPage>>(&ClientCore::scan_table,
                                                     ScanRequest{1, "feeder", timestamp});
  }

  void write_feeder(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      run_sql(1, "CALL shed(1, 0, -1)");
      run_for(100ms);
    }
  }
};

TEST_F(SnapshotDescriptionTest, NextLeaderRetainsAScannedSnapshotForALimitedTime) {
  const auto first_page = std::get<ScanPage>(scan_feeders({}));
  const NodeId first_leader = get_leader(1).get_id();
  faults.kill_nodes({&get_leader(1)}, 1s);
  write_feeder(5s);
  ASSERT_NE(get_leader(1).get_id(), first_leader);
  const Result<ScanPage> page = scan_feeders(first_page.timestamp);
  ASSERT_TRUE(std::holds_alternative<ScanPage>(page));
  EXPECT_EQ(std::get<ScanPage>(page).rows, first_page.rows);

  write_feeder(15s);
  EXPECT_TRUE(std::holds_alternative<Error>(scan_feeders(first_page.timestamp)));
}

TEST_F(SnapshotDescriptionTest, ReportsAnUndecidedDisarming) {
  define("CREATE RULE trip AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(shed(0, 0, 1))");
  faults.slow_disks(cluster.list_replicas(3), 200ms, 1s);
  const Submission disarming =
      submit_sql(0, "DO $$ BEGIN CALL shed(3, 0, 1); CALL disarm_rule('trip'); END $$");
  run_until_sent<site::Prepare>(0);
  const SnapshotState undecided = get_state(0);
  EXPECT_TRUE(undecided.is_arming_undecided);
  EXPECT_EQ(undecided.last_arming_sequence, 0);

  const Decision decision = wait_for_answer(disarming);
  ASSERT_THAT(decision, is_committed());
  const SnapshotState decided = get_state(0);
  EXPECT_FALSE(decided.is_arming_undecided);
  ASSERT_EQ(decided.arming_page.size(), 1);
  EXPECT_FALSE(decided.arming_page[0].is_armed);
  EXPECT_GE(decided.timestamp, decision.timestamp);
}

TEST_F(SnapshotDescriptionTest, OnlyAnAdministratorMayBackUpOrRestore) {
  define("CREATE ROLE guest; GRANT ALL ON feeder TO guest");
  ClientProcess& guest = connect_client(0, "guest");
  EXPECT_EQ(std::get<Error>(describe_snapshot(guest, 0)).reason, Reason::kPermissionDenied);
  const std::vector<CatalogDefinition> roles{
      {.kind = CatalogDefinition::Kind::kRole, .name = "other", .sql = "CREATE ROLE other"}};
  EXPECT_EQ(std::get<Error>(guest.run_request<Result<DefinitionResult>>(
                                &ClientCore::restore_definitions, roles))
                .reason,
            Reason::kPermissionDenied);

  const auto format_restore = [](std::string_view load) {
    return fmt::format(
        "INSERT INTO feeder VALUES (0, 9, {}) ON CONFLICT ON CONSTRAINT firmdb_restore DO NOTHING",
        load);
  };
  EXPECT_EQ(wait_for_answer(submit_sql(guest, format_restore("-1"))).error.reason,
            Reason::kPermissionDenied);
  EXPECT_THAT(run_sql(0, format_restore("NULL")), is_aborted(Reason::kConstraintViolation));
  EXPECT_THAT(run_sql(0, format_restore("-1")), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
