#include "bench/increments/increment_generator.h"

#include <algorithm>

#include "firmdb/blocking.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Arrivals are submitted at this interval. Their latency counts from their scheduled times.
constexpr Duration kTickInterval = 200us;
/// A generator that is behind handles answers between batches of this size.
constexpr std::size_t kMaxBatchSize = 512;
constexpr Duration kResolutionTimeout = 10s;

void record_decision(Increment& increment, const Decision& decision) {
  increment.status = decision.status;
  increment.reason = decision.error.reason;
  increment.timestamp = decision.timestamp;
  if (!decision.result.rows.empty()) {
    std::ranges::transform(decision.result.rows.front(),
                           increment.returned_values.emplace().begin(), [](const Value& value) {
                             const auto* integer = std::get_if<std::int64_t>(&value);
                             return integer != nullptr ? *integer : -1;
                           });
  }
}

bool is_incomplete(const Increment& increment) {
  return increment.status == Status::kOutcomeUnknown ||
         increment.reason == Reason::kResultUnavailable;
}

}  // namespace

IncrementGenerator::IncrementGenerator(const std::filesystem::path& cluster_file,
                                       const Popularity& rows, Random random)
    : rows_(rows), random_(random) {
  for (SiteId site = 0; site < kIncrementSiteCount; ++site) {
    auto client =
        Client::connect({.cluster_file = cluster_file, .home_site = site, .io_thread = thread_});
    if (const auto* error = std::get_if<Error>(&client)) {
      throw std::runtime_error(error->message);
    }
    clients_.push_back(std::move(std::get<0>(client)));
  }
}

void IncrementGenerator::plan_step(const IncrementLoad& load) {
  load_ = load;
  increments_.clear();
  submitted_count_ = answered_count_ = 0;
  for (std::chrono::duration<double> time{}; time < load.duration;
       time += 1s * random_.draw_exponential() / load.rate_per_s) {
    Increment& increment = increments_.emplace_back();
    increment.scheduled_at = std::chrono::duration_cast<Duration>(time);
    std::ranges::generate(increment.row_ids, [this] { return rows_.draw_item(random_); });
  }
}

std::future<void> IncrementGenerator::start_step(Clock::time_point start_time) {
  start_time_ = start_time;
  completion_ = {};
  std::future<void> result = completion_.get_future();
  thread_->schedule_task(start_time, [this] { submit_due_increments(); });
  return result;
}

void IncrementGenerator::submit_due_increments() {
  const Clock::time_point now = Clock::now();
  const std::size_t end = std::min(submitted_count_ + kMaxBatchSize, increments_.size());
  for (; submitted_count_ < end && start_time_ + increments_[submitted_count_].scheduled_at <= now;
       ++submitted_count_) {
    Increment& increment = increments_[submitted_count_];
    load_.options.start_time = start_time_ + increment.scheduled_at;
    Row arguments;
    arguments.reserve(2 * std::size_t{kIncrementSiteCount});
    for (const std::int64_t id : increment.row_ids) {
      arguments.emplace_back(id);
    }
    // The OUT parameters take NULLs.
    arguments.resize(arguments.size() * (load_.has_returning ? 2 : 1));
    increment.id = clients_[submitted_count_ % kIncrementSiteCount]->call_procedure(
        load_.has_returning ? "add_and_return" : "add", std::move(arguments), load_.options,
        [this, &increment](TransactionResult&& result) { handle_answer(increment, result); });
  }
  if (submitted_count_ < increments_.size()) {
    thread_->schedule_task(submitted_count_ == end ? now : now + kTickInterval,
                           [this] { submit_due_increments(); });
  }
}

void IncrementGenerator::handle_answer(Increment& increment, const TransactionResult& result) {
  increment.latency =
      std::chrono::duration_cast<Duration>(Clock::now() - start_time_) - increment.scheduled_at;
  record_decision(increment, result.decision);
  increment.is_answered_in_full = increment.status == Status::kCommitted &&
                                  increment.returned_values.has_value() == load_.has_returning;
  if (++answered_count_ == increments_.size()) {
    completion_.set_value();
  }
}

std::vector<Increment> IncrementGenerator::finish_step() {
  std::vector<Increment*> incomplete;
  for (Increment& increment : increments_) {
    if (is_incomplete(increment)) {
      incomplete.push_back(&increment);
    }
  }
  for (const auto deadline = Clock::now() + kResolutionTimeout;
       !incomplete.empty() && Clock::now() < deadline;) {
    const std::size_t count = std::min(incomplete.size(), kMaxBatchSize);
    std::vector<Future<Result<Outcome>>> outcomes(count);
    const std::span batch = std::span(incomplete).last(count);
    for (std::size_t index = 0; index < count; ++index) {
      get_client(batch[index]->id.get_home())
          .get_outcome(batch[index]->id, outcomes[index].get_callback());
    }
    for (std::size_t index = 0; index < count; ++index) {
      if (const auto outcome = outcomes[index].wait_for_result(); outcome.index() == 0) {
        record_decision(*batch[index], std::get<Outcome>(outcome).decision);
      }
    }
    std::erase_if(incomplete,
                  [](const Increment* increment) { return !is_incomplete(*increment); });
  }
  return std::move(increments_);
}

}  // namespace firmdb::bench
