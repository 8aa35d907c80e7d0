// The open episodes of each row, and what the transactions of their firings have done.
#pragma once

#include <bit>
#include <vector>

#include "state/records.h"
#include "state/stable_map.h"

namespace firmdb::state {

struct RowEpisodes {
  absl::InlinedVector<Episode, 1> episodes;

  Episode* find_episode(std::uint32_t rule);
  void apply_record(const EpisodeRecord& record);
  /// It depends only on their number.
  [[nodiscard]] std::size_t estimate_bytes() const {
    return episodes.empty() ? 0 : std::bit_ceil(episodes.size()) * sizeof(Episode);
  }
};

/// A firing with an EpisodeLink that another site has handed to this one, from its outcome until
/// that site has logged the result.
struct HandedFamily {
  /// Firing::handoff_sequence.
  std::uint64_t sequence = 0;
  /// It has kRootPosition, so `progress` started as a copy of its episode.
  bool is_root = false;
  Episode progress;

  [[nodiscard]] bool has_ended() const {
    return progress.unsettled_count == 0 && progress.retry.unknown_positions.empty();
  }
  [[nodiscard]] FiringResult get_result() const;
};

using EpisodeMap = StableMap<program::Key, RowEpisodes, ByteView>;
using HandedFamilyMap = StableMap<TransactionId, HandedFamily>;

/// Counts a firing with an EpisodeLink, a member, in its episode or its HandedFamily. It ignores
/// any other firing, and one whose episode has ended.
class MemberCounter {
 public:
  MemberCounter(EpisodeMap& episodes, HandedFamilyMap& families)
      : episodes_(episodes), families_(families) {}

  /// Call it before the other functions for a firing that ends at its home.
  void prepare_outcome(const Firing& firing);
  /// Takes the plan out of the link of `child`.
  void add_child(const Firing& parent, Firing& child);
  /// Records the failure of a firing whose contingency replaces it as a member.
  void record_failure(const Firing& firing);
  void settle_member(const Firing& firing, FiringResult result);
  /// Settles a root that had another home by the `progress` of its HandedFamily.
  void settle_root(const Firing& root, const Episode& progress);
  /// For a root with another home whose result is unknown only for some of its children.
  void adopt_progress(Firing& root, const Episode& progress);
  /// Call it before LinkExtension::is_result_unknown is set.
  void mark_unknown(const Firing& firing);

 private:
  Episode* find_progress(const Firing& firing);
  /// Returns the episode of a firing whose policy is not until_committed, or nullptr.
  Episode* find_uncounted_episode(const Firing& firing);
  void record_interruption(const Firing& firing);
  /// Remembers that a firing of another policy may have written, in case its rule is replaced.
  void record_uncounted_write(const Firing& firing);

  EpisodeMap& episodes_;
  HandedFamilyMap& families_;
};

}  // namespace firmdb::state
