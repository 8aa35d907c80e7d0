// Checks a copy of the database, such as a restored backup, against the history of its source.
#pragma once

#include "bench/checker/checker.h"

namespace firmdb::checker {

struct Snapshot {
  Timestamp timestamp{};
  /// The rows of the key table, indexed by SiteId.
  std::vector<std::vector<bench::KeyState>> site_rows;
};

/// Replays `history`, and reports each row that differs from the state after the commits up to and
/// including `snapshot.timestamp`, and a changed sum of `balance`. Throws HistoryError if a change
/// stream is incomplete, and std::out_of_range for a missing site or an unknown key.
CheckResult check_snapshot(const bench::Trace& trace, const History& history,
                           const Snapshot& snapshot);

}  // namespace firmdb::checker
