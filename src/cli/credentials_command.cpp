// `firmdb credentials`: creates the certificate authority and issues certificates.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "launcher/cluster_credentials.h"
#include "net/credentials.h"

namespace firmdb::cli {
namespace {

struct CredentialsArguments {
  std::filesystem::path cluster_file;
  std::optional<NodeId> node;
  std::string role;
};

void initialize_credentials(const CredentialsArguments& arguments) {
  const config::ClusterConfig config = config::load_cluster_config(arguments.cluster_file);
  launcher::create_cluster_credentials(config);
  fmt::print(
      "{} has the authority and the certificates of {} nodes and the role admin.\n"
      "Copy ca.crt and a node's own node-SITE.REPLICA.pem to its machine. Keep ca.key private.\n",
      config.credentials_directory.string(), config.list_nodes().size());
}

void issue_certificate(const CredentialsArguments& arguments) {
  const config::ClusterConfig config = config::load_cluster_config(arguments.cluster_file);
  if (arguments.node && !config.has_node(*arguments.node)) {
    throw std::runtime_error(fmt::format("{} has no node {}", arguments.cluster_file.string(),
                                         config::format_node(*arguments.node)));
  }
  const std::filesystem::path& directory = config.credentials_directory;
  const std::filesystem::path file = arguments.node
                                         ? net::issue_node_certificate(directory, *arguments.node)
                                         : net::issue_role_certificate(directory, arguments.role);
  fmt::print("{}\n", file.string());
}

}  // namespace

void add_credentials_command(CLI::App& app) {
  const auto arguments = std::make_shared<CredentialsArguments>();
  CLI::App& command =
      *app.add_subcommand("credentials", "Create the certificate authority and certificates");
  command.require_subcommand(1)->footer("Existing files are never replaced.");

  CLI::App& init = *command.add_subcommand(
      "init", "Create the authority and the certificates of every node and the role admin");
  add_cluster_option(init, arguments->cluster_file);
  init.callback([arguments] { initialize_credentials(*arguments); });

  CLI::App& issue = *command.add_subcommand("issue", "Issue one certificate and print its path");
  add_cluster_option(issue, arguments->cluster_file);
  CLI::App& subject = *issue.add_option_group("Subject")->require_option(1);
  add_node_option(subject, arguments->node, "Issue it for this node");
  subject.add_option("--role", arguments->role, "Issue it for the clients of this role");
  issue.callback([arguments] { issue_certificate(*arguments); });
}

}  // namespace firmdb::cli
