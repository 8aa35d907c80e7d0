// The rows as one run sees them: committed rows from a ReadSource, under the transaction's writes.
#pragma once

#include "program/execution.h"
#include "program/request_counter.h"

namespace firmdb::program {

struct Lookups;

/// Identifies a row, which need not exist. It lives in the arena and is unique within a run.
struct RowHandle {
  const Table* table = nullptr;
  ByteView key;
  SiteId site = 0;
  /// A statement has intended to write the row, so every read of it is for update.
  bool is_for_update = false;
  /// The run has requested the row.
  bool is_read = false;
  /// The values that are read from it become predictions.
  bool is_speculated = false;
  /// The last INSERT ... ON CONFLICT that wrote the row, identified by its starting step.
  std::size_t upsert_step = 0;
  /// Index in Effects::writes.
  std::optional<std::uint32_t> write_index;
  /// If its last write is an intent with RETURNING: that query, and the values of its outputs.
  const Query* returning_query = nullptr;
  const Datum* returned_values = nullptr;
};

class RowStore {
 public:
  /// Indexes the writes that `execution.effects` already has.
  RowStore(Execution& execution, ReadSource& source);

  RowHandle& get_handle(const Table& table, SiteId site, ByteView key);

  /// Valid until the next write.
  [[nodiscard]] const Write* find_write(const RowHandle& row) const {
    return row.write_index ? &writes_[*row.write_index] : nullptr;
  }

  /// Ignores the transaction's writes. Returns nullopt if the row has not arrived.
  std::optional<StoredRows> read_committed_row(RowHandle& row);

  /// Appends the rows of `request` in key order, with at least `columns` decoded. Returns false if
  /// they are unknown. A key range needs `next_key`, which is set if the site truncated it.
  bool read_rows(const Table& table, const ReadRequest& request, ColumnMask columns, RowList& rows,
                 ByteView* next_key = nullptr);

  /// Makes the requests of read_rows(), and only counts the rows that have arrived.
  std::size_t request_shard_rows(const Table& table, const ReadRequest& request);
  /// ReadSource::release_rows() for a `request` of read_rows().
  void release_rows(const Table& table, const ReadRequest& request);

  /// ReadSource::read_rows() within the limits of a run.
  std::optional<StoredRows> request_rows(const ReadRequest& request);
  [[nodiscard]] ReadSource& get_source() const { return source_; }

  Lookups& get_lookups() { return lookups_ ? *lookups_ : create_lookups(); }
  /// The writes that a read sees. In a subquery, they exclude those of the running statement.
  [[nodiscard]] std::span<const Write> get_visible_writes() const;
  /// Hides the writes from now until end_statement() from subqueries.
  void hide_statement_writes();
  /// Makes the writes of the running statement visible to subqueries.
  void end_statement() {
    if (lookups_) [[unlikely]] {
      reset_subqueries();
    }
  }

  /// Prepares for `row_count` further writes.
  void reserve_writes(std::size_t row_count);

  /// Returns the cells of a WriteKind::kPut. They stay valid after further writes.
  Datum* decode_put(const Table& table, const Write& write);

  /// `omits_defaults`: the row is new, and is stored without its trailing added columns that have
  /// their defaults.
  void put_row(RowHandle& row, const Datum* cells, bool omits_defaults = false);
  void delete_row(RowHandle& row);
  /// Replaces the row's earlier assignments to the same columns. `assignments` is sorted by
  /// column, and any earlier write of the row is a WriteKind::kUpdate.
  void assign_columns(RowHandle& row, std::vector<Assignment> assignments);

  /// Records that a write was skipped because it depends on an unknown value. Later reads of
  /// `table` are still requested, but their results are unknown.
  void mark_unknown(const Table& table);
  [[nodiscard]] bool is_unknown(const Table& table) const;

  [[nodiscard]] std::size_t get_written_bytes() const { return written_bytes_; }

  void mark_pending() { has_pending_reads_ = true; }
  [[nodiscard]] bool has_pending_reads() const { return has_pending_reads_; }
  [[nodiscard]] bool awaits_only_readings() const {
    return has_pending_reads_ && !has_pending_rows_;
  }

  using CompleteRange = std::pair<ReadRequest, StoredRows>;
  /// The first key ranges of reading tables that the run has read in full, outside of lookups.
  [[nodiscard]] std::span<const CompleteRange> get_sensor_ranges() const { return sensor_ranges_; }

 private:
  [[nodiscard]] RowHandle* find_handle(SiteId site, ByteView key) const;
  std::optional<StoredRows> fetch_rows(const Table& table, const ReadRequest& request);
  [[nodiscard]] unsigned get_shard_count(SiteId site) const {
    return execution_.context->get_shard_map().get_shard_count(site);
  }
  /// These append committed rows, and return false if those are unknown.
  bool append_rows(const Table& table, const std::optional<StoredRows>& stored_rows,
                   ColumnMask columns, RowList& rows, ByteView& next_key, bool has_history = false);
  bool merge_shard_rows(const Table& table, const ReadRequest& request, ColumnMask columns,
                        RowList& rows, ByteView& next_key);
  Lookups& create_lookups();
  void reset_subqueries();
  void report_request_limit();
  /// Returns nullptr unless `request` is for one row, which it or an earlier one reads for update.
  RowHandle* find_locking_handle(const Table& table, const ReadRequest& request);
  Datum* decode_row(const Table& table, ByteView row, ColumnMask columns);
  /// Applies the transaction's writes to the committed rows `rows[first_index..]` of `request`.
  void overlay_writes(const Table& table, const ReadRequest& request, std::size_t first_index,
                      RowList& rows);
  template <typename Editor>
  void edit_write(RowHandle& row, WriteKind kind, Editor edit);

  Execution& execution_;
  ReadSource& source_;
  std::vector<Write>& writes_;
  /// The first handles are searched linearly; only the rest are hashed.
  absl::InlinedVector<RowHandle*, 8> first_handles_;
  absl::flat_hash_map<std::pair<SiteId, ByteView>, RowHandle*> other_handles_;
  absl::InlinedVector<const Table*, 4> written_tables_;
  absl::InlinedVector<const Table*, 4> unknown_tables_;
  std::size_t written_bytes_ = 0;
  RequestCounter requests_{kMaxReadRequests, kMaxReadRequestBytes};
  absl::InlinedVector<CompleteRange, 3> sensor_ranges_;
  bool has_pending_reads_ = false;
  /// One of them is of another kind of table than a reading table.
  bool has_pending_rows_ = false;
  std::shared_ptr<Lookups> lookups_;
};

/// Returns the value of a `cell` of `type` after `assignment`. It does not point into `assignment`.
Datum apply_assignment(Execution& execution, const Assignment& assignment, Type type, Datum cell);

}  // namespace firmdb::program
