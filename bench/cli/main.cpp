#include <poll.h>
#include <unistd.h>
#include <CLI/CLI.hpp>

#include <csignal>
#include <iostream>
#include <thread>

#include "bench/cli/commands.h"
#include "bench/cli/shed.h"
#include "bench/cli/workload_options.h"
#include "bench/increments/increments.h"
#include "bench/overload/overload.h"
#include "bench/overload/scenarios.h"

namespace firmdb::bench {
namespace {

std::atomic<bool> is_interrupted = false;

/// The first signal lets a run remove its data directory; a second one ends the process.
void handle_interrupt(int signal_number) {
  is_interrupted = true;
  std::signal(signal_number, SIG_DFL);
}

const std::atomic<bool>& catch_interrupts() {
  std::signal(SIGINT, handle_interrupt);
  std::signal(SIGTERM, handle_interrupt);
  // The reader of the output, such as the remote shell, has ended.
  std::signal(SIGPIPE, [](int) { is_interrupted = true; });
  return is_interrupted;
}

/// Interrupts the run when standard input is closed, and ends the process if that takes too long.
void watch_standard_input() {
  std::thread([] {
    pollfd input{.fd = STDIN_FILENO, .events = POLLRDHUP};
    while (::poll(&input, 1, -1) < 0) {
    }
    is_interrupted = true;
    std::this_thread::sleep_for(kHostStopTimeout);
    std::_Exit(kExitNotRun);
  }).detach();
}

template <typename Time>
CLI::Option* add_start_time_option(CLI::App& command, Time& start_time) {
  const auto set_start_time = [&start_time](double seconds) {
    start_time = WallTime(Duration(std::llround(seconds * 1e6)));
  };
  return command
      .add_option_function<double>("--start-at", set_start_time,
                                   "Unix time, in seconds, at which warm-up starts")
      ->check(CLI::Range(0.0, 1e11));
}

void add_clock_tolerance_option(CLI::App& command, std::optional<double>& tolerance_ms) {
  command
      .add_option("--clock-tolerance-ms", tolerance_ms,
                  "Measured bound on the offset between the machines' clocks")
      ->check(CLI::Range(0.0, 1000.0));
}

void add_output_options(CLI::App& command, OutputArguments& output) {
  command.add_option("--report", output.report_file, "Write the report as JSON");
  command.add_option("--history", output.history_file, "Write the history as JSONL");
  add_clock_tolerance_option(command, output.clock_tolerance_ms);
}

std::vector<CLI::Option*> add_local_cluster_options(CLI::App& command,
                                                    TestClusterOptions& options) {
  std::vector<CLI::Option*> added_options{
      command
          .add_option("--data-directory", options.parent_directory,
                      "Parent of each run's data directory")
          ->capture_default_str(),
      command.add_flag("--keep-data", options.keeps_data, "Keep the data directory and node logs"),
      command.add_option("--engine", options.engine_overrides, "Set an [engine] key: key=value"),
      command.add_option("--replication", options.replication_overrides,
                         "Set a [replication] key: key=value"),
      command.add_option("--process", options.process_overrides, "Set a [process] key: key=value"),
      command.add_option("--server", options.executable,
                         "The firmdb program (default: the one beside firmdb-bench)")};
  for (CLI::Option* const option : added_options) {
    option->allow_extra_args(false);
  }
  return added_options;
}

void add_generator_options(CLI::App& command, RunArguments& arguments, CLI::Option* cluster,
                           CLI::Option* runs) {
  RunOptions& options = arguments.options;
  const auto set_generator = [&options](const std::pair<std::uint32_t, std::uint32_t>& generator) {
    if (generator.first >= generator.second) {
      throw CLI::ValidationError("--generator", "expected I/N with I from 0 to N - 1");
    }
    std::tie(options.generator_index, options.generator_count) = generator;
  };
  CLI::Option* const start_time =
      add_start_time_option(command, options.start_time)->excludes(runs);
  command
      .add_option_function<std::pair<std::uint32_t, std::uint32_t>>(
          "--generator", set_generator, "Drive only the sites whose index modulo N is I")
      ->delimiter('/')
      ->type_name("I/N")
      ->needs(cluster, start_time);
  command.add_option("--record", arguments.record_file, "Write the record for merge to a file")
      ->excludes(runs);
  command
      .add_option("--collector", arguments.collector_address,
                  "Send the record to merge --listen at HOST:PORT")
      ->needs(cluster)
      ->excludes(runs);
}

void add_run_options(CLI::App& command, RunArguments& arguments) {
  add_workload_options(command, arguments);
  add_output_options(command, arguments.output);
  CLI::Option* const runs = command.add_option("--runs", arguments.run_count, "Number of runs")
                                ->check(CLI::Range(1, 10'000));
  add_trace_options(command, arguments);
  RunOptions& options = arguments.options;
  command.add_option("--threads", options.thread_count, "Number of generator threads");
  CLI::Option* const cluster =
      command.add_option("--cluster", options.cluster_file, "Use the running cluster of this file");
  command
      .add_flag("--external-faults", options.has_external_faults,
                "The caller injects the workload's [[faults]]")
      ->needs(cluster);
  command
      .add_flag("--restart-stopped-nodes", options.restarts_stopped_nodes,
                "Start a node again after the caller's SIGTERM, as for an upgrade")
      ->excludes(cluster);
  for (CLI::Option* const option : add_local_cluster_options(command, options.test_cluster)) {
    option->excludes(cluster);
  }
  add_generator_options(command, arguments, cluster, runs);
}

void add_cost_options(CLI::App& command, CostArguments& arguments) {
  RunArguments& run = arguments.run;
  add_workload_options(command, run);
  add_local_cluster_options(command, run.options.test_cluster);
  command.add_option("--seed", run.seed, "Seed of the run");
  command.add_option("--report", run.output.report_file, "Write the report as JSON");
  command
      .add_option("--rates", arguments.rates_per_s,
                  "Actions per second at the two levels (default: 10000,80000)")
      ->delimiter(',')
      ->type_name("LOW,HIGH");
  command.add_option("--level-seconds", arguments.level_seconds, "Measured time at each level")
      ->check(CLI::Range(1, 600))
      ->capture_default_str();
}

void add_merge_options(CLI::App& command, MergeArguments& arguments) {
  CLI::Option* const cluster =
      command.add_option("--cluster", arguments.cluster_file, "Cluster file, for its credentials");
  CLI::App& source = *command.add_option_group("Records")->require_option(1);
  source.add_option("RECORD", arguments.record_files, "Files written by run --record");
  source.add_option("--listen", arguments.listen_address, "Receive the records at HOST:PORT")
      ->needs(cluster);
  add_output_options(command, arguments.output);
  command.add_option("--record", arguments.merged_record_file, "Write the merged record to a file");
}

void add_check_restore_options(CLI::App& command, CheckRestoreArguments& arguments) {
  command.add_option("RECORD", arguments.record_file, "A file from --record, with all sites")
      ->required();
  command.add_option("--backup", arguments.backup_file, "The backup taken during that run")
      ->required();
  command.add_option("--cluster", arguments.cluster_file, "The restored cluster's file")
      ->required();
}

void add_layout_options(CLI::App& command, LayoutOptions& layout) {
  command.add_option("--cluster", layout.cluster_file, "Cluster file with the hosts and tunables");
  command
      .add_option("--hosts", layout.node_hosts,
                  "Put the nodes on these hosts: one for each node, or at most one for each site")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--generator-hosts", layout.generator_hosts,
                  "Hosts of the generators (default: that of each site's first replica)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--first-port", layout.first_port, "First UDP port on each of --hosts")
      ->check(CLI::Range(1, 45'000))
      ->capture_default_str();
  CLI::Option* const emulation =
      command.add_flag("--emulate-network", layout.emulates_network,
                       "Apply the workload's [network] and fsync_ms on hosts that share a LAN");
  command
      .add_option("--lan-rtt-ms", layout.lan_rtt_ms,
                  "The LAN's round trip, which is subtracted from the emulated ones")
      ->check(CLI::Range(0.0, 1000.0))
      ->needs(emulation);
}

void add_bundle_options(CLI::App& command, BundleArguments& arguments) {
  add_workload_options(command, arguments.run);
  add_trace_options(command, arguments.run);
  add_layout_options(command, arguments.layout);
  command.add_option("--output", arguments.output_directory, "A new or empty directory")
      ->required();
  command.add_option("--programs", arguments.program_directory,
                     "Directory of firmdb and firmdb-bench (default: this program's)");
  DeploymentPlan& plan = arguments.plan;
  add_clock_tolerance_option(command, plan.clock_tolerance_ms);
  command.add_option(
      "--server-cores", plan.server_core_count,
      "CPUs of the nodes on a host that also has a generator (default: all are shared)");
  command.add_option("--collector-port", plan.collector_port, "TCP port on the first host")
      ->check(CLI::Range(1, 65'535))
      ->capture_default_str();
  command
      .add_option("--record-timeout-seconds", plan.record_timeout_seconds,
                  "Time after the last deadline within which all records must arrive")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  command.add_flag("--keep-data", plan.keeps_data, "Keep the nodes' data on the hosts");
  command.add_flag("--keep-record", plan.keeps_record, "Save the merged record, for merge");
}

/// Adds bundle, host and deploy, which run during parsing and set `exit_code`.
void add_deployment_commands(CLI::App& program, std::optional<int>& exit_code) {
  const auto arguments = std::make_shared<DeployArguments>();
  CLI::App& deploy = *program.add_subcommand("deploy", "Run a workload on several hosts over ssh");
  add_bundle_options(deploy, arguments->bundle);
  deploy.add_option("--remote-shell", arguments->remote_shell, "Is given a host and a command")
      ->capture_default_str();
  deploy.add_option("--work-directory", arguments->work_directory, "Parent directory on each host")
      ->capture_default_str();
  deploy
      .add_option("--setup-seconds", arguments->setup_seconds, "Time to start and load the nodes")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  deploy.callback([arguments, &exit_code] {
    exit_code = execute_deploy(*arguments, catch_interrupts(), std::cout);
  });

  CLI::App& bundle = *program.add_subcommand("bundle", "Write all that the hosts of one run need");
  add_bundle_options(bundle, arguments->bundle);
  bundle.callback(
      [arguments, &exit_code] { exit_code = execute_bundle(arguments->bundle, std::cout); });

  const auto host_arguments = std::make_shared<HostArguments>();
  CLI::App& host = *program.add_subcommand("host", "Perform one host's part of a bundle's run");
  host.add_option("BUNDLE", host_arguments->bundle_directory, "Bundle directory")->required();
  host.add_option("--host", host_arguments->host, "This host's name in the bundle")->required();
  host.add_option("--work-directory", host_arguments->work_directory,
                  "Parent of the run's directory")
      ->required();
  add_start_time_option(host, host_arguments->start_time)->required();
  host.add_flag_callback("--stop-on-eof", watch_standard_input,
                         "Stop when the pipe or socket on standard input is closed");
  host.callback([host_arguments, &exit_code] {
    exit_code = execute_host(*host_arguments, catch_interrupts(), std::cout);
  });
}

/// The command runs during parsing and sets `exit_code`.
void add_increments_command(CLI::App& program, std::optional<int>& exit_code) {
  const auto arguments = std::make_shared<IncrementsArguments>();
  CLI::App& command = *program.add_subcommand(
      "increments", "Measure clients' increments on three sites, with and without RETURNING");
  add_local_cluster_options(command, arguments->cluster);
  command.option_defaults()->always_capture_default();
  command
      .add_option("--rates", arguments->rates_per_s, "Offered transactions per second of each step")
      ->delimiter(',')
      ->check(CLI::Range(1, 5'000'000));
  command.add_option("--step-seconds", arguments->step_seconds, "Measured time of each step")
      ->check(CLI::Range(0.1, 10.0));
  command.add_option("--rows", arguments->rows_per_site, "Rows of each site")
      ->check(CLI::Range(1, 20'000));
  command.add_option("--zipf", arguments->zipf_exponent, "Skew of the rows' popularity")
      ->check(CLI::Range(0.0, 10.0));
  command.add_option("--timeout-ms", arguments->timeout_ms, "Of each transaction")
      ->check(CLI::Range(1, 60'000));
  command.add_option("--server-cores", arguments->server_core_count, "CPUs of the nine nodes")
      ->check(CLI::PositiveNumber);
  command.add_option("--threads", arguments->thread_count, "Most generator threads")
      ->check(CLI::PositiveNumber);
  command.add_option("--seed", arguments->seed, "Seed of the arrivals and the rows");
  command.callback([arguments, &exit_code] {
    exit_code =
        run_increments(*arguments, catch_interrupts(), std::cout) ? kExitPassed : kExitFailed;
  });
}

void add_overload_command(CLI::App& program, std::optional<int>& exit_code) {
  const auto arguments = std::make_shared<OverloadArguments>();
  CLI::App& command = *program.add_subcommand(
      "overload", "Overload each resource of a site, beside critical trips that fit");
  add_local_cluster_options(command, arguments->cluster);
  std::vector<std::string> names;
  std::ranges::transform(list_scenarios(), std::back_inserter(names), &Scenario::name);
  command.add_option("--rows", arguments->rows, "Rows to run; by default all")
      ->delimiter(',')
      ->check(CLI::IsMember(names));
  command.add_option("--peak", arguments->peak_rate_per_s, "Assumed peak goodput per second")
      ->check(CLI::Range(1.0, 1e7));
  command.option_defaults()->always_capture_default();
  command.add_option("--factors", arguments->factors, "Offered multiples of the peak goodput")
      ->delimiter(',')
      ->check(CLI::Range(0.1, 100.0));
  command.add_option("--step-seconds", arguments->step_seconds, "Measured time of each overload")
      ->check(CLI::Range(0.1, 60.0));
  command.add_option("--server-cores", arguments->server_core_count, "CPUs of the nine nodes")
      ->check(CLI::PositiveNumber);
  command.add_option("--threads", arguments->thread_count, "Most generator threads")
      ->check(CLI::PositiveNumber);
  command.add_option("--seed", arguments->seed, "Seed of the arrivals and the rows");
  command.callback([arguments, &exit_code] {
    exit_code = run_overload(*arguments, catch_interrupts(), std::cout) ? kExitPassed : kExitFailed;
  });
}

/// The command runs during parsing and sets `exit_code`.
void add_shed_command(CLI::App& program, std::optional<int>& exit_code) {
  const auto arguments = std::make_shared<ShedArguments>();
  ShedOptions& options = arguments->options;
  CLI::App& command = *program.add_subcommand(
      "shed", "Measure a rule that reads 60 live sensors and then opens breakers");
  add_local_cluster_options(command, arguments->cluster);
  command.option_defaults()->always_capture_default();
  command.add_option("--sensor-hz", options.sensor_hz, "Samples per second of each sensor")
      ->check(CLI::Range(0.1, 500.0));
  command.add_option("--check-hz", options.check_hz, "Checks per second of each site")
      ->check(CLI::Range(10.0, 500.0));
  command.add_option("--firings", options.firing_count, "Number of firings")
      ->check(CLI::Range(1, 10'000));
  command.add_option("--firing-hz", options.firing_hz, "Firings per second")
      ->check(CLI::Range(1.0, 500.0));
  command.add_flag("--blind-writes", options.has_blind_writes,
                   "Open breakers without reading them");
  command.add_option("--seed", options.seed, "Seed of the phases, loads and origins");
  command.callback([arguments, &exit_code] {
    const ShedResult result = run_shed(*arguments, catch_interrupts(), std::cout);
    exit_code = result.meets_goal && result.violation_count == 0 ? kExitPassed : kExitFailed;
  });
}

int run_program(int argument_count, char** arguments) {
  CLI::App program("Runs a workload against FirmDB, scores it and checks its history.",
                   "firmdb-bench");
  program.require_subcommand(1);
  RunArguments run_arguments;
  MergeArguments merge_arguments;
  CLI::App& run = *program.add_subcommand("run", "Run a workload");
  CLI::App& merge =
      *program.add_subcommand("merge", "Score and check the records of several generators");
  add_run_options(run, run_arguments);
  add_merge_options(merge, merge_arguments);
  CostArguments cost_arguments;
  CLI::App& cost =
      *program.add_subcommand("cost", "Measure the servers' CPU time for each added action");
  add_cost_options(cost, cost_arguments);
  CheckRestoreArguments restore_arguments;
  CLI::App& check_restore =
      *program.add_subcommand("check-restore", "Compare a restored cluster with a run's record");
  add_check_restore_options(check_restore, restore_arguments);
  add_workload_options(*program.add_subcommand("schema", "Print a workload's SQL"), run_arguments);
  std::optional<int> exit_code;
  add_deployment_commands(program, exit_code);
  add_increments_command(program, exit_code);
  add_shed_command(program, exit_code);
  add_overload_command(program, exit_code);
  return parse_and_run(program, argument_count, arguments, [&] {
    if (exit_code) {
      return *exit_code;
    }
    if (run.parsed()) {
      run_arguments.options.is_interrupted = &catch_interrupts();
      return execute_run(run_arguments, std::cout);
    }
    if (cost.parsed()) {
      cost_arguments.run.options.is_interrupted = &catch_interrupts();
      return execute_cost(cost_arguments, std::cout);
    }
    if (merge.parsed()) {
      return execute_merge(merge_arguments, std::cout);
    }
    if (check_restore.parsed()) {
      return execute_check_restore(restore_arguments, std::cout);
    }
    std::cout << make_definitions(
        checker::regenerate_workload(load_trace_source(run_arguments).first),
        run_arguments.options.schema);
    return EXIT_SUCCESS;
  });
}

}  // namespace
}  // namespace firmdb::bench

int main(int argc, char** argv) { return firmdb::bench::run_program(argc, argv); }
