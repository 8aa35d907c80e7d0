#include "bench/postgres/driver.h"

#include <fmt/format.h>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/steady_timer.hpp>

#include <future>

namespace firmdb::postgres {
namespace {

using bench::WorkResult;

/// One instance of an action. Only its origin's thread modifies it.
struct Transaction {
  const bench::Event* event = nullptr;
  bench::ActionIndex index = 0;
  std::uint64_t instance = 0;
  SiteId origin = 0;
  bench::SiteList sites;
  std::uint8_t class_index = 0;
  Clock::time_point deadline;
  /// The run ends when its last copy is destroyed.
  std::shared_ptr<void> run_guard;

  /// These describe the current attempt.
  std::string global_id;
  bench::SiteList prepared_sites;
  std::size_t vote_count = 0;
  std::int64_t giver_balance = 0;
  bool has_violated_check = false;
};
using TransactionPointer = std::shared_ptr<Transaction>;

class Driver {
 public:
  Driver(const bench::Trace& trace, const std::vector<std::unique_ptr<Site>>& sites,
         const Tuning& tuning)
      : trace_(trace), sites_(sites), tuning_(tuning), results_(trace.instance_count) {
    for (std::size_t site = 0; site < sites.size(); ++site) {
      randoms_.emplace_back(trace.seed, bench::Stream::kProbes, site);
    }
  }

  std::vector<ActionResult> run_trace() {
    if (trace_.events.empty()) {
      return {};
    }
    schedule_events();
    std::vector<std::future<void>> threads;
    threads.reserve(sites_.size());
    for (const std::unique_ptr<Site>& site : sites_) {
      threads.push_back(std::async(std::launch::async, [&] {
        const std::shared_ptr<void> exception_guard = make_stop_guard();
        const auto work = boost::asio::make_work_guard(site->get_io_context());
        site->get_io_context().run();
      }));
    }
    std::ranges::for_each(threads, &std::future<void>::get);
    return std::move(results_);
  }

 private:
  /// Stops every event loop when its last copy is destroyed, unless another guard has done so.
  [[nodiscard]] std::shared_ptr<void> make_stop_guard() const {
    return {nullptr, [&sites = sites_, is_stopped = is_stopped_](void*) {
              if (!is_stopped->exchange(true)) {
                for (const std::unique_ptr<Site>& site : sites) {
                  site->get_io_context().stop();
                }
              }
            }};
  }

  /// Actions start when the reading arrives: PostgreSQL is spared the check and its round trip.
  void schedule_events() {
    constexpr Duration kStartDelay = std::chrono::milliseconds(100);
    const std::shared_ptr<void> run_guard = make_stop_guard();
    epoch_ = Clock::now() + kStartDelay + trace_.workload.warmup;
    for (const bench::Event& event : trace_.events) {
      const bench::Sensor& sensor = trace_.sensors[event.sensor];
      schedule_task(sensor.site, epoch_ + event.t0 + sensor.ingest_delay,
                    [this, &event, run_guard] {
                      const bench::Rule& rule = trace_.rules[event.rule];
                      for (std::uint32_t position = 0;
                           !rule.rolls_back && position < rule.direct_count; ++position) {
                        start_action(event, rule.first_action + position, run_guard);
                      }
                    });
    }
  }

  void schedule_task(SiteId site, Clock::time_point time, std::function<void()> task) {
    auto timer = std::make_shared<boost::asio::steady_timer>(sites_[site]->get_io_context(), time);
    timer->async_wait(
        [timer, task = std::move(task)](const boost::system::error_code&) { task(); });
  }

  /// Runs `task` at site `to` after the workload's delay and jitter. No message is lost.
  void send_message(SiteId from, SiteId to, std::function<void()> task, Duration extra_delay = {}) {
    const NetworkModel& network = trace_.workload.network;
    double delay_ms = 0;
    if (from != to) {
      delay_ms = network.rtt_ms[from][to] *
                     (1 + (from < to ? network.asymmetry : -network.asymmetry)) / 2 +
                 std::min(network.jitter_mean_ms * randoms_[from].draw_exponential(),
                          network.jitter_max_ms);
    }
    schedule_task(to, Clock::now() + extra_delay + Duration(std::llround(delay_ms * 1000)),
                  std::move(task));
  }

  void start_action(const bench::Event& event, bench::ActionIndex index,
                    std::shared_ptr<void> run_guard) {
    const bench::Action& action = trace_.actions[index];
    const auto transaction = std::make_shared<Transaction>(Transaction{
        .event = &event,
        .index = index,
        .instance = event.first_instance + index - trace_.rules[event.rule].first_action,
        .origin = action.origin,
        .class_index = bench::get_action_class(trace_, event, action),
        .deadline = epoch_ + bench::get_action_deadline(trace_, event, action),
        .run_guard = std::move(run_guard)});
    for (const bench::KeyId key : action.keys) {
      bench::add_site(transaction->sites, key.site);
    }
    start_attempt(transaction);
  }

