// Backup and restore through an administrator's client whose home is site 0. Both functions block,
// and throw std::runtime_error on failure.
#pragma once

#include <filesystem>

#include "firmdb/client.h"

namespace firmdb::backup {

struct BackupSummary {
  Timestamp timestamp{};
  std::size_t definition_count = 0;
  std::uint64_t row_count = 0;
};

/// Writes the catalog and the rows of all durable tables at one timestamp. It takes no locks. After
/// a failure, `path` is unchanged.
BackupSummary write_backup(Client& client, const std::filesystem::path& path);

/// Verifies the whole file, then loads it into a cluster that has no definitions and at least the
/// backup's number of sites. It creates the rules last, so the restored rows fire none.
BackupSummary restore_backup(Client& client, const std::filesystem::path& path);

}  // namespace firmdb::backup
