#include "bench/record/firing_index.h"

#include <algorithm>

#include "bench/record/parallel.h"

namespace firmdb::bench {
namespace {

void assign_entry(const FiredRecord*& entry, const FiredRecord& fired) {
  if (entry == nullptr ||
      (entry->answer.status != Status::kCommitted && fired.answer.status == Status::kCommitted)) {
    entry = &fired;
  }
}

/// Writes only the entries whose origin is `site`, so sites can be indexed in parallel.
void index_site(const Trace& trace, const SiteRecord& site, FiringIndex& index) {
  for (const FiredRecord& check : site.firing_checks) {
    const EventIndex event = find_event(trace, check.subject, check.event_time);
    if (event != kNoIndex && trace.sensors[check.subject].site == site.site) {
      assign_entry(index.checks[event], check);
    }
  }
  for (const FiredRecord& fired : site.actions) {
    const Action& action = trace.actions[fired.subject];
    const EventIndex event = find_action_event(trace, fired);
    if (event != kNoIndex && action.origin == site.site) {
      const std::uint32_t position = fired.subject - trace.rules[action.rule].first_action;
      assign_entry(index.actions[trace.events[event].first_instance + position], fired);
    }
  }
}

}  // namespace

bool is_inline(Coupling coupling) {
  return coupling == Coupling::kImmediate || coupling == Coupling::kDeferred;
}

FiringIndex index_firings(const Trace& trace, const RunRecord& record, Coupling coupling) {
  FiringIndex index;
  index.checks.resize(trace.events.size());
  index.actions.resize(trace.instance_count);
  run_in_parallel(record.size(), [&](std::size_t site) { index_site(trace, record[site], index); });
  for (std::size_t event = 0; is_inline(coupling) && event < trace.events.size(); ++event) {
    std::fill_n(index.actions.data() + trace.events[event].first_instance,
                trace.rules[trace.events[event].rule].action_count, index.checks[event]);
  }
  return index;
}

EventIndex find_action_event(const Trace& trace, const FiredRecord& action) {
  const Rule& rule = trace.rules[trace.actions[action.subject].rule];
  return find_event(trace, rule.readings.front(), action.event_time);
}

bool is_guard_failure(ActionKind kind, const AnswerRecord& answer) {
  return answer.status == Status::kAborted &&
         ((kind == ActionKind::kGuardedUpdate && answer.reason == Reason::kConstraintViolation) ||
          (kind == ActionKind::kTransfer && answer.reason == Reason::kRaisedException));
}

}  // namespace firmdb::bench
