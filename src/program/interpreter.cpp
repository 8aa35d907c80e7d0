#include "program/interpreter.h"

#include <boost/hana/functional/overload.hpp>

#include "program/evaluator.h"
#include "program/guards.h"
#include "program/operators.h"
#include "program/queries.h"
#include "program/record_fields.h"
#include "program/row_store.h"
#include "program/rule_arming.h"
#include "program/sample_spread.h"
#include "program/speculation.h"
#include "program/statement_trace.h"
#include "program/triggers.h"

namespace firmdb::program {
namespace {

/// Whether an administrator runs `code` to load the rows of a backup.
bool is_authorized_restore(const Execution& execution, const Code& code) {
  const auto* const run =
      code.body.size() == 1 ? std::get_if<RunQuery>(&code.body.front().node) : nullptr;
  return run != nullptr && run->query->is_restore && execution.context->role != nullptr &&
         execution.context->role->is_administrator;
}

/// Whether `is_match` holds for the node of any statement that contains no others.
template <typename Predicate>
bool has_statement(const StatementList& statements, const Predicate& is_match) {
  const auto has_match = boost::hana::overload(
      [&](const Block& block) { return has_statement(block.body, is_match); },
      [&](const Conditional& conditional) {
        return std::ranges::any_of(
                   conditional.branches,
                   [&](const Branch& branch) { return has_statement(branch.body, is_match); }) ||
               has_statement(conditional.otherwise, is_match);
      },
      [&](const auto& node) {
        if constexpr (requires { node.block; }) {
          return has_statement(node.block.body, is_match);
        } else {
          return is_match(node);
        }
      });
  return std::ranges::any_of(statements, [&](const Statement& statement) {
    return std::visit(has_match, statement.node);
  });
}

bool has_trigger(const StatementList& statements) {
  return has_statement(statements, boost::hana::overload([](const TriggerCall&) { return true; },
                                                         [](const Call& call) {
                                                           return call.procedure == nullptr ||
                                                                  !call.procedure->is_read_only;
                                                         },
                                                         [](const auto&) { return false; }));
}

bool has_write(const StatementList& statements) {
  return has_statement(
      statements, boost::hana::overload(
                      [](const RunQuery& run) { return run.query->kind != QueryKind::kSelect; },
                      [](const Call& call) { return call.procedure->can_write; },
                      [](const auto&) { return false; }));
}

/// Runs one activation of a procedure.
class Interpreter {
 public:
  explicit Interpreter(Execution& execution) : execution_(execution) {}

  void run_statements(const StatementList& statements) {
    for (const Statement& statement : statements) {
      if (!can_continue()) {
        return;
      }
      const TracedStep step(execution_, statement);
      std::visit([&](const auto& node) { run_node(node); }, statement.node);
    }
  }

 private:
  bool can_continue() {
    return execution_.charge_steps(1) && !execution_.is_suspended && pending_jump_ == nullptr;
  }

  /// Returns whether `value` is known, and otherwise suspends the run.
  bool require_known(Datum value) {
    execution_.is_suspended = execution_.is_suspended || value.is_unknown();
    return !value.is_unknown();
  }

  /// Returns whether a loop proceeds to its next iteration.
  bool run_block(const Block& block) {
    run_statements(block.body);
    if (pending_jump_ != nullptr && pending_jump_->label == block.label &&
        !std::exchange(pending_jump_, nullptr)->is_continue) {
      return false;
    }
    return can_continue();
  }

  void run_node(const Block& block) { run_block(block); }
  void run_node(const Jump& jump) { pending_jump_ = &jump; }
  void run_node(const RunQuery& statement) { run_query_statement(execution_, statement); }
  void run_node(const Call& call) { call_procedure(execution_, call, nullptr); }
  void run_node(const ArmingCall& call) { run_arming_call(execution_, call); }

  void run_node(const TriggerCall& call) {
    run_trigger_call(execution_, call, nullptr);
    execution_.variables[kFoundSlot] = make_boolean(true);
  }

  void run_node(const Assign& assign) {
    execution_.variables[assign.slot] = evaluate_lazily(execution_, *assign.value);
  }

  void run_node(const Raise& raise) {
    execution_.set_error(Reason::kRaisedException, "{}",
                         format_raise_message(execution_, raise).value_or(""));
  }

  void run_node(const Conditional& conditional) {
    for (const Branch& branch : conditional.branches) {
      ++execution_.step_count;
      Datum condition = evaluate_lazily(execution_, *branch.condition);
      const Raise* const raise = condition.is_known() ? nullptr : find_leading_raise(branch);
      if (raise != nullptr && add_guards(execution_, condition, false, *raise)) {
        continue;
      }
      if (!condition.is_known()) {
        // A transaction is expected to write, and to skip any other optional work.
        const bool is_likely = is_speculative(condition) && execution_.effects->writes.empty() &&
                               has_write(branch.body) && !has_write(conditional.otherwise);
        condition = decide_condition(execution_, condition, is_likely);
      }
      if (condition.is_unknown() && execution_.is_predicting) {
        condition = make_boolean(has_trigger(branch.body));
      }
      if (condition.is_boolean(true)) {
        run_statements(branch.body);
        return;
      }
      // An unknown branch that only raises is assumed not taken, so later reads join this round.
      if (raise == nullptr && !require_known(condition)) {
        return;
      }
    }
    run_statements(conditional.otherwise);
  }

  void run_node(const WhileLoop& loop) {
    Datum condition;
    do {
      condition = evaluate_filter(execution_, loop.condition, nullptr);
    } while (require_known(condition) && condition.is_boolean(true) && run_block(loop.block));
  }

