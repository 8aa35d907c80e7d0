#include "shard/arming_confirmer.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

namespace firmdb::shard {
namespace {

constexpr Duration kResendInterval = std::chrono::milliseconds(20);

}  // namespace

bool ArmingConfirmer::try_hold_answer(PeerId peer, protocol::Answer& answer) {
  const std::vector<std::uint32_t>* rules = context_.state.arming.find_changed_rules(answer.id);
  if (rules == nullptr) [[likely]] {
    return false;
  }
  const auto [entry, is_new] = answers_.try_emplace(answer.id);
  HeldAnswer& held = entry->second;
  held.peer = peer;
  if (!is_new) {
    return true;
  }
  held.decision = std::move(answer.decision);
  held.page = arming_.make_direct_page(answer.id, *rules);
  for (const ShardId shard : context_.node.topology.list_shards()) {
    if (shard != context_.get_shard()) {
      held.awaited_shards.push_back(shard);
    }
  }
  return true;
}

void ArmingConfirmer::handle_reply(ShardId sender, const site::ArmingReply& reply) {
  const auto entry = answers_.find(reply.transaction);
  if (entry != answers_.end() && std::erase(entry->second.awaited_shards, sender) > 0 &&
      !reply.has_same_state) {
    entry->second.differing_shards.push_back(sender);
  }
}

void ArmingConfirmer::send_answer(const TransactionId& id, HeldAnswer& held) {
  std::vector<ShardId>& shards = held.awaited_shards;
  shards.insert(shards.end(), held.differing_shards.begin(), held.differing_shards.end());
  if (!shards.empty()) {
    absl::btree_set<SiteId> sites;
    absl::c_transform(shards, std::inserter(sites, sites.end()), get_site);
    held.decision.error.message =
        fmt::format("these sites have not confirmed that they armed or disarmed the rules: {}",
                    fmt::join(sites, ", "));
    std::vector<SiteId> skipped_sites;
    absl::c_set_union(held.decision.result.skipped_sites, sites, std::back_inserter(skipped_sites));
    held.decision.result.skipped_sites = std::move(skipped_sites);
  }
  link_.send_reply(held.peer, protocol::Answer{id, std::move(held.decision)});
}

MonotonicTime ArmingConfirmer::poll() {
  const Instant now = context_.node.now;
  MonotonicTime next_time = MonotonicTime::max();
  absl::erase_if(answers_, [&](auto& entry) {
    auto& [id, held] = entry;
    if (held.resend_at <= now.monotonic) {
      held.resend_at = now.monotonic + kResendInterval;
      for (const ShardId shard : held.awaited_shards) {
        context_.router.prepare_contact(shard);
        context_.send_completion(shard, held.page, kMaxCriticality);
      }
    }
    const WallTime deadline = context_.node.get_deadline(id);
    if (now.wall < deadline &&
        absl::c_any_of(
            held.awaited_shards,
            [&](ShardId shard) { return context_.router.is_reachable(shard); })) {
      next_time = std::min({next_time, held.resend_at, context_.node.to_monotonic(deadline)});
      return false;
    }
    send_answer(id, held);
    return true;
  });
  return next_time;
}

}  // namespace firmdb::shard
