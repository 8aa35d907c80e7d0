// The checks of the variant wide-shed.
#include "bench/record/sheds.h"
#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

class ShedTest : public CheckerTest {
 public:
  /// Adds a correct commit of each shed, at site 0.
  ShedTest() {
    trace.workload.keys.has_sheds = true;
    const std::uint32_t key_count = bench::count_shed_keys(trace.workload);
    std::uint32_t index = 0;
    for (const Duration start : bench::list_shed_times(trace.workload)) {
      const bench::AnswerRecord answer{.id = {0, index},
                                       .answered_at = start,
                                       .timestamp = Timestamp{1 + index},
                                       .status = Status::kCommitted};
      history.sites[0].sheds.push_back({answer, start, ++index, key_count * history.sites.size()});
      for (bench::SiteRecord& site : history.sites) {
        site.shed_changes.push_back({answer.id, answer.timestamp, index, key_count});
      }
    }
    EXPECT_THAT(list_violations(), IsEmpty());
  }
};

TEST_F(ShedTest, ReportsAMissingRow) {
  --history.sites[1].shed_changes.at(0).row_count;
  expect_violation("atomicity: shed .* keys of site 1");
}

TEST_F(ShedTest, ReportsChangesOfAnAbortedShed) {
  history.sites[0].sheds.at(0).answer.status = Status::kAborted;
  expect_violation("atomicity: shed .* instead of 0");
}

TEST_F(ShedTest, ReportsARowOfAnotherStage) {
  history.sites[1].shed_changes.at(0).wrong_row_count = 1;
  expect_violation("serializability: shed .* has a wrong key");
}

TEST_F(ShedTest, ReportsAWriteThatUndoesAShed) {
  history.sites[1].shed_changes.push_back({.transaction = {1, 1}, .row_count = 1});
  expect_violation("serializability: transaction .* is no shed");
}

TEST_F(ShedTest, ReportsAMissingAnswer) {
  history.sites[0].sheds.pop_back();
  for (bench::SiteRecord& site : history.sites) {
    site.shed_changes.pop_back();
  }
  expect_violation("timeliness: .* sheds have an answer");
}

}  // namespace
}  // namespace firmdb::checker
