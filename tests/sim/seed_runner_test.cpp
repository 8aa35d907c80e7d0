#include "sim/seed_runner.h"

#include <gmock/gmock.h>

namespace firmdb::sim {
namespace {

TEST(SeedRunnerTest, ParsesRanges) {
  EXPECT_THAT(parse_seed_range("3..9"), testing::Optional(testing::FieldsAre(3, 9)));
  EXPECT_THAT(parse_seed_range("7"), testing::Optional(testing::FieldsAre(7, 7)));
  for (const char* text : {"", "9..3", "1..", "-1..2", "1..2..3", "one"}) {
    EXPECT_FALSE(parse_seed_range(text)) << text;
  }
}

TEST(SeedRunnerTest, AttributesViolationsAndAssertionFailuresToTheirSeeds) {
  const auto run_seed = [](std::uint64_t seed) {
    FIRMDB_ASSERT(seed != 2);
    return seed == 4 ? SimulationResult{{{"P1.example"}}} : SimulationResult{};
  };
  std::vector<std::string> results(6);
  const auto on_result = [&](std::uint64_t seed, const SimulationResult& result) {
    results.at(seed) += result.violations.empty() ? "passed" : result.violations.front().check;
    return true;
  };
  run_seeds({.seeds = {0, 5}, .job_count = 2, .run_seed = run_seed, .on_result = on_result});
  EXPECT_THAT(results,
              testing::ElementsAre("passed", "passed", "crash", "passed", "P1.example", "passed"));
}

}  // namespace
}  // namespace firmdb::sim
