#include "server/disk_status.h"

#include <fmt/format.h>

namespace firmdb::server {

void describe_disk_space(const storage::DiskSpace& space, protocol::StatusReply& status) {
  constexpr std::uint64_t kMaxReserveBytes = std::uint64_t{2} << 30U;
  if (space.capacity_bytes == 0) {
    return;
  }
  status.metrics.push_back(
      {"firmdb_disk_available_bytes", {}, static_cast<double>(space.available_bytes)});
  status.metrics.push_back(
      {"firmdb_disk_capacity_bytes", {}, static_cast<double>(space.capacity_bytes)});
  // The next checkpoint and the log before it grow with the state.
  const std::uint64_t reserve_bytes =
      std::min(space.capacity_bytes / 10, kMaxReserveBytes) + (2 * space.checkpoint_bytes);
  if (space.available_bytes < reserve_bytes) {
    status.warnings.push_back(fmt::format(
        "its disk is nearly full: {} MiB are free, and it should have {}; the node stops when a "
        "write fails",
        space.available_bytes >> 20U, reserve_bytes >> 20U));
  }
}

}  // namespace firmdb::server
