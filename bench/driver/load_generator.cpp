#include "bench/driver/load_generator.h"

#include "bench/driver/background_client.h"
#include "bench/schema/rows.h"

namespace firmdb::bench {
namespace {

/// Everything but the first reading of an event waits up to this long, to share a datagram.
constexpr Duration kBatchInterval = std::chrono::milliseconds(1);
constexpr Duration kMinRecordedIngestGap = std::chrono::milliseconds(2);
/// This many readings are sent without waiting for kBatchInterval.
constexpr std::size_t kBatchSize = 256;
/// Readings are computed up to this long before their delivery, in steps of bounded size.
constexpr Duration kPreparationLead = std::chrono::milliseconds(100);
constexpr std::size_t kPreparationStepSize = 128;

}  // namespace

LoadGenerator::LoadGenerator(SiteContext& context, FeedCursor feed, bool runs_transactions)
    : context_(context),
      trace_(context.trace),
      end_(get_feed_end(trace_)),
      feed_(trace_, std::move(feed), context.clock.get_epoch()) {
  if (!runs_transactions) {
    next_check_ = static_cast<std::uint32_t>(trace_.sites[context.site].check_times.size());
    next_background_ = static_cast<std::uint32_t>(trace_.background.size());
  }
}

void LoadGenerator::start_load() {
  feed_.prepare_readings(kPreparationLead - trace_.workload.warmup,
                         std::numeric_limits<std::size_t>::max());
  context_.schedule_task(-trace_.workload.warmup, [this] { send_due_work(); });
}

void LoadGenerator::send_due_work() {
  const Duration now = context_.clock.get_time();
  publish_readings(now);
  const std::vector<Duration>& check_times = trace_.sites[context_.site].check_times;
  for (; next_check_ < check_times.size() && check_times[next_check_] <= now; ++next_check_) {
    start_check(next_check_);
  }
  const std::vector<BackgroundTransaction>& background = trace_.background;
  for (; next_background_ < background.size() && background[next_background_].start <= now;
       ++next_background_) {
    if (background[next_background_].origin == context_.site) {
      run_background_transaction(context_, next_background_);
    }
  }
  // The client sends after this task returns, so a burst of readings postpones the preparation.
  const Duration batch_time = feed_.get_batch_time(kBatchSize);
  if (due_readings_.size() < kBatchSize && batch_time > now + kBatchInterval) {
    feed_.prepare_readings(now + kPreparationLead, kPreparationStepSize);
  }
  if (now < end_) {
    context_.schedule_task(
        std::min({now + kBatchInterval, batch_time, feed_.get_next_event_time()}),
        [this] { send_due_work(); });
  }
}

void LoadGenerator::publish_readings(Duration now) {
  due_readings_.clear();
  feed_.take_readings(now, due_readings_);
  for (std::size_t group = 0; group < trace_.workload.sensors.size(); ++group) {
    std::vector<Row> rows;
    rows.reserve(due_readings_.size());
    for (const PreparedReading& reading : due_readings_) {
      if (reading.group == group) {
        rows.push_back(make_reading_row(trace_.workload, reading.fields));
      }
    }
    if (!rows.empty()) {
      context_.client.publish_readings(
          get_reading_table(group), std::move(rows),
          [this, now](const PublishResult& result) { record_acknowledgement(now, result); });
    }
  }
  const Duration sent_at = context_.clock.get_time();
  for (const PreparedReading& reading : due_readings_) {
    context_.record_send_lag(sent_at - reading.delivered_at);
  }
  context_.record.published_count += due_readings_.size();
}

void LoadGenerator::record_acknowledgement(Duration sent_at, const PublishResult& result) {
  context_.record.unacknowledged_count += result.rejected_count + result.unacknowledged_count;
  if (result.accepted_count == 0) {
    if (result.error) {
      first_lost_at_ = std::min(first_lost_at_, sent_at);
    }
    return;
  }
  context_.progress.reading_count += result.accepted_count;
  const Duration waiting_since = std::min(sent_at, std::exchange(first_lost_at_, Duration::max()));
  const Interval gap{std::max(waiting_since, last_acknowledged_at_), context_.clock.get_time()};
  if (gap.end - gap.begin >= kMinRecordedIngestGap) {
    context_.record.ingest_gaps.push_back(gap);
  }
  last_acknowledged_at_ = gap.end;
}

void LoadGenerator::start_check(std::uint32_t index) {
  if (free_checks_.empty()) {
    free_checks_.push_back(&checks_.emplace_back());
  }
  PendingCheck& check = *free_checks_.back();
  free_checks_.pop_back();
  const SensorList sensors = draw_check_readings(trace_, context_.site, index);
  check.attempt = {.start = trace_.sites[context_.site].check_times[index], .subject = index};
  check.procedure = get_check_procedure(sensors.size());
  check.home_shard = find_sensor_shard(trace_, sensors.front());
  check.arguments.clear();
  for (const SensorIndex sensor : sensors) {
    check.arguments.emplace_back(encode_sensor(trace_, sensor));
  }
  check.arguments.emplace_back(Null{});
  submit_check(check);
}

void LoadGenerator::submit_check(PendingCheck& check) {
  const Duration start = check.attempt.start;
  TransactionOptions options =
      context_.make_options({start, start + trace_.workload.checks.deadline}, kCheckCriticality);
  options.is_read_only = true;
  options.home_shard = check.home_shard;
  context_.client.call_procedure(
      check.procedure, check.arguments, options,
      [this, &check](const TransactionResult& result) { record_check(check, result); });
  context_.record_send_lag(context_.clock.get_time() - start);
}

void LoadGenerator::record_check(PendingCheck& check, const TransactionResult& result) {
  SubmittedRecord& attempt = check.attempt;
  attempt.answer = context_.record_result(result);
  const bool is_committed = attempt.answer.status == Status::kCommitted;
  if (is_committed) {
    context_.catch_failure("the result of a check", [&] {
      attempt.total = std::get<std::int64_t>(result.decision.result.rows.at(0).at(0));
    });
  }
  ++(is_committed ? context_.progress.committed_check_count : context_.progress.failed_check_count);
  context_.record.checks.push_back(attempt);

  const CheckSpec& spec = trace_.workload.checks;
  if (is_committed || attempt.retry_count == spec.max_retries) {
    free_checks_.push_back(&check);
    return;
  }
  ++attempt.retry_count;
  attempt.start = attempt.answer.answered_at + spec.retry_delay;
  if (spec.retry_delay == Duration{}) {
    submit_check(check);
  } else {
    context_.schedule_task(attempt.start, [this, &check] { submit_check(check); });
  }
}

}  // namespace firmdb::bench
