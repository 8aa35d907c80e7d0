// Stores published readings and evaluates their rules on arrival, ahead of all queued work.
// Readings beyond one poll's share wait in a backlog.
#pragma once

#include <absl/container/btree_set.h>

#include "rules/event_throttle.h"
#include "rules/sample_clock.h"
#include "rules/sensor_cache.h"
#include "rules/table_backlogs.h"
#include "rules/time_rules.h"

namespace firmdb::rules {

class ReadingIngest {
 public:
  ReadingIngest(site::LeaderContext& context, EpisodeTracker& episodes, TimeRules& time_rules)
      : context_(context), episodes_(episodes), time_rules_(time_rules) {}

  /// Counts the rows of `request`, which is for reading table `table`, in `reply`. The accepted
  /// ones are appended to the log once the present entries of its backlog are.
  void ingest_rows(const program::Catalog& catalog, const program::Table& table,
                   const protocol::Publish& request, protocol::PublishReply& reply);
  /// Sets this poll's share. Readings below the top class get what fits in about a millisecond,
  /// because each step of a critical transaction waits for a poll.
  void begin_poll();
  [[nodiscard]] std::size_t get_poll_bytes() const { return poll_bytes_; }
  /// Spends the rest of this poll's share on the backlog, and starts the next poll's share.
  void store_backlog(const program::Catalog& catalog);
  [[nodiscard]] bool can_store_backlog(const program::Catalog& catalog) const {
    return !backlogs_.empty() && backlogs_.has_backlog(get_min_storable_rank(catalog));
  }
  [[nodiscard]] const TableBacklogs& get_backlogs() const { return backlogs_; }
  /// Whether the requests for `table` must wait undecoded, because its firings lack credits.
  [[nodiscard]] bool is_throttled(const program::Catalog& catalog, program::TableId table) const;
  /// Reduces a poll's limit of tasks as far as firings have reduced its share of readings, if a
  /// waiting sample may fire a more critical rule than any task, or is about to become stale.
  [[nodiscard]] std::uint64_t scale_task_limit(std::uint64_t task_limit) const;

  void handle_await(const site::AwaitReading& request);
  /// Drops overdue forced waits.
  void expire_waiters();

 private:
  /// About 500 small readings, so that a burst does not delay heartbeats and votes.
  static constexpr std::size_t kMaxPollBytes = std::size_t{12} << 10U;

  /// Its `reading.sampled_at` and `predecessor_time` are steady times.
  struct ValidRow {
    program::Reading reading;
    std::optional<WallTime> predecessor_time;
    std::uint32_t index = 0;
    std::uint32_t key_hash = 0;
  };

  /// A sensor's newest accepted sample. `row` is empty if there is none.
  struct LatestSample {
    ByteView row;
    WallTime sampled_at;
  };

  using RuleMatches = absl::InlinedVector<std::pair<Criticality, const program::Rule*>, 32>;

  /// While this holds, nothing is stored and new rows are refused.
  [[nodiscard]] bool is_log_full() const;
  /// The readings of tables below this rank must wait for the log.
  [[nodiscard]] Criticality get_min_storable_rank(const program::Catalog& catalog) const;
  /// With `defers_time_checks`, it also keeps the rows that are expired or in the future.
  void decode_rows(const program::Table& table, const protocol::Publish& request,
                   bool defers_time_checks, protocol::PublishReply& reply);
  /// Returns false, and counts the sample in `reply`, if it is expired or in the future.
  bool check_sample_time(const program::Table& table, WallTime sampled_at,
                         protocol::PublishReply& reply) const;
  /// The same, after it has made `row` older by `lag` unless its sensor shares the site's clock.
  bool correct_sample_time(const program::Table& table, ValidRow& row, Duration lag,
                           protocol::PublishReply& reply);
  [[nodiscard]] LatestSample find_latest_sample(const program::Table& table,
                                                const program::Key& key,
                                                const state::Version& stored) const;
  /// The step offset that converts the sample times of `request` to steady time.
  [[nodiscard]] Duration select_step_offset(const program::Table& table,
                                            const protocol::Publish& request) const;
  /// Whether the time column of `row` does not advance on that of `latest_row`, although a step of
  /// site time between their publications gives it a later steady time.
  [[nodiscard]] bool is_superseded(const program::Table& table, ByteView row,
                                   ByteView latest_row) const;
  [[nodiscard]] bool is_stored_sample(const program::Reading& reading) const;
  /// Whether `reading` has the time of the `stored` sample, which is stale only because of a
  /// restart or its release.
  [[nodiscard]] bool is_renewal(const program::Table& table, const program::Reading& reading,
                                const state::Version& stored) const;
  /// Returns false, without any effect, unless `reading` is a copy of the stored sample that makes
  /// it fresh again. Its rules have been evaluated.
  bool try_renew_sample(const program::Table& table, const program::Reading& reading);
  void ingest_row(const program::Catalog& catalog, const program::Table& table, ValidRow& row,
                  protocol::PublishReply& reply);
  void match_rules(const program::Catalog& catalog, const program::Table& table,
                   program::Reading& reading, const state::Sensor* sensor);
  /// `may_match` is false if `reading` is known to match no rule without inputs. `is_continuation`
  /// is true if the same rules were skipped for the sensor's previous sample, and would be again.
  void store_reading(const program::Catalog& catalog, const program::Table& table,
                     const program::Reading& reading, const state::Sensor* sensor, bool may_match,
                     bool is_continuation = false);
  /// `sensor` is the active one of `sample.key`, or nullptr.
  const state::Sensor& store_sample(const state::Sensor* sensor, const state::LoggedSample& sample);
  /// These are for the reading of the latest match_rules(). The first adds the rules with inputs to
  /// its matching rules, and returns the criticality of each of those.
  RuleMatches complete_matches(const program::Catalog& catalog, const program::Table& table,
                               program::Reading& reading);
  ReadingBacklog::Rank rank_reading(const program::Catalog& catalog, const program::Table& table,
                                    program::Reading& reading);
  void store_entry(const program::Catalog& catalog, ReadingBacklog::Entry& queued);
  void notify_waiters(const program::Key& key);
  void notify_waiter(const state::AttemptId& attempt);

  site::LeaderContext& context_;
  state::SensorStore& sensors_ = context_.state.rows.sensors;
  EpisodeTracker& episodes_;
  TimeRules& time_rules_;
  program::ReadingDecoder decoder_{context_.get_shard(),
                                   context_.node.topology.get_shard_count(context_.get_site())};
  SampleClock sample_clock_{context_.node};
  /// The valid, unexpired rows of one request.
  std::vector<ValidRow> valid_rows_;

  /// The values of the reading whose rules are being evaluated.
  Row event_row_;
  std::vector<program::Datum> rule_cells_;
  SensorCaches caches_;
  TableBacklogs backlogs_;
  EventThrottle throttle_{context_, episodes_.get_limiter(), EventThrottle::kMinReadingsPerSecond};
  MonotonicTime polled_at_;
  std::size_t poll_bytes_ = kMaxPollBytes;
  /// The bytes stored in this poll, plus an equivalent for the rules that they matched.
  std::size_t stored_bytes_in_poll_ = 0;
  std::size_t rule_bytes_in_poll_ = 0;
  /// Of the last poll, if it left readings waiting.
  std::size_t displaced_bytes_ = 0;
  using Waiter = std::pair<program::Key, state::AttemptId>;
  /// A sample with a stored expiry up to the value leaves its waiter waiting.
  absl::btree_map<Waiter, WallTime> waiters_;
  sched::TimerQueue<Waiter> waiter_expiries_;
};

}  // namespace firmdb::rules
