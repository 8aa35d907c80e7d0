#include "session/pg_catalog_schema.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "program/value_text.h"
#include "session/pg_catalog_query.h"
#include "session/table_constraints.h"

namespace firmdb::session {
namespace {

using nlohmann::json;

/// Internal names start with an underscore, so that they cannot capture a name of the query.
constexpr std::string_view kSchema = R"(
CREATE TABLE _table (_oid int, _name, _kind, _key);
CREATE TABLE _column (_table int, _number, _name, _type_name, _not_null, _default, _key_number);
CREATE TABLE _constraint (_oid integer PRIMARY KEY, _table, _name, _kind, _clause, _key);
CREATE TABLE _type (_oid int, _name, _sql_name, _array);
CREATE TABLE pg_namespace ( oid int, nspname);
CREATE TABLE pg_class ( oid int, relname, relkind, relnamespace int, relpersistence, relam int,
  reltablespace int, reloptions list);
CREATE TABLE pg_attribute ( attrelid int, attnum int, attname, atttypid int, attnotnull bool,
  atthasdef bool, atttypmod int, attisdropped bool, attcollation int, attidentity, attgenerated);
CREATE TABLE pg_attrdef ( adrelid int, adnum int, adbin, PRIMARY KEY (adrelid, adnum));
CREATE TABLE pg_constraint ( oid int, conrelid int, conname, contype, conkey list, conindid int,
  confrelid int);
CREATE TABLE pg_index ( indexrelid int, indrelid int, indkey list, indnkeyatts int,
  indisprimary bool, indisunique bool, indisvalid bool, indnullsnotdistinct bool, indoption,
  indclass, indexprs, indpred);
CREATE TABLE pg_type ( oid int, typname, typarray int, typnamespace int, typtype char, typdelim,
  typelem int, typbasetype int, typtypmod int, typnotnull bool, typcollation int, typdefault);
CREATE TABLE pg_am ( oid int, amname);
CREATE TABLE pg_collation ( oid int, collname, collnamespace int);
CREATE TABLE pg_description ( objoid int, classoid int, objsubid int, description);
CREATE TABLE pg_enum ( oid int, enumtypid int, enumlabel, enumsortorder);
CREATE TABLE pg_inherits ( inhrelid int, inhparent int, inhseqno int);
CREATE TABLE pg_opclass ( oid int, opcname, opcdefault bool);
CREATE TABLE pg_sequence ( seqrelid, seqstart, seqincrement, seqmin, seqmax, seqcache, seqcycle);
CREATE TABLE pg_tablespace ( oid int, spcname);
)";

/// The OID of a primary key's index is the negated OID of its table.
constexpr std::string_view kDerivedRows = R"(
INSERT INTO _type VALUES (16, 'bool', 'boolean', 1000), (21, 'int2', 'smallint', 1005),
  (23, 'int4', 'integer', 1007), (20, 'int8', 'bigint', 1016), (25, 'text', 'text', 1009),
  (701, 'float8', 'double precision', 1022), (1186, 'interval', 'interval', 1187),
  (1184, 'timestamptz', 'timestamp with time zone', 1185), (114, 'json', 'json', 199),
  (3802, 'jsonb', 'jsonb', 3807);
INSERT INTO pg_namespace VALUES (11, 'pg_catalog'), (2200, 'public');
INSERT INTO pg_am VALUES (2, 'heap'), (403, 'btree');
INSERT INTO pg_type SELECT _oid, _name, _array, 11, 'b', ',', 0, 0, -1, 0, 0, NULL FROM _type;
INSERT INTO pg_class SELECT _oid, _name, _kind, 2200, 'p', 2, 0, NULL FROM _table
  UNION ALL SELECT -_oid, _name || '_pkey', 'i', 2200, 'p', 403, 0, NULL FROM _table;
INSERT INTO pg_attribute SELECT _table, _number, _column._name, _oid, _not_null, _default <> '',
  -1, 0, 0, '', '' FROM _column JOIN _type ON _type_name IN (_type._name, _sql_name);
INSERT INTO pg_attrdef SELECT _table, _number, _default FROM _column WHERE _default <> '';
INSERT INTO pg_constraint
  SELECT _oid, _table, _name, _kind, _key, iif(_kind = 'p', -_table, 0), 0 FROM _constraint;
INSERT INTO pg_index SELECT -_oid, _oid, _key, json_array_length(_key), 1, 1, 1, 0, NULL, NULL,
  NULL, NULL FROM _table;
)";

std::string format_insert(std::string_view table, const json& row) {
  std::vector<std::string> literals;
  for (const json& value : row) {
    literals.push_back(value.is_string() ? quote_string(value.get<std::string>()) : value.dump());
  }
  return fmt::format("INSERT INTO {} VALUES ({});", table, fmt::join(literals, ","));
}

std::string format_table_rows(const program::Table& table, TableConstraints constraints) {
  std::vector<std::size_t> key(table.primary_key.size());
  std::vector<std::string> key_names(key.size());
  std::string script;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    const program::Column& column = table.columns[index];
    const std::size_t key_index =
        std::ranges::find(table.primary_key, index) - table.primary_key.begin();
    if (key_index < key.size()) {
      key[key_index] = index + 1;
      key_names[key_index] = column.name;
    }
    script += format_insert(
        "_column",
        {table.id, index + 1, column.name, program::get_type_name(column.type), column.is_not_null,
         constraints.defaults[column.name], key_index < key.size() ? json(key_index + 1) : json()});
  }
  script += format_insert(
      "_table", {table.id, table.name, table.kind == program::TableKind::kSystem ? "v" : "r",
                 json(key).dump()});
  script +=
      format_insert("_constraint", {nullptr, table.id, table.name + "_pkey", "p",
                                    fmt::format("PRIMARY KEY ({})", fmt::join(key_names, ", ")),
                                    json(key).dump()});
  for (const auto& check : constraints.checks) {
    script += format_insert(
        "_constraint", {nullptr, table.id, check.get_name(table.name), "c", check.clause, nullptr});
  }
  return script;
}

}  // namespace

std::string quote_string(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

bool is_catalog_table(std::string_view name) {
  return name.starts_with("pg_") && kSchema.find(fmt::format("TABLE {} (", name)) != kSchema.npos;
}

Type get_catalog_column_type(std::string_view name) {
  for (const auto& [keyword, type] : {std::pair{"int", Type::kInteger},
                                      {"bool", Type::kBoolean},
                                      {"list", kTextArrayType},
                                      {"char", kCharType}}) {
    if (kSchema.find(fmt::format(" {} {}", name, keyword)) != kSchema.npos) {
      return type;
    }
  }
  return Type::kText;
}

std::vector<std::shared_ptr<program::Table>> list_relations(const program::Catalog& catalog) {
  constexpr program::TableId kHistoryOidOffset = 1U << 30U;
  std::vector<std::shared_ptr<program::Table>> relations = catalog.tables;
  for (const auto& table : catalog.tables) {
    if (table->has_history()) {
      program::Table& view = *relations.emplace_back(std::make_shared<program::Table>(*table));
      view.id += kHistoryOidOffset;
      view.name += program::kHistorySuffix;
      view.kind = program::TableKind::kSystem;
      view.primary_key.push_back(view.time_column);
    }
  }
  return relations;
}

std::string format_catalog_script(const program::Catalog& catalog) {
  std::string script(kSchema);
  for (const auto& table : list_relations(catalog)) {
    script += format_table_rows(*table, find_constraints(catalog, *table));
  }
  return script.append(kDerivedRows);
}

}  // namespace firmdb::session
