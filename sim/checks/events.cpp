#include "sim/checks/checks.h"

namespace firmdb::sim {

void check_events(const Audit& audit) {
  if (!audit.is_history_complete()) {
    return;
  }
  const std::optional<Criticality>& min_criticality = audit.options.engine.event_log_criticality;
  for (const auto& [shard, events] : audit.history.final_events) {
    auto event = events.begin();
    for (const auto& entry : audit.history.subscriptions.at(get_site(shard)).outcomes.entries) {
      const Outcome& outcome = entry.record;
      if (outcome.decision.status == Status::kOutcomeUnknown ||
          entry.source.shard_index != get_shard_index(shard)) {
        continue;
      }
      const bool is_report = outcome.decision.error.reason == Reason::kRetryAbandoned;
      const Row expected{to_string(outcome.info.id),
                         std::string(to_string(outcome.decision.status)),
                         outcome.decision.decided_at, !outcome.firing_reading};
      const bool is_recorded = event != events.end() && event->front() == expected.front();
      if (is_report ||
          (!outcome.info.id.is_from_client() && outcome.info.criticality >= min_criticality)) {
        audit.findings.expect(is_recorded && *event == expected, "events.completeness",
                              "the event log of shard {} lacks or misstates {}", shard, outcome);
      }
      event += is_recorded ? 1 : 0;
    }
    audit.findings.expect(event == events.end(), "events.order",
                          "the event log of shard {} has {} events that match no outcome in order",
                          shard, events.end() - event);
  }
}

}  // namespace firmdb::sim
