#include "bench/checker/passes.h"

namespace firmdb::checker {
namespace {

void check_parent(const Context& context, const Transaction& child) {
  const bench::Action& action = context.trace.actions[child.subject];
  const bool is_direct = action.parent == bench::kNoIndex;
  const bench::SensorIndex sensor = get_firing_sensor(context.trace, child);
  const SiteId parent_origin =
      is_direct ? context.trace.sensors[sensor].site : context.trace.actions[action.parent].origin;
  const Transaction* const parent = context.table.find_transaction(child.parent);
  if (parent == nullptr && context.history.may_lack_records(parent_origin, child.start)) {
    return;
  }
  if (parent == nullptr || !parent->is_committed) {
    context.violations.add_violation(ViolationKind::kCausality,
                                     "{} committed but its parent {} did not", child,
                                     to_string(child.parent));
  } else if (parent->role != (is_direct ? Role::kFiringCheck : Role::kAction) ||
             parent->subject != (is_direct ? sensor : action.parent) ||
             parent->start != child.start) {
    context.violations.add_violation(ViolationKind::kCausality,
                                     "{} names the parent {}, which does not trigger it", child,
                                     *parent);
  } else if (child.timestamp < parent->timestamp) {
    context.violations.add_violation(ViolationKind::kSerializability,
                                     "{} is serialized before its parent {}", child, *parent);
  }
}

}  // namespace

bench::SensorIndex get_firing_sensor(const bench::Trace& trace, const Transaction& transaction) {
  return transaction.role == Role::kFiringCheck
             ? transaction.subject
             : trace.rules[trace.actions[transaction.subject].rule].readings.front();
}

const bench::Event* find_root_event(const bench::Trace& trace, const Transaction& transaction) {
  const bench::SensorIndex sensor = get_firing_sensor(trace, transaction);
  const bench::EventIndex index = bench::find_event(trace, sensor, transaction.start);
  if (index == bench::kNoIndex) {
    return nullptr;
  }
  // If the first reading was lost or had expired, a later sample with the event's value fires.
  const bench::Event& event = trace.events[index];
  const bool is_published =
      event.t0 == transaction.start || find_delivery_time(trace, sensor, transaction.start);
  return is_published ? &event : nullptr;
}

void check_causality(const Context& context) {
  std::vector<std::atomic<bool>> committed_instances(context.trace.instance_count);
  context.table.visit_transactions([&](const Transaction& transaction) {
    if (!transaction.is_fired() || !transaction.is_committed) {
      return;
    }
    const auto report_problem = [&](std::string_view problem) {
      context.violations.add_violation(ViolationKind::kCausality, "{} committed {}", transaction,
                                       problem);
    };
    const bench::Event* const event = find_root_event(context.trace, transaction);
    if (event == nullptr) {
      report_problem("without an event");
      return;
    }
    const bench::Rule& rule = context.trace.rules[event->rule];
    if (rule.rolls_back) {
      report_problem("although its rule's check rolls back");
    }
    if (transaction.role != Role::kAction) {
      return;
    }
    if (committed_instances[event->first_instance + transaction.subject - rule.first_action]
            .exchange(true)) {
      report_problem("twice for one event");
    }
    if (transaction.answer != nullptr) {
      check_parent(context, transaction);
    }
  });
}

}  // namespace firmdb::checker
