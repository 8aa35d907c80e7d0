// The parts of the shards' ledgers that prove which commits a backup's rows include, for
// `firmdb site recover`. Functions block, and throw std::runtime_error.
#pragma once

#include <functional>
#include <set>

#include "backup/backup_file.h"
#include "base/cluster_version.h"

namespace firmdb::backup {

inline constexpr std::string_view kLedgerTable = "firmdb ledgers";

/// kPage is an encoded state::LedgerPage of what the shard kOwner has of kPeer.
struct LedgerColumn {
  enum : std::uint8_t { kOwner, kPeer, kPage, kCount };
};

/// As run_recovery_steps().
using StepRunner =
    std::function<std::vector<Result<Bytes>>(std::vector<std::pair<ShardId, Bytes>> calls)>;

/// Returns the lowest active version of `shards`.
ClusterVersion fetch_cluster_version(const StepRunner& run_steps,
                                     const std::vector<ShardId>& shards);

/// Call it after the rows of `saved_shards` are read. Passes to `save` what those have of
/// `skipped_shards`, and of each home that leaves a transaction undecided. Any other home knows the
/// outcome of every commit in the rows.
void copy_ledgers(const StepRunner& run_steps, const std::set<ShardId>& saved_shards,
                  const std::set<ShardId>& skipped_shards,
                  const std::function<void(const RowBatch&)>& save);

}  // namespace firmdb::backup
