// Legal requests that need far more time or memory than a typical one.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using LargeRequestTest = EngineTest;

TEST_F(LargeRequestTest, QueuedLongProceduresDoNotStarveCriticalWork) {
  define(R"(CREATE PROCEDURE consume_cpu() LANGUAGE plpgsql AS $$
            DECLARE total bigint := 0;
            BEGIN FOR step IN 1..150000 LOOP total := total + step; END LOOP; END $$)");
  const std::uint64_t leadership_count = get_counter("leaderships");
  faults.slow_cpus(cluster.list_replicas(0), 1us, 1s);
  for (int count = 0; count < 300; ++count) {
    submit_call(0, "consume_cpu", {}, {2s, 0});
  }
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(wait_for_answer(submit_call(0, "shed_pair", {0, 1}, {80ms, kMaxCriticality})),
                is_committed());
  }
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
}

TEST_F(LargeRequestTest, OverlappingReadsAreBoundedInTotal) {
  define(
      "CREATE TABLE wide (site integer, id integer, payload text, PRIMARY KEY (site, id)) "
      "WITH (site_column = site)");
  query_rows(0, "INSERT INTO wide VALUES (0, 0, repeat('x', 60000))");
  run_for(kRoundTrip);
  const auto read_repeatedly = [&](int read_count) {
    return run_sql(0, fmt::format("DO $$ BEGIN FOR step IN 1..{} LOOP PERFORM count(*) FROM wide "
                                  "WHERE site = 0 AND id >= -step; END LOOP; END $$",
                                  read_count));
  };
  EXPECT_THAT(read_repeatedly(500), is_committed());
  EXPECT_THAT(read_repeatedly(600), is_aborted(Reason::kLimitExceeded));
}

TEST_F(LargeRequestTest, PublishStopsWhenItsFiringsFillTheLog) {
  define(R"(CREATE PROCEDURE ignore_text(payload text) LANGUAGE plpgsql AS $$ BEGIN END $$;
            CREATE RULE amplify AS ON UPDATE TO flow
            DO ALSO SELECT trigger_transaction(ignore_text(repeat('x', 60000))))");
  std::vector<Row> rows(400);
  for (std::int64_t line = 0; Row & row : rows) {
    row = {0, line++, 1.0, cluster.get_time()};
  }
  const auto result =
      clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows);
  EXPECT_GT(result.unacknowledged_count, 100);
  EXPECT_EQ(result.error.value_or(Error{}).reason, Reason::kOverload);
  run_for(2s);
  EXPECT_GE(get_counter("rule_firings"), result.accepted_count);
  EXPECT_LE(get_counter("rule_firings"), rows.size() - result.rejected_count);
  EXPECT_EQ(publish_flow(0, 0, 2.0).accepted_count, 1);
}

}  // namespace
}  // namespace firmdb::sim
