// Fires the rules whose condition holds for a row, as their episodes and repeat policies allow.
#pragma once

#include <deque>

#include "txn/coordinator.h"

namespace firmdb::rules {

/// The criticality of a rule's transaction if the rule gives none, or NULL.
inline constexpr Criticality kDefaultRuleCriticality = 8;
/// The deadline of an expiry or timer rule that gives none.
inline constexpr Duration kDefaultRuleDeadline = std::chrono::seconds(1);

struct RowEvent {
  const program::Catalog& catalog;
  const program::Table& table;
  program::RuleEvent kind;
  ByteView key;
  const Row& row;
  WallTime time;
  /// For a reading: its timestamp.
  Timestamp version{};
};

class EpisodeTracker {
 public:
  EpisodeTracker(site::LeaderContext& context, txn::FiringFactory& firings,
                 txn::Coordinator& coordinator)
      : context_(context), firings_(firings), coordinator_(coordinator) {}

  /// Ends the row's episodes whose rule no longer holds, and fires the rules that are due.
  /// `may_have_episodes` is false if the row is known to have none. Returns whether any rule
  /// matches `event`, and so has an open episode.
  bool handle_event(const RowEvent& event, bool may_have_episodes = true);

 private:
  /// A row's episodes after the records that are appended but not applied.
  struct AppendedEpisodes {
    state::RowEpisodes row;
    site::Barrier applied;
  };

  state::RowEpisodes* find_episodes(ByteView key);
  void append_record(const state::EpisodeRecord& record);
  void fire_rule(const program::Rule& rule, const RowEvent& event);
  [[nodiscard]] txn::FiringOrigin make_origin(const program::Rule& rule, const RowEvent& event,
                                              const program::Trigger& trigger) const;

  site::LeaderContext& context_;
  txn::FiringFactory& firings_;
  txn::Coordinator& coordinator_;
  absl::flat_hash_map<program::Key, AppendedEpisodes> appended_;
  std::deque<std::pair<site::Barrier, program::Key>> append_order_;
  std::vector<const program::Rule*> matching_rules_;
};

}  // namespace firmdb::rules
