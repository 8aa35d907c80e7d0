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
/// The time that a feed has to reconnect after a restore or a recovery, before its sensors expire.
constexpr Duration kRestoredSensorDelay = std::chrono::seconds(60);

/// Recurring expiry events take at most one in this many of the credits, after a burst.
constexpr int kRecurrenceShareDivisor = 4;
constexpr Duration kRecurrenceBurstTime = std::chrono::milliseconds(100);
/// This many events that fire nothing cost as much as one firing.
constexpr int kEventsPerCredit = 16;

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
    watches_ = std::make_unique<Watches>();
    expiries_ = {};
    throttled_keys_.clear();
    recurring_keys_.clear();
  }
}

void TimeRules::handle_clock_step() { request_timer_event(); }

void TimeRules::request_timer_event() {
  // A timer rule fires once for each site, so only the site's first shard has the event.
  if (catalog_ && get_shard_index(context_.get_shard()) == 0 &&
      !context_.node.get_own_topology().is_control) {
    next_timer_event_at_ = context_.node.now.monotonic;
  }
}

void TimeRules::watch_reading(const program::Table& table, ByteView key, WallTime expires_at) {
  if (!expiry_intervals_.empty() && expiry_intervals_.contains(table.id)) {
    schedule_event(key, context_.node.to_monotonic(context_.node.steps.to_site_time(
                            table.to_sample_time(expires_at) + table.valid_for)));
  }
}

void TimeRules::schedule_event(ByteView key, MonotonicTime event_at,
                               std::optional<Criticality> recurring_criticality) {
  Watch& watch = watches_->find_or_insert(key);
  watch.event_at = event_at;
  watch.recurring_criticality = recurring_criticality;
  if (event_at < watch.timer_at) {
    watch.timer_at = std::min(event_at, context_.node.now.monotonic + kMaxTimerDelay);
    expiries_.add_timer(watch.timer_at, program::Key(key));
  }
}

// An event of the top class does not wait, because its refusal runs its contingency.
bool TimeRules::is_throttled(program::TableId table) const {
  const Criticality rank = catalog_->get_rank(table);
  return !context_.node.policy.is_top(rank) && throttle_.is_throttled(table, rank, 0);
}

void TimeRules::handle_timer(const program::Key& key) {
  const MonotonicTime now = context_.node.now.monotonic;
  Watch* const watch = watches_->find(key);
  if (watch == nullptr || watch->timer_at > now) {
    return;
  }
  watch->timer_at = MonotonicTime::max();
  const program::TableId table = program::get_table_id(key);
  const std::optional<Criticality> criticality = watch->recurring_criticality;
  if (watch->event_at > now) {
    schedule_event(key, watch->event_at, criticality);
  } else if (watch->is_throttled) {
    // The waiting event stands for this one.
  } else if (criticality) {
    watches_->erase(*watch);
    recurring_keys_[{table, *criticality, episodes_.has_failure(key)}].push_back(key);
  } else if (throttled_keys_.contains(table) || is_throttled(table)) {
    watch->is_throttled = true;
    throttled_keys_[table].push_back(key);
  } else {
    watches_->erase(*watch);
    raise_expiry_event(key, context_.node.get_steady_time());
  }
}

bool TimeRules::try_raise_throttled_event() {
  const auto table = std::ranges::find_if_not(
      throttled_keys_, [this](const auto& entry) { return is_throttled(entry.first); });
  if (table == throttled_keys_.end()) {
    return false;
  }
  const program::Key key = std::move(table->second.front());
  table->second.pop_front();
  if (table->second.empty()) {
    throttled_keys_.erase(table);
  }
  Watch& watch = *watches_->find(key);
  watch.is_throttled = false;
  // Otherwise the sensor has reported since.
  if (watch.timer_at == MonotonicTime::max()) {
    watches_->erase(watch);
    raise_expiry_event(key, context_.node.get_steady_time());
  }
  return true;
}

void TimeRules::raise_recurring_event() {
  auto lane = recurring_keys_.upper_bound(last_lane_);
  lane = lane != recurring_keys_.end() ? lane : recurring_keys_.begin();
  last_lane_ = lane->first;
  const program::Key key = std::move(lane->second.front());
  lane->second.pop_front();
  if (lane->second.empty()) {
    recurring_keys_.erase(lane);
  }
  const std::uint64_t first_work_count = context_.node.work_count;
  // Otherwise the sensor has reported since.
  if (watches_->find(key) == nullptr) {
    raise_expiry_event(key, context_.node.get_steady_time());
  }
  const double credit_count =
      static_cast<double>(context_.node.work_count - first_work_count) + (1.0 / kEventsPerCredit);
  next_recurrence_at_ =
      std::max(next_recurrence_at_, context_.node.now.monotonic - kRecurrenceBurstTime) +
      std::chrono::ceil<Duration>(kRecurrenceShareDivisor * credit_count *
                                  episodes_.get_limiter().get_credit_time());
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
    if (latest.timestamp == state::kRestoredSampleVersion) {
      schedule_event(key, context_.node.now.monotonic + table.valid_for + kRestoredSensorDelay);
    } else if (is_expired_early(table, latest)) {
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
    throttle_.count_event(table.id);
    episodes_.handle_event({*catalog_, table, RuleEvent::kExpiry, key, *row, event_time,
                            latest.timestamp, false, last_data_time});
  }
  schedule_event(key, context_.node.now.monotonic + expiry_intervals_[table.id].repeat_interval,
                 row ? episodes_.find_matched_criticality() : Criticality{0});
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
       row_count < kRowsPerStep && context_.node.work_count < end_work_count; ++row_count) {
    // Due keys may have a higher rank, so the throttled ones get only every other turn.
    if (row_count % 2 == 1 && try_raise_throttled_event()) {
      continue;
    }
    if (!due_keys_.empty()) {
      handle_timer(due_keys_.front());
      due_keys_.pop_front();
    } else if (!recurring_keys_.empty() && next_recurrence_at_ <= now) {
      raise_recurring_event();
    } else if (!try_raise_throttled_event()) {
      break;
    }
  }
  if (unwatched_ranges_.empty()) {
    return std::min(
        {next_timer_event_at_, due_keys_.empty() ? expiries_.get_next_time() : now,
         recurring_keys_.empty() ? MonotonicTime::max() : next_recurrence_at_,
         throttled_keys_.empty() ? MonotonicTime::max() : now + EventThrottle::kPollInterval});
  }
  watch_stored_readings();
  return now;
}

}  // namespace firmdb::rules
