// Translates the sequence numbers that this client has delivered for one cursor of a site with
// several shards back into a position at each shard: journal/shard-clients.md.
#pragma once

#include <deque>
#include <memory>

#include "base/shard_id.h"
#include "firmdb/client_types.h"

namespace firmdb::client {

/// The order in which one subscription has merged its shards' records.
class MergeOrder {
 public:
  MergeOrder(std::uint64_t first_sequence, StreamPosition first_position)
      : first_sequence_(first_sequence),
        end_sequence_(first_sequence),
        first_position_(std::move(first_position)) {}

  /// The next `record_count` sequence numbers went to the shard `index`.
  void append_run(ShardIndex index, std::uint64_t record_count);
  /// The position before the record `sequence`, or nullopt if that is outside this order.
  [[nodiscard]] std::optional<StreamPosition> find_position(std::uint64_t sequence) const;
  /// The inverse, also for a `position` of another subscription.
  [[nodiscard]] std::uint64_t compute_sequence(const StreamPosition& position) const;
  /// Forgets the records before `sequence`.
  void trim_runs(std::uint64_t sequence);
  [[nodiscard]] std::uint64_t get_end_sequence() const { return end_sequence_; }

 private:
  struct Run {
    std::uint64_t record_count = 0;
    ShardIndex index = 0;
  };

  std::uint64_t first_sequence_;
  std::uint64_t end_sequence_;
  StreamPosition first_position_;
  std::deque<Run> runs_;
};

class CursorPositions {
 public:
  /// The subscription keeps the result for as long as it runs.
  std::shared_ptr<MergeOrder> add_order(std::uint64_t first_sequence,
                                        const StreamPosition& position);
  /// The shards store the cursor at `position`, which covers the records before `next_sequence`.
  void set_stored_position(std::uint64_t next_sequence, StreamPosition position);
  /// The position to which an acknowledgement of the records before `next_sequence` moves the
  /// cursor, with 0 for each shard that is there already. nullopt if this client cannot tell.
  [[nodiscard]] std::optional<StreamPosition> find_update(std::uint64_t next_sequence) const;
  /// Returns `position` with 0 for each shard that is there already.
  [[nodiscard]] StreamPosition make_update(StreamPosition position) const;
  /// The number of the record at `position`. nullopt if it has the wrong size, or if no
  /// subscription has started.
  [[nodiscard]] std::optional<std::uint64_t> find_sequence(const StreamPosition& position) const;
  /// The shards have stored `update`, the result of find_update(next_sequence).
  void confirm_update(std::uint64_t next_sequence, const StreamPosition& update);

 private:
  /// Oldest first.
  std::deque<std::shared_ptr<MergeOrder>> orders_;
  std::uint64_t stored_sequence_ = 0;
  StreamPosition stored_position_;
};

}  // namespace firmdb::client
