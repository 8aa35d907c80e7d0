#include "tests/checker/serial_database.h"

#include <algorithm>
#include <functional>
#include <map>

#include "bench/schema/rows.h"
#include "bench/workload/feed.h"

namespace firmdb::checker {
namespace {

using bench::AnswerRecord;
using Writes = std::map<bench::KeyId, bench::KeyState>;

constexpr Duration kTriggerDelay = std::chrono::milliseconds(5);

class SerialDatabase {
 public:
  SerialDatabase(const bench::Trace& trace, Coupling coupling)
      : trace_(trace), history_{.coupling = coupling}, readings_(trace.sensors.size()) {
    for (std::size_t index = 0; index < trace.sites.size(); ++index) {
      const auto site = static_cast<SiteId>(index);
      history_.sites.push_back({.site = site});
      feeds_.emplace_back(trace, site);
      for (std::uint32_t key = 0; key < trace.workload.keys.per_site; ++key) {
        history_.sites[site].final_rows.push_back({.used = trace.get_initial_used({site, key}),
                                                   .balance = trace.workload.keys.initial_balance,
                                                   .writer = bench::kInitialWriter,
                                                   .index = key});
      }
      for (std::uint32_t check = 0; check < trace.sites[site].check_times.size(); ++check) {
        tasks_.emplace(trace.sites[site].check_times[check], [=, this] { run_check(site, check); });
      }
      tasks_.emplace(trace.workload.duration + std::chrono::seconds(3),
                     [=, this] { run_probe(site); });
    }
    for (const bench::Event& event : trace.events) {
      tasks_.emplace(event.t0 + kTriggerDelay, [&] { run_firing_check(event); });
    }
    for (std::uint32_t index = 0; index < trace.background.size(); ++index) {
      tasks_.emplace(trace.background[index].start, [=, this] { run_background(index); });
    }
  }

  History run_tasks() {
    for (; !tasks_.empty(); tasks_.erase(tasks_.begin())) {
      now_ = tasks_.begin()->first;
      ingest_readings();
      tasks_.begin()->second();
    }
    return std::move(history_);
  }

 private:
  void ingest_readings() {
    std::vector<bench::Delivery> deliveries;
    for (bench::FeedCursor& feed : feeds_) {
      feed.take_deliveries(now_, deliveries);
    }
    for (const bench::Delivery& delivery : deliveries) {
      std::optional<bench::ReadingRecord>& reading = readings_[delivery.sensor];
      if (!reading || reading->sampled_at < delivery.sampled_at) {
        reading = {delivery.sampled_at, to_timestamp(delivery.delivered_at), delivery.sensor};
      }
    }
  }

  /// Ids ascend, so simultaneous transactions are ordered by id.
  AnswerRecord begin_transaction(SiteId site) {
    return {.id = {(++transaction_count_ << kSiteBits) | site, 0},
            .answered_at = now_ + kAnswerDelay,
            .decided_at = now_,
            .timestamp = to_timestamp(now_),
            .status = Status::kCommitted};
  }

  static void abort_transaction(AnswerRecord& answer, Reason reason) {
    if (answer.status == Status::kCommitted) {
      answer.status = Status::kAborted;
      answer.reason = reason;
    }
  }

  bench::KeyState& get_row(Writes& writes, bench::KeyId key) {
    return writes.try_emplace(key, history_.sites[key.site].final_rows[key.index]).first->second;
  }

  void end_transaction(const AnswerRecord& answer, const Writes& writes) {
    for (const auto& [key, row] : writes) {
      if (answer.status == Status::kCommitted) {
        const std::int64_t old_used =
            std::exchange(history_.sites[key.site].final_rows[key.index], row).used;
        const bench::KeySpec& spec = trace_.workload.keys;
        if (spec.has_threshold_rule && old_used < spec.get_threshold() &&
            row.used >= spec.get_threshold()) {
          history_.sites[answer.id.get_home()].crossings.push_back(
              {answer.id, key, old_used, row.used});
        }
        history_.sites[key.site].changes.push_back({answer.id, answer.timestamp, row});
      }
    }
  }

  std::int64_t read_sensors(AnswerRecord& answer, const bench::SensorList& sensors) {
    std::vector<bench::ReadingRecord>& used = history_.sites[answer.id.get_home()].readings;
    answer.first_reading = static_cast<std::uint32_t>(used.size());
    std::int64_t total = 0;
    for (const bench::SensorIndex sensor : sensors) {
      const std::optional<bench::ReadingRecord>& reading = readings_[sensor];
      if (!reading || reading->sampled_at + bench::get_sensor_group(trace_, sensor).ttl < now_) {
        abort_transaction(answer, Reason::kStaleReading);
        break;
      }
      used.push_back(*reading);
      ++answer.reading_count;
      total += bench::get_sample_value(trace_, sensor, reading->sampled_at);
    }
    return total;
  }

