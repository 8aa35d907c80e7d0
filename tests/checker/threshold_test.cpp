// The checks of the variants whose actions or rule depend on a threshold.
#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

class ThresholdTest : public CheckerTest {
 public:
  void run_variant(const std::string& name) {
    TraceSource source = history.source;
    source.variants = {name};
    trace = regenerate_trace(source);
    history = run_serially(trace, Coupling::kParallel);
    history.source = source;
    ASSERT_THAT(list_violations(), IsEmpty());
  }

  std::vector<bench::CrossingRecord>& find_crossings() {
    return find_record(history.sites, [](const auto& site) { return !site.crossings.empty(); })
        .crossings;
  }
};

TEST_F(ThresholdTest, ReportsMissedFiring) {
  run_variant("threshold-rule");
  find_crossings().pop_back();
  expect_violation("causality: the threshold rule did not fire");
}

TEST_F(ThresholdTest, ReportsRepeatedFiring) {
  run_variant("threshold-rule");
  find_crossings().push_back(find_crossings().back());
  expect_violation("causality: the threshold rule fired .* no further crossing");
}

TEST_F(ThresholdTest, ReportsWrongOldValue) {
  run_variant("threshold-rule");
  --find_crossings().back().old_used;
  expect_violation("causality: the threshold rule fired .* no further crossing");
}

TEST_F(ThresholdTest, ReportsWrongBranch) {
  run_variant("select-case");
  // The history's actions have added twice their amounts above the original threshold.
  trace.workload.keys.limit *= 2;
  expect_violation("serializability: .* wrote .* but the serial order gives");
}

}  // namespace
}  // namespace firmdb::checker
