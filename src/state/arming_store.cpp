#include "state/arming_store.h"

#include <span>

namespace firmdb::state {
namespace {

constexpr std::size_t kMaxPageChanges = 256;
constexpr std::size_t kMaxTransactionCount = 1024;
constexpr std::size_t kMaxSupersededCount = 4;

auto get_order(const program::ArmingChange& change) {
  return std::pair(change.changed_at, change.origin_site);
}

}  // namespace

void ArmingStore::stamp_change(program::ArmingChange& change, WallTime time, SiteId site) const {
  const StoredArming* stored = by_rule_.find(change.rule);
  change.changed_at =
      stored != nullptr ? std::max(time, stored->change.changed_at + Duration(1)) : time;
  change.origin_site = site;
}

bool ArmingStore::is_newer(const program::ArmingChange& change) const {
  const StoredArming* stored = by_rule_.find(change.rule);
  return stored == nullptr || get_order(change) > get_order(stored->change);
}

bool ArmingStore::lacks_change(const program::ArmingChange& change) const {
  if (is_newer(change)) {
    return true;
  }
  const program::ArmingChange& latest = get_change(change.rule);
  if (latest.role == change.role || get_order(latest) == get_order(change)) {
    return false;
  }
  const auto entry = superseded_.find(change.rule);
  std::size_t later_count = 0;
  for (const program::ArmingChange& other : entry != superseded_.end()
                                                ? std::span(entry->second)
                                                : std::span<const program::ArmingChange>()) {
    if (get_order(other) >= get_order(change) &&
        (other.role == change.role || ++later_count == kMaxSupersededCount)) {
      return false;
    }
  }
  return true;
}

bool ArmingStore::merge_change(const program::ArmingChange& change) {
  if (!lacks_change(change)) {
    return false;
  }
  if (!is_newer(change)) {
    store_superseded(change);
    store_change({get_change(change.rule), last_sequence_ + 1});
    return false;
  }
  if (const auto entry = superseded_.find(change.rule); entry != superseded_.end()) {
    std::erase_if(entry->second, [&](const auto& other) { return other.role == change.role; });
  }
  if (const StoredArming* stored = by_rule_.find(change.rule);
      stored != nullptr && stored->change.role != change.role) {
    store_superseded(stored->change);
  }
  store_change({change, last_sequence_ + 1});
  return true;
}

void ArmingStore::store_superseded(const program::ArmingChange& change) {
  std::vector<program::ArmingChange>& changes = superseded_[change.rule];
  std::erase_if(changes, [&](const auto& other) { return other.role == change.role; });
  changes.push_back(change);
  std::ranges::sort(changes, std::greater(), get_order);
  changes.resize(std::min(changes.size(), kMaxSupersededCount));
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
        revocations_.list.find_revocation(stored->change) != nullptr) {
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
  latest_time_ = std::max(latest_time_, entry.change.changed_at);
  if (revocations_.list.find_revocation(entry.change) != nullptr) {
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

ArmingPage ArmingStore::read_page(std::uint64_t after_sequence) const {
  ArmingPage page{after_sequence, after_sequence};
  if (revocations_.sequence > after_sequence) {
    page.revocations = revocations_.list;
  }
  auto entry = by_sequence_.upper_bound(after_sequence);
  for (std::size_t count = 0; entry != by_sequence_.end() && count < kMaxPageChanges;
       ++entry, ++count) {
    page.last_sequence = entry->first;
    page.changes.push_back(entry->second->change);
    if (const auto others = superseded_.find(entry->second->change.rule);
        others != superseded_.end()) {
      page.changes.insert(page.changes.end(), others->second.begin(), others->second.end());
    }
  }
  if (entry == by_sequence_.end()) {
    page.last_sequence = std::max(after_sequence, last_sequence_);
  }
  return page;
}

}  // namespace firmdb::state
