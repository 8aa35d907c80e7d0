// Fires the rules whose condition holds for a row, as their episodes and repeat policies allow.
#pragma once

#include "program/triggers.h"
#include "rules/child_escalator.h"
#include "rules/episode_prober.h"
#include "rules/episode_view.h"
#include "rules/failure_reporter.h"
#include "rules/firing_limiter.h"
#include "rules/firing_order.h"
#include "rules/input_evaluator.h"
#include "rules/probe_verdict.h"

namespace firmdb::rules {

struct RowEvent {
  const program::Catalog& catalog;
  const program::Table& table;
  program::RuleEvent kind;
  ByteView key;
  const Row& row;
  /// Steady time, except for a timer, whose periods follow site time.
  WallTime time;
  /// For a reading: its timestamp.
  Timestamp version{};
  /// SampleHistory::is_interrupted, if `row` is a SampleHistory::row.
  bool is_interrupted = false;
  /// For a new sample or an expiry: the steady time of the sensor's last earlier sample with data.
  /// After a NaN, it may be too late for a sample and too early for an expiry.
  std::optional<WallTime> last_data_time;
};

class EpisodeTracker {
 public:
  EpisodeTracker(site::LeaderContext& context, txn::FiringFactory& firings,
                 txn::Coordinator& coordinator, FiringOrder& order)
      : context_(context), firings_(firings), coordinator_(coordinator), order_(order) {}

  /// Ends the row's episodes whose rule no longer holds, and fires the rules that are due.
  /// `may_have_episodes` is false if the row is known to have none. Returns whether any rule
  /// has an open episode or a failed condition after a sample, or matches another event.
  bool handle_event(const RowEvent& event, bool may_have_episodes = true);
  /// The highest criticality of the rules that the last event matched, or 0. Its row must exist.
  [[nodiscard]] Criticality find_matched_criticality() const;
  /// Whether an episode of the sensor `key` has a failure that its next event may retry.
  bool has_failure(ByteView key);
  void on_firing_ended(const state::Firing& firing);
  /// The next poll ends the sensor's episodes, unless a sample has registered it again.
  void on_sensor_retired(ByteView key);
  /// The next poll repeats the firings of the sensor's episodes that are due at its stored sample.
  void queue_review(ByteView key);
  /// Ends the episodes of sensor `key` that started after `time`.
  void end_episodes(ByteView key, WallTime time = WallTime::min());
  /// Checks the newest samples of the episodes whose firing has ended, and ends those whose probe
  /// wrote nothing. Returns when to call it again.
  MonotonicTime poll(const program::Catalog& catalog);
  FiringLimiter& get_limiter() { return limiter_; }
  InputEvaluator& get_inputs() { return inputs_; }
  /// Whether the pickup delay of `rule` runs for the sensor `key`, and ends after `sampled_at`. A
  /// computed one counts as ended.
  bool is_pickup_running(ByteView key, const program::Rule& rule, WallTime sampled_at);

 private:
  /// The row of a rule with inputs at the present event.
  struct InputRow {
    const program::Rule* rule = nullptr;
    std::vector<program::Datum> cells;
    program::Match match = program::Match::kFalse;
  };

