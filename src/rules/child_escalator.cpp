#include "rules/child_escalator.h"

#include "program/retry_shape.h"

namespace firmdb::rules {
namespace {

/// `child` is from the probe of a root with `scope`.
bool may_have_written(const state::RetryScope& scope, const state::Firing& child) {
  if (!child.episode || scope.is_incomplete) {
    return child.episode.has_value();
  }
  const ByteView key = child.episode->action_key;
  if (const std::optional<state::KeyState> state = scope.find_state(key)) {
    return *state >= state::KeyState::kUnknown;
  }
  // A key outside the set can be a written action with other arguments, or for the next feeder.
  return std::ranges::any_of(scope.entries, [&](const state::RetryScope::Entry& entry) {
    return entry.state >= state::KeyState::kUnknown &&
           state::decode_action_key(entry.key).procedure == state::decode_action_key(key).procedure;
  });
}

}  // namespace

bool ChildEscalator::needs_probe(const program::Catalog& catalog, ByteView key,
                                 const program::Rule& rule) {
  const Criticality max_criticality = get_retry_shape(catalog, rule.procedure).max_criticality;
  return max_criticality > 0 && !probed_episodes_.contains(EpisodeId(key, rule.id)) &&
         std::ranges::any_of(order_.list_children(key, rule.id), [&](const TransactionInfo& child) {
           return child.criticality < max_criticality;
         });
}

void ChildEscalator::start_probe(ByteView key, program::RuleId rule, const state::Firing& root) {
  const EpisodeId id(key, rule);
  probed_episodes_.insert(id);
  coordinator_.start_probe(root, [this, id, scope = root.episode->extension.retry](
                                     std::variant<txn::ProbeResult, Error> result) {
    auto* const finished = std::get_if<txn::ProbeResult>(&result);
    auto children =
        finished != nullptr ? std::move(finished->children) : std::vector<state::Firing>();
    // The running children delay each child of the sample, except one that has written.
    std::erase_if(children,
                  [&](const state::Firing& child) { return may_have_written(scope, child); });
    finished_.emplace_back(id, std::move(children));
  });
}

void ChildEscalator::poll() {
  for (const auto& [id, probed_children] : std::exchange(finished_, {})) {
    probed_episodes_.erase(id);
    const std::vector<TransactionInfo> running_children = order_.list_children(id.first, id.second);
    Criticality criticality = 0;
    for (const state::Firing& firing : probed_children) {
      const TransactionInfo probed = firing.decode_info();
      const bool is_raised = std::ranges::any_of(
          running_children,
          [&](const TransactionInfo& child) { return child.criticality < probed.criticality; });
      if (is_raised) {
        criticality = std::max(criticality, probed.criticality);
      }
    }
    if (criticality > 0) {
      order_.raise_families(id.first, id.second, criticality);
    }
  }
}

}  // namespace firmdb::rules
