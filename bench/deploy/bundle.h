// The directory with everything that the hosts of one run need (docs/benchmark.md#several-hosts).
// Immutable. Failure: std::runtime_error.
#pragma once

#include "bench/deploy/deployment_plan.h"

namespace firmdb::bench {

/// Every host has a certificate of this role, with which it queries the nodes' status and sends its
/// record. The role has no privileges in the database.
inline constexpr const char* kHostRole = "bench_host";

class Bundle {
 public:
  explicit Bundle(const std::filesystem::path& directory)
      : directory_(std::filesystem::absolute(directory)) {}

  /// Fills the directory, which must exist and be empty, and issues new credentials.
  void write_files(const DeploymentPlan& plan, const config::ClusterConfig& config,
                   const std::filesystem::path& program_directory) const;

  [[nodiscard]] DeploymentPlan load_plan() const;
  /// With the credentials directory of `host`.
  [[nodiscard]] config::ClusterConfig load_config(const std::string& host) const;
  /// The relative paths that `host` needs.
  static std::vector<std::string> list_host_paths(const std::string& host);

  /// The script that runs `firmdb-bench host` with the bundle's programs and libraries.
  static constexpr const char* kHostScript = "run-host";

 private:
  void copy_programs(const std::filesystem::path& program_directory) const;
  void issue_credentials(const DeploymentPlan& plan, const config::ClusterConfig& config) const;

  std::filesystem::path directory_;
};

/// The name of the directory that `host` creates in its work directory.
std::string get_run_directory_name(const DeploymentPlan& plan, const std::string& host);

}  // namespace firmdb::bench
