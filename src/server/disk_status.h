// The free space of a node's disk, for its status.
#pragma once

#include "protocol/client_messages.h"
#include "storage/file_log_store.h"

namespace firmdb::server {

/// Adds the metrics of `space`, and a warning if the disk is nearly full.
void describe_disk_space(const storage::DiskSpace& space, protocol::StatusReply& status);

}  // namespace firmdb::server
