#include "tests/sql/test_database.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "program/double_rank.h"
#include "program/paged_scan.h"
#include "program/value_text.h"

namespace firmdb::sql {
namespace {

using program::AssignmentKind;
using program::ExecutionStatus;
using program::ReadRequest;
using program::StoredRowBuffer;
using program::StoredRows;
using program::WriteKind;

/// Answers a request only in the run after the one that first made it.
class DelayedSource : public program::ReadSource {
 public:
  DelayedSource(const TestDatabase& database, Transaction& transaction)
      : database_(database), requests_(transaction.reads), keys_(transaction.read_keys) {}

  std::optional<StoredRows> read_rows(const ReadRequest& request) override {
    const auto [entry, is_new] = answers_.try_emplace(encode_bytes(request));
    if (is_new) {
      keys_.push_back(
          std::make_shared<program::KeyRange>(program::KeyRange::copy_view(request.range)));
      requests_.emplace_back(request).range = *keys_.back();
    }
    return entry->second ? std::optional(entry->second->get_rows()) : std::nullopt;
  }

  void release_rows(const ReadRequest& request) override {
    released_.push_back(encode_bytes(request));
  }

  void answer_requests() {
    for (const Bytes& request : std::exchange(released_, {})) {
      answers_.erase(request);
    }
    for (; answered_count_ < requests_.size(); ++answered_count_) {
      answers_[encode_bytes(requests_[answered_count_])] = find_rows(requests_[answered_count_]);
    }
  }

 private:
  [[nodiscard]] StoredRowBuffer find_rows(const ReadRequest& request) const {
    StoredRowBuffer answer;
    for (auto entry = database_.rows.lower_bound({request.site, program::Key(request.range.begin)});
         entry != database_.rows.end() && entry->first.first == request.site &&
         request.range.contains(entry->first.second) &&
         (request.row_limit == 0 || answer.get_rows().row_count < request.row_limit);
         ++entry) {
      if (database_.context.get_shard_map().find_owner(request.site, entry->first.second) !=
          request.get_shard()) {
        continue;
      }
      if (answer.get_rows().row_count == database_.max_range_rows) {
        answer.set_next_key(entry->first.second);
        break;
      }
      Row row = entry->second;
      const auto* const used = std::get_if<program::UsedColumns>(&request.sample_filter);
      const program::ColumnMask columns = used != nullptr ? used->mask : request.page_columns;
      for (std::size_t index = 0; columns != 0 && index < row.size(); ++index) {
        if ((columns & program::get_column_bit(index)) == 0) {
          row[index] = Null{};
        }
      }
      answer.add_row({encode_bytes(row), Timestamp{7}});
    }
    return answer;
  }

