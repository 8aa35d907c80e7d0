// Translates a SELECT on pg_catalog to SQLite's dialect, in which an array is JSON text.
#pragma once

#include "sql/script.h"

namespace firmdb::session {

/// Only results of catalog queries have these types. A text array's value is a JSON string.
inline constexpr Type kTextArrayType{0x80};
inline constexpr Type kCharType{0x81};
/// Only a parameter has it. Its value is an array literal.
inline constexpr Type kOidArrayType{0x82};

struct PgCatalogQuery {
  std::string sqlite_text;
  std::vector<Type> parameter_types;
  std::vector<ResultColumn> columns;
};

/// Returns nullopt unless `statement` is a catalog query. Throws SqlError for unsupported syntax.
std::optional<PgCatalogQuery> translate_catalog_query(const sql::Statement& statement);

}  // namespace firmdb::session
