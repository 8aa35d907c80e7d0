// Formats and writes the cluster file.
#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "config/cluster_config.h"
#include "config/tunables.h"
#include "net/descriptor.h"

namespace firmdb::config {
namespace {

std::string quote_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text),
                                 toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_replicas(const ShardConfig& replicas, std::size_t site_index,
                            std::string_view indentation) {
  std::string text = "[\n";
  for (const ReplicaConfig& replica : replicas) {
    const std::string address = quote_string(replica.is_removed ? std::string(kRemovedReplica)
                                                                : format_address(replica.address));
    text += replica.location == site_index || replica.is_removed
                ? fmt::format("{}  {},\n", indentation, address)
                : fmt::format("{}  {{ address = {}, location = {} }},\n", indentation, address,
                              replica.location);
  }
  return fmt::format("{}{}]", text, indentation);
}

std::string format_site(const SiteConfig& site, std::size_t site_index) {
  std::string text = fmt::format("\n[[sites]]\nid = {}\n", site_index);
  if (site.is_control) {
    text += "control = true\n";
  }
  if (site.shards.size() == 1) {
    text += fmt::format("replicas = {}\n", format_replicas(site.shards.front(), site_index, ""));
  } else {
    text += "shards = [\n";
    for (const ShardConfig& replicas : site.shards) {
      text += fmt::format("  {},\n", format_replicas(replicas, site_index, "  "));
    }
    text += "]\n";
  }
  if (!site.neighbors.empty()) {
    text += fmt::format("neighbors = [{}]\n", fmt::join(site.neighbors, ", "));
  }
  if (!site.rtt_ms.empty()) {
    text += fmt::format("rtt_ms = [{}]\n", fmt::join(site.rtt_ms, ", "));
  }
  return text;
}

std::string format_table(std::string_view name, const std::string& keys) {
  return keys.empty() ? "" : fmt::format("\n[{}]\n{}", name, keys);
}

}  // namespace

std::string format_cluster_config(const ClusterConfig& config) {
  std::string text =
      fmt::format("name = {}\ncredentials_directory = {}\ndata_directory = {}\n",
                  quote_string(config.name), quote_string(config.credentials_directory.string()),
                  quote_string(config.data_directory.string()));
  text += format_table("engine", format_engine_options(config.engine));
  text += format_table("replication", format_replica_options(config.replication));
  text += format_table("process", format_process_options(config.process));
  text += format_table("network", config.network ? format_network_config(*config.network) : "");
  for (std::size_t site = 0; site < config.sites.size(); ++site) {
    text += format_site(config.sites[site], site);
  }
  return text;
}

void write_cluster_config(const ClusterConfig& config, const std::filesystem::path& path) {
  net::replace_file(path, format_cluster_config(config), 0644);
}

}  // namespace firmdb::config
