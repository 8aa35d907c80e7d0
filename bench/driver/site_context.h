// What the parts of one site's driver share.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "bench/driver/run_clock.h"
#include "bench/record/site_record.h"
#include "firmdb/client.h"

namespace firmdb::bench {

/// Written by the site's I/O thread and readable from any thread.
struct alignas(64) SiteProgress {
  std::atomic<std::uint64_t> reading_count = 0;
  std::atomic<std::uint64_t> committed_check_count = 0;
  std::atomic<std::uint64_t> failed_check_count = 0;
  std::atomic<std::uint64_t> committed_action_count = 0;
  std::atomic<std::uint64_t> failed_action_count = 0;
};

/// Used only on `io_thread`, except for `progress` and the constant members.
struct SiteContext {
  const Trace& trace;
  const RunClock clock;
  const SiteId site;
  Client& client;
  IoThread& io_thread;
  SiteRecord record;
  SiteProgress progress;
  /// The first failure that makes the record incomplete; empty if there is none.
  std::string failure;
  /// The client transactions on the outcome stream, and the number of streamed changes of each.
  absl::flat_hash_set<TransactionId> streamed_outcomes;
  absl::flat_hash_map<TransactionId, std::uint32_t> streamed_change_counts;
  /// For the variant wide-shed, by key index: the `shed` column and the timestamp of its last
  /// change.
  std::vector<std::pair<std::int64_t, Timestamp>> last_sheds;
  /// Transactions answered with outcome_unknown whose outcome is still unknown.
  absl::flat_hash_set<TransactionId> unresolved_ids;

  void schedule_task(Duration time, std::function<void()> task);
  /// Drops the scheduled tasks, and any that are scheduled later.
  void cancel_tasks() { *are_tasks_cancelled = true; }
  [[nodiscard]] TransactionOptions make_options(Interval interval, Criticality criticality) const;
  /// Stamps the answer with the current time and appends its readings to `record`.
  AnswerRecord record_answer(TransactionId id, const Decision& decision);
  /// As record_answer(), and after outcome_unknown polls get_outcome() until it is resolved.
  AnswerRecord record_result(const TransactionResult& result);
  void record_send_lag(Duration lag);

  /// Runs `handler`, which decodes data from the server, and turns its exception into `failure`.
  template <typename Handler>
  void catch_failure(std::string_view subject, Handler handler) {
    try {
      handler();
    } catch (const std::exception& error) {
      set_failure(subject, error.what());
    }
  }
  void set_failure(std::string_view subject, std::string_view problem);

  /// Shared with the scheduled tasks, which may outlive this object.
  std::shared_ptr<bool> are_tasks_cancelled = std::make_shared<bool>(false);
};

}  // namespace firmdb::bench
