#include "storage/checkpoint_store.h"

#include <array>

namespace firmdb::storage {
namespace {

constexpr std::array<std::string_view, 2> kFileNames{"a.checkpoint", "b.checkpoint"};
constexpr std::size_t kMaxQueuedChunkCount = 8;

}  // namespace

CheckpointScan scan_checkpoints(const std::filesystem::path& directory) {
  CheckpointScan scan;
  CheckpointFile newest;
  for (const std::string_view name : kFileNames) {
    const std::filesystem::path path = directory / name;
    if (!std::filesystem::exists(path)) {
      continue;
    }
    const AlignedBuffer block = File::open_direct(path).read_at(0, kBlockBytes);
    const auto header = parse_checkpoint_header(get_view(block));
    if (header && header->info.position > newest.header.info.position) {
      newest = {path, *header};
    } else if (!header && !is_header_blank(get_view(block))) {
      scan.unusable_files.push_back(path);
    }
  }
  if (!newest.path.empty()) {
    if (std::optional<CheckpointFile> verified = verify_checkpoint(newest.path)) {
      File::open_direct(newest.path).sync_contents();
      scan.latest = std::move(*verified);
    } else {
      scan.unusable_files = {directory / kFileNames[0], directory / kFileNames[1]};
      scan.corruption = newest.path.string() + " has a corrupt chunk";
    }
  }
  if (scan.corruption.empty() && !scan.unusable_files.empty()) {
    scan.corruption = scan.unusable_files.front().string() + " has an invalid header";
  }
  return scan;
}

CheckpointStore::CheckpointStore(std::filesystem::path directory, CheckpointFile latest,
                                 WorkerThread& background)
    : directory_(std::move(directory)),
      background_(background),
      current_(std::make_shared<CheckpointFile>(std::move(latest))) {}

void CheckpointStore::begin_checkpoint(const replication::CheckpointInfo& info) {
  const std::string_view name = kFileNames[current_->path.filename() == kFileNames[0] ? 1 : 0];
  background_.post_task([this, name, info] { writer_.emplace(directory_ / name, info); });
}

void CheckpointStore::write_chunk(ByteView chunk) {
  ++queued_chunk_count_;
  background_.post_task([this, copy = Bytes(chunk)] {
    writer_->write_chunk(copy);
    if (queued_chunk_count_-- == kMaxQueuedChunkCount) {
      background_.get_signals().wake_event_loop();
    }
  });
}

void CheckpointStore::finish_checkpoint() {
  background_.post_task([this] {
    finished_ = writer_->finish_file();
    writer_.reset();
    has_finished_ = true;
    background_.get_signals().wake_event_loop();
  });
}

bool CheckpointStore::can_write_chunk() const { return queued_chunk_count_ < kMaxQueuedChunkCount; }

void CheckpointStore::collect_finished() {
  if (has_finished_) {
    current_ = std::make_shared<CheckpointFile>(std::move(finished_));
    has_finished_ = false;
  }
}

}  // namespace firmdb::storage
