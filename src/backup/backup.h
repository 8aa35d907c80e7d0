// Backup and restore through an administrator's client. Both functions block, and throw
// std::runtime_error on failure.
#pragma once

#include <filesystem>
#include <set>

#include "base/shard_id.h"
#include "firmdb/client.h"

namespace firmdb::backup {

struct BackupSummary {
  Timestamp timestamp{};
  std::size_t definition_count = 0;
  /// Without the hold-offs.
  std::uint64_t row_count = 0;
  std::vector<std::string> warnings;
};

/// Writes the catalog, the arming, the hold-offs and the rows of all durable tables at one
/// timestamp. It takes no locks. `skipped_shards` must exist, and not be all those of the client's
/// home. After a failure, `path` is unchanged.
BackupSummary write_backup(Client& client, const std::filesystem::path& path,
                           const std::set<ShardId>& skipped_shards);

/// Verifies the whole file, then loads it into a cluster that has no definitions and at least the
/// backup's number of sites. It creates the rules after the rows, so the restored rows fire none.
BackupSummary restore_backup(Client& client, const std::filesystem::path& path);

}  // namespace firmdb::backup
