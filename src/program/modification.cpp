#include "program/constraints.h"
#include "program/evaluator.h"
#include "program/intents.h"
#include "program/key.h"
#include "program/paged_scan.h"
#include "program/rule_index.h"
#include "program/table_uses.h"
#include "program/template_recorder.h"
#include "program/triggers.h"
#include "program/write_limits.h"

namespace firmdb::program {
namespace {

/// Runs one INSERT, UPDATE or DELETE. Its functions return false if their effect is unknown.
class Modification {
 public:
  Modification(Execution& execution, const Query& query, QueryResult& result)
      : execution_(execution), query_(query), table_(*query.scan.table), result_(result) {}

  void run_statement(bool is_lazy) {
    if (query_.reads_own_table) [[unlikely]] {
      execution_.store->hide_statement_writes();
    }
    const bool is_known = query_.kind == QueryKind::kInsert ? insert_rows() : modify_rows(is_lazy);
    if (!is_known) {
      result_.found = make_unknown();
      execution_.has_unknown_value = true;
      execution_.store->mark_unknown(table_);
    }
    execution_.store->end_statement();
    // As with PostgreSQL's AFTER triggers, a child sees all writes of the statement.
    for (const auto& event : events_) {
      if (const auto* const change = std::get_if<RowChange>(&event)) {
        fire_row_rules(execution_, table_, change->event, change->cells);
      } else {
        fire_update_rules(execution_, std::get<LazyUpdate>(event));
      }
    }
  }

 private:
  struct RowChange {
    RuleEvent event = RuleEvent::kInsert;
    const Datum* cells = nullptr;
  };

  /// Fails early if each of `row_count` rows is a write, and they are too many.
  void check_inserted_rows(std::size_t row_count) {
    if (query_.conflict_action != ConflictAction::kIgnore && query_.scan.filter == nullptr) {
      check_written_rows(execution_, row_count);
    }
  }

  bool insert_rows() {
    if (query_.source) {
      return insert_selected_rows();
    }
    check_inserted_rows(query_.rows.size());
    const std::size_t first_step = execution_.step_count;
    bool is_known = true;
    for (const ExpressionList& values : query_.rows) {
      if (!execution_.charge_steps(values.size())) {
        return false;
      }
      is_known = insert_row(evaluate_list(execution_, values, nullptr), first_step) && is_known;
    }
    return is_known;
  }

  [[gnu::noinline]] bool insert_selected_rows() {
    QueryResult selected;
    run_select(execution_, *query_.source, false, selected);
    if (selected.found.is_unknown()) {
      return false;
    }
    check_inserted_rows(selected.rows.size());
    const std::size_t first_step = execution_.step_count;
    const ExpressionList& values = query_.rows.front();
    bool is_known = true;
    for (const RowView& row : selected.rows) {
      is_known = execution_.charge_steps(values.size()) &&
                 insert_row(evaluate_list(execution_, values, row.cells), first_step) && is_known;
    }
    return is_known;
  }

  /// 0 and -0 are the same key, and an upsert keeps the stored one. Null `cells` are unknown.
  bool may_replace_zero_key(const Datum* cells) const {
    return query_.conflict_action == ConflictAction::kReplace &&
           std::ranges::any_of(table_.key_columns, [&](ColumnIndex column) {
             return table_.columns[column].type == Type::kDouble &&
                    (cells == nullptr || cells[column].real == 0);
           });
  }

  /// Returns the row that `cells` belong to, or nullptr if they are unknown or invalid.
  RowHandle* validate_new_row(Datum* cells) {
    if (execution_.recorder != nullptr) {
      if (query_.is_restore || may_replace_zero_key(nullptr)) {
        execution_.recorder->reject_path();
        return nullptr;
      }
      return execution_.recorder->record_insert(table_, cells);
    }
    const bool is_valid =
        resolve_cells(execution_, {cells, table_.columns.size()}) &&
        (query_.is_restore ? check_restored_row(execution_, table_, cells)
                           : check_constraints(execution_, table_, cells)) &&
        check_site(execution_, cells[table_.site_column].integer, execution_.context->site_count);
    return is_valid ? &get_handle(cells) : nullptr;
  }

  bool insert_row(Datum* cells, std::size_t first_step) {
    RowHandle* const new_row = validate_new_row(cells);
    if (new_row == nullptr) {
      return false;
    }
    if (execution_.context->skips_inserts) [[unlikely]] {
      execution_.effects->has_skipped_insert = true;
      result_.found = make_boolean(true);
      ++result_.affected_row_count;
      return true;
    }
    RowHandle& row = *new_row;
    if (query_.conflict_action >= ConflictAction::kUpdate && row.upsert_step == first_step) {
      return set_duplicate_error("ON CONFLICT DO UPDATE cannot affect a row a second time", row);
    }
    RowList existing;
    const Write* const write = execution_.store->find_write(row);
    const bool is_blind = query_.conflict_action == ConflictAction::kReplace &&
                          table_.rule_index == nullptr && !may_replace_zero_key(cells) &&
                          (write == nullptr || write->kind != WriteKind::kUpdate);
    if (!is_blind && !execution_.store->read_rows(table_, {row.site, {row.key}, 0, true},
                                                  kAllColumns, existing)) {
      return false;
    }
    if (!existing.empty()) {
      return resolve_conflict(row, concatenate_rows(existing.front().cells, cells), first_step);
    }
    row.upsert_step = first_step;
    execution_.store->put_row(row, cells, query_.is_restore && write == nullptr);
    record_change(RuleEvent::kInsert, cells, nullptr);
    return true;
  }

