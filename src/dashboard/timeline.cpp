#include "dashboard/timeline.h"

#include <fmt/format.h>

#include <algorithm>

#include "dashboard/json.h"
#include "session/explanation.h"

namespace firmdb::dashboard {
namespace {

/// decided_at_ms is Unix time. Other times are offsets from the root event.
Json describe_outcome(const Outcome& outcome) {
  const TransactionInfo& info = outcome.info;
  const Decision& decision = outcome.decision;
  Json description = {{"id", to_string(info.id)},
                      {"site", info.id.get_home()},
                      {"status", to_string(decision.status)},
                      {"reason", to_string(decision.error.reason)}};
  if (session::is_record_missing(outcome)) {
    description.update({{"status", session::describe_missing_record(outcome)},
                        {"message", decision.error.message}});
    return description;
  }
  // The role may not read the details, or the site did not answer.
  if (info.event_time == WallTime{} || decision.status == Status::kOutcomeUnknown) {
    return description;
  }
  const auto get_offset = [&](WallTime time) {
    return Milliseconds(time - info.event_time).count();
  };
  const auto add_stage = [&](std::string_view name, WallTime end_time) {
    description["stages"].push_back({{"name", name}, {"end_ms", get_offset(end_time)}});
  };
  description.update(
      {{"procedure", info.procedure},
       {"rule", info.rule},
       {"reading_table", outcome.firing_reading ? outcome.firing_reading->table : ""},
       {"criticality", info.criticality},
       {"decided_at_ms", Milliseconds(decision.decided_at.time_since_epoch()).count()},
       {"deadline_ms", get_offset(info.deadline)}});
  const Timeline& timeline = decision.timeline;
  if (timeline.attempt_count > 0) {
    add_stage("wait", timeline.started_at);
  }
  for (const auto& [name, offset] :
       {std::pair("execute", timeline.executed), std::pair("vote", timeline.voted),
        std::pair("propose", timeline.proposed)}) {
    if (offset != Duration::zero()) {
      add_stage(name, timeline.started_at + offset);
    }
  }
  add_stage("decide", decision.decided_at);
  return description;
}

}  // namespace

std::string fetch_timeline(Client& client, TransactionId id) {
  const std::vector<Outcome> ancestry = session::fetch_ancestry(client, id);
  Json transactions = Json::array();
  std::transform(ancestry.rbegin(), ancestry.rend(), std::back_inserter(transactions),
                 describe_outcome);
  return serialize_json(
      {{"transactions", transactions}, {"explanation", session::format_explanation(ancestry)}});
}

}  // namespace firmdb::dashboard
