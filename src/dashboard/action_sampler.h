// Chooses the action that the timeline follows. It is thread-safe.
#pragma once

#include <mutex>
#include <optional>

#include "launcher/status_probe.h"

namespace firmdb::dashboard {

/// Orders outcomes by their importance to an operator.
struct Severity {
  Criticality criticality = 0;
  bool is_miss = false;

  auto operator<=>(const Severity&) const = default;
};

struct SampleRank {
  Severity severity;
  WallTime time;

  /// The more severe of two ranks wins unless it is over 10 s older. Criticality 0, the default of
  /// interactive queries, never displaces a higher one.
  [[nodiscard]] bool can_displace(const SampleRank& other) const;
};

class ActionSampler {
 public:
  void record_actions(const std::vector<launcher::NodeReport>& reports);
  [[nodiscard]] std::optional<TransactionId> find_recent_action() const;

 private:
  mutable std::mutex mutex_;
  std::optional<TransactionId> action_;
};

}  // namespace firmdb::dashboard
