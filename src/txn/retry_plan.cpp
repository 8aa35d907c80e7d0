#include "txn/retry_plan.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <bit>
#include <set>

#include "program/code.h"
#include "txn/undo_writes.h"

namespace firmdb::txn {
namespace {

/// Each retry logs the plan, so this bounds the rows and the rule calls in it.
constexpr std::size_t kMaxPlanBytes = std::size_t{128} << 10U;
/// Further arguments share the last hash.
constexpr std::size_t kMaxArgumentHashCount = 16;

using Matches = std::vector<std::optional<std::int32_t>>;

template <typename T>
std::uint64_t hash_value(const T& value, std::uint64_t seed, ByteWriter& scratch) {
  const ByteView bytes = encode_temporary(value, scratch);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

ChildSignature make_signature(const program::Trigger& trigger, ByteWriter& scratch) {
  const std::uint64_t rule_hash = hash_value(trigger.rule, 0, scratch);
  ChildSignature signature{hash_value(trigger.invocation.procedure, rule_hash, scratch) | 1U};
  std::vector<std::uint32_t>& hashes = signature.argument_hashes;
  hashes.push_back(trigger.site ? *trigger.site + 1 : 0);
  for (const Value& argument : trigger.invocation.arguments) {
    if (hashes.size() < kMaxArgumentHashCount) {
      hashes.push_back(0);
    }
    hashes.back() = static_cast<std::uint32_t>(hash_value(argument, hashes.back(), scratch));
  }
  return signature;
}

std::vector<ChildSignature> make_signatures(const Transaction& root) {
  ByteWriter scratch;
  std::vector<ChildSignature> signatures;
  for (const program::Trigger& trigger : root.attempt.run->effects.triggers) {
    signatures.push_back(is_counted_child(root, trigger) ? make_signature(trigger, scratch)
                                                         : ChildSignature());
  }
  return signatures;
}

using Column = std::pair<program::TableId, std::uint32_t>;
/// For each encoded value: the columns that have it.
using StoredValues = absl::flat_hash_map<Bytes, std::set<Column>>;

StoredValues list_stored_values(const std::vector<program::Write>& writes) {
  StoredValues values;
  for (const program::Write& write : writes) {
    const program::TableId table = program::get_table_id(write.key);
    if (write.kind != program::WriteKind::kPut || table == program::kHoldOffsTable) {
      continue;
    }
    const Row row = decode_bytes<Row>(write.row).value_or(Row());
    for (std::uint32_t column = 0; column < row.size(); ++column) {
      values[encode_bytes(row[column])].emplace(table, column);
    }
  }
  return values;
}

/// Returns the encoded arguments of `call`, and then its site.
template <typename Call>
std::vector<Bytes> encode_arguments(const Call& call) {
  std::vector<Bytes> arguments;
  std::ranges::transform(call.invocation.arguments, std::back_inserter(arguments),
                         encode_bytes<Value>);
  arguments.push_back(call.site ? encode_bytes(Value(std::int64_t{*call.site})) : Bytes());
  return arguments;
}

/// Hashes the parameters that `catalog` gives the procedure and the contingency of `call`.
std::uint64_t hash_parameters(const program::Catalog& catalog, const RuleCall& call) {
  ByteWriter scratch;
  std::uint64_t hash = 0;
  const auto add_parameters = [&](const program::Invocation& invocation) {
    if (const program::Program* procedure = catalog.find_procedure(invocation.procedure)) {
      for (const program::Parameter& parameter : procedure->code->parameters) {
        hash = hash_value(parameter.type, hash_value(parameter.name, hash, scratch), scratch);
      }
    }
  };
  add_parameters(call.invocation);
  if (call.contingency) {
    add_parameters(*call.contingency);
  }
  return hash;
}

void add_committed_calls(const program::Catalog& catalog, const program::Effects& effects,
                         std::vector<ChildSignature>& signatures) {
  // Bounds the plan of a parent that inserts one value into many columns.
  constexpr std::size_t kMaxStoredArgumentCount = 64;
  StoredValues values = list_stored_values(effects.writes);
  for (std::size_t child = 0; child < signatures.size(); ++child) {
    const program::Trigger& trigger = effects.triggers[child];
    RuleCall call{trigger.invocation, trigger.contingency, trigger.site};
    call.parameter_hash = hash_parameters(catalog, call);
    signatures[child].rule_call = std::move(call);
    std::vector<StoredArgument>& stored = signatures[child].stored_arguments;
    const std::vector<Bytes> arguments = encode_arguments(trigger);
    for (std::uint32_t index = 0;
         index < arguments.size() && stored.size() < kMaxStoredArgumentCount; ++index) {
      for (const auto& [table, column] : values[arguments[index]]) {
        stored.push_back({index, table, column});
      }
    }
  }
}

/// Whether `trigger` passes a value of a dropped row where `committed` passed one of a stored row.
bool has_dropped_argument(const program::Trigger& trigger, const ChildSignature& committed,
                          const StoredValues& dropped_values) {
  const std::vector<Bytes> arguments = encode_arguments(trigger);
  const std::vector<Bytes> earlier = encode_arguments(*committed.rule_call);
  return std::ranges::any_of(committed.stored_arguments, [&](const StoredArgument& stored) {
    if (stored.index >= std::min(arguments.size(), earlier.size()) ||
        arguments[stored.index] == earlier[stored.index]) {
      return false;
    }
    const auto columns = dropped_values.find(arguments[stored.index]);
    return columns != dropped_values.end() &&
           columns->second.contains({stored.table, stored.column});
  });
}

std::uint64_t hash_updates(const Transaction& root, const CommittedRoot& committed) {
  ByteWriter scratch;
  return committed.undo_writes ? hash_value(list_updates(*root.catalog, *committed.undo_writes,
                                                         root.attempt.run->effects.writes),
                                            0, scratch)
                               : 0;
}

/// Returns a bit for each different argument. Earlier arguments have higher bits.
std::uint32_t compare_arguments(const ChildSignature& left, const ChildSignature& right) {
  if (left.argument_hashes.size() != right.argument_hashes.size()) {
    return (1U << kMaxArgumentHashCount) - 1;
  }
  std::uint32_t mask = 0;
  for (std::size_t index = 0; index < left.argument_hashes.size(); ++index) {
    mask = (mask << 1U) | (left.argument_hashes[index] != right.argument_hashes[index] ? 1U : 0U);
  }
  return mask;
}

/// Two children of one procedure.
struct Candidate {
  int difference_count = 0;
  std::uint32_t difference_mask = 0;
  std::size_t index = 0;
  std::size_t position = 0;

  auto operator<=>(const Candidate&) const = default;
};

/// Takes each of `candidates` whose children are free. Returns the sum of their differences too.
std::pair<int, Matches> take_candidates(const std::vector<Candidate>& candidates,
                                        std::size_t current_count, std::size_t earlier_count) {
  Matches matches(current_count);
  std::vector<bool> is_taken(earlier_count);
  int difference_count = 0;
  for (const Candidate& candidate : candidates) {
    if (!matches[candidate.index] && !is_taken[candidate.position]) {
      matches[candidate.index] = static_cast<std::int32_t>(candidate.position);
      is_taken[candidate.position] = true;
      difference_count += candidate.difference_count;
    }
  }
  return {difference_count, std::move(matches)};
}

/// Pairs children of one procedure, first those with the fewest different arguments. Equal leading
/// arguments break a tie, unless the children's order gives fewer differences in all.
Matches match_children(const std::vector<ChildSignature>& current, const RetryPlan& plan) {
  const std::vector<ChildSignature>& earlier = plan.children;
  // A run that has seen its own earlier writes may have derived other arguments from them.
  const bool needs_equal_arguments = plan.committed_root && !plan.committed_root->undo_writes;
  std::vector<Candidate> candidates;
  for (std::size_t index = 0; index < current.size(); ++index) {
    for (std::size_t position = 0; position < earlier.size(); ++position) {
      if (current[index].action_hash == 0 ||
          current[index].action_hash != earlier[position].action_hash) {
        continue;
      }
      if (const std::uint32_t mask = compare_arguments(current[index], earlier[position]);
          mask == 0 || !needs_equal_arguments) {
        candidates.push_back({std::popcount(mask), mask, index, position});
      }
    }
  }
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.difference_count, candidate.index, candidate.position);
  });
  auto by_order = take_candidates(candidates, current.size(), earlier.size());
  std::ranges::sort(candidates);
  auto by_prefix = take_candidates(candidates, current.size(), earlier.size());
  return std::move(by_order.first < by_prefix.first ? by_order.second : by_prefix.second);
}

