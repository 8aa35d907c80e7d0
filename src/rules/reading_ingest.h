// Stores published readings and evaluates their rules on arrival, ahead of all queued work.
#pragma once

#include <absl/container/btree_set.h>

#include "rules/time_rules.h"

namespace firmdb::rules {

class ReadingIngest {
 public:
  ReadingIngest(site::LeaderContext& context, EpisodeTracker& episodes, TimeRules& time_rules)
      : context_(context), episodes_(episodes), time_rules_(time_rules) {}

  /// Appends the records of `rows` and counts them in `reply`. `table` is a reading table.
  void ingest_rows(const program::Catalog& catalog, const program::Table& table,
                   std::vector<Row>& rows, protocol::PublishReply& reply);
  void handle_await(const site::AwaitReading& request);
  /// Drops overdue forced waits.
  void expire_waiters();

 private:
  [[nodiscard]] std::optional<Error> check_row(const program::Table& table, Row& row) const;
  /// Returns false if the row is expired, or not newer than the stored sample.
  bool ingest_row(const program::Catalog& catalog, const program::Table& table,
                  const program::Key& key, const Row& row);
  void notify_waiter(const state::AttemptId& attempt);

  site::LeaderContext& context_;
  EpisodeTracker& episodes_;
  TimeRules& time_rules_;
  /// The valid rows of one request, and their keys.
  std::vector<const Row*> valid_rows_;
  std::vector<program::Key> keys_;
  using Waiter = std::pair<program::Key, state::AttemptId>;
  absl::btree_set<Waiter> waiters_;
  sched::TimerQueue<Waiter> waiter_expiries_;
};

}  // namespace firmdb::rules
