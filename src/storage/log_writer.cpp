#include "storage/log_writer.h"

namespace firmdb::storage {
namespace {

/// Copying and checksumming a larger write would stall the event loop.
constexpr std::size_t kMaxRingWriteBytes = std::size_t{512} << 10U;

}  // namespace

LogWriter::LogWriter(LogTail tail, SegmentSet& segments, StoreSignals& signals,
                     Duration min_sync_interval, std::unique_ptr<WriteRing> ring,
                     std::optional<LogEndFile> end_file)
    : signals_(signals),
      min_sync_interval_(min_sync_interval),
      end_file_(std::move(end_file)),
      appender_(std::move(tail), segments),
      ring_(std::move(ring)),
      thread_("firmdb-log", signals) {}

replication::WriteSequence LogWriter::append_record(const LogRecord& record) {
  encode_to(pending_records_, record);
  return ++last_sequence_;
}

void LogWriter::flush_records() {
  flushed_sequence_ = last_sequence_;
  if (state_ == State::kIdle) {
    advance_writes();
  }
}

void LogWriter::advance_writes() {
  if (state_ == State::kInRing) {
    collect_ring_result();
  }
  if (state_ == State::kDurable) {
    finish_write();
  }
  if (state_ == State::kIdle && flushed_sequence_ > written_sequence_ && !signals_.has_failed()) {
    start_write();
  }
}

void LogWriter::start_write() {
  std::swap(written_records_, pending_records_);
  written_sequence_ = last_sequence_;
  const ByteView payload = written_records_.get_view();
  const bool has_delay_or_fault = min_sync_interval_ != Duration() ||
                                  min_write_duration_.load() != Duration() || injected_error_ != 0;
  if (ring_ && !end_file_ && !has_delay_or_fault && payload.size() <= kMaxRingWriteBytes &&
      !appender_.needs_new_segment(payload)) {
    write_start_ = Clock::now();
    const LogAppender::Write write = appender_.prepare_write(payload, false);
    if (ring_->start_write(write.file, write.offset, get_view(write.blocks))) {
      state_ = State::kInRing;
      return;
    }
  }
  start_thread_write();
}

void LogWriter::collect_ring_result() {
  const std::optional<int> result = ring_->take_result();
  if (!result) {
    return;
  }
  if (std::cmp_equal(*result, appender_.get_prepared_bytes())) {
    ++ring_sync_count_;
    state_ = State::kDurable;
  } else if (*result >= 0 || *result == -EINTR || *result == -EAGAIN || *result == -ECANCELED) {
    start_thread_write();  // The write was partial, or the ring lacked a resource.
  } else {
    state_ = State::kIdle;
    signals_.report_failure(appender_.describe_write_error(-*result));
  }
}

void LogWriter::start_thread_write() {
  state_ = State::kInThread;
  thread_.post_task([this] {
    if (write_with_delays()) {
      state_ = State::kDurable;
      signals_.wake_event_loop();
    }
  });
}

bool LogWriter::write_with_delays() {
  if (!thread_.sleep_until(write_start_ + min_sync_interval_)) {
    return false;
  }
  write_start_ = Clock::now();
  // An emulated delay precedes the write, so that a power loss during it loses the data.
  const Clock::time_point earliest_end = write_start_ + min_write_duration_.load();
  if (!thread_.sleep_until(earliest_end - last_device_time_)) {
    return false;
  }
  if (const int error_number = injected_error_; error_number != 0) {
    throw std::system_error(error_number, std::generic_category(), "injected log write error");
  }
  const Clock::time_point device_start = Clock::now();
  const LogAppender::Write write = appender_.prepare_write(written_records_.get_view(), true);
  write.file.write_durably_at(write.offset, write.blocks);
  if (end_file_) {
    end_file_->write_end(appender_.get_tail());
  }
  last_device_time_ = Clock::now() - device_start;
  return thread_.sleep_until(earliest_end);
}

void LogWriter::finish_write() {
  appender_.finish_write(written_records_.get_view());
  const std::uint64_t elapsed_us =
      std::chrono::duration_cast<Duration>(Clock::now() - write_start_).count();
  ++sync_count_;
  written_bytes_ += written_records_.size();
  total_sync_us_ += elapsed_us;
  max_sync_us_ = std::max(max_sync_us_, elapsed_us);
  if (written_records_.size() > kMaxRingWriteBytes) {
    written_records_ = ByteWriter();  // Frees the memory that a stall required.
  }
  written_records_.clear();
  durable_sequence_ = written_sequence_;
  state_ = State::kIdle;
}

std::vector<std::pair<std::string_view, std::uint64_t>> LogWriter::get_counters() const {
  return {{"log_syncs", sync_count_},
          {"log_ring_syncs", ring_sync_count_},
          {"log_bytes", written_bytes_},
          {"log_sync_total_us", total_sync_us_},
          {"log_sync_max_us", max_sync_us_}};
}

}  // namespace firmdb::storage
