#include "shard/version_tracker.h"

#include <fmt/format.h>

namespace firmdb::shard {
namespace {

constexpr Duration kNoticeInterval = std::chrono::milliseconds(100);

}  // namespace

bool VersionTracker::handle_notice(ByteView message) {
  const std::optional<VersionNotice> notice = decode_bytes<VersionNotice>(message);
  if (notice) {
    required_version_ = std::max(required_version_, notice->accepted);
  }
  return notice.has_value();
}

bool VersionTracker::admit_sender(NodeId sender, const state::VersionRecord& applied) {
  if (find_max_version(sender).value_or(applied.active) >= applied.active) [[likely]] {
    return true;
  }
  rejected_senders_.insert(sender);
  return false;
}

void VersionTracker::send_notices() {
  if (stored_version_ == supported_.min || node_.now.monotonic < next_notice_at_) {
    return;
  }
  next_notice_at_ = node_.now.monotonic + kNoticeInterval;
  for (const ReplicaIndex replica : node_.get_own_topology().get_replicas()) {
    const NodeId member = make_node_id(node_.id.get_shard(), replica);
    if (find_max_version(member).value_or(stored_version_) < stored_version_) {
      node_.network.send_message(to_peer_id(member),
                                 encode_bytes(VersionNotice{.accepted = stored_version_}),
                                 {.priority = kControlPriority});
    }
  }
}

std::optional<ClusterVersion> VersionTracker::find_max_version(NodeId node) const {
  if (node == node_.id) {
    return supported_.max;
  }
  const std::optional<SessionVersion> session = node_.network.get_session_version(to_peer_id(node));
  return session ? std::optional(session->peer_max_version) : std::nullopt;
}

std::string VersionTracker::describe_outdated_build() const {
  return fmt::format(
      "site {} has accepted version {}, but this build supports only versions up to {}: install "
      "the newer release",
      node_.id.get_shard(), required_version_, supported_.max);
}

// The command has checked the nodes too, but its request can arrive after they were reverted.
std::optional<std::string> VersionTracker::find_refusal(const protocol::AdvanceVersion& request,
                                                        const state::VersionRecord& applied,
                                                        ReplicaSet members) const {
  if (request.site_count != node_.get_site_count()) {
    return fmt::format("the cluster has {} sites, but the client's cluster file has {}",
                       node_.get_site_count(), request.site_count);
  }
  if (request.version <= applied.accepted) {
    return std::nullopt;
  }
  if (request.should_activate) {
    return fmt::format("it has not accepted version {}", request.version);
  }
  members.insert(node_.id.replica);
  for (const ReplicaIndex replica : members) {
    if (const std::optional<ClusterVersion> max_version =
            find_max_version(make_node_id(node_.id.get_shard(), replica));
        max_version < request.version) {
      return fmt::format("node {}.{} {}", node_.id.get_shard(), replica,
                         max_version ? fmt::format("supports only versions up to {}", *max_version)
                                     : "has no session with its leader");
    }
  }
  return std::nullopt;
}

std::optional<state::VersionRecord> VersionTracker::make_initial_record(
    const state::VersionRecord& applied) const {
  return applied.active < supported_.min
             ? std::optional(state::VersionRecord{supported_.min, supported_.min})
             : std::nullopt;
}

void VersionTracker::describe_versions(const state::VersionRecord& applied,
                                       protocol::StatusReply& status) const {
  status.versions = {supported_.max, applied.accepted, applied.active};
  status.metrics.push_back({"firmdb_version_supported", {}, static_cast<double>(supported_.max)});
  status.metrics.push_back({"firmdb_version_active", {}, static_cast<double>(applied.active)});
  for (const NodeId node : rejected_senders_) {
    if (const ClusterVersion max_version = find_max_version(node).value_or(applied.active);
        max_version < applied.active) {
      status.warnings.push_back(fmt::format(
          "node {}.{} supports only versions up to {}, and is ignored because the cluster uses "
          "version {}: install the newer release",
          node.get_shard(), node.replica, max_version, applied.active));
    }
  }
}

}  // namespace firmdb::shard
