// Stores a directory's replication::FileState in a file that names its own birth time. No copy of
// the file has that birth time, so the file also tells the original directory from a copy.
#pragma once

#include <filesystem>

#include "replication/state_machine.h"

namespace firmdb::storage {

/// Returns the state of `directory` at a start, and stores it in a new file, which outdates the
/// copies so far. `is_empty`: it has no log or checkpoint. `is_damaged`: it has discarded data.
replication::FileState renew_status_file(const std::filesystem::path& directory, bool is_empty,
                                         bool is_damaged);
void write_status_file(const std::filesystem::path& directory, const replication::FileState& state);

}  // namespace firmdb::storage
