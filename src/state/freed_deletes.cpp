#include "state/freed_deletes.h"

namespace firmdb::state {
namespace {

/// No transaction validates an older read.
constexpr std::chrono::nanoseconds kRetention = kMaxTimeout + std::chrono::seconds(5);
constexpr int kCheckedIntervalsPerDelete = 2;

}  // namespace

void FreedDeletes::add_delete(ByteView key, Timestamp timestamp) {
  if (timestamp <= newest_unknown_) {
    return;
  }
  newest_ = std::max(newest_, timestamp);
  drop_old_intervals();
  const program::Key prefix(key.substr(0, kMaxKeyBytes));
  const auto is_in_table = [&](const auto& entry) {
    return program::get_table_id(entry->first) == program::get_table_id(prefix);
  };
  const auto next = intervals_.lower_bound(prefix);
  const bool has_next = next != intervals_.end() && is_in_table(next);
  const bool is_covered = has_next && next->second.first_key <= prefix;
  const bool is_full = intervals_.size() >= kMaxIntervalCount;
  if (!is_covered && is_full && next != intervals_.begin() && is_in_table(std::prev(next))) {
    Interval previous = std::move(std::prev(next)->second);
    previous.newest = std::max(previous.newest, timestamp);
    intervals_.erase(std::prev(next));
    intervals_.emplace(prefix, std::move(previous));
  } else if (is_covered || (is_full && has_next)) {
    next->second = {std::min(next->second.first_key, prefix),
                    std::max(next->second.newest, timestamp)};
  } else {
    intervals_.emplace(prefix, Interval{prefix, timestamp});
  }
}

void FreedDeletes::add_unknown_deletes(Timestamp timestamp) {
  newest_unknown_ = std::max(newest_unknown_, timestamp);
  newest_ = std::max(newest_, timestamp);
}

void FreedDeletes::drop_old_intervals() {
  auto entry = intervals_.lower_bound(cursor_);
  for (int count = 0; count < kCheckedIntervalsPerDelete && entry != intervals_.end(); ++count) {
    const Timestamp timestamp = entry->second.newest;
    if (static_cast<std::uint64_t>(newest_) - static_cast<std::uint64_t>(timestamp) >
        static_cast<std::uint64_t>(kRetention.count())) {
      add_unknown_deletes(timestamp);
      entry = intervals_.erase(entry);
    } else {
      ++entry;
    }
  }
  cursor_ = entry != intervals_.end() ? entry->first : program::Key();
}

bool FreedDeletes::may_have_delete(program::KeyRangeView range, Timestamp after,
                                   std::size_t& cost) const {
  if (newest_unknown_ > after) {
    return true;
  }
  for (auto entry =
           intervals_.lower_bound(program::Key(ByteView(range.begin).substr(0, kMaxKeyBytes)));
       entry != intervals_.end() &&
       (entry->second.first_key < range.begin || range.contains(entry->second.first_key));
       ++entry, ++cost) {
    if (entry->second.newest > after) {
      return true;
    }
  }
  return false;
}

}  // namespace firmdb::state
