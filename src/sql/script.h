// Splits and classifies SQL text on the client side. Thread-safe.
#pragma once

#include <absl/time/time.h>
#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "firmdb/outcome.h"
#include "program/catalog.h"

namespace firmdb::sql {

enum class StatementKind : std::uint8_t {
  /// For apply_definitions().
  kDefinition,
  /// For compile_statement(): SELECT, INSERT, UPDATE, DELETE, CALL or DO.
  kQuery,
  kBegin,
  kCommit,
  kRollback,
  kSet,
  kShow,
  /// RESET, or SET ... TO DEFAULT. RESET ALL has the name "all".
  kReset,
  kCopy,
  kOther,
};

struct CopyOptions {
  std::string table;
  /// Empty: all columns.
  std::vector<std::string> columns;
  /// FROM STDIN; otherwise TO STDOUT.
  bool is_from = true;
  /// With neither, the format is text.
  bool is_csv = false;
  bool is_binary = false;
  bool has_header = false;
  /// The following hold the format's default unless the statement overrides it.
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  /// Of timestamps. The session sets it.
  absl::TimeZone time_zone;
};

struct Statement {
  StatementKind kind = StatementKind::kOther;
  /// Without leading comments and the final semicolon.
  std::string text;
  /// 0-based byte offset of `text` in the script.
  std::size_t offset = 0;
  /// PostgreSQL's command tag without row counts, such as "INSERT" or "CREATE TABLE".
  std::string command_tag;
  /// kSet, kShow and kReset: the lower-case setting name. SET TRANSACTION has "transaction".
  std::string name;
  /// kSet: the values, joined by ", ".
  std::string value;
  bool is_local = false;
  /// kBegin: READ ONLY. Isolation levels are accepted, since serializable satisfies them all.
  /// kQuery: a SELECT that does not call trigger_transaction().
  bool is_read_only = false;
  /// kBegin and kSet: READ WRITE.
  bool is_read_write = false;
  /// kQuery: the target table of an INSERT.
  std::string insert_table;
  CopyOptions copy;
};

/// Accepts a byte order mark, CRLF, comments and empty statements. An error's position is relative
/// to `script`.
std::variant<std::vector<Statement>, Error> split_script(std::string_view script);

/// Returns libpg_query's tree of one statement, such as {"SelectStmt": {...}}.
std::variant<nlohmann::json, Error> parse_statement_tree(std::string_view statement);

/// Returns `name` as a quoted SQL identifier.
std::string quote_identifier(std::string_view name);

struct InsertRows {
  /// Owned by the catalog.
  const program::Table* table = nullptr;
  /// With defaults applied, but without the trailing added columns that have no given value.
  std::vector<Row> rows;
};

/// Evaluates an INSERT ... VALUES without ON CONFLICT or RETURNING, so that a client can publish
/// the rows to a reading table. `now` is the value of now().
std::variant<InsertRows, Error> evaluate_insert_rows(const program::Catalog& catalog,
                                                     std::string_view statement,
                                                     const Row& arguments, WallTime now);

}  // namespace firmdb::sql
