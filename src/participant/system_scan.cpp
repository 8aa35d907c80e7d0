#include "participant/system_scan.h"

#include "base/codec.h"

namespace firmdb::participant {
namespace {

// In the units of kMaxStepCost.
constexpr std::size_t kKeyCost = 2;
constexpr std::size_t kFormattingCost = 16;
/// An emitted row is mostly formatted numbers and times.
constexpr std::size_t kEmittedBytesPerCost = 8;

}  // namespace

void SystemScan::add_row(const program::Key& key, absl::FunctionRef<Row()> make_row) {
  pending_cost_ += kKeyCost;
  const bool is_full = row_limit_ != 0 && rows_.size() == row_limit_;
  if (!range_.contains(key) || (is_full && key > rows_.rbegin()->first)) {
    return;
  }
  program::EncodedRow& row = rows_[key];
  collected_bytes_ -= row.size();
  row = encode_bytes(make_row());
  collected_bytes_ += row.size();
  pending_cost_ += kFormattingCost + get_row_cost(row);
  if (row_limit_ != 0 && rows_.size() > row_limit_) {
    const auto last = std::prev(rows_.end());
    collected_bytes_ -= last->second.size();
    rows_.erase(last);
  }
}

bool SystemScan::emit_row(const program::Key& key, absl::FunctionRef<Row(std::uint64_t)> make_row) {
  if (!range_.contains(key)) {
    return false;
  }
  RangeRead& read = *read_;
  const program::EncodedRow row =
      encode_bytes(make_row(read.page_columns == 0 ? UINT64_MAX : read.page_columns));
  pending_cost_ += kFormattingCost + (row.size() / kEmittedBytesPerCost);
  read.count_row(row);
  if (read.failure && !range_.is_point() && (emitted_count_ > 0 || read.page_columns == 0)) {
    read.failure.reset();
    read.is_truncated = true;
    output_->set_next_key(key);
    return false;
  }
  if (read.page_columns != 0) {
    // A page has at least one row, so that the scan advances.
    read.failure.reset();
  }
  output_->add_row({row});
  return ++emitted_count_ != row_limit_;
}

bool SystemScan::run_step(RangeRead& read, program::StoredRowBuffer& rows) {
  read_ = &read;
  output_ = &rows;
  while (generator_ && !read.failure && read.cost < read.max_cost) {
    if (!generator_(*this)) {
      generator_ = nullptr;
    }
    read.cost += 1 + std::exchange(pending_cost_, 0);
    read.check_size(rows_.size(), collected_bytes_);
  }
  if (emitted_count_ > 0) {
    // A paused range is not the end of a page, and its size limits cover all of its steps.
    read.continuation = generator_ ? std::optional(RangeRead::Continuation()) : std::nullopt;
  }
  while (!rows_.empty() && !read.failure && read.cost < read.max_cost) {
    const ByteView row = rows_.begin()->second;
    rows.add_row({row});
    read.count_row(row);
    read.cost += get_row_cost(row);
    rows_.erase(rows_.begin());
  }
  return !generator_ && rows_.empty();
}

}  // namespace firmdb::participant
