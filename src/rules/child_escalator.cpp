#include "rules/child_escalator.h"

#include "program/retry_shape.h"

namespace firmdb::rules {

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
  coordinator_.start_probe(root, [this, id](std::optional<txn::ProbeResult> result) {
    finished_.emplace_back(id, result ? std::move(result->children) : std::vector<state::Firing>());
  });
}

void ChildEscalator::poll() {
  for (const auto& [id, probed_children] : std::exchange(finished_, {})) {
    probed_episodes_.erase(id);
    const std::vector<TransactionInfo> running_children = order_.list_children(id.first, id.second);
    Criticality criticality = 0;
    for (const state::Firing& firing : probed_children) {
      const TransactionInfo probed = firing.decode_info();
      // They delay each child of the sample, except one that has written, which has a link.
      const bool is_raised = std::ranges::any_of(
          running_children,
          [&](const TransactionInfo& child) { return child.criticality < probed.criticality; });
      if (is_raised && !firing.episode) {
        criticality = std::max(criticality, probed.criticality);
      }
    }
    if (criticality > 0) {
      order_.raise_families(id.first, id.second, criticality);
    }
  }
}

}  // namespace firmdb::rules
