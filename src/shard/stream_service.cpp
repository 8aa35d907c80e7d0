#include "shard/stream_service.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxSubscriptions = 256;
/// Twenty Hello intervals. A subscriber that was only paused subscribes again.
constexpr Duration kMaxSilentTime = std::chrono::seconds(1);
/// Five Hello intervals, in which every running subscriber makes contact.
constexpr Duration kProbeLifetime = std::chrono::milliseconds(250);
constexpr std::size_t kMaxBatchBytes = std::size_t{16} << 10U;
constexpr std::size_t kMaxHiddenCount = 1024;
/// A longer hole between two held records ends their batch.
constexpr std::uint64_t kMaxHoleLength = 64;
/// More records than fit in a batch.
constexpr std::size_t kMaxLiveRecordCount = 1024;
constexpr Duration kMinRetryInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxRetryInterval = std::chrono::milliseconds(10);

/// A priority, and the limits on the unacknowledged batches that one client has at it.
struct FlowLimit {
  Priority priority = 0;
  Duration max_delay{};
  std::size_t max_bytes = 0;
};

constexpr FlowLimit kLiveLimit{kCompletionPriority, std::chrono::milliseconds(50),
                               std::size_t{64} << 10U};
/// A subscription that has exceeded kLiveLimit or starts with a backlog yields to its client's
/// answers, until the rest of the stream fits in one batch.
constexpr FlowLimit kCatchUpLimit{0, std::chrono::milliseconds(20), std::size_t{512} << 10U};
/// With half of kLiveLimit each time, a peer's streams keep about a third of a narrow link.
constexpr Duration kRepairInterval = std::chrono::milliseconds(80);
/// A subscriber that receives nothing asks again after two heartbeat intervals.
constexpr Duration kRepairRequestLifetime = 3 * protocol::kStreamHeartbeatInterval;
/// The records that one poll examines, for the live subscriptions and again for the lagging ones.
constexpr std::size_t kMaxBytesPerPoll = std::size_t{100} << 10U;
constexpr std::size_t kBatchCostBytes = 256;

}  // namespace

StreamService::StreamService(site::LeaderContext& context, ClientLink& link,
                             const txn::CatalogCache& catalogs)
    : context_(context), link_(link), catalogs_(catalogs) {
  if (!context.state.changes.is_numbered() || !context.state.outcomes.records.is_numbered()) {
    context.log.append_record(draw_origins(context.get_shard(), context.node.now.wall));
  }
}

Handling StreamService::handle_subscribe(const Caller& caller, const protocol::Subscribe& request) {
  const state::RecordRing& ring = get_stream(context_.state, request.kind);
  if (!ring.is_numbered()) {
    return Handling::kDeferred;
  }
  const SubscriptionKey key(caller.peer, request.request_id);
  if (!subscriptions_.contains(key)) {
    // The client has changed its route, and may still send Hellos on the previous one.
    absl::erase_if(subscriptions_, [&](const auto& entry) {
      return entry.first.second == request.request_id &&
             entry.second.client_id == caller.client_id && entry.second.role == caller.role.name;
    });
  }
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
  } else if (request.kind == protocol::StreamKind::kChanges) {
    error = check_restore_finished(*caller.catalog, context_.state);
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
    const auto [entry, is_new] = subscriptions_.try_emplace(key);
    Subscription& subscription = entry->second;
    // A subscriber asks again when a live batch overtakes earlier ones, and so has a backlog too.
    subscription = {
        .kind = request.kind,
        .role = caller.role.name,
        .tables = is_new ? make_table_filter(
                               request.tables,
                               get_table_filter(context_.state.cursor_tables, request.cursor))
                         : std::move(subscription.tables),
        .client_id = caller.client_id,
        .next_sequence = std::get<std::uint64_t>(start),
        .served_at = subscription.served_at,
        .repaired_at = subscription.repaired_at};
    add_table_ids(*caller.catalog, subscription.tables);
    pacer_.request_round();
    if (!is_new) {
      grant_repair(caller.peer, subscription);
    }
  }
  return Handling::kDone;
}

