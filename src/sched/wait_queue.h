// Work that has not started, because it has no credit: docs/overload.md. It leaves by criticality.
// Within one, the sources take turns, so a storm delays only its own rule or client.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <bit>
#include <optional>

#include "base/actor.h"
#include "sched/load_policy.h"

namespace firmdb::sched {

/// Identifies a rule, or a client's procedure.
using SourceId = std::uint64_t;

template <typename Work>
class WaitQueue {
 public:
  /// For each criticality.
  static constexpr std::size_t kCapacity = 16'384;

  struct Entry {
    TransactionId id;
    Criticality criticality = 0;
    SourceId source = 0;
    MonotonicTime queued_at;
    MonotonicTime expires_at;
    Work work;
  };

  /// If its criticality is full, returns the first entry to expire of the same source, unless that
  /// source has no other.
  std::optional<Entry> add_entry(Entry&& entry) {
    const Key key{entry.expires_at, entry.id};
    Level& level = levels_.at(entry.criticality);
    for (int criticality = get_max_criticality() + 1; criticality <= entry.criticality;
         ++criticality) {
      levels_[criticality].occupied_since = entry.queued_at;
    }
    occupied_levels_ |= 1U << entry.criticality;
    Keys& keys = level.sources[entry.source];
    keys.insert(key);
    expiries_.insert(key);
    entries_.emplace(key.second, std::move(entry));
    return ++level.size > kCapacity && keys.size() > 1 ? take_entry(keys.begin()->second)
                                                       : std::nullopt;
  }

  /// Removes an entry of get_max_criticality(). It is its source's first to expire, unless that has
  /// waited over kMaxQueueDelay. Then it is the last, because a long queue in deadline order serves
  /// only work that is about to fail.
  Entry take_next_entry(MonotonicTime now) {
    Level& level = levels_[get_max_criticality()];
    const auto next_source = level.sources.upper_bound(level.last_source);
    const auto& [source, keys] =
        next_source != level.sources.end() ? *next_source : *level.sources.begin();
    level.last_source = source;
    const bool is_overdue = now - entries_.at(keys.begin()->second).queued_at > kMaxQueueDelay;
    return *take_entry(is_overdue ? keys.rbegin()->second : keys.begin()->second);
  }

  std::optional<Entry> take_entry(TransactionId id) {
    auto node = entries_.extract(id);
    if (node.empty()) {
      return std::nullopt;
    }
    Entry& entry = node.mapped();
    Level& level = levels_[entry.criticality];
    const auto source = level.sources.find(entry.source);
    source->second.erase({entry.expires_at, id});
    if (source->second.empty()) {
      level.sources.erase(source);
    }
    expiries_.erase({entry.expires_at, id});
    if (--level.size == 0) {
      occupied_levels_ &= ~(1U << entry.criticality);
    }
    return std::move(entry);
  }

  std::optional<Entry> take_expired_entry(MonotonicTime now) {
    return get_next_expiry() <= now ? take_entry(expiries_.begin()->second) : std::nullopt;
  }

  [[nodiscard]] MonotonicTime get_next_expiry() const {
    return expiries_.empty() ? MonotonicTime::max() : expiries_.begin()->first;
  }
  /// -1 if the queue is empty.
  [[nodiscard]] int get_max_criticality() const {
    return static_cast<int>(std::bit_width(occupied_levels_)) - 1;
  }
  /// How long entries of `min_criticality` or above have been waiting without a break.
  [[nodiscard]] Duration get_backlog_age(int min_criticality, MonotonicTime now) const {
    return min_criticality <= get_max_criticality() ? now - levels_[min_criticality].occupied_since
                                                    : Duration();
  }
  /// Returns nullptr if there is none.
  [[nodiscard]] const Entry* find_entry(const TransactionId& id) const {
    const auto found = entries_.empty() ? entries_.end() : entries_.find(id);
    return found != entries_.end() ? &found->second : nullptr;
  }
  /// Returns the first entry of `source` to expire, or nullptr, and the number of its entries.
  [[nodiscard]] std::pair<const Entry*, std::size_t> find_first_entry(Criticality criticality,
                                                                      SourceId source) const {
    const auto found = levels_[criticality].sources.find(source);
    if (found == levels_[criticality].sources.end()) {
      return {};
    }
    return {&entries_.at(found->second.begin()->second), found->second.size()};
  }
  [[nodiscard]] std::size_t count_entries(int min_criticality) const {
    std::size_t count = 0;
    for (int criticality = min_criticality; criticality <= get_max_criticality(); ++criticality) {
      count += levels_[criticality].size;
    }
    return count;
  }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }

 private:
  using Key = std::pair<MonotonicTime, TransactionId>;
  using Keys = absl::btree_set<Key>;

  struct Level {
    absl::btree_map<SourceId, Keys> sources;
    SourceId last_source = 0;
    std::size_t size = 0;
    /// Since when this level or a higher one has had an entry.
    MonotonicTime occupied_since;
  };

  absl::node_hash_map<TransactionId, Entry> entries_;
  Keys expiries_;
  std::array<Level, kMaxCriticality + 1> levels_;
  /// Bit `i` is set if `levels_[i]` is not empty.
  std::uint32_t occupied_levels_ = 0;
};

}  // namespace firmdb::sched
