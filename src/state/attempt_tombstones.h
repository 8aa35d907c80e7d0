// The set of attempts whose outcome a participant knows, each kept at least until its deadline.
// A home numbers its attempts consecutively, so 64 of them share one entry.
#pragma once

#include <absl/container/btree_map.h>

#include "state/attempt.h"

namespace firmdb::state {

class AttemptTombstones {
 public:
  /// The field order is part of the snapshot format.
  struct Group {
    std::uint64_t sequence_bits = 0;
    WallTime latest_deadline;
  };
  /// Keyed by an id whose sequence is divided by 64.
  using Groups = absl::btree_map<AttemptId, Group>;

  void insert(const AttemptId& id, WallTime deadline) {
    merge_group(get_group_id(id), {get_bit(id), deadline});
  }

  void merge_group(const AttemptId& group_id, const Group& added) {
    Group& group = groups_[group_id];
    group = {group.sequence_bits | added.sequence_bits,
             std::max(group.latest_deadline, added.latest_deadline)};
  }

  [[nodiscard]] bool contains(const AttemptId& id) const {
    const auto found = groups_.find(get_group_id(id));
    return found != groups_.end() && (found->second.sequence_bits & get_bit(id)) != 0;
  }

  void drop_expired(WallTime horizon) {
    constexpr Duration kSweepInterval = std::chrono::milliseconds(50);
    if (horizon - kSweepInterval >= swept_horizon_) {
      swept_horizon_ = horizon;
      absl::erase_if(groups_,
                     [&](const auto& entry) { return entry.second.latest_deadline <= horizon; });
    }
  }

  [[nodiscard]] const Groups& get_groups() const { return groups_; }

 private:
  static AttemptId get_group_id(const AttemptId& id) {
    return {id.home, id.term, id.sequence / 64};
  }
  static std::uint64_t get_bit(const AttemptId& id) {
    return std::uint64_t{1} << (id.sequence % 64);
  }

  Groups groups_;
  WallTime swept_horizon_;
};

}  // namespace firmdb::state
