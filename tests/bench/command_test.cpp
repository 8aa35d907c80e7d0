// Whole runs on real processes. A busy machine may miss deadlines, so these tests assert only what
// does not depend on speed.
#include <future>
#include <sstream>

#include "bench/checker/history_file.h"
#include "bench/cli/commands.h"
#include "bench/cli/history_transfer.h"
#include "bench/record/parallel.h"
#include "bench/report/report.h"
#include "launcher/port_allocator.h"
#include "tests/bench/short_run.h"
#include "tests/bench/test_workload.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class CommandTest : public test_support::ClusterFixture {
 public:
  CommandTest() {
    arguments.workload_file = kTestWorkloadFile;
    arguments.overrides = make_short_run_overrides();
    arguments.storm_scale = 0.1;
    arguments.output.report_file = get_directory() / "report.json";
    arguments.options.test_cluster = {
        .parent_directory = get_directory(),
        .process_overrides = {"pin_leaders=false", "preallocated_log_bytes=4194304",
                              "prefault_heap_bytes=1048576"},
        .executable = test_support::get_firmdb_program()};
  }

  void expect_safe_run(std::size_t node_count = 4) const {
    SCOPED_TRACE(log.str());
    const Json run = read_run_report(arguments.output.report_file);
    expect_safe_history(run);
    EXPECT_EQ(run["servers"]["nodes"].size(), node_count);
  }

  RunArguments arguments;
  std::ostringstream log;
};

TEST_F(CommandTest, RunsThroughARestartAndFailsAnUnmetThreshold) {
  arguments.overrides.emplace_back("pass.max_top_p99_ms=1");
  arguments.overrides.emplace_back(
      "faults=[{at_ms = 700, duration_ms = 200, kind = 'kill', sites = [2], target = 'all'}]");
  arguments.output.history_file = get_directory() / "history.jsonl";
  EXPECT_EQ(execute_run(arguments, log), kExitFailed);
  EXPECT_THAT(log.str(), HasSubstr("FAIL max_top_p99_ms"));
  expect_safe_run();
  std::istringstream history(test_support::read_file(arguments.output.history_file));
  EXPECT_EQ(checker::read_histories(history).at(0).fault_intervals.size(), 1);
}

TEST_F(CommandTest, FindsThePlansOfGrandchildrenUnderImmediateCoupling) {
  arguments.overrides.emplace_back("keys.limit=1000");
  arguments.options.schema.coupling = Coupling::kImmediate;
  execute_run(arguments, log);
  expect_safe_run();
}

TEST_F(CommandTest, ChecksTheHistoryOfASiteWithSeveralShards) {
  arguments.overrides.insert(arguments.overrides.end(),
                             {"cluster.shards='1=3'", "keys.sharded=true"});
  execute_run(arguments, log);
  expect_safe_run(6);
}

TEST_F(CommandTest, ChecksTheHistoryOfEachVariantOnOneCluster) {
  start_cluster(test_support::make_test_config(4, 1));
  arguments.options.cluster_file = get_cluster().get_cluster_file();
  arguments.storm_scale = 0.2;
  // The last class gets every event, so that each of its parts gets some.
  arguments.overrides.emplace_back("phases.2.class_weights=[0, 0, 0, 1]");
  // Each run also has to drop the objects of the one before it.
  for (const std::vector<std::string>& variants :
       {std::vector<std::string>{"update-rule", "text-keys", "threshold-rule", "select-case"},
        {"read-plan", "16-criticalities", "fanout-1", "wide-shed"}}) {
    arguments.variants = variants;
    execute_run(arguments, log);
    expect_safe_run();
  }
}

TEST_F(CommandTest, MeasuresTheCpuTimeOfTwoLoadLevels) {
  arguments.storm_scale = 1;
  execute_cost({.run = arguments, .rates_per_s = {20, 200}, .level_seconds = 1}, log);
  expect_safe_run();
  const Json levels = Json::parse(
      test_support::read_file(arguments.output.report_file))["runs"][0]["cost"]["levels"];
  EXPECT_EQ(levels.at(0)["offered_per_s"], 20);
  EXPECT_EQ(levels.at(1)["offered_per_s"], 200);
  EXPECT_GT(levels[1]["cores"]["leaders"], 0);
  EXPECT_LT(levels[1]["cores"]["followers"], levels[1]["cores"]["leaders"]);
  EXPECT_THROW(execute_cost({.run = arguments, .rates_per_s = {20, 20}}, log), std::runtime_error);
}

