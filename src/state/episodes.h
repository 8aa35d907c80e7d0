// The open episodes of one row.
#pragma once

#include <vector>

#include "state/records.h"

namespace firmdb::state {

struct RowEpisodes {
  absl::InlinedVector<Episode, 1> episodes;

  Episode* find_episode(std::uint32_t rule);
  void apply_record(const EpisodeRecord& record);
  /// Counts a new child of the linked episode's root. An ended episode is ignored.
  void add_member(const EpisodeLink& link);
  /// Notes the outcome of the linked episode's root or of a child. An ended episode is ignored.
  void settle_member(const EpisodeLink& link, bool is_committed);
};

}  // namespace firmdb::state