  void execute_action(bench::ActionIndex index, Duration t0, AnswerRecord& answer, Writes& writes) {
    const bench::Action& action = trace_.actions[index];
    std::int64_t giver_total = 0;
    for (const bench::KeyId key : action.keys) {
      bench::KeyState& row = get_row(writes, key);
      row.writer = static_cast<std::int32_t>(index);
      row.writer_time = t0;
      if (action.kind == bench::ActionKind::kGuardedUpdate) {
        const std::int64_t threshold = trace_.workload.keys.get_threshold();
        const bool is_doubled = trace_.workload.actions.selects_used && row.used >= threshold;
        row.used += is_doubled ? 2 * action.amount : action.amount;
      } else if (action.kind == bench::ActionKind::kTransfer && key != action.keys[0]) {
        row.balance -= action.amount;
        get_row(writes, action.keys[0]).balance += action.amount;
        giver_total += row.balance;
      }
      if (row.used > trace_.workload.keys.limit) {
        abort_transaction(answer, Reason::kConstraintViolation);
      }
    }
    if (giver_total < 0) {
      abort_transaction(answer, Reason::kRaisedException);
    }
    trigger_actions(action.first_child, action.child_count, t0, answer, writes);
  }

  void trigger_actions(bench::ActionIndex first, std::uint32_t count, Duration t0,
                       AnswerRecord& parent, Writes& writes) {
    for (auto index = first; index < first + count && parent.status == Status::kCommitted;
         ++index) {
      if (history_.coupling == Coupling::kImmediate) {
        execute_action(index, t0, parent, writes);
      } else {
        tasks_.emplace(now_ + kTriggerDelay,
                       [=, this, id = parent.id] { run_action(index, t0, id); });
      }
    }
  }

  void run_action(bench::ActionIndex index, Duration t0, TransactionId parent) {
    const SiteId origin = trace_.actions[index].origin;
    AnswerRecord answer = begin_transaction(origin);
    Writes writes;
    execute_action(index, t0, answer, writes);
    end_transaction(answer, writes);
    history_.sites[origin].actions.push_back(
        {.answer = answer, .parent = parent, .event_time = t0, .subject = index});
  }

  void run_firing_check(const bench::Event& event) {
    const bench::Rule& rule = trace_.rules[event.rule];
    const SiteId origin = trace_.sensors[event.sensor].site;
    AnswerRecord answer = begin_transaction(origin);
    read_sensors(answer, rule.readings);
    if (rule.rolls_back) {
      abort_transaction(answer, Reason::kRaisedException);
    }
    Writes writes;
    trigger_actions(rule.first_action, rule.direct_count, event.t0, answer, writes);
    end_transaction(answer, writes);
    history_.sites[origin].firing_checks.push_back(
        {.answer = answer, .event_time = event.t0, .subject = event.sensor});
  }

  void run_check(SiteId origin, std::uint32_t index) {
    bench::SubmittedRecord check{
        .answer = begin_transaction(origin), .start = now_, .subject = index};
    check.total = read_sensors(check.answer, bench::draw_check_readings(trace_, origin, index));
    history_.sites[origin].checks.push_back(check);
  }

  void run_background(std::uint32_t index) {
    const bench::BackgroundTransaction& transaction = trace_.background[index];
    bench::SiteRecord& record = history_.sites[transaction.origin];
    AnswerRecord answer = begin_transaction(transaction.origin);
    Writes writes;
    for (const bench::KeyId key : transaction.keys) {
      bench::KeyState& row = get_row(writes, key);
      record.background_reads.push_back({answer.id, key.site, row});
      row.writer = bench::get_background_writer(index);
      row.writer_time = now_;
    }
    if (transaction.is_abandoned) {
      abort_transaction(answer, Reason::kDeadlineMissed);
    }
    end_transaction(answer, writes);
    record.background.push_back({.answer = answer, .start = now_, .subject = index});
  }

  void run_probe(SiteId site) {
    const AnswerRecord answer = begin_transaction(site);
    Writes writes;
    for (std::uint32_t index = 0; index < trace_.workload.keys.per_site; ++index) {
      get_row(writes, {site, index});
    }
    end_transaction(answer, writes);
    history_.sites[site].probes.push_back({.answer = answer,
                                           .interval = {now_, now_ + kTriggerDelay},
                                           .last_key = trace_.workload.keys.per_site - 1,
                                           .is_conclusive = true});
  }

  const bench::Trace& trace_;
  History history_;
  std::vector<bench::FeedCursor> feeds_;
  /// The newest sample of each sensor.
  std::vector<std::optional<bench::ReadingRecord>> readings_;
  std::multimap<Duration, std::function<void()>> tasks_;
  Duration now_{};
  std::uint64_t transaction_count_ = 0;
};

}  // namespace

Timestamp to_timestamp(Duration time) {
  return static_cast<Timestamp>(std::chrono::nanoseconds(time + std::chrono::hours(1)).count());
}

History run_serially(const bench::Trace& trace, Coupling coupling) {
  return SerialDatabase(trace, coupling).run_tasks();
}

}  // namespace firmdb::checker
