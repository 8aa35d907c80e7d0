// Sends one site's readings, read-only checks and background transactions, open loop.
#pragma once

#include <deque>

#include "bench/driver/reading_queue.h"
#include "bench/driver/site_context.h"

namespace firmdb::bench {

/// Used only on the context's I/O thread. It must outlive the context's client.
class LoadGenerator {
 public:
  /// Without `runs_transactions`, it only publishes `feed`.
  LoadGenerator(SiteContext& context, FeedCursor feed, bool runs_transactions = true);

  /// Schedules the whole load, from the start of warm-up to the end of the feed.
  void start_load();

 private:
  /// Kept across retries, which then cost no random draws.
  struct PendingCheck {
    SubmittedRecord attempt;
    std::string procedure;
    Row arguments;
    ShardIndex home_shard = 0;
  };

  void send_due_work();
  void publish_readings(Duration now);
  void record_acknowledgement(Duration sent_at, const PublishResult& result);
  void start_check(std::uint32_t index);
  void submit_check(PendingCheck& check);
  void record_check(PendingCheck& check, const TransactionResult& result);

  SiteContext& context_;
  const Trace& trace_;
  const Duration end_;
  ReadingQueue feed_;
  std::vector<PreparedReading> due_readings_;
  Duration last_acknowledged_at_ = Duration::min();
  /// Send time of the first batch since then that was not acknowledged.
  Duration first_lost_at_ = Duration::max();
  /// A pool with stable addresses, bounded by the number of outstanding checks.
  std::deque<PendingCheck> checks_;
  std::vector<PendingCheck*> free_checks_;
  std::uint32_t next_check_ = 0;
  std::uint32_t next_background_ = 0;
};

}  // namespace firmdb::bench
