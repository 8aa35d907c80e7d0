// Identifies the committed prefixes of a site's log, so that its peers detect a restart of the
// whole site from older copies of its files: docs/commit-protocol.md#rollback-detection.
#pragma once

#include <absl/container/inlined_vector.h>

#include <utility>
#include <vector>

#include "base/shard_id.h"
#include "state/attempt.h"

namespace firmdb::state {

/// A random id of the entries between two restarts of a whole site; 0 before the first restart.
using RunId = std::uint32_t;

/// A committed prefix of a site's log. An `entry_count` of 0 is unknown.
struct HistoryPoint {
  /// Of the last entry.
  RunId run = 0;
  /// The log index of the last entry.
  std::uint64_t entry_count = 0;
  /// Of the last entry; 0 if unknown. After a loss of files, a deposed leader's entries can take
  /// the indexes of a later term's.
  Term term{};

  /// False for an `other` of another run, which the two points alone cannot order.
  [[nodiscard]] bool includes(const HistoryPoint& other) const {
    return run == other.run && entry_count >= other.entry_count && term >= other.term;
  }
};

using HistoryPoints = absl::InlinedVector<HistoryPoint, 1>;

/// The entry with this record is the first of `run`.
struct RunRecord {
  RunId run = 0;
};

/// The entries up to the one with this record may depend on `point` of `shard`.
struct PeerPointRecord {
  ShardId shard{};
  HistoryPoint point;
};

/// A peer knows a point that this site's log lacks.
struct RollbackRecord {
  ShardId reporter{};
};

/// Names the history from here on, which other copies of the earlier log may not share.
struct BranchRecord {
  /// Random; 0 before the first record.
  std::uint32_t id = 0;
  /// False while the site waits for its neighbors on unverified files.
  bool is_confirmed = true;
  /// The ids of the latest confirmed branches up to this one, oldest first.
  std::vector<std::uint32_t> lineage;
  /// The latest run whose log a neighbor or an operator has accepted. A record with the same `id`
  /// renews this and `accepted_at`.
  RunId accepted_run = 0;
  /// At most the horizon of the entry that recorded `accepted_run`.
  WallTime accepted_at;
};

/// No new run has the id 0. This resumes the current one, and so reverts a RollbackRecord.
inline constexpr RunRecord kResumeRunRecord{0};

struct SiteHistory {
  static constexpr std::size_t kMaxRunCount = 4096;

  /// Includes the entry that is being applied.
  HistoryPoint end;
  /// The last points of the earlier runs, oldest first.
  std::vector<HistoryPoint> run_ends;
  /// The `entry_count` of the last point that was evicted from `run_ends`.
  std::uint64_t evicted_entry_count = 0;
  ShardVector<HistoryPoint> peer_points;
  std::optional<RollbackRecord> rollback;
  /// The term of `end` before its last change.
  Term previous_term{};
  /// The run has no entry of a leader that served.
  bool is_run_unverified = false;
  BranchRecord branch;

  /// Call it before an entry is applied.
  void advance_end(std::uint64_t index, Term term) {
    end.entry_count = index;
    previous_term = std::exchange(end.term, term);
  }
  /// Also true for a `point` whose run is evicted.
  [[nodiscard]] bool contains(const HistoryPoint& point) const;
  [[nodiscard]] HistoryPoint get_peer_point(ShardId shard) const {
    return peer_points.contains(shard) ? peer_points[shard] : HistoryPoint{};
  }
  void apply_record(const RunRecord& record);
  void apply_record(const PeerPointRecord& record);
};

}  // namespace firmdb::state
