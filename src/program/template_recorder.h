// Records one path of a write template while the interpreter runs a program on symbolic arguments.
// In such a trace, the key of a row and the operand of an assignment are placeholders.
#pragma once

#include "program/key_ranges.h"
#include "program/row_store.h"
#include "program/template_values.h"

namespace firmdb::program {

/// It is also the trace's ReadSource, because a read rejects the path.
class TemplateRecorder final : public ReadSource {
 public:
  /// `is_statement`: the program is one query, whose rows are its result.
  TemplateRecorder(Execution& execution, std::vector<bool>& assumptions, bool is_statement)
      : execution_(execution),
        values_(execution, *path_, assumptions),
        is_statement_(is_statement) {}

  TemplateValues& get_values() { return values_; }

  /// Ends the trace: this path needs the interpreter. Returns an unknown datum.
  Datum reject_path();
  std::optional<StoredRows> read_rows(const ReadRequest& request) override;

  /// Replaces plan_reads().
  bool record_scan(const Scan& scan, ReadPlan& plan);
  /// Returns the row that an INSERT of `cells` writes, or nullptr after a failure.
  RowHandle* record_insert(const Table& table, const Datum* cells);
  /// Returns NULL, or the placeholder for `value`.
  Datum record_operand(Datum value);
  /// The inverse of record_operand().
  [[nodiscard]] Datum get_operand(Datum placeholder) const;
  /// Adds `scale` * `value` to the constant of the last guard of the effects.
  void record_addend(Datum value, std::int32_t scale);
  /// `cell.value` is a register.
  void record_result_cell(const SymbolicCell& cell) {
    path_->result_registers.emplace_back(cell.index, require_register(cell.value));
  }
  /// Forgets the addends of the guards from `first_index` on.
  void discard_guards(std::size_t first_index);
  /// Sets the key columns of `cells`. Returns the ON UPDATE rules that the path must evaluate.
  std::vector<const Rule*> record_update_rules(const RowHandle& row, Datum* cells);

  /// Returns null if the path was rejected. Call it once, after the run.
  std::unique_ptr<const TemplatePath> finish_path();

 private:
  Register require_register(Datum value);
  /// Returns the index of the row in TemplatePath::rows.
  std::uint32_t add_row(const Table& table, Datum site, std::span<const Datum> key);
  void add_write(const Write& write);
  void add_guard(const Guard& guard, TemplateGuard& recorded);

  Execution& execution_;
  std::unique_ptr<TemplatePath> path_ = std::make_unique<TemplatePath>();
  TemplateValues values_;
  bool is_statement_;
  /// By row index: the columns of its last INSERT.
  absl::flat_hash_map<std::uint32_t, TemplateWrite> puts_;
  std::size_t max_column_count_ = 1;
  std::size_t max_key_column_count_ = 0;
  /// Execution::error does not suffice: the interpreter may clear it.
  bool is_rejected_ = false;
};

}  // namespace firmdb::program
