// What the clients of the increments benchmark sent and received, and its check.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "firmdb/outcome.h"

namespace firmdb::bench {

inline constexpr SiteId kIncrementSiteCount = 3;

/// One transaction, which increments a row at each site.
struct Increment {
  std::array<std::uint32_t, kIncrementSiteCount> row_ids{};
  /// Since the start of its step.
  Duration scheduled_at{};
  /// From `scheduled_at` to the answer.
  Duration latency{};
  TransactionId id;
  Timestamp timestamp{};
  /// That of the answer, and after Status::kOutcomeUnknown that of get_outcome().
  Status status = Status::kOutcomeUnknown;
  Reason reason = Reason::kNone;
  /// The answer was a commit, with the values that the transaction asked for.
  bool is_answered_in_full = false;
  std::optional<std::array<std::int64_t, kIncrementSiteCount>> returned_values;
};

/// By site and row id.
using Counters = std::array<std::vector<std::int64_t>, kIncrementSiteCount>;

/// Applies the committed `increments` to `counters` in the serial order, and reorders them. Returns
/// a description of each of the first wrong values, and of unexpected or unresolved outcomes.
std::vector<std::string> replay_increments(std::span<Increment> increments, Counters& counters);

}  // namespace firmdb::bench
