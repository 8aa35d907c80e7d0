// One incarnation of a replica, with a state machine that checks the StateMachine contract.
#pragma once

#include <deque>

#include "replication/replica.h"
#include "tests/replication/history_checker.h"

namespace firmdb::replication {

struct TestLoad {
  /// Interval between a serving leader's proposals. 0: none.
  Duration proposal_interval = std::chrono::milliseconds(1);
  std::size_t entry_bytes = 100;
  std::uint64_t snapshot_chunk_count = 4;
  std::size_t snapshot_chunk_bytes = 200;
  /// CPU time to apply one entry or to restore one chunk.
  Duration apply_time{};
};

struct SnapshotChunk {
  /// Differs between snapshots, so a mixture of two is detected.
  std::uint64_t snapshot_id = 0;
  std::uint64_t chunk_index = 0;
  AppliedState state;
  Bytes padding;
};

class TestNode final : public Actor, private StateMachine {
 public:
  TestNode(ReplicaIndex index, ReplicaSet listed_replicas, const ReplicaOptions& options,
           std::uint64_t seed, Network& network, LogStore& store, const TestLoad& load,
           HistoryChecker& checker);

  void on_connect(PeerId /*peer*/, std::string_view /*identity*/, Instant /*now*/) override {}
  void on_disconnect(PeerId /*peer*/, Instant /*now*/) override {}
  void on_message(PeerId peer, ByteView message, Instant now) override;
  MonotonicTime poll(Instant now) override;

  [[nodiscard]] Replica& get_replica() { return replica_; }
  [[nodiscard]] const Replica& get_replica() const { return replica_; }
  [[nodiscard]] ReplicaStatus get_status() const { return replica_.get_status(); }
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  [[nodiscard]] std::uint64_t get_process_id() const { return process_id_; }
  [[nodiscard]] std::uint64_t get_applied_count() const { return state_.entry_count; }
  /// Microseconds of CPU time used so far.
  [[nodiscard]] std::uint64_t get_work_count() const { return work_time_.count(); }
  [[nodiscard]] std::uint64_t get_counter(std::string_view name) const;

 private:
  void apply_entry(ByteView entry) override;
  void on_leadership_gained(Term term) override;
  void on_leadership_lost() override;
  void begin_snapshot() override;
  bool write_snapshot_chunk(ByteWriter& chunk) override;
  void cancel_snapshot() override { snapshot_.reset(); }
  void begin_restore() override;
  bool restore_chunk(ByteView encoded) override;
  void finish_restore() override;
  void propose_next_entry();

  const TestLoad& load_;
  HistoryChecker& checker_;
  const std::uint64_t process_id_;
  Replica replica_;
  std::uint64_t next_id_;
  AppliedState state_;
  Duration work_time_{};
  bool is_serving_ = false;
  std::deque<Bytes> unapplied_proposals_;
  /// A round that must never be confirmed, because a later leader existed when it was requested.
  std::optional<std::uint64_t> stale_round_;
  MonotonicTime next_proposal_;
  std::optional<SnapshotChunk> snapshot_;
  std::optional<SnapshotChunk> restore_;
};

}  // namespace firmdb::replication
