// What each transaction does to the durable rows, according to the workload's definition.
//
// A write depends only on its own row, so rows are replayed independently. Only guards span rows;
// each row adds its part to Step::guard_margin, which is evaluated after all rows.
#pragma once

#include "bench/checker/passes.h"
#include "bench/checker/shuffle.h"

namespace firmdb::checker {

/// One action, read or set of plain writes of a committed transaction, or one action of a
/// transaction that reported a guard failure.
struct Step {
  const Transaction* transaction = nullptr;
  /// nullptr for a read or a plain write.
  const bench::Action* action = nullptr;
  /// The row that the client received, if the step is a read.
  const bench::KeyState* read = nullptr;
  /// The guard holds if this is not negative after the replay. Updated atomically.
  std::int64_t guard_margin = 0;
  /// The value stored in the `writer` column. A probe stores only `payload`, which is not recorded.
  std::int32_t writer = 0;
  /// Execution order within the transaction.
  std::uint32_t order = 0;
  /// A guard failure is replayed twice: at its id among the writers with its timestamp, and, with
  /// this set, after all of them.
  bool follows_writers = false;
};

/// One row's part of a step.
struct Access {
  /// A copy of the transaction's, so that sorting rarely follows `step`.
  Timestamp timestamp{};
  Step* step = nullptr;
};

struct ReplayPlan {
  /// Indexed by origin. The steps of a transaction are adjacent.
  std::vector<std::deque<Step>> steps;
  /// Grouped by key index.
  Shuffle<Access> accesses;
};

ReplayPlan make_replay_plan(const Context& context);

/// Replays the rows of one site and compares them with its reads, changes and final rows. Returns
/// the committed writes that fire the threshold rule.
std::vector<bench::CrossingRecord> replay_site(const Context& context, SiteId site,
                                               std::vector<std::vector<Access>> accesses);

/// Reports each firing of the threshold rule that is missing, repeated or has wrong arguments.
void check_crossings(const Context& context, std::vector<bench::CrossingRecord> expected);

/// Ignores `writer_time` of a row that was never written, which the workload does not define.
bool are_equal(const bench::KeyState& left, const bench::KeyState& right);
std::string format_row(const bench::KeyState& row);

}  // namespace firmdb::checker
