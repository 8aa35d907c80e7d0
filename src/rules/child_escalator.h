// Raises the running children of a rule's firing to the criticality that their parent's procedure
// gives them for a later sample, which the rule skips until they have outcomes.
#pragma once

#include "rules/episode_prober.h"
#include "rules/firing_order.h"

namespace firmdb::rules {

class ChildEscalator {
 public:
  ChildEscalator(txn::Coordinator& coordinator, FiringOrder& order)
      : coordinator_(coordinator), order_(order) {}

  /// Whether a running child of `rule` for the sensor could become more critical, and no probe for
  /// it is running.
  bool needs_probe(const program::Catalog& catalog, ByteView key, const program::Rule& rule);
  /// `root` is the firing that the skipped sample would have had.
  void start_probe(ByteView key, program::RuleId rule, const state::Firing& root);
  void poll();
  [[nodiscard]] bool has_work() const { return !finished_.empty(); }

 private:
  txn::Coordinator& coordinator_;
  FiringOrder& order_;
  absl::flat_hash_set<EpisodeId> probed_episodes_;
  /// With the children that each probe would have triggered.
  std::vector<std::pair<EpisodeId, std::vector<state::Firing>>> finished_;
};

}  // namespace firmdb::rules
