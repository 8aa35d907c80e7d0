// Bounds the memory of old versions. An update is a few bytes in the log but supersedes a whole
// row, so the log's throughput does not bound it: docs/overload.md.
#pragma once

#include <array>

#include "base/engine_options.h"
#include "participant/row_intents.h"

namespace firmdb::participant {

class VersionBudget {
 public:
  /// `rows` must outlive it.
  explicit VersionBudget(const state::RowStore& rows) : rows_(rows) {}

  /// Counts the version that `intent` will supersede. Requires that `intent.row_intents` is set.
  void add_intent(Intent& intent);
  void remove_intent(const Intent& intent);
  /// Requires that the intents of `attempt` are added.
  [[nodiscard]] bool admits_attempt(const PreparedAttempt& attempt, const EngineOptions& options,
                                    MonotonicTime now);

 private:
  const state::RowStore& rows_;
  std::size_t pending_bytes_ = 0;
  /// What each criticality was admitted beyond its share until `reserve_renewal_time_`.
  std::array<std::size_t, kMaxCriticality + 1> used_reserve_bytes_{};
  MonotonicTime reserve_renewal_time_;
};

}  // namespace firmdb::participant
