// Drives and records one site for one run.
#pragma once

#include "bench/driver/load_generator.h"
#include "bench/score/probe_plan.h"

namespace firmdb::bench {

/// A client of one site and the thread that runs it.
struct SiteConnection {
  std::shared_ptr<IoThread> io_thread;
  std::unique_ptr<Client> client;
};

/// The time at which the last deadline has passed and the last fault has ended.
Duration get_quiet_time(const Trace& trace);

/// Its methods block, must not be called on the I/O thread, and throw std::runtime_error.
class SiteDriver {
 public:
  /// `trace` must outlive the driver. `record` comes from allocate_record().
  SiteDriver(const Trace& trace, const RunClock& clock, SiteConnection connection,
             SiteRecord record, FeedCursor feed);
  SiteDriver(const SiteDriver&) = delete;
  SiteDriver& operator=(const SiteDriver&) = delete;
  ~SiteDriver();

  /// Starts recording the site's streams, and returns when both are live.
  void follow_streams();
  /// Schedules the load and this site's part of `plan`.
  void start_run(const ProbePlan& plan);
  /// Probes every key, drains the streams and reads the final rows. Call after get_quiet_time().
  SiteRecord finish_run();

  [[nodiscard]] const SiteProgress& get_progress() const { return context_.progress; }
  [[nodiscard]] Client& get_client() const { return *connection_.client; }

 private:
  void run_on_io_thread(const std::function<void()>& task) const;
  /// Polls `condition` on the I/O thread. Returns false if it does not hold by `deadline`.
  bool wait_until(const std::function<bool()>& condition, Duration deadline) const;
  /// Thread-safe. `callback` receives the answer after it is recorded.
  void submit_probe(ProbeRecord probe, Callback<AnswerRecord> callback);
  void submit_audit(Interval interval);
  /// Returns the id of the last probe, or nullopt if a probe failed conclusively.
  std::optional<TransactionId> probe_all_keys();

  SiteConnection connection_;
  SiteContext context_;
  LoadGenerator load_;
};

}  // namespace firmdb::bench