  bool resolve_conflict(RowHandle& row, const Datum* both_rows, std::size_t first_step) {
    if (query_.conflict_action == ConflictAction::kFail) {
      return set_duplicate_error("duplicate key value violates the primary key", row);
    }
    if (query_.conflict_action == ConflictAction::kIgnore) {
      return true;
    }
    const Datum passes = evaluate_filter(execution_, query_.scan.filter, both_rows);
    if (!passes.is_boolean(true)) {
      return passes.is_known();
    }
    row.upsert_step = first_step;
    return update_row(row, both_rows);
  }

  bool modify_rows(bool is_lazy) {
    ReadPlan plan;
    if (!plan_reads(execution_, query_.scan, plan)) {
      return false;
    }
    narrow_reads(plan);
    if (query_.is_pageable) {
      std::ranges::for_each(plan, [&](PlannedRead& read) { narrow_key_read(read.request); });
      return modify_ranges(plan);
    }
    bool is_known = true;
    for (PlannedRead& read : plan) {
      LazyUpdate update;
      if (!is_lazy ||
          !try_update_lazily(execution_, query_, get_handle(read.request), result_, update)) {
        // The run that has the readings needs no lock for an intent.
        const bool is_deferred =
            update.has_unknown_operand && execution_.store->awaits_only_readings();
        narrow_key_read(read.request);
        is_known = !is_deferred && modify_ranges({&read, 1}) && is_known;
      } else if (!update.rules.empty()) {
        events_.emplace_back(std::move(update));
      }
    }
    return is_known;
  }

  /// Those that the statement and its rules read.
  [[nodiscard]] ColumnMask get_read_columns() const {
    const RuleEvent event =
        query_.kind == QueryKind::kUpdate ? RuleEvent::kUpdate : RuleEvent::kDelete;
    return query_.used_columns |
           (table_.rule_index != nullptr
                ? select_row_columns(table_, table_.rule_index->get_used_cells(event))
                : 0);
  }

  /// The constraints of all columns that share the last bit are checked together.
  [[nodiscard]] ColumnMask get_used_columns() const {
    return get_read_columns() | (query_.updated_columns & get_column_bit(kLastMaskBit));
  }

  void narrow_reads(ReadPlan& plan) {
    if (std::ranges::all_of(plan, [](const auto& read) { return read.request.range.is_point(); })) {
      return;
    }
    const bool is_update = query_.kind == QueryKind::kUpdate;
    const ColumnMask written_columns = is_update ? query_.updated_columns : kAllColumns;
    // Two runs of a statement that does not write what it reads cannot invalidate each other.
    const bool needs_lock = !is_update || (get_read_columns() & written_columns) != 0;
    // Only the stored value shows whether an intent that the statement overwrites overflows.
    const ColumnMask overwritten_intents = list_intent_columns(execution_, plan) & written_columns;
    if (narrow_ranges(execution_, table_, get_used_columns() | overwritten_intents,
                      needs_lock || overwritten_intents != 0, plan)) {
      checked_columns_ = written_columns;
    }
  }

  /// Any further use of a row would have to read the whole of it, in another round trip.
  bool is_only_use() {
    if (!is_only_use_) {
      is_only_use_ = execution_.root_code != nullptr &&
                     is_only_table_use(*execution_.context->catalog, *execution_.root_code, query_);
    }
    return *is_only_use_;
  }

  /// Keeps the update of one row out of the way of the range updates of other columns.
  void narrow_key_read(ReadRequest& request) {
    if (query_.kind != QueryKind::kUpdate || !request.range.is_point() ||
        !execution_.context->use_intents || table_.kind != TableKind::kDurable) {
      return;
    }
    // Only the whole row shows whether an earlier intent on it overflows.
    if (RowHandle& row = get_handle(request); !row.is_read && !row.write_index && is_only_use()) {
      row.is_for_update |= !request.is_optional;
      request.sample_filter = make_column_filter(table_, get_used_columns());
      checked_columns_ = query_.updated_columns;
    }
  }

