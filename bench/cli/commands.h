// The subcommands of firmdb-bench. They return the exit code, and throw std::exception if the
// workload is not run.
#pragma once

#include "bench/deploy/deployment_plan.h"
#include "bench/driver/run.h"
#include "bench/report/report.h"

namespace firmdb::bench {

inline constexpr int kExitPassed = 0;
/// A violation, an unmet [pass] field or a void run.
inline constexpr int kExitFailed = 1;
inline constexpr int kExitNotRun = 2;

/// `host --stop-on-eof` exits within this time after its standard input is closed.
inline constexpr std::chrono::seconds kHostStopTimeout(30);
/// The files that the first host writes into its run directory.
inline constexpr const char* kHostReportFile = "report.json";
inline constexpr const char* kHostRecordFile = "run.record";

/// Empty paths are not written.
struct OutputArguments {
  std::filesystem::path report_file;
  std::filesystem::path history_file;
  /// nullopt: the history's own.
  std::optional<double> clock_tolerance_ms;
};

struct RunArguments {
  std::filesystem::path workload_file;
  std::vector<std::string> overrides;
  std::vector<std::string> variants;
  double storm_scale = 1;
  /// nullopt: the workload's.
  std::optional<std::uint64_t> seed;
  std::optional<std::uint32_t> run_count;
  RunOptions options;
  OutputArguments output;
  /// With either of these, the run is recorded for `merge` instead of being evaluated.
  std::filesystem::path record_file;
  std::string collector_address;
};

struct CostArguments {
  /// Only the workload, the seed, the local cluster and the report file apply.
  RunArguments run;
  /// Direct actions per second at the low level and at the high level.
  std::pair<std::uint32_t, std::uint32_t> rates_per_s{10'000, 80'000};
  std::uint32_t level_seconds = 3;
};

struct MergeArguments {
  std::vector<std::filesystem::path> record_files;
  std::string listen_address;
  std::filesystem::path cluster_file;
  OutputArguments output;
  /// If not empty, receives the record of all sites.
  std::filesystem::path merged_record_file;
};

struct CheckRestoreArguments {
  /// All sites of the run during which the backup was taken.
  std::filesystem::path record_file;
  std::filesystem::path backup_file;
  /// The cluster into which the backup was restored.
  std::filesystem::path cluster_file;
};

struct BundleArguments {
  /// Only the workload, its seed and the schema apply.
  RunArguments run;
  LayoutOptions layout;
  /// Its `source`, `schema` and `hosts` are set from the two fields above.
  DeploymentPlan plan;
  /// Has `firmdb` and `firmdb-bench`. Empty: the directory of the running program.
  std::filesystem::path program_directory;
  /// Must be missing or empty.
  std::filesystem::path output_directory;
};

struct HostArguments {
  std::filesystem::path bundle_directory;
  std::string host;
  /// Parent of the directory that the host creates for the run.
  std::filesystem::path work_directory;
  /// Start of warm-up.
  WallTime start_time;
};

struct DeployArguments {
  /// Its `output_directory` receives the report and the hosts' logs.
  BundleArguments bundle;
  std::string remote_shell = "ssh -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10";
  /// On each host.
  std::filesystem::path work_directory = "/var/tmp";
  /// From the end of the copying to the start of warm-up.
  std::uint32_t setup_seconds = 45;
};

/// Evaluates runs, and keeps the output files up to date after each.
class Reporter {
 public:
  /// Creates the files at once, so that a bad path fails before the first run.
  Reporter(OutputArguments arguments, std::ostream& log);

  void add_run(const Trace& trace, checker::History history);
  /// Returns the exit code.
  [[nodiscard]] int print_summary() const;

 private:
  OutputArguments arguments_;
  std::ostream& log_;
  std::vector<Json> runs_;
};

/// The source of the first run's trace, and its workload without variants or scaling.
std::pair<checker::TraceSource, Workload> load_trace_source(const RunArguments& arguments);
/// A TOML inline table: a phase of even load, with the class weights of the busiest in `workload`.
std::string format_even_phase(const Workload& workload, std::uint32_t start_ms,
                              std::uint32_t rate_per_s);
/// Writes the JSON report of `runs`, unless `path` is empty.
void write_report(const std::filesystem::path& path, const std::vector<Json>& runs);

int execute_cost(const CostArguments& arguments, std::ostream& log);
int execute_run(const RunArguments& arguments, std::ostream& log);
int execute_merge(const MergeArguments& arguments, std::ostream& log);
int execute_bundle(const BundleArguments& arguments, std::ostream& log);
/// Setting `is_interrupted` makes these two stop what they started, and throw.
int execute_host(const HostArguments& arguments, const std::atomic<bool>& is_interrupted,
                 std::ostream& log);
int execute_deploy(const DeployArguments& arguments, const std::atomic<bool>& is_interrupted,
                   std::ostream& log);
int execute_check_restore(const CheckRestoreArguments& arguments, std::ostream& log);

}  // namespace firmdb::bench
