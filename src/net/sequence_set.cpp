#include "net/sequence_set.h"

namespace firmdb::net {
namespace {

constexpr std::size_t kMaxRangeCount = 1024;
/// Keeps each field of an AckRange within 3 bytes.
constexpr std::uint64_t kMaxDistance = std::uint64_t{1} << 20U;
constexpr std::size_t kMaxEncodedRangeBytes = 6;

}  // namespace

bool SequenceSet::insert_sequence(std::uint64_t sequence) {
  if (sequence == first_missing_) [[likely]] {
    advance_to(sequence + 1);
    return true;
  }
  if (sequence < first_missing_ || sequence - first_missing_ > kMaxDistance) {
    return false;
  }
  const auto range = std::ranges::lower_bound(ranges_, sequence, {}, &Range::end);
  if (range == ranges_.end() || sequence + 1 < range->begin) {
    if (ranges_.size() == kMaxRangeCount) {
      return false;
    }
    ranges_.insert(range, {sequence, sequence + 1});
  } else if (sequence < range->begin) {
    range->begin = sequence;
  } else if (sequence < range->end) {
    return false;
  } else if (const auto next = range + 1; next != ranges_.end() && next->begin == sequence + 1) {
    range->end = next->end;
    ranges_.erase(next);
  } else {
    ++range->end;
  }
  return true;
}

void SequenceSet::advance_to(std::uint64_t sequence) {
  first_missing_ = std::max(first_missing_, sequence);
  auto range = ranges_.begin();
  for (; range != ranges_.end() && range->begin <= first_missing_; ++range) {
    first_missing_ = std::max(first_missing_, range->end);
  }
  ranges_.erase(ranges_.begin(), range);
}

void SequenceSet::fill_ack(Ack& ack, std::size_t max_range_bytes) const {
  ack.first_missing = first_missing_;
  std::uint64_t previous_end = first_missing_;
  for (const Range& range : ranges_) {
    if (ack.ranges.size() == max_range_bytes / kMaxEncodedRangeBytes) {
      ack.is_truncated = true;
      return;
    }
    ack.ranges.push_back({static_cast<std::uint32_t>(range.begin - previous_end),
                          static_cast<std::uint32_t>(range.end - range.begin)});
    previous_end = range.end;
  }
}

}  // namespace firmdb::net
