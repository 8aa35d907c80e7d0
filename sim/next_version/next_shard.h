// A shard of the version after this release's, for tests of upgrades. Once that version is active,
// its messages to other nodes have a new field and its log a new record. This release can read
// neither.
#pragma once

#include "shard/shard.h"

namespace firmdb::sim {

inline constexpr VersionRange kNextVersions{kClusterVersion8, kClusterVersion8 + 1};

/// As ShardOptions::extension.apply_record, it makes a replica diverge.
void skip_next_record(state::ShardState& state, ByteReader& reader);

/// As shard::create_shard().
std::unique_ptr<shard::Shard> create_next_shard(shard::ShardOptions options, Network& network,
                                                replication::LogStore& log_store,
                                                BackgroundExecutor& background);

}  // namespace firmdb::sim
