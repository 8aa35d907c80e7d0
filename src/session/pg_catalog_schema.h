// The emulated tables of pg_catalog.
#pragma once

#include "program/catalog.h"

namespace firmdb::session {

/// Returns `text` as an SQL literal.
std::string quote_string(const std::string& text);
bool is_catalog_table(std::string_view name);
/// A column name has the same type in every table.
Type get_catalog_column_type(std::string_view name);
/// Returns an SQLite script that creates the tables and fills them from `catalog`.
std::string format_catalog_script(const program::Catalog& catalog);

/// The tables, and then their history relations. Like a system table, each of those is a view, and
/// its `id` is its OID.
std::vector<std::shared_ptr<program::Table>> list_relations(const program::Catalog& catalog);

}  // namespace firmdb::session
