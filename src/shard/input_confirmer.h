// Holds the answer to a transaction that has changed a setting or retired a sensor at another
// shard until that shard has logged the commit, or until the deadline. A sample that follows the
// answer thus sees the write, although no sample ever waits. It lasts for one term.
#pragma once

#include "shard/client_link.h"
#include "txn/coordinator.h"

namespace firmdb::shard {

class InputConfirmer {
 public:
  struct Reply {
    PeerId peer{};
    protocol::Answer answer;
    Criticality criticality = 0;
  };

  /// The references must outlive it, and are not used during construction.
  InputConfirmer(site::LeaderContext& context, txn::Coordinator& coordinator)
      : context_(context), coordinator_(coordinator) {}

  /// Returns true if it holds the answer to the committed `transaction`. `decision` is encoded.
  bool try_hold_commit(const txn::Transaction& transaction, ByteView decision) {
    return (!transaction.client->input_shards.empty() ||
            transaction.attempt.header.id.block.term != context_.term) &&
           try_hold_decision(transaction, decision);
  }
  /// The same for the `reply` to a repeated request, which it may take.
  bool try_hold_repeated_reply(const program::Catalog& catalog, Reply& reply);
  /// Passes the replies that need no longer wait to `send`. Returns when to call it again.
  MonotonicTime poll(absl::FunctionRef<void(Reply&)> send);

 private:
  struct HeldReply {
    Reply reply;
    state::AttemptId attempt;
    /// Empty for an earlier term's attempt, which may have written a setting at any shard.
    state::ShardList shards;
  };

  bool try_hold_decision(const txn::Transaction& transaction, ByteView decision);
  [[nodiscard]] bool is_awaited(const HeldReply& held) const;

  site::LeaderContext& context_;
  txn::Coordinator& coordinator_;
  absl::btree_map<TransactionId, HeldReply> replies_;
  /// The latest attempt of each client's transaction in the blocks of earlier terms, once needed.
  std::optional<absl::flat_hash_map<TransactionId, state::AttemptId>> inherited_attempts_;
};

}  // namespace firmdb::shard
