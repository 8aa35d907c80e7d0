#include "txn/key_matching.h"

#include <absl/container/btree_map.h>

namespace firmdb::txn {
namespace {

using state::ActionKey;
using state::ActionKeyKind;

/// The keys of one procedure that have the arguments, or that have one `idempotency_key`.
struct KeyGroup {
  std::vector<ByteView> fixed_keys;
  std::vector<Bytes*> call_keys;
};

/// Returns an empty name for a key that only an equal one can match.
Bytes make_group_name(ByteView encoded) {
  const ActionKey key = state::decode_action_key(encoded);
  if (key.kind == ActionKeyKind::kExplicit) {
    return encode_bytes(ActionKey{key.kind, 0, key.procedure, key.value});
  }
  return key.kind == ActionKeyKind::kArguments ? encode_bytes(ActionKey{key.kind, 0, key.procedure})
                                               : Bytes();
}

/// Whether `value` can name what a call acts on, as an integer or a text can.
bool can_identify_target(const Value& value) {
  return !std::holds_alternative<WallTime>(value) && !std::holds_alternative<Duration>(value) &&
         !std::holds_alternative<double>(value);
}

/// Returns `keys` with NULL for each argument that is equal in all of them and names no target.
std::vector<Bytes> remove_shared_arguments(const std::vector<ByteView>& keys) {
  std::vector<Row> rows;
  rows.reserve(keys.size());
  for (const ByteView key : keys) {
    rows.push_back(decode_bytes<Row>(state::decode_action_key(key).value).value_or(Row()));
  }
  const Row first = rows.front();
  for (std::size_t column = 0; column < first.size(); ++column) {
    const auto is_equal = [&](const Row& row) {
      return column < row.size() && row[column] == first[column];
    };
    if (!can_identify_target(first[column]) && std::ranges::all_of(rows, is_equal)) {
      std::ranges::for_each(rows, [&](Row& row) { row[column] = Null(); });
    }
  }
  std::vector<Bytes> results;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Bytes arguments = encode_bytes(rows[index]);
    ActionKey key = state::decode_action_key(keys[index]);
    key.value = arguments;
    results.push_back(encode_bytes(key));
  }
  return results;
}

// Invariant (P4): the calls match the keys one to one or not at all, so no target that has written
// gets the key of another.
void match_group(const KeyGroup& group) {
  if (group.fixed_keys.size() != group.call_keys.size()) {
    return;
  }
  if (state::decode_action_key(group.fixed_keys[0]).kind == ActionKeyKind::kExplicit) {
    if (group.fixed_keys.size() == 1) {
      *group.call_keys[0] = group.fixed_keys[0];
    }
    return;
  }
  absl::btree_map<Bytes, ByteView> fixed_keys;
  auto fixed_key = group.fixed_keys.begin();
  for (Bytes& name : remove_shared_arguments(group.fixed_keys)) {
    fixed_keys.emplace(std::move(name), *fixed_key++);
  }
  std::vector<ByteView> call_keys(group.call_keys.size());
  std::ranges::transform(group.call_keys, call_keys.begin(),
                         [](const Bytes* key) { return ByteView(*key); });
  const std::vector<Bytes> names = remove_shared_arguments(call_keys);
  if (std::ranges::all_of(names, [&](const Bytes& name) { return fixed_keys.contains(name); })) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      *group.call_keys[index] = fixed_keys.at(names[index]);
    }
  }
}

}  // namespace

void match_changed_keys(const state::RetryScope& scope, std::span<Bytes> keys) {
  if (std::ranges::all_of(keys, [&](const Bytes& key) {
        return key.empty() || scope.find_state(key).has_value();
      })) {
    return;
  }
  absl::btree_map<Bytes, KeyGroup> groups;
  for (const state::RetryScope::Entry& entry : scope.entries) {
    groups[make_group_name(entry.key)].fixed_keys.emplace_back(entry.key);
  }
  for (Bytes& key : keys) {
    groups[make_group_name(key)].call_keys.push_back(&key);
  }
  groups.erase(Bytes());
  for (const auto& [name, group] : groups) {
    match_group(group);
  }
}

// Invariant (P4): each written key still has its own call, so the new one repeats none of them.
void match_replaced_procedure(const state::RetryScope& scope, const program::RetryShape& shape,
                              std::span<Bytes> keys) {
  const auto is_removed = [&](const state::RetryScope::Entry& entry) {
    return !shape.child_procedures.contains(
        std::string(state::decode_action_key(entry.key).procedure));
  };
  const auto is_new = [&](const Bytes& key) { return !key.empty() && !scope.find_state(key); };
  if (scope.is_incomplete || std::ranges::count_if(keys, is_new) != 1 ||
      keys.size() - std::ranges::count(keys, Bytes()) != scope.entries.size()) {
    return;
  }
  if (const auto removed = std::ranges::find_if(scope.entries, is_removed);
      removed != scope.entries.end() && removed->state == state::KeyState::kFailed) {
    *std::ranges::find_if(keys, is_new) = removed->key;
  }
}

}  // namespace firmdb::txn
