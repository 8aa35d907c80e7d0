// Converts COPY records to typed rows. Errors are thrown as SqlError and name the line.
#pragma once

#include "program/catalog.h"
#include "session/copy_format.h"

namespace firmdb::session {

/// The columns that `options` lists, or else all columns of `table`.
std::vector<program::ColumnIndex> resolve_copy_columns(const program::Table& table,
                                                       const sql::CopyOptions& options);

/// The names and types of those columns.
std::vector<ResultColumn> describe_copy_columns(const program::Table& table,
                                                const sql::CopyOptions& options);

/// Input without a column list may omit added columns, in all of its rows alike.
std::size_t count_required_fields(const program::Table& table, const sql::CopyOptions& options);

class CopyRowReader {
 public:
  /// The arguments must outlive the reader. Consumes the header if `options` has one.
  CopyRowReader(std::string_view data, const program::Table& table,
                const sql::CopyOptions& options);

  /// Stores one value for each column of the input. Returns false at the end of the input.
  bool read_row(Row& row);
  [[nodiscard]] std::size_t get_line_number() const { return reader_.get_line_number(); }
  [[nodiscard]] std::string_view get_trailing_data() const { return reader_.get_trailing_data(); }

 private:
  [[nodiscard]] bool has_valid_values();
  void check_header() const;
  void check_field_count();
  [[nodiscard]] Value parse_field(std::size_t index);

  const program::Table& table_;
  const sql::CopyOptions& options_;
  std::vector<program::ColumnIndex> columns_;
  std::size_t required_field_count_;
  CopyReader reader_;
  CopyFields fields_;
  /// `fields_` is a row that read_row() has not returned yet.
  bool has_unread_record_ = false;
};

}  // namespace firmdb::session
