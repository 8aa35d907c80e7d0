// Remembers the families whose result at another site is overdue. Later firings of their sensors no
// longer wait for them, but a descendant with a later deadline can still commit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "state/firing.h"

namespace firmdb::rules {

class OverdueFamilies {
 public:
  struct Member {
    TransactionId id;
    state::FamilyId family = 0;
    std::uint32_t rule = 0;
    /// A steady time.
    WallTime event_time;
    bool is_episode_open = true;
    /// The highest of its own and its reported descendants'.
    Criticality criticality = 0;
    /// What the family's successors have demanded so far.
    state::Demand demand;
  };

  void add_member(const program::Key& sensor, Member member) {
    sensors_[sensor].push_back(std::move(member));
  }

  void remove_member(const program::Key& sensor, const TransactionId& id) {
    remove_members(sensor, [&](const Member& member) { return member.id == id; });
  }

  void end_episode(ByteView sensor, std::uint32_t rule) {
    if (const auto found = find_sensor(sensor); found != sensors_.end()) {
      for (Member& member : found->second) {
        member.is_episode_open = member.is_episode_open && member.rule != rule;
      }
    }
  }

  /// Returns the fences of a firing for the event at `event_time`. `make_demand(const Member&)`
  /// returns that firing's std::optional<state::Demand> of an earlier member.
  template <typename DemandFactory>
  std::vector<state::Fence> list_fences(ByteView sensor, WallTime event_time,
                                        DemandFactory make_demand) {
    std::vector<state::Fence> fences;
    remove_members(sensor, [&](Member& member) {
      if (const std::optional<state::Demand> demand = make_demand(member);
          member.event_time < event_time && demand && demand->supersedes(member.criticality)) {
        member.demand.merge(*demand);
      }
      if (member.event_time < event_time && member.demand.is_superseded) {
        state::merge_fences(fences, {{member.family, member.demand.max_superseded_criticality}});
      }
      return member.event_time + state::kFenceLifetime < event_time;
    });
    return fences;
  }

 private:
  using SensorMap = absl::flat_hash_map<program::Key, std::vector<Member>>;

  SensorMap::iterator find_sensor(ByteView sensor) {
    return sensors_.empty() ? sensors_.end()
                            : sensors_.find(absl::string_view(sensor.data(), sensor.size()));
  }

  template <typename Predicate>
  void remove_members(ByteView sensor, Predicate is_removed) {
    if (const auto found = find_sensor(sensor); found != sensors_.end()) {
      std::erase_if(found->second, is_removed);
      if (found->second.empty()) {
        sensors_.erase(found);
      }
    }
  }

  SensorMap sensors_;
};

}  // namespace firmdb::rules
