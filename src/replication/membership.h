// The steps of a membership change, as functions of what the leader knows. The rule numbers are
// those of journal/membership.md.
#pragma once

#include <string>
#include <variant>

#include "replication/configuration.h"

namespace firmdb::replication {

/// Each set has only replicas that are caught up, and may include the leader.
struct MemberProgress {
  ReplicaSet responsive;
  /// They have the committed entries, and were heard within two heartbeat intervals.
  ReplicaSet current;
  /// Their disks have the entry of the leader's configuration.
  ReplicaSet informed;
  /// Their state machines have no backlog.
  ReplicaSet applied;
};

/// The replicas without which `configuration` cannot enter its next phase once it is committed.
ReplicaSet list_awaited_replicas(const Configuration& configuration,
                                 const MemberProgress& progress);
/// Requires a change in progress.
Configuration get_next_phase(const Configuration& configuration);

/// Returns the configuration that starts `change`, cancels the opposite change or is unchanged; or
/// else why `change` is refused. `listed` are the replicas in the cluster file.
std::variant<Configuration, std::string> plan_change(const Configuration& configuration,
                                                     const MembershipChange& change,
                                                     const MemberProgress& progress,
                                                     ReplicaSet listed);

/// "replica 1" or "replicas 1, 2".
std::string format_replicas(ReplicaSet replicas);

}  // namespace firmdb::replication
