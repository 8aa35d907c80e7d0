#include "shard/id_fence.h"

namespace firmdb::shard {
namespace {

/// No id is fenced while a site stores this many owners with plausible deadlines. A role that
/// cannot write has half of that, so its lookups do not affect the others.
constexpr std::size_t kMaxOwnerCount = std::size_t{1} << 18;
/// These fences may never expire, so they have a quota of their own.
constexpr std::size_t kMaxImplausibleFenceCount = std::size_t{1} << 12;

/// Visits at most one bucket for each 16 ms from the horizon to the latest plausible deadline.
std::size_t count_plausible_owners(const site::LeaderContext& context) {
  const WallTime limit = context.node.get_steady_time() + kMaxTimeout + std::chrono::seconds(1);
  std::size_t count = 0;
  for (const auto& [deadline, owners] : context.state.outcomes.client_roles.get_buckets()) {
    if (deadline > limit) {
      break;
    }
    count += owners.size();
  }
  return count;
}

bool has_fence_quota(const site::LeaderContext& context, const program::Role& role,
                     bool is_plausible) {
  const std::size_t total_count = context.state.outcomes.client_roles.size();
  if (!is_plausible) {
    return role.can_write() &&
           total_count - count_plausible_owners(context) < kMaxImplausibleFenceCount;
  }
  const std::size_t limit = role.can_write() ? kMaxOwnerCount : kMaxOwnerCount / 2;
  return !role.name.empty() && (total_count < limit || count_plausible_owners(context) < limit);
}

}  // namespace

void fence_unusable_id(site::LeaderContext& context, const Caller& caller,
                       const protocol::GetOutcome& request) {
  const TransactionId& id = request.id;
  if (!id.is_from_client() || get_home_shard(id) != context.get_shard() ||
      id.get_client_deadline() <= context.node.get_steady_time() - site::kHorizonLag) {
    return;
  }
  const state::OutcomeStore& outcomes = context.state.outcomes;
  const std::string* owner = outcomes.client_roles.find(id.get_client_deadline(), id);
  const bool is_plausible = context.node.is_plausible_deadline(context.node.get_deadline(id));
  if ((request.is_closed || !is_plausible) && (owner == nullptr || *owner == caller.role.name) &&
      outcomes.client_tombstones.find(id.get_client_deadline(), id) == nullptr &&
      has_fence_quota(context, caller.role, is_plausible)) {
    context.log.append_record(state::OwnerRecord{id, {}});
  }
}

}  // namespace firmdb::shard
