// A connector's counters, histograms and error log. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <tuple>

#include "firmdb/client_types.h"

namespace firmdb::connect {

using Counter = std::atomic<std::uint64_t>;

class DelayHistogram {
 public:
  void add_delay(Duration delay);
  void append_samples(const std::string& name, std::vector<NodeStatus::Metric>& samples) const;

 private:
  static constexpr auto kBoundsUs =
      std::to_array<std::int64_t>({100, 200, 300, 400, 500, 600, 800, 1'000, 1'500, 2'000, 3'000,
                                   5'000, 10'000, 20'000, 50'000, 100'000, 1'000'000});

  std::array<Counter, kBoundsUs.size() + 1> counts_{};
  Counter sum_us_ = 0;
};

class Metrics {
 public:
  /// `write_log` receives one line without control characters, on any thread. It must not block,
  /// and returns false if it has dropped the line for that reason.
  explicit Metrics(std::function<bool(const std::string&)> write_log)
      : write_log_(std::move(write_log)) {}

  /// The sample `firmdb_connect_<name>{<label>="<value>"}`. It lives as long as this object.
  Counter& get_counter(std::string_view name, std::string_view label, std::string_view value);
  /// Counts an error, and logs it unless `device` had one of this `kind` logged in the last 10 s.
  /// Both become labels, so they must not come from a device's data.
  void report_error(const std::string& device, std::string_view kind, std::string_view message);
  /// Returns false if the log has no room for the line now.
  bool write_log(std::string_view device, std::string_view message) const;
  [[nodiscard]] std::vector<NodeStatus::Metric> list_samples() const;

  /// From the arrival of a row until the client's I/O thread has handled its publication.
  DelayHistogram forward_delay;
  /// From the arrival of a row until the result of its publication.
  DelayHistogram acknowledgement_delay;

 private:
  struct ErrorState {
    std::uint64_t count = 0;
    std::chrono::steady_clock::time_point next_log_time;
  };

  std::function<bool(const std::string&)> write_log_;
  mutable std::mutex mutex_;
  std::map<std::tuple<std::string, std::string, std::string>, Counter> counters_;
  std::map<std::pair<std::string, std::string>, ErrorState> errors_;
};

/// Returns the HELP text of a family of Metrics::list_samples().
std::string_view get_metric_help(std::string_view family);

}  // namespace firmdb::connect
