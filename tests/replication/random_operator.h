// Random membership changes, and the damage to disks that the fault bound permits meanwhile.
#pragma once

#include "tests/replication/test_shard.h"

namespace firmdb::replication {

class DamageTracker {
 public:
  explicit DamageTracker(TestShard& shard) : shard_(shard), voter_sets_{shard.listed_replicas} {}

  void take_backup(const Machine& machine) { backups_[machine.index] = machine.disk.get_image(); }
  /// The bound applies to `voters` too, or with `is_complete` only to them.
  void add_voter_set(ReplicaSet voters, bool is_complete) {
    voter_sets_.resize(is_complete ? 0 : voter_sets_.size());
    voter_sets_.push_back(voters);
  }

  /// Gives a stopped machine an empty, old or corrupt disk, if fewer than a quorum of each voter
  /// set have then lost data and not caught up.
  void damage_disk(Machine& machine) {
    for (const ReplicaIndex index : damaged_) {
      const std::string_view role = shard_.machines[index].get_role();
      damaged_.assign(index, role == "stopped" || role == "failed" || role == "recovering" ||
                                 role == "nonmember");
    }
    const ReplicaSet damaged = damaged_ | make_replica_set({machine.index});
    if (std::ranges::any_of(voter_sets_, [&](ReplicaSet voters) {
          return voters.contains(machine.index) && voters.has_majority_in(damaged);
        })) {
      return;
    }
    damaged_ = damaged;
    sim::Random& random = shard_.random;
    sim::DiskImage corrupt = machine.disk.get_image();
    if (random.draw_boolean(0.5)) {
      corrupt.entries.resize(random.draw_integer(0, std::ssize(corrupt.entries)));
    } else {
      corrupt.checkpoint = {};
    }
    machine.disk.set_image(
        random.draw_choice({sim::DiskImage{}, backups_[machine.index], corrupt}));
  }

 private:
  TestShard& shard_;
  std::vector<ReplicaSet> voter_sets_;
  std::map<ReplicaIndex, sim::DiskImage> backups_;
  ReplicaSet damaged_;
};

/// Follows docs/operations.md, but reverses some changes at any phase, leaves removed replicas
/// running for a while, and adds them again on any disk.
class RandomOperator {
 public:
  RandomOperator(TestShard& shard, DamageTracker& damage)
      : shard_(shard), damage_(damage), voters_(shard.listed_replicas) {}

  void start_changes() {
    advance_change();
    shard_.scheduler.schedule_after(2ms, [this] { start_changes(); });
  }
  void stop_changes() { is_stopped_ = true; }
  [[nodiscard]] bool is_idle() const { return !change_; }
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  void advance_change() {
    sim::Random& random = shard_.random;
    Machine* const leader = shard_.find_leader();
    if (!change_) {
      if (!is_stopped_ && shard_.checker.get_commit_count() > 0 && random.draw_boolean(0.03)) {
        shard_.set_listed_replicas(voters_);
        begin_change();
      }
    } else if (!is_stopped_ && random.draw_boolean(0.005)) {
      std::swap(change_->added, change_->removed);
    } else if (leader != nullptr) {
      Replica& replica = leader->node->get_replica();
      replica.change_members(*change_);
      if (leader->has_completed(*change_) &&
          replica.get_term() == shard_.checker.get_last_led_term()) {
        voters_ = replica.get_configuration().new_voters;
        damage_.add_voter_set(voters_, true);
        change_.reset();
        ++change_count_;
      }
    }
  }

  void begin_change() {
    const ReplicaSet voters = ReplicaSet{static_cast<std::uint8_t>(shard_.random.draw_bits())} &
                              make_replica_range(shard_.machines.size());
    // Both the change and its reversal are permitted.
    if (voters == voters_ || voters.size() < 2 || voters.size() > kMaxVoterCount ||
        !voters.has_majority_in(voters_) || !voters_.has_majority_in(voters)) {
      begin_change();
      return;
    }
    change_ = {voters - voters_, voters_ - voters};
    shard_.set_listed_replicas(voters_ | voters);
    for (Machine& machine : shard_.machines) {
      if (change_->added.contains(machine.index)) {
        damage_.damage_disk(machine);
        machine.start_node();
      } else if (shard_.random.draw_boolean(0.3)) {
        damage_.take_backup(machine);
      }
    }
    damage_.add_voter_set(voters, false);
  }

  TestShard& shard_;
  DamageTracker& damage_;
  ReplicaSet voters_;
  std::optional<MembershipChange> change_;
  std::uint64_t change_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace firmdb::replication
