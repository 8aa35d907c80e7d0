// Writes checkpoints to the store, one chunk per poll: snapshots of the local state machine, and
// checkpoints received from a peer, which take precedence.
#pragma once

#include "replication/applier.h"
#include "replication/reorder_buffer.h"

namespace firmdb::replication {

class Checkpointer {
 public:
  Checkpointer(Context& context, StateMachine& state_machine, const Applier& applier);

  /// `should_defer` postpones a due checkpoint, up to a bound, because a follower is reading the
  /// data that it would replace.
  void poll(bool should_defer);
  /// Abandons the local snapshot, if one is open.
  void cancel_snapshot();

  /// The checkpoint of `chunk` must be above the commit index.
  void receive_chunk(const CheckpointChunk& chunk);
  /// Required when the sender changes, because two senders' checkpoints can differ at one position.
  void cancel_transfer() { transfer_.reset(); }
  /// The index of the checkpoint being received, or 0, and the number of its stored chunks.
  [[nodiscard]] std::pair<LogIndex, std::uint64_t> get_transfer_progress() const;

 private:
  struct Transfer {
    CheckpointInfo checkpoint;
    ReorderBuffer chunks;
    std::uint64_t stored_count = 0;
  };

  void store_received_chunk();
  void store_snapshot_chunk();
  [[nodiscard]] bool is_snapshot_due(bool should_defer) const;

  Context& context_;
  StateMachine& state_machine_;
  const Applier& applier_;
  std::optional<Transfer> transfer_;
  /// The index of the open local snapshot.
  std::optional<LogIndex> snapshot_index_;
  /// The store is busy until it reports a checkpoint at this index.
  LogIndex finished_index_{};
  std::uint64_t applied_bytes_at_snapshot_ = 0;
  std::uint64_t stagger_percent_;
  RunningTime next_chunk_time_;
  ByteWriter chunk_;
};

}  // namespace firmdb::replication
