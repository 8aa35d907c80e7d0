#include "bench/driver/site_driver.h"

#include "bench/driver/database_setup.h"
#include "bench/driver/stream_recorder.h"
#include "bench/record/connectivity.h"
#include "bench/schema/rows.h"
#include "firmdb/blocking.h"

namespace firmdb::bench {
namespace {

using std::chrono::seconds;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
/// After the last deadline, no lock may be left this long.
constexpr Duration kLockReleaseTimeout = seconds(2);

}  // namespace

Duration get_quiet_time(const Trace& trace) {
  const Workload& workload = trace.workload;
  Duration longest_ttl{};
  for (const SensorGroup& group : workload.sensors) {
    longest_ttl = std::max(longest_ttl, group.ttl);
  }
  Duration time =
      get_feed_end(trace) +
      std::min(longest_ttl, workload.cascade.max_depth * workload.cascade.deadline_extension);
  if (!trace.background.empty()) {
    time = std::max(time, trace.background.back().start + workload.background.deadline);
  }
  for (const Fault& fault : workload.faults) {
    time = std::max(time, fault.end);
  }
  return time + 2 * kAnswerGrace;
}

SiteDriver::SiteDriver(const Trace& trace, const RunClock& clock, SiteConnection connection,
                       SiteRecord record, FeedCursor feed)
    : connection_(std::move(connection)),
      context_{trace,
               clock,
               connection_.client->get_home_site(),
               *connection_.client,
               *connection_.io_thread,
               std::move(record)},
      load_(context_, std::move(feed)) {}

SiteDriver::~SiteDriver() {
  run_on_io_thread([this] { context_.cancel_tasks(); });
  connection_.client.reset();
}

void SiteDriver::follow_streams() { start_recording(context_); }

void SiteDriver::start_run(const ProbePlan& plan) {
  run_on_io_thread([&] {
    load_.start_load();
    for (const PlannedAudit& audit : plan.audits) {
      if (audit.site == context_.site) {
        context_.schedule_task(audit.interval.begin,
                               [this, audit] { submit_audit(audit.interval); });
      }
    }
    for (const PlannedProbe& planned : plan.probes) {
      if (planned.key.site == context_.site) {
        context_.schedule_task(planned.interval.begin, [this, planned] {
          submit_probe({{}, planned.interval, planned.key.index, planned.key.index, true}, {});
        });
      }
    }
  });
}

SiteRecord SiteDriver::finish_run() {
  // The last probe is the last record of both streams, so its arrival shows that they are drained.
  const std::optional<TransactionId> last_probe = probe_all_keys();
  const auto are_streams_drained = [&] {
    return context_.last_streamed_outcome == last_probe &&
           context_.last_streamed_change == last_probe;
  };
  const Duration deadline = context_.clock.get_time() + kResolutionTimeout;
  if (last_probe && !wait_until(are_streams_drained, deadline)) {
    throw std::runtime_error(
        fmt::format("the streams of site {} did not deliver committed transaction {}",
                    context_.site, to_string(*last_probe)));
  }
  wait_until([&] { return context_.unresolved_ids.empty(); }, deadline);
  std::vector<KeyState> final_rows =
      scan_keys(context_.client, context_.trace, context_.site, context_.clock.get_epoch());
  SiteRecord record;
  std::string failure;
  run_on_io_thread([&] {
    context_.cancel_tasks();
    record = std::exchange(context_.record, {});
    failure = context_.failure;
  });
  if (!failure.empty()) {
    throw std::runtime_error(failure);
  }
  record.final_rows = std::move(final_rows);
  return record;
}

void SiteDriver::run_on_io_thread(const std::function<void()>& task) const {
  Future<bool> is_done;
  connection_.io_thread->schedule_task({}, [&task, set_done = is_done.get_callback()] {
    task();
    set_done(true);
  });
  is_done.wait_for_result();
}

bool SiteDriver::wait_until(const std::function<bool()>& condition, Duration deadline) const {
  for (bool holds = false;; context_.clock.sleep_for(kPollInterval)) {
    run_on_io_thread([&] { holds = condition(); });
    if (holds || context_.clock.get_time() > deadline) {
      return holds;
    }
  }
}

void SiteDriver::submit_probe(ProbeRecord probe, Callback<AnswerRecord> callback) {
  context_.client.call_procedure(
      std::string(kProbeProcedure),
      {std::int64_t{context_.site}, encode_key(context_.trace, {context_.site, probe.first_key}),
       encode_key(context_.trace, {context_.site, probe.last_key}), Null{}},
      context_.make_options(probe.interval, kBackgroundCriticality),
      [this, probe, callback = std::move(callback)](const TransactionResult& result) mutable {
        probe.answer = context_.record_result(result);
        context_.record.probes.push_back(probe);
        if (callback) {
          callback(AnswerRecord(probe.answer));
        }
      });
}

void SiteDriver::submit_audit(Interval interval) {
  const auto record_audit = [this, time = interval.begin](const TransactionResult& result) {
    if (result.decision.status == Status::kCommitted) {
      context_.catch_failure("the holders of overdue locks", [&] {
        LockAudit& audit = context_.record.lock_audits.emplace_back(LockAudit{.time = time});
        for (const Row& row : result.decision.result.rows) {
          audit.holders.push_back({parse_transaction_id(std::get<std::string>(row.at(0))).value(),
                                   std::get<WallTime>(row.at(1)) - context_.clock.get_epoch()});
        }
      });
    } else {
      context_.record.lock_audits.push_back({.time = time, .is_answered = false});
    }
  };
  context_.client.execute_sql(
      "SELECT DISTINCT transaction_id, deadline FROM firmdb_locks WHERE site = $1 AND deadline < "
      "$2",
      {std::int64_t{context_.site}, context_.clock.get_epoch() + interval.begin - kAnswerGrace},
      context_.make_options(interval, kMaxCriticality), record_audit);
}

std::optional<TransactionId> SiteDriver::probe_all_keys() {
  constexpr std::uint32_t kKeysPerProbe = 128;
  const Workload& workload = context_.trace.workload;
  const Duration conclusive_at = get_quiet_time(context_.trace) + kLockReleaseTimeout;
  std::optional<TransactionId> last_probe;
  for (std::uint32_t first_key = 0; first_key < workload.keys.per_site;) {
    const Duration now = context_.clock.get_time();
    const std::uint32_t end_key = std::min(first_key + kKeysPerProbe, workload.keys.per_site);
    Future<AnswerRecord> future;
    submit_probe({{}, {now, now + seconds(1)}, first_key, end_key - 1, now >= conclusive_at},
                 future.get_callback());
    if (const AnswerRecord answer = future.wait_for_result(); answer.status == Status::kCommitted) {
      last_probe = answer.id;
      first_key = end_key;
    } else if (now >= conclusive_at) {
      return std::nullopt;
    } else {
      context_.clock.sleep_for(kPollInterval);
    }
  }
  return last_probe;
}

}  // namespace firmdb::bench
