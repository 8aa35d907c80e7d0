// Open-loop one-shot and interactive transactions with a random mix of operations.
#pragma once

#include <vector>

#include "sim/runtime/cluster.h"
#include "sim/workloads/history.h"

namespace firmdb::sim {

struct TransactionWorkloadOptions {
  /// Drawn uniformly; an operation may appear several times.
  std::vector<const Operation*> operations;
  std::int64_t keys_per_site = 4;
  /// Over all sites.
  Duration mean_interval = 5ms;
  Duration min_timeout = 40ms;
  Duration max_timeout = 250ms;
  /// Share of keys that are forced to be at the home site.
  double local_key_ratio = 0.3;
  double interactive_ratio = 0.1;
};

class TransactionWorkload {
 public:
  /// `clients` has one client for each site.
  TransactionWorkload(Cluster& cluster, std::vector<ClientProcess*> clients,
                      TransactionWorkloadOptions options, History& history);

  void start(WallTime end_time);
  /// Submits `count` calls at once that differ only in their keys and criticality.
  void submit_burst(ShardId home, int count);
  /// Submits `count` random calls of one criticality, each with its own deadline.
  void submit_batch(SiteId home, int count);
  const ClientTransaction& submit_call(SiteId home, const Step& step, TransactionOptions options);

 private:
  Step draw_step(SiteId home);
  TransactionOptions draw_options();
  /// Adds a transaction to the history.
  client::TransactionTicket create_transaction(SiteId home, const TransactionOptions& options);
  Callback<TransactionResult> make_answer_callback(ClientTransaction& transaction);
  void begin_interactive(SiteId home);
  void execute_next_statement(ClientTransaction& transaction, std::int64_t remaining_count);
  void finish_interactive(ClientTransaction& transaction);

  Cluster& cluster_;
  Random& random_;
  std::vector<ClientProcess*> clients_;
  TransactionWorkloadOptions options_;
  History& history_;
  std::vector<Timestamp> session_timestamps_;
  std::int64_t next_tag_ = 0;
  int burst_count_ = 0;
};

}  // namespace firmdb::sim
