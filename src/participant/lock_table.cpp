#include "participant/lock_table.h"

namespace firmdb::participant {
namespace {

constexpr std::size_t kMaxIndexedLocks = 32;

bool have_common_column(program::ColumnMask left, program::ColumnMask right) {
  return left == program::kAllColumns || right == program::kAllColumns || (left & right) != 0;
}

}  // namespace

std::size_t LockTable::find_conflicts(const TransactionId& requester, ByteView begin, ByteView end,
                                      LockMode mode, Blockers& conflicts,
                                      program::ColumnMask columns) const {
  const std::uint64_t search = ++search_count_;
  const auto list_holder = [&](const Holder& holder) {
    if (holder.header.transaction != requester &&
        std::exchange(holder.listed_in_search, search) != search) {
      conflicts.push_back(&holder.header);
    }
  };
  std::size_t examined_count = large_holders_.size();
  for (auto entry = point_grants_.lower_bound(begin);
       entry != point_grants_.end() && (end.empty() ? entry->first == begin : entry->first < end);
       ++entry, ++examined_count) {
    if (const Grant& grant = entry->second;
        (mode == LockMode::kExclusive || grant.mode == LockMode::kExclusive) &&
        have_common_column(columns, grant.columns)) {
      list_holder(*entry->second.holder);
    }
  }
  const auto has_conflict = [&](const auto& columns_and_keys) {
    const auto& [locked_columns, keys] = columns_and_keys;
    return have_common_column(columns, locked_columns) && keys.has_any_key(begin, end);
  };
  for (const auto& [id, holder] : large_holders_) {
    if ((mode == LockMode::kExclusive || holder->exclusive_keys.has_any_key(begin, end)) &&
        std::ranges::any_of(holder->locked_keys, has_conflict)) {
      list_holder(*holder);
    }
  }
  return examined_count;
}

bool LockTable::add_lock(const AttemptHeader& header, const program::KeyRange& range, LockMode mode,
                         Timestamp clock, program::ColumnMask columns) {
  const auto [entry, is_first] = holders_.try_emplace(header.id, Holder{header, clock});
  Holder& holder = entry->second;
  const auto is_same = [&](const Lock& lock) {
    return lock.mode == mode && lock.columns == columns && lock.range == range;
  };
  if (std::ranges::any_of(std::span(holder.locks).first(holder.indexed_count), is_same)) {
    return false;
  }
  if (range.is_point() && holder.locks.size() == holder.indexed_count &&
      holder.indexed_count < kMaxIndexedLocks) {
    point_grants_.emplace(range.begin, Grant{&holder, mode, columns});
    ++holder.indexed_count;
    holder.locks.push_back({range, mode, columns});
    return is_first;
  }
  const bool adds_exclusive_keys =
      mode == LockMode::kExclusive && holder.exclusive_keys.add_range(range);
  if (holder.locked_keys[columns].add_range(range) || adds_exclusive_keys) {
    large_holders_.emplace(header.id, &holder);
    holder.locks.push_back({range, mode, columns});
  }
  return is_first;
}

bool LockTable::release_locks(const AttemptId& attempt) {
  const auto entry = holders_.find(attempt);
  if (entry == holders_.end()) {
    return false;
  }
  const Holder& holder = entry->second;
  for (const Lock& lock : std::span(holder.locks).first(holder.indexed_count)) {
    point_grants_.erase(
        std::find_if(point_grants_.lower_bound(lock.range.begin), point_grants_.end(),
                     [&](const auto& grant) { return grant.second.holder == &holder; }));
  }
  large_holders_.erase(attempt);
  timestamps_.erase(attempt);
  holders_.erase(entry);
  return true;
}

void LockTable::set_timestamp(const AttemptId& attempt, Timestamp timestamp) {
  if (holders_.contains(attempt)) {
    timestamps_[attempt] = timestamp;
  }
}

Blockers LockTable::list_timestamp_conflicts(const TransactionId& requester,
                                             program::KeyRangeView range,
                                             Timestamp timestamp) const {
  Blockers holders;
  find_conflicts(requester, range.begin, range.end, LockMode::kShared, holders);
  const auto compatible = std::ranges::remove_if(holders, [&](const AttemptHeader* holder) {
    const auto locked = timestamps_.find(holder->id);
    return locked == timestamps_.end() || locked->second > timestamp;
  });
  holders.erase(compatible.begin(), compatible.end());
  return holders;
}

std::optional<Timestamp> LockTable::find_locked_timestamp(const AttemptId& attempt,
                                                          std::span<const Intent> intents) const {
  const auto locked = timestamps_.find(attempt);
  if (locked == timestamps_.end() || locked->second == kPendingTimestamp) {
    return std::nullopt;
  }
  const Holder& holder = holders_.at(attempt);
  const auto is_locked = [&](const Intent& intent) {
    const ByteView key = intent.operation.key;
    return holder.exclusive_keys.has_any_key(key, {}) ||
           std::ranges::any_of(std::span(holder.locks).first(holder.indexed_count),
                               [&](const Lock& lock) { return lock.range.begin == key; });
  };
  return std::ranges::all_of(intents, is_locked) ? std::optional(locked->second) : std::nullopt;
}

}  // namespace firmdb::participant
