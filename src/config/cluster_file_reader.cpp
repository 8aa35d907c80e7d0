// Parses and validates the cluster file.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "config/cluster_config.h"
#include "config/toml_reader.h"
#include "config/tunables.h"
#include "replication/configuration.h"

namespace firmdb::config {
namespace {

constexpr int kMaxPort = 65'535;
constexpr std::size_t kMaxNameLength = 48;

bool is_identifier(std::string_view text, std::string_view allowed_punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) ||
           allowed_punctuation.find(character) != std::string_view::npos;
  });
}

std::string read_name(const TomlValue& value) {
  std::string name = value.get_string();
  if (name.size() > kMaxNameLength || !is_identifier(name, "-_.")) {
    value.throw_error(
        fmt::format("must be 1 to {} letters, digits, '-', '_' or '.'", kMaxNameLength));
  }
  return name;
}

Address read_address(const TomlValue& value) {
  const std::string text = absl::AsciiStrToLower(absl::StripAsciiWhitespace(value.get_string()));
  const std::size_t separator = text.rfind(':');
  int port = 0;
  if (separator == std::string::npos || !absl::SimpleAtoi(text.substr(separator + 1), &port) ||
      port < 1 || port > kMaxPort) {
    value.throw_error(
        fmt::format(R"(must be "host:port" with a port from 1 to {}, not "{}")", kMaxPort, text));
  }
  std::string host = separator == 0 ? std::string(kLoopbackHost) : text.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) {
    host = host.substr(1, host.size() - 2);
  }
  if (!is_identifier(host, has_brackets ? ":." : "-_.") || host == "0.0.0.0" || host == "::") {
    value.throw_error(fmt::format(
        R"(has host "{}"; expected a host name, IPv4 address or [IPv6 address] that peers can reach)",
        host));
  }
  return {host, static_cast<std::uint16_t>(port)};
}

/// Reads the [[sites]] tables.
class SiteReader {
 public:
  explicit SiteReader(std::size_t site_count) : site_count_(site_count) {}

  SiteConfig read_site(TomlTable& table, SiteId site) {
    if (const auto id = table.find_value("id"); id && read_site_id(*id) != site) {
      id->throw_error(fmt::format("must be {}: sites are numbered from 0 in file order", site));
    }
    SiteConfig config;
    if (const auto shards = table.find_value("shards")) {
      if (table.find_value("replicas")) {
        shards->throw_error("cannot be combined with replicas: list the first shard in it too");
      }
      for (const TomlValue& shard : shards->get_array()) {
        config.shards.push_back(read_shard(shard, site));
      }
      if (config.shards.empty() || config.shards.size() > kMaxShardCount) {
        shards->throw_error(
            fmt::format("must have 1 to {} shards, not {}", kMaxShardCount, config.shards.size()));
      }
    } else {
      config.shards.push_back(read_shard(table.get_value("replicas"), site));
    }
    if (const auto control = table.find_value("control"); control && control->get_boolean()) {
      if (std::exchange(has_control_site_, true)) {
        control->throw_error("can be true for only one site");
      }
      config.is_control = true;
    }
    if (const auto neighbors = table.find_value("neighbors")) {
      config.neighbors = read_neighbors(*neighbors, site);
    }
    if (const auto round_trips = table.find_value("rtt_ms")) {
      for (const TomlValue& round_trip : round_trips->get_array()) {
        config.rtt_ms.push_back(round_trip.get_number(0, kMaxRoundTripMs));
      }
      if (config.rtt_ms.size() > site_count_) {
        round_trips->throw_error(fmt::format("has more elements than the {} sites", site_count_));
      }
    }
    return config;
  }

 private:
  [[nodiscard]] SiteId read_site_id(const TomlValue& value) const {
    return value.get_integer<SiteId>(0, static_cast<std::int64_t>(site_count_) - 1);
  }

  Address read_unique_address(const TomlValue& value) {
    Address address = read_address(value);
    if (!used_addresses_.insert(address).second) {
      value.throw_error(fmt::format("repeats the address {}", format_address(address)));
    }
    const bool is_ipv6 = address.host.find(':') != std::string::npos;
    if ((is_ipv6 || address.host.find_first_not_of("0123456789.") == std::string::npos) &&
        std::exchange(uses_ipv6_, is_ipv6) == !is_ipv6) {
      value.throw_error("mixes IPv4 and IPv6 addresses, whose nodes cannot reach each other");
    }
    return address;
  }

  ReplicaConfig read_replica(const TomlValue& value, SiteId home) {
    ReplicaConfig replica{.location = home};
    if (!value.is_table()) {
      replica.is_removed = absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(value.get_string()),
                                                  std::string(kRemovedReplica));
      replica.address = replica.is_removed ? Address() : read_unique_address(value);
      return replica;
    }
    value.read_table([&](TomlTable& table) {
      replica.address = read_unique_address(table.get_value("address"));
      if (const auto location = table.find_value("location")) {
        replica.location = read_site_id(*location);
      }
    });
    return replica;
  }

  ShardConfig read_shard(const TomlValue& value, SiteId home) {
    ShardConfig replicas;
    for (const TomlValue& replica : value.get_array()) {
      replicas.push_back(read_replica(replica, home));
    }
    if (replicas.size() > kMaxReplicaCount ||
        std::ranges::all_of(replicas, &ReplicaConfig::is_removed)) {
      value.throw_error(
          fmt::format("must have at least one address, and at most {} entries", kMaxReplicaCount));
    }
    return replicas;
  }

  [[nodiscard]] std::vector<SiteId> read_neighbors(const TomlValue& value, SiteId home) const {
    std::vector<SiteId> neighbors;
    for (const TomlValue& element : value.get_array()) {
      const SiteId neighbor = read_site_id(element);
      if (neighbor == home || std::ranges::count(neighbors, neighbor) > 0) {
        element.throw_error(fmt::format("is {}: the site itself or a repeated neighbor", neighbor));
      }
      neighbors.push_back(neighbor);
    }
    if (neighbors.size() < std::min<std::size_t>(2, site_count_ - 1)) {
      value.throw_error("must list at least two sites, because a commit needs two witnesses");
    }
    return neighbors;
  }

  std::size_t site_count_;
  std::set<Address> used_addresses_;
  bool has_control_site_ = false;
  /// Set by the first numeric address.
  std::optional<bool> uses_ipv6_;
};

