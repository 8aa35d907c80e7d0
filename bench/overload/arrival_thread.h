// A client thread with open-loop Poisson arrivals, whose rate another thread sets.
#pragma once

#include <atomic>

#include "bench/workload/random.h"
#include "firmdb/client.h"

namespace firmdb::bench {

/// Its callbacks run until it is destroyed, so declare it after the members that they use.
class ArrivalThread {
 public:
  using Clock = std::chrono::steady_clock;

  /// `submit` runs on the thread for each arrival. A saturated thread drops arrivals, so that it
  /// still handles answers promptly.
  ArrivalThread(Random random, std::function<void()> submit);
  ArrivalThread(const ArrivalThread&) = delete;
  ArrivalThread& operator=(const ArrivalThread&) = delete;
  ~ArrivalThread();

  /// Call it before set_rate(). Throws std::runtime_error.
  Client& add_client(const std::filesystem::path& cluster_file, SiteId home);
  /// `index` is taken modulo the number of clients.
  Client& get_client(std::uint64_t index) { return *clients_[index % clients_.size()]; }
  void set_rate(double rate_per_s) { rate_per_s_ = rate_per_s; }

 private:
  void submit_due_arrivals();

  Random random_;
  std::function<void()> submit_;
  std::atomic<double> rate_per_s_ = 0;
  /// An arrival is due while this is not negative.
  double due_count_ = -1;
  Clock::time_point ticked_at_ = Clock::now();
  /// Shared with the scheduled tick, which can outlive this object.
  std::shared_ptr<bool> is_stopped_ = std::make_shared<bool>(false);
  std::shared_ptr<IoThread> thread_ = IoThread::create();
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace firmdb::bench
