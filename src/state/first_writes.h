// When the keys of open episodes first wrote, so that a backup can omit the writes after its
// snapshot. Like the old versions of rows, the entries exist only while a snapshot is retained, and
// no checkpoint has them. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "state/firing.h"

namespace firmdb::state {

struct ShardState;

class FirstWrites {
 public:
  /// Call these two before the episode of `firing` counts the result. `timestamp` is its commit's.
  void add_commit(ShardState& state, const Firing& firing, Timestamp timestamp);
  /// For a firing with another home, which has written or may have. Its event time stands for the
  /// commit timestamp. `progress` is its HandedFamily::progress, or nullptr.
  void add_handoff(ShardState& state, const Firing& firing, const EpisodeProgress* progress);

  /// Makes the members of `episode` that first wrote after `timestamp` count as running.
  void undo_later_writes(ByteView sensor, Timestamp timestamp, Episode& episode) const;

 private:
  void add_write(ShardState& state, const Firing& firing, ByteView action_key, Timestamp timestamp);

  /// By encoded sensor, rule and action key.
  absl::flat_hash_map<Bytes, Timestamp> timestamps_;
  /// The insertions into `timestamps_`, oldest first.
  std::deque<std::pair<Timestamp, Bytes>> insertions_;
};

}  // namespace firmdb::state
