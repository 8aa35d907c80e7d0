// What the recent transactions of each rule, procedure or statement have cost, so that the next one
// takes credits for that before it starts.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/actor.h"

namespace firmdb::sched {

/// A rule's id, or a hash of a procedure's name or a statement's text.
using ProgramId = std::uint64_t;

struct Cost {
  float child_count = 0;
  /// The NodeContext::work_count of its tasks.
  float work_count = 0;
  /// The time of its runs on a background thread.
  float background_us = 0;

  /// The credits for its own tasks.
  [[nodiscard]] std::size_t count_own_credits() const;
  [[nodiscard]] std::size_t count_children() const;
  /// Its children load the site only a round trip later, and then wait for no credit.
  [[nodiscard]] std::size_t count_credits() const { return count_own_credits() + count_children(); }
  [[nodiscard]] Duration get_background_time() const;
};

class CostTable {
 public:
  /// The cost of a transaction that has not run to its end is only a lower bound.
  void add_sample(ProgramId program, const Cost& sample, bool is_complete);
  /// All zero for a program that is unknown or typical.
  [[nodiscard]] Cost get_cost(ProgramId program) const {
    const auto found = costs_.find(program);
    return found != costs_.end() ? found->second : Cost();
  }

 private:
  absl::flat_hash_map<ProgramId, Cost> costs_;
};

}  // namespace firmdb::sched
