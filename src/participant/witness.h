// A site's part as a decider of other sites' attempts (docs/commit-protocol.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "site/leader_context.h"

namespace firmdb::participant {

class Witness {
 public:
  explicit Witness(site::LeaderContext& context) : context_(context) {}

  void handle_ballot(SiteId sender, const site::BallotMessage& request);
  void handle_recover(SiteId sender, const site::Recover& request);
  void handle_forgotten(const site::Forgotten& message);
  void on_ballot_logged(const state::BallotRecord& record, const state::DeciderState& decider);

  /// Asks homes which expired attempts they have forgotten. Returns when to call it again.
  MonotonicTime poll();

 private:
  struct Recovery {
    state::SiteList requesters;
    state::Ballot highest_ballot = 0;
    std::optional<state::Ballot> started_ballot;
    MonotonicTime next_ballot_at;
    unsigned ballot_count = 0;
  };

  site::LeaderContext& context_;
  absl::flat_hash_map<state::AttemptId, Recovery> recoveries_;
  std::size_t collection_cursor_ = 0;
  MonotonicTime next_collection_at_;
};

}  // namespace firmdb::participant
