// Runs examples/protection.sql from a reading to a commit on four sites.
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

class ProtectionTest : public ClusterFixture {
 protected:
  void publish_line_flow(std::int64_t site, double megawatts) {
    Client& client = get_client(3);
    BlockingClient(client).publish_readings(
        "line_flow", {{site, std::int64_t{7}, megawatts, client.get_site_time()}});
  }

  std::vector<std::int64_t> query_loads() {
    std::vector<std::int64_t> loads;
    for (const Row& row : commit_statement("SELECT load_kw FROM feeder ORDER BY site")) {
      loads.push_back(std::get<std::int64_t>(row[0]));
    }
    return loads;
  }
};

TEST_F(ProtectionTest, OverloadAtBothEndsOfALineShedsLoadOnFourSites) {
  start_cluster(make_test_config(12, 1));
  const CommandResult result =
      run_cluster_command({"sql", "--file", FIRMDB_SOURCE_DIRECTORY "/examples/protection.sql"});
  ASSERT_EQ(result.exit_code, 0) << result.output;
  commit_statement(
      "INSERT INTO feeder (site, id, load_kw) "
      "VALUES (3, 1, 900000), (4, 1, 900000), (8, 1, 900000), (11, 1, 900000)");
  commit_statement(
      "INSERT INTO shed_plan VALUES "
      "(3, 7, 0, 3, 1, 10), (3, 7, 1, 4, 1, 20), (3, 7, 2, 8, 1, 30), (3, 7, 3, 11, 1, 40)");
  const std::vector<std::int64_t> initial_loads(4, 900'000);

  // The check commits, but the far end of the line does not confirm the overload.
  ASSERT_TRUE(wait_until([&] {
    publish_line_flow(4, 600);
    publish_line_flow(3, 1600);
    return query_integer(
               "SELECT count(*) FROM firmdb_transactions "
               "WHERE site = 3 AND rule_name = 'overload' AND status = 'committed'") > 0;
  }));
  EXPECT_EQ(query_loads(), initial_loads);

  publish_line_flow(3, 600);
  ASSERT_TRUE(wait_until([&] {
    publish_line_flow(4, 1550);
    publish_line_flow(3, 1600);
    return query_loads() != initial_loads;
  }));
  // Later readings of the same episode do not repeat the committed action.
  for (int reading = 0; reading < 20; ++reading) {
    publish_line_flow(4, 1550);
    publish_line_flow(3, 1600);
    EXPECT_EQ(query_loads(), (std::vector<std::int64_t>{899'990, 899'980, 899'970, 899'960}));
  }
}

}  // namespace
}  // namespace firmdb::test_support
