// The checks and exemptions for a `destroy` fault.
#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

class RecoveryTest : public CheckerTest {
 public:
  /// Site 0 is destroyed just after the run, and its backup has every commit.
  RecoveryTest() {
    trace.workload.faults = {{.kind = bench::FaultKind::kDestroy, .sites = {0}}};
    history.fault_intervals = {{1900ms, 1950ms}};
    const Timestamp timestamp = to_timestamp(1h);
    history.recoveries = {{.backup_timestamp = timestamp, .restart_timestamp = timestamp}};
    EXPECT_THAT(list_violations(), IsEmpty());
  }

  bench::RecoveryRecord& get_recovery() { return history.recoveries.front(); }

  /// Makes the recovery lose one commit that wrote at sites 0 and 1, and returns its id.
  TransactionId lose_commit() {
    const bench::ChangeRecord change = find_shared_change();
    get_recovery().backup_timestamp = Timestamp{fmt::underlying(change.timestamp) - 1};
    get_recovery().restart_timestamp = Timestamp{fmt::underlying(change.timestamp) + 1};
    return change.transaction;
  }

  /// A change at site 0 by an action that also changed site 1.
  bench::ChangeRecord find_shared_change() {
    return find_record(get_site().changes, [&](const bench::ChangeRecord& change) {
      return change.row.writer_time > 500ms && !change.transaction.is_from_client() &&
             std::ranges::count(history.sites[1].changes, change.transaction,
                                &bench::ChangeRecord::transaction) > 0;
    });
  }
};

TEST_F(RecoveryTest, ReportMustListAHalfLostCommitAsSuch) {
  const std::string pattern = "atomicity: .* is half lost, but the recovery did not report";
  const TransactionId id = lose_commit();
  expect_violation(pattern);
  get_recovery().lost_ids = {id};
  expect_violation(pattern);
  std::swap(get_recovery().lost_ids, get_recovery().half_lost_ids);
  EXPECT_THAT(list_violations(), testing::Not(Contains(ContainsRegex("the recovery"))));
}

TEST_F(RecoveryTest, RejectsAReportedCommitThatTheBackupHas) {
  get_recovery().half_lost_ids = {find_shared_change().transaction};
  expect_violation("atomicity: the recovery wrongly reported");
}

TEST_F(RecoveryTest, RejectsRowsThatKeepCommitsAfterTheBackup) {
  get_recovery().backup_timestamp = Timestamp{};
  expect_violation("durability: the final row of key .* of site 0");
}

TEST_F(RecoveryTest, RejectsAChangedBalance) {
  ++get_site().final_rows.front().balance;
  expect_violation("durability: the final row of key .* of site 0");
}

TEST_F(RecoveryTest, RejectsASlowRecovery) {
  get_recovery().duration = 10s + 1us;
  expect_violation("timeliness: the recovery of site 0 took");
}

TEST_F(RecoveryTest, OnlyTheDestroyedSiteMayLackAChange) {
  const TransactionId id = find_shared_change().transaction;
  erase_changes(get_site(), id);
  EXPECT_THAT(list_violations(), IsEmpty());
  erase_changes(history.sites[1], id);
  expect_violation("committed but did not change key .* of site 1");
}

TEST_F(RecoveryTest, OnlyATransactionNearTheFaultMayLackAChange) {
  erase_changes(get_site(), find_shared_change().transaction);
  for (const bench::Interval interval : {bench::Interval{0ms, 100ms}, bench::Interval{4s, 5s}}) {
    history.fault_intervals = {interval};
    expect_violation("committed but did not change key .* of site 0");
  }
}

}  // namespace
}  // namespace firmdb::checker