std::vector<SiteConfig> read_sites(const TomlValue& value) {
  const std::vector<TomlValue> tables = value.get_array();
  if (tables.empty() || tables.size() > kMaxSiteCount) {
    value.throw_error(fmt::format("must have 1 to {} sites, not {}", kMaxSiteCount, tables.size()));
  }
  SiteReader reader(tables.size());
  std::vector<SiteConfig> sites;
  for (const TomlValue& site : tables) {
    site.read_table([&](TomlTable& table) {
      sites.push_back(reader.read_site(table, static_cast<SiteId>(sites.size())));
    });
  }
  return sites;
}

LocalLayout read_local_layout(TomlTable& table) {
  LocalLayout layout;
  layout.site_count = table.get_value("sites").get_integer<SiteId>(1, kMaxSiteCount);
  if (const auto replicas = table.find_value("replicas")) {
    layout.replica_count = replicas->get_integer<ReplicaIndex>(1, replication::kMaxVoterCount);
    if (layout.replica_count % 2 == 0) {
      replicas->throw_error(
          fmt::format("must specify 1, 3 or 5 replicas, not {}", layout.replica_count));
    }
  }
  if (const auto placement = table.find_value("placement")) {
    layout.placement = placement->get_enumerator<Placement>({"same_site", "nearest_sites"});
    if (layout.placement == Placement::kNearestSites && layout.site_count < layout.replica_count) {
      placement->throw_error(fmt::format("\"nearest_sites\" requires at least {} sites, not {}",
                                         layout.replica_count, layout.site_count));
    }
  }
  int shard_count = layout.site_count;
  if (const auto shards = table.find_value("shards")) {
    for (const TomlValue& count : shards->get_array()) {
      layout.shard_counts.push_back(count.get_integer<ShardIndex>(1, kMaxShardCount));
      shard_count += layout.shard_counts.back() - 1;
    }
    if (layout.shard_counts.size() > layout.site_count) {
      shards->throw_error(fmt::format("has more elements than the {} sites", layout.site_count));
    }
  }
  const int max_first_port = kMaxPort + 1 - (shard_count * layout.replica_count);
  if (const auto port = table.find_value("first_port")) {
    layout.first_port = port->get_integer<std::uint16_t>(1, max_first_port);
  } else if (layout.first_port > max_first_port) {
    table.get_value("shards").throw_error("needs more ports than one machine has");
  }
  return layout;
}

/// Reads [[sites]] or [local], and [network]. They must be the last keys read from `root`.
void read_layout(TomlTable& root, ClusterConfig& config) {
  const auto sites = root.find_value("sites");
  const auto local = root.find_value("local");
  const auto network = root.find_value("network");
  root.reject_unknown_keys();
  if (sites && local) {
    local->throw_error("cannot be combined with [[sites]]");
  }
  LocalLayout layout;
  if (local) {
    local->read_table([&](TomlTable& table) { layout = read_local_layout(table); });
  } else {
    config.sites = read_sites(root.get_value("sites"));
  }
  if (network) {
    const std::size_t site_count = local ? layout.site_count : config.sites.size();
    network->read_table(
        [&](TomlTable& table) { config.network = read_network_config(table, site_count); });
  }
  if (local) {
    config.sites = make_local_config(layout, config.network).sites;
  }
}

void read_directory(TomlTable& root, std::string_view key, const std::filesystem::path& file,
                    std::filesystem::path& directory) {
  if (const auto value = root.find_value(key)) {
    directory = value->get_string();
    if (directory.empty() || directory.string().starts_with('~')) {
      value->throw_error("must be an absolute path or one relative to this file, without '~'");
    }
  }
  directory = (std::filesystem::absolute(file).parent_path() / directory).lexically_normal();
}

}  // namespace

ClusterConfig parse_cluster_config(std::string_view text, const std::filesystem::path& path) {
  ClusterConfig config;
  read_toml_text(text, path.string(), [&](TomlTable& root) {
    if (const auto name = root.find_value("name")) {
      config.name = read_name(*name);
    }
    read_directory(root, "credentials_directory", path, config.credentials_directory);
    read_directory(root, "data_directory", path, config.data_directory);
    if (const auto engine = root.find_value("engine")) {
      engine->read_table([&](TomlTable& table) { config.engine = read_engine_options(table); });
    }
    if (const auto replication = root.find_value("replication")) {
      replication->read_table(
          [&](TomlTable& table) { config.replication = read_replica_options(table); });
    }
    if (const auto process = root.find_value("process")) {
      process->read_table([&](TomlTable& table) { config.process = read_process_options(table); });
    }
    config.replication.max_clock_error = config.engine.max_clock_error;
    read_layout(root, config);
  });
  return config;
}

ClusterConfig load_cluster_config(const std::filesystem::path& path) {
  return parse_cluster_config(read_config_text(path), path);
}

}  // namespace firmdb::config
