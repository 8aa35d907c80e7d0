// Makes the linker omit src/base/cluster_version.cpp and src/shard/create_shard.cpp.
#include <cstdlib>

#include "sim/next_version/next_shard.h"

namespace firmdb {

VersionRange get_build_versions() { return sim::kNextVersions; }

std::unique_ptr<shard::Shard> shard::create_shard(ShardOptions options, Network& network,
                                                  replication::LogStore& log_store,
                                                  BackgroundExecutor& background) {
  if (std::getenv("FIRMDB_NEXT_DIVERGES") != nullptr) {
    options.extension.apply_record = sim::skip_next_record;
  }
  return sim::create_next_shard(std::move(options), network, log_store, background);
}

}  // namespace firmdb
