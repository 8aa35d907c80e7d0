#include "program/write_template.h"

#include "base/codec.h"
#include "program/cell_predictions.h"
#include "program/evaluator.h"
#include "program/guards.h"
#include "program/interpreter.h"
#include "program/key.h"
#include "program/rule_index.h"
#include "program/template_code.h"

namespace firmdb::program {
namespace {

/// What the interpreter's estimates add to the text of a value, at most.
constexpr std::size_t kValueOverheadBytes = 16;
/// Far fewer than can reach kMaxMemoryBytes.
constexpr std::size_t kMaxTemplateSteps = kMaxSteps / 8;

/// Runs one path. Each function returns false if the path does not apply to the arguments.
class PathRun {
 public:
  PathRun(Execution& execution, const TemplatePath& path, std::span<const Datum> arguments)
      : execution_(execution),
        path_(path),
        argument_count_(arguments.size()),
        registers_(execution.arena.copy_array(path.registers.data(), path.registers.size())) {
    std::ranges::copy(arguments, registers_ + kFirstParameterSlot);
    execution.variables = registers_;
  }

  bool run_steps() {
    for (Register index = kFirstParameterSlot; index < kFirstParameterSlot + argument_count_;
         ++index) {
      if (registers_[index].is_null() && std::ranges::count(path_.nullable_arguments, index) == 0) {
        return false;
      }
    }
    for (const TemplateStep& step : path_.steps) {
      const Datum value = evaluate_lazily(execution_, *step.value);
      if (value.kind != get_datum_kind(step.value->type) ||
          (step.expected && !value.is_boolean(*step.expected))) {
        return false;
      }
      registers_[step.target] = value;
    }
    return !execution_.error;
  }

  bool build_write_set(bool is_unconditional, WriteSet& writes) {
    if (!is_within_limits() || !locate_rows(encode_payloads(writes.scratch)) || !sort_rows() ||
        !compute_terms()) {
      return false;
    }
    encode_write_set(used_rows_, terms_, is_unconditional, writes);
    writes.returned = path_.returned;
    writes.has_predicted_branch = path_.has_predicted_branch;
    return true;
  }

  void build_result(const Program& program, ResultSet& result) const {
    result.affected_row_count = path_.result.affected_row_count;
    if (program.result_columns.empty() && result.columns.empty()) {
      return;
    }
    result.columns = program.result_columns;
    result.rows = path_.result.rows;
    for (const auto& [index, value] : path_.result_registers) {
      store_value(registers_[value],
                  result.rows[index / result.columns.size()][index % result.columns.size()]);
    }
  }

 private:
  template <typename T>
  std::span<T> allocate_span(std::size_t count) {
    return {execution_.arena.allocate_uninitialized<T>(count), count};
  }

  [[nodiscard]] bool is_within_limits() const {
    std::size_t value_bytes = 0;
    for (const Datum value : std::span(registers_, path_.registers.size())) {
      value_bytes = std::max(value_bytes, kValueOverheadBytes + value.text_bytes);
    }
    const std::size_t step_count = path_.base_step_count +
                                   (path_.max_reuse_count * execution_.step_count) +
                                   (path_.value_count * value_bytes / kBytesPerStep);
    return value_bytes <= path_.max_value_bytes && step_count <= execution_.max_steps;
  }

  /// Returns the payload of each of TemplatePath::writes, in `scratch`.
  [[gnu::flatten]] std::span<const ByteView> encode_payloads(ByteWriter& scratch) {
    const std::span ends = allocate_span<std::size_t>(path_.writes.size());
    scratch.clear();
    for (std::size_t index = 0; index < ends.size(); ++index) {
      const TemplateWrite& write = path_.writes[index];
      scratch.write_varint(write.operands.size());
      for (const TemplateOperand& operand : write.operands) {
        if (write.kind == WriteKind::kUpdate) {
          encode_to(scratch, operand.column);
          encode_to(scratch, operand.kind);
        }
        encode_datum(scratch, registers_[operand.value]);
      }
      if (!write.row_padding.empty()) [[unlikely]] {
        scratch.write_raw(write.row_padding);
      }
      ends[index] = scratch.size();
    }
    const std::span payloads = allocate_span<ByteView>(ends.size());
    for (std::size_t index = 0, begin = 0; index < ends.size(); begin = ends[index++]) {
      payloads[index] = scratch.get_view().substr(begin, ends[index] - begin);
    }
    return payloads;
  }

  ByteView build_key(const TemplateRow& row) {
    std::size_t max_bytes = kMaxVarintBytes;
    for (const Register column : row.key) {
      max_bytes += get_max_key_column_bytes(registers_[column]);
    }
    char* const begin = execution_.arena.allocate_array<char>(max_bytes);
    char* end = write_table_prefix(begin, row.table);
    for (const Register column : row.key) {
      end = write_key_column(end, registers_[column]);
    }
    return {begin, end};
  }

  [[gnu::noinline]] bool has_keyed_rule(const TemplateRow& row) {
    const Table& table = *execution_.context->catalog->find_table(row.table);
    auto* const cells = execution_.arena.allocate_array<Datum>(table.columns.size());
    cells[table.site_column] = registers_[row.site];
    for (std::size_t index = 0; index < row.key.size(); ++index) {
      cells[table.key_columns[index]] = registers_[row.key[index]];
    }
    return table.rule_index->has_keyed_rules(RuleEvent::kUpdate, cells);
  }

