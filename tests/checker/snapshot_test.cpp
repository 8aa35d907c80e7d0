#include "bench/checker/snapshot.h"

#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

auto has_message(const std::string& text) { return Field(&Violation::message, HasSubstr(text)); }

/// Starts with the final rows at the timestamp of the last change.
class SnapshotTest : public CheckerTest {
 public:
  SnapshotTest() {
    for (const bench::SiteRecord& record : history.sites) {
      snapshot.site_rows.push_back(record.final_rows);
      for (const bench::ChangeRecord& change : record.changes) {
        snapshot.timestamp = std::max(snapshot.timestamp, change.timestamp);
      }
    }
  }

  [[nodiscard]] std::vector<Violation> list_differences() const {
    return check_snapshot(trace, history, snapshot).examples;
  }

  Snapshot snapshot;
};

TEST_F(SnapshotTest, AcceptsTheRowsAtTheirTimestamp) { EXPECT_THAT(list_differences(), IsEmpty()); }

TEST_F(SnapshotTest, RejectsCommitsAfterTheTimestamp) {
  snapshot.timestamp = find_action().answer.timestamp;
  EXPECT_THAT(list_differences(), Contains(has_message("but the commits leave")));
}

TEST_F(SnapshotTest, RejectsHalfOfATransfer) {
  snapshot.site_rows[1][0].balance -= 7;
  EXPECT_THAT(list_differences(),
              ElementsAre(has_message("key 0 of site 1"), has_message("balance differs by -7")));
}

TEST_F(SnapshotTest, RejectsAMissingRow) {
  snapshot.site_rows[0].pop_back();
  EXPECT_THAT(list_differences(), Contains(has_message("of site 0 is missing")));
}

TEST_F(SnapshotTest, ThrowsIfAStreamLostRecords) {
  get_site().missed_record_count = 1;
  EXPECT_THROW(check_snapshot(trace, history, snapshot), HistoryError);
}

}  // namespace
}  // namespace firmdb::checker
