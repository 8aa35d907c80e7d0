// Compiles SQL. These functions are thread-safe, deterministic apart from password salts, and too
// slow for a shard's thread.
#pragma once

#include <memory>
#include <string_view>
#include <variant>

#include "firmdb/outcome.h"
#include "program/catalog.h"

namespace firmdb::sql {

template <typename T>
using Compiled = std::variant<std::shared_ptr<const T>, Error>;

Compiled<program::Catalog> compile_catalog(const program::CatalogSource& source);
/// Shares unchanged objects with `previous`, which must have no rules and may be nullptr.
Compiled<program::Catalog> compile_schema(const program::CatalogSource& source,
                                          const program::Catalog* previous);

/// Applies all DDL statements of `script`, or none, and returns the next catalog version.
Compiled<program::Catalog> apply_definitions(const program::Catalog& catalog,
                                             std::string_view script);

/// Compiles one SELECT, INSERT, UPDATE, DELETE, CALL or DO statement with parameters $1, $2, ...
/// The result is valid only while `catalog` is.
Compiled<program::Program> compile_statement(const program::Catalog& catalog,
                                             std::string_view statement);

}  // namespace firmdb::sql
