#include "client/context.h"

#include <fmt/format.h>

#include "base/assert.h"

namespace firmdb::client {
namespace {

/// Longer than any resend interval, so a session with outstanding requests stays active.
constexpr Duration kSessionIdleTimeout = std::chrono::seconds(2);
/// The channel byte and the term.
constexpr std::size_t kMaxEnvelopeBytes = 6;

}  // namespace

Context::Context(CoreOptions options, Network& network)
    : options_(std::move(options)), network_(network) {
  FIRMDB_ASSERT(!check_site(options_.home_site));
}

ShardSession& Context::use_session(ShardId shard) {
  SessionEntry*& entry = active_sessions_[shard];
  if (entry == nullptr) {
    ShardSession session(shard, current_topology_[shard].get_replicas(), options_.acting_role,
                         options_.acting_role_id, options_.random_seed, network_);
    entry = &sessions_.try_emplace(shard, SessionEntry{std::move(session)}).first->second;
    entry->session.reset_reachability();
  }
  entry->used_at = now_;
  return entry->session;
}

ShardId Context::select_shard(SiteId site) const {
  for (ShardIndex index = 0; index < get_shard_count(site); ++index) {
    const auto found = active_sessions_.find(make_shard_id(site, index));
    if (found != active_sessions_.end() && found->second->session.has_leader()) {
      return found->first;
    }
  }
  return make_shard_id(site, 0);
}

bool Context::has_site_outage(SiteId site) {
  return std::ranges::all_of(options_.topology.list_site_shards(site), [&](ShardId shard) {
    return use_session(shard).get_outage().has_value();
  });
}

ShardSession* Context::find_session(PeerId peer) {
  if (!is_node(peer)) {
    return nullptr;
  }
  const NodeId node = to_node_id(peer);
  const auto found = sessions_.find(node.get_shard());
  if (found == sessions_.end() || !found->second.session.has_replica(node.replica)) {
    return nullptr;
  }
  return &found->second.session;
}

void Context::update_replicas(const Topology& topology) {
  for (const ShardId shard : current_topology_.list_shards()) {
    if (topology.contains(shard)) {
      current_topology_[shard] = topology[shard];
    }
  }
  for (auto& [shard, entry] : sessions_) {
    entry.session.set_replicas(current_topology_[shard].get_replicas());
  }
}

MonotonicTime Context::poll_sessions() {
  std::erase_if(active_sessions_, [&](const auto& item) {
    return get_site(item.first) != options_.home_site &&
           now_ - item.second->used_at > kSessionIdleTimeout;
  });
  MonotonicTime next_time = MonotonicTime::max();
  for (const auto& [shard, entry] : active_sessions_) {
    const bool was_unreachable = entry->session.is_unreachable();
    next_time = std::min(next_time, entry->session.poll(now_));
    has_new_outage_ = has_new_outage_ || (!was_unreachable && entry->session.is_unreachable());
  }
  return next_time;
}

std::optional<Error> check_site(std::int64_t site, std::size_t site_count) {
  if (site >= 0 && std::cmp_less(site, site_count)) {
    return std::nullopt;
  }
  return Error{
      Reason::kInvalidRequest,
      fmt::format("site {} does not exist: the cluster has sites 0 to {}", site, site_count - 1)};
}

std::optional<Error> Context::check_site(std::int64_t site) const {
  return client::check_site(site, options_.topology.get_site_count());
}

Result<ShardId> Context::find_shard(SiteId site, std::size_t shard_index) const {
  if (auto error = check_site(site)) {
    return std::move(*error);
  }
  if (shard_index >= get_shard_count(site)) {
    return Error{Reason::kInvalidRequest,
                 fmt::format("shard {} does not exist: site {} has shards 0 to {}", shard_index,
                             site, get_shard_count(site) - 1)};
  }
  return make_shard_id(site, static_cast<ShardIndex>(shard_index));
}

std::optional<Error> Context::admit_operation(ShardId shard) {
  if (is_closed_) {
    return make_closed_error();
  }
  if (const auto& rejection = use_session(shard).get_rejection()) {
    return rejection;
  }
  if (outstanding_count_ >= options_.max_outstanding_requests) {
    return Error{Reason::kOverload,
                 fmt::format("the client has reached max_outstanding_requests ({})",
                             options_.max_outstanding_requests)};
  }
  ++outstanding_count_;
  return std::nullopt;
}

std::optional<Error> Context::copy_request(Bytes& request, std::size_t max_bytes) const {
  if (writer_.size() + kMaxEnvelopeBytes > max_bytes) {
    return Error{Reason::kLimitExceeded,
                 fmt::format("the request has {} bytes; the limit is {}",
                             writer_.size() + kMaxEnvelopeBytes, max_bytes)};
  }
  request = writer_.get_view();
  return std::nullopt;
}

void Context::run_deferred_callbacks() {
  for (const auto& callback : std::exchange(deferred_, {})) {
    callback();
  }
}

void Context::observe_catalog_version(program::CatalogVersion version) {
  if (version > catalog_version_) {
    catalog_version_ = version;
  }
}

Error make_closed_error() { return {Reason::kSiteUnreachable, "the client is closed"}; }

}  // namespace firmdb::client
