// A single-threaded database over the compiler and executor, with a reference implementation of
// what a site does with writes and guards.
#pragma once

#include <list>
#include <map>

#include "program/cell_predictions.h"
#include "program/executor.h"
#include "program/rule_set.h"
#include "sql/catalog_changes.h"
#include "tests/support/source_file.h"

namespace firmdb::sql {

inline constexpr SiteId kTestSiteCount = 12;
/// 2020-01-01 00:00:00 UTC.
inline constexpr WallTime kTestTime{std::chrono::seconds(1'577'836'800)};

struct Transaction {
  program::ExecutionResult outcome;
  program::Effects effects;
  std::vector<program::ReadRequest> reads;
  /// `reads` point into them.
  std::vector<std::shared_ptr<const program::KeyRange>> read_keys;
  /// Number of parallel rounds in which `reads` were requested.
  int round_count = 0;
  /// A site could not confirm an assumption, so the transaction ran again without intents.
  bool was_rerun = false;
  /// The earlier attempts, in which a speculative guard failed.
  int misprediction_count = 0;

  /// Returns "ERROR: message", or the rows as "a|b; c|d".
  [[nodiscard]] std::string to_string() const;
};

class TestDatabase {
 public:
  using Rows = std::map<std::pair<SiteId, program::Key>, Row>;

  explicit TestDatabase(std::string_view script = "");

  /// Returns an error with Reason::kNone on success.
  Error apply_script(std::string_view script);
  /// Runs one statement and commits it unless it fails.
  Transaction run_transaction(std::string_view statement, const Row& arguments = {});
  /// Runs one statement on top of `effects`, and does not commit.
  Transaction run_statement(std::string_view statement, const Row& arguments = {},
                            const program::Effects& effects = {});
  std::string run_query(std::string_view statement, const Row& arguments = {}) {
    return run_transaction(statement, arguments).to_string();
  }
  void put_row(std::string_view table_name, Row row);

  std::shared_ptr<const program::Catalog> catalog;
  program::ExecutionContext context;
  Rows rows;
  program::CellPredictions predictions;
  /// A site truncates a key range after this many rows.
  std::size_t max_range_rows = program::kMaxReadRows;

 private:
  enum class Verdict : std::uint8_t { kDecided, kMispredicted, kNeedsExactRead };

  Verdict decide_transaction(Transaction& transaction);
  void record_speculated_cells(const program::Effects& effects);

  /// Keeps the messages of guards alive.
  std::list<std::shared_ptr<const program::Program>> programs_;
};

}  // namespace firmdb::sql
