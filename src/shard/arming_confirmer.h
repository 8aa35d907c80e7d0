// Holds the answer to a transaction that armed or disarmed rules until every reachable site has
// adopted its changes, and names the other sites in it. It lasts for one term.
#pragma once

#include "shard/arming_service.h"
#include "shard/client_link.h"

namespace firmdb::shard {

class ArmingConfirmer {
 public:
  /// The references must outlive it, and are not used during construction.
  ArmingConfirmer(site::LeaderContext& context, ClientLink& link, const ArmingService& arming)
      : context_(context), link_(link), arming_(arming) {}

  /// Takes `answer`, which is logged, and returns true if its transaction has changed a rule.
  bool try_hold_answer(PeerId peer, protocol::Answer& answer);
  void handle_reply(ShardId sender, const site::ArmingReply& reply);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  struct HeldAnswer {
    PeerId peer{};
    Decision decision;
    state::ArmingPage page;
    std::vector<ShardId> awaited_shards;
    /// The sites that have replied with another state.
    std::vector<ShardId> differing_shards;
    MonotonicTime resend_at;
  };

  void send_answer(const TransactionId& id, HeldAnswer& held);

  site::LeaderContext& context_;
  ClientLink& link_;
  const ArmingService& arming_;
  absl::btree_map<TransactionId, HeldAnswer> answers_;
};

}  // namespace firmdb::shard
