// One thread's share of the increments benchmark's open-loop load, with a client at each site.
#pragma once

#include <future>

#include "bench/increments/increment_history.h"
#include "bench/workload/random.h"
#include "firmdb/client.h"

namespace firmdb::bench {

struct IncrementLoad {
  /// Of this generator.
  double rate_per_s = 0;
  Duration duration{};
  bool has_returning = false;
  TransactionOptions options;
};

class IncrementGenerator {
 public:
  /// Starts a thread. Throws std::runtime_error if a client cannot connect. `rows` must outlive it.
  IncrementGenerator(const std::filesystem::path& cluster_file, const Popularity& rows,
                     Random random);

  Client& get_client(SiteId home) { return *clients_.at(home); }
  /// Draws the Poisson arrivals of the next step.
  void plan_step(const IncrementLoad& load);
  /// Submits them from `start_time` on. The result is ready when all have an answer.
  std::future<void> start_step(std::chrono::steady_clock::time_point start_time);
  /// Asks for the outcomes and values that the answers lacked, and returns the step's increments.
  std::vector<Increment> finish_step();

 private:
  void submit_due_increments();
  void handle_answer(Increment& increment, const TransactionResult& result);

  const Popularity& rows_;
  Random random_;
  IncrementLoad load_;
  std::chrono::steady_clock::time_point start_time_;
  std::vector<Increment> increments_;
  std::size_t submitted_count_ = 0;
  std::size_t answered_count_ = 0;
  std::promise<void> completion_;
  std::shared_ptr<IoThread> thread_ = IoThread::create();
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace firmdb::bench
