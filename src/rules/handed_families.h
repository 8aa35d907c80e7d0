// Tracks each sensor's firing that another site handed to this one until all of its descendants
// have outcomes, because its source waits for that.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "state/firing.h"

namespace firmdb::rules {

class HandedFamilies {
 public:
  struct Family {
    /// Those without an outcome, unless that is overdue.
    absl::InlinedVector<TransactionId, 2> members;
    state::Demand demand;
  };

  /// Replaces the source's link in `firing` by the one that its descendants here share.
  static void relink_firing(state::Firing& firing, ShardId source) {
    const state::FamilyId family = firing.compute_family_id(source);
    state::EpisodeLink& link = *firing.episode;
    if (link.is_counted() && link.is_root()) {
      link.key = encode_bytes(firing.id);
      link.extension.is_result_unknown = false;
      link.extension.overdue_keys.clear();
    } else {
      link = {.key = encode_bytes(firing.id),
              .rule = link.rule,
              .role = state::MemberRole::kDescendant,
              .extension = {.fences = std::move(link.extension.fences)}};
    }
    link.extension.is_handed_over = true;
    link.extension.family = family;
  }

  Family* find_family(const TransactionId& root_id) {
    const auto found = families_.find(root_id);
    return found == families_.end() ? nullptr : &found->second;
  }

  Family& add_member(const state::Firing& member) {
    Family& family = families_[member.episode->get_handed_id()];
    family.members.push_back(member.id);
    return family;
  }

  void remove_member(const state::Firing& member) {
    const auto entry = families_.find(member.episode->get_handed_id());
    Family& family = entry->second;
    family.members.erase(std::ranges::find(family.members, member.id));
    if (family.members.empty()) {
      families_.erase(entry);
    }
  }

 private:
  absl::flat_hash_map<TransactionId, Family> families_;
};

}  // namespace firmdb::rules
