// Decides which sites a transaction's optional reads, those of queries with is_reachable(), skip
// (docs/lost-sites.md). An attempt without such a read costs one test for each round of requests.
#pragma once

#include "txn/decider.h"
#include "txn/transaction.h"

namespace firmdb::txn {

class Coordinator;

class SiteSkipper {
 public:
  using Readers = absl::flat_hash_map<std::uint64_t, Transaction*>;

  /// The references must outlive it, and are not used during construction.
  SiteSkipper(site::LeaderContext& context, Coordinator& coordinator, const Decider& decider,
              const Readers& readers)
      : context_(context), coordinator_(coordinator), decider_(decider), readers_(readers) {}

  /// Call it before `transaction` sends its reads. Skips the sites that are known to be silent.
  /// Returns false if it has then queued or ended `transaction`.
  bool begin_round(Transaction& transaction) {
    if (!has_optional_reads(transaction)) {
      return true;
    }
    record_requests(transaction);
    return check_shards(transaction);
  }

  /// Call it when `transaction` starts to wait for votes or validations.
  void watch_round(Transaction& transaction) {
    if (has_optional_reads(transaction)) {
      record_requests(transaction);
      schedule_check(transaction, context_.node.now.monotonic);
    }
  }

  /// From now on, the current round skips `shard` only if it becomes unreachable.
  static void record_wait(Transaction& transaction, ShardId shard);

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  static bool has_optional_reads(const Transaction& transaction) {
    return transaction.attempt.run && transaction.attempt.run->reads.has_optional_entry();
  }

  void record_requests(Transaction& transaction);
  void schedule_check(Transaction& transaction, MonotonicTime time);
  /// The other sites with optional reads whose answers `transaction` waits for.
  [[nodiscard]] state::ShardList list_awaited_shards(const Transaction& transaction) const;
  /// When `round` stops waiting for `shard`.
  MonotonicTime find_timeout(const RequestRound& round, ShardId shard);
  /// Skips the sites that have timed out. Returns false if it has queued or ended `transaction`.
  bool check_shards(Transaction& transaction);

  site::LeaderContext& context_;
  Coordinator& coordinator_;
  const Decider& decider_;
  const Readers& readers_;
  /// For each site, the earliest optional request that no message from the site has followed.
  absl::flat_hash_map<ShardId, MonotonicTime> first_request_times_;
  /// Keys of `readers_`.
  sched::TimerQueue<std::uint64_t> timers_;
};

}  // namespace firmdb::txn
