// Drives and records one site for one run.
#pragma once

#include <deque>

#include "bench/driver/load_generator.h"
#include "bench/score/probe_plan.h"

namespace firmdb::bench {

/// A client of one site and the thread that runs it.
struct SiteConnection {
  std::shared_ptr<IoThread> io_thread;
  std::unique_ptr<Client> client;
};

/// For a site whose streams and feed are too much for one thread.
struct ExtraConnections {
  static constexpr std::size_t kStreamCount = 2;

  /// Empty, or those of the outcomes, of the changes, and of each of `feeds`.
  std::vector<SiteConnection> connections;
  std::vector<FeedCursor> feeds;
};

/// The time at which the last deadline has passed and the last fault has ended.
Duration get_quiet_time(const Trace& trace);

/// Its methods block, must not be called on the I/O thread, and throw std::runtime_error.
class SiteDriver {
 public:
  /// `trace` must outlive the driver. `record` comes from allocate_record().
  SiteDriver(const Trace& trace, const RunClock& clock, SiteConnection connection,
             SiteRecord record, FeedCursor feed, ExtraConnections extra = {});
  SiteDriver(const SiteDriver&) = delete;
  SiteDriver& operator=(const SiteDriver&) = delete;
  ~SiteDriver();

  /// Starts recording the site's streams, and returns when both are live.
  void follow_streams();
  /// Schedules the load and this site's part of `plan`.
  void start_run(const ProbePlan& plan);
  /// Probes every key, drains the streams and reads the final rows. Call after get_quiet_time().
  SiteRecord finish_run();

  /// Thread-safe.
  [[nodiscard]] std::uint64_t get_progress(
      std::atomic<std::uint64_t> SiteProgress::* counter) const;
  [[nodiscard]] Client& get_client() const { return *connection_.client; }

 private:
  SiteContext& get_outcome_context() {
    return extra_contexts_.empty() ? context_ : extra_contexts_[0];
  }
  SiteContext& get_change_context() {
    return extra_contexts_.empty() ? context_ : extra_contexts_[1];
  }
  /// Thread-safe. `callback` receives the answer after it is recorded.
  void submit_probe(ProbeRecord probe, Callback<AnswerRecord> callback,
                    std::optional<ShardIndex> home_shard = std::nullopt);
  void submit_shed(std::uint32_t index, Duration start);
  void submit_audit(Interval interval);
  /// Repeats a probe of the keys [first_key, end_key) until it commits, or fails conclusively.
  std::optional<TransactionId> probe_keys(std::uint32_t first_key, std::uint32_t end_key,
                                          std::optional<ShardIndex> home_shard);
  /// Returns false if a probe failed conclusively.
  bool probe_all_keys();
  /// Waits until both streams have delivered everything that precedes this call.
  void drain_streams();

  SiteConnection connection_;
  std::vector<SiteConnection> extra_connections_;
  SiteContext context_;
  /// One for each of `extra_connections_`.
  std::deque<SiteContext> extra_contexts_;
  LoadGenerator load_;
  /// Those of the last `extra_contexts_`.
  std::deque<LoadGenerator> extra_loads_;
};

}  // namespace firmdb::bench