bool may_have_written(const state::EpisodeLink& link, std::int32_t position) {
  return link.has_committed(position) ||
         state::has_position(link.extension.retry.unknown_positions, position);
}

/// Fires only the children that have failed.
void select_failed_children(const state::EpisodeLink& link, Matches& positions) {
  for (std::optional<std::int32_t>& position : positions) {
    if (!position || may_have_written(link, *position) ||
        !state::has_position(link.extension.retry.failed_positions, *position)) {
      position.reset();
    }
  }
}

/// Fires every child that has not written, and enters it in `plan`.
void select_unwritten_children(const state::EpisodeLink& link,
                               std::vector<ChildSignature> signatures, RetryPlan& plan,
                               Matches& positions) {
  plan.children.resize(std::max(plan.children.size(), signatures.size()));
  for (std::size_t index = 0; index < signatures.size(); ++index) {
    std::optional<std::int32_t>& position = positions[index];
    if (signatures[index].action_hash == 0) {
      position = static_cast<std::int32_t>(index);
      continue;
    }
    // In data of format 2 or 3, a child has no signature, and its index is its position.
    if (!position && plan.children[index].action_hash == 0) {
      position = static_cast<std::int32_t>(index);
    }
    while (!position) {
      plan.children.emplace_back();
      if (const auto last = static_cast<std::int32_t>(plan.children.size() - 1);
          !may_have_written(link, last)) {
        position = last;
      }
    }
    if (may_have_written(link, *position)) {
      position.reset();
    } else {
      plan.children[*position] = std::move(signatures[index]);
    }
  }
}

