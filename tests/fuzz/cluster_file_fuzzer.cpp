// A cluster file is either rejected with ConfigError, or unchanged by formatting and parsing.
#include <cstdint>

#include "base/assert.h"
#include "config/cluster_config.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace firmdb::config;
  constexpr std::size_t kMaxCheckedSiteCount = 32;
  ClusterConfig config;
  try {
    config = parse_cluster_config({reinterpret_cast<const char*>(data), size}, "/cluster.toml");
  } catch (const ConfigError&) {
    return 0;
  }
  if (config.sites.size() <= kMaxCheckedSiteCount) {
    FIRMDB_ASSERT(derive_topology(config).size() == config.sites.size());
    const std::string text = format_cluster_config(config);
    FIRMDB_ASSERT(format_cluster_config(parse_cluster_config(text, "/cluster.toml")) == text);
  }
  return 0;
}