  void start_attempt(const TransactionPointer& transaction) {
    const auto get_round_trip = [&](SiteId site) {
      return trace_.workload.get_round_trip(transaction->origin, site);
    };
    const Duration longest =
        get_round_trip(std::ranges::max(transaction->sites, {}, get_round_trip));
    ActionResult& result = results_[transaction->instance];
    if (Clock::now() + longest > transaction->deadline) {
      result.result = WorkResult::kAborted;
      return;
    }
    transaction->global_id = fmt::format("{}-{}", transaction->instance, ++result.attempt_count);
    transaction->prepared_sites.clear();
    transaction->vote_count = 0;
    transaction->giver_balance = 0;
    const auto lock_timeout_ms = static_cast<int>(
        std::ceil(tuning_.lock_timeout_ms * (0.5 + randoms_[transaction->origin].draw_fraction())));
    for (const SiteId site : transaction->sites) {
      send_message(
          transaction->origin, site,
          [=, this] { prepare_at_site(transaction, site, lock_timeout_ms); },
          std::chrono::duration_cast<Duration>((longest - get_round_trip(site)) *
                                               tuning_.stagger_ratio));
    }
  }

  void prepare_at_site(const TransactionPointer& transaction, SiteId site, int lock_timeout_ms) {
    sites_[site]->get_prepare_pool().submit_query(
        {format_prepare(trace_, *transaction->event, transaction->index, site, lock_timeout_ms,
                        transaction->global_id),
         transaction->class_index, transaction->deadline, [=, this](QueryResult vote) {
           send_message(site, transaction->origin,
                        [=, this] { count_vote(transaction, site, vote); });
         }});
  }

  /// The first no vote releases every site that has prepared. A retry waits for all votes.
  void count_vote(const TransactionPointer& transaction, SiteId site, QueryResult vote) {
    ++transaction->vote_count;
    transaction->giver_balance += vote.total;
    transaction->has_violated_check |= vote.status == QueryStatus::kCheckViolated;
    if (vote.status == QueryStatus::kSucceeded) {
      transaction->prepared_sites.push_back(site);
    }
    const bool is_complete = transaction->vote_count == transaction->sites.size();
    const bool is_unanimous = transaction->vote_count == transaction->prepared_sites.size();
    const bool is_overdrawn = is_complete && is_unanimous && transaction->giver_balance < 0;
    if (!is_unanimous || is_overdrawn) {
      release_sites(transaction, "ROLLBACK");
    }
    if (!is_complete) {
      return;
    }
    if (is_overdrawn || transaction->has_violated_check) {
      results_[transaction->instance].result =
          Clock::now() <= transaction->deadline ? WorkResult::kGuardFailed : WorkResult::kAborted;
    } else if (is_unanimous) {
      sites_[transaction->origin]->get_decision_pool().submit_query(
          {.sql = fmt::format("COMMIT PREPARED '{}'", transaction->global_id),
           .class_index = transaction->class_index,
           .on_result = [=, this](QueryResult) { complete_commit(transaction); }});
    } else {
      start_attempt(transaction);
    }
  }

  void release_sites(const TransactionPointer& transaction, std::string_view verb) {
    const Query query{.sql = fmt::format("{} PREPARED '{}'", verb, transaction->global_id),
                      .on_result = [run_guard = transaction->run_guard](QueryResult) {}};
    for (const SiteId site : transaction->prepared_sites) {
      send_message(transaction->origin, site,
                   [=, this] { sites_[site]->get_release_pool().submit_query(query); });
    }
    transaction->prepared_sites.clear();
  }

  void complete_commit(const TransactionPointer& transaction) {
    const Clock::time_point now = Clock::now();
    ActionResult& result = results_[transaction->instance];
    result.result = now <= transaction->deadline ? WorkResult::kOnTime : WorkResult::kLate;
    result.latency = std::chrono::duration_cast<Duration>(now - epoch_) - transaction->event->t0;
    transaction->prepared_sites.erase(
        std::ranges::find(transaction->prepared_sites, transaction->origin));
    release_sites(transaction, "COMMIT");
    const bench::Action& action = trace_.actions[transaction->index];
    for (auto child = action.first_child; child < action.first_child + action.child_count;
         ++child) {
      send_message(action.origin, trace_.actions[child].origin,
                   [=, this] { start_action(*transaction->event, child, transaction->run_guard); });
    }
  }

  const bench::Trace& trace_;
  const std::vector<std::unique_ptr<Site>>& sites_;
  Tuning tuning_;
  std::vector<ActionResult> results_;
  /// Indexed by the site whose thread draws from it.
  std::vector<bench::Random> randoms_;
  std::shared_ptr<std::atomic<bool>> is_stopped_ = std::make_shared<std::atomic<bool>>(false);
  /// The end of warm-up.
  Clock::time_point epoch_;
};

}  // namespace

std::vector<ActionResult> run_actions(const bench::Trace& trace,
                                      const std::vector<std::unique_ptr<Site>>& sites,
                                      const Tuning& tuning) {
  return Driver(trace, sites, tuning).run_trace();
}

}  // namespace firmdb::postgres
