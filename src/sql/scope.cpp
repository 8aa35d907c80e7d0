#include "sql/scope.h"

#include <numeric>

#include "program/value_text.h"
#include "sql/compile_limits.h"
#include "sql/construct_names.h"

namespace firmdb::sql {

std::vector<std::size_t> RowSource::list_cells() const {
  std::vector<std::size_t> cells(table->columns.size());
  std::iota(cells.begin(), cells.end(), first_cell);
  return cells;
}

void charge_compiled_bytes(Scope& scope, std::size_t byte_count, Position position) {
  scope.compiled_bytes += byte_count;
  // A site must load every definition that was once accepted.
  if (!scope.catalog.is_compiling_stored_definition) {
    check_limit(scope.compiled_bytes, kMaxCompiledBytes, "size in bytes of the compiled code",
                position);
    if (std::atomic<std::size_t>* const total_bytes = scope.catalog.script_compiled_bytes) {
      check_limit(*total_bytes += byte_count, kMaxScriptCompiledBytes,
                  "size in bytes of the script's compiled code", position);
    }
  }
}

Variable* find_variable(Scope& scope, std::string_view name) {
  const auto variable =
      std::ranges::find(scope.variables.rbegin(), scope.variables.rend(), name, &Variable::name);
  return variable == scope.variables.rend() ? nullptr : &*variable;
}

Variable& declare_variable(Scope& scope, std::string name, Type type, Position position) {
  scope.variables.push_back({{std::move(name), type, allocate_slot(scope, position)}});
  return scope.variables.back();
}

Slot allocate_slot(Scope& scope, Position position) {
  check_limit(scope.code->slot_count, kMaxVariables, "number of variables", position);
  return scope.code->slot_count++;
}

const Field& get_record_field(const Variable& record, std::string_view name, Position position) {
  const auto field = std::ranges::find(record.fields, name, &Field::name);
  if (field == record.fields.end()) {
    throw_error(position, R"(record "{}" has no field "{}")", record.name, name);
  }
  return *field;
}

std::optional<program::ColumnIndex> find_column(const Table& table, std::string_view name) {
  const auto column = std::ranges::find(table.columns, name, &program::Column::name);
  if (column == table.columns.end()) {
    return std::nullopt;
  }
  return column - table.columns.begin();
}

program::ColumnIndex get_column(const Table& table, std::string_view name, Position position) {
  const auto column = find_column(table, name);
  if (!column) {
    throw_error(position, R"(column "{}" of relation "{}" does not exist)", name, table.name);
  }
  return *column;
}

std::string_view get_relation_name(const Node& relation) {
  relation.check_fields({"schemaname", "relname", "inh", "relpersistence", "alias"});
  relation.check_value("relpersistence", {"p"});
  if (relation["schemaname"] && relation["schemaname"].get_text() != "public") {
    relation.throw_unsupported(describe_construct("schemaname"));
  }
  return relation["relname"].get_text();
}

const Table& get_table(const program::Catalog& catalog, const Node& relation) {
  const Table* const table = catalog.find_table(get_relation_name(relation));
  if (const Table* owner = catalog.find_history_table(get_relation_name(relation))) {
    relation.throw_error("relation \"{}\" is the history of {}, and only SELECT can use it",
                         get_relation_name(relation), owner->name);
  }
  if (table == nullptr) {
    relation.throw_error("relation \"{}\" does not exist", get_relation_name(relation));
  }
  return *table;
}

const Table& add_row_source(Scope& scope, const Node& relation) {
  const Table* const owner = scope.catalog.find_history_table(get_relation_name(relation));
  const Table& table = owner != nullptr ? *owner : get_table(scope.catalog, relation);
  const Node alias = relation["alias"];
  alias.check_fields({"aliasname"});
  scope.row_sources.push_back({.name = alias              ? alias["aliasname"].get_text()
                                       : owner != nullptr ? get_relation_name(relation)
                                                          : table.name,
                               .table = &table,
                               .is_history = owner != nullptr});
  return table;
}

std::size_t get_source_index(std::span<const RowSource> sources, std::size_t cell_index) {
  return std::ranges::upper_bound(sources, cell_index, {}, &RowSource::first_cell) -
         sources.begin() - 1;
}

const program::Column& get_cell_column(std::span<const RowSource> sources, std::size_t cell_index) {
  const RowSource& source = sources[get_source_index(sources, cell_index)];
  return source.table->columns[cell_index - source.first_cell];
}

std::optional<std::size_t> find_cell(std::span<const RowSource> sources, std::string_view qualifier,
                                     std::string_view name, Position position) {
  std::optional<std::size_t> cell_index;
  for (const RowSource& source : sources) {
    const auto column = find_column(*source.table, name);
    if (!column || (qualifier.empty() ? source.requires_qualifier ||
                                            std::ranges::count(source.merged_columns, *column) > 0
                                      : qualifier != source.name)) {
      continue;
    }
    if (cell_index ||
        (source.table->kind == program::TableKind::kDerived &&
         std::ranges::count(source.table->columns, name, &program::Column::name) > 1)) {
      throw_error(position, "column reference \"{}\" is ambiguous", name);
    }
    cell_index = source.first_cell + *column;
  }
  return cell_index;
}

void require_privilege(Scope& scope, program::PrivilegeSet privilege, const Table& table) {
  // Like the definitions of the rules, their arming is visible to every role.
  if (scope.is_client_text && table.id != program::kRuleArmingTable) {
    scope.code->required_privileges.push_back({privilege, table.id, "table " + table.name});
  }
}

void require_execute_privilege(program::Code& code, const program::Program& procedure) {
  code.required_privileges.push_back(
      {&program::Role::executable_procedures, procedure.id, "procedure " + procedure.name});
}

namespace {

/// Ignores the bounds of an array.
Type get_scalar_type(const Node& type_name) {
  static constexpr std::pair<std::string_view, Type> kTypes[] = {
      {"bool", Type::kBoolean}, {"int2", Type::kSmallint},         {"int4", Type::kInteger},
      {"int8", Type::kBigint},  {"float8", Type::kDouble},         {"text", Type::kText},
      {"varchar", Type::kText}, {"timestamptz", Type::kTimestamp}, {"interval", Type::kInterval}};
  const std::string_view name = type_name["names"].get_name();
  for (const auto& [candidate, type] : kTypes) {
    if (candidate == name) {
      type_name.check_fields({"names", "typemod", "arrayBounds"});
      return type;
    }
  }
  type_name.throw_error(
      "type \"{}\" is not supported: use boolean, smallint, integer, bigint, double precision, "
      "text, timestamptz or interval",
      name);
}

}  // namespace

Type get_type(const Node& type_name) {
  const Type type = get_scalar_type(type_name);
  type_name.check_fields({"names", "typemod"});
  return type;
}

Type get_parameter_type(const Node& type_name) {
  const Type type = get_scalar_type(type_name);
  return type_name["arrayBounds"] ? program::get_array_type(type) : type;
}

Type get_expression_type(const Node& type_name) {
  if (type_name["names"].get_name() != "numeric") {
    return get_parameter_type(type_name);
  }
  if (type_name["typmods"]) {
    type_name.throw_error("numeric(precision, scale) is not supported: use round(value, scale)");
  }
  type_name.check_fields({"names", "typemod"});
  return kNumericType;
}

Duration get_interval_option(const Node& value, std::string_view name) {
  const auto parsed = program::parse_value(Type::kInterval, value.get_literal());
  const auto* const interval = std::get_if<Duration>(std::get_if<Value>(&parsed));
  if (interval == nullptr || *interval <= Duration{} || *interval > std::chrono::days(366)) {
    value.throw_error("{} must be an interval above 0 and at most 366 days, such as '500ms'", name);
  }
  return *interval;
}

}  // namespace firmdb::sql
