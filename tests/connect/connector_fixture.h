// A cluster of one node with kTestSchema, and the programs that a test runs beside it.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "launcher/child_process.h"
#include "tests/connect/test_tables.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::connect {

class ConnectorFixture : public test_support::ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(test_support::make_test_config(1, 1));
    apply_definitions(kTestSchema);
  }

  /// Replaces the cluster by an empty one with two shards.
  void start_sharded_cluster() {
    config::ClusterConfig config = test_support::make_test_config(1, 1);
    config.sites[0].shards.push_back(config.sites[0].shards[0]);
    start_cluster(std::move(config));
  }

  /// Kills an earlier program of this name, and deletes its output.
  void start_program(const std::string& name, const std::filesystem::path& executable,
                     std::vector<std::string> arguments) {
    programs_.erase(name);
    std::filesystem::remove(get_directory() / name);
    programs_.try_emplace(
        name, launcher::ChildOptions{executable, std::move(arguments), get_directory() / name});
  }

  void start_connector(const std::string& name, const std::string& protocol,
                       const std::string& mapping, std::vector<std::string> arguments = {}) {
    const std::string mapping_file = get_directory() / (name + ".toml");
    test_support::write_file(mapping_file, mapping);
    arguments.insert(arguments.begin(), {"connect", protocol, mapping_file, "--cluster",
                                         get_cluster().get_cluster_file()});
    start_program(name, test_support::get_firmdb_program(), std::move(arguments));
  }

  std::string read_output(const std::string& name) {
    return test_support::read_file(get_directory() / name);
  }

  /// Throws after kTestTimeout.
  void wait_for_output(const std::string& name, const std::string& text) {
    if (!test_support::wait_until(
            [&] { return read_output(name).find(text) != std::string::npos; })) {
      throw std::runtime_error(
          fmt::format("{} did not print {}:\n{}", name, text, read_output(name)));
    }
  }

  [[nodiscard]] bool wait_for_integer(const std::string& query, std::int64_t expected) {
    return test_support::wait_until([&] { return query_integer(query) == expected; });
  }

  launcher::PortAllocator ports_;
  std::map<std::string, launcher::ChildProcess> programs_;
};

}  // namespace firmdb::connect
