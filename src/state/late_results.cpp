#include "state/late_results.h"

#include <absl/container/btree_set.h>

#include "base/cluster_version.h"
#include "base/codec.h"
#include "state/returned_values.h"

namespace firmdb::state {
namespace {

/// The record of an owner is the encoded id and the role's name. No outcome has its tag and its id.
char make_owner_tag(const TransactionId& id) { return static_cast<char>(~make_outcome_tag(id)); }

/// Calls `visit(id)` for each transaction whose values are awaited.
template <typename Visitor>
void visit_awaited(ShardState& state, bool includes_overdue, Visitor visit) {
  state.awaited_results.visit_all([&](const AwaitedResults& awaited) {
    const HomeBlock& block = *state.home_blocks.find(state.awaited_results.get_key(awaited));
    for (const Slot slot :
         SlotRange(includes_overdue ? awaited.slots : awaited.slots & ~awaited.overdue_slots)) {
      visit(block.decode_slot(slot).transaction);
    }
  });
}

}  // namespace

void keep_late_owner(ShardState& state, const TransactionId& id) {
  OutcomeStore& outcomes = state.outcomes;
  const std::string* const role = outcomes.client_roles.find(id.get_client_deadline(), id);
  if (role != nullptr && state.version.active >= kClusterVersion8) {
    outcomes.late_records.append_record(encode_bytes(id) + *role, make_owner_tag(id));
    while (outcomes.late_records.evict_block()) {
    }
  }
}

void keep_expiring_owners(ShardState& state, WallTime horizon) {
  const auto& buckets = state.outcomes.client_roles.get_buckets();
  if (state.awaited_results.size() > 0 && !buckets.empty() && buckets.begin()->first <= horizon) {
    // Replicas visit them in different orders.
    absl::btree_set<TransactionId> ids;
    visit_awaited(state, false, [&](const TransactionId& id) {
      if (id.get_client_deadline() <= horizon) {
        ids.insert(id);
      }
    });
    for (const TransactionId& id : ids) {
      keep_late_owner(state, id);
    }
  }
}

bool is_late_owner(const OutcomeStore& outcomes, const TransactionId& id, std::string_view role) {
  const Bytes prefix = encode_bytes(id);
  const std::optional<ByteView> record =
      outcomes.late_records.find_newest(make_owner_tag(id), prefix);
  return record && record->substr(prefix.size()) == role;
}

bool is_result_awaited(ShardState& state, const TransactionId& id) {
  bool is_awaited = false;
  visit_awaited(state, true, [&](const TransactionId& other) { is_awaited |= other == id; });
  return is_awaited;
}

}  // namespace firmdb::state
