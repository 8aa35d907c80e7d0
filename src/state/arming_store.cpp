#include "state/arming_store.h"

#include <absl/algorithm/container.h>

#include <ranges>

namespace firmdb::state {
namespace {

constexpr std::size_t kMaxPageChanges = 256;
constexpr std::size_t kMaxTransactionCount = 1024;
constexpr std::size_t kMaxHistoryLength = 32;
constexpr WallTime kUnstamped = WallTime::max();

using Entries = std::vector<ArmingHistory::Entry>;

/// Two shards of a site can commit opposite changes in the same microsecond. The disarming wins.
auto get_order(const program::ArmingChange& change) {
  return std::tuple(change.changed_at, change.origin_site, !change.is_armed);
}

/// Returns the index that `change` has in `entries`, or would have, and whether it is there.
std::pair<std::size_t, bool> find_entry(const Entries& entries,
                                        const program::ArmingChange& change) {
  const auto entry = absl::c_find_if(entries, [&](const ArmingHistory::Entry& other) {
    return get_order(other.checked.change) >= get_order(change);
  });
  return {entry - entries.begin(),
          entry != entries.end() && get_order(entry->checked.change) == get_order(change)};
}

/// Returns the index of the entry that a full history drops, which is never the last one.
std::size_t select_evicted_entry(const Entries& entries) {
  const auto get_change = [&](std::size_t index) -> const program::ArmingChange& {
    return entries[index].checked.change;
  };
  // A long series of repeated calls loses the one that is closest to its predecessor.
  std::vector<std::pair<Duration, std::size_t>> repetitions;
  for (std::size_t index = entries.size() - 2;
       index > 0 && get_change(index - 1).is_armed == get_change(index).is_armed; --index) {
    if (get_change(index - 1).role == get_change(index).role &&
        entries[index].checked.checked_version == 0) {
      repetitions.emplace_back(get_change(index).changed_at - get_change(index - 1).changed_at,
                               index);
    }
  }
  if (repetitions.size() > kMaxHistoryLength / 2) {
    return std::ranges::min(repetitions).second;
  }
  // Otherwise the oldest one goes that is not the latest of its role.
  for (std::size_t index = 0; index < entries.size(); ++index) {
    for (std::size_t later = index + 1; later < entries.size(); ++later) {
      if (get_change(later).role == get_change(index).role) {
        return index;
      }
    }
  }
  return 0;
}

}  // namespace

void ArmingStore::stamp_change(program::ArmingChange& change, WallTime time, SiteId site) const {
  change.changed_at = std::max(time, get_latest_time(change.rule) + Duration(1));
  change.origin_site = site;
}

WallTime ArmingStore::get_latest_time(std::uint32_t rule) const {
  const StoredArming* stored = by_rule_.find(rule);
  const ArmingHistory* history = histories_.find(rule);
  return std::max(stored != nullptr ? stored->change.changed_at : WallTime(),
                  history != nullptr ? history->max_rejected_at : WallTime());
}

bool ArmingStore::lacks_change(const program::CheckedChange& checked) const {
  const ArmingHistory* history = histories_.find(checked.change.rule);
  if (history == nullptr) {
    return true;
  }
  const auto [index, is_present] = find_entry(history->entries, checked.change);
  return !is_present || history->entries[index].checked.checked_version < checked.checked_version;
}

bool ArmingStore::is_latest_change(const program::ArmingChange& change) const {
  const ArmingHistory* history = histories_.find(change.rule);
  return history == nullptr ||
         absl::c_none_of(history->entries, [&](const ArmingHistory::Entry& entry) {
           const program::ArmingChange& other = entry.checked.change;
           return get_order(other) >= get_order(change) && (change.is_armed || !other.is_armed);
         });
}

WallTime ArmingStore::find_arming_time(std::uint32_t rule) const {
  if (const ArmingHistory* history = histories_.find(rule)) {
    for (const ArmingHistory::Entry& entry : std::views::reverse(history->entries)) {
      if (entry.checked.change.is_armed) {
        return entry.checked.change.changed_at;
      }
    }
  }
  return {};
}

std::optional<DisarmedPeriod> ArmingStore::find_disarmed_period(std::uint32_t rule) const {
  if (const ArmingHistory* history = histories_.find(rule)) {
    WallTime armed_at = WallTime::max();
    for (const ArmingHistory::Entry& entry : std::views::reverse(history->entries)) {
      const program::ArmingChange& change = entry.checked.change;
      if (!change.is_armed) {
        return DisarmedPeriod{change.changed_at, armed_at};
      }
      armed_at = change.changed_at;
    }
  }
  return std::nullopt;
}

bool ArmingStore::merge_change(const program::CheckedChange& checked, bool spreads_disarming) {
  if (!lacks_change(checked)) {
    return false;
  }
  const bool is_latest = spreads_disarming && is_latest_change(checked.change);
  const std::uint32_t rule = checked.change.rule;
  Entries& entries = histories_.find_or_insert(rule).entries;
  const auto [index, is_present] = find_entry(entries, checked.change);
  const bool is_newer = index == entries.size() || is_latest;
  if (is_present) {
    entries[index].checked.checked_version = checked.checked_version;
  } else {
    entries.insert(entries.begin() + static_cast<std::ptrdiff_t>(index), {checked, kUnstamped});
    unstamped_rules_.push_back(rule);
  }
  if (entries.size() > kMaxHistoryLength) {
    const std::size_t evicted_index = select_evicted_entry(entries);
    entries.erase(entries.begin() + static_cast<std::ptrdiff_t>(evicted_index));
    if (evicted_index == index) {
      return false;
    }
  }
  // An older change of a suspect rule may be the one that the other sites lack.
  if (is_newer || checked.checked_version > 0 || suspect_rules_.contains(rule)) {
    store_change({entries.back().checked.change, last_sequence_ + 1});
  }
  return is_newer;
}

void ArmingStore::record_rejection(const program::ArmingChange& change) {
  WallTime& max_rejected_at = histories_.find_or_insert(change.rule).max_rejected_at;
  max_rejected_at = std::max(max_rejected_at, change.changed_at);
}

void ArmingStore::stamp_histories(WallTime time) {
  for (const std::uint32_t rule : std::exchange(unstamped_rules_, {})) {
    for (ArmingHistory::Entry& entry : histories_.find_for_update(rule)->entries) {
      if (entry.adopted_at == kUnstamped) {
        entry.adopted_at = time;
      }
    }
  }
}

void ArmingStore::correct_ages(Duration elapsed, WallTime stopped_at) {
  const std::optional<Duration> excess = std::exchange(clock_excess_, std::nullopt);
  histories_.visit_all([&](ArmingHistory& history) {
    histories_.prepare_update(history);
    for (ArmingHistory::Entry& entry : history.entries) {
      if (entry.adopted_at == kUnstamped || entry.adopted_at == WallTime() ||
          (!excess && entry.checked.change.changed_at > stopped_at)) {
        continue;
      }
      WallTime corrected = entry.adopted_at + excess.value_or(elapsed);
      // It stays later than the known losses that precede it.
      for (const program::Revocation& loss : revocations_.list.entries) {
        if (loss.local_effective_at < entry.adopted_at) {
          corrected = std::max(corrected, loss.local_effective_at + Duration(1));
        }
      }
      entry.adopted_at = corrected;
    }
  });
}

void ArmingStore::merge_revocations(const program::RevocationList& list) {
  if (list.version > revocations_.list.version) {
    store_revocations({list, last_sequence_ + 1});
  }
}

void ArmingStore::store_revocations(StoredRevocations revocations) {
  revocations_ = std::move(revocations);
  last_sequence_ = std::max(last_sequence_, revocations_.sequence);
  suspect_rules_.clear();
  WallTime first_time = WallTime::max();
  for (const program::Revocation& entry : revocations_.list.entries) {
    first_time = std::min(first_time, entry.effective_at);
  }
  for (const auto& [sequence, stored] : by_sequence_) {
    if (stored->change.changed_at > first_time &&
        revocations_.list.has_revocation(stored->change)) {
      suspect_rules_.insert(stored->change.rule);
    }
  }
}

void ArmingStore::store_change(StoredArming stored) {
  const std::uint32_t rule = stored.change.rule;
  StoredArming& entry = by_rule_.find_or_insert(rule);
  by_sequence_.erase(entry.sequence);
  entry = std::move(stored);
  by_sequence_[entry.sequence] = &entry;
  last_sequence_ = std::max(last_sequence_, entry.sequence);
  // A snapshot of data format 3 has no histories.
  if (Entries& entries = histories_.find_or_insert(rule).entries; entries.empty()) {
    entries.push_back({{entry.change}, WallTime()});
  }
  if (revocations_.list.has_revocation(entry.change)) {
    suspect_rules_.insert(rule);
  } else {
    suspect_rules_.erase(rule);
  }
  if (entry.change.is_armed) {
    disarmed_rules_.erase(rule);
  } else {
    disarmed_rules_.insert(rule);
  }
}

void ArmingStore::record_transaction(const TransactionId& id, std::uint32_t rule) {
  const auto [entry, is_new] = changed_rules_.try_emplace(id);
  if (std::ranges::count(entry->second, rule) == 0) {
    entry->second.push_back(rule);
  }
  if (is_new) {
    transactions_.push_back(id);
  }
  if (transactions_.size() > kMaxTransactionCount) {
    changed_rules_.erase(transactions_.front());
    transactions_.pop_front();
  }
}

const std::vector<std::uint32_t>* ArmingStore::find_changed_rules(const TransactionId& id) const {
  const auto entry = changed_rules_.find(id);
  return entry != changed_rules_.end() ? &entry->second : nullptr;
}

void ArmingStore::append_changes(std::uint32_t rule, bool has_history, ArmingPage& page) const {
  const Entries& entries = get_history(rule);
  for (const ArmingHistory::Entry& entry :
       std::span(entries).last(has_history ? entries.size() : 1)) {
    page.changes.push_back(entry.checked.change);
  }
}

ArmingPage ArmingStore::read_page(std::uint64_t after_sequence, bool has_histories) const {
  ArmingPage page{after_sequence, after_sequence};
  if (revocations_.sequence > after_sequence) {
    page.revocations = revocations_.list;
  }
  auto entry = by_sequence_.upper_bound(after_sequence);
  for (; entry != by_sequence_.end() &&
         page.changes.size() + page.checked_changes.size() < kMaxPageChanges;
       ++entry) {
    page.last_sequence = entry->first;
    append_changes(entry->second->change.rule, has_histories, page);
    for (const ArmingHistory::Entry& other : get_history(entry->second->change.rule)) {
      if (other.checked.checked_version > 0) {
        page.checked_changes.push_back(other.checked);
      }
    }
  }
  if (entry == by_sequence_.end()) {
    page.last_sequence = std::max(after_sequence, last_sequence_);
  }
  return page;
}

}  // namespace firmdb::state
