// The text and CSV formats of PostgreSQL's COPY.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/script.h"

namespace firmdb::session {

/// nullopt is NULL.
using CopyFields = std::vector<std::optional<std::string>>;

/// Splits input into records. It skips a byte order mark and blank records, accepts LF, CRLF and CR
/// line ends, and stops at the line `\.`. Errors are thrown as SqlError and name the line.
class CopyReader {
 public:
  /// `data` and `options` must outlive the reader. Throws unless `data` is UTF-8.
  CopyReader(std::string_view data, const sql::CopyOptions& options);

  /// Returns false at the end of the input.
  bool read_record(CopyFields& fields);
  /// What follows the end marker's line, once read_record() has returned false.
  [[nodiscard]] std::string_view get_trailing_data() const;
  /// The line on which the last record started, from 1.
  [[nodiscard]] std::size_t get_line_number() const { return record_line_number_; }

 private:
  [[nodiscard]] bool is_at_line_end(std::size_t offset) const;
  [[nodiscard]] bool is_at_field_end() const;
  /// Returns the next character, and counts the line if it ends one.
  char read_character();
  std::optional<std::string> read_field();
  void read_quoted_section(std::string& field);
  char read_escape_sequence();

  std::string_view data_;
  const sql::CopyOptions& options_;
  std::size_t offset_ = 0;
  std::size_t line_number_ = 1;
  std::size_t record_line_number_ = 1;
};

std::optional<std::string> format_copy_field(const Value& value, absl::TimeZone zone);
/// Replaces `line` with one record and its newline.
void format_copy_record(const CopyFields& fields, const sql::CopyOptions& options,
                        std::string& line);

[[noreturn]] void throw_copy_error(std::size_t line_number, std::string_view problem);

}  // namespace firmdb::session