TEST_F(CommandTest, MergesTwoGeneratorsOnARunningCluster) {
  start_cluster(test_support::make_test_config(4, 1));
  const std::filesystem::path cluster_file = get_cluster().get_cluster_file();
  arguments.options.cluster_file = cluster_file;
  arguments.options.generator_count = 2;
  arguments.options.start_time =
      std::chrono::floor<Duration>(std::chrono::system_clock::now()) + 10s;
  const std::vector<std::filesystem::path> record_files{get_directory() / "0",
                                                        get_directory() / "1"};
  run_concurrently(2, [&](std::size_t index) {
    RunArguments generator = arguments;
    generator.options.generator_index = index;
    generator.record_file = record_files[index];
    std::ostringstream generator_log;
    execute_run(generator, generator_log);
  });
  EXPECT_THROW(execute_merge({.record_files = {record_files[0]}}, log), checker::HistoryError);

  launcher::PortAllocator ports;
  const std::string address = "127.0.0.1:" + std::to_string(ports.allocate_port());
  auto merge = std::async(std::launch::async, [&] {
    execute_merge(
        {.listen_address = address, .cluster_file = cluster_file, .output = arguments.output}, log);
  });
  const auto try_send = [&](const std::filesystem::path& record_file,
                            const std::filesystem::path& sender_cluster_file) {
    try {
      send_history(load_history(record_file), {address, sender_cluster_file});
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  EXPECT_TRUE(test_support::wait_until([&] { return try_send(record_files[0], cluster_file); }));
  const launcher::LocalCluster other_cluster(
      {.cluster_file = get_directory() / "other/cluster.toml",
       .config = test_support::make_test_config(1, 1),
       .executable = test_support::get_firmdb_program()});
  EXPECT_FALSE(try_send(record_files[1], other_cluster.get_cluster_file()));
  EXPECT_TRUE(try_send(record_files[1], cluster_file));
  merge.get();
  expect_safe_run();
}

TEST_F(CommandTest, LeavesAUsersTableAloneAndRefusesFaultsOnARunningCluster) {
  start_cluster(test_support::make_test_config(4, 1));
  apply_definitions("CREATE TABLE item (site integer PRIMARY KEY) WITH (site_column = site)");
  arguments.options.cluster_file = get_cluster().get_cluster_file();
  EXPECT_THAT([&] { execute_run(arguments, log); },
              ThrowsMessage<std::runtime_error>(HasSubstr("item")));
  arguments.overrides.emplace_back(
      "faults=[{at_ms = 1, duration_ms = 1, kind = 'partition', sites = [2]}]");
  EXPECT_THAT([&] { execute_run(arguments, log); },
              ThrowsMessage<WorkloadError>(HasSubstr("--external-faults")));
}

TEST_F(CommandTest, AcceptsARestoredClusterUntilOneOfItsRowsChanges) {
  CheckRestoreArguments restore{get_directory() / "record", get_directory() / "backup"};
  start_cluster(test_support::make_test_config(4, 1));
  arguments.options.cluster_file = get_cluster().get_cluster_file();
  arguments.record_file = restore.record_file;
  execute_run(arguments, log);
  ASSERT_EQ(run_cluster_command({"backup", restore.backup_file}).exit_code, 0);

  start_cluster(test_support::make_test_config(4, 1));
  ASSERT_EQ(run_cluster_command({"restore", restore.backup_file}).exit_code, 0);
  restore.cluster_file = get_cluster().get_cluster_file();
  EXPECT_EQ(execute_check_restore(restore, log), kExitPassed) << log.str();
  commit_statement("UPDATE item SET used = used + 1 WHERE site = 1 AND id = " +
                   std::to_string(query_integer("SELECT min(id) FROM item WHERE site = 1")));
  EXPECT_EQ(execute_check_restore(restore, log), kExitFailed) << log.str();
}

TEST_F(CommandTest, RejectsATruncatedRecord) {
  const std::filesystem::path path = get_directory() / "record";
  save_history({.sites = {{.published_count = 7}}}, path);
  EXPECT_EQ(load_history(path).sites.at(0).published_count, 7);
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THROW(load_history(path), std::runtime_error);
}

}  // namespace
}  // namespace firmdb::bench
