// Backup and restore through an administrator's client. Both functions block, and throw
// std::runtime_error on failure.
#pragma once

#include <filesystem>
#include <set>

#include "base/bytes.h"
#include "base/shard_id.h"
#include "firmdb/client.h"

namespace firmdb::backup {

struct BackupSummary {
  Timestamp timestamp{};
  std::size_t definition_count = 0;
  /// Of the durable tables.
  std::uint64_t row_count = 0;
  std::vector<std::string> warnings;
};

/// Makes the calls of Client::run_recovery_step() in parallel.
std::vector<Result<Bytes>> run_recovery_steps(Client& client,
                                              std::vector<std::pair<ShardId, Bytes>> calls);

/// Writes the catalog, the arming, the hold-offs, the sensors and the rows of all durable tables at
/// one timestamp. It takes no locks. `skipped_shards` must exist, and not be all those of the
/// client's home. After a failure, `path` is unchanged.
BackupSummary write_backup(Client& client, const std::filesystem::path& path,
                           const std::set<ShardId>& skipped_shards,
                           const std::string& cluster_name);

/// Verifies the whole file, then loads it into a cluster that has no definitions and at least the
/// backup's number of sites. It creates the rules after the rows, so the restored rows fire none.
BackupSummary restore_backup(Client& client, const std::filesystem::path& path);

}  // namespace firmdb::backup
