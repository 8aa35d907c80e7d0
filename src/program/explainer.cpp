#include "program/explainer.h"

#include "base/codec.h"
#include "program/cell_predictions.h"
#include "program/explanation_rows.h"
#include "program/row_store.h"
#include "program/symbol.h"
#include "program/write_template.h"

namespace firmdb::program {
namespace {

/// Withholds the rows that the caller may not select, since the branches of a run reveal them.
class PermittedSource final : public ReadSource {
 public:
  PermittedSource(const ExecutionContext& context, ReadSource& source)
      : context_(context), source_(source) {}

  std::optional<StoredRows> read_rows(const ReadRequest& request) override {
    const TableId table = get_table_id(request.range.begin);
    if (const Role* const role = context_.role;
        !denied_table_ && role != nullptr && !role->is_administrator && table != kRuleArmingTable &&
        !role->readable_tables.contains(table)) {
      denied_table_ = table;
    }
    return denied_table_ ? std::nullopt : source_.read_rows(request);
  }

  [[nodiscard]] std::optional<Error> find_denial() const {
    if (!denied_table_) {
      return std::nullopt;
    }
    return Error{Reason::kPermissionDenied,
                 fmt::format("permission denied for table {}: EXPLAIN needs SELECT on each table "
                             "that the statement reads",
                             context_.catalog->find_table(*denied_table_)->name)};
  }

 private:
  const ExecutionContext& context_;
  ReadSource& source_;
  std::optional<TableId> denied_table_;
};

/// Repeats the rounds of a real call: a row of another site arrives in the run after its request.
class RoundSource final : public ReadSource {
 public:
  RoundSource(ReadSource& source, ExplainedRun& run) : source_(source), run_(run) {}

  std::optional<StoredRows> read_rows(const ReadRequest& request) override {
    ReadRequest unlocked = request;
    unlocked.is_for_update = false;
    std::size_t round = 0;
    if (request.site != run_.home) {
      round = rounds_.try_emplace(encode_bytes(unlocked), run_.round_count + 1).first->second;
    }
    run_.trace.record_read(request.site, round);
    const std::optional<StoredRows> rows = source_.read_rows(unlocked);
    lacks_rows_ = lacks_rows_ || !rows;
    return round <= run_.round_count ? rows : std::nullopt;
  }

  /// Whether a row has yet to be fetched for the EXPLAIN itself.
  [[nodiscard]] bool lacks_rows() const { return lacks_rows_; }

 private:
  ReadSource& source_;
  ExplainedRun& run_;
  absl::flat_hash_map<Bytes, std::size_t> rounds_;
  bool lacks_rows_ = false;
};

/// Reads the cells of the speculative guards of `effects` into `context.predictions`. Returns false
/// if a row has not arrived.
bool read_speculated_cells(const ExecutionContext& context, ReadSource& source,
                           const Effects& effects) {
  Effects no_effects;
  Execution execution;
  execution.context = &context;
  execution.effects = &no_effects;
  RowStore store(execution, source);
  execution.store = &store;
  for (const GuardedError& guarded : effects.guards) {
    for (const GuardTerm& term : guarded.guard.terms) {
      if (guarded.is_speculative()) {
        RowHandle& row = store.get_handle(*context.catalog->find_table(get_table_id(term.key)),
                                          term.site, term.key);
        row.is_speculated = true;
        resolve_symbol(execution,
                       {.kind = term.coefficient == 0 ? SymbolKind::kExists : SymbolKind::kCell,
                        .column = term.column,
                        .row = &row});
      }
    }
  }
  return !store.has_pending_reads();
}

/// Runs `program` through all its rounds, unless a row has not arrived or the steps are used up.
void run_rounds(const Program& program, const Row& arguments, const ExecutionContext& context,
                ReadSource& source, const Effects& effects, ExplainedRun& run) {
  RoundSource round_source(source, run);
  for (run.round_count = 0;; ++run.round_count) {
    const std::size_t step_count = run.result.step_count;
    run.effects = effects;
    run.result = execute_program(program, arguments, context, round_source, run.effects);
    run.result.step_count += step_count;
    if (run.result.status != ExecutionStatus::kNeedsRows || round_source.lacks_rows() ||
        run.result.step_count > context.max_steps) {
      return;
    }
  }
}

}  // namespace

std::vector<ResultColumn> list_explanation_columns() {
  return {{"statement", Type::kText},
          {"kind", Type::kText},
          {"round_trips", Type::kInteger},
          {"detail", Type::kText}};
}

// The report is that of a call whose predictions are right, whatever this home has learned.
ExecutionResult explain_program(const Program& program, const Row& arguments,
                                const ExecutionContext& context, ReadSource& source,
                                const Effects& effects) {
  if (!context.is_final) {
    return {ExecutionStatus::kFailed,
            {Reason::kInvalidRequest,
             "EXPLAIN would lock the rows that it reads in an interactive transaction; run it as a "
             "transaction of its own"}};
  }
  ExplainedRun run{.home = context.transaction != nullptr ? context.transaction->id.get_home()
                                                          : SiteId{0}};
  CellPredictions predictions;
  ExecutionContext traced = context;
  traced.use_speculation = true;
  traced.predictions = &predictions;
  traced.paged_scans = nullptr;
  traced.trace = &run.trace;
  PermittedSource permitted(context, source);
  ExecutionResult report;
  for (std::size_t cell_count = SIZE_MAX; cell_count != predictions.size();) {
    cell_count = predictions.size();
    run_rounds(program, arguments, traced, permitted, effects, run);
    report.step_count = run.result.step_count;
    if (report.step_count > context.max_steps) {
      report.status = ExecutionStatus::kFailed;
      report.error = {Reason::kLimitExceeded,
                      fmt::format("EXPLAIN exceeds the limit of {} steps", context.max_steps)};
      return report;
    }
    if (run.result.status == ExecutionStatus::kNeedsRows ||
        !read_speculated_cells(traced, permitted, run.effects)) {
      const std::optional<Error> denial = permitted.find_denial();
      report.status = denial ? ExecutionStatus::kFailed : ExecutionStatus::kNeedsRows;
      report.error = denial.value_or(Error());
      return report;
    }
  }
  if (const Reason reason = run.result.error.reason;
      reason == Reason::kPermissionDenied || reason == Reason::kInvalidRequest) {
    return std::move(run.result);
  }
  if (run.result.needs_paging) {
    run.result.error.message = "EXPLAIN stops at a scan that is read in pages";
  }
  WriteSet writes;
  run.uses_template = run_write_template(program, arguments, traced, true, writes);
  report.result.columns = list_explanation_columns();
  report.result.rows = list_explanation_rows(program, context, run);
  return report;
}

}  // namespace firmdb::program
