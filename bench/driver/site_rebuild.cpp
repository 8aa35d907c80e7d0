#include "bench/driver/site_rebuild.h"

#include <absl/strings/str_split.h>

#include <fstream>

#include "base/timestamp.h"
#include "launcher/child_process.h"
#include "net/clocks.h"

namespace firmdb::bench {

SiteRebuild::SiteRebuild(launcher::LocalCluster& cluster, SiteId site, std::uint32_t fault_index)
    : cluster_(cluster),
      nodes_(cluster.get_config().list_nodes()),
      backup_file_(cluster.get_cluster_file().parent_path() /
                   fmt::format("fault-{}.backup", fault_index)),
      record_{.fault_index = fault_index, .site = site} {
  if (nodes_ != cluster.get_local_nodes()) {
    throw std::runtime_error("a `destroy` fault needs the whole cluster on one host");
  }
  std::erase_if(nodes_, [&](NodeId node) { return node.site != site; });
}

std::string SiteRebuild::run_command(std::vector<std::string> arguments) {
  const std::filesystem::path output_file =
      backup_file_.string() + "." + arguments.front() + ".log";
  arguments.insert(arguments.end(), {"--cluster", cluster_.get_cluster_file()});
  launcher::ChildProcess command(
      {cluster_.get_processes().get_executable(), arguments, output_file});
  if (!command.wait_for_exit(std::chrono::steady_clock::now() + std::chrono::minutes(1))) {
    throw std::runtime_error(fmt::format("firmdb {} has not ended", arguments.front()));
  }
  if (command.get_exit_code() != 0) {
    throw std::runtime_error(
        fmt::format("firmdb {} failed: {}", arguments.front(), command.describe_exit()));
  }
  std::ifstream stream(output_file);
  return {std::istreambuf_iterator<char>(stream), {}};
}

void SiteRebuild::take_backup() {
  const std::string output = run_command({"backup", backup_file_});
  record_.backup_timestamp = Timestamp{std::stoull(output.substr(output.rfind(' ')))};
}

void SiteRebuild::destroy_site() {
  cluster_.get_processes().kill_nodes(nodes_);
  for (const NodeId node : nodes_) {
    cluster_.wipe_node(node);
  }
}

RecoveryRecord SiteRebuild::recover_site() {
  const WallTime started_at = net::read_wall_clock();
  record_.restart_timestamp = to_timestamp(started_at);
  for (const NodeId node : nodes_) {
    cluster_.get_processes().start_node(node);
  }
  const std::string report = run_command({"site", "recover", std::to_string(record_.site), "--from",
                                          "backup", backup_file_, "--accept-loss"});
  record_.duration = net::read_wall_clock() - started_at;
  for (const absl::string_view line : absl::StrSplit(report, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    if (words.front() == "half_lost" || words.front() == "lost") {
      (words.front() == "lost" ? record_.lost_ids : record_.half_lost_ids)
          .push_back(parse_transaction_id(words.at(1)).value());
    }
  }
  return record_;
}

}  // namespace firmdb::bench
