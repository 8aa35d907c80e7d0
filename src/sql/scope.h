// The names that are visible while one statement, procedure, table or rule is compiled.
// The functions throw CompileError.
#pragma once

#include <deque>
#include <map>

#include "program/code.h"
#include "sql/parse_tree.h"

namespace firmdb::sql {

using program::Expression;
using program::ExpressionList;
using program::kNumericType;
using program::Operation;
using program::Query;
using program::Slot;
using program::Table;

struct Field {
  std::string name;
  Type type = Type::kText;
  Slot slot = 0;
  /// Expression::is_numeric, for a field of a record.
  bool is_numeric = false;
};

struct Variable : Field {
  bool is_constant = false;
  bool is_record = false;
  /// The fields of the record's latest assignment in the text.
  std::vector<Field> fields;
  /// The nesting depth of the statements of the block that declares a record.
  std::size_t block_depth = 0;
  /// Set from the record's first assignment on: record_layouts.h.
  std::optional<std::size_t> layout_index;
};

/// A table whose columns start at `first_cell` of the current row.
struct RowSource {
  std::string_view name;
  const Table* table = nullptr;
  std::size_t first_cell = 0;
  bool requires_qualifier = false;
  /// The columns that USING has merged into those of an earlier table. They need a qualifier.
  std::vector<program::ColumnIndex> merged_columns;
  /// It is the history relation of `table`.
  bool is_history = false;

  [[nodiscard]] std::vector<std::size_t> list_cells() const;
};

/// The query around the subquery that is being compiled.
struct EnclosingQuery {
  std::vector<RowSource> row_sources;
  EnclosingQuery* parent = nullptr;
  /// What the subquery refers to as Operation::kOuterValue.
  ExpressionList outer_values;
};

struct RuleInputScope;

struct Scope {
  const program::Catalog& catalog;
  program::ExpressionPool& pool;
  /// Null for a table or a rule.
  program::Code* code = nullptr;
  /// The text is a client's statement, so the client's privileges apply to it.
  bool is_client_text = false;
  /// Whether now() and the other transaction functions are available.
  bool has_transaction = true;
  /// Whether $n adds a parameter, whose type is nullopt until it is inferred.
  bool infers_parameters = false;
  std::vector<std::optional<Type>> parameter_types;
  /// The parameters that are text only because nothing gives their type, and may be compared.
  absl::flat_hash_set<Slot> default_text_parameters;
  /// The parameters that take their type from an operand with Expression::is_numeric.
  absl::flat_hash_set<Slot> sum_parameters;

  /// Innermost last.
  std::deque<Variable> variables;
  std::vector<RowSource> row_sources;
  /// The cells that * selects from a FROM clause.
  std::vector<std::size_t> star_cells;
  EnclosingQuery* enclosing_query = nullptr;
  /// The query that receives aggregates, in the clauses that may have them.
  Query* aggregating_query = nullptr;
  /// Set in a rule on a reading table: bind_rule_input.h.
  RuleInputScope* rule_inputs = nullptr;
  /// The expression around a rule's subquery handles its NULL, which is otherwise an error.
  bool accepts_missing_setting = false;

  /// Every reference to a variable so far.
  std::vector<Slot> used_slots;
  /// Every table in a FROM clause so far.
  std::vector<const Table*> selected_tables;
  /// See charge_compiled_bytes().
  std::size_t compiled_bytes = 0;
  std::uint32_t subquery_count = 0;
  std::size_t subquery_depth = 0;
  bool has_column_reference = false;
  /// What the code does, without its callees.
  bool can_write = false;
  bool can_trigger = false;
  std::vector<const program::Program*> inline_callees;
};

/// Counts memory that can be far larger than the text that it is compiled from.
void charge_compiled_bytes(Scope& scope, std::size_t byte_count, Position position);

/// Returns nullptr if there is no such variable.
Variable* find_variable(Scope& scope, std::string_view name);
Variable& declare_variable(Scope& scope, std::string name, Type type, Position position);
Slot allocate_slot(Scope& scope, Position position);
const Field& get_record_field(const Variable& record, std::string_view name, Position position);

std::optional<program::ColumnIndex> find_column(const Table& table, std::string_view name);
program::ColumnIndex get_column(const Table& table, std::string_view name, Position position);

/// Returns the table name of a RangeVar node.
std::string_view get_relation_name(const Node& relation);
const Table& get_table(const program::Catalog& catalog, const Node& relation);
/// Makes the columns of the RangeVar `relation` visible.
const Table& add_row_source(Scope& scope, const Node& relation);

/// Returns the index of the source that has the cell `cell_index`. `sources` are in cell order.
std::size_t get_source_index(std::span<const RowSource> sources, std::size_t cell_index);
const program::Column& get_cell_column(std::span<const RowSource> sources, std::size_t cell_index);
/// Returns the cell of the column `name`. `qualifier` is empty or the name of a source.
std::optional<std::size_t> find_cell(std::span<const RowSource> sources, std::string_view qualifier,
                                     std::string_view name, Position position);

void require_privilege(Scope& scope, program::PrivilegeSet privilege, const Table& table);
void require_execute_privilege(program::Code& code, const program::Program& procedure);

/// Resolves the TypeName node of a column.
Type get_type(const Node& type_name);
/// The same for a parameter, which may also be an array.
Type get_parameter_type(const Node& type_name);
/// Resolves the TypeName node of a cast or variable, which may also be numeric.
Type get_expression_type(const Node& type_name);
/// Parses the literal `value` of the option `name` as a positive interval of at most a year.
Duration get_interval_option(const Node& value, std::string_view name);

}  // namespace firmdb::sql