void StreamService::grant_repair(PeerId peer, Subscription& subscription) const {
  const MonotonicTime now = context_.node.now.monotonic;
  for (auto entry = subscriptions_.lower_bound({peer, {}});
       entry != subscriptions_.end() && entry->first.first == peer; ++entry) {
    const Subscription& other = entry->second;
    if (now < other.repaired_at + kRepairInterval ||
        (now < other.waits_until && other.repaired_at < subscription.repaired_at)) {
      subscription.waits_until = now + kRepairRequestLifetime;
      return;
    }
  }
  subscription.repaired_at = now;
  subscription.repair_bytes =
      context_.node.network.get_spare_bytes(peer, kLiveLimit.priority, kLiveLimit.max_delay,
                                            kLiveLimit.max_bytes) /
      2;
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
  for (auto& [key, subscription] : subscriptions_) {
    add_table_ids(catalog, subscription.tables);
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

std::size_t StreamService::fill_batch(Subscription& subscription, std::size_t max_bytes) {
  const program::Catalog& catalog = *catalogs_.get_latest();
  const StreamView view(context_.state, catalog, subscription.kind,
                        catalog.find_role(subscription.role), subscription.tables);
  const state::RecordRing& ring = view.get_ring();
  std::uint64_t& sequence = subscription.next_sequence;
  Backlog backlog = view.read_backlog(sequence);
  batch_.missed_count = 0;
  batch_.records.clear();
  subscription.awaits_catalog = backlog.awaits_catalog;
  if (sequence < backlog.ring_start && !backlog.awaits_catalog) {
    const bool has_gap = sequence < backlog.gap_end;
    const std::uint64_t next =
        std::min(backlog.get_next_sequence(), has_gap ? backlog.gap_end : UINT64_MAX);
    (has_gap ? batch_.missed_count : subscription.hidden_count) += next - sequence;
    sequence = next;
  }
  batch_.first_sequence = sequence;
  std::size_t byte_count = 0;
  while (sequence < ring.get_end_sequence() && byte_count < max_bytes &&
         !subscription.awaits_catalog) {
    state::NumberedRecord record{sequence};
    if (sequence >= backlog.ring_start) {
      record.bytes = ring.get_record(sequence);
    } else if (const std::uint64_t next = backlog.get_next_sequence(); next == sequence) {
      record = backlog.records.peek_record().value();
      backlog.records.pop_record();
    } else if (sequence < backlog.gap_end || next - sequence > kMaxHoleLength) {
      break;
    }
    const Access access = record.bytes.empty() ? Access::kHidden : view.get_access(record);
    subscription.awaits_catalog = access == Access::kUnknown;
    if (access == Access::kDenied) {
      if (!batch_.records.empty() || subscription.hidden_count > 0) {
        // A gap starts its batch, and would count the hidden records before it.
        subscription.heartbeat_at = {};
        break;
      }
      ++batch_.missed_count;
      batch_.first_sequence = ++sequence;
      byte_count += record.bytes.size();
    } else if (!subscription.awaits_catalog) {
      batch_.records.push_back(access == Access::kVisible ? record.bytes : ByteView());
      byte_count += std::max<std::size_t>(record.bytes.size(), 1);
      ++sequence;
    }
  }
  return byte_count;
}

std::size_t StreamService::send_batch(const SubscriptionKey& key, Subscription& subscription,
                                      Priority priority, std::size_t max_bytes) {
  const std::size_t byte_count = fill_batch(subscription, max_bytes);
  batch_.request_id = key.second;
  batch_.origin = get_stream(context_.state, subscription.kind).get_origin();
  batch_.clock = context_.log.get_clock();
  batch_.hidden_count = std::exchange(subscription.hidden_count, 0);
  if (batch_.missed_count > 0) {
    batch_.missed_count += std::exchange(batch_.hidden_count, 0);
  } else if (std::ranges::all_of(batch_.records, [](ByteView record) { return record.empty(); }) &&
             context_.node.now.monotonic < subscription.heartbeat_at &&
             batch_.hidden_count < kMaxHiddenCount) {
    subscription.hidden_count = batch_.hidden_count + batch_.records.size();
    return byte_count;
  }
  link_.send_batch(key.first, batch_, priority);
  pacer_.count_batch();
  subscription.heartbeat_at = context_.node.now.monotonic + protocol::kStreamHeartbeatInterval;
  return byte_count;
}

void StreamService::end_void_subscriptions() {
  const program::Catalog& catalog = *catalogs_.get_latest();
  if (std::exchange(checked_version_, catalog.source.version) == catalog.source.version) {
    return;
  }
  const std::optional<Error> restore_error = check_restore_finished(catalog, context_.state);
  absl::erase_if(subscriptions_, [&](const auto& entry) {
    const auto& [key, subscription] = entry;
    std::optional<Error> error;
    if (catalog.find_role(subscription.role) == nullptr) {
      error = {Reason::kPermissionDenied,
               fmt::format("role \"{}\" was dropped", subscription.role)};
    } else if (subscription.kind == protocol::StreamKind::kChanges) {
      error = restore_error;
    }
    if (error) {
      link_.send_reply(key.first, protocol::Acknowledgement{key.second, error});
    }
    return error.has_value();
  });
}

MonotonicTime StreamService::poll() {
  if (subscriptions_.empty()) {
    return MonotonicTime::max();
  }
  end_void_subscriptions();
  const MonotonicTime now = context_.node.now.monotonic;
  if (const MonotonicTime send_at = pacer_.compute_send_time(); send_at > now && !is_round_open_) {
    return send_at;
  }
  round_index_ += is_round_open_ ? 0 : 1;
  MonotonicTime next_time = MonotonicTime::max();
  std::array<bool, 2> has_subscriber{};
  due_subscriptions_.clear();
  for (auto& [key, subscription] : subscriptions_) {
    has_subscriber.at(static_cast<std::size_t>(subscription.kind)) = true;
    if (subscription.heartbeat_at > now && !has_unsent_records(subscription)) {
      next_time = std::min(next_time, subscription.heartbeat_at);
    } else if (subscription.round_index == round_index_) {
      next_time = now;
    } else {
      due_subscriptions_.emplace_back(key, &subscription);
    }
  }
  if (!std::exchange(is_round_open_, false)) {
    pacer_.start_round(has_subscriber);
  }
  std::ranges::sort(due_subscriptions_, {}, [](const auto& entry) {
    return std::pair(entry.second->served_at, entry.first);
  });
  std::size_t live_bytes = 0;
  std::size_t catch_up_bytes = 0;
  for (const auto& [key, subscription] : due_subscriptions_) {
    std::size_t& byte_count = subscription->is_catching_up ? catch_up_bytes : live_bytes;
    if (byte_count < kMaxBytesPerPoll) {
      subscription->round_index = round_index_;
    } else {
      is_round_open_ |= !subscription->is_catching_up;
    }
    next_time = std::min(next_time, serve_subscription(key, *subscription, byte_count));
  }
  return next_time;
}

MonotonicTime StreamService::serve_subscription(const SubscriptionKey& key,
                                                Subscription& subscription,
                                                std::size_t& byte_count) {
  const MonotonicTime now = context_.node.now.monotonic;
  const auto get_spare_bytes = [&](const FlowLimit& limit) {
    return context_.node.network.get_spare_bytes(key.first, limit.priority, limit.max_delay,
                                                 limit.max_bytes);
  };
  while (byte_count < kMaxBytesPerPoll) {
    subscription.is_catching_up = (subscription.is_catching_up && !is_near_end(subscription)) ||
                                  get_spare_bytes(kLiveLimit) == 0;
    const bool is_repair = subscription.repair_bytes > 0;
    const FlowLimit& limit = subscription.is_catching_up && !is_repair ? kCatchUpLimit : kLiveLimit;
    const std::size_t spare_bytes = is_repair ? subscription.repair_bytes : get_spare_bytes(limit);
    if (spare_bytes == 0) {
      // Each acknowledgement causes a poll too.
      return now + std::clamp(now - subscription.served_at, kMinRetryInterval, kMaxRetryInterval);
    }
    const std::size_t batch_bytes =
        send_batch(key, subscription, limit.priority, std::min(spare_bytes, kMaxBatchBytes));
    byte_count += kBatchCostBytes + batch_bytes;
    subscription.repair_bytes -= std::min(subscription.repair_bytes, batch_bytes);
    subscription.served_at = now;
    if (subscription.awaits_catalog || !has_unsent_records(subscription)) {
      subscription.repair_bytes = 0;
      return subscription.heartbeat_at;
    }
  }
  return now;
}

bool StreamService::has_unsent_records(const Subscription& subscription) const {
  return subscription.next_sequence <
         get_stream(context_.state, subscription.kind).get_end_sequence();
}

bool StreamService::is_near_end(const Subscription& subscription) const {
  const state::RecordRing& ring = get_stream(context_.state, subscription.kind);
  if (ring.get_end_sequence() - subscription.next_sequence > kMaxLiveRecordCount) {
    return false;
  }
  std::size_t byte_count = 0;
  for (std::uint64_t sequence = std::max(subscription.next_sequence, ring.get_first_sequence());
       sequence < ring.get_end_sequence() && byte_count <= kMaxBatchBytes; ++sequence) {
    byte_count += ring.get_record(sequence).size();
  }
  return byte_count <= kMaxBatchBytes;
}

}  // namespace firmdb::shard
