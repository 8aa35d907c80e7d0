#include "bench/driver/site_driver.h"

#include "bench/driver/database_setup.h"
#include "bench/driver/stream_recorder.h"
#include "bench/record/connectivity.h"
#include "bench/record/sheds.h"
#include "bench/schema/rows.h"
#include "firmdb/blocking.h"

namespace firmdb::bench {
namespace {

using std::chrono::seconds;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
/// After the last deadline, no lock may be left this long.
constexpr Duration kLockReleaseTimeout = seconds(2);
constexpr std::uint32_t kKeysPerProbe = 128;

void run_on_io_thread(SiteContext& context, const std::function<void()>& task) {
  Future<bool> is_done;
  context.io_thread.schedule_task({}, [&task, set_done = is_done.get_callback()] {
    task();
    set_done(true);
  });
  is_done.wait_for_result();
}

/// Polls `condition` on the I/O thread. Returns false if it does not hold by `deadline`.
bool wait_until(SiteContext& context, const std::function<bool()>& condition, Duration deadline) {
  for (bool holds = false;; context.clock.sleep_for(kPollInterval)) {
    run_on_io_thread(context, [&] { holds = condition(); });
    if (holds || context.clock.get_time() > deadline) {
      return holds;
    }
  }
}

SiteRecord take_record(SiteContext& context) {
  SiteRecord record;
  std::string failure;
  run_on_io_thread(context, [&] {
    context.cancel_tasks();
    record = std::exchange(context.record, {});
    failure = context.failure;
  });
  if (!failure.empty()) {
    throw std::runtime_error(failure);
  }
  return record;
}

/// Moves into `record` what the two stream connections have recorded.
void add_stream_records(SiteRecord& record, SiteRecord outcomes, SiteRecord changes) {
  const auto reading_offset = static_cast<std::uint32_t>(record.readings.size());
  for (std::vector<FiredRecord>* list : {&outcomes.firing_checks, &outcomes.actions}) {
    for (FiredRecord& fired : *list) {
      fired.answer.first_reading += reading_offset;
    }
  }
  for (AnswerRecord& notice : outcomes.unknown_notices) {
    notice.first_reading += reading_offset;
  }
  record.readings.insert(record.readings.end(), outcomes.readings.begin(), outcomes.readings.end());
  record.firing_checks = std::move(outcomes.firing_checks);
  record.actions = std::move(outcomes.actions);
  record.unknown_notices = std::move(outcomes.unknown_notices);
  record.changes = std::move(changes.changes);
  record.shed_changes = std::move(changes.shed_changes);
  record.missed_record_count = outcomes.missed_record_count + changes.missed_record_count;
}

void add_feed_record(SiteRecord& record, const SiteRecord& feed) {
  record.published_count += feed.published_count;
  record.unacknowledged_count += feed.unacknowledged_count;
  record.ingest_gaps.insert(record.ingest_gaps.end(), feed.ingest_gaps.begin(),
                            feed.ingest_gaps.end());
  std::ranges::sort(record.ingest_gaps, {}, &Interval::begin);
  std::vector<std::uint64_t>& counts = record.send_lag_counts;
  counts.resize(std::max(counts.size(), feed.send_lag_counts.size()));
  std::ranges::transform(feed.send_lag_counts, counts, counts.begin(), std::plus());
}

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
                       SiteRecord record, FeedCursor feed, ExtraConnections extra)
    : connection_(std::move(connection)),
      extra_connections_(std::move(extra.connections)),
      context_{trace,
               clock,
               connection_.client->get_home_site(),
               *connection_.client,
               *connection_.io_thread,
               std::move(record)},
      load_(context_, std::move(feed)) {
  for (const SiteConnection& each : extra_connections_) {
    extra_contexts_.emplace_back(trace, clock, context_.site, *each.client, *each.io_thread);
  }
  for (std::size_t index = 0; index < extra.feeds.size(); ++index) {
    extra_loads_.emplace_back(extra_contexts_[ExtraConnections::kStreamCount + index],
                              std::move(extra.feeds[index]), false);
  }
  if (!extra_contexts_.empty()) {
    SiteRecord& outcomes = get_outcome_context().record;
    outcomes.firing_checks.swap(context_.record.firing_checks);
    outcomes.actions.swap(context_.record.actions);
    outcomes.readings.reserve(context_.record.readings.capacity());
    get_change_context().record.changes.swap(context_.record.changes);
  }
}

SiteDriver::~SiteDriver() {
  run_on_io_thread(context_, [this] { context_.cancel_tasks(); });
  connection_.client.reset();
  for (std::size_t index = 0; index < extra_contexts_.size(); ++index) {
    run_on_io_thread(extra_contexts_[index], [&] { extra_contexts_[index].cancel_tasks(); });
    extra_connections_[index].client.reset();
  }
}

std::uint64_t SiteDriver::get_progress(std::atomic<std::uint64_t> SiteProgress::* counter) const {
  std::uint64_t count = context_.progress.*counter;
  for (const SiteContext& context : extra_contexts_) {
    count += context.progress.*counter;
  }
  return count;
}

void SiteDriver::follow_streams() { start_recording(get_outcome_context(), get_change_context()); }

void SiteDriver::start_run(const ProbePlan& plan) {
  for (std::size_t index = 0; index < extra_loads_.size(); ++index) {
    run_on_io_thread(extra_contexts_[ExtraConnections::kStreamCount + index],
                     [&] { extra_loads_[index].start_load(); });
  }
  run_on_io_thread(context_, [&] {
    load_.start_load();
    for (const PlannedAudit& audit : plan.audits) {
      if (audit.site == context_.site) {
        context_.schedule_task(audit.interval.begin,
                               [this, audit] { submit_audit(audit.interval); });
      }
    }
    const Workload& workload = context_.trace.workload;
    const std::vector<Duration> shed_times = list_shed_times(workload);
    for (std::uint32_t index = context_.site; index < shed_times.size();
         index += workload.cluster.site_count) {
      context_.schedule_task(shed_times[index],
                             [this, index, time = shed_times[index]] { submit_shed(index, time); });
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
  if (probe_all_keys()) {
    drain_streams();
  }
  const Duration deadline = context_.clock.get_time() + kResolutionTimeout;
  for (SiteContext* context : {&context_, &get_outcome_context()}) {
    wait_until(*context, [&] { return context->unresolved_ids.empty(); }, deadline);
  }
  std::vector<KeyState> final_rows =
      scan_keys(context_.client, context_.trace, context_.site, context_.clock.get_epoch());
  SiteRecord record = take_record(context_);
  if (!extra_contexts_.empty()) {
    add_stream_records(record, take_record(get_outcome_context()),
                       take_record(get_change_context()));
  }
  for (std::size_t index = ExtraConnections::kStreamCount; index < extra_contexts_.size();
       ++index) {
    add_feed_record(record, take_record(extra_contexts_[index]));
  }
  record.final_rows = std::move(final_rows);
  return record;
}

// A new probe at each shard is the last record of its outcome stream. Its keys are on every shard
// that has any, so its changes are the last of their streams.
void SiteDriver::drain_streams() {
  const Workload& workload = context_.trace.workload;
  const std::uint32_t key_count = std::min(kKeysPerProbe, workload.keys.per_site);
  SiteContext& outcomes = get_outcome_context();
  SiteContext& changes = get_change_context();
  for (ShardIndex index = 0; index < workload.cluster.get_shard_count(context_.site); ++index) {
    const std::optional<TransactionId> id = probe_keys(0, key_count, index);
    if (!id) {
      return;
    }
    const Duration deadline = context_.clock.get_time() + kResolutionTimeout;
    if (!wait_until(
            outcomes, [&] { return outcomes.streamed_outcomes.contains(*id); }, deadline) ||
        !wait_until(
            changes, [&] { return changes.streamed_change_counts[*id] >= key_count; }, deadline)) {
      throw std::runtime_error(
          fmt::format("the streams of site {} did not deliver committed transaction {}",
                      context_.site, to_string(*id)));
    }
  }
}

void SiteDriver::submit_probe(ProbeRecord probe, Callback<AnswerRecord> callback,
                              std::optional<ShardIndex> home_shard) {
  TransactionOptions options = context_.make_options(probe.interval, kBackgroundCriticality);
  options.home_shard = home_shard;
  context_.client.call_procedure(
      std::string(kProbeProcedure),
      {std::int64_t{context_.site}, encode_key(context_.trace, {context_.site, probe.first_key}),
       encode_key(context_.trace, {context_.site, probe.last_key}), Null{}},
      options,
      [this, probe, callback = std::move(callback)](const TransactionResult& result) mutable {
        probe.answer = context_.record_result(result);
        context_.record.probes.push_back(probe);
        if (callback) {
          callback(AnswerRecord(probe.answer));
        }
      });
}

void SiteDriver::submit_shed(std::uint32_t index, Duration start) {
  context_.client.execute_sql(
      std::string(kShedStatement), {std::int64_t{index} + 1},
      context_.make_options({start, start + kShedTimeout}, kMaxCriticality),
      [this, index, start](const TransactionResult& result) {
        const Decision& decision = result.decision;
        context_.record.sheds.push_back(
            {context_.record_answer(result.id, decision), start, std::int64_t{index} + 1,
             decision.result.affected_row_count,
             to_stage_times(decision.timeline, context_.clock.get_epoch() + start),
             decision.timeline.attempt_count});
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

std::optional<TransactionId> SiteDriver::probe_keys(std::uint32_t first_key, std::uint32_t end_key,
                                                    std::optional<ShardIndex> home_shard) {
  const Duration conclusive_at = get_quiet_time(context_.trace) + kLockReleaseTimeout;
  for (;; context_.clock.sleep_for(kPollInterval)) {
    const Duration now = context_.clock.get_time();
    Future<AnswerRecord> future;
    submit_probe({{}, {now, now + seconds(1)}, first_key, end_key - 1, now >= conclusive_at},
                 future.get_callback(), home_shard);
    if (const AnswerRecord answer = future.wait_for_result(); answer.status == Status::kCommitted) {
      return answer.id;
    }
    if (now >= conclusive_at) {
      return std::nullopt;
    }
  }
}

bool SiteDriver::probe_all_keys() {
  const std::uint32_t key_count = context_.trace.workload.keys.per_site;
  for (std::uint32_t first_key = 0; first_key < key_count; first_key += kKeysPerProbe) {
    if (!probe_keys(first_key, std::min(first_key + kKeysPerProbe, key_count), std::nullopt)) {
      return false;
    }
  }
  return true;
}

}  // namespace firmdb::bench
