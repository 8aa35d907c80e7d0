#include "rules/time_rules.h"

#include "program/key.h"
#include "program/missing_data.h"
#include "program/rule_index.h"
#include "rules/sample_history.h"

namespace firmdb::rules {
namespace {

using program::RuleEvent;

constexpr std::size_t kRowsPerStep = 128;
/// Each expired reading of a table costs an event in each interval.
constexpr Duration kMinExpiryInterval = std::chrono::milliseconds(10);
/// Bounds the lifetime of a timer that an earlier one has replaced.
constexpr Duration kMaxTimerDelay = std::chrono::seconds(10);

/// Returns nullopt if `table` has no enabled expiry rule.
std::optional<Duration> find_expiry_interval(const program::Table& table) {
  if (table.rule_index == nullptr || !table.rule_index->has_rules(RuleEvent::kExpiry)) {
    return std::nullopt;
  }
  for (const auto& [schedule, rule_count] : table.rule_index->get_rule_counts()) {
    if (schedule.first == RuleEvent::kExpiry && schedule.second > Duration()) {
      return std::min(table.valid_for, std::max(schedule.second, kMinExpiryInterval));
    }
  }
  return table.valid_for;
}

/// Whether `latest` has expired, whatever its sample time.
bool is_expired_early(const program::Table& table, const state::Version& latest) {
  return latest.is_released || program::is_missing_sample(table, latest.row);
}

}  // namespace

void TimeRules::adopt_catalog(txn::CatalogPointer catalog) {
  catalog_ = std::move(catalog);
  request_timer_event();
  absl::flat_hash_map<program::TableId, ExpiryIntervals> intervals;
  std::vector<program::KeyRange> ranges;
  for (const auto& table : catalog_->tables) {
    if (const std::optional<Duration> interval = find_expiry_interval(*table)) {
      intervals[table->id] = {table->valid_for, *interval};
      const program::Key prefix = program::make_table_prefix(table->id);
      ranges.push_back({prefix, program::make_prefix_end(prefix)});
    }
  }
  // Otherwise a new rule sees an expired reading when that raises its event again.
  if (intervals != expiry_intervals_) {
    expiry_intervals_ = std::move(intervals);
    unwatched_ranges_ = std::move(ranges);
    watches_.clear();
    expiries_ = {};
  }
}

void TimeRules::handle_clock_step() { request_timer_event(); }

void TimeRules::request_timer_event() {
  // A timer rule fires once for each site, so only the site's first shard has the event.
  if (catalog_ && get_shard_index(context_.get_shard()) == 0) {
    next_timer_event_at_ = context_.node.now.monotonic;
  }
}

void TimeRules::watch_reading(const program::Table& table, ByteView key, WallTime expires_at) {
  if (!expiry_intervals_.empty() && expiry_intervals_.contains(table.id)) {
    schedule_event(key, context_.node.to_monotonic(context_.node.steps.to_site_time(
                            table.to_sample_time(expires_at) + table.valid_for)));
  }
}

void TimeRules::schedule_event(ByteView key, MonotonicTime event_at) {
  Watch& watch = watches_[absl::string_view(key.data(), key.size())];
  watch.event_at = event_at;
  if (event_at < watch.timer_at) {
    watch.timer_at = std::min(event_at, context_.node.now.monotonic + kMaxTimerDelay);
    expiries_.add_timer(watch.timer_at, program::Key(key));
  }
}

void TimeRules::handle_timer(const program::Key& key) {
  const MonotonicTime now = context_.node.now.monotonic;
  const auto watch = watches_.find(key);
  if (watch == watches_.end() || watch->second.timer_at > now) {
    return;
  }
  const MonotonicTime event_at = watch->second.event_at;
  watches_.erase(watch);
  if (event_at > now) {
    schedule_event(key, event_at);
  } else {
    raise_expiry_event(key, context_.node.get_steady_time());
  }
}

void TimeRules::expire_reading(const program::Table& table, ByteView key, WallTime sampled_at) {
  if (expiry_intervals_.contains(table.id)) {
    raise_expiry_event(program::Key(key), sampled_at);
  }
}

void TimeRules::watch_stored_readings() {
  program::KeyRange& range = unwatched_ranges_.back();
  const program::Table& table = *catalog_->find_table(program::get_table_id(range.begin));
  std::size_t row_count = 0;
  const auto watch_sensor = [&](ByteView key, const state::Version& latest) {
    if (++row_count > kRowsPerStep) {
      range.begin = key;
      return false;
    }
    if (is_expired_early(table, latest)) {
      schedule_event(key, context_.node.now.monotonic);
    } else if (!latest.row.empty()) {
      watch_reading(table, key, latest.expires_at);
    }
    return true;
  };
  const state::SensorStore& sensors = context_.state.rows.sensors;
  if (const state::SensorTable* stored = sensors.find_table(range.begin)) {
    sensors.visit_range(*stored, range, true, watch_sensor);
  }
  if (row_count <= kRowsPerStep) {
    unwatched_ranges_.pop_back();
  }
}

void TimeRules::raise_expiry_event(const program::Key& key, WallTime event_time) {
  const state::Version latest = context_.state.rows.sensors.find_latest(key);
  if (is_retired(context_.state.rows, key, latest)) {
    return;
  }
  const program::Table& table = *catalog_->find_table(program::get_table_id(key));
  if (context_.node.get_steady_time() < table.to_sample_time(latest.expires_at) + table.valid_for &&
      !is_expired_early(table, latest)) {
    watch_reading(table, key, latest.expires_at);
    return;
  }
  const std::optional<Row> row = program::decode_last_data(table, latest.row);
  // Site time is never later than steady time.
  const WallTime last_data_time = row && program::is_missing_sample(table, latest.row)
                                      ? std::get<WallTime>((*row)[table.time_column])
                                      : table.to_sample_time(latest.expires_at);
  if (row) {
    episodes_.handle_event({*catalog_, table, RuleEvent::kExpiry, key, *row, event_time,
                            latest.timestamp, false, last_data_time});
  }
  schedule_event(key, context_.node.now.monotonic + expiry_intervals_[table.id].repeat_interval);
}

void TimeRules::raise_timer_event() {
  const Instant now = context_.node.now;
  const program::Table& table = *catalog_->find_table(program::kTimerTable);
  const Row row{std::int64_t{context_.get_site()}, now.wall};
  episodes_.handle_event(
      {*catalog_, table, RuleEvent::kTimer, program::make_table_prefix(table.id), row, now.wall});
  next_timer_event_at_ = MonotonicTime::max();
  if (table.rule_index == nullptr) {
    return;
  }
  for (const auto& [schedule, rule_count] : table.rule_index->get_rule_counts()) {
    const Duration period = schedule.second;
    next_timer_event_at_ = std::min(
        next_timer_event_at_, now.monotonic + period - (now.wall.time_since_epoch() % period));
  }
}

MonotonicTime TimeRules::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now >= next_timer_event_at_) {
    raise_timer_event();
  }
  if (due_keys_.empty()) {
    expiries_.run_due_timers(
        now, [&](program::Key& key) { due_keys_.push_back(std::move(key)); }, kRowsPerStep);
  }
  const std::uint64_t end_work_count =
      context_.node.work_count + episodes_.get_limiter().get_work_limit();
  for (std::size_t row_count = 0;
       !due_keys_.empty() && row_count < kRowsPerStep && context_.node.work_count < end_work_count;
       ++row_count, due_keys_.pop_front()) {
    handle_timer(due_keys_.front());
  }
  if (unwatched_ranges_.empty()) {
    return due_keys_.empty() ? std::min(next_timer_event_at_, expiries_.get_next_time()) : now;
  }
  watch_stored_readings();
  return now;
}

}  // namespace firmdb::rules
