// The compiled form of a write template. It points into no Catalog.
#pragma once

#include "firmdb/outcome.h"
#include "program/expression.h"
#include "program/operations.h"

namespace firmdb::program {

/// Index of an argument, a constant or the result of a TemplateStep. An argument has the index of
/// its variable. Only a constant may be NULL.
using Register = std::uint32_t;

struct TemplateStep {
  /// Its variables are registers.
  const Expression* value = nullptr;
  Register target = 0;
  /// For a boolean: the path applies only if it has this value.
  std::optional<bool> expected;
};

struct TemplateOperand {
  ColumnIndex column = 0;
  AssignmentKind kind = AssignmentKind::kSet;
  Register value = 0;

  bool operator==(const TemplateOperand&) const = default;
};

/// The assignments of an update, or all columns of a put.
struct TemplateWrite {
  WriteKind kind = WriteKind::kUpdate;
  std::vector<TemplateOperand> operands;
  /// Table::row_padding, for an update.
  Bytes row_padding;
  /// As in Write.
  Bytes returned_columns;

  bool operator==(const TemplateWrite&) const = default;
};

struct TemplateRow {
  TableId table = 0;
  Register site = 0;
  std::vector<Register> key;
  /// Index into TemplatePath::writes.
  std::optional<std::uint32_t> write_index;
  /// It is written or guarded.
  bool is_used = false;
  /// The path applies only if no ON UPDATE rule names the row by its key.
  bool may_have_keyed_rule = false;
};

struct TemplateTerm {
  /// Index into TemplatePath::rows.
  std::uint32_t row_index = 0;
  ColumnIndex column = 0;
  std::int32_t coefficient = 0;
};

struct TemplateAddend {
  Register value = 0;
  std::int32_t scale = 0;
};

struct TemplateGuard {
  std::vector<TemplateTerm> terms;
  /// Guard::constant is `constant` plus `addends`, summed in order.
  std::int64_t constant = 0;
  std::vector<TemplateAddend> addends;
  /// The path applies only if no prediction contradicts the guard.
  bool is_speculative = false;
};

/// One path through the branches of a program. It applies only if its rows are distinct.
struct TemplatePath {
  ExpressionPool pool;
  /// The initial value of each register.
  std::vector<Datum> registers;
  /// The OUT and INOUT parameters that only `steps` use, if anything. Their arguments may be NULL.
  std::vector<Register> nullable_arguments;
  std::vector<TemplateStep> steps;
  std::vector<TemplateRow> rows;
  /// Distinct: rows share them.
  std::vector<TemplateWrite> writes;
  std::vector<TemplateGuard> guards;
  std::size_t term_count = 0;
  /// As in Effects.
  bool has_predicted_branch = false;
  /// Pairs of indexes into `rows` that must be in site and key order, as a query visits them.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> ordered_rows;
  /// Without its columns. The cells of `result_registers` are NULL.
  ResultSet result;
  /// Pairs of a cell's index, counted row by row, and its value.
  std::vector<std::pair<std::uint32_t, Register>> result_registers;
  ReturnedTotals returned;

  /// A bound on the encoding of one value, below which the interpreter reaches no limit on bytes.
  std::size_t max_value_bytes = 0;
  /// The interpreter takes at most `base_step_count` steps, plus `max_reuse_count` times those of
  /// `steps`, plus those for the bytes of `value_count` values.
  std::size_t base_step_count = 0;
  std::size_t max_reuse_count = 1;
  std::size_t value_count = 0;
};

struct WriteTemplate {
  /// At most one of them applies to any arguments.
  std::vector<std::unique_ptr<const TemplatePath>> paths;
  /// By guard index, the same on every path.
  std::vector<Error> guard_errors;
};

}  // namespace firmdb::program
