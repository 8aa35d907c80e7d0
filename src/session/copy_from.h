// COPY FROM STDIN. Methods block, and throw SqlError.
#pragma once

#include "base/bytes.h"
#include "firmdb/blocking.h"
#include "session/copy_rows.h"
#include "session/frontend.h"
#include "session/reading_publisher.h"

namespace firmdb::session {

class CopyLoader {
 public:
  /// Reads and checks every row, and writes nothing. `client` and `table` must outlive the loader.
  CopyLoader(Client& client, const program::Table& table, const sql::CopyOptions& options,
             std::string_view data);
  /// The same for rows in the binary format.
  CopyLoader(Client& client, const program::Table& table, const sql::CopyOptions& options,
             const RowReader& read_input_row);
  CopyLoader(const CopyLoader&) = delete;
  CopyLoader& operator=(const CopyLoader&) = delete;

  /// What followed the end marker of the input.
  [[nodiscard]] const std::string& get_trailing_data() const { return trailing_data_; }

  /// Call one of the following three, once. The first two return the number of rows stored.
  std::uint64_t insert_in_transaction(Transaction& transaction);
  /// Input within the limits of a transaction is one batch. Each batch is its own transaction, and
  /// one that is shed for overload is repeated for `options.timeout`. An error's detail says which
  /// lines were committed. `frontend`, if any, is warned of skipped sites.
  std::uint64_t insert_in_batches(const TransactionOptions& options, Frontend* frontend = nullptr);
  void publish_rows(const program::Catalog& catalog, ReadingPublisher& publisher);

 private:
  struct Batch {
    /// The values of all rows.
    Row parameters;
    /// The line number of each row.
    std::vector<std::size_t> lines;
  };
  struct Progress;

  void store_rows(const RowReader& read_input_row);
  void check_row(Row& values, std::size_t line_number) const;
  [[nodiscard]] bool has_all_columns() const;
  /// Requires has_all_columns().
  [[nodiscard]] Row to_table_order(Row& values) const;
  /// Returns the line number, or nullopt after the last row.
  std::optional<std::size_t> read_row(Row& values);
  /// With `is_single_statement`, it ends only beyond the limits of a transaction.
  std::optional<Batch> read_batch(bool is_single_statement = false);
  const std::string& get_insert_statement(std::size_t row_count);
  Future<TransactionResult> start_batch(const Batch& batch, const TransactionOptions& options);

  Client& client_;
  const program::Table& table_;
  std::vector<program::ColumnIndex> columns_;
  /// The line number and values of each row. Encoded, they take about as much memory as their text.
  ByteWriter parsed_rows_;
  ByteReader unread_rows_{{}};
  /// What each row counts toward program::kMaxRowBytes without the text of its input.
  std::size_t base_row_bytes_ = 0;
  std::size_t row_count_ = 0;
  /// The most values in one row of the input, which may omit added columns.
  std::size_t input_column_count_ = 0;
  std::string trailing_data_;
  std::string statement_;
  std::size_t statement_row_count_ = 0;
};

}  // namespace firmdb::session
