// The readers to which this leader neither grants nor confirms a lock any more. A reader is known
// by its id alone, because a clock step or its commit changes the deadline in its messages.
#pragma once

#include <absl/container/btree_map.h>

#include "sched/timer_queue.h"
#include "site/node_context.h"
#include "state/attempt.h"

namespace firmdb::participant {

class EndedReaders {
 public:
  /// `node` must outlive it.
  explicit EndedReaders(const site::NodeContext& node) : node_(node) {}

  /// Its home has ended `reader`, none of whose requests has a later deadline than `deadline`.
  void end_reader(const state::AttemptId& reader, WallTime deadline) {
    revoked_rows_.erase(reader);
    if (deadlines_.try_emplace(reader, deadline).second) {
      ended_timers_.add_timer(node_.to_monotonic(deadline), reader);
    }
  }
  /// `reader` has lost its locks, for `rows` if those are not empty. It may still be running.
  void revoke_reader(const state::AttemptId& reader, const program::KeyRange& rows) {
    if (revoked_rows_.try_emplace(reader, rows).second) {
      // No transaction lasts longer, whatever the wall clocks do meanwhile.
      revoked_timers_.add_timer(node_.now.monotonic + kMaxTimeout + std::chrono::seconds(1),
                                reader);
    }
  }

  [[nodiscard]] bool is_ended(const state::AttemptId& reader) const {
    return deadlines_.contains(reader);
  }
  /// Returns nullptr unless `reader` is revoked, and has not ended.
  [[nodiscard]] const program::KeyRange* find_revoked_rows(const state::AttemptId& reader) const {
    const auto entry = revoked_rows_.find(reader);
    return entry != revoked_rows_.end() ? &entry->second : nullptr;
  }

  /// Keeps an ended reader until both the monotonic and the wall clock have passed its deadline.
  void drop_expired() {
    revoked_timers_.run_due_timers(
        node_.now.monotonic, [&](const state::AttemptId& reader) { revoked_rows_.erase(reader); });
    ended_timers_.run_due_timers(node_.now.monotonic, [&](const state::AttemptId& reader) {
      const auto entry = deadlines_.find(reader);
      if (entry->second > node_.now.wall && node_.is_plausible_deadline(entry->second)) {
        ended_timers_.add_timer(node_.to_monotonic(entry->second), reader);
      } else {
        deadlines_.erase(entry);
      }
    });
  }

 private:
  const site::NodeContext& node_;
  absl::btree_map<state::AttemptId, WallTime> deadlines_;
  absl::btree_map<state::AttemptId, program::KeyRange> revoked_rows_;
  sched::TimerQueue<state::AttemptId> ended_timers_;
  sched::TimerQueue<state::AttemptId> revoked_timers_;
};

}  // namespace firmdb::participant
