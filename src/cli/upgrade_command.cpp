// `firmdb upgrade status|finalize`: docs/operations.md#upgrading.
#include <fmt/ranges.h>

#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "firmdb/blocking.h"
#include "launcher/cluster_health.h"
#include "session/sql_error.h"

namespace firmdb::cli {
namespace {

using client::UpgradePlan;
using Clock = std::chrono::steady_clock;

/// Outlasts a failover and a stall.
constexpr std::chrono::seconds kProgressTimeout{5};
constexpr std::chrono::milliseconds kPollInterval{50};

class Upgrade {
 public:
  explicit Upgrade(ClientOptions options)
      : options_(std::move(options)),
        config_(config::load_cluster_config(options_.cluster_file)),
        probe_(options_.cluster_file, options_.role) {}

  void print_status() {
    query_nodes();
    static constexpr std::string_view kRowFormat = "{:<6} {:<12}{:>10}{:>10}{:>8}\n";
    fmt::print(kRowFormat, "NODE", "ROLE", "SUPPORTED", "ACCEPTED", "ACTIVE");
    for (const launcher::NodeReport& report : reports_) {
      const std::string node = config::format_node(report.node);
      if (const auto* status = std::get_if<NodeStatus>(&report.status)) {
        const auto& [supported, accepted, active] = status->versions;
        fmt::print(kRowFormat, node, status->role, supported, accepted, active);
      } else {
        fmt::print(kRowFormat, node, report.get_role(), "-", "-", "-");
      }
    }
    fmt::print("\n");
    for (const std::string& obstacle : plan_.obstacles) {
      fmt::print("- {}\n", obstacle);
    }
    if (const std::optional<std::string> progress = launcher::describe_upgrade(reports_)) {
      fmt::print("In progress: {}.\n", *progress);
    } else if (plan_.step == UpgradePlan::Step::kDone) {
      print_completion();
    } else if (plan_.obstacles.empty()) {
      fmt::print("A site without definitions activates version {} with its first ones.\n",
                 plan_.version);
    }
    if (plan_.step != UpgradePlan::Step::kDone) {
      constexpr int kUnfinishedExitCode = 3;
      throw CLI::RuntimeError(kUnfinishedExitCode);
    }
  }

  void run_finalization() {
    std::optional<std::pair<UpgradePlan::Step, std::size_t>> last_progress;
    Clock::time_point deadline = Clock::now() + kProgressTimeout;
    for (query_nodes(); plan_.step != UpgradePlan::Step::kDone; query_nodes()) {
      if (plan_.obstacles.empty()) {
        // A leader that is briefly absent makes the plan go back, which is no progress.
        if (const std::pair progress(plan_.step, reports_.size() - plan_.shards.size());
            progress > last_progress) {
          last_progress = progress;
          deadline = Clock::now() + kProgressTimeout;
          const bool is_acceptance = plan_.step == UpgradePlan::Step::kAccept;
          print_progress("{} version {} at site {}.\n", is_acceptance ? "Accepting" : "Activating",
                         plan_.version, fmt::join(plan_.shards, ", "));
        }
        send_requests();
      }
      if (Clock::now() >= deadline) {
        throw std::runtime_error(fmt::format(
            "cannot finalize the upgrade: {}. Repeat the command when that is resolved",
            plan_.obstacles.empty() ? "a site does not commit the change"
                                    : fmt::to_string(fmt::join(plan_.obstacles, "; "))));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    print_completion();
  }

 private:
  void print_completion() const { fmt::print("Every site uses version {}.\n", plan_.version); }

  void query_nodes() {
    reports_ = probe_.query_nodes(config_.list_nodes());
    plan_ = launcher::plan_upgrade(reports_);
    for (const NodeId node : launcher::list_nodes_with_other_layout(config_, reports_)) {
      plan_.obstacles.push_back(
          fmt::format("the cluster file of node {} has other nodes", config::format_node(node)));
    }
  }

  /// Adds the errors to the obstacles.
  void send_requests() {
    if (!client_) {
      client_ = session::get_or_throw(Client::connect(options_));
    }
    std::vector<Future<std::optional<Error>>> results;
    for (const ShardId shard : plan_.shards) {
      client_->advance_version(get_site(shard), get_shard_index(shard), plan_.version,
                               plan_.step == UpgradePlan::Step::kActivate,
                               results.emplace_back().get_callback());
    }
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (const std::optional<Error> error = results[index].wait_for_result()) {
        if (error->reason == Reason::kPermissionDenied) {
          throw std::runtime_error(error->message);
        }
        plan_.obstacles.push_back(fmt::format("site {}: {}", plan_.shards[index], error->message));
      }
    }
  }

  const ClientOptions options_;
  const config::ClusterConfig config_;
  const launcher::StatusProbe probe_;
  std::unique_ptr<Client> client_;
  /// The results of the last query_nodes().
  std::vector<launcher::NodeReport> reports_;
  UpgradePlan plan_;
};

}  // namespace

void add_upgrade_command(CLI::App& app) {
  const auto options = std::make_shared<ClientOptions>();
  CLI::App& command = *app.add_subcommand("upgrade", "Follow and finalize a rolling upgrade")
                           ->require_subcommand(1);
  CLI::App& status = *command.add_subcommand("status", "Show the versions of every node");
  status.footer("Exit code: 0 every site uses the newest version of any node, otherwise 3.");
  add_client_options(status, *options);
  status.callback([options] { Upgrade(*options).print_status(); });
  CLI::App& finalize =
      *command.add_subcommand("finalize", "Switch every site to the version of the new binaries");
  finalize.footer("The old binary cannot return afterwards. Repeat an interrupted command.");
  add_client_options(finalize, *options);
  finalize.callback([options] { Upgrade(*options).run_finalization(); });
}

}  // namespace firmdb::cli
