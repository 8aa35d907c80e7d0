// tests/next_version replaces this file, so it must define nothing else.
#include "shard/replicated_shard.h"

namespace firmdb::shard {

std::unique_ptr<Shard> create_shard(ShardOptions options, Network& network,
                                    replication::LogStore& log_store,
                                    BackgroundExecutor& background) {
  return std::make_unique<ReplicatedShard>(std::move(options), network, log_store, background);
}

}  // namespace firmdb::shard
