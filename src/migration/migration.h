// Opens data of format 2: docs/formats/shard-state.md. A replica translates each old snapshot chunk
// and log entry as it applies it, so replication and storage treat them like any other.
//
// Invariant: rows, streams, open votes, decisions and firings depend only on the log prefix, and
// not on the position or the format of the checkpoint that a replica started from.
#pragma once

#include <memory>

#include "state/entry_compression.h"
#include "state/shard_state.h"

namespace firmdb::migration {

class VoteReplay;

/// Takes a log entry or a snapshot chunk. In a log, all entries of format 2 precede the others.
inline bool is_format2(ByteView bytes) {
  return !bytes.starts_with(state::kPlainTag) && !bytes.starts_with(state::kCompressedTag);
}

/// The state::RetiredLoader functions for data formats 3 and 4, whose other tags are still current.
void apply_retired_record(state::ShardState& shard, ByteReader& reader);
void load_retired_item(state::ShardState& shard, ByteReader& reader);

/// Every call between two reset() calls must pass the same ShardState.
class Migration {
 public:
  Migration();
  Migration(const Migration&) = delete;
  Migration& operator=(const Migration&) = delete;
  ~Migration();

  /// Returns false if `chunk` is malformed.
  [[nodiscard]] bool restore_chunk(state::ShardState& shard, ByteView chunk);
  /// Call it after the last chunk of a snapshot of either format.
  void finish_restore(state::ShardState& shard);
  /// Returns the size of the entry's records, or nullopt if it has an unknown one.
  std::optional<std::size_t> apply_entry(state::ShardState& shard, ByteView entry);
  /// Call it before the state is replaced or takes an entry of the current format.
  void reset();

 private:
  bool has_restored_chunk_ = false;
  /// Built at the first entry.
  std::unique_ptr<VoteReplay> votes_;
};

}  // namespace firmdb::migration
