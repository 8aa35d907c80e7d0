// ReplicaCore's status reporting.
#include <fmt/format.h>

#include "replication/branch_id.h"
#include "replication/replica_core.h"

namespace firmdb::replication {

std::optional<ReplicaIndex> ReplicaCore::get_leader() const {
  if (const auto* follower = std::get_if<Follower>(&role_)) {
    return follower->get_leader();
  }
  return std::holds_alternative<Leader>(role_) ? std::optional(context_.self) : std::nullopt;
}

bool ReplicaCore::is_current_follower() const {
  const EntryLog& log = context_.log;
  return std::holds_alternative<Follower>(role_) && !applier_.has_long_backlog() &&
         applier_.get_applied_index() >= log.get_base_index() &&
         log.get_position(applier_.get_applied_index()).term == log.get_term();
}

std::string_view ReplicaCore::get_role_name() const {
  if (std::holds_alternative<Failed>(role_)) {
    return "failed";
  }
  if (std::holds_alternative<Leader>(role_)) {
    return "leader";
  }
  if (is_excluded()) {
    return "nonmember";
  }
  if (!recovery_.is_caught_up()) {
    return "recovering";
  }
  if (!get_configuration().get_voters().contains(context_.self)) {
    return get_configuration().new_voters.contains(context_.self) ? "learner" : "nonmember";
  }
  if (election_.is_candidate()) {
    return "candidate";
  }
  return applier_.has_long_backlog() ? "lagging" : "follower";
}

std::vector<std::string> ReplicaCore::list_recovery_warnings() const {
  std::vector<std::string> warnings;
  const BranchId branch = context_.log.get_file_state().branch;
  if (has_foreign_disk() && (branch & kRolledBackBranchBit) != 0 && branch != kLostBranch) {
    warnings.emplace_back(
        "this directory is rolled back and another replica's is not, which has separated their "
        "histories. Put the "
        "current directories back, or to continue from this one with --clear-rollback, move the "
        "other aside and start its node on an empty one");
  } else if (has_foreign_disk() && std::is_gt(file_statuses_.compare_generation())) {
    warnings.emplace_back(
        "the other replicas' directories are from before a start of the site from copies. If the "
        "site continued from that start, this one has later commits; if that was a trial, theirs "
        "have. Move the outdated directories aside, and start their nodes on empty ones. If theirs "
        "are rolled back instead, and you continue from them with --clear-rollback, move this "
        "directory aside");
  } else if (has_foreign_disk()) {
    warnings.emplace_back(
        "the data directory belongs to another incarnation of this site than the other replicas', "
        "or a start from copies has separated their histories: start this node or the others from "
        "the current directories, or this node from an empty one");
  } else if (!recovery_.has_floor() && recovery_.has_damaged_majority()) {
    warnings.emplace_back(
        "a majority of the replicas has discarded corrupt or foreign data, so commits may be "
        "missing: see \"Corrupt files\" in docs/operations.md");
  } else if (!recovery_.has_floor() && recovery_.has_conflicting_first_voters()) {
    warnings.emplace_back(
        "the replicas of this new site were started with different lists of replicas: restart them "
        "with one cluster file");
  } else if (!recovery_.has_floor()) {
    const ReplicaSet silent = recovery_.list_silent_replicas();
    warnings.push_back("waiting for more replicas to report their logs after a restart" +
                       (silent.empty() ? "" : ": no reply from " + format_replicas(silent)));
  }
  return warnings;
}

std::vector<std::string> ReplicaCore::list_warnings() const {
  if (const auto* failed = std::get_if<Failed>(&role_)) {
    return {"the replica has stopped: " + failed->cause};
  }
  std::vector<std::string> warnings = list_recovery_warnings();
  if (const ReplicaSet unlisted = get_configuration().get_voters() - context_.listed_replicas;
      !unlisted.empty() && recovery_.is_caught_up() && !is_excluded()) {
    warnings.push_back(
        fmt::format("the cluster file lacks the voting {}", format_replicas(unlisted)));
  }
  for (const ReplicaIndex peer : context_.get_peers()) {
    if (const auto& heard_at = replaced_heard_at_[peer];
        heard_at && now_.monotonic - *heard_at < std::chrono::seconds(1)) {
      warnings.push_back(fmt::format(
          "replica {} is ignored, because that process has been replaced: check its address in "
          "this node's cluster file",
          peer));
    }
  }
  if (site_clock_.is_local_clock_wrong(now_)) {
    warnings.push_back(fmt::format(
        "the wall clock differs from site time by {} us, more than 2 x max_clock_error ({} us)",
        (now_.wall - site_clock_.get_site_time(now_)).count(),
        context_.options.max_clock_error.count()));
  }
  if (context_.health.is_disk_stalled()) {
    warnings.push_back(fmt::format("a log write took longer than disk_stall_timeout ({} us)",
                                   context_.options.disk_stall_timeout.count()));
  }
  if (context_.health.is_cpu_starved()) {
    warnings.emplace_back("the process is repeatedly paused or descheduled");
  }
  if (context_.health.get_silence_timeout() > context_.options.get_reserved_election_timeout()) {
    warnings.push_back(
        fmt::format("repeated elections or stalls have raised the election timeout above the {} us "
                    "that deadlines "
                    "reserve: raise min_election_timeout_ms",
                    context_.options.get_reserved_election_timeout().count()));
  }
  if (const auto* leader = std::get_if<Leader>(&role_)) {
    if (get_configuration().get_voters().size() == 2) {
      warnings.emplace_back(
          "the site has two voters, and stops if either fails: add a third with `firmdb replica "
          "add`");
    }
    for (const FollowerStream& stream : leader->get_streams()) {
      if (!stream.is_responsive()) {
        warnings.push_back(fmt::format("replica {} does not respond", stream.get_peer()));
      }
    }
  }
  return warnings;
}

ReplicaStatus ReplicaCore::get_status() const {
  const EntryLog& log = context_.log;
  const Counters& counters = context_.counters;
  const auto* const leader = std::get_if<Leader>(&role_);
  return {.role = get_role_name(),
          .checkpoint_index = log.get_progress().checkpoint.position.index,
          .applied_index = applier_.get_applied_index(),
          .commit_index = log.get_commit_index(),
          .last_index = log.get_last_index(),
          .election_timeout = context_.get_election_timeout(),
          .configuration = get_configuration(),
          .is_configuration_committed = leader != nullptr && leader->is_configuration_committed(),
          .awaited_replicas =
              leader != nullptr
                  ? list_awaited_replicas(get_configuration(), leader->get_member_progress())
                  : ReplicaSet(),
          .warnings = list_warnings(),
          .counters = {{"pre_votes", counters.pre_votes},
                       {"elections", counters.elections},
                       {"handovers", counters.handovers},
                       {"step_downs", counters.step_downs},
                       {"rewinds", counters.rewinds},
                       {"log_truncations", counters.truncations},
                       {"checkpoints_written", counters.checkpoints_written},
                       {"checkpoints_received", counters.checkpoints_received},
                       {"log_copies", counters.log_copies},
                       {"membership_changes", counters.membership_changes},
                       {"proposed_bytes", counters.proposed_bytes},
                       {"messages_sent", counters.sent_messages},
                       {"messages_malformed", counters.malformed_messages}}};
}

}  // namespace firmdb::replication
