#include "bench/overload/load_source.h"

#include <fmt/format.h>

namespace firmdb::bench {

using Operation = Scenario::Operation;

LoadSource::LoadSource(const Scenario& scenario, const std::filesystem::path& cluster_file,
                       Share share, std::uint64_t seed, LoadCounters& counters)
    : scenario_(scenario),
      share_(share),
      counters_(counters),
      random_(seed, Stream::kBackground, share.index),
      thread_(Random(seed, Stream::kEvents, share.index), [this] {
        Client& client = thread_.get_client(++arrival_count_);
        if (scenario_.operation >= Operation::kReading) {
          publish_readings(client);
        } else {
          submit_transaction(client);
        }
      }) {
  const auto home_count = static_cast<std::uint32_t>(scenario.homes.size());
  for (std::uint32_t index = share.index;
       index < std::max({scenario.client_count, share.count, home_count}); index += share.count) {
    Client& client = thread_.add_client(cluster_file, scenario.homes[index % home_count]);
    if (index < scenario.subscriber_count) {
      client.follow_changes({}, {});
    }
  }
  if (scenario.operation == Operation::kFiring && share.index == 0) {
    Client& client = thread_.get_client(0);
    client.follow_outcomes(
        {},
        {.on_record =
             [this, &client](std::uint64_t, Outcome&& outcome) {
               if (outcome.info.procedure == "work") {
                 record_decision(outcome.decision,
                                 Clock::now() - (client.get_site_time() - outcome.info.event_time));
               }
             },
         .on_gap = [this](std::uint64_t,
                          std::uint64_t missed_count) { counters_.late_count += missed_count; }});
  }
}

void LoadSource::set_rate(double rate_per_s) {
  const double count = scenario_.sensor_count != 0 ? scenario_.sensor_count : rate_per_s;
  sensor_count_ = std::max(static_cast<std::uint32_t>(count / share_.count), 1U);
  thread_.set_rate(rate_per_s / share_.count / scenario_.readings_per_publish);
}

void LoadSource::submit_transaction(Client& client) {
  const std::int64_t id = random_.draw_index(kItemCount);
  const TransactionOptions options{kLoadTimeout, 1, scenario_.is_read_only, Clock::now()};
  auto callback = [this, start_time = *options.start_time](TransactionResult&& result) {
    record_decision(result.decision, start_time);
  };
  ++counters_.offered_count;
  if (scenario_.operation == Operation::kCall) {
    client.call_procedure("work", {id}, options, std::move(callback));
  } else {
    client.execute_sql(fmt::format("UPDATE item SET used = used + {} WHERE site = 0 AND id = {}",
                                   (arrival_count_ * share_.count) + share_.index, id),
                       {}, options, std::move(callback));
  }
}

void LoadSource::publish_readings(Client& client) {
  const WallTime now = client.get_site_time();
  std::vector<Row> rows(scenario_.readings_per_publish);
  for (Row& row : rows) {
    sensor_index_ = (sensor_index_ + 1) % sensor_count_;
    row = {std::int64_t{0}, (std::int64_t{sensor_index_} * share_.count) + share_.index,
           500 + (100 * random_.draw_fraction()), now};
  }
  counters_.offered_count += rows.size();
  client.publish_readings("flow", std::move(rows),
                          [this, start_time = Clock::now()](PublishResult&& result) {
                            const bool is_on_time = Clock::now() <= start_time + kLoadTimeout;
                            if (is_on_time && scenario_.operation == Operation::kReading) {
                              counters_.success_count += result.accepted_count;
                            }
                            if (!is_on_time || result.error || result.expired_count > 0) {
                              record_failure(start_time);
                            }
                          });
}

void LoadSource::record_decision(const Decision& decision, Clock::time_point start_time) {
  const Clock::duration latency = Clock::now() - start_time;
  if (decision.status == Status::kCommitted && latency <= kLoadTimeout) {
    ++counters_.success_count;
  } else if (decision.error.reason != Reason::kConflict) {
    record_failure(start_time);
  }
  if (decision.status == Status::kOutcomeUnknown || latency > kLoadTimeout + kAnswerGrace) {
    ++counters_.late_count;
  }
}

void LoadSource::record_failure(Clock::time_point start_time) {
  Clock::time_point latest = counters_.last_failure_time;
  while (latest < start_time &&
         !counters_.last_failure_time.compare_exchange_weak(latest, start_time)) {
  }
}

}  // namespace firmdb::bench
