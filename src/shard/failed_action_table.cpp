#include "shard/failed_action_table.h"

#include "program/rule_set.h"
#include "rules/failure_reporter.h"
#include "state/step_members.h"

namespace firmdb::shard {
namespace {

using participant::SystemScan;
using state::KeyState;

/// Each call adds the keys of one sensor's open episodes, or of one that has ended.
class FailedActionGenerator {
 public:
  explicit FailedActionGenerator(TableSource source) : source_(std::move(source)) {}

  bool operator()(SystemScan& scan) {
    state::ShardState& state = source_.context.state;
    if (!has_visited_steps_) {
      next_slot_ = state.firings.visit_unpacked(next_slot_, [&](const state::Firing& firing) {
        if (const std::optional<state::EpisodeLink> link = state::decode_step_link(firing)) {
          ++step_counts_[{Bytes(link->key), link->rule, link->started_at, link->action_key}];
        }
      });
      has_visited_steps_ = next_slot_ == 0;
      return true;
    }
    if (!has_visited_open_episodes_) {
      next_slot_ = state.episodes.visit_slots(next_slot_, 1, [&](const state::RowEpisodes& row) {
        for (const state::Episode& episode : row.episodes) {
          add_episode(scan, state::EpisodeMap::get_key(row), episode);
        }
      });
      has_visited_open_episodes_ = next_slot_ == 0;
      return true;
    }
    next_slot_ = state.ended_episodes.visit_slots(
        next_slot_, 1,
        [&](const state::EndedEpisode& ended) { add_episode(scan, ended.sensor, ended.episode); });
    return next_slot_ > 0;
  }

 private:
  /// `is_partial`: another key has written.
  static bool is_listed(const state::MemberResults& results, bool is_partial) {
    const KeyState state = results.get_state();
    return state == KeyState::kUnknown ||
           (state == KeyState::kFailed && (is_partial || results.failure->needs_report()));
  }

  /// A delayed step counts as an unknown result, but is not overdue.
  [[nodiscard]] bool awaits_only_steps(ByteView sensor, const state::Episode& episode,
                                       const state::KeyProgress& entry) const {
    const auto steps =
        step_counts_.find({Bytes(sensor), episode.rule, episode.started_at, entry.key});
    return entry.results.unknown_count > 0 && steps != step_counts_.end() &&
           steps->second >= entry.results.unknown_count;
  }

  void add_episode(SystemScan& scan, ByteView sensor, const state::Episode& episode) {
    if (episode.kind == state::EpisodeKind::kShadow) {
      return;
    }
    if (is_listed(episode.progress.root, false)) {
      add_key(scan, sensor, episode, {.results = episode.progress.root});
    }
    for (const state::KeyProgress& entry : episode.progress.keys) {
      if (is_listed(entry.results, episode.progress.has_written) &&
          !awaits_only_steps(sensor, episode, entry)) {
        add_key(scan, sensor, episode, entry);
      }
    }
  }

  void add_key(SystemScan& scan, ByteView sensor, const state::Episode& episode,
               const state::KeyProgress& entry) {
    const program::Table* const table = source_.catalog->find_table(program::get_table_id(sensor));
    if (table == nullptr) {
      return;
    }
    const std::int64_t action_index = source_.to_site_number(next_action_index_++);
    scan.add_row(source_.make_key(action_index), [&] {
      const program::Rule* const rule = source_.catalog->rules->find_rule(episode.rule);
      const rules::ActionName name = rules::make_action_name(rule, entry.key);
      const std::optional<state::Failure>& failure = entry.results.failure;
      const bool is_failed = entry.results.get_state() == KeyState::kFailed;
      const bool has_cause = is_failed && failure->reason != Reason::kNone;
      return Row{
          source_.get_site(),
          action_index,
          rule != nullptr ? Value(rule->name) : Value(),
          table->name + program::format_row(decode_key(*table, source_.context.get_site(), sensor)),
          to_text(name.procedure),
          name.site ? Value(std::int64_t{*name.site}) : Value(),
          to_text(name.key),
          to_text(is_failed ? "failed" : "unknown"),
          has_cause ? to_text(to_string(failure->reason)) : Value(),
          has_cause && failure->id != TransactionId() ? Value(to_string(failure->id)) : Value(),
          entry.is_abandoned,
          source_.context.node.steps.to_site_time(episode.started_at)};
    });
  }

  TableSource source_;
  /// By sensor, rule, start of the episode and key.
  absl::btree_map<std::tuple<Bytes, std::uint32_t, WallTime, Bytes>, std::uint32_t> step_counts_;
  bool has_visited_steps_ = false;
  bool has_visited_open_episodes_ = false;
  std::size_t next_slot_ = 0;
  std::uint64_t next_action_index_ = 0;
};

}  // namespace

SystemScan::Generator make_failed_action_generator(const TableSource& source) {
  return FailedActionGenerator(source);
}

}  // namespace firmdb::shard
