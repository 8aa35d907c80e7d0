// A replica's part of an upgrade: docs/formats/versions.md and spec/upgrade.pml.
#pragma once

#include "base/replica_set.h"
#include "protocol/client_messages.h"
#include "replication/log_store.h"
#include "site/node_context.h"
#include "state/site_records.h"

namespace firmdb::shard {

/// Tells a replica of an older build, which may be unable to read any other message of its leader,
/// what the shard has accepted. Every version has this layout.
struct VersionNotice {
  Channel channel = Channel::kVersion;
  ClusterVersion accepted = 0;
};

class VersionTracker {
 public:
  /// The references must outlive the tracker.
  VersionTracker(site::NodeContext& node, replication::LogStore& store, VersionRange supported)
      : node_(node), store_(store), supported_(supported) {}

  /// Call it after each entry and each snapshot chunk.
  void observe_applied(const state::VersionRecord& applied) {
    if (applied.accepted > stored_version_) [[unlikely]] {
      stored_version_ = applied.accepted;
      required_version_ = std::max(required_version_, applied.accepted);
      store_.write_accepted_version(applied.accepted);
    }
  }
  /// Returns false if `message` is no VersionNotice.
  bool handle_notice(ByteView message);
  /// Returns false if `sender`, a node of another shard, could not read the messages of `applied`.
  /// Its messages must then be dropped, so that its shard counts as unreachable.
  [[nodiscard]] bool admit_sender(NodeId sender, const state::VersionRecord& applied);
  /// For a leader that serves. Call it in each poll.
  void send_notices();

  /// Invariant: a build applies nothing after the acceptance of a version that it lacks.
  [[nodiscard]] bool is_build_outdated() const { return required_version_ > supported_.max; }
  [[nodiscard]] std::string describe_outdated_build() const;

  /// Returns why a leader must not log `request`, or nullopt. `members` includes the learners.
  [[nodiscard]] std::optional<std::string> find_refusal(const protocol::AdvanceVersion& request,
                                                        const state::VersionRecord& applied,
                                                        ReplicaSet members) const;
  /// What a leader logs first, if its build has none of the versions up to `applied.active`.
  [[nodiscard]] std::optional<state::VersionRecord> make_initial_record(
      const state::VersionRecord& applied) const;
  void describe_versions(const state::VersionRecord& applied, protocol::StatusReply& status) const;

 private:
  /// nullopt if this replica has no session with `node`.
  [[nodiscard]] std::optional<ClusterVersion> find_max_version(NodeId node) const;

  site::NodeContext& node_;
  replication::LogStore& store_;
  const VersionRange supported_;
  ClusterVersion stored_version_ = supported_.min;
  /// Also counts the notices.
  ClusterVersion required_version_ = supported_.min;
  MonotonicTime next_notice_at_;
  /// The nodes that admit_sender() has rejected. They may have been upgraded since.
  absl::btree_set<NodeId> rejected_senders_;
};

}  // namespace firmdb::shard
