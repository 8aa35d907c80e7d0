#include "program/row_store.h"

#include <absl/algorithm/container.h>
#include <absl/container/btree_map.h>

#include "base/assert.h"
#include "base/codec.h"
#include "program/added_columns.h"
#include "program/history_rows.h"
#include "program/history_scan.h"
#include "program/key.h"
#include "program/lookups.h"
#include "program/missing_data.h"
#include "program/operators.h"
#include "program/template_recorder.h"
#include "program/write_limits.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kLinearHandleCount = 8;
/// Each lookup searches them linearly.
constexpr std::size_t kMaxSensorRangeCount = 32;

void insert_table(absl::InlinedVector<const Table*, 4>& tables, const Table* table) {
  if (!absl::c_linear_search(tables, table)) {
    tables.push_back(table);
  }
}

}  // namespace

Datum apply_assignment(Execution& execution, const Assignment& assignment, Type type, Datum cell) {
  Datum operand = to_datum(assignment.operand);
  if (execution.recorder != nullptr) {
    operand = execution.recorder->get_operand(operand);
  }
  switch (assignment.kind) {
    case AssignmentKind::kSet:
      return operand.kind == DatumKind::kText
                 ? make_text(execution.arena.copy_text(operand.get_text()))
                 : operand;
    case AssignmentKind::kMin:
      return apply_operator(execution, Operation::kLeast, type, cell, operand);
    case AssignmentKind::kMax:
      return apply_operator(execution, Operation::kGreatest, type, cell, operand);
    default:
      return apply_operator(execution, Operation::kAdd, type, cell, operand);
  }
}

RowStore::RowStore(Execution& execution, ReadSource& source)
    : execution_(execution), source_(source), writes_(execution.effects->writes) {
  for (std::uint32_t index = 0; index < writes_.size(); ++index) {
    const Write& write = writes_[index];
    written_bytes_ += estimate_write_bytes(write);
    if (const Table* table = execution.context->catalog->find_table(get_table_id(write.key))) {
      get_handle(*table, write.site, write.key).write_index = index;
      insert_table(written_tables_, table);
    }
  }
}

RowHandle* RowStore::find_handle(SiteId site, ByteView key) const {
  for (RowHandle* row : first_handles_) {
    if (row->site == site && row->key == key) {
      return row;
    }
  }
  if (other_handles_.empty()) {
    return nullptr;
  }
  const auto entry = other_handles_.find(std::pair(site, key));
  return entry == other_handles_.end() ? nullptr : entry->second;
}

[[gnu::noinline]] RowHandle& RowStore::get_handle(const Table& table, SiteId site, ByteView key) {
  RowHandle* row = find_handle(site, key);
  if (row == nullptr) {
    row = execution_.arena.allocate_array<RowHandle>(1);
    *row = {&table, execution_.arena.copy_text(key), site};
    if (first_handles_.size() < kLinearHandleCount) {
      first_handles_.push_back(row);
    } else {
      other_handles_.emplace(std::pair(site, row->key), row);
    }
  }
  return *row;
}

Lookups& RowStore::create_lookups() {
  lookups_ = std::make_shared<Lookups>(execution_);
  return *lookups_;
}

std::span<const Write> RowStore::get_visible_writes() const {
  const bool is_in_subquery = lookups_ && lookups_->outer_values != nullptr;
  return is_in_subquery && lookups_->earlier_writes ? *lookups_->earlier_writes : writes_;
}

void RowStore::hide_statement_writes() {
  execution_.charge_steps(writes_.size() + (written_bytes_ / kBytesPerStep));
  get_lookups().earlier_writes = writes_;
}

void RowStore::reset_subqueries() {
  lookups_->subquery_results.clear();
  lookups_->earlier_writes.reset();
}

std::optional<StoredRows> RowStore::fetch_rows(const Table& table, const ReadRequest& request) {
  const bool is_lookup =
      lookups_ && (lookups_->outer_values != nullptr || lookups_->joined_row != nullptr);
  std::optional<StoredRows> rows =
      is_lookup ? lookups_->reader.read_rows(table, request) : request_rows(request);
  if (table.kind != TableKind::kReading) {
    has_pending_rows_ = has_pending_rows_ || !rows;
  } else if (!request.range.is_point() && rows && !is_lookup && rows->next_key.empty() &&
             request.row_limit == 0 && request.page_columns == 0 &&
             sensor_ranges_.size() < kMaxSensorRangeCount) {
    sensor_ranges_.emplace_back(request, *rows);
  }
  return rows;
}

