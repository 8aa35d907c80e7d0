// `firmdb upgrade` on nodes of this build and of tests/next_version.
#include <gmock/gmock.h>

#include <cstdlib>

#include "launcher/status_probe.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;

class UpgradeCommandTest : public ClusterFixture {
 protected:
  UpgradeCommandTest() {
    install_program(FIRMDB_NEXT_PROGRAM);
    start_cluster(make_test_config(2, 3), get_directory() / "firmdb");
    apply_definitions(
        "CREATE TABLE counter (site int PRIMARY KEY, value int) WITH (site_column = site)");
    commit_statement("INSERT INTO counter VALUES (0, 0), (1, 0)");
  }

  void install_program(const std::filesystem::path& program) {
    std::filesystem::remove(get_directory() / "firmdb");
    std::filesystem::create_symlink(program, get_directory() / "firmdb");
  }

  void restart_node(NodeId node, const std::filesystem::path& program) {
    install_program(program);
    EXPECT_TRUE(get_processes().stop_nodes({node}));
    get_processes().start_node(node);
  }

  /// Repeats the command, because a busy machine causes transient problems.
  void expect_output(const std::vector<std::string>& arguments, int exit_code,
                     const testing::Matcher<std::string>& matcher) {
    CommandResult result;
    EXPECT_TRUE(wait_until([&] {
      commit_statement("UPDATE counter SET value = value + 1");
      result = run_cluster_command(arguments);
      return result.exit_code == exit_code && matcher.Matches(result.output);
    })) << result.output;
  }
};

TEST_F(UpgradeCommandTest, OldBinaryReturnsOnlyUntilTheFinalization) {
  constexpr NodeId kNode{1, 2};
  restart_node(kNode, get_firmdb_program());
  expect_output({"status"}, 0, HasSubstr("In progress: 5 of 6 nodes support version 9"));
  expect_output({"upgrade", "finalize"}, 1, HasSubstr("node 1.2 supports only version 8"));
  expect_output({"upgrade", "status"}, 3,
                AllOf(ContainsRegex("0.0 +[a-z]+ +9 +8 +8"), HasSubstr("old binary can return")));

  restart_node(kNode, FIRMDB_NEXT_PROGRAM);
  get_cluster().wait_until_ready();
  // As a command that was interrupted after its first request.
  ASSERT_TRUE(wait_until([&] {
    Future<std::optional<Error>> result;
    get_client().advance_version(0, 0, 9, false, result.get_callback());
    result.wait_for_result();
    return run_cluster_command({"upgrade", "status"}).output.find("has begun") != std::string::npos;
  }));
  expect_output({"upgrade", "finalize"}, 0, HasSubstr("Every site uses version 9."));
  expect_output({"upgrade", "finalize"}, 0, "Every site uses version 9.\n");
  expect_output({"upgrade", "status"}, 0, ContainsRegex("1.2 +[a-z]+ +9 +9 +9"));

  restart_node(kNode, get_firmdb_program());
  std::vector<launcher::NodeExit> exits;
  ASSERT_TRUE(wait_until([&] { return !(exits = get_processes().collect_exits()).empty(); }));
  EXPECT_THAT(exits[0].description,
              HasSubstr("accepted version 9, but this build supports only versions up to 8"));
  restart_node(kNode, FIRMDB_NEXT_PROGRAM);
  expect_output({"status"}, 0, testing::Not(HasSubstr("In progress")));
  EXPECT_GT(read_metric(kNode, "next_version_fields"), 0);
  EXPECT_GT(read_metric(kNode, "firmdb_disk_available_bytes"), 0);
}

TEST_F(UpgradeCommandTest, DivergenceDegradesTheStatus) {
  const NodeId node{0, static_cast<ReplicaIndex>((wait_for_leader(0).replica + 1) % 3)};
  ::setenv("FIRMDB_NEXT_DIVERGES", "1", 1);
  restart_node(node, FIRMDB_NEXT_PROGRAM);
  ::unsetenv("FIRMDB_NEXT_DIVERGES");
  expect_output({"upgrade", "finalize"}, 0, testing::_);
  expect_output({"status"}, 3, ContainsRegex("node 0.* has diverged"));
}

}  // namespace
}  // namespace firmdb::test_support
