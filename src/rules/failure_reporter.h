// Logs a `retry_abandoned` outcome for each failure that its episode will not retry. The replicated
// state queues those failures, so a failover loses none, but only a leader has the catalog that
// names their rules and sensors. It also reports the probes that leave an episode undecided.
#pragma once

#include "rules/episode_prober.h"
#include "txn/firing_factory.h"

namespace firmdb::rules {

/// How the outcomes and firmdb_failed_actions name a key of an episode.
struct ActionName {
  std::string procedure;
  /// Empty if the key is the procedure alone.
  std::string key;
  /// nullopt for the rule's transaction.
  std::optional<SiteId> site;
};

/// `key` is empty for the transaction of `rule`, which is nullptr if it has been dropped.
ActionName make_action_name(const program::Rule* rule, ByteView key);

class FailureReporter {
 public:
  FailureReporter(site::LeaderContext& context, txn::FiringFactory& firings)
      : context_(context), firings_(firings) {}

  /// Appends at most `max_count` reports, once the previous ones are applied.
  void poll(const program::Catalog& catalog, std::size_t max_count);

  /// Continues the search, which each catalog version starts, for episodes of dropped rules that
  /// have a failure. The caller must end them: no sample may follow.
  std::vector<std::pair<program::Key, program::RuleId>> find_dropped_episodes(
      const program::Catalog& catalog);
  [[nodiscard]] bool is_searching() const { return next_slot_.has_value(); }

  /// For a `sample` whose probe has a `failure`, or else a write. Reports the first of consecutive
  /// failures, and the first write after them, which may belong to a new overload.
  void report_probe(const program::Catalog& catalog, const ProbedSample& sample,
                    const std::optional<ProbeFailure>& failure);

  /// Makes take_due_episodes() return an episode with a failure after a few seconds. Its sensor may
  /// have fallen silent, so that no sample ends it.
  void watch_episode(ByteView sensor, program::RuleId rule);
  std::vector<EpisodeId> take_due_episodes(std::size_t max_count);
  [[nodiscard]] MonotonicTime get_next_time() const {
    return watch_queue_.empty() ? MonotonicTime::max() : watch_queue_.front().first;
  }

  void on_episode_ended(ByteView sensor, program::RuleId rule) {
    if (!probe_failures_.empty()) [[unlikely]] {
      probe_failures_.erase({program::Key(sensor), rule});
    }
  }

 private:
  /// `message` follows the sensor's name.
  state::AbandonRecord make_record(const program::Catalog& catalog,
                                   const state::AbandonedAction& action, const ActionName& name,
                                   const std::string& message);
  void append_report(const state::AbandonRecord& record);

  site::LeaderContext& context_;
  txn::FiringFactory& firings_;
  site::Barrier applied_;
  /// For each episode whose latest probe has failed. A new leader reports the next failure again.
  absl::flat_hash_map<std::pair<program::Key, program::RuleId>, ProbeFailure> probe_failures_;
  std::deque<std::pair<MonotonicTime, EpisodeId>> watch_queue_;
  absl::flat_hash_set<EpisodeId> watched_episodes_;
  program::CatalogVersion searched_version_ = 0;
  std::optional<std::size_t> next_slot_;
};

}  // namespace firmdb::rules
