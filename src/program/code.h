// The compiled form of procedures, statements, constraints and rules. All but a rule points into
// its Catalog.
#pragma once

#include <variant>

#include "firmdb/outcome.h"
#include "program/query.h"
#include "program/quiet_range.h"

namespace firmdb::program {

/// Index of a variable. FOUND is followed by the parameters, then the local variables.
using Slot = std::uint32_t;
inline constexpr Slot kFoundSlot = 0;
inline constexpr Slot kFirstParameterSlot = 1;

/// Identifies a loop or block by its nesting depth.
using Label = std::uint32_t;
inline constexpr Label kProcedureLabel = 0;

struct Statement;
using StatementList = std::vector<Statement>;

struct Assign {
  Slot slot = 0;
  const Expression* value = nullptr;
};

struct Branch {
  const Expression* condition = nullptr;
  StatementList body;
};

struct Conditional {
  std::vector<Branch> branches;
  StatementList otherwise;
};

struct Block {
  Label label = 0;
  StatementList body;
};

struct WhileLoop {
  const Expression* condition = nullptr;
  Block block;
};

struct RangeLoop {
  Slot slot = 0;
  const Expression* first = nullptr;
  const Expression* last = nullptr;
  const Expression* step = nullptr;
  bool is_reverse = false;
  Block block;
};

struct QueryLoop {
  std::unique_ptr<Query> query;
  /// One for each output of `query`.
  std::vector<Slot> targets;
  Block block;
};

/// EXIT, CONTINUE, or RETURN, which exits kProcedureLabel.
struct Jump {
  Label label = kProcedureLabel;
  bool is_continue = false;
};

struct RunQuery {
  std::unique_ptr<Query> query;
  /// INTO: empty, or one for each output of `query`.
  std::vector<Slot> targets;
  bool is_strict = false;
  /// The rows and their count are the program's result.
  bool is_top_level = false;
};

struct Call {
  /// Null in a rule, which outlives the procedures of one catalog version.
  const Program* procedure = nullptr;
  std::string procedure_name;
  ExpressionList arguments;
  /// For OUT and INOUT parameters. Their row is the callee's variables.
  std::vector<Assign> outputs;
};

/// A call of trigger_transaction(). An omitted argument is a null pointer.
struct TriggerCall {
  Call action;
  Coupling coupling = Coupling::kParallel;
  const Expression* criticality = nullptr;
  const Expression* deadline = nullptr;
  const Expression* extension = nullptr;
  const Expression* site = nullptr;
  std::optional<Call> contingency;
  const Expression* contingency_reserve = nullptr;
  const Expression* idempotency_key = nullptr;
  const Expression* delay = nullptr;
  /// The caller wrote this call, so the role's criticality ceiling applies.
  bool is_restricted = false;

  [[nodiscard]] bool is_inline() const {
    return coupling == Coupling::kImmediate || coupling == Coupling::kDeferred;
  }
};

/// CALL arm_rule() or CALL disarm_rule().
struct ArmingCall {
  const Expression* rule_name = nullptr;
  bool is_armed = false;
  /// The caller wrote this call, so its role needs the privilege.
  bool is_restricted = false;
};

struct Statement {
  std::variant<Assign, Conditional, Block, WhileLoop, RangeLoop, QueryLoop, Jump, Raise, RunQuery,
               Call, TriggerCall, ArmingCall>
      node;
  /// The start of its source, for EXPLAIN. It is in Code::pool.
  std::string_view text;
};

/// Returns the RAISE EXCEPTION that starts the body of `branch`, or nullptr.
inline const Raise* find_leading_raise(const Branch& branch) {
  return branch.body.empty() ? nullptr : std::get_if<Raise>(&branch.body.front().node);
}

using PrivilegeSet = absl::flat_hash_set<std::uint32_t> Role::*;

struct RequiredPrivilege {
  PrivilegeSet privilege = nullptr;
  std::uint32_t object_id = 0;
  /// Such as "table feeder".
  std::string object_name;
};

struct Parameter {
  std::string name;
  /// May be numeric or an array, unlike Program::parameter_types.
  Type type = Type::kText;
  /// Nothing in the statement gives its type, so a number would be compared as text.
  bool rejects_other_types = false;
  /// It takes its type from sum(bigint), so PostgreSQL describes it as a numeric.
  bool is_sum_operand = false;
};

struct Code {
  ExpressionPool pool;
  StatementList body;
  Slot slot_count = kFirstParameterSlot;
  std::vector<Parameter> parameters;
  /// The variables that form the result row: OUT and INOUT parameters.
  std::vector<Slot> output_slots;
  std::vector<RequiredPrivilege> required_privileges;
  std::optional<Duration> max_sample_spread;
  /// For a procedure: the tables in a FROM clause of any of its queries.
  std::vector<TableId> selected_tables;
  /// Set for EXPLAIN, which has no `body`.
  std::shared_ptr<const Program> explained;
};

struct CheckConstraint {
  const Expression* condition = nullptr;
  std::string message;
};

struct TableCode {
  ExpressionPool pool;
  /// One for each column.
  ExpressionList defaults;
  std::vector<CheckConstraint> checks;
};

/// Values of key columns that a rule's condition fixes.
struct RuleKey {
  std::vector<ColumnIndex> columns;
  Key values;

  auto operator<=>(const RuleKey&) const = default;
};

struct RuleInputs;

/// The row of a rule is NEW or OLD, or NEW followed by OLD for RuleEvent::kUpdate and with
/// Rule::uses_previous_sample. The cells of its `inputs` follow those of two rows.
struct RuleCode {
  ExpressionPool pool;
  const Expression* condition = nullptr;
  TriggerCall action;
  /// Null if the rule lacks the option.
  const Expression* reset_condition = nullptr;
  const Expression* pickup_delay = nullptr;
  const Expression* hold_off_group = nullptr;
  const Expression* hold_off_site = nullptr;
  /// Null if the rule has no window and no setting: rule_inputs.h.
  std::shared_ptr<const RuleInputs> inputs;
  /// Distinct. A row that satisfies `condition` has one of them.
  std::vector<RuleKey> keys;
  /// In it, `condition` is false and `reset_condition` is true.
  QuietRange quiet_range;
};

}  // namespace firmdb::program
