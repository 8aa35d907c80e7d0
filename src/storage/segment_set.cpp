#include "storage/segment_set.h"

#include <fmt/format.h>

namespace firmdb::storage {
namespace {

/// Preallocation writes this much at a time, so a log sync never queues behind a large write.
constexpr std::size_t kFillStepBytes = std::size_t{128} << 10U;

/// Changes only the first sector, so a torn write leaves either the intact segment or a spare.
void blank_header(const File& file) {
  AlignedBuffer block = file.read_at(0, kBlockBytes);
  block.resize(kBlockBytes, 0);
  std::fill_n(block.begin(), kFrameHeaderBytes, 0);
  file.write_durably_at(0, block);
}

}  // namespace

SegmentSet::SegmentSet(std::filesystem::path directory, std::size_t segment_bytes,
                       WorkerThread& background)
    : directory_(std::move(directory)), segment_bytes_(segment_bytes), background_(background) {}

void SegmentSet::add_segment(const std::filesystem::path& path) {
  const std::lock_guard lock(mutex_);
  segments_.push_back({path});
}

std::vector<std::filesystem::path> SegmentSet::forget_segments() {
  const std::lock_guard lock(mutex_);
  std::vector<std::filesystem::path> paths;
  std::ranges::transform(segments_, std::back_inserter(paths), &Segment::path);
  segments_.clear();
  return paths;
}

void SegmentSet::index_records(const std::vector<LogRecord>& records) {
  const std::lock_guard lock(mutex_);
  Segment& last = segments_.back();
  for (const LogRecord& record : records) {
    if (const EntryRecord* entry = find_entry(record)) {
      last.min_index = std::min(last.min_index, entry->position.index);
      last.max_index = std::max(last.max_index, entry->position.index);
    } else if (std::holds_alternative<ClearRecord>(record)) {
      for (Segment& segment : segments_) {
        segment = {segment.path};
      }
    }
  }
}

std::optional<std::filesystem::path> SegmentSet::find_segment(LogIndex index) const {
  const std::lock_guard lock(mutex_);
  // Writing an entry removes all later ones, so no earlier segment has the current version.
  const auto found =
      std::find_if(segments_.rbegin(), segments_.rend(),
                   [&](const Segment& segment) { return segment.min_index <= index; });
  return found == segments_.rend() ? std::nullopt : std::optional(found->path);
}

std::vector<std::filesystem::path> SegmentSet::list_segments() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::filesystem::path> paths = spares_;
  std::ranges::transform(segments_, std::back_inserter(paths), &Segment::path);
  return paths;
}

void SegmentSet::recycle_segments(LogIndex last_index) {
  background_.post_task([this, last_index] { recycle_first_segment(last_index); });
}

void SegmentSet::recycle_first_segment(LogIndex last_index) {
  std::unique_lock lock(mutex_);
  if (segments_.size() < 2 || segments_.front().max_index > last_index) {
    return;
  }
  const std::filesystem::path path = std::move(segments_.front().path);
  segments_.pop_front();
  lock.unlock();
  blank_header(File::open_direct(path));
  add_spare(path);
  recycle_segments(last_index);
}

void SegmentSet::add_spare(const std::filesystem::path& path) {
  const std::lock_guard lock(mutex_);
  spares_.push_back(path);
}

bool SegmentSet::has_spare() const {
  const std::lock_guard lock(mutex_);
  return !spares_.empty();
}

void SegmentSet::request_spare(std::size_t byte_count) {
  requested_bytes_ = byte_count;
  if (preallocated_bytes_ < byte_count && !has_spare() && !is_preallocating_.exchange(true)) {
    background_.post_task([this] { extend_next_spare(); });
  }
}

void SegmentSet::create_initial_spares(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  while (segments_.empty() && spares_.size() * segment_bytes_ < byte_count) {
    spares_.push_back(create_file());
    const File file = File::open_direct(spares_.back());
    file.write_at(0, AlignedBuffer(segment_bytes_, 0));
    file.sync_contents();
  }
}

void SegmentSet::extend_next_spare() {
  const std::size_t offset = preallocated_bytes_;
  if (offset == 0) {
    next_spare_ = create_file();
  }
  const File file = File::open_direct(next_spare_);
  const std::size_t end = std::min(offset + kFillStepBytes, segment_bytes_);
  file.write_at(offset, AlignedBuffer(end - offset, 0));
  if (end == segment_bytes_) {
    file.sync_contents();
    add_spare(next_spare_);
  }
  preallocated_bytes_ = end % segment_bytes_;
  is_preallocating_ = false;
  request_spare(requested_bytes_);
}

std::filesystem::path SegmentSet::take_unused_file() {
  std::unique_lock lock(mutex_);
  if (spares_.empty()) {
    lock.unlock();
    return create_file();
  }
  std::filesystem::path path = std::move(spares_.back());
  spares_.pop_back();
  return path;
}

std::filesystem::path SegmentSet::create_file() const {
  std::filesystem::path path =
      directory_ / fmt::format("{:016x}{}", generate_salt(), kSegmentExtension);
  File::open_direct(path);
  File::open_directory(directory_).sync_contents();
  return path;
}

}  // namespace firmdb::storage
