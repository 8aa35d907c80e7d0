#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "net/link_emulation.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

class StatusTest : public ClusterFixture {
 protected:
  /// Repeats the command, because a busy machine causes transient warnings.
  std::string wait_for_exit_code(const std::vector<std::string>& arguments, int exit_code) {
    CommandResult result;
    EXPECT_TRUE(wait_until([&] {
      result = run_cluster_command(arguments);
      return result.exit_code == exit_code;
    })) << result.output;
    return result.output;
  }
};

TEST_F(StatusTest, ExitCodeShowsHealth) {
  start_cluster(make_test_config(1, 3));
  const auto document = nlohmann::json::parse(wait_for_exit_code({"status", "--json"}, 0));
  EXPECT_EQ(document["health"], "healthy");
  ASSERT_EQ(document["nodes"].size(), 3U);
  EXPECT_GT(document["nodes"][2]["metrics"]["process_resident_memory_bytes"], 0);

  get_processes().kill_node({0, 1});
  EXPECT_THAT(wait_for_exit_code({"status"}, 3), ContainsRegex("node 0.1 .* does not answer"));
  get_processes().kill_node({0, 2});
  EXPECT_THAT(wait_for_exit_code({"status"}, 4), HasSubstr("site 0 has no leader"));
}

TEST_F(StatusTest, NamesTheNodeWhoseClockIsWrong) {
  config::ClusterConfig config = make_test_config(3, 1);
  config.network = {.rtt_ms = {{0, 1, 1}, {1, 0, 1}, {1, 1, 0}}};
  start_cluster(config);
  net::LinkEmulation::open_file(get_cluster().get_config().get_emulation_file())
      ->set_clock_offset({2, 0}, -std::chrono::hours(8));
  EXPECT_THAT(wait_for_exit_code({"status"}, 3),
              ContainsRegex("the clock of node 2.0 .* behind the cluster's median"));
}

}  // namespace
}  // namespace firmdb::test_support
