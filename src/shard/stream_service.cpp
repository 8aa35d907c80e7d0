#include "shard/stream_service.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxSubscriptions = 256;
/// Twenty Hello intervals. A subscriber that was only paused subscribes again.
constexpr Duration kMaxSilentTime = std::chrono::seconds(1);
/// Five Hello intervals, in which every running subscriber makes contact.
constexpr Duration kProbeLifetime = std::chrono::milliseconds(250);
constexpr std::size_t kMaxBatchBytes = std::size_t{60} << 10U;
constexpr std::size_t kMaxHiddenCount = 1024;
constexpr std::size_t kMaxBacklogBytes = std::size_t{1} << 20U;

}  // namespace

StreamService::StreamService(site::LeaderContext& context, ClientLink& link,
                             const txn::CatalogCache& catalogs)
    : context_(context), link_(link), catalogs_(catalogs) {
  if (!context.state.changes.is_numbered() || !context.state.outcomes.records.is_numbered()) {
    context.log.append_record(draw_origins(context.get_site(), context.node.now.wall));
  }
}

Handling StreamService::handle_subscribe(const Caller& caller, const protocol::Subscribe& request) {
  const state::RecordRing& ring = get_stream(context_.state, request.kind);
  if (!ring.is_numbered()) {
    return Handling::kDeferred;
  }
  const SubscriptionKey key(caller.peer, request.request_id);
  const auto is_full = [&] {
    return subscriptions_.size() >= kMaxSubscriptions && !subscriptions_.contains(key);
  };
  if (is_full() && !caller.role.name.empty() && !remove_silent_peers() && is_full()) {
    return Handling::kDeferred;
  }
  const Result<std::uint64_t> start = resolve_start_sequence(ring, request);
  std::optional<Error> error;
  if (caller.role.name.empty()) {
    error = caller.make_denial("subscribe");
  } else if (is_full()) {
    error = {Reason::kLimitExceeded,
             fmt::format("the site already has {} subscriptions", kMaxSubscriptions)};
  }
  if (error) {
    link_.send_reply(caller.peer, protocol::Acknowledgement{request.request_id, std::move(error)});
  } else if (const auto* range_error = std::get_if<Error>(&start)) {
    send_confirmed_reply(context_.log, link_, caller.peer,
                         protocol::Acknowledgement{request.request_id, *range_error});
  } else {
    // The caller's catalog can be older than the latest.
    checked_version_ = std::min(checked_version_, caller.catalog->source.version);
    contact_times_[caller.peer] = context_.node.now.monotonic;
    subscriptions_[key] = {request.kind, caller.role.name, std::get<std::uint64_t>(start)};
  }
  return Handling::kDone;
}

void StreamService::adopt_catalog(const program::Catalog& catalog) {
  const auto& starts = context_.state.outcomes.procedure_starts;
  for (const auto& procedure : catalog.procedures) {
    // A record that is appended again before it is applied has no effect.
    if (const auto start = starts.find(procedure->name);
        start == starts.end() || start->second.id != procedure->id) {
      context_.log.append_record(state::ProcedureRecord{procedure->name, procedure->id});
    }
  }
}

void StreamService::record_hello(PeerId peer) {
  if (const auto found = contact_times_.find(peer); found != contact_times_.end()) {
    found->second = context_.node.now.monotonic;
  }
}

bool StreamService::remove_silent_peers() {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now > probe_started_at_ + kProbeLifetime) {
    probe_started_at_ = now;
  }
  bool is_settled = true;
  absl::erase_if(subscriptions_, [&](const auto& entry) {
    const MonotonicTime contact_time = contact_times_.at(entry.first.first);
    const bool is_silent = now > contact_time + kMaxSilentTime;
    is_settled = is_settled && (is_silent || contact_time > probe_started_at_);
    return is_silent;
  });
  return is_settled;
}

void StreamService::remove_peer(PeerId peer) {
  contact_times_.erase(peer);
  absl::erase_if(subscriptions_, [&](const auto& entry) { return entry.first.first == peer; });
}

void StreamService::send_batch(const SubscriptionKey& key, Subscription& subscription) {
  const state::RecordRing& ring = get_stream(context_.state, subscription.kind);
  const program::Catalog& catalog = *catalogs_.get_latest();
  const program::Role& role = *catalog.find_role(subscription.role);
  std::uint64_t& sequence = subscription.next_sequence;
  batch_.request_id = key.second;
  batch_.origin = ring.get_origin();
  batch_.first_sequence = std::max(sequence, ring.get_first_sequence());
  batch_.missed_count = batch_.first_sequence - sequence;
  batch_.records.clear();
  std::size_t byte_count = 0;
  bool has_visible_record = false;
  for (sequence = batch_.first_sequence;
       sequence < ring.get_end_sequence() && byte_count < kMaxBatchBytes; ++sequence) {
    const ByteView record = ring.get_record(sequence);
    const Access access = get_access(role, catalog, context_.state, subscription.kind, sequence);
    subscription.awaits_catalog = access == Access::kUnknown;
    if (subscription.awaits_catalog) {
      break;
    }
    const bool is_visible = access == Access::kVisible;
    batch_.records.push_back(is_visible ? record : ByteView());
    byte_count += record.size();
    has_visible_record |= is_visible;
  }
  const std::uint64_t hidden_count = std::exchange(subscription.hidden_count, 0);
  if (batch_.missed_count > 0) {
    batch_.missed_count += hidden_count;
  } else if (!has_visible_record && context_.node.now.monotonic < subscription.heartbeat_at &&
             hidden_count < kMaxHiddenCount) {
    subscription.hidden_count = hidden_count + batch_.records.size();
    return;
  } else {
    batch_.first_sequence -= hidden_count;
    batch_.records.insert(batch_.records.begin(), hidden_count, ByteView());
  }
  link_.send_reply(key.first, batch_);
  subscription.heartbeat_at = context_.node.now.monotonic + protocol::kStreamHeartbeatInterval;
}

void StreamService::end_subscriptions_of_dropped_roles() {
  const program::Catalog& catalog = *catalogs_.get_latest();
  if (std::exchange(checked_version_, catalog.source.version) == catalog.source.version) {
    return;
  }
  absl::erase_if(subscriptions_, [&](const auto& entry) {
    const auto& [key, subscription] = entry;
    if (catalog.find_role(subscription.role) != nullptr) {
      return false;
    }
    const Error error{Reason::kPermissionDenied,
                      fmt::format("role \"{}\" was dropped", subscription.role)};
    link_.send_reply(key.first, protocol::Acknowledgement{key.second, error});
    return true;
  });
}

MonotonicTime StreamService::poll() {
  if (subscriptions_.empty()) {
    return MonotonicTime::max();
  }
  end_subscriptions_of_dropped_roles();
  const MonotonicTime now = context_.node.now.monotonic;
  MonotonicTime next_time = MonotonicTime::max();
  for (auto& [key, subscription] : subscriptions_) {
    const std::uint64_t end_sequence =
        get_stream(context_.state, subscription.kind).get_end_sequence();
    if (subscription.next_sequence < end_sequence || subscription.heartbeat_at <= now) {
      if (context_.node.network.get_backlog_bytes(key.first) > kMaxBacklogBytes) {
        next_time = std::min(next_time, now + protocol::kStreamHeartbeatInterval);
        continue;
      }
      send_batch(key, subscription);
    }
    const bool has_more = subscription.next_sequence < end_sequence && !subscription.awaits_catalog;
    next_time = std::min(next_time, has_more ? now : subscription.heartbeat_at);
  }
  return next_time;
}

}  // namespace firmdb::shard
