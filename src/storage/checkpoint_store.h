// A directory's two checkpoint files, which are overwritten alternately on a background thread.
// The event loop's thread calls the methods.
#pragma once

#include "storage/checkpoint_file.h"

namespace firmdb::storage {

struct CheckpointScan {
  /// Has index 0 if there is no valid checkpoint.
  CheckpointFile latest;
  std::string corruption;
  std::vector<std::filesystem::path> unusable_files;
};

/// Finds and verifies the latest checkpoint. Changes no file, and throws on an I/O error.
CheckpointScan scan_checkpoints(const std::filesystem::path& directory);

class CheckpointStore {
 public:
  /// `background` must stop before this object is destroyed.
  CheckpointStore(std::filesystem::path directory, CheckpointFile latest, WorkerThread& background);

  void begin_checkpoint(const replication::CheckpointInfo& info);
  void write_chunk(ByteView chunk);
  void finish_checkpoint();
  [[nodiscard]] bool can_write_chunk() const;

  /// Makes a checkpoint that has become durable the current one.
  void collect_finished();
  [[nodiscard]] const std::shared_ptr<const CheckpointFile>& get_current() const {
    return current_;
  }

 private:
  std::filesystem::path directory_;
  WorkerThread& background_;
  std::shared_ptr<const CheckpointFile> current_;
  std::atomic<std::size_t> queued_chunk_count_ = 0;
  /// Owned by the background thread.
  std::optional<CheckpointWriter> writer_;
  /// Owned by the background thread while has_finished_ is false.
  CheckpointFile finished_;
  std::atomic<bool> has_finished_ = false;
};

}  // namespace firmdb::storage
