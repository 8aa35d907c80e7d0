#include "txn/retry_plan.h"

#include <xxhash.h>

#include <numeric>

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
  if (!trigger.rule.empty()) {
    signature.rule_call = {trigger.invocation, trigger.contingency, trigger.site};
  }
  return signature;
}

std::size_t count_differences(const ChildSignature& left, const ChildSignature& right) {
  if (left.argument_hashes.size() != right.argument_hashes.size()) {
    return kMaxArgumentHashCount;
  }
  return std::transform_reduce(left.argument_hashes.begin(), left.argument_hashes.end(),
                               right.argument_hashes.begin(), std::size_t{0}, std::plus(),
                               std::not_equal_to());
}

/// Pairs children of one procedure: first those with the fewest different arguments, then in order.
Matches match_children(const std::vector<ChildSignature>& current,
                       const std::vector<ChildSignature>& earlier, std::size_t max_differences) {
  std::vector<std::tuple<std::size_t, std::size_t, std::size_t>> pairs;
  for (std::size_t index = 0; index < current.size(); ++index) {
    for (std::size_t position = 0; position < earlier.size(); ++position) {
      if (current[index].action_hash != 0 &&
          current[index].action_hash == earlier[position].action_hash) {
        pairs.emplace_back(count_differences(current[index], earlier[position]), index, position);
      }
    }
  }
  std::ranges::sort(pairs);
  Matches matches(current.size());
  std::vector<bool> is_taken(earlier.size());
  for (const auto& [differences, index, position] : pairs) {
    if (differences <= max_differences && !matches[index] && !is_taken[position]) {
      matches[index] = static_cast<std::int32_t>(position);
      is_taken[position] = true;
    }
  }
  return matches;
}

bool may_have_written(const state::EpisodeLink& link, std::int32_t position) {
  return link.has_committed(position) ||
         state::has_position(link.extension.retry.unknown_positions, position);
}

/// Fires only the children that have failed.
void select_failed_children(const state::EpisodeLink& link, const RetryPlan& plan,
                            std::vector<program::Trigger>& triggers, Matches& positions) {
  for (std::size_t index = 0; index < triggers.size(); ++index) {
    std::optional<std::int32_t>& position = positions[index];
    if (!position || may_have_written(link, *position) ||
        !state::has_position(link.extension.retry.failed_positions, *position)) {
      position.reset();
    } else if (const std::optional<RuleCall>& call = plan.children[*position].rule_call) {
      triggers[index].invocation = call->invocation;
      triggers[index].contingency = call->contingency;
      triggers[index].site = call->site;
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
  }
  return encode_bytes(plan);
}

}  // namespace

RetryPlan decode_retry_plan(const state::RetryState& retry) {
  return decode_bytes<RetryPlan>(retry.plan).value_or(RetryPlan());
}

std::optional<CommittedRoot> find_committed_root(const Transaction& transaction) {
  return transaction.is_recheck()
             ? decode_retry_plan(transaction.episode->extension.retry).committed_root
             : std::nullopt;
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
  ByteWriter scratch;
  std::vector<ChildSignature> signatures;
  signatures.reserve(triggers.size());
  for (const program::Trigger& trigger : triggers) {
    const bool is_counted = !trigger.is_shadow || root.lineage.is_shadow();
    signatures.push_back(is_counted ? make_signature(trigger, scratch) : ChildSignature());
  }
  RetryPlan plan = decode_retry_plan(link.extension.retry);
  // A run that has seen its own earlier writes may have derived other arguments from them.
  const bool needs_equal_arguments = plan.committed_root && !plan.committed_root->undo_writes;
  ChildSelection selection{
      match_children(signatures, plan.children, needs_equal_arguments ? 0 : kMaxArgumentHashCount)};
  if (plan.committed_root) {
    select_failed_children(link, plan, triggers, selection.positions);
    selection.parent_id = plan.committed_root->id;
    return selection;
  }
  select_unwritten_children(link, std::move(signatures), plan, selection.positions);
  if (has_writes) {
    plan.committed_root = {root.info.id, link.extension.contingency_id == root.info.id,
                           make_undo_writes(*root.catalog, run.reads, run.effects.writes)};
  }
  selection.plan = encode_plan(plan);
  return selection;
}

}  // namespace firmdb::txn
