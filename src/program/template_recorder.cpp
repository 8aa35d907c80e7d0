#include "program/template_recorder.h"

#include "program/constraints.h"
#include "program/evaluator.h"
#include "program/rule_index.h"

namespace firmdb::program {
namespace {

/// A row's placeholder key is its index, as one byte.
constexpr std::size_t kMaxTemplateRows = 128;

Key make_placeholder_key(std::uint32_t row_index) { return {static_cast<char>(row_index)}; }
std::uint32_t get_row_index(ByteView key) { return static_cast<std::uint8_t>(key.front()); }

}  // namespace

Datum TemplateRecorder::reject_path() {
  is_rejected_ = true;
  return execution_.set_error(Reason::kInvalidRequest, "the path needs the interpreter");
}

std::optional<StoredRows> TemplateRecorder::read_rows(const ReadRequest& /*request*/) {
  reject_path();
  return std::nullopt;
}

Register TemplateRecorder::require_register(Datum value) {
  const std::optional<Register> index = values_.find_register(value);
  if (!index) {
    reject_path();
  }
  return index.value_or(0);
}

std::uint32_t TemplateRecorder::add_row(const Table& table, Datum site,
                                        std::span<const Datum> key) {
  std::vector<TemplateRow>& rows = path_->rows;
  if (site.is_null() || std::ranges::any_of(key, &Datum::is_null) ||
      rows.size() == kMaxTemplateRows) {
    reject_path();
    return 0;
  }
  TemplateRow row{table.id, require_register(site)};
  for (const Datum value : key) {
    row.key.push_back(require_register(value));
  }
  execution_.charge_steps(1);
  // The interpreter charges for the key's text, the escaped key and the row.
  path_->value_count += 2 + (3 * key.size()) + table.columns.size();
  max_column_count_ = std::max(max_column_count_, table.columns.size());
  max_key_column_count_ = std::max(max_key_column_count_, key.size());
  const auto existing = std::ranges::find_if(rows, [&](const TemplateRow& other) {
    return std::tie(row.table, row.site, row.key) == std::tie(other.table, other.site, other.key);
  });
  const auto row_index = static_cast<std::uint32_t>(existing - rows.begin());
  if (existing == rows.end()) {
    rows.push_back(std::move(row));
  }
  return row_index;
}

bool TemplateRecorder::record_scan(const Scan& scan, ReadPlan& plan) {
  const Table& table = *scan.table;
  if (table.kind == TableKind::kDerived || has_converted_key(scan) || scan.needs_stored_rows()) {
    reject_path();
    return false;
  }
  // The order of an update's rows matters only for the indexes of its guards and for a statement's
  // result.
  const bool is_ordered = !scan.is_for_update || !table.code->checks.empty() || is_statement_;
  for (const KeyPattern& pattern : scan.patterns) {
    if (pattern.site == nullptr || pattern.prefix.size() != table.key_columns.size()) {
      reject_path();
      return false;
    }
    const std::span key(evaluate_list(execution_, pattern.prefix, nullptr), pattern.prefix.size());
    const std::uint32_t row_index = add_row(table, evaluate_lazily(execution_, *pattern.site), key);
    if (is_rejected_ || puts_.contains(row_index)) {
      reject_path();
      return false;
    }
    if (is_ordered && !plan.empty()) {
      path_->ordered_rows.emplace_back(get_row_index(plan.back().request.range.begin), row_index);
    }
    const ByteView placeholder = execution_.arena.copy_text(make_placeholder_key(row_index));
    plan.push_back({{.range = {placeholder}}, true});
  }
  return true;
}

RowHandle* TemplateRecorder::record_insert(const Table& table, const Datum* cells) {
  TemplateWrite put{WriteKind::kPut};
  for (const Datum cell : std::span(cells, table.columns.size())) {
    put.operands.push_back({.value = require_register(cell)});
  }
  std::vector<Datum> key;
  key.reserve(table.key_columns.size());
  for (const ColumnIndex column : table.key_columns) {
    key.push_back(cells[column]);
  }
  const std::uint32_t row_index = add_row(table, cells[table.site_column], key);
  if (!check_constraints(execution_, table, cells)) {
    return nullptr;
  }
  puts_[row_index] = std::move(put);
  return &execution_.store->get_handle(table, 0, make_placeholder_key(row_index));
}

Datum TemplateRecorder::record_operand(Datum value) {
  if (value.is_null()) {
    return value;
  }
  const std::optional<Register> index = values_.find_register(value);
  return index ? make_integer(*index) : reject_path();
}

Datum TemplateRecorder::get_operand(Datum placeholder) const {
  return placeholder.is_null() ? placeholder : values_.get_value(placeholder.integer);
}

void TemplateRecorder::record_addend(Datum value, std::int32_t scale) {
  path_->guards.resize(execution_.effects->guards.size());
  path_->guards.back().addends.push_back({require_register(value), scale});
}

void TemplateRecorder::discard_guards(std::size_t first_index) {
  path_->guards.resize(std::min(path_->guards.size(), first_index));
}

std::vector<const Rule*> TemplateRecorder::record_update_rules(const RowHandle& row, Datum* cells) {
  const Table& table = *row.table;
  TemplateRow& recorded = path_->rows[get_row_index(row.key)];
  recorded.may_have_keyed_rule = table.rule_index->has_keyed_rules(RuleEvent::kUpdate, nullptr);
  cells[table.site_column] = values_.get_value(recorded.site);
  for (std::size_t index = 0; index < recorded.key.size(); ++index) {
    cells[table.key_columns[index]] = values_.get_value(recorded.key[index]);
  }
  return table.rule_index->list_unkeyed_rules(RuleEvent::kUpdate);
}

void TemplateRecorder::add_write(const Write& write) {
  const std::uint32_t row_index = get_row_index(write.key);
  TemplateWrite recorded =
      write.kind == WriteKind::kPut
          ? puts_.at(row_index)
          : TemplateWrite{.row_padding = write.row, .returned_columns = write.returned_columns};
  for (const Assignment& assignment : write.assignments) {
    const Register value = require_register(get_operand(to_datum(assignment.operand)));
    recorded.operands.push_back({assignment.column, assignment.kind, value});
  }
  std::vector<TemplateWrite>& writes = path_->writes;
  TemplateRow& row = path_->rows[row_index];
  row.is_used = true;
  row.write_index = std::ranges::find(writes, recorded) - writes.begin();
  if (row.write_index == writes.size()) {
    writes.push_back(std::move(recorded));
  }
}

void TemplateRecorder::add_guard(const Guard& guard, TemplateGuard& recorded) {
  recorded.constant = guard.constant;
  for (const GuardTerm& term : guard.terms) {
    recorded.terms.push_back({get_row_index(term.key), term.column, term.coefficient});
    path_->rows[get_row_index(term.key)].is_used = true;
  }
  path_->term_count += guard.terms.size();
}

std::unique_ptr<const TemplatePath> TemplateRecorder::finish_path() {
  const Effects& effects = *execution_.effects;
  if (is_rejected_ || execution_.error || !effects.triggers.empty() || !effects.deferred.empty() ||
      effects.inline_criticality || effects.inline_deadline ||
      (effects.writes.empty() && execution_.speculative_guard_count > 0)) {
    return nullptr;
  }
  std::size_t padding_bytes = 0;
  for (const Write& write : effects.writes) {
    add_write(write);
    padding_bytes += write.kind == WriteKind::kUpdate ? write.row.size() : 0;
  }
  path_->guards.resize(effects.guards.size());
  for (std::size_t index = 0; index < effects.guards.size(); ++index) {
    add_guard(effects.guards[index].guard, path_->guards[index]);
    path_->guards[index].is_speculative = effects.guards[index].is_speculative();
  }
  const std::size_t guard_value_count =
      path_->guards.size() + (path_->term_count * 2 * (1 + max_key_column_count_));
  path_->max_value_bytes =
      std::min({kMaxRowBytes / max_column_count_,
                (kMaxShardWrittenBytes - padding_bytes) / (1 + path_->value_count),
                kMaxGuardBytes / (1 + guard_value_count)});
  path_->max_value_bytes =
      std::min(path_->max_value_bytes,
               (kMaxResultBytes - execution_.result_bytes) / (1 + path_->result_registers.size()));
  path_->result = std::move(*execution_.result);
  path_->returned = effects.returned;
  path_->has_predicted_branch = effects.has_predicted_branch;
  path_->base_step_count = execution_.step_count;
  return std::move(path_);
}

}  // namespace firmdb::program
