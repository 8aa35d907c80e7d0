// What the appliers of all roles share. Only ShardState::apply_records() calls them.
#pragma once

#include "state/shard_state.h"

namespace firmdb::state {

struct ApplyContext {
  ShardState& state;
  StateObserver& observer;
  MemberCounter members{state};
};

void finish_transaction(ApplyContext& context, const TransactionId& id, Verdict& verdict,
                        Completion& completion, FiringResult result_if_committed);
void merge_arming_change(ApplyContext& context, const program::CheckedChange& checked);

template <typename Map, typename Key>
void erase_key(Map& map, const Key& key) {
  if (auto* value = map.find(key)) {
    map.erase(*value);
  }
}

}  // namespace firmdb::state
