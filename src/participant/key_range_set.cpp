#include "participant/key_range_set.h"

namespace firmdb::participant {

bool KeyRangeSet::add_range(const program::KeyRange& range) {
  program::Key begin = range.begin;
  program::Key end = range.is_point() ? range.begin + '\0' : range.end;
  auto next = begins_.upper_bound(begin);
  if (end <= begin || (next != begins_.end() && next->second <= begin && next->first >= end)) {
    return false;
  }
  for (; next != begins_.end() && next->second < end; next = begins_.erase(next)) {
    begin = std::min(begin, next->second);
    end = std::max(end, next->first);
  }
  begins_.emplace_hint(next, std::move(end), std::move(begin));
  return true;
}

bool KeyRangeSet::has_any_key(ByteView begin, ByteView end) const {
  const auto next = begins_.upper_bound(begin);
  return next != begins_.end() && (end.empty() ? next->second <= begin : next->second < end);
}

ByteView KeyRangeSet::find_range_end(ByteView key) const {
  const auto next = begins_.upper_bound(key);
  return next != begins_.end() && next->second <= key ? ByteView(next->first) : ByteView();
}

std::vector<program::KeyRange> KeyRangeSet::list_gaps(program::KeyRange range) const {
  std::vector<program::KeyRange> gaps;
  for (auto next = begins_.upper_bound(range.begin);
       next != begins_.end() && next->second < range.end; ++next) {
    if (range.begin < next->second) {
      gaps.push_back({range.begin, next->second});
    }
    range.begin = next->first;
  }
  if (range.begin < range.end) {
    gaps.push_back(std::move(range));
  }
  return gaps;
}

}  // namespace firmdb::participant