  const TestDatabase& database_;
  std::vector<ReadRequest>& requests_;
  std::vector<std::shared_ptr<const program::KeyRange>>& keys_;
  std::size_t answered_count_ = 0;
  std::vector<Bytes> released_;
  std::map<Bytes, std::optional<StoredRowBuffer>> answers_;
};

std::int64_t to_guarded_number(const Value& cell) {
  const auto* real = std::get_if<double>(&cell);
  return real != nullptr ? program::to_rank(*real) : std::get<std::int64_t>(cell);
}

/// Returns nullopt if a row is missing or a cell is NULL.
std::optional<bool> evaluate_guard(const TestDatabase::Rows& rows, const program::Guard& guard) {
  EXPECT_FALSE(guard.terms.empty());
  __int128_t sum = guard.constant;
  for (const program::GuardTerm& term : guard.terms) {
    const auto row = rows.find({term.site, term.key});
    if (row == rows.end() || (term.coefficient != 0 && row->second[term.column] == Value())) {
      return std::nullopt;
    }
    if (term.coefficient != 0) {
      const Value& cell = row->second[term.column];
      EXPECT_TRUE(!std::holds_alternative<double>(cell) || guard.terms.size() == 1);
      sum += __int128_t{term.coefficient} * to_guarded_number(cell);
    }
  }
  return sum >= 0;
}

/// Returns false on overflow.
bool try_assign(const program::Assignment& assignment, Value& cell) {
  const AssignmentKind kind = assignment.kind;
  if (kind == AssignmentKind::kAddDouble) {
    if (auto* real = std::get_if<double>(&cell)) {
      *real += std::get<double>(assignment.operand);
    }
  } else if (kind == AssignmentKind::kSet || (kind >= AssignmentKind::kMin && cell == Value())) {
    cell = assignment.operand;
  } else if (kind >= AssignmentKind::kMin) {
    cell = kind == AssignmentKind::kMin ? std::min(cell, assignment.operand)
                                        : std::max(cell, assignment.operand);
  } else if (auto* number = std::get_if<std::int64_t>(&cell)) {
    return !__builtin_add_overflow(*number, std::get<std::int64_t>(assignment.operand), number) &&
           (kind != AssignmentKind::kAdd16 || std::in_range<std::int16_t>(*number)) &&
           (kind != AssignmentKind::kAdd32 || std::in_range<std::int32_t>(*number));
  }
  return true;
}

void fill_returned_cells(const TestDatabase::Rows& rows, Transaction& transaction) {
  ResultSet& result = transaction.outcome.result;
  std::uint32_t cell_count = 0;
  for (const program::Write& write : transaction.effects.writes) {
    const auto row = rows.find({write.site, write.key});
    for (ByteReader reader(write.returned_columns); !reader.is_at_end(); ++cell_count) {
      program::ReturnedColumn returned;
      decode_from(reader, returned);
      result.rows.at(returned.cell_index / result.columns.size())
          .at(returned.cell_index % result.columns.size()) =
          row != rows.end() ? row->second.at(returned.column) : Value();
    }
  }
  EXPECT_EQ(cell_count, transaction.effects.returned.cell_count);
}

}  // namespace

std::string Transaction::to_string() const {
  if (outcome.status == ExecutionStatus::kFailed) {
    return "ERROR: " + outcome.error.message;
  }
  std::vector<std::string> lines;
  for (const Row& row : outcome.result.rows) {
    std::vector<std::string> cells;
    std::ranges::transform(row, std::back_inserter(cells), program::format_value);
    lines.push_back(fmt::format("{}", fmt::join(cells, "|")));
  }
  return fmt::format("{}", fmt::join(lines, "; "));
}

TestDatabase::TestDatabase(std::string_view script)
    : catalog(std::get<0>(compile_catalog({}))),
      context{.site_count = kTestSiteCount,
              .started_at = kTestTime,
              .fresh_after = kTestTime,
              .use_speculation = true} {
  const Error error = apply_script(script);
  EXPECT_EQ(error.message, "") << "at position " << error.position;
}

Error TestDatabase::apply_script(std::string_view script) {
  const auto applied = compile_change(catalog, script, 0);
  if (const auto* error = std::get_if<Error>(&applied)) {
    return *error;
  }
  // As at every site but the first, the catalog is compiled from its stored form.
  catalog = std::get<0>(load_changes(catalog, std::get<0>(applied)->bytes, false));
  return {};
}

Transaction TestDatabase::run_statement(std::string_view statement, const Row& arguments,
                                        const program::Effects& effects) {
  const auto compiled = compile_statement(*catalog, statement);
  if (const auto* error = std::get_if<Error>(&compiled)) {
    return {{ExecutionStatus::kFailed, *error}};
  }
  programs_.push_back(std::get<0>(compiled));
  context.catalog = catalog.get();
  Transaction transaction;
  program::PagedScans paged_scans;
  program::ExecutionContext paging_context = context;
  paging_context.paged_scans = &paged_scans;
  paging_context.predictions = &predictions;
  for (DelayedSource source(*this, transaction);; ++transaction.round_count) {
    transaction.effects = effects;
    transaction.outcome =
        execute_program(*programs_.back(), arguments, paging_context, source, transaction.effects);
    if (transaction.outcome.status != ExecutionStatus::kNeedsRows) {
      return transaction;
    }
    source.answer_requests();
  }
}

Transaction TestDatabase::run_transaction(std::string_view statement, const Row& arguments) {
  const program::ExecutionContext initial_context = context;
  for (int misprediction_count = 0;;) {
    context.can_return_late = true;
    Transaction transaction = run_statement(statement, arguments);
    context.can_return_late = false;
    const Verdict verdict = transaction.outcome.status == ExecutionStatus::kCompleted
                                ? decide_transaction(transaction)
                                : Verdict::kDecided;
    if (verdict == Verdict::kMispredicted) {
      EXPECT_TRUE(context.use_speculation);
      context.use_speculation = ++misprediction_count < 2;
    } else if (verdict == Verdict::kDecided || !std::exchange(context.use_intents, false)) {
      EXPECT_EQ(verdict, Verdict::kDecided);
      transaction.misprediction_count = misprediction_count;
      transaction.was_rerun = context.use_intents != initial_context.use_intents;
      context.use_intents = initial_context.use_intents;
      context.use_speculation = initial_context.use_speculation;
      return transaction;
    }
  }
}

void TestDatabase::record_speculated_cells(const program::Effects& effects) {
  for (const program::GuardedError& guarded : effects.guards) {
    for (const program::GuardTerm& term : guarded.guard.terms) {
      const auto row = rows.find({term.site, term.key});
      std::optional<std::int64_t> value;
      if (row != rows.end() && (term.coefficient == 0 || row->second[term.column] != Value())) {
        value = term.coefficient == 0 ? 1 : to_guarded_number(row->second[term.column]);
      }
      if (guarded.is_speculative()) {
        predictions.record_cell(term.site, term.key,
                                term.coefficient == 0 ? program::kExistenceColumn : term.column,
                                value);
      }
    }
  }
}

TestDatabase::Verdict TestDatabase::decide_transaction(Transaction& transaction) {
  Rows next = rows;
  for (const program::Write& write : transaction.effects.writes) {
    const std::pair key(write.site, write.key);
    if (write.kind == WriteKind::kPut) {
      next[key] = decode_bytes<Row>(write.row).value();
    } else if (write.kind == WriteKind::kDelete) {
      next.erase(key);
    }
    for (const program::Assignment& assignment : write.assignments) {
      if (next.contains(key) && !try_assign(assignment, next[key][assignment.column])) {
        return Verdict::kNeedsExactRead;
      }
    }
  }
  // A guard's verdict presumes that no addition overflows, which the loop above has confirmed.
  for (const program::GuardedError& guarded : transaction.effects.guards) {
    const std::optional<bool> holds = evaluate_guard(rows, guarded.guard);
    if (holds != true && guarded.is_speculative()) {
      record_speculated_cells(transaction.effects);
      return Verdict::kMispredicted;
    }
    if (holds != true) {
      transaction.outcome = {ExecutionStatus::kFailed,
                             {guarded.reason, std::string(guarded.message)}};
      return holds ? Verdict::kDecided : Verdict::kNeedsExactRead;
    }
  }
  rows = std::move(next);
  fill_returned_cells(rows, transaction);
  return Verdict::kDecided;
}

void TestDatabase::put_row(std::string_view table_name, Row row) {
  const program::Table& table = *catalog->find_table(table_name);
  ASSERT_EQ(validate_row(table, row).value_or(Error{}).message, "");
  rows[{std::get<std::int64_t>(row[table.site_column]), make_row_key(table, row)}] = row;
}

}  // namespace firmdb::sql
