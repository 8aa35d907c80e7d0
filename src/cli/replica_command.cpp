// `firmdb replica add|remove|move`: requests a change of a shard's voters, and follows it. The
// shard finishes a change by itself, so the command keeps no state.
#include <fmt/format.h>

#include <thread>

#include "base/cluster_layout.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "firmdb/blocking.h"
#include "launcher/cluster_health.h"
#include "replication/configuration.h"
#include "session/sql_error.h"

namespace firmdb::cli {
namespace {

using Clock = std::chrono::steady_clock;
using launcher::NodeReport;

/// For a leader to answer, an added node to start, and the others to reload the cluster file.
constexpr std::chrono::seconds kReadinessTimeout{15};
/// Clients check the cluster file once a second, and other sites open sessions as often.
constexpr std::chrono::seconds kConnectionTime{2};
/// Outlasts a stall, which makes a running node look stopped.
constexpr std::chrono::seconds kRefusalTimeout{3};
constexpr std::chrono::milliseconds kPollInterval{50};
constexpr std::chrono::seconds kProgressInterval{1};

struct ReplicaArguments {
  ClientOptions client;
  std::vector<std::string> added;
  std::vector<std::string> removed;
};

/// Sets `shard` at the first name, and requires it of the others.
ReplicaSet parse_replicas(const std::vector<std::string>& names, std::optional<ShardId>& shard) {
  ReplicaSet replicas;
  for (const std::string& name : names) {
    const std::optional<NodeId> node = config::parse_node(name);
    if (!node) {
      throw CLI::ValidationError(
          fmt::format(R"(expected SITE.REPLICA with a replica from 0 to {}, not "{}")",
                      kMaxReplicaCount - 1, name));
    }
    if (std::exchange(shard, node->get_shard()).value_or(node->get_shard()) != node->get_shard()) {
      throw CLI::ValidationError("all nodes must belong to one shard");
    }
    replicas.insert(node->replica);
  }
  return replicas;
}

/// Repeats `find_problem` until it returns nullopt, and throws its result after kReadinessTimeout.
void wait_until_resolved(const std::function<std::optional<std::string>()>& find_problem) {
  const auto deadline = Clock::now() + kReadinessTimeout;
  std::optional<std::string> previous;
  while (const std::optional<std::string> problem = find_problem()) {
    if (Clock::now() >= deadline) {
      throw std::runtime_error(*problem);
    }
    if (std::exchange(previous, problem) != problem) {
      print_progress("Waiting, because {}.\n", *problem);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

class ReplicaChange {
 public:
  ReplicaChange(ClientOptions options, ShardId shard, replication::MembershipChange change)
      : options_(std::move(options)),
        shard_(shard),
        change_(change),
        config_(config::load_cluster_config(options_.cluster_file)),
        probe_(options_.cluster_file, options_.role) {
    options_.home_site = get_site(shard);
  }

  void run_to_completion() {
    if (config_.get_replicas(shard_).empty()) {
      throw std::runtime_error(
          fmt::format("{} has no site {}", options_.cluster_file.string(), shard_));
    }
    if (const ReplicaSet unlisted = change_.added - config_.get_replicas(shard_);
        !unlisted.empty()) {
      throw std::runtime_error(fmt::format(
          "{} has no node {}: first append its address to the site's replicas in every copy of the "
          "file, and start it",
          options_.cluster_file.string(), format_nodes(unlisted)));
    }
    query_shard();
    if (!is_requested()) {
      check_removed_nodes();
      // One unanswered query does not show that a node has stopped.
      for (const auto end = Clock::now() + kRefusalTimeout;
           leaves_two_voters() && Clock::now() < end;) {
        std::this_thread::sleep_for(kPollInterval);
        query_shard();
        check_removed_nodes();
      }
      prepare_added_nodes();
    }
    follow_change();
    print_progress("The voters of {} are {}.\n", launcher::describe_shard(config_, shard_),
                   format_nodes(get_voters()));
    if (const ReplicaSet listed = change_.removed & config_.get_replicas(shard_); !listed.empty()) {
      print_progress(
          "Now replace the address of {} by \"{}\" in every copy of the cluster file, stop it and "
          "erase its directory.\n",
          format_nodes(listed), config::kRemovedReplica);
    }
  }

 private:
  [[nodiscard]] std::string format_nodes(ReplicaSet replicas) const {
    return launcher::format_nodes(shard_, replicas.to_vector());
  }
  [[nodiscard]] ReplicaSet get_voters() const {
    return make_replica_set(leader_.membership.voters);
  }
  [[nodiscard]] bool is_requested() const { return change_.is_applied_to(get_voters()); }

  [[nodiscard]] bool leaves_two_voters() const {
    const bool is_cancellation =
        leader_.membership.phase == "learning" &&
        change_.is_applied_to(make_replica_set(leader_.membership.old_voters));
    return !is_cancellation && get_voters().size() > 2 &&
           change_.apply_to(get_voters()).size() == 2;
  }

  void query_shard() {
    std::vector<NodeId> nodes = config_.list_nodes();
    std::erase_if(nodes, [&](NodeId node) { return node.get_shard() != shard_; });
    wait_until_resolved([&]() -> std::optional<std::string> {
      reports_ = probe_.query_nodes(nodes);
      const std::optional<NodeId> leader = launcher::find_reported_leader(reports_, shard_);
      if (!leader) {
        return fmt::format("site {} has no leader that answers", shard_);
      }
      leader_ =
          std::get<NodeStatus>(std::ranges::find(reports_, *leader, &NodeReport::node)->status);
      return std::nullopt;
    });
  }

  void check_removed_nodes() const {
    const ReplicaSet voters = get_voters();
    if (!change_.added.empty() && !change_.removed.empty() &&
        (!voters.includes(change_.removed) || voters.includes(change_.added))) {
      throw std::runtime_error(
          fmt::format("a move must replace a voter by another node, and the voters are {}",
                      format_nodes(voters)));
    }
    for (const NodeReport& report : reports_) {
      if (leaves_two_voters() && (change_.removed & voters).contains(report.node.replica) &&
          report.get_role() != "unreachable") {
        throw std::runtime_error(
            fmt::format("without {}, site {} would have two voters and stop if either fails: use "
                        "`firmdb replica "
                        "move`, or first stop the node if it is faulty",
                        config::format_node(report.node), shard_));
      }
    }
  }

  /// A node or client that does not know an added replica could not reach it as the leader.
  void prepare_added_nodes() const {
    if (change_.added.empty()) {
      return;
    }
    const std::uint64_t digest = compute_layout(config::derive_topology(config_)).digest;
    std::vector<NodeReport> reports;
    wait_until_resolved([&]() -> std::optional<std::string> {
      reports = probe_.query_nodes(config_.list_nodes());
      for (const NodeReport& report : reports) {
        const auto* const status = std::get_if<NodeStatus>(&report.status);
        const std::string name = config::format_node(report.node);
        if (status != nullptr && status->layout_digest != digest) {
          return fmt::format(
              "node {} has not accepted a cluster file with the same nodes as this one", name);
        }
        if (status == nullptr && report.node.get_shard() == shard_ &&
            change_.added.contains(report.node.replica)) {
          return fmt::format("node {} does not answer; it must run before it is added", name);
        }
      }
      return std::nullopt;
    });
    for (const NodeReport& report : reports) {
      if (report.get_role() == "unreachable" &&
          (report.node.get_shard() != shard_ || !change_.removed.contains(report.node.replica))) {
        print_progress("Node {} does not answer. Give it this cluster file before it returns.\n",
                       config::format_node(report.node));
      }
    }
    print_progress("Letting clients and other sites connect to {}.\n", format_nodes(change_.added));
    std::this_thread::sleep_for(kConnectionTime);
  }

  void request_change() {
    check_removed_nodes();
    if (!client_) {
      client_ = session::get_or_throw(Client::connect(options_));
    }
    Future<std::optional<Error>> result;
    client_->change_replicas(get_site(shard_), get_shard_index(shard_), change_.added.to_vector(),
                             change_.removed.to_vector(), result.get_callback());
    const std::optional<Error> error = result.wait_for_result();
    const bool is_refused = error && error->reason == Reason::kInvalidRequest;
    first_refusal_at_ =
        is_refused ? std::min(first_refusal_at_, Clock::now()) : Clock::time_point::max();
    // After any other error, the status shows whether the request has taken effect.
    if (first_refusal_at_ < Clock::now() - kRefusalTimeout ||
        (error && error->reason == Reason::kPermissionDenied)) {
      throw std::runtime_error(
          fmt::format("site {} refuses the change: {}", shard_, error->message));
    }
  }

  void follow_change() {
    bool was_committed = false;
    Clock::time_point next_progress_at;
    while (!is_requested() || leader_.membership.phase != "stable" ||
           !leader_.membership.is_committed) {
      if (is_requested()) {
        was_committed = was_committed || leader_.membership.is_committed;
      } else if (was_committed) {
        throw std::runtime_error("another command has cancelled the change");
      } else {
        request_change();
      }
      if (Clock::now() >= next_progress_at && print_phase()) {
        next_progress_at = Clock::now() + kProgressInterval;
      }
      std::this_thread::sleep_for(kPollInterval);
      query_shard();
    }
  }

  /// Returns false if no change is in progress.
  [[nodiscard]] bool print_phase() const {
    std::optional<std::string> line =
        launcher::describe_membership_change(config_, shard_, leader_.membership);
    if (!line) {
      return false;
    }
    for (const NodeReport& report : reports_) {
      if (const auto* const status = std::get_if<NodeStatus>(&report.status);
          std::ranges::count(leader_.membership.awaited_replicas, report.node.replica) > 0) {
        *line += fmt::format("; {} {}", config::format_node(report.node),
                             status != nullptr
                                 ? fmt::format("has applied {} of {} entries",
                                               status->applied_index, leader_.applied_index)
                                 : "does not answer");
      }
    }
    print_progress("In progress: {}.\n", *line);
    return true;
  }

  ClientOptions options_;
  const ShardId shard_;
  const replication::MembershipChange change_;
  const config::ClusterConfig config_;
  const launcher::StatusProbe probe_;
  std::unique_ptr<Client> client_;
  Clock::time_point first_refusal_at_ = Clock::time_point::max();
  /// The results of the last query_shard().
  std::vector<NodeReport> reports_;
  NodeStatus leader_;
};

void run_replica_command(const ReplicaArguments& arguments) {
  std::optional<ShardId> shard;
  const replication::MembershipChange change{parse_replicas(arguments.added, shard),
                                             parse_replicas(arguments.removed, shard)};
  if (!(change.added & change.removed).empty()) {
    throw CLI::ValidationError("a move needs two different nodes");
  }
  ReplicaChange(arguments.client, *shard, change).run_to_completion();
}

}  // namespace

void add_replica_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReplicaArguments>();
  CLI::App& command =
      *app.add_subcommand("replica", "Add, remove or move replicas of a running site")
           ->require_subcommand(1);
  command.footer(
      "An added node must be in every copy of the cluster file, and running. The site finishes a\n"
      "change by itself; repeat an interrupted command to follow it. To cancel a change that "
      "still\n"
      "waits for an added node, remove that node.");
  const auto add_action = [&](const std::string& name,
                              const std::string& description) -> CLI::App& {
    CLI::App& action = *command.add_subcommand(name, description);
    add_client_options(action, arguments->client);
    action.callback([arguments] { run_replica_command(*arguments); });
    return action;
  };
  add_action("add", "Copy the shard's data to nodes, and then make them voters")
      .add_option("NODE", arguments->added, "Such as 3.3 3.4")
      ->required();
  add_action("remove", "Take nodes out of their shard's voters")
      .add_option("NODE", arguments->removed, "Such as 3.3 3.4")
      ->required();
  CLI::App& move = add_action("move", "Replace a voter by another node in one change");
  move.add_option("OLD", arguments->removed, "The voter, such as 3.0")
      ->required()
      ->expected(1)
      ->allow_extra_args(false);
  move.add_option("NEW", arguments->added, "Its replacement, such as 3.3")
      ->required()
      ->expected(1)
      ->allow_extra_args(false);
}

}  // namespace firmdb::cli