[[gnu::cold, gnu::noinline]] void RowStore::report_request_limit() {
  if (requests_.has_max_count()) {
    execution_.set_error(Reason::kLimitExceeded, "statement reads more than {} keys and key ranges",
                         kMaxReadRequests);
  } else {
    execution_.set_error(Reason::kLimitExceeded, "read requests exceed {} bytes",
                         kMaxReadRequestBytes);
  }
}

std::optional<StoredRows> RowStore::request_rows(const ReadRequest& request) {
  if (std::holds_alternative<UnexpiredSamples>(request.sample_filter) &&
      (request.range.is_point() || (execution_.context->is_probe && request.page_columns == 0))) {
    ReadRequest unfiltered = request;
    unfiltered.sample_filter = {};
    if (request.range.is_point()) {
      // One read then serves the key with and without is_fresh().
      return request_rows(unfiltered);
    }
    // A probe must see what it skips, but stale readings must not make it exceed a limit.
    constexpr std::uint32_t kMaxUnfilteredRowCount = 2048;
    unfiltered.row_limit = kMaxUnfilteredRowCount;
    std::optional<StoredRows> rows = request_rows(unfiltered);
    if (!rows || (rows->row_count < kMaxUnfilteredRowCount && rows->next_key.empty())) {
      return rows;
    }
  }
  if (!requests_.try_add_request(request)) [[unlikely]] {
    report_request_limit();
  }
  if (execution_.error) {
    return std::nullopt;
  }
  std::optional<StoredRows> rows = source_.read_rows(request);
  has_pending_reads_ = has_pending_reads_ || !rows;
  return rows;
}

std::optional<StoredRows> RowStore::read_committed_row(RowHandle& row) {
  row.is_read = true;
  ReadRequest request{row.site, {row.key}, 0, row.is_for_update};
  request.shard_index = find_key_shard(*row.table, row.key, get_shard_count(row.site));
  return fetch_rows(*row.table, request);
}

Datum* RowStore::decode_row(const Table& table, ByteView row, ColumnMask columns) {
  const std::size_t column_count = table.columns.size();
  const std::size_t decoded_count = count_leading_columns(columns, column_count);
  auto* const cells = execution_.arena.allocate_uninitialized<Datum>(column_count);
  decode_table_cells(table, row, {cells, decoded_count});
  std::uninitialized_default_construct(cells + decoded_count, cells + column_count);
  return cells;
}

bool RowStore::append_rows(const Table& table, const std::optional<StoredRows>& stored_rows,
                           ColumnMask columns, RowList& rows, ByteView& next_key,
                           bool has_history) {
  if (!stored_rows || is_unknown(table) ||
      !execution_.charge_steps(stored_rows->row_count * (1 + table.columns.size() / 8))) {
    return false;
  }
  next_key = stored_rows->next_key;
  if (has_history) [[unlikely]] {
    append_sensor_rows(execution_, table, *stored_rows, rows);
    return true;
  }
  for (const StoredRow& stored : *stored_rows) {
    rows.push_back({decode_row(table, stored.row, columns), stored.version,
                    is_missing_sample(table, stored.row), stored.stored_expiry});
    if (rows.back().is_missing && execution_.context->is_probe) [[unlikely]] {
      rows.back().last_data_time = decode_last_data_time(table, stored.row);
    }
  }
  return true;
}

RowHandle* RowStore::find_locking_handle(const Table& table, const ReadRequest& request) {
  if (table.kind != TableKind::kDurable || !request.range.is_point() || request.is_optional ||
      std::holds_alternative<UsedColumns>(request.sample_filter)) {
    return nullptr;
  }
  if (request.is_for_update) {
    return &get_handle(table, request.site, request.range.begin);
  }
  RowHandle* const row = find_handle(request.site, request.range.begin);
  return row != nullptr && row->is_for_update ? row : nullptr;
}

[[gnu::flatten]] bool RowStore::read_rows(const Table& table, const ReadRequest& request,
                                          ColumnMask columns, RowList& rows, ByteView* next_key) {
  const bool is_written = absl::c_linear_search(written_tables_, &table);
  if (const auto* const used = std::get_if<UsedColumns>(&request.sample_filter)) {
    columns = used->mask;
  } else if (is_written) {
    columns = kAllColumns;
  }
  const std::size_t first_index = rows.size();
  ByteView end_key;
  bool is_known = false;
  if (RowHandle* const row = find_locking_handle(table, request)) {
    // Once a row is read for update, later reads repeat that request instead of adding one.
    row->is_for_update = true;
    is_known = append_rows(table, read_committed_row(*row), columns, rows, end_key);
  } else if (get_shard_count(request.site) == 1) {
    is_known = append_rows(table, fetch_rows(table, request), columns, rows, end_key,
                           reads_history(request));
  } else {
    is_known = merge_shard_rows(table, request, columns, rows, end_key);
  }
  if (!is_known) {
    return false;
  }
  if (next_key != nullptr) {
    *next_key = end_key;
  }
  if (is_written && end_key.empty()) {
    overlay_writes(table, request, first_index, rows);
  } else if (is_written) {
    overlay_writes(table, {request.site, {request.range.begin, end_key}}, first_index, rows);
  }
  return !execution_.error;
}

