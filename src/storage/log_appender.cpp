#include "storage/log_appender.h"

#include <fmt/format.h>

#include "base/assert.h"

namespace firmdb::storage {

LogAppender::LogAppender(LogTail tail, SegmentSet& segments)
    : segments_(segments), tail_(std::move(tail)) {
  if (tail_.path.empty()) {
    segments_.request_spare(segments_.get_segment_bytes());
  } else {
    open_tail_file();
  }
}

bool LogAppender::needs_new_segment(ByteView payload) const {
  return !file_ ||
         tail_.end.offset + kFrameHeaderBytes + payload.size() > segments_.get_segment_bytes() ||
         (!is_preallocated_ && segments_.has_spare());
}

LogAppender::Write LogAppender::prepare_write(ByteView payload, bool may_start_segment) {
  if (blocks_.empty()) {
    if (may_start_segment && needs_new_segment(payload)) {
      start_segment();
    } else {
      append_bytes(blocks_, tail_.partial_block);
    }
    offset_ = tail_.end.offset / kBlockBytes * kBlockBytes;
    append_frame(blocks_, tail_.end.salt, payload);
    tail_.end.offset = offset_ + blocks_.size();
    tail_.partial_block = get_view(blocks_).substr(blocks_.size() / kBlockBytes * kBlockBytes);
    pad_to_block(blocks_);
  }
  return {*file_, offset_, blocks_};
}

void LogAppender::finish_write(ByteView payload) {
  if (blocks_.size() > segments_.get_segment_bytes()) {
    blocks_ = AlignedBuffer();  // Frees the memory that a stall required.
  }
  blocks_.clear();
  // The previous segment may be recycled only now that this header has made the term durable.
  if (std::exchange(is_segment_new_, false)) {
    segments_.add_segment(tail_.path);
  }
  decoded_records_.clear();
  const bool is_valid = decode_records(payload, decoded_records_);
  FIRMDB_ASSERT(is_valid);
  segments_.index_records(decoded_records_);
  for (const LogRecord& record : decoded_records_) {
    if (const auto* term_record = std::get_if<TermRecord>(&record)) {
      tail_.term = term_record->term;
    }
  }
  // The next segment is preallocated slightly faster than this one fills, and not in one burst.
  segments_.request_spare(is_preallocated_ ? tail_.end.offset * 3 / 2
                                           : segments_.get_segment_bytes());
}

std::string LogAppender::describe_write_error(int error_number) const {
  return fmt::format("cannot write {}: {}", tail_.path.string(),
                     std::generic_category().message(error_number));
}

void LogAppender::start_segment() {
  const SegmentHeader header{.sequence = ++tail_.sequence,
                             .salt = generate_salt(),
                             .previous = tail_.end,
                             .term = tail_.term};
  append_header(blocks_, header);
  tail_.end = {header.salt, 0};
  tail_.path = segments_.take_unused_file();
  open_tail_file();
  is_segment_new_ = true;
}

void LogAppender::open_tail_file() {
  file_.emplace(File::open_direct(tail_.path));
  // A write in io_uring outlives a killed process and its lock on the directory, but keeps this
  // one.
  if (!file_->try_lock()) {
    throw std::runtime_error(tail_.path.string() + " is locked by another process");
  }
  is_preallocated_ = file_->get_size() >= segments_.get_segment_bytes();
}

}  // namespace firmdb::storage
