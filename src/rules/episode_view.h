// A site's episodes after the records that its leader has appended, including unapplied ones.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "program/catalog.h"
#include "site/leader_context.h"

namespace firmdb::rules {

class EpisodeView {
 public:
  explicit EpisodeView(site::LeaderContext& context) : context_(context) {}

  /// These may return nullptr. An unapplied root is not counted as running.
  /// A result is valid until the next call.
  state::RowEpisodes* find_episodes(ByteView key);
  const state::Episode* find_episode(ByteView key, program::RuleId rule);
  void append_record(const state::EpisodeRecord& record);
  /// At least the number of episodes that are open in this view only.
  std::size_t count_unapplied_records() {
    drop_applied();
    return append_order_.size();
  }

 private:
  /// One rule's episode on a row, until its last record is applied. The row's other episodes are
  /// not copied, because outcomes change them meanwhile.
  struct Appended {
    /// nullopt if it has ended.
    std::optional<state::Episode> episode;
    site::Barrier applied;
  };

  void drop_applied();

  site::LeaderContext& context_;
  absl::flat_hash_map<program::Key, absl::btree_map<program::RuleId, Appended>> appended_;
  std::deque<std::tuple<site::Barrier, program::Key, program::RuleId>> append_order_;
  state::RowEpisodes merged_;
};

}  // namespace firmdb::rules
