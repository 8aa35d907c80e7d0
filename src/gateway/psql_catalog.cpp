#include "gateway/psql_catalog.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "program/rule_set.h"
#include "program/value_text.h"
#include "session/pg_catalog_schema.h"
#include "session/sql_error.h"
#include "session/table_constraints.h"
#include "sql/compiler.h"

namespace firmdb::gateway {
namespace {

using namespace std::string_literals;
using program::Catalog;
using program::Table;
using program::TableKind;
using session::find_constraints;
using session::TableConstraints;
using Rows = std::vector<Row>;

/// Returns the text between `prefix` and the next `suffix`.
std::optional<std::string> find_between(const std::string& query, const std::string& prefix,
                                        std::string_view suffix) {
  const std::size_t found = query.find(prefix);
  if (found == std::string::npos) {
    return std::nullopt;
  }
  const std::size_t start = found + prefix.size();
  return query.substr(start, query.find(suffix, start) - start);
}

/// psql turns the user's wildcard pattern for `column` into a regular expression; this reverts it.
bool matches_pattern(const std::string& query, const std::string& column, const std::string& name) {
  const auto expression = find_between(query, column + " OPERATOR(pg_catalog.~) '^(", ")$'");
  const std::string pattern =
      absl::StrReplaceAll(expression.value_or(".*"), {{".*", "*"}, {".", "?"}});
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

Table get_described_table(const std::string& query, const Catalog& catalog) {
  program::TableId id = 0;
  const std::string condition = find_between(query, "\nWHERE ", "\n").value_or("");
  if (absl::SimpleAtoi(find_between(condition, "= '", "'").value_or(""), &id)) {
    for (const auto& table : session::list_relations(catalog)) {
      if (table->id == id) {
        return *table;
      }
    }
  }
  throw session::SqlError(session::sqlstate::kUndefinedTable,
                          fmt::format("no table has OID {}", id));
}

Rows list_tables(const std::string& query, const Catalog& catalog) {
  if (absl::StrContains(query, "c.relacl")) {
    throw session::SqlError(
        session::sqlstate::kFeatureNotSupported,
        R"(\dp is not supported; \d ROLE in `firmdb sql` prints a role's privileges)");
  }
  const std::string kinds = find_between(query, "c.relkind IN (", ")").value_or("");
  Rows rows;
  for (const auto& table : session::list_relations(catalog)) {
    const bool is_view = table->kind == TableKind::kSystem;
    if (absl::StrContains(kinds, is_view ? 'v' : 'r') &&
        matches_pattern(query, "c.relname", table->name)) {
      const auto kind = table->kind == TableKind::kReading ? "reading table"s : "table"s;
      rows.push_back({"public"s, table->name, is_view ? "view"s : kind, "admin"s});
    }
  }
  std::sort(rows.begin(), rows.end());
  return rows;
}

Rows find_tables(const std::string& query, const Catalog& catalog) {
  Rows rows;
  for (const auto& table : session::list_relations(catalog)) {
    if (matches_pattern(query, "c.relname", table->name)) {
      rows.push_back({std::int64_t{table->id}, "public"s, table->name});
    }
  }
  return rows;
}

Rows describe_table(const std::string& query, const Catalog& catalog) {
  const bool is_view = get_described_table(query, catalog).kind == TableKind::kSystem;
  // The first three flags make psql ask for the checks, the primary key and the rules.
  return {{1, is_view ? "v"s : "r"s, !is_view, !is_view, false, false, false, false, false, ""s, 0,
           ""s, "p"s, "d"s, Null{}}};
}

Rows describe_columns(const std::string& query, const Catalog& catalog) {
  const Table table = get_described_table(query, catalog);
  TableConstraints constraints = find_constraints(catalog, table);
  Rows rows;
  for (const program::Column& column : table.columns) {
    rows.push_back({column.name, std::string(program::get_type_name(column.type)),
                    constraints.defaults[column.name], column.is_not_null, Null{}, ""s, ""s, "p"s,
                    ""s, Null{}, ""s});
  }
  // \d+ shows the last field as the description.
  rows[table.site_column].back() = "site_column"s;
  if (table.kind == TableKind::kReading) {
    rows[table.time_column].back() =
        "time_column, valid_for " + program::format_value(table.valid_for) +
        (table.has_history() ? ", history " + program::format_value(table.history) : "");
  }
  return rows;
}

Rows describe_primary_key(const std::string& query, const Catalog& catalog) {
  const Table table = get_described_table(query, catalog);
  std::vector<std::string> names;
  names.reserve(table.primary_key.size());
  for (const program::ColumnIndex column : table.primary_key) {
    names.push_back(table.columns[column].name);
  }
  return {{table.name + "_pkey", true, true, false, true,
           fmt::format(" USING btree ({})", fmt::join(names, ", ")), ""s, "p"s, false, false, false,
           0}};
}

Rows describe_checks(const std::string& query, const Catalog& catalog) {
  const Table table = get_described_table(query, catalog);
  Rows rows;
  for (const auto& check : find_constraints(catalog, table).checks) {
    rows.push_back({check.get_name(table.name), check.clause});
  }
  return rows;
}

Rows describe_rules(const std::string& query, const Catalog& catalog) {
  const Table table = get_described_table(query, catalog);
  Rows rows;
  for (const program::Rule* rule : catalog.rules->list_rules()) {
    if (rule->table == table.id) {
      // psql drops the length of "CREATE RULE " from the text.
      rows.push_back({rule->name, fmt::format("CREATE RULE {}: {}", rule->name, rule->sql),
                      rule->is_enabled ? "O"s : "D"s});
    }
  }
  return rows;
}

Rows list_procedures(const std::string& query, const Catalog& catalog) {
  Rows rows;
  for (const auto& procedure : catalog.procedures) {
    if (matches_pattern(query, "p.proname", procedure->name)) {
      std::vector<std::string_view> types;
      std::ranges::transform(procedure->code->parameters, std::back_inserter(types),
                             program::get_type_name, &program::Parameter::type);
      rows.push_back(
          {"public"s, procedure->name, Null{}, fmt::to_string(fmt::join(types, ", ")), "proc"s});
    }
  }
  std::sort(rows.begin(), rows.end());
  return rows;
}

Rows list_roles(const std::string& query, const Catalog& catalog) {
  Rows rows;
  for (const auto& role : catalog.roles) {
    if (matches_pattern(query, "r.rolname", role->name)) {
      rows.push_back({role->name, role->is_administrator, true, false, false, true, -1, Null{},
                      "{}"s, Null{}, false, false});
    }
  }
  return rows;
}

Rows list_nothing(const std::string& /*query*/, const Catalog& /*catalog*/) { return {}; }

struct KnownQuery {
  std::string_view prefix;
  Rows (*make_rows)(const std::string& query, const Catalog& catalog);
  /// The headings that psql prints, separated by commas. Other results are read by position.
  const char* column_names = "";
};

constexpr auto kKnownQueries = std::to_array<KnownQuery>({
    {"SELECT n.nspname as \"Schema\",\n  c.relname as", list_tables, "Schema,Name,Type,Owner"},
    {"SELECT n.nspname as \"Schema\",\n  p.proname as", list_procedures,
     "Schema,Name,Result data type,Argument data types,Type"},
    {"SELECT r.rolname, r.rolsuper, r.rolinherit,", list_roles},
    {"SELECT c.oid,\n  n.nspname,\n  c.relname\n", find_tables},
    {"SELECT c.relchecks, c.relkind,", describe_table},
    {"SELECT a.attname,\n  pg_catalog.format_type(", describe_columns},
    {"SELECT c2.relname, i.indisprimary,", describe_primary_key},
    {"SELECT r.conname, pg_catalog.pg_get_constraintdef(", describe_checks},
    {"SELECT r.rulename, trim(", describe_rules},
    {"SELECT pol.polname,", list_nothing},
    {"SELECT oid, stxrelid::", list_nothing},
    {"SELECT pubname\n", list_nothing},
    {"SELECT c.oid::pg_catalog.regclass", list_nothing},
});

}  // namespace

std::optional<ResultSet> answer_psql_query(const std::string& query,
                                           session::CatalogCache& catalogs) {
  const auto* known = std::ranges::find_if(
      kKnownQueries, [&](const KnownQuery& entry) { return query.starts_with(entry.prefix); });
  if (known == kKnownQueries.end() || !absl::StrContains(query, "\nFROM pg_catalog.pg_")) {
    return std::nullopt;
  }
  const session::CatalogPointer catalog =
      known->make_rows == describe_rules
          ? session::get_or_throw(sql::compile_catalog(catalogs.fetch_definitions()))
          : catalogs.fetch_catalog();
  ResultSet result{.rows = known->make_rows(query, *catalog)};
  for (const absl::string_view name : absl::StrSplit(known->column_names, ',')) {
    result.columns.push_back({std::string(name)});
  }
  if (!result.rows.empty()) {
    result.columns.resize(result.rows.front().size());
  }
  return result;
}

}  // namespace firmdb::gateway
