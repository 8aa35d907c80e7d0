#include "sim/faults/membership_operator.h"

#include <fmt/ranges.h>

namespace firmdb::sim {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

void MembershipOperator::start(WallTime end_time) {
  end_time_ = end_time;
  schedule_change();
}

void MembershipOperator::schedule_change() {
  const Duration delay = cluster_.get_random().draw_exponential(40ms);
  if (cluster_.get_time() + delay < end_time_) {
    cluster_.get_scheduler().schedule_after(delay, [this] { begin_change(); });
  }
}

void MembershipOperator::begin_change() {
  Random& random = cluster_.get_random();
  // Several changes of one shard replace its first voters.
  if (random.draw_boolean(0.3)) {
    shard_ = random.draw_element(injector_.get_log().get_shards());
  }
  const ReplicaSet voters = get_listed_replicas();
  const ReplicaSet nodes =
      make_replica_range(cluster_.get_options().replica_count + cluster_.get_options().spare_count);
  ReplicaSet next;
  while (next == voters || next.size() < 3 || next.size() > replication::kMaxVoterCount ||
         !next.has_majority_in(voters)) {
    next = nodes & ReplicaSet{static_cast<std::uint8_t>(random.draw_bits())};
  }
  change_ = {next - voters, voters - next};
  for (const ReplicaIndex replica : change_->added) {
    if (random.draw_boolean(0.5)) {
      cluster_.get_node(make_node_id(shard_, replica)).get_disk().set_image({});
    }
  }
  cluster_.get_world().trace.print_event("site {} changes from voters {} to {}", shard_,
                                         voters.to_vector(), next.to_vector());
  cluster_.set_replicas(shard_, voters | next);
  cluster_.get_scheduler().schedule_after(random.draw_duration({}, 100ms),
                                          [this] { follow_change(); });
}

void MembershipOperator::follow_change() {
  Node* const leader = cluster_.find_leader(get_site(shard_), get_shard_index(shard_));
  if (leader != nullptr && change_->removed.contains(leader->get_id().replica)) {
    injector_.expect_handover(*leader, kPollInterval);
  }
  const bool is_answered = !request_ || request_->value;
  if (leader != nullptr && is_answered) {
    const NodeStatus::Membership membership = leader->get_shard().get_status().membership;
    const ReplicaSet voters = make_replica_set(membership.voters);
    if (!change_->is_applied_to(voters)) {
      request_ = clients_[get_site(shard_)]->start_request<std::optional<Error>>(
          &client::ClientCore::change_replicas, get_site(shard_), get_shard_index(shard_),
          change_->added.to_vector(), change_->removed.to_vector());
    } else if (membership.phase == "stable" && membership.is_committed) {
      cluster_.set_replicas(shard_, voters);
      change_.reset();
      schedule_change();
      return;
    }
  }
  cluster_.get_scheduler().schedule_after(kPollInterval, [this] { follow_change(); });
}

}  // namespace firmdb::sim