Datum* RowStore::decode_put(const Table& table, const Write& write) {
  return decode_row(table, execution_.arena.copy_text(write.row), kAllColumns);
}

[[gnu::noinline]] void RowStore::overlay_writes(const Table& table, const ReadRequest& request,
                                                std::size_t first_index, RowList& rows) {
  std::span<const Write> candidates = get_visible_writes();
  if (request.range.is_point()) {
    const RowHandle* const row = find_handle(request.site, request.range.begin);
    if (row == nullptr || row->write_index.value_or(UINT32_MAX) >= candidates.size()) {
      return;
    }
    candidates = candidates.subspan(*row->write_index, 1);
  }
  execution_.charge_steps(candidates.size() / 4 + 4 * (rows.size() - first_index));
  absl::btree_map<Key, RowView> merged;
  for (const RowView& row : std::span(rows).subspan(first_index)) {
    merged.emplace_hint(merged.end(), encode_key(table, row.cells), row);
  }
  for (const Write& write : candidates) {
    if (write.site != request.site || !request.range.contains(write.key)) {
      continue;
    }
    if (write.kind == WriteKind::kPut) {
      merged[write.key] = {decode_put(table, write)};
    } else if (write.kind == WriteKind::kDelete) {
      merged.erase(write.key);
    } else if (const auto entry = merged.find(write.key); entry != merged.end()) {
      for (const Assignment& assignment : write.assignments) {
        Datum& cell = entry->second.cells[assignment.column];
        cell =
            apply_assignment(execution_, assignment, table.columns[assignment.column].type, cell);
      }
    }
  }
  rows.resize(first_index);
  for (const auto& [key, row] : merged) {
    rows.push_back(row);
  }
}

template <typename Editor>
void RowStore::edit_write(RowHandle& row, WriteKind kind, Editor edit) {
  if (row.write_index) {
    written_bytes_ -= estimate_write_bytes(writes_[*row.write_index]);
  } else {
    row.write_index = writes_.size();
    writes_.reserve(kLinearHandleCount / 2);
    writes_.push_back({row.site, Key(row.key)});
    insert_table(written_tables_, row.table);
    check_written_rows(execution_, writes_.size());
  }
  row.returning_query = nullptr;
  Write& write = writes_[*row.write_index];
  edit(write);
  write.kind = kind;
  const std::size_t byte_count = estimate_write_bytes(write);
  written_bytes_ += byte_count;
  if (execution_.charge_bytes(byte_count)) {
    check_written_bytes(execution_, written_bytes_);
  }
}

void RowStore::reserve_writes(std::size_t row_count) {
  // Otherwise a loop of small statements would take quadratic time.
  if (row_count > std::max(writes_.size(), kLinearHandleCount)) {
    writes_.reserve(writes_.size() + row_count);
    other_handles_.reserve(other_handles_.size() + row_count);
  }
}

void RowStore::put_row(RowHandle& row, const Datum* cells, bool omits_defaults) {
  const std::size_t value_count =
      omits_defaults ? count_stored_cells(*row.table, cells) : row.table->columns.size();
  edit_write(row, WriteKind::kPut, [&](Write& write) {
    write.assignments.clear();
    write.row = encode_bytes(to_row({cells, value_count}));
  });
}

void RowStore::delete_row(RowHandle& row) {
  edit_write(row, WriteKind::kDelete, [](Write& write) {
    write.assignments.clear();
    write.row.clear();
    write.was_deleted = true;
  });
}

void RowStore::assign_columns(RowHandle& row, std::vector<Assignment> assignments) {
  edit_write(row, WriteKind::kUpdate, [&](Write& write) {
    FIRMDB_ASSERT(write.kind == WriteKind::kUpdate);
    if (write.assignments.empty()) {
      write.assignments = std::move(assignments);
      write.row = row.table->row_padding;
      return;
    }
    const std::vector<Assignment> earlier = std::exchange(write.assignments, {});
    std::ranges::set_union(assignments, earlier, std::back_inserter(write.assignments), {},
                           &Assignment::column, &Assignment::column);
  });
}

void RowStore::mark_unknown(const Table& table) { insert_table(unknown_tables_, &table); }

bool RowStore::is_unknown(const Table& table) const {
  return absl::c_linear_search(unknown_tables_, &table);
}

}  // namespace firmdb::program
