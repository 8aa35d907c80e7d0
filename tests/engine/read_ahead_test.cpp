// A join reads ahead only within the transaction's limit of bytes.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using ReadAheadTest = EngineTest;

TEST_F(ReadAheadTest, SparseKeysOfALargeTableStayWithinTheReadLimit) {
  constexpr int kRowsPerSite = 12'000;
  constexpr int kBatchRows = 500;
  define(R"(CREATE TABLE meter (site int, id int, note text, PRIMARY KEY (site, id))
              WITH (site_column = site);
            CREATE TABLE plan (home int, step int, site int, id int, PRIMARY KEY (home, step))
              WITH (site_column = home))");
  for (SiteId site = 0; site < 4; ++site) {
    for (int first = 0; first < kRowsPerSite; first += kBatchRows) {
      EXPECT_THAT(
          run_sql(site,
                  fmt::format("DO $$ BEGIN FOR n IN {}..{} LOOP INSERT INTO meter VALUES ({}, "
                              "n, repeat('x', 1000)); END LOOP; END $$",
                              first, first + kBatchRows - 1, site),
                  {10s}),
          is_committed());
    }
  }
  EXPECT_THAT(run_sql(0,
                      "DO $$ BEGIN FOR n IN 0..1499 LOOP INSERT INTO plan VALUES (0, n, n % 4, n * "
                      "7919 % 12000); END LOOP; END $$",
                      {10s}),
              is_committed());
  const Decision decision =
      run_sql(0, "SELECT count(*) FROM plan JOIN meter USING (site, id) WHERE home = 0", {30s});
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.result.rows, (std::vector<Row>{{1500}}));
}

}  // namespace
}  // namespace firmdb::sim
