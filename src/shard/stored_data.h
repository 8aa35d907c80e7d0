// Loads checkpoint chunks and log entries of every supported data format into a shard's state.
#pragma once

#include "migration/migration.h"
#include "replication/log_store.h"

namespace firmdb::shard {

/// Every call between two reset() calls must pass the same ShardState.
class StateLoader {
 public:
  /// Returns false if `chunk` is malformed.
  [[nodiscard]] bool restore_chunk(state::ShardState& state, ByteView chunk);
  void finish_restore(state::ShardState& state);
  /// Returns the size of the entry's records, or nullopt if it cannot be decoded.
  [[nodiscard]] std::optional<std::size_t> apply_entry(
      state::ShardState& state, ByteView entry,
      state::RetiredLoader apply_other = migration::apply_retired_record);
  /// Call it before the state is replaced, or takes an entry in another way.
  void reset() { migration_.reset(); }

 private:
  migration::Migration migration_;
  Bytes decompressed_entry_;
};

/// Returns nullptr if `data` has an unknown record. The state of data format 2 gets the incarnation
/// that its first leader would log.
std::unique_ptr<state::ShardState> replay_stored_data(ShardId shard, const EngineOptions& options,
                                                      const replication::StoredData& data);
/// The same into a new `state`. Calls `on_change` after the checkpoint and after each entry.
/// Returns false if `data` has an unknown record.
[[nodiscard]] bool replay_stored_data(state::ShardState& state, const replication::StoredData& data,
                                      const std::function<void()>& on_change);

/// Replays `data` of an earlier format and compiles its catalog. Throws std::runtime_error if this
/// build could not serve it. Returns the incarnation of `shard` that it has or will get, or 0.
state::Incarnation verify_old_data(ShardId shard, const EngineOptions& options,
                                   const replication::StoredData& data);

/// True if `state` is of data format 2, and so is to get state::kUpgradedIncarnation.
bool lacks_incarnation(const state::ShardState& state);

}  // namespace firmdb::shard
