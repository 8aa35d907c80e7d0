#include "bench/checker/passes.h"
#include "bench/record/firing_index.h"

namespace firmdb::checker {
namespace {

/// Whether a stream on which the outcome of `child` can appear has announced a gap.
bool may_be_in_gap(const Context& context, const Transaction& parent, bench::ActionIndex child) {
  const History& history = context.history;
  return history.may_lack_records(context.trace.actions[child].origin, parent.start) ||
         (history.may_lack_records(parent.origin, parent.start) &&
          may_run_at_parents_home(context, {.start = parent.start, .subject = child}));
}

/// Every firing of a committed parent must have an outcome.
void check_children(const Context& context) {
  const bench::Trace& trace = context.trace;
  const bench::FiringIndex outcomes =
      bench::index_firings(trace, context.history.sites, context.history.coupling);
  context.table.visit_transactions([&](const Transaction& parent) {
    if (!parent.is_fired() || !parent.is_committed ||
        (parent.role == Role::kAction && trace.actions[parent.subject].child_count == 0)) {
      return;
    }
    const bench::Event* const event = find_root_event(trace, parent);
    if (event == nullptr) {
      return;
    }
    const bench::Rule& rule = trace.rules[event->rule];
    const bench::ActionIndex parent_index =
        parent.role == Role::kAction ? parent.subject : bench::kNoIndex;
    for (std::uint32_t position = 0; position < rule.action_count; ++position) {
      const bench::Action& child = trace.actions[rule.first_action + position];
      if (child.parent == parent_index &&
          outcomes.actions[event->first_instance + position] == nullptr &&
          !may_be_in_gap(context, parent, rule.first_action + position)) {
        context.violations.add_violation(
            ViolationKind::kTimeliness, "action {} has no outcome at site {} although {} committed",
            rule.first_action + position, child.origin, parent);
      }
    }
  });
}

std::vector<bool> mark_answered(const std::vector<bench::SubmittedRecord>& records,
                                std::size_t subject_count) {
  std::vector<bool> is_answered(subject_count);
  for (const bench::SubmittedRecord& record : records) {
    is_answered[record.subject] = true;
  }
  return is_answered;
}

/// Every transaction in the site's schedule must have an answer.
void check_submitted(const Context& context, const bench::SiteRecord& record) {
  const auto report_missing = [&](std::string_view role, std::size_t index, Duration start) {
    context.violations.add_violation(ViolationKind::kTimeliness,
                                     "{} {} (origin {}, start {} us) has no answer", role, index,
                                     record.site, start.count());
  };
  const std::vector<Duration>& check_times = context.trace.sites[record.site].check_times;
  std::vector<bool> is_answered = mark_answered(record.checks, check_times.size());
  for (std::size_t index = 0; index < check_times.size(); ++index) {
    if (!is_answered[index]) {
      report_missing("check", index, check_times[index]);
    }
  }
  const std::vector<bench::BackgroundTransaction>& background = context.trace.background;
  is_answered = mark_answered(record.background, background.size());
  for (std::size_t index = 0; index < background.size(); ++index) {
    if (background[index].origin == record.site && !is_answered[index]) {
      report_missing("background transaction", index, background[index].start);
    }
  }
}

}  // namespace

void check_completeness(const Context& context) {
  if (!bench::is_inline(context.history.coupling)) {
    check_children(context);
  }
  for (const bench::SiteRecord& record : context.history.sites) {
    check_submitted(context, record);
  }
}

}  // namespace firmdb::checker
