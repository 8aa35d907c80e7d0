#include "rules/reading_ingest.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "program/added_columns.h"
#include "program/evaluator.h"
#include "program/history_rows.h"
#include "program/missing_data.h"
#include "program/rule_index.h"
#include "program/table_ranks.h"
#include "program/triggers.h"
#include "rules/sample_history.h"

namespace firmdb::rules {
namespace {

using site::Counter;

/// Well above the backlog at which transactions stop, which reserves the rest for ingest.
constexpr std::size_t kMaxIngestBacklogBytes = std::size_t{12} << 20U;
/// The unapplied samples at which only the tables of the highest rank continue. Transactions of the
/// top class stop at twice as many bytes.
constexpr std::size_t kMaxLowerRankBytes = std::size_t{1} << 20U;
/// Decoding and storing this many bytes takes as long as a typical task.
constexpr std::size_t kBytesPerWorkUnit = 128;
/// Storing this many bytes takes as long as a window takes for one sample, or a setting's lookup.
constexpr std::size_t kBytesPerInput = 4;
/// A stored sample whose time column is further in the future has been overtaken by a step of its
/// sensor's clock, and a sample with an earlier time can replace it.
constexpr Duration kMaxSampleLead = std::chrono::milliseconds(250);

/// How long after a step a client can still send samples that were published before it.
Duration get_publish_lifetime(const program::Table& table) {
  return std::clamp(table.valid_for, protocol::kMinPublishTimeout, kMaxTimeout);
}

/// Returns true if there is an `error`.
bool count_rejection(std::optional<Error>&& error, protocol::PublishReply& reply) {
  const bool is_rejected = error.has_value();
  if (is_rejected && reply.rejected_count++ == 0) {
    reply.error = std::move(error);
  }
  return is_rejected;
}

WallTime decode_sample_time(const program::Table& table, ByteView row) {
  return program::decode_sample_time(row, table.time_column);
}

/// The criticality of `rule` for a sample whose windows are not computed yet, or its maximum if it
/// depends on them.
Criticality estimate_criticality(const program::Rule& rule, const program::Datum* cells) {
  const program::TriggerCall& action = rule.code->action;
  const Criticality max_criticality = get_max_criticality(action, kDefaultRuleCriticality);
  program::Execution execution;
  return evaluate_optional(execution, action.criticality, cells).is_unknown()
             ? max_criticality
             : evaluate_rule_criticality(rule, cells).value_or(max_criticality);
}

}  // namespace

bool ReadingIngest::is_log_full() const {
  return context_.log.get_unapplied_bytes() > kMaxIngestBacklogBytes;
}

Criticality ReadingIngest::get_min_storable_rank(const program::Catalog& catalog) const {
  if (is_log_full()) {
    return kMaxCriticality + 1;
  }
  Criticality rank = 0;
  if (context_.log.get_unapplied_sample_bytes() > kMaxLowerRankBytes) [[unlikely]] {
    for (const auto& [table, table_rank] : catalog.table_ranks) {
      rank = std::max(rank, table_rank);
    }
  }
  return rank;
}

bool ReadingIngest::check_sample_time(const program::Table& table, WallTime sampled_at,
                                      protocol::PublishReply& reply) const {
  // The sensor's clock and the site's may each be off by max_clock_error.
  const Duration lead = sampled_at - context_.node.get_steady_time();
  if (lead > 2 * context_.node.options.max_clock_error) [[unlikely]] {
    return !count_rejection(
        Error{Reason::kDataError,
              fmt::format("{} is {} us in the future, more than 2 x max_clock_error",
                          table.columns[table.time_column].name, lead.count())},
        reply);
  }
  const bool is_fresh = lead > -table.valid_for;
  reply.ignored_count += is_fresh ? 0 : 1;
  reply.expired_count += is_fresh ? 0 : 1;
  return is_fresh;
}

ReadingIngest::LatestSample ReadingIngest::find_latest_sample(const program::Table& table,
                                                              const program::Key& key,
                                                              const state::Version& stored) const {
  if (const ReadingBacklog::Entry* queued = backlogs_.find_newest(table.id, key)) {
    return {queued->reading.row, queued->reading.sampled_at};
  }
  return {stored.row, table.to_sample_time(stored.expires_at)};
}

bool ReadingIngest::correct_sample_time(const program::Table& table, ValidRow& row, Duration lag,
                                        protocol::PublishReply& reply) {
  WallTime& sampled_at = row.reading.sampled_at;
  const SampleClock::SampleTime sample{decode_sample_time(table, row.reading.row), sampled_at};
  const LatestSample latest =
      find_latest_sample(table, row.reading.key, sensors_.find_latest(row.reading.key));
  std::optional<SampleClock::SampleTime> previous;
  if (!latest.row.empty()) {
    previous = {decode_sample_time(table, latest.row), latest.sampled_at};
  }
  if (sample_clock_.follows_site_clock(table, sample, previous, lag)) {
    return check_sample_time(table, sampled_at, reply);
  }
  context_.log.mark_clock_stepped();
  sampled_at -= lag;
  if (row.predecessor_time) {
    // `lag` varies between requests, so the time column decides the order.
    const bool is_stored =
        previous && *row.predecessor_time <= previous->stamp + (sample.steady_time - sample.stamp);
    row.predecessor_time =
        is_stored ? WallTime() : std::max(*row.predecessor_time, WallTime()) - lag;
  }
  if (previous && sample.stamp > previous->stamp) {
    sampled_at = std::max(sampled_at, previous->steady_time + Duration(1));
  }
  const WallTime expired_until = context_.node.get_steady_time() - table.valid_for;
  if (sampled_at <= expired_until && sample.steady_time > expired_until) {
    return !count_rejection(
        Error{Reason::kDataError,
              fmt::format("the clock of site {} is {} us behind the publisher's, by which the "
                          "sample has expired",
                          context_.get_shard(), lag.count())},
        reply);
  }
  return check_sample_time(table, sampled_at, reply);
}

Duration ReadingIngest::select_step_offset(const program::Table& table,
                                           const protocol::Publish& request) const {
  const site::StepTracker& steps = context_.node.steps;
  const bool may_precede_step =
      context_.node.get_steady_time() < steps.get_last_step_time() + get_publish_lifetime(table);
  return may_precede_step && request.step_offset
             ? std::clamp(*request.step_offset, Duration(), steps.get_offset())
             : steps.get_offset();
}

bool ReadingIngest::is_superseded(const program::Table& table, ByteView row,
                                  ByteView latest_row) const {
  if (latest_row.empty()) {
    return false;
  }
  const WallTime latest_time = decode_sample_time(table, latest_row);
  const WallTime sample_time = decode_sample_time(table, row);
  const WallTime max_time = context_.node.now.wall + kMaxSampleLead;
  return sample_time <= latest_time && (latest_time <= max_time || sample_time > max_time);
}

void ReadingIngest::decode_rows(const program::Table& table, const protocol::Publish& request,
                                bool defers_time_checks, protocol::PublishReply& reply) {
  valid_rows_.clear();
  decoder_.release_rows();
  const auto to_steady_time = [offset = select_step_offset(table, request)](WallTime time) {
    return std::min(time, WallTime::max() - offset) + offset;
  };
  ByteReader reader(request.rows);
  for (std::uint32_t index = 0; !reader.is_at_end() && index < protocol::kMaxPublishRows; ++index) {
    protocol::PublishedRow published;
    decode_from(reader, published);
    ValidRow& row = valid_rows_.emplace_back();
    if (published.predecessor_time) {
      row.predecessor_time = to_steady_time(*published.predecessor_time);
    }
    row.index = index;
    if (count_rejection(decoder_.decode_reading(table, published.row, row.reading), reply)) {
      valid_rows_.pop_back();
      continue;
    }
    row.reading.sampled_at = to_steady_time(row.reading.sampled_at);
    if (count_rejection(context_.memory_limit.check_reading(row.reading.key, row.reading.row),
                        reply) ||
        (!defers_time_checks && !check_sample_time(table, row.reading.sampled_at, reply))) {
      valid_rows_.pop_back();
      continue;
    }
    row.key_hash = state::hash_key(row.reading.key);
    sensors_.prefetch_sensor(row.key_hash, PrefetchStage::kBucket);
  }
  if (!reader.is_at_end()) {
    count_rejection(Error{Reason::kLimitExceeded,
                          fmt::format("a publish has at most {} rows", protocol::kMaxPublishRows)},
                    reply);
  }
}

void ReadingIngest::ingest_rows(const program::Catalog& catalog, const program::Table& table,
                                const protocol::Publish& request, protocol::PublishReply& reply) {
  const Duration lag =
      sample_clock_.measure_lag(table, request, select_step_offset(table, request));
  decode_rows(table, request, lag > Duration(), reply);
  const bool may_be_stored =
      request.first_term != state::Term{} && request.first_term < context_.term;

  for (const ValidRow& row : valid_rows_) {
    sensors_.prefetch_sensor(row.key_hash, PrefetchStage::kNode);
  }
  for (std::size_t index = 0; index < valid_rows_.size(); ++index) {
    // Checked for each row, because its firings can be far larger than the request.
    if (is_log_full()) {
      reply.rejected_count += static_cast<std::uint32_t>(valid_rows_.size() - index);
      reply.error = {Reason::kOverload, "the site's log is backlogged"};
      break;
    }
    if (may_be_stored && is_stored_sample(valid_rows_[index].reading)) {
      try_renew_sample(table, valid_rows_[index].reading);
      ++reply.accepted_count;
    } else if (lag == Duration() || correct_sample_time(table, valid_rows_[index], lag, reply)) {
      ingest_row(catalog, table, valid_rows_[index], reply);
    }
  }
  site::Metrics& metrics = context_.node.metrics;
  metrics.increment(Counter::kReadingsAccepted, reply.accepted_count);
  metrics.increment(Counter::kReadingsIgnored, reply.ignored_count);
  metrics.increment(Counter::kReadingsRejected, reply.rejected_count);
  metrics.increment(Counter::kReadingsEarly, reply.early_indexes.size());
}

bool ReadingIngest::is_stored_sample(const program::Reading& reading) const {
  constexpr int kMaxVersionCount = 256;
  std::optional<state::Version> version = sensors_.find_latest(reading.key);
  for (int count = 1; count < kMaxVersionCount && version && version->row != reading.row; ++count) {
    version = sensors_.find_previous(reading.key, *version);
  }
  return version && version->row == reading.row;
}

// Invariant (P4): a renewed sample keeps its steady time, so no episode takes it for a newer one.
bool ReadingIngest::is_renewal(const program::Table& table, const program::Reading& reading,
                               const state::Version& stored) const {
  return (stored.is_released || stored.timestamp <= sensors_.get_newest_expired_version()) &&
         !stored.row.empty() && !reading.is_missing &&
         !program::is_missing_sample(table, stored.row) &&
         table.to_sample_time(stored.expires_at) + table.valid_for >
             context_.node.get_steady_time() &&
         decode_sample_time(table, reading.row) == decode_sample_time(table, stored.row) &&
         backlogs_.find_newest(table.id, reading.key) == nullptr;
}

bool ReadingIngest::try_renew_sample(const program::Table& table, const program::Reading& reading) {
  const state::Version stored = sensors_.find_latest(reading.key);
  // A released sample that has lost its values differs. Its open episodes prevent a second firing.
  if (!is_renewal(table, reading, stored) ||
      program::to_visible_row(table, Bytes(stored.row)) !=
          program::to_visible_row(table, Bytes(reading.row))) {
    return false;
  }
  const site::LogWriter::AtomicGroup group(context_.log);
  // Those of expiry rules.
  episodes_.end_episodes(reading.key, table.to_sample_time(stored.expires_at));
  const state::Sensor& sensor =
      store_sample(sensors_.find_sensor(reading.key, state::hash_key(reading.key)),
                   {reading.key, reading.row, context_.log.assign_timestamp(), stored.expires_at});
  caches_.get_cache(sensor, 0) = {};
  time_rules_.watch_reading(table, reading.key, stored.expires_at);
  episodes_.queue_review(reading.key);
  notify_waiters(reading.key);
  return true;
}

void ReadingIngest::ingest_row(const program::Catalog& catalog, const program::Table& table,
                               ValidRow& row, protocol::PublishReply& reply) {
  program::Reading& reading = row.reading;
  const state::Sensor* const sensor = sensors_.find_sensor(reading.key, row.key_hash);
  const state::Version stored =
      sensor != nullptr ? sensor->get_latest() : sensors_.find_latest(reading.key);
  const auto [latest_row, latest_time] = find_latest_sample(table, reading.key, stored);
  // correct_sample_time() sets the forward offset.
  const bool may_differ_in_offset =
      latest_time < context_.node.steps.get_last_step_time() + get_publish_lifetime(table) ||
      context_.log.get_forward_offset() > Duration();
  if (reading.sampled_at <= latest_time ||
      (may_differ_in_offset && is_superseded(table, reading.row, latest_row))) {
    if (!is_renewal(table, reading, stored)) {
      ++reply.ignored_count;
      return;
    }
    if (try_renew_sample(table, reading)) {
      ++reply.accepted_count;
      return;
    }
    // It has other values, so its rules are evaluated.
    reading.sampled_at = latest_time;
  }
  // Storing this sample would make its predecessor, which may fire a rule, count as late.
  if (row.predecessor_time >
      std::max(latest_time, context_.node.get_steady_time() - table.valid_for)) {
    reply.early_indexes.push_back(row.index);
    return;
  }
  ++reply.accepted_count;
  match_rules(catalog, table, reading, stored.row.empty() ? nullptr : sensor);
  if (!reading.matching_rules.empty()) {
    throttle_.count_event(table.id);
  }
  const Criticality min_rank = get_min_storable_rank(catalog);
  const bool has_precedence =
      (backlogs_.empty() && min_rank == 0) ||
      (catalog.get_rank(table.id) >= min_rank && backlogs_.find_backlog(table.id) == nullptr &&
       !backlogs_.has_backlog(catalog.get_rank(table.id)));
  if (has_precedence && stored_bytes_in_poll_ < poll_bytes_) {
    store_reading(catalog, table, reading, sensor, !reading.matching_rules.empty());
  } else if (const ReadingBacklog::Rank rank = rank_reading(catalog, table, reading);
             backlogs_.open_backlog(table.id, catalog.get_rank(table.id))
                 .add_reading(reading, catalog, rank, context_.node.now.monotonic)) {
    context_.node.metrics.increment(Counter::kReadingsCollapsed);
  }
}

// A sensor's cache takes one cache miss, and the index of many rules several.
void ReadingIngest::match_rules(const program::Catalog& catalog, const program::Table& table,
                                program::Reading& reading, const state::Sensor* sensor) {
  if (table.rule_index == nullptr || reading.is_missing) {
    return;
  }
  const program::Datum* const cells = decoder_.get_cells(reading);
  if (sensor != nullptr) {
    SensorCache& cache = caches_.get_cache(*sensor, catalog.source.version);
    if (!std::exchange(cache.has_quiet_range, true)) {
      cache.quiet_range = table.rule_index->find_quiet_range(program::RuleEvent::kReading, cells);
    }
    if (cache.quiet_range.contains(cells)) {
      return;
    }
  }
  decoder_.match_rules(table, reading);
}

ReadingIngest::RuleMatches ReadingIngest::complete_matches(const program::Catalog& catalog,
                                                           const program::Table& table,
                                                           program::Reading& reading) {
  RuleMatches matches;
  const std::span cells(decoder_.get_cells(reading), table.columns.size());
  InputEvaluator& inputs = episodes_.get_inputs();
  if (!reading.matching_rules.empty()) {
    for (const program::Rule* rule : decoder_.get_matching_rules()) {
      // Its criticality may use OLD, which is not known yet.
      if (rule->uses_previous_sample) {
        inputs.fill_cells(catalog, table, *rule, cells, nullptr, rule_cells_);
      }
      matches.emplace_back(
          evaluate_criticality(*rule,
                               rule->uses_previous_sample ? rule_cells_.data() : cells.data()),
          rule);
    }
  }
  if (table.rule_index == nullptr || !table.rule_index->has_selective_input_rules() ||
      reading.is_missing) {
    return matches;
  }
  inputs.release_settings();
  for (const program::Rule* rule :
       table.rule_index->list_input_rules(program::RuleEvent::kReading, cells.data())) {
    // Any other rule would give all samples of the table the same rank.
    if (!is_selective(*rule)) {
      continue;
    }
    inputs.fill_cells(catalog, table, *rule, cells, nullptr, rule_cells_);
    std::vector<const program::Rule*> affected_rules;
    append_if_affected(*rule, rule_cells_.data(), affected_rules);
    for (const program::Rule* affected : affected_rules) {
      reading.matching_rules.push_back(affected->id);
      ++reading.input_rule_count;
      matches.emplace_back(estimate_criticality(*rule, rule_cells_.data()), rule);
    }
  }
  reading.skips_inputs =
      reading.input_rule_count == 0 && table.rule_index->get_max_window_length() == Duration();
  return matches;
}

ReadingBacklog::Rank ReadingIngest::rank_reading(const program::Catalog& catalog,
                                                 const program::Table& table,
                                                 program::Reading& reading) {
  ReadingBacklog::Rank rank;
  const RuleMatches matches = complete_matches(catalog, table, reading);
  if (matches.empty()) {
    return rank;
  }
  Criticality min_criticality = kMaxCriticality;
  for (const auto& [criticality, rule] : matches) {
    min_criticality = std::min(min_criticality, criticality);
    rank.criticality = std::max(rank.criticality.value_or(0), criticality);
    rank.needs_every_sample = rank.needs_every_sample || rule->needs_every_sample;
  }
  absl::InlinedVector<program::RuleId, 32> top_rules;
  for (const auto& [criticality, rule] : matches) {
    if (criticality > min_criticality || criticality == rank.criticality) {
      top_rules.push_back(rule->id);
    }
  }
  rank.arming_sequence = context_.state.arming.get_last_sequence();
  const std::array<std::uint64_t, 3> context{catalog.source.version, rank.arming_sequence,
                                             rank.criticality.value_or(0)};
  const auto hash_rules = [seed = XXH3_64bits(context.data(), sizeof context)](const auto& rules) {
    return XXH3_64bits_withSeed(rules.data(), std::span(rules).size_bytes(), seed) | 1U;
  };
  rank.match_hash = hash_rules(reading.matching_rules);
  rank.top_match_hash = hash_rules(top_rules);
  const SkippedFirings& skipped = episodes_.get_limiter().get_skipped_firings();
  // A new leader does not know its predecessor's skips, but has the episodes.
  rank.continues_storm = skipped.has_skipped_with_top_match(reading.key, rank.top_match_hash) ||
                         std::ranges::all_of(top_rules, [&](program::RuleId id) {
                           const program::Rule* rule = catalog.rules->find_rule(id);
                           return rule != nullptr && episodes_.is_pickup_running(
                                                         reading.key, *rule, reading.sampled_at);
                         });
  return rank;
}

void ReadingIngest::store_entry(const program::Catalog& catalog, ReadingBacklog::Entry& queued) {
  const program::Reading& reading = queued.reading;
  const program::Table* table = catalog.find_table(program::get_table_id(reading.key));
  if (table == nullptr) {
    stored_bytes_in_poll_ += reading.row.size();
    return;
  }
  const bool is_outdated = queued.catalog_version != catalog.source.version;
  queued.reading.skips_inputs = reading.skips_inputs && !is_outdated;
  const ReadingBacklog::Rank& rank = queued.rank;
  const bool is_ranked = !is_outdated && rank.criticality &&
                         rank.arming_sequence == context_.state.arming.get_last_sequence();
  FiringLimiter& limiter = episodes_.get_limiter();
  store_reading(catalog, *table, reading, sensors_.find_sensor(reading.key, queued.key_hash),
                reading.matching_rules.size() > reading.input_rule_count || is_outdated,
                is_ranked && !rank.needs_every_sample && limiter.is_skipping(*rank.criticality) &&
                    limiter.get_skipped_firings().has_skipped(reading.key, rank.match_hash));
  if (is_ranked) {
    limiter.get_skipped_firings().set_match_hash(reading.key, rank.match_hash, rank.top_match_hash);
  }
}

void ReadingIngest::begin_poll() {
  constexpr Duration kMaxPollInterval = std::chrono::milliseconds(1);
  const MonotonicTime now = context_.node.now.monotonic;
  const Duration interval = now - std::exchange(polled_at_, now);
  if (backlogs_.empty() || backlogs_.has_backlog(context_.queue.get_top_criticality())) {
    poll_bytes_ = kMaxPollBytes;
  } else {
    const std::size_t step = poll_bytes_ / 8;
    poll_bytes_ = std::clamp(interval > kMaxPollInterval ? poll_bytes_ - step : poll_bytes_ + step,
                             kMaxPollBytes / 4, kMaxPollBytes);
  }
}

void ReadingIngest::store_backlog(const program::Catalog& catalog) {
  while (!backlogs_.empty() && stored_bytes_in_poll_ < poll_bytes_) {
    ReadingBacklog* const backlog = backlogs_.select_backlog(get_min_storable_rank(catalog));
    if (backlog == nullptr) {
      break;
    }
    // The other half goes by age, because a critical check may read any of the waiting samples.
    const bool may_overtake =
        episodes_.get_limiter().is_delayed() && stored_bytes_in_poll_ < poll_bytes_ / 2;
    ReadingBacklog::Entry* const critical = may_overtake ? backlog->find_most_critical() : nullptr;
    ReadingBacklog::Entry& queued = critical != nullptr ? *critical : backlog->front();
    store_entry(catalog, queued);
    backlog->remove_entry(queued);
    if (backlog->empty()) {
      backlogs_.erase_empty_backlogs();
    }
  }
  displaced_bytes_ = backlogs_.empty() ? 0 : std::min(rule_bytes_in_poll_, poll_bytes_);
  context_.node.work_count += (stored_bytes_in_poll_ - rule_bytes_in_poll_) / kBytesPerWorkUnit;
  stored_bytes_in_poll_ = rule_bytes_in_poll_ = 0;
  episodes_.get_limiter().update_backlog(backlogs_);
}

bool ReadingIngest::is_throttled(const program::Catalog& catalog, program::TableId table) const {
  const ReadingBacklog* backlog = backlogs_.find_backlog(table);
  return throttle_.is_throttled(table, catalog.get_rank(table),
                                backlog != nullptr ? backlog->get_matching_count() : 0);
}

std::uint64_t ReadingIngest::scale_task_limit(std::uint64_t task_limit) const {
  constexpr std::uint64_t kMinTaskCount = 4;
  constexpr Duration kMaxTopDelay = std::chrono::milliseconds(5);
  const Criticality top = context_.queue.get_top_criticality();
  if (!backlogs_.has_backlog(std::min<int>(context_.queue.get_next_criticality() + 1, top)) &&
      backlogs_.get_delay(context_.node.now.monotonic) < 2 * sched::kMaxQueueDelay) {
    return task_limit;
  }
  std::uint64_t limit = task_limit * (poll_bytes_ - displaced_bytes_) / poll_bytes_;
  // A top class that lacks credits gains nothing from time that makes its own firings late.
  if (context_.node.policy.admission_level > top && backlogs_.has_backlog(top)) {
    const Duration delay = backlogs_.get_delay(context_.node.now.monotonic);
    limit = limit * kMaxTopDelay / std::max(delay, kMaxTopDelay);
  }
  return std::max(limit, std::min(task_limit, kMinTaskCount));
}

const state::Sensor& ReadingIngest::store_sample(const state::Sensor* sensor,
                                                 const state::LoggedSample& sample) {
  context_.log.append_sample(sample);
  return sensors_.add_unlogged_sample(sensor, sample);
}

void ReadingIngest::store_reading(const program::Catalog& catalog, const program::Table& table,
                                  const program::Reading& reading, const state::Sensor* sensor,
                                  bool may_match, bool is_continuation) {
  const program::Key& key = reading.key;
  const WallTime expires_at = table.to_stored_expiry(reading.sampled_at);
  const WallTime now = context_.node.get_steady_time();
  stored_bytes_in_poll_ += reading.row.size();
  // Invariant: a logged reading has had its rules evaluated, because a retransmission is ignored.
  const site::LogWriter::AtomicGroup group(context_.log);
  state::Version previous = sensor != nullptr ? sensor->get_latest() : sensors_.find_latest(key);
  SensorCache cache{.catalog_version = static_cast<std::uint32_t>(catalog.source.version)};
  if (sensor != nullptr && !previous.row.empty()) [[likely]] {
    cache = caches_.get_cache(*sensor, catalog.source.version);
  }
  if (table.to_sample_time(previous.expires_at) + table.valid_for <= now) {
    cache.is_episode_free = cache.is_watched = false;
  }
  if ((!cache.is_episode_free || reading.is_missing) &&
      is_retired(context_.state.rows, key, previous)) {
    // The leader that applied the DELETE may have failed before it ended them.
    episodes_.end_episodes(key);
    previous = {};
  }
  const Timestamp version = context_.log.assign_timestamp();
  if (reading.is_missing) [[unlikely]] {
    const Bytes row = program::encode_missing_sample(table, reading.row, previous.row);
    caches_.get_cache(store_sample(sensor, {key, row, version, expires_at}), 0) = {};
    time_rules_.expire_reading(table, key, reading.sampled_at);
    return;
  }
  const bool may_have_episodes = !cache.is_episode_free;
  const std::optional<WallTime> last_data_time =
      may_have_episodes ? find_last_data_time(table, previous, context_.node.steps) : std::nullopt;
  const state::Sensor& stored = store_sample(sensor, {key, reading.row, version, expires_at});
  if (table.rule_index != nullptr && table.rule_index->has_input_rules() && !reading.skips_inputs) {
    InputEvaluator& inputs = episodes_.get_inputs();
    if (inputs.add_sample(catalog, table, stored, previous.timestamp)) {
      may_match = true;
      // The rank of a sample does not show what its windows have found.
      is_continuation = is_continuation && table.rule_index->get_max_window_length() == Duration();
    }
    stored_bytes_in_poll_ += kBytesPerInput * inputs.take_sample_count();
  }
  // A silence of the sensor can end an episode.
  if ((may_match || may_have_episodes) &&
      !(is_continuation && last_data_time > reading.sampled_at - table.valid_for)) {
    ByteReader reader(reading.row);
    decode_from(reader, event_row_);
    program::pad_row(table, event_row_);
    const std::uint64_t first_work_count = context_.node.work_count;
    const bool has_episodes =
        episodes_.handle_event({catalog, table, program::RuleEvent::kReading, key, event_row_,
                                reading.sampled_at, version, false, last_data_time},
                               may_have_episodes);
    const std::size_t rule_bytes = poll_bytes_ * (context_.node.work_count - first_work_count) /
                                   episodes_.get_limiter().get_work_limit();
    stored_bytes_in_poll_ += rule_bytes;
    rule_bytes_in_poll_ += rule_bytes;
    cache.is_episode_free = !has_episodes;
  }
  // A timer for an earlier expiry sets the next one.
  if (!std::exchange(cache.is_watched, true)) {
    time_rules_.watch_reading(table, key, expires_at);
  }
  caches_.get_cache(stored, catalog.source.version) = cache;
  context_.node.metrics.count_reading_age(now - reading.sampled_at);
  notify_waiters(key);
}

void ReadingIngest::notify_waiters(const program::Key& key) {
  if (waiters_.empty()) [[likely]] {
    return;
  }
  for (auto waiter = waiters_.lower_bound(Waiter{key, {}});
       waiter != waiters_.end() && waiter->first.first == key;) {
    if (context_.node.steps.to_site_time(sensors_.find_latest(key).expires_at) > waiter->second) {
      notify_waiter(waiter->first.second);
      waiter = waiters_.erase(waiter);
    } else {
      ++waiter;
    }
  }
}

void ReadingIngest::notify_waiter(const state::AttemptId& attempt) {
  context_.send_completion(
      attempt.block.home,
      site::Rejection{attempt, site::Cause::kReadingArrived, context_.log.get_clock()});
}

void ReadingIngest::handle_await(const site::AwaitReading& request) {
  throttle_.exempt_table(program::get_table_id(request.key));
  const state::Version latest = sensors_.find_latest(request.key);
  if (context_.node.steps.to_site_time(latest.expires_at) > request.expires_at) {
    notify_waiter(request.attempt);
  } else if (context_.node.is_plausible_deadline(request.deadline) &&
             waiters_
                 .try_emplace({request.key, request.attempt},
                              request.is_frame ? request.expires_at : WallTime::min())
                 .second) {
    waiter_expiries_.add_timer(context_.node.to_monotonic(request.deadline),
                               {request.key, request.attempt});
  }
}

void ReadingIngest::expire_waiters() {
  waiter_expiries_.run_due_timers(context_.node.now.monotonic,
                                  [&](const Waiter& waiter) { waiters_.erase(waiter); });
}

}  // namespace firmdb::rules