  /// Returns nullptr unless `rule` has inputs, and applies to the sensor of the present event.
  [[nodiscard]] const InputRow* find_input_row(const program::Rule& rule) const;
  /// The row of a `rule` that the present event has matched or failed.
  [[nodiscard]] const program::Datum* get_cells(const program::Rule& rule) const {
    return rule.code->inputs ? find_input_row(rule)->cells.data() : cells_.data();
  }
  /// Whether `episode` outlasts an event that does not satisfy its rule's condition.
  [[nodiscard]] bool awaits_reset(const state::Episode& episode, const RowEvent& event) const;
  void match_input_rules(const RowEvent& event, std::vector<const program::Rule*>& failed_rules);
  [[nodiscard]] bool is_probe_due(const program::Rule& rule, const state::Episode& episode,
                                  const RowEvent& event) const;
  [[nodiscard]] bool is_repeat_due(const program::Rule& rule, const state::Episode& episode,
                                   const RowEvent& event) const;
  /// Fills `cells_`, `input_rows_` and `matching_rules_`, and returns the rules whose condition
  /// cannot be evaluated.
  std::vector<const program::Rule*> match_rules(const RowEvent& event);
  /// Records an aborted firing for each of `rules` that did not fail at the row's previous event.
  void report_condition_errors(const RowEvent& event, std::span<const program::Rule* const> rules);
  /// Records the outcomes of the firings that the limiter has skipped for `event`.
  void report_skipped_firings(const RowEvent& event);
  bool apply_rules(const RowEvent& event, bool may_have_episodes);
  /// Whether `episode` is from a backup, and its sensor's first sample could still continue it.
  [[nodiscard]] bool awaits_restored_sensor(const state::Episode& episode) const;
  /// Whether `episode` was opened for an earlier condition than the one that `event` shows.
  [[nodiscard]] bool is_outdated(const state::Episode& episode, const RowEvent& event) const;
  /// Returns whether any of the episodes whose rule does not match stays open.
  bool end_unmatched_episodes(const RowEvent& event);
  void end_episode(ByteView key, program::RuleId rule);
  /// `episode` is nullptr if `rule` has none on the event's row.
  void apply_rule(const program::Rule& rule, const state::Episode* episode, const RowEvent& event);
  /// For a sample that an until_committed rule skips, because a firing has no outcome.
  void skip_sample(const program::Rule& rule, const state::Episode& episode, const RowEvent& event);
  /// Returns nullopt if the site sheds the probe.
  std::optional<state::Firing> make_probe(const program::Rule& rule, const state::Episode& episode,
                                          const RowEvent& event);
  /// Ends the episodes of the expiry rules that are disarmed or disabled.
  void end_inactive_episodes(const RowEvent& event);
  /// Starts the `pickup_delay` of an episode that has not fired, or returns whether it has passed.
  bool advance_pickup(const program::Rule& rule, const state::Episode* episode,
                      const RowEvent& event);
  /// `episode` is nullptr unless the policy is until_committed. Returns the error of an option that
  /// cannot be evaluated.
  std::optional<Error> attach_hold_off(const program::Rule& rule, const RowEvent& event,
                                       const state::Episode* episode,
                                       txn::FiringOrigin& origin) const;
  enum class FiringKind : std::uint8_t { kFirst, kRepeat, kRenewal };
  void fire_rule(const program::Rule& rule, const RowEvent& event, FiringKind kind);
  /// Logs the firing, and starts it or records `error`.
  void submit_root(const program::Rule& rule, SensorFiring root, std::optional<Error> error);
  enum class RootKind : std::uint8_t { kFiring, kProbe };
  /// Returns the error of an action that cannot be evaluated. `episode` is as for
  /// attach_hold_off().
  std::optional<Error> make_root(const program::Rule& rule, const RowEvent& event,
                                 const state::Episode* episode, RootKind kind, SensorFiring& root);
  [[nodiscard]] txn::FiringOrigin make_origin(const program::Rule& rule, const RowEvent& event,
                                              const program::Trigger& trigger) const;
  /// Applies `rule` to the row's newest sample, if that is fresh and later than `checked_at`.
  void check_newest_sample(const program::Catalog& catalog, ByteView key, program::RuleId rule,
                           WallTime checked_at);
  /// For an episode that one of its members has changed, or that this term has inherited.
  void review_episode(const program::Catalog& catalog, ByteView key, program::RuleId rule);
  /// As check_newest_sample(), after a firing that has missed its deadline.
  void retry_missed_deadline(const program::Catalog& catalog, ByteView key, program::RuleId rule,
                             WallTime last_fired_at);
  void apply_probe(const program::Catalog& catalog, ProbedSample sample);
  /// Whether a firing of `episode` or a descendant has neither an outcome nor an unknown one.
  [[nodiscard]] bool is_running(ByteView key, const state::Episode& episode) const;
  /// For a sample of an `episode` for which is_probe_due() holds. Returns that episode, which it
  /// may have reset, or nullptr if the sample must not fire.
  const state::Episode* probe_sample(const program::Rule& rule, const state::Episode& episode,
                                     const RowEvent& event);
  /// Ends the episode if it has a failure and its sensor has been silent for too long.
  void check_failed_episode(const program::Catalog& catalog, ByteView key, program::RuleId rule);
  void list_inherited_episodes();
  /// Whether any next sample of the sensor `key` would end `episode`.
  [[nodiscard]] bool is_abandoned(const program::Catalog& catalog, ByteView key,
                                  const state::Episode& episode) const;
  /// While episodes are short of memory, ends some abandoned ones. Returns whether it found any.
  bool end_abandoned_episodes(const program::Catalog& catalog);

  site::LeaderContext& context_;
  txn::FiringFactory& firings_;
  txn::Coordinator& coordinator_;
  FiringOrder& order_;
  EpisodeView view_{context_};
  EpisodeProber prober_{coordinator_};
  FiringLimiter limiter_{context_, coordinator_.get_admission()};
  ChildEscalator escalator_{coordinator_, order_};
  FailureReporter reporter_{context_, firings_};
  InputEvaluator inputs_{context_};
  IdleKeys idle_keys_;
  /// See ProbeAction::kDefer. Their episodes do not fire meanwhile.
  absl::flat_hash_map<EpisodeId, ProbedSample> deferred_probes_;
  absl::flat_hash_map<EpisodeId, ProbeHistory> probe_histories_;
  /// For each episode: the latest sample that has fired late, after a missed deadline.
  absl::flat_hash_map<EpisodeId, WallTime> aged_retries_;
  /// The row of the present event.
  std::vector<program::Datum> cells_;
  std::vector<InputRow> input_rows_;
  std::vector<const program::Rule*> matching_rules_;
  /// For each row: the rules whose condition failed at its latest event in this term.
  absl::flat_hash_map<program::Key, std::vector<program::RuleId>> failed_conditions_;
  /// The episodes that may have skipped a sample while a firing ran.
  std::deque<std::pair<program::Key, program::RuleId>> settled_episodes_;
  /// The next slot of ShardState::episodes that this term has not looked at.
  std::optional<std::size_t> inherited_cursor_ = 0;
  /// The next slot and time for end_abandoned_episodes().
  std::size_t sweep_cursor_ = 0;
  MonotonicTime next_sweep_at_;
};

}  // namespace firmdb::rules
