// Transactions that each insert a row with their number at up to three shards, so that the final
// rows show where each has committed. They also count their rows, and some hand a child to a site.
#pragma once

#include <deque>

#include "sim/runtime/cluster.h"

namespace firmdb::sim {

inline constexpr std::int64_t kBucketCount = 4;

/// The rows of `mark` and `total` with one value of the shard column.
struct Bucket {
  SiteId site = 0;
  std::int64_t index = 0;

  auto operator<=>(const Bucket&) const = default;
};

struct MarkTransaction {
  TransactionId id;
  /// Distinct.
  std::vector<Bucket> buckets;
  /// Where its child increments the row of `echo` with the transaction's number.
  std::optional<SiteId> child_site;
  /// There it has a guard if `is_guarded`, and otherwise updates a missing row.
  std::optional<Bucket> unwritten_bucket;
  bool is_guarded = false;
  Future<TransactionResult> answer;
};

std::string make_mark_script();
/// Inserts the rows of `total`.
std::string make_total_insert(SiteId site);

class MarkWorkload {
 public:
  /// `clients` has one for each site.
  MarkWorkload(Cluster& cluster, std::vector<ClientProcess*> clients, Duration mean_interval,
               bool has_unwritten_buckets)
      : cluster_(cluster),
        clients_(std::move(clients)),
        mean_interval_(mean_interval),
        has_unwritten_buckets_(has_unwritten_buckets) {}

  /// It runs until stop().
  void start();
  void stop() { is_running_ = false; }
  /// Returns the transaction's number.
  std::size_t submit_transaction(ShardId home, MarkTransaction transaction, Duration timeout);

  /// By number.
  [[nodiscard]] const std::deque<MarkTransaction>& get_transactions() const {
    return transactions_;
  }

 private:
  void schedule_transaction();

  Cluster& cluster_;
  std::vector<ClientProcess*> clients_;
  Duration mean_interval_;
  bool has_unwritten_buckets_;
  bool is_running_ = false;
  std::deque<MarkTransaction> transactions_;
};

}  // namespace firmdb::sim
