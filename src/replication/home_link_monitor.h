// Detects a cut link between this replica and ReplicaOptions::preferred_leader, the home replica:
// that replica answers the probes of a peer, but not those of this one.
#pragma once

#include "replication/context.h"

namespace firmdb::replication {

class HomeLinkMonitor {
 public:
  /// `context` must outlive the monitor.
  explicit HomeLinkMonitor(const Context& context)
      : context_(context), home_replica_(context.options.preferred_leader) {}

  [[nodiscard]] std::optional<ReplicaIndex> get_home_replica() const { return home_replica_; }
  void set_home_replica(std::optional<ReplicaIndex> replica) {
    if (std::exchange(home_replica_, replica) != replica) {
      home_replied_at_.reset();
      cut_reports_ = {};
    }
  }

  void on_probe_reply(ReplicaIndex peer, const ProbeReply& reply) {
    const RunningTime now = context_.get_time();
    std::optional<CutReports>& reports = cut_reports_[peer];
    if (peer == home_replica_) {
      home_replied_at_ = now;
      cut_reports_ = {};
    } else if (reply.reaches_home && !reaches_home()) {
      reports = {reports ? reports->first_at : now, now};
    } else {
      reports.reset();
    }
  }

  /// True if the home replica has answered a recent probe, or if this replica is at the site's
  /// location and so has no `preferred_leader`.
  [[nodiscard]] bool reaches_home() const {
    return !home_replica_ ||
           (home_replied_at_ && context_.get_time() < *home_replied_at_ + get_timeout());
  }

  /// A peer that has kept reaching the home replica while this one has not.
  [[nodiscard]] std::optional<ReplicaIndex> find_connected_peer() const {
    for (const ReplicaIndex peer : context_.get_other_voters()) {
      // Two replicas observe a stop or a restart up to one probe interval apart.
      if (const std::optional<CutReports>& reports = cut_reports_[peer];
          reports && reports->last_at >= reports->first_at + get_timeout() &&
          context_.get_time() < reports->last_at + get_timeout()) {
        return peer;
      }
    }
    return std::nullopt;
  }

 private:
  /// Consecutive replies of a peer that reached the home replica while this one did not.
  struct CutReports {
    RunningTime first_at;
    RunningTime last_at;
  };

  [[nodiscard]] Duration get_timeout() const {
    return context_.options.clock_probe_interval * 3 / 2;
  }

  const Context& context_;
  std::optional<ReplicaIndex> home_replica_;
  std::optional<RunningTime> home_replied_at_;
  PerReplica<std::optional<CutReports>> cut_reports_{};
};

}  // namespace firmdb::replication
