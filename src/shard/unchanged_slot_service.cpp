#include "shard/unchanged_slot_service.h"

#include <absl/algorithm/container.h>

namespace firmdb::shard {
namespace {

constexpr std::size_t kReceiverCount = 2;
constexpr Duration kResendInterval = std::chrono::milliseconds(200);
constexpr SendOptions kSendOptions{.lifetime = kResendInterval,
                                   .extension = LifetimeExtension::kOnceStarted,
                                   .deduplication_key = kContentKey};

}  // namespace

state::ShardList UnchangedSlotService::select_receivers() const {
  state::ShardList receivers;
  for (const ShardId shard : context_.router.get_contacts()) {
    const auto shares_site = [&](ShardId other) { return is_same_site(shard, other); };
    if (receivers.size() < kReceiverCount && context_.router.is_leader_heard(shard) &&
        !shares_site(context_.get_shard()) && absl::c_none_of(receivers, shares_site)) {
      receivers.push_back(shard);
    }
  }
  return receivers;
}

void UnchangedSlotService::send_entries() {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now < resend_at_) {
    return;
  }
  resend_at_ = now + kResendInterval;
  if (!pending_) {
    pending_ = {context_.state.ledger.read_chunk(context_.get_shard(), copied_end_),
                context_.log.get_clock()};
  }
  for (const ShardId shard : select_receivers()) {
    context_.router.send_message(shard, *pending_, kSendOptions);
  }
}

void UnchangedSlotService::handle_entries(ShardId sender, const site::UnchangedSlots& message) {
  context_.log.observe_timestamp(message.clock);
  context_.log.append_record(state::UnchangedSlotsRecord{sender, message.range.entries});
  context_.log.run_after({.entry_count = context_.log.get_appended_entry_count()},
                         [this, sender, end = message.range.end] {
                           context_.router.send_message(sender, site::UnchangedSlotsLogged{end},
                                                        kSendOptions);
                         });
}

void UnchangedSlotService::handle_logged(ShardId sender,
                                         const site::UnchangedSlotsLogged& message) {
  if (!pending_ || message.end != pending_->range.end) {
    return;
  }
  if (!absl::c_linear_search(acknowledging_shards_, sender)) {
    acknowledging_shards_.push_back(sender);
  }
  if (absl::c_all_of(select_receivers(), [&](ShardId shard) {
        return absl::c_linear_search(acknowledging_shards_, shard);
      })) {
    copied_end_ = message.end;
    pending_.reset();
    acknowledging_shards_.clear();
    resend_at_ = {};
  }
}

}  // namespace firmdb::shard
