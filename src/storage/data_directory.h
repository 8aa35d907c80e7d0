// Creation, locking and identity of a data directory.
#pragma once

#include "storage/file.h"
#include "storage/file_log_store.h"

namespace firmdb::storage {

/// Returns the locked directory. Throws std::runtime_error if another process has locked it, or if
/// it belongs to another cluster, node, replica count or format version.
File open_data_directory(const FileLogStoreOptions& options);

}  // namespace firmdb::storage
