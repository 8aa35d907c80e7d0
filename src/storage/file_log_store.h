// A LogStore in a data directory (docs/formats/log.md, docs/formats/checkpoint.md).
//
// The store owns two threads: one for the log writes that io_uring does not make, and one for
// checkpoints, reads and preallocation.
// Unsynced log writes are held in process memory and never in the page cache, so SIGKILL loses
// what a power loss would, except that it does not tear the write in progress.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <variant>

#include "replication/log_store.h"

namespace firmdb::storage {

struct FileLogStoreOptions {
  /// Created if it is missing, and locked while the store is open.
  std::string directory;
  /// These two and `shard_count` are recorded in a new directory and must match an existing one.
  std::string cluster_name;
  NodeId node;
  /// That of the cluster file. With 1, a corrupt directory is an error, because no peer has another
  /// copy. Otherwise the corrupt part is discarded and get_recovery_warning() describes it.
  ReplicaIndex replica_count = 1;
  /// Of the node's site. It decides which rows the shard owns.
  ShardIndex shard_count = 1;
  /// A directory whose accepted version is not among these is refused.
  VersionRange versions = get_build_versions();
  /// Called on the store's threads when an operation completes. It must make the event loop poll
  /// the replica, and stay callable until the store is destroyed.
  std::function<void()> wake_event_loop;
  /// If set, log writes use io_uring where the kernel permits it. The store calls this once while
  /// it opens. Whenever `descriptor` is readable, the event loop must call `on_readable` and then
  /// poll the replica.
  std::function<void(int descriptor, std::function<void()> on_readable)> watch_descriptor;
  /// Opening a directory without a log first writes this many bytes of spare segments.
  std::size_t initial_spare_bytes = 0;
  /// Size of a preallocated log segment: a multiple of 4096.
  std::size_t segment_bytes = std::size_t{4} << 20U;
  /// Least time between the starts of two log syncs. It lowers the sync rate but did not lower the
  /// commit latency, so set it only for a disk with an IOPS quota: journal/log-storage.md.
  Duration min_sync_interval{};
  /// How long opening waits for a log write that a killed process has left in progress.
  Duration earlier_write_timeout = std::chrono::seconds(30);
  /// If set, it is called for an earlier format version before any file changes. It returns the
  /// incarnation that the data has, or 0, and throws std::runtime_error to refuse it.
  std::function<replication::SiteIncarnation(const replication::StoredData&)> verify_old_data;
};

/// Of the file system that has the directory.
struct DiskSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t available_bytes = 0;
  /// The size of the latest checkpoint.
  std::uint64_t checkpoint_bytes = 0;
};

/// The destructor waits for the I/O in progress and drops queued writes.
class FileLogStore : public replication::LogStore {
 public:
  /// The corruption that was found and discarded at startup, or an empty string.
  [[nodiscard]] virtual std::string get_recovery_warning() const = 0;
  /// Measured in the background several times a second, and all 0 before that.
  [[nodiscard]] virtual DiskSpace get_disk_space() const = 0;
  /// Totals of syncs, bytes and sync time, by name.
  [[nodiscard]] virtual std::vector<std::pair<std::string_view, std::uint64_t>> get_counters()
      const = 0;

  /// Fault injection: each log write takes at least `duration`. The added delay precedes the
  /// write, so SIGKILL during it loses the data. Thread-safe.
  virtual void set_min_write_duration(Duration duration) = 0;
  /// Fault injection: the next log write fails with the errno value `error_number`. Thread-safe.
  virtual void inject_write_error(int error_number) = 0;
};

/// Returns the store, or a message that names the directory and the cause. Blocks while it verifies
/// the log and the checkpoint.
std::variant<std::unique_ptr<FileLogStore>, std::string> open_file_log_store(
    const FileLogStoreOptions& options);

/// Passes the shard, the data and the last position of a stopped replica's `directory` to `visit`.
/// Changes no file. Returns the corruption at which the log ends, or an empty string. Throws
/// std::runtime_error.
std::string read_data_directory(const std::filesystem::path& directory,
                                const std::function<void(ShardId, const replication::StoredData&,
                                                         replication::LogPosition)>& visit);

}  // namespace firmdb::storage
