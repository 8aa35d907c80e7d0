#include "program/executor.h"

#include "base/codec.h"
#include "program/explainer.h"
#include "program/guards.h"
#include "program/interpreter.h"
#include "program/readings.h"
#include "program/result.h"
#include "program/row_store.h"
#include "program/statement_trace.h"
#include "program/write_limits.h"

namespace firmdb::program {
namespace {

void run_deferred_children(Execution& execution) {
  std::vector<Invocation>& deferred = execution.effects->deferred;
  execution.is_in_inline_child = true;
  // With reads pending, the list may lack children or arguments.
  while (!deferred.empty() && !execution.error && !execution.store->has_pending_reads()) {
    for (const Invocation& child : std::exchange(deferred, {})) {
      execution.inline_rules = child.inline_rules;
      if (const Program* procedure = execution.context->catalog->find_procedure(child.procedure)) {
        run_code(execution, *procedure->code,
                 bind_arguments(execution, *procedure, child.arguments));
      } else {
        execution.set_error(Reason::kCatalogChanged, "procedure {} was dropped", child.procedure);
      }
    }
  }
}

bool has_assumptions(const Effects& effects) {
  const auto is_relative = [](const Assignment& assignment) {
    return assignment.kind != AssignmentKind::kSet;
  };
  return !effects.guards.empty() || std::ranges::any_of(effects.writes, [&](const Write& write) {
    return std::ranges::any_of(write.assignments, is_relative);
  });
}

/// An error may follow from a wrong prediction. A run that writes nothing is faster with a snapshot
/// than with votes.
bool needs_exact_branches(const ExecutionResult& outcome, const Effects& effects) {
  return (outcome.status == ExecutionStatus::kFailed ||
          (outcome.status == ExecutionStatus::kCompleted && effects.writes.empty())) &&
         std::ranges::any_of(effects.guards, &GuardedError::is_speculative);
}

/// Counts the earlier statements of an interactive transaction toward its limits.
void charge_earlier_effects(Execution& execution) {
  for (const GuardedError& guarded : execution.effects->guards) {
    execution.guard_bytes += estimate_guard_bytes(guarded.guard);
  }
  for (const Trigger& trigger : execution.effects->triggers) {
    (trigger.is_shadow ? execution.shadow_trigger_bytes : execution.trigger_bytes) +=
        encode_bytes(trigger).size();
  }
  for (const Invocation& child : execution.effects->deferred) {
    for (const Value& argument : child.arguments) {
      execution.trigger_bytes += sizeof(std::int64_t) + to_datum(argument).text_bytes;
    }
  }
}

template <typename Body>
ExecutionResult run_execution(const ExecutionContext& context, ReadSource& source, Effects& effects,
                              Body body) {
  ExecutionResult outcome;
  Execution execution;
  execution.context = &context;
  execution.max_steps = context.max_steps;
  execution.effects = &effects;
  execution.result = &outcome.result;
  RowStore store(execution, source);
  execution.store = &store;
  charge_earlier_effects(execution);
  body(execution);
  if (!store.has_pending_reads()) {
    finalize_readings(execution);
    check_shard_writes(execution, store.get_written_bytes());
  }
  // Invariant: a run completes only if it has run every statement on known values.
  if (!store.has_pending_reads() && (execution.is_suspended || execution.has_unknown_value)) {
    execution.set_error(Reason::kDataError,
                        "internal error: a value is unknown, although no read is pending");
  }
  if (store.has_pending_reads()) {
    // An error is not final yet: the missing rows may cause an earlier one, or avoid it.
    outcome.status = ExecutionStatus::kNeedsRows;
  } else if (execution.error) {
    outcome = {ExecutionStatus::kFailed, std::move(*execution.error),
               std::move(execution.awaited_reading)};
    outcome.is_snapshot_outdated = execution.is_snapshot_outdated;
    outcome.is_error_speculative =
        execution.is_error_speculative && execution.step_count <= execution.max_steps;
  }
  outcome.step_count = execution.step_count;
  outcome.needs_paging = execution.needs_paging;
  return outcome;
}

ExecutionResult run_program(const Program& program, const Row& arguments,
                            const ExecutionContext& context, ReadSource& source, Effects& effects) {
  return run_execution(context, source, effects, [&](Execution& execution) {
    if (context.trace != nullptr) [[unlikely]] {
      context.trace->begin_run(effects);
    }
    execution.can_defer_selects = program.can_write;
    execution.root_code = program.code.get();
    check_privileges(execution, *program.code);
    const bool has_hold_off = context.firing_options != nullptr && program.can_write;
    const bool is_hold_off_free = has_hold_off && check_hold_off(execution);
    Datum* const variables = bind_arguments(execution, program, arguments);
    run_code(execution, *program.code, variables);
    append_output_parameters(execution, *program.code, variables);
    if (context.is_final) {
      run_deferred_children(execution);
    }
    finish_result(execution);
    effects.owns_hold_off = has_hold_off && !effects.writes.empty();
    if (effects.owns_hold_off && is_hold_off_free) {
      start_hold_off(execution);
    }
    if (!execution.store->has_pending_reads()) {
      execution.result->columns = program.result_columns;
    }
  });
}

}  // namespace

ExecutionResult execute_program(const Program& program, const Row& arguments,
                                const ExecutionContext& context, ReadSource& source,
                                Effects& effects) {
  if (program.code->explained) [[unlikely]] {
    return explain_program(*program.code->explained, arguments, context, source, effects);
  }
  const bool can_assume = context.use_intents && program.can_write;
  // Empty, except in an interactive transaction.
  Effects initial_effects = can_assume ? effects : Effects{};

  ExecutionResult outcome = run_program(program, arguments, context, source, effects);
  if (context.use_speculation && needs_exact_branches(outcome, effects)) {
    ExecutionContext reading_context = context;
    reading_context.use_speculation = false;
    effects = initial_effects;
    outcome = run_program(program, arguments, reading_context, source, effects);
  }
  if (outcome.status == ExecutionStatus::kFailed && can_assume &&
      (outcome.is_error_speculative ||
       (has_assumptions(effects) && outcome.error.reason != Reason::kLimitExceeded))) {
    // The error was reached under assumptions that may not hold. An exact run finds the first one.
    ExecutionContext exact_context = context;
    exact_context.use_intents = false;
    effects = std::move(initial_effects);
    outcome = run_program(program, arguments, exact_context, source, effects);
  }
  return outcome;
}

std::vector<Trigger> predict_triggers(const Program& program, const Row& arguments,
                                      const ExecutionContext& context, ReadSource& source,
                                      std::size_t& step_count) {
  Effects effects;
  const ExecutionResult outcome =
      run_execution(context, source, effects, [&](Execution& execution) {
        execution.is_predicting = true;
        run_code(execution, *program.code, bind_arguments(execution, program, arguments));
        if (execution.error || execution.is_suspended) {
          effects.triggers.clear();
        }
      });
  step_count += outcome.step_count;
  return std::move(effects.triggers);
}

ExecutionResult execute_deferred(const ExecutionContext& context, ReadSource& source,
                                 Effects& effects) {
  return run_execution(context, source, effects, run_deferred_children);
}

}  // namespace firmdb::program
