// Where a Session sends its output and gets COPY data: a terminal, a PostgreSQL client or Python.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "firmdb/value.h"
#include "sql/script.h"

namespace firmdb::session {

/// COPY FROM holds its input in memory, so that it can check all of it before it writes.
inline constexpr std::size_t kMaxCopyBytes = std::size_t{256} << 20U;

/// Stores the next row of COPY's input and returns its line number, or nullopt at the end.
using RowReader = std::function<std::optional<std::size_t>(Row&)>;
using RowWriter = std::function<void(const Row&)>;

/// Any method may throw SqlError, which ends the statement.
class Frontend {
 public:
  virtual ~Frontend() = default;

  /// Ends a successful statement. `result` has no columns unless the statement returns rows.
  virtual void send_result(std::string command_tag, ResultSet result) = 0;
  virtual void send_warning(const std::string& message) = 0;

  /// Returns the whole input of COPY FROM STDIN.
  virtual std::string read_copy_data(std::size_t column_count) = 0;
  /// Receives what followed the end marker in that input.
  virtual void unread_copy_data(std::string_view /*rest*/) {}
  /// COPY TO STDOUT calls this, then write_copy_row() for each row, then send_result().
  virtual void begin_copy_output(std::size_t column_count) = 0;
  /// `line` ends with a newline.
  virtual void write_copy_row(std::string_view line) = 0;

  /// Runs a statement on the front end's own objects, such as DEALLOCATE, and sends its result.
  /// Returns false for any other statement.
  virtual bool execute_own_statement(const sql::Statement& /*statement*/) { return false; }

  /// The counterparts for FORMAT binary, in which a row counts as a line. By default they throw.
  virtual RowReader read_binary_copy_data(const std::vector<ResultColumn>& columns,
                                          std::size_t required_field_count);
  virtual RowWriter begin_binary_copy_output(const std::vector<ResultColumn>& columns);
};

/// Throws SqlError if `data` would exceed kMaxCopyBytes.
void append_copy_data(std::string& data, std::string_view chunk);

}  // namespace firmdb::session
