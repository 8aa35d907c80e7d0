// A subscriber with stored cursors, which acknowledges some records and is down most of the time.
#pragma once

#include "sim/runtime/cluster.h"
#include "sim/workloads/history.h"

namespace firmdb::sim {

class Actuator {
 public:
  /// Opens a cursor on each stream of a random site. `history` must outlive the actuator.
  Actuator(Cluster& cluster, ActuatorHistory& history);

  [[nodiscard]] bool is_live() const {
    return !history_.outcomes.empty() && !history_.changes.empty();
  }
  /// Stops and resumes at random times, and stays up from `end_time` on.
  void schedule_outages(WallTime end_time);
  /// Whether it has received, or been told of, the last records that it follows in `reference`.
  [[nodiscard]] bool has_caught_up(const Subscription& reference) const;

 private:
  template <typename Record>
  StreamHandler<Record> make_handler(std::vector<CursorHistory<Record>>& shards,
                                     const std::string& cursor);
  void open_cursors();

  Cluster& cluster_;
  ClientProcess& client_;
  ActuatorHistory& history_;
  /// By cursor: the sum of its position less its next sequence number.
  std::map<std::string, std::uint64_t> sequence_offsets_;
  StreamId outcome_stream_{};
  StreamId change_stream_{};
};

}  // namespace firmdb::sim