  bool locate_rows(std::span<const ByteView> payloads) {
    rows_ = allocate_span<SiteRow>(path_.rows.size());
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      const TemplateRow& row = path_.rows[index];
      const Datum site = registers_[row.site];
      if (site.kind != DatumKind::kInteger || site.integer < 0 ||
          site.integer >= execution_.context->site_count) {
        return false;
      }
      if (row.may_have_keyed_rule && has_keyed_rule(row)) [[unlikely]] {
        return false;
      }
      const ByteView key = build_key(row);
      rows_[index] = {
          execution_.context->get_shard_map().find_owner(static_cast<SiteId>(site.integer), key),
          {key}};
      RowOperation& operation = rows_[index].operation;
      if (row.write_index) {
        operation.kind = path_.writes[*row.write_index].kind;
        operation.payload = payloads[*row.write_index];
        operation.returned_columns = path_.writes[*row.write_index].returned_columns;
      }
    }
    const auto get_query_order = [&](std::uint32_t index) {
      return std::pair(get_site(rows_[index].shard), rows_[index].operation.key);
    };
    return std::ranges::all_of(path_.ordered_rows, [&](const auto& pair) {
      return get_query_order(pair.first) < get_query_order(pair.second);
    });
  }

  bool sort_rows() {
    const std::span sorted = allocate_span<const SiteRow*>(rows_.size());
    // Insertion sort: a template has few rows.
    for (std::size_t count = 0; count < rows_.size(); ++count) {
      std::size_t index = count;
      for (; index > 0 && !precedes_row(*sorted[index - 1], rows_[count]); --index) {
        if (!precedes_row(rows_[count], *sorted[index - 1])) {
          return false;
        }
        sorted[index] = sorted[index - 1];
      }
      sorted[index] = &rows_[count];
    }
    const auto unused = std::ranges::remove_if(
        sorted, [&](const SiteRow* row) { return !path_.rows[row - rows_.data()].is_used; });
    used_rows_ = sorted.first(sorted.size() - unused.size());
    return true;
  }

  [[nodiscard]] bool can_speculate(const TemplateGuard& guard, std::int64_t constant) const {
    const ExecutionContext& context = *execution_.context;
    if (!context.use_speculation || context.predictions == nullptr ||
        context.predictions->empty()) {
      return context.use_speculation;
    }
    GuardPrediction prediction(*context.predictions);
    for (const TemplateTerm& term : guard.terms) {
      const TemplateRow& row = path_.rows[term.row_index];
      prediction.add_term(static_cast<SiteId>(registers_[row.site].integer),
                          rows_[term.row_index].operation.key, term.column, term.coefficient);
    }
    return prediction.may_hold(constant);
  }

  bool compute_terms() {
    terms_ = allocate_span<SiteTerm>(path_.term_count);
    auto next_term = terms_.begin();
    for (std::uint32_t guard_index = 0; guard_index < path_.guards.size(); ++guard_index) {
      const TemplateGuard& guard = path_.guards[guard_index];
      std::int64_t constant = guard.constant;
      for (const TemplateAddend& addend : guard.addends) {
        if (!add_product(constant, registers_[addend.value].integer, addend.scale)) {
          return false;
        }
      }
      if (guard.is_speculative && !can_speculate(guard, constant)) {
        return false;
      }
      const auto term_count = static_cast<std::uint32_t>(guard.terms.size());
      for (std::uint32_t index = 0; index < term_count; ++index) {
        const TemplateTerm& term = guard.terms[index];
        *next_term++ = {&rows_[term.row_index],
                        guard_index,
                        index,
                        term_count,
                        term.column,
                        term.coefficient,
                        constant,
                        guard.is_speculative};
      }
    }
    return true;
  }

  Execution& execution_;
  const TemplatePath& path_;
  std::size_t argument_count_;
  Datum* registers_;
  /// In the order of TemplatePath::rows.
  std::span<SiteRow> rows_;
  std::span<const SiteRow*> used_rows_;
  std::span<SiteTerm> terms_;
};

}  // namespace

bool run_write_template(const Program& program, const Row& arguments,
                        const ExecutionContext& context, bool is_unconditional, WriteSet& writes) {
  if (program.write_template == nullptr || !context.use_intents || !context.is_final) {
    return false;
  }
  Execution execution;
  execution.context = &context;
  execution.max_steps = std::min(context.max_steps, kMaxTemplateSteps);
  check_privileges(execution, *program.code);
  const std::span values(bind_arguments(execution, program, arguments) + kFirstParameterSlot,
                         program.parameter_types.size());
  if (execution.error) {
    return false;
  }
  for (const auto& path : program.write_template->paths) {
    if (PathRun run(execution, *path, values); run.run_steps()) {
      run.build_result(program, writes.result);
      return (path->returned.cell_count == 0 || context.can_return_late) &&
             run.build_write_set(is_unconditional, writes);
    }
  }
  return false;
}

Error get_template_guard_error(const Program& program, std::uint32_t guard_index) {
  const WriteTemplate* const compiled = program.write_template.get();
  if (compiled == nullptr || guard_index >= compiled->guard_errors.size()) {
    return {Reason::kConstraintViolation, fmt::format("guard {} does not hold", guard_index)};
  }
  return compiled->guard_errors[guard_index];
}

}  // namespace firmdb::program