  void run_node(const RangeLoop& loop) {
    const Datum first = evaluate_exactly(execution_, *loop.first);
    const Datum last = evaluate_exactly(execution_, *loop.last);
    const Datum step = evaluate_exactly(execution_, *loop.step);
    if (!require_known(first) || !require_known(last) || !require_known(step)) {
      return;
    }
    if (first.is_null() || last.is_null() || step.is_null() || step.integer <= 0) {
      execution_.set_error(Reason::kDataError,
                           "FOR loop requires non-null bounds and a BY value greater than zero");
      return;
    }
    const std::int64_t direction = loop.is_reverse ? -1 : 1;
    const std::int64_t distance = (last.integer - first.integer) * direction;
    for (std::int64_t offset = 0; offset <= distance; offset += step.integer) {
      execution_.variables[loop.slot] = make_integer(first.integer + offset * direction);
      if (!run_block(loop.block)) {
        break;
      }
    }
    execution_.variables[kFoundSlot] = make_boolean(distance >= 0);
  }

  void run_node(const QueryLoop& loop) {
    QueryResult result;
    run_query(execution_, *loop.query, false, result);
    if (!require_known(result.found)) {
      return;
    }
    clear_record(execution_, *loop.query);
    for (const Slot target : loop.targets) {
      execution_.variables[target] = {};
    }
    for (const RowView& row : result.rows) {
      clear_record(execution_, *loop.query);
      assign_variables(execution_, loop.targets, row.cells);
      if (!run_block(loop.block)) {
        break;
      }
    }
    execution_.variables[kFoundSlot] = result.found;
  }

  Execution& execution_;
  const Jump* pending_jump_ = nullptr;
};

Datum* allocate_variables(Execution& execution, const Code& code) {
  auto* const variables = execution.arena.allocate_array<Datum>(code.slot_count);
  variables[kFoundSlot] = make_boolean(false);
  return variables;
}

}  // namespace

void check_privileges(Execution& execution, const Code& code) {
  const Role* const role = execution.context->role;
  if (role == nullptr || role->is_administrator) {
    return;
  }
  for (const RequiredPrivilege& required : code.required_privileges) {
    if (!(role->*required.privilege).contains(required.object_id)) {
      execution.set_error(Reason::kPermissionDenied, "permission denied for {} to role {}",
                          required.object_name, role->name);
    }
  }
}

Datum* bind_arguments(Execution& execution, const Program& program, const Row& arguments) {
  Datum* const variables = allocate_variables(execution, *program.code);
  if (arguments.size() != program.parameter_types.size()) {
    execution.set_error(Reason::kInvalidRequest, "{} takes {} arguments, but {} were given",
                        program.name.empty() ? "the statement" : program.name,
                        program.parameter_types.size(), arguments.size());
  }
  for (std::size_t index = 0; index < arguments.size() && !execution.error; ++index) {
    const Parameter& parameter = program.code->parameters[index];
    if (const auto* const integer = std::get_if<std::int64_t>(&arguments[index]);
        integer != nullptr && is_integer_type(parameter.type) && !parameter.rejects_other_types &&
        is_in_range(parameter.type, *integer)) {
      variables[kFirstParameterSlot + index] = make_integer(*integer);
      continue;
    }
    const Datum value = to_datum(arguments[index]);
    if (parameter.rejects_other_types && !value.is_null() && value.kind != DatumKind::kText) {
      execution.set_error(Reason::kInvalidRequest,
                          "the type of {0} cannot be inferred, and its value is not text; add a "
                          "cast, as in {0}::float8",
                          parameter.name);
    }
    // Earlier releases have committed text with NUL or invalid UTF-8, which coerce_value() rejects.
    const bool is_restored_text = value.kind == DatumKind::kText && parameter.type == Type::kText &&
                                  is_authorized_restore(execution, *program.code);
    variables[kFirstParameterSlot + index] =
        is_restored_text
            ? value
            : coerce_value(execution, arguments[index], parameter.type, parameter.name);
  }
  return variables;
}

void run_code(Execution& execution, const Code& code, Datum* variables) {
  if (execution.call_depth > kMaxCallDepth) {
    execution.set_error(Reason::kLimitExceeded,
                        "calls and immediate children are nested more than {} levels deep",
                        kMaxCallDepth);
    return;
  }
  const std::size_t first_reading_index = execution.effects->readings.size();
  if (code.max_sample_spread) {
    // A subquery with a cached result would not record its readings again.
    execution.store->end_statement();
    execution.has_sample_spread = true;
  }
  Datum* const caller_variables = std::exchange(execution.variables, variables);
  ++execution.call_depth;
  Interpreter(execution).run_statements(code.body);
  --execution.call_depth;
  execution.variables = caller_variables;
  if (code.max_sample_spread) {
    check_used_samples(execution, first_reading_index, *code.max_sample_spread);
  }
}

void call_procedure(Execution& execution, const Call& call, const Datum* row) {
  const Program* const procedure =
      call.procedure != nullptr ? call.procedure
                                : execution.context->catalog->find_procedure(call.procedure_name);
  const Code& code = *procedure->code;
  Datum* const variables = allocate_variables(execution, code);
  for (std::size_t index = 0; index < call.arguments.size(); ++index) {
    variables[kFirstParameterSlot + index] =
        evaluate_lazily(execution, *call.arguments[index], row);
  }
  run_code(execution, code, variables);
  for (const Assign& output : call.outputs) {
    execution.variables[output.slot] = evaluate_lazily(execution, *output.value, variables);
  }
}

}  // namespace firmdb::program
