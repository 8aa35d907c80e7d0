#include "state/arming_store.h"

namespace firmdb::state {
namespace {

constexpr std::size_t kMaxPageChanges = 256;
constexpr std::size_t kMaxTransactionCount = 1024;

}  // namespace

void ArmingStore::stamp_change(program::ArmingChange& change, WallTime time, SiteId site) const {
  const StoredArming* stored = by_rule_.find(change.rule);
  change.changed_at =
      stored != nullptr ? std::max(time, stored->change.changed_at + Duration(1)) : time;
  change.origin_site = site;
}

bool ArmingStore::is_newer(const program::ArmingChange& change) const {
  const StoredArming* stored = by_rule_.find(change.rule);
  return stored == nullptr || std::pair(change.changed_at, change.origin_site) >
                                  std::pair(stored->change.changed_at, stored->change.origin_site);
}

bool ArmingStore::merge_change(const program::ArmingChange& change) {
  if (!is_newer(change)) {
    return false;
  }
  store_change({change, last_sequence_ + 1});
  return true;
}

void ArmingStore::store_change(StoredArming stored) {
  const std::uint32_t rule = stored.change.rule;
  StoredArming& entry = by_rule_.find_or_insert(rule);
  by_sequence_.erase(entry.sequence);
  entry = std::move(stored);
  by_sequence_[entry.sequence] = &entry;
  last_sequence_ = std::max(last_sequence_, entry.sequence);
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

ArmingPage ArmingStore::read_page(std::uint64_t after_sequence) const {
  ArmingPage page{after_sequence, after_sequence};
  for (auto entry = by_sequence_.upper_bound(after_sequence);
       entry != by_sequence_.end() && page.changes.size() < kMaxPageChanges; ++entry) {
    page.last_sequence = entry->first;
    page.changes.push_back(entry->second->change);
  }
  return page;
}

}  // namespace firmdb::state
