#include "txn/child_matching.h"

#include <xxhash.h>

#include <bit>

#include "txn/procedure_summary.h"

namespace firmdb::txn {
namespace {

/// The site comes first, and further arguments share the last hash.
constexpr std::size_t kMaxArgumentHashCount = kMaskedArgumentCount + 2;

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

ArgumentMask find_different_arguments(const ChildSignature& left, const ChildSignature& right) {
  ArgumentMask mask = 0;
  for (std::size_t index = 0;
       index < std::min(left.argument_hashes.size(), right.argument_hashes.size()); ++index) {
    mask |= left.argument_hashes[index] != right.argument_hashes[index] ? 1U << index : 0U;
  }
  return mask;
}

/// The earlier children of one procedure.
struct Siblings {
  std::vector<std::size_t> positions;
  /// Those in which they differ.
  ArgumentMask arguments = 0;
  std::optional<ProcedureSummary> procedure;

  bool writes_other_rows(const Transaction& root, std::size_t index, ArgumentMask difference) {
    if (difference == 0 || positions.size() == 1) {
      return false;
    }
    if (!procedure) {
      procedure.emplace(*root.catalog,
                        root.attempt.run->effects.triggers[index].invocation.procedure);
    }
    return procedure->writes_other_rows(difference, arguments);
  }
};

absl::flat_hash_map<std::uint64_t, Siblings> group_siblings(const RetryPlan& plan) {
  absl::flat_hash_map<std::uint64_t, Siblings> groups;
  for (std::size_t position = 0; position < plan.children.size(); ++position) {
    if (const ChildSignature& child = plan.children[position]; child.action_hash != 0) {
      Siblings& siblings = groups[child.action_hash];
      siblings.positions.push_back(position);
      siblings.arguments |=
          find_different_arguments(child, plan.children[siblings.positions.front()]);
    }
  }
  return groups;
}

enum class Relation : std::uint8_t { kSameRows, kSubstitute, kOtherRows };

/// Two children of one procedure.
struct Candidate {
  Relation relation = Relation::kSameRows;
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

std::vector<Candidate> list_candidates(const Transaction& root,
                                       const std::vector<ChildSignature>& current,
                                       const RetryPlan& plan) {
  // A run that has seen its own earlier writes may have derived other arguments from them.
  const bool needs_equal_arguments = plan.committed_root && !plan.committed_root->undo_writes;
  auto groups = group_siblings(plan);
  std::vector<Candidate> candidates;
  for (std::size_t index = 0; index < current.size(); ++index) {
    Siblings& siblings = groups[current[index].action_hash];
    for (const std::size_t position : siblings.positions) {
      const ChildSignature& earlier = plan.children[position];
      const std::uint32_t mask = compare_arguments(current[index], earlier);
      if (mask != 0 && needs_equal_arguments) {
        continue;
      }
      Relation relation = Relation::kSameRows;
      if (siblings.writes_other_rows(root, index,
                                     find_different_arguments(current[index], earlier))) {
        relation = may_have_written(*root.episode, static_cast<std::int32_t>(position))
                       ? Relation::kOtherRows
                       : Relation::kSubstitute;
      }
      candidates.push_back({relation, std::popcount(mask), mask, index, position});
    }
  }
  return candidates;
}

}  // namespace

std::vector<ChildSignature> make_signatures(const Transaction& root) {
  ByteWriter scratch;
  std::vector<ChildSignature> signatures;
  for (const program::Trigger& trigger : root.attempt.run->effects.triggers) {
    signatures.push_back(is_counted_child(root, trigger) ? make_signature(trigger, scratch)
                                                         : ChildSignature());
  }
  return signatures;
}

bool may_have_written(const state::EpisodeLink& link, std::int32_t position) {
  return link.has_committed(position) ||
         state::has_position(link.extension.retry.unknown_positions, position);
}

Matches match_children(const Transaction& root, const std::vector<ChildSignature>& current,
                       const RetryPlan& plan) {
  std::vector<Candidate> candidates = list_candidates(root, current, plan);
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.relation, candidate.difference_count, candidate.index,
                      candidate.position);
  });
  auto by_order = take_candidates(candidates, current.size(), plan.children.size());
  std::ranges::sort(candidates);
  auto by_prefix = take_candidates(candidates, current.size(), plan.children.size());
  return std::move(by_order.first < by_prefix.first ? by_order.second : by_prefix.second);
}

}  // namespace firmdb::txn
