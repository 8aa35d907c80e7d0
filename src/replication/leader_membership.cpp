// A Leader's part in a membership change. A successor continues it from the log.
#include "replication/leader.h"

namespace firmdb::replication {

// Invariant: a configuration is appended only when this holds. So the quorums of any two logs that
// can win an election intersect.
bool Leader::is_configuration_committed() const {
  return context_.log.get_commit_index() >=
         std::max(first_index_, context_.log.get_configuration_index());
}

MemberProgress Leader::get_member_progress() const {
  const LogIndex index = context_.log.get_configuration_index();
  const ReplicaSet self = make_replica_set({context_.self});
  MemberProgress progress{.responsive = self, .applied = self};
  progress.informed.assign(context_.self, context_.log.get_durable_index() >= index);
  for (const FollowerStream& stream : streams_) {
    const Ack& ack = stream.get_voter_ack();
    progress.responsive.assign(stream.get_peer(),
                               ack.readiness != Readiness::kRecovering && stream.is_responsive());
    progress.informed.assign(stream.get_peer(), ack.durable_index >= index);
    progress.applied.assign(stream.get_peer(), ack.readiness > Readiness::kLagging);
  }
  progress.current = (list_current_followers() | self) & progress.responsive;
  return progress;
}

std::optional<std::string> Leader::change_members(const MembershipChange& change) {
  if (!is_configuration_committed() || is_handing_over()) {
    return std::nullopt;
  }
  const Configuration configuration = context_.get_configuration();
  auto plan = plan_change(configuration, change, get_member_progress(), context_.listed_replicas);
  if (auto* reason = std::get_if<std::string>(&plan)) {
    return std::move(*reason);
  }
  // A removed leader hands over first.
  if (std::get<Configuration>(plan) != configuration &&
      configuration.get_voters().contains(context_.self)) {
    propose_entry({}, std::get<Configuration>(plan));
  }
  return std::nullopt;
}

void Leader::advance_membership_change() {
  const Configuration& configuration = context_.get_configuration();
  if (configuration.phase == ChangePhase::kStable) [[likely]] {
    return;
  }
  if (is_configuration_committed() && !is_handing_over() &&
      configuration.get_voters().contains(context_.self) &&
      list_awaited_replicas(configuration, get_member_progress()).empty()) {
    context_.counters.membership_changes += configuration.phase == ChangePhase::kRetiring ? 1 : 0;
    propose_entry({}, get_next_phase(configuration));
  }
}

}  // namespace firmdb::replication
