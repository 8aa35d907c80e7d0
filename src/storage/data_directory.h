// Creation, locking and identity of a data directory.
#pragma once

#include "storage/file.h"
#include "storage/file_log_store.h"

namespace firmdb::storage {

/// Returns the locked directory. Throws std::runtime_error if another process has locked it, or if
/// it belongs to another cluster, node or replica count, or has an unknown format version.
File open_data_directory(const FileLogStoreOptions& options);

/// Makes builds with an earlier format version refuse the open directory. The caller must sync the
/// directory before it writes a log entry or a checkpoint.
void upgrade_format_version(const FileLogStoreOptions& options);

}  // namespace firmdb::storage