  /// Saves fetch_input() from decoding kMaxReadRows rows only to find that there are more.
  bool needs_paging(std::span<const PlannedRead> plan) {
    std::size_t row_count = 0;
    if (query_.is_pageable && execution_.context->paged_scans != nullptr && plan.size() > 1 &&
        !has_paged_scan(execution_, query_, plan)) {
      for (const PlannedRead& read : plan) {
        row_count += read.request.range.is_point()
                         ? 0
                         : execution_.store->request_shard_rows(table_, read.request);
      }
    }
    return row_count > kMaxReadRows;
  }

  bool modify_ranges(std::span<const PlannedRead> plan) {
    RowList rows;
    const FetchStatus status = needs_paging(plan) ? FetchStatus::kNeedsPaging
                                                  : fetch_input(execution_, query_, plan, rows);
    if (status == FetchStatus::kNeedsPaging
            ? !scan_pages(execution_, query_, plan, rows, kMaxWrittenRows + 1)
            : status == FetchStatus::kUnknown || !filter_rows(execution_, query_.scan, rows)) {
      return false;
    }
    execution_.store->reserve_writes(rows.size());
    bool is_known = true;
    for (std::size_t index = 0; index < rows.size() && !execution_.error; ++index) {
      const Datum* const cells = rows[index].cells;
      if (query_.kind == QueryKind::kUpdate) {
        is_known = update_row(get_handle(cells), cells) && is_known;
      } else {
        execution_.store->delete_row(get_handle(cells));
        record_change(RuleEvent::kDelete, cells, nullptr);
      }
    }
    return is_known && !execution_.error;
  }

  bool update_row(RowHandle& row, const Datum* old_cells) {
    if (new_cells_ == nullptr) {
      new_cells_ = execution_.arena.allocate_uninitialized<Datum>(table_.columns.size());
    }
    Datum* const cells = new_cells_;
    std::uninitialized_copy_n(old_cells, table_.columns.size(), cells);
    std::vector<Assignment> assignments;
    assignments.reserve(query_.updates.size());
    for (const ColumnUpdate& update : query_.updates) {
      cells[update.column] = evaluate_exactly(execution_, *update.value, old_cells);
      if (cells[update.column].is_unknown()) {
        return false;
      }
    }
    if (!check_constraints(execution_, table_, cells, checked_columns_)) {
      return false;
    }
    const Write* const write = execution_.store->find_write(row);
    if (write != nullptr && write->kind == WriteKind::kPut) {
      execution_.store->put_row(row, cells);
    } else {
      for (const ColumnUpdate& update : query_.updates) {
        assignments.push_back(
            {update.column, AssignmentKind::kSet, to_value(cells[update.column])});
      }
      execution_.store->assign_columns(row, std::move(assignments));
    }
    record_change(RuleEvent::kUpdate, cells, old_cells);
    return true;
  }

  void record_change(RuleEvent event, const Datum* cells, const Datum* old_cells) {
    result_.found = make_boolean(true);
    ++result_.affected_row_count;
    if (!query_.outputs.empty()) {
      result_.rows.push_back({evaluate_list(execution_, query_.outputs, cells)});
    }
    if (table_.rule_index != nullptr) {
      events_.emplace_back(
          RowChange{event, old_cells == nullptr ? cells : concatenate_rows(cells, old_cells)});
    }
  }

  const Datum* concatenate_rows(const Datum* first, const Datum* second) {
    const std::size_t column_count = table_.columns.size();
    auto* const cells = execution_.arena.allocate_array<Datum>(2 * column_count);
    std::copy_n(second, column_count, std::copy_n(first, column_count, cells));
    return cells;
  }

  RowHandle& get_handle(const ReadRequest& request) {
    return execution_.store->get_handle(table_, request.site, request.range.begin);
  }

  RowHandle& get_handle(const Datum* cells) {
    const auto site = static_cast<SiteId>(cells[table_.site_column].integer);
    return execution_.store->get_handle(table_, site, encode_key(table_, cells));
  }

  bool set_duplicate_error(std::string_view cause, const RowHandle& row) {
    execution_.set_error(Reason::kDuplicateKey, "{}: key {} of {}", cause,
                         format_key(table_, row.site, row.key), table_.name);
    return false;
  }

  Execution& execution_;
  const Query& query_;
  const Table& table_;
  QueryResult& result_;
  /// If the rows lack columns, only the constraints on these are checked. The site checks the size.
  std::optional<bool> is_only_use_;
  ColumnMask checked_columns_ = kAllColumns;
  /// Reused by update_row() for each row.
  Datum* new_cells_ = nullptr;
  std::vector<std::variant<RowChange, LazyUpdate>> events_;
};

}  // namespace

void run_modification(Execution& execution, const Query& query, bool is_lazy, QueryResult& result) {
  if (query.scan.retires_sensors && execution.recorder != nullptr) {
    execution.recorder->reject_path();
    return;
  }
  if (query.scan.table->kind == TableKind::kReading && !query.scan.retires_sensors) {
    execution.set_error(Reason::kInvalidRequest, "{}", kReadingWriteMessage);
    return;
  }
  Modification(execution, query, result).run_statement(is_lazy);
}

}  // namespace firmdb::program
