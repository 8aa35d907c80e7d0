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

void index_action(const Trace& trace, const FiredRecord& fired, FiringIndex& index) {
  if (const EventIndex event = find_action_event(trace, fired); event != kNoIndex) {
    const Rule& rule = trace.rules[trace.actions[fired.subject].rule];
    const std::uint32_t position = fired.subject - rule.first_action;
    assign_entry(index.actions[trace.events[event].first_instance + position], fired);
  }
}

/// Writes only the entries whose origin is `site`, so sites can be indexed in parallel. Returns the
/// actions that ran at `site`, their parent's home, because their origin was unreachable.
std::vector<const FiredRecord*> index_site(const Trace& trace, const SiteRecord& site,
                                           FiringIndex& index) {
  for (const FiredRecord& check : site.firing_checks) {
    const EventIndex event = find_event(trace, check.subject, check.event_time);
    if (event != kNoIndex && trace.sensors[check.subject].site == site.site) {
      assign_entry(index.checks[event], check);
    }
  }
  std::vector<const FiredRecord*> relocated_actions;
  for (const FiredRecord& fired : site.actions) {
    if (trace.actions[fired.subject].origin == site.site) {
      index_action(trace, fired, index);
    } else {
      relocated_actions.push_back(&fired);
    }
  }
  return relocated_actions;
}

}  // namespace

bool is_inline(Coupling coupling) {
  return coupling == Coupling::kImmediate || coupling == Coupling::kDeferred;
}

FiringIndex index_firings(const Trace& trace, const RunRecord& record, Coupling coupling) {
  FiringIndex index;
  index.checks.resize(trace.events.size());
  index.actions.resize(trace.instance_count);
  std::vector<std::vector<const FiredRecord*>> relocated_actions(record.size());
  run_in_parallel(record.size(), [&](std::size_t site) {
    relocated_actions[site] = index_site(trace, record[site], index);
  });
  for (const auto& actions : relocated_actions) {
    for (const FiredRecord* fired : actions) {
      index_action(trace, *fired, index);
    }
  }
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
