#include "bench/driver/test_cluster.h"

#include <cstdlib>

#include "bench/workload/toml_override.h"
#include "config/tunables.h"

namespace firmdb::bench {
namespace {

config::ClusterConfig apply_overrides(config::ClusterConfig config,
                                      const TestClusterOptions& options) {
  config.engine = read_engine_overrides(options.engine_overrides);
  read_overridden_toml(
      "", "--replication", options.replication_overrides,
      [&](config::TomlTable& table) { config.replication = config::read_replica_options(table); });
  read_overridden_toml("", "--process", options.process_overrides, [&](config::TomlTable& table) {
    config.process = config::read_process_options(table);
  });
  return config;
}

}  // namespace

EngineOptions read_engine_overrides(const std::vector<std::string>& overrides) {
  EngineOptions engine;
  read_overridden_toml("", "--engine", overrides, [&](config::TomlTable& table) {
    engine = config::read_engine_options(table);
  });
  return engine;
}

config::ClusterConfig make_workload_config(const Workload& workload) {
  return config::make_local_config(
      {.site_count = workload.cluster.site_count,
       .replica_count = workload.cluster.replica_count,
       .placement = workload.cluster.spans_sites ? config::Placement::kNearestSites
                                                 : config::Placement::kSameSite,
       .first_port = 0,
       .shard_counts = workload.cluster.shard_counts},
      workload.network);
}

TestCluster::Directory::Directory(const TestClusterOptions& options) : is_kept(options.keeps_data) {
  std::filesystem::create_directories(options.parent_directory);
  std::string pattern = options.parent_directory / "firmdb-bench-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + pattern);
  }
  path = pattern;
}

TestCluster::Directory::~Directory() {
  if (!is_kept) {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  }
}

TestCluster::TestCluster(config::ClusterConfig config, const TestClusterOptions& options,
                         std::vector<int> cpus)
    : directory_(options),
      cluster_({.cluster_file = directory_.path / "cluster.toml",
                .config = apply_overrides(std::move(config), options),
                .executable = options.executable,
                .cpus = std::move(cpus)}) {}

}  // namespace firmdb::bench
