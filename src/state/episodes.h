// The open episodes of each row, and what the transactions of their firings have done.
#pragma once

#include <vector>

#include "state/records.h"
#include "state/stable_map.h"

namespace firmdb::state {

struct RowEpisodes {
  absl::InlinedVector<Episode, 1> episodes;
  /// Not stored: the estimate_bytes() that RowStore::get_episode_bytes() includes.
  std::size_t counted_bytes = 0;

  Episode* find_episode(std::uint32_t rule);
  void apply_record(const EpisodeRecord& record);
  /// Includes their retry plans and unused capacity, so it can differ between replicas.
  [[nodiscard]] std::size_t estimate_bytes() const;

  friend void encode_to(ByteWriter& writer, const RowEpisodes& row) {
    firmdb::encode_to(writer, row.episodes);
  }
  friend void decode_from(ByteReader& reader, RowEpisodes& row) {
    firmdb::decode_from(reader, row.episodes);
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

  /// Returns nullptr if `rule` has no episode on the row. The caller may change the result.
  Episode* find_episode(ByteView key, std::uint32_t rule);
  /// Returns the rows whose episodes may have changed since the last call.
  absl::InlinedVector<RowEpisodes*, 4> take_updated_rows() {
    return std::exchange(updated_rows_, {});
  }

 private:
  Episode* find_progress(const Firing& firing);
  /// Returns the episode of a firing whose policy is not until_committed, or nullptr.
  Episode* find_uncounted_episode(const Firing& firing);
  void record_interruption(const Firing& firing);
  /// Remembers that a firing of another policy may have written, in case its rule is replaced.
  void record_uncounted_write(const Firing& firing);

  EpisodeMap& episodes_;
  HandedFamilyMap& families_;
  absl::InlinedVector<RowEpisodes*, 4> updated_rows_;
};

}  // namespace firmdb::state
