// Fences a replica's process that keeps running after another has taken its index, as on a replaced
// machine. Otherwise two peers with different addresses for it could form disjoint majorities.
//
// A process is named by its restart epoch.
#pragma once

#include "replication/context.h"

namespace firmdb::replication {

class ReplacedProcesses {
 public:
  /// The process of `peer` with `epoch` has answered, at `now`, a probe sent at `probed_at`.
  void on_probe_reply(ReplicaIndex peer, std::uint64_t epoch, MonotonicTime probed_at,
                      MonotonicTime now);
  /// Forgets the oldest one beyond a fixed count.
  void add_epoch(std::uint64_t epoch);

  [[nodiscard]] bool contains(std::uint64_t epoch) const;
  /// True if the process of `peer` that last answered a probe is replaced.
  [[nodiscard]] bool is_respondent_replaced(ReplicaIndex peer) const {
    return respondents_[peer] && contains(respondents_[peer]->epoch);
  }
  [[nodiscard]] const std::vector<std::uint64_t>& get_epochs() const { return epochs_; }

 private:
  struct Respondent {
    std::uint64_t epoch = 0;
    MonotonicTime first_heard_at;
  };

  PerReplica<std::optional<Respondent>> respondents_{};
  std::vector<std::uint64_t> epochs_;
};

}  // namespace firmdb::replication
