// What every replica does about the shards that `firmdb site recover` replaces.
#include "shard/replicated_shard.h"

namespace firmdb::shard {

void ReplicatedShard::adopt_fences() {
  router_.adopt_fences(state_->recovery);
  failover_buffer_.adopt_fences(state_->recovery.fence_count);
}

bool ReplicatedShard::is_later_generation(ShardId shard, state::PeerIdentity identity) const {
  return state::to_generation(identity) > state_->recovery.get_generation(shard);
}

bool ReplicatedShard::is_same_shard(ShardId shard, state::PeerIdentity identity) const {
  const state::Incarnation known = state_->incarnations.get_incarnation(shard);
  return known == 0 || known == state::to_incarnation(identity);
}

Bytes ReplicatedShard::encode_fence_notice(ShardId shard) {
  if (shard == node_.id.get_shard() || state_->recovery.get_generation(shard) == 0) {
    return {};
  }
  predecessor_call_ = {shard, node_.now.monotonic};
  return encode_bytes(router_.get_identity(shard));
}

void ReplicatedShard::describe_predecessor_call(std::vector<std::string>& warnings) const {
  constexpr Duration kWarningDuration = std::chrono::minutes(10);
  if (predecessor_call_ && node_.now.monotonic < predecessor_call_->second + kWarningDuration) {
    warnings.push_back(fmt::format(
        "a node of site {} has called from an unlisted address since that site's recovery: if it "
        "is "
        "an old one, it may have acknowledged commits that the cluster lacks, so keep its "
        "directory",
        predecessor_call_->first));
  }
}

void ReplicatedShard::handle_fence_notice(ShardId sender, ByteView notice, Instant now) {
  set_time(now);
  if (const auto identity = decode_bytes<state::PeerIdentity>(notice); !identity) {
    node_.metrics.increment(site::Counter::kMalformedMessages);
  } else if (!state_->history.rollback) {
    handle_fence_report({sender, *identity});
  }
}

bool ReplicatedShard::handle_fence_report(FenceReport report) {
  const ShardId own = node_.id.get_shard();
  if (!is_later_generation(own, report.identity)) {
    return false;
  }
  fence_report_ = report;
  // This shard is fenced, unless it is the successor, which has no catalog before its adoption.
  if (leader_ && is_same_shard(own, report.identity) && state_->catalog.get_version() != 0 &&
      !std::exchange(is_rollback_suspected_, true)) {
    leader_->record_rollback({report.sender});
  }
  return true;
}

bool ReplicatedShard::handle_later_generation(ShardId sender, const site::Envelope& envelope) {
  // A shard that knows a predecessor never confirms these files, which have no data to lose.
  if (takeover_ && state_->catalog.get_version() == 0 && envelope.receiver_incarnation != 0 &&
      !is_same_shard(node_.id.get_shard(), envelope.receiver_incarnation)) [[unlikely]] {
    takeover_->echo_deadline = node_.now.monotonic;
  }
  if (handle_fence_report({sender, envelope.receiver_incarnation})) {
    return true;
  }
  if (!is_later_generation(sender, envelope.sender_incarnation)) {
    return false;
  }
  // Invariant: a successor sends nothing before all shards have fenced its predecessor. So this
  // shard was added since, and has no state that depends on that.
  if (leader_ && envelope.term != state::Term{} &&
      is_same_shard(sender, envelope.sender_incarnation) &&
      (envelope.receiver_incarnation == 0 ||
       is_same_shard(node_.id.get_shard(), envelope.receiver_incarnation))) {
    leader_->get_recovery().adopt_generation(
        {sender, state::to_generation(envelope.sender_incarnation),
         state::to_incarnation(envelope.sender_incarnation), envelope.term});
  }
  return true;
}

bool ReplicatedShard::is_excluded_by_recovery(const site::Message& message) const {
  if (state_->recovery.is_loading) {
    return !std::holds_alternative<state::CatalogChunk>(message) &&
           !std::holds_alternative<site::VersionedCatalogChunk>(message) &&
           !std::holds_alternative<state::ArmingPage>(message);
  }
  const auto* const resolve = std::get_if<site::Resolve>(&message);
  return resolve != nullptr && resolve->resolution.commit_timestamp &&
         is_orphaned(*state_, resolve->resolution.block);
}

std::optional<Error> ReplicatedShard::find_outage() const {
  if (!leader_) {
    return std::nullopt;
  }
  if (leader_->get_recovery().is_loading()) [[unlikely]] {
    return Error{Reason::kSiteUnreachable,
                 fmt::format("site {} is being recovered, and does not serve until `firmdb site "
                             "recover` has finished",
                             state_->shard)};
  }
  return predecessor_check_.get_refusal();
}

void ReplicatedShard::announce_outage() {
  const bool has_outage = leader_->get_recovery().is_loading() || predecessor_check_.get_refusal();
  if (std::exchange(has_announced_outage_, has_outage) != has_outage) [[unlikely]] {
    if (has_outage) {
      leader_->remove_subscriptions();
    }
    announce_term();
  }
}

void ReplicatedShard::handle_recovery_step(PeerId peer, const Login& login,
                                           const protocol::RecoveryStep& step) {
  const auto refuse = [&](Reason reason, std::string message) {
    make_link().send_reply(
        peer, protocol::RecoveryReply{step.request_id, {}, Error{reason, std::move(message)}});
  };
  if (!may_administer(login)) {
    return refuse(Reason::kPermissionDenied, "only an administrator may recover a site");
  }
  const auto request = decode_bytes<state::RecoveryRequest>(step.request);
  if (!request) {
    return refuse(Reason::kInvalidRequest, "the recovery step is malformed");
  }
  std::optional<std::string> refusal = leader_->get_recovery().find_refusal(*request);
  const auto* const adoption = std::get_if<state::AdoptionRecord>(&request->step);
  const auto* const claim = std::get_if<state::ClaimStep>(&request->step);
  if ((adoption != nullptr || claim != nullptr) && !refusal) {
    refusal = versions_.find_refusal(
        {.version = (adoption != nullptr ? adoption->version : claim->version).accepted,
         .site_count = node_.get_site_count()},
        state_->version, node_.voters);
  }
  if (refusal) {
    return refuse(Reason::kInvalidRequest, std::move(*refusal));
  }
  leader_->get_recovery().handle_step(peer, step.request_id, *request);
}

}  // namespace firmdb::shard
