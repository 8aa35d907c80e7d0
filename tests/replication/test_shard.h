// A shard in simulated time. Its network never retransmits, and reorders if it has jitter.
#pragma once

#include <set>

#include "sim/runtime/disk.h"
#include "tests/replication/test_node.h"

namespace firmdb::replication {

using namespace std::chrono_literals;

struct TestShardOptions {
  std::uint64_t seed = 1;
  ReplicaIndex replica_count = 3;
  /// Further machines, which are neither started nor listed at first.
  ReplicaIndex spare_count = 0;
  Duration round_trip = 200us;
  Duration jitter = 20us;
  Duration sync_delay = 500us;
  double loss_ratio = 0;
  /// Share of messages that are also delivered up to 300 ms late.
  double replay_ratio = 0;
  ReplicaOptions replica;
  TestLoad load;
};

class TestShard {
 public:
  /// A replica slot, which persists across restarts.
  class Machine final : private Network {
   public:
    Machine(TestShard& shard, ReplicaIndex replica_index);

    /// Both do nothing if the node is already in that state.
    void start_node();
    void crash_node();
    [[nodiscard]] std::string_view get_role() const;
    /// Requires a running node.
    [[nodiscard]] bool has_completed(const MembershipChange& change) const;

    const ReplicaIndex index;
    sim::Process process;
    sim::Disk disk;
    std::optional<TestNode> node;

   private:
    void send_message(PeerId peer, ByteView message, const SendOptions& options) override;
    [[nodiscard]] std::optional<Duration> get_round_trip(PeerId peer) const override;
    [[nodiscard]] std::size_t get_backlog_bytes(PeerId /*peer*/) const override { return 0; }
    /// Throws unless the disk has every entry that was committed before the node started.
    void check_caught_up() const;

    TestShard& shard_;
    std::uint64_t commit_count_at_start_ = 0;
    bool has_sent_voter_ack_ = false;
  };

  struct SentMessage {
    ReplicaIndex from = 0;
    ReplicaIndex to = 0;
    Bytes encoded;
  };

  /// Starts the first voters with empty disks.
  explicit TestShard(const TestShardOptions& shard_options);

  /// Edits the cluster file of every node, and stops those that it no longer lists.
  void set_listed_replicas(ReplicaSet replicas);
  void deliver_message(const SentMessage& message, Duration delay = {});
  /// Drops what `machine` sends, what it receives, or both.
  void isolate_machine(const Machine& machine, bool drops_output = true, bool drops_input = true);

  /// The serving leader with the highest term, or null.
  Machine* find_leader();
  /// The machine `offset` indexes after `machine`, cyclically.
  Machine& get_peer(const Machine& machine, std::size_t offset = 1);

  // These throw after 30 s of simulated time.
  void wait_until(const std::function<bool()>& condition);
  /// Waits until every started node follows one serving leader and has applied what is committed at
  /// the time of the call. Returns the leader.
  Machine& wait_until_stable();
  /// Lists and starts the added machines, and repeats the request until the change is complete.
  void change_members(const MembershipChange& change);
  /// Returns the time until a machine other than `old_leader` serves.
  Duration wait_for_failover(const Machine& old_leader);
  /// Runs for `duration` and returns the longest time without a commit.
  Duration measure_commit_gap(Duration duration);

  TestShardOptions options;
  sim::Random random;
  sim::Scheduler scheduler;
  HistoryChecker checker;
  std::deque<Machine> machines;
  /// The replicas in the cluster file. No other one can start.
  ReplicaSet listed_replicas;
  /// Pairs of sender and receiver.
  std::set<std::pair<ReplicaIndex, ReplicaIndex>> cut_links;
  /// If set, a message for which it returns true is not delivered.
  std::function<bool(const SentMessage&, const MessageBody&)> should_drop;
};

using Machine = TestShard::Machine;

}  // namespace firmdb::replication