Bytes encode_plan(RetryPlan& plan) {
  Bytes encoded = encode_bytes(plan);
  if (encoded.size() <= kMaxPlanBytes || !plan.committed_root) {
    return encoded;
  }
  plan.committed_root->undo_writes.reset();
  for (ChildSignature& child : plan.children) {
    child.rule_call.reset();
    child.stored_arguments.clear();
  }
  return encode_bytes(plan);
}

}  // namespace

RetryPlan decode_retry_plan(const state::RetryState& retry) {
  return decode_bytes<RetryPlan>(retry.plan).value_or(RetryPlan());
}

std::optional<CommittedRoot> find_committed_root(const Transaction& transaction) {
  if (!transaction.is_recheck()) {
    return std::nullopt;
  }
  std::optional<CommittedRoot> root =
      decode_retry_plan(transaction.episode->extension.retry).committed_root;
  if (root && root->undo_writes && transaction.catalog) {
    // A table may have been dropped since the root committed.
    std::erase_if(*root->undo_writes, [&](const program::Write& write) {
      return transaction.catalog->find_table(program::get_table_id(write.key)) == nullptr;
    });
  }
  return root;
}

bool is_counted_child(const Transaction& parent, const program::Trigger& trigger) {
  return (!trigger.is_shadow || parent.lineage.is_shadow()) &&
         (!trigger.error || trigger.contingency);
}

bool has_probe_written(const Transaction& probe) {
  const std::vector<program::Write>& writes = probe.attempt.run->effects.writes;
  const std::optional<CommittedRoot> root = find_committed_root(probe);
  return root && root->undo_writes ? encode_bytes(writes) != encode_bytes(*root->undo_writes)
                                   : !writes.empty();
}

void drop_recheck_writes(Transaction& recheck) {
  program::Effects& effects = recheck.attempt.run->effects;
  const RetryPlan plan = decode_retry_plan(recheck.episode->extension.retry);
  const Matches matches = match_children(make_signatures(recheck), plan);
  const StoredValues values = list_stored_values(effects.writes);
  const bool has_other_updates =
      hash_updates(recheck, *plan.committed_root) != plan.committed_root->update_hash;
  for (std::size_t child = 0; child < matches.size(); ++child) {
    if (!matches[child]) {
      continue;
    }
    program::Trigger& trigger = effects.triggers[child];
    const ChildSignature& committed = plan.children[*matches[child]];
    if (const std::optional<RuleCall>& call = committed.rule_call;
        call && call->parameter_hash == hash_parameters(*recheck.catalog, *call) &&
        (has_other_updates || !trigger.rule.empty() ||
         has_dropped_argument(trigger, committed, values))) {
      trigger.invocation = call->invocation;
      trigger.contingency = call->contingency;
      trigger.site = call->site;
    }
  }
  effects.writes.clear();
  effects.guards.clear();
  effects.arming_changes.clear();
}

ChildSelection select_children(Transaction& root) {
  const state::EpisodeLink& link = *root.episode;
  Run& run = *root.attempt.run;
  std::vector<program::Trigger>& triggers = run.effects.triggers;
  const bool has_writes = !run.effects.writes.empty() || !run.completion.shadow_writes.empty();
  // Once the only action has written, nothing is left to retry.
  if (link.is_first_run() && !has_writes && triggers.size() == 1) {
    return {{0}};
  }
  std::vector<ChildSignature> signatures = make_signatures(root);
  RetryPlan plan = decode_retry_plan(link.extension.retry);
  ChildSelection selection{match_children(signatures, plan)};
  if (plan.committed_root) {
    select_failed_children(link, selection.positions);
    selection.parent_id = plan.committed_root->id;
    return selection;
  }
  for (const std::optional<std::int32_t>& position : selection.positions) {
    if (position) {
      selection.repeated_positions.push_back(*position);
    }
  }
  if (has_writes) {
    add_committed_calls(*root.catalog, run.effects, signatures);
  }
  select_unwritten_children(link, std::move(signatures), plan, selection.positions);
  if (has_writes) {
    plan.committed_root = {root.info.id, link.extension.contingency_id == root.info.id,
                           make_undo_writes(*root.catalog, run.reads, run.effects.writes)};
    plan.committed_root->update_hash = hash_updates(root, *plan.committed_root);
  }
  selection.plan = encode_plan(plan);
  return selection;
}

}  // namespace firmdb::txn
