// What protocol code knows about load. LoadController computes it in each poll.
#pragma once

#include <algorithm>

#include "firmdb/types.h"

namespace firmdb::sched {

/// A queue that is older than this holds a backlog, and not just a batch.
inline constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(25);

inline constexpr Duration kMaxWaitTime = std::chrono::seconds(1);
/// How long work with `time_left` waits for a credit.
constexpr Duration get_max_wait(Duration time_left) {
  return std::min(time_left / 2, kMaxWaitTime);
}

/// Work below this criticality is shed. At 0, none is.
using AdmissionLevel = std::uint8_t;

struct LoadPolicy {
  static constexpr std::size_t kMaxRedundancyBudget = 256;

  /// For the site's own new transactions.
  AdmissionLevel admission_level = 0;
  /// For work that another site has admitted, which runs ahead of new work of its criticality.
  AdmissionLevel remote_level = 0;
  /// The highest criticality of the site's recent work.
  Criticality top_criticality = 0;
  /// How long less critical work may wait for a block to fill.
  Duration batch_interval{};
  /// The least time between two log entries.
  Duration entry_interval{};
  /// How many messages of a heartbeat interval may go to followers too, and how many twice.
  std::size_t redundancy_budget = kMaxRedundancyBudget;

  [[nodiscard]] bool is_top(Criticality criticality) const {
    return criticality >= top_criticality;
  }
};

}  // namespace firmdb::sched
