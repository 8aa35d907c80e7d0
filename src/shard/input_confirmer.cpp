#include "shard/input_confirmer.h"

#include <absl/algorithm/container.h>

namespace firmdb::shard {
namespace {

absl::flat_hash_map<TransactionId, state::AttemptId> list_inherited_attempts(
    site::LeaderContext& context) {
  absl::flat_hash_map<TransactionId, state::AttemptId> attempts;
  context.state.home_blocks.visit_all([&](const state::HomeBlock& block) {
    const state::BlockId& id = block.block.header.id;
    for (state::Slot slot = 0; id.term != context.term && slot < block.offsets.size(); ++slot) {
      if (const TransactionId transaction = block.decode_slot(slot).transaction;
          transaction.is_from_client()) {
        state::AttemptId& latest = attempts[transaction];
        latest = std::max(latest, {id, slot});
      }
    }
  });
  return attempts;
}

}  // namespace

bool InputConfirmer::try_hold_decision(const txn::Transaction& transaction, ByteView decision) {
  const state::AttemptId& attempt = transaction.attempt.header.id;
  const txn::ClientRequest& client = *transaction.client;
  if (!attempt.has_slot() ||
      (client.input_shards.empty() && !transaction.catalog->rules->has_lookups())) {
    return false;
  }
  const TransactionInfo& info = transaction.info;
  replies_[info.id] = {
      {client.peer, {info.id, *decode_bytes<Decision>(decision)}, info.criticality},
      attempt,
      client.input_shards};
  return true;
}

bool InputConfirmer::try_hold_repeated_reply(const program::Catalog& catalog, Reply& reply) {
  const TransactionId id = reply.answer.id;
  if (const auto held = replies_.find(id); held != replies_.end()) {
    held->second.reply.peer = reply.peer;
    return true;
  }
  if (reply.answer.decision.status != Status::kCommitted || !catalog.rules->has_lookups()) {
    return false;
  }
  if (!inherited_attempts_) {
    inherited_attempts_ = list_inherited_attempts(context_);
  }
  const auto attempt = inherited_attempts_->extract(id);
  if (attempt) {
    replies_[id] = {std::move(reply), attempt.mapped()};
  }
  return !attempt.empty();
}

bool InputConfirmer::is_awaited(const HeldReply& held) const {
  return absl::c_any_of(coordinator_.get_decider().list_unacknowledged_shards(held.attempt),
                        [&](ShardId shard) {
                          return held.shards.empty() ? shard != context_.get_shard()
                                                     : absl::c_linear_search(held.shards, shard);
                        });
}

MonotonicTime InputConfirmer::poll(absl::FunctionRef<void(Reply&)> send) {
  MonotonicTime next_time = MonotonicTime::max();
  absl::erase_if(replies_, [&](auto& entry) {
    auto& [id, held] = entry;
    if (const WallTime deadline = context_.node.get_deadline(id);
        context_.node.now.wall < deadline && is_awaited(held)) {
      next_time = std::min(next_time, context_.node.to_monotonic(deadline));
      return false;
    }
    send(held.reply);
    return true;
  });
  return next_time;
}

}  // namespace firmdb::shard
