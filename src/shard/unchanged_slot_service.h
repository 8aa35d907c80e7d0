// Copies this shard's ledger entries of commits that changed no row here to two other sites, and
// logs the copies of other shards. An UPDATE or DELETE can match no row, which only its shard
// learns, and only when it applies. The copies keep such a commit out of the report if that shard
// is lost.
#pragma once

#include "site/leader_context.h"

namespace firmdb::shard {

class UnchangedSlotService {
 public:
  explicit UnchangedSlotService(site::LeaderContext& context)
      : context_(context),
        copied_end_(context.state.ledger.find_recent_start(context.get_shard())) {}

  /// Needs no timer: the leader polls after each applied entry and for each heartbeat.
  void poll() {
    if (copied_end_ != context_.state.ledger.get_end(context_.get_shard())) [[unlikely]] {
      send_entries();
    }
  }
  void handle_entries(ShardId sender, const site::UnchangedSlots& message);
  void handle_logged(ShardId sender, const site::UnchangedSlotsLogged& message);

 private:
  [[nodiscard]] state::ShardList select_receivers() const;
  void send_entries();

  site::LeaderContext& context_;
  /// Another site has logged the entries before this position. A new leader repeats the recent
  /// ones.
  state::LedgerPosition copied_end_;
  /// The entries from `copied_end_` on that await an acknowledgement, if any.
  std::optional<site::UnchangedSlots> pending_;
  state::ShardList acknowledging_shards_;
  MonotonicTime resend_at_;
};

}  // namespace firmdb::shard
