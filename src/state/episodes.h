// The open episodes of each row, and what the transactions of their firings have done.
#pragma once

#include <deque>
#include <vector>

#include "state/records.h"
#include "state/stable_map.h"

namespace firmdb::state {

struct ShardState;

/// For each call of ShardState::collect_episodes().
inline constexpr std::size_t kCollectedEpisodeSlots = 2;

struct RowEpisodes {
  absl::InlinedVector<Episode, 1> episodes;
  /// Not stored: the estimate_bytes() that RowStore::get_episode_bytes() includes.
  std::size_t counted_bytes = 0;

  Episode* find_episode(std::uint32_t rule);
  /// Returns the episode that `record` ends or renews. Passes the failures that it abandons in an
  /// open one to `abandon`.
  std::optional<Episode> apply_record(const EpisodeRecord& record, AbandonCallback abandon);
  /// Includes their keys and unused capacity, so it can differ between replicas.
  [[nodiscard]] std::size_t estimate_bytes() const;

  friend void encode_to(ByteWriter& writer, const RowEpisodes& row) {
    firmdb::encode_to(writer, row.episodes);
  }
  friend void decode_from(ByteReader& reader, RowEpisodes& row) {
    firmdb::decode_from(reader, row.episodes);
  }
};

/// An episode that has ended before all of its members had results. Those may still fail or write,
/// which decides what is reported.
struct EndedEpisode {
  program::Key sensor;
  Episode episode;
};

/// A firing with an EpisodeLink that another site has handed to this one, from its outcome until
/// that site has logged the result.
struct HandedFamily {
  /// Firing::handoff_sequence.
  std::uint64_t sequence = 0;
  /// It is the root of an episode. Otherwise `progress.root` stands for all of its members.
  bool is_root = false;
  /// EpisodeLink::rule is not 0, so its source needs its failures.
  bool is_counted = false;
  /// As in Episode.
  bool is_interrupted = false;
  /// Of this firing alone.
  EpisodeProgress progress;

  [[nodiscard]] bool has_ended() const {
    return !progress.is_running() && !progress.has_unknown_member();
  }
  [[nodiscard]] FiringResult get_result() const;
};

using EpisodeMap = StableMap<program::Key, RowEpisodes, ByteView>;
/// Its key is the encoded sensor, rule and start.
using EndedEpisodeMap = StableMap<Bytes, EndedEpisode, ByteView>;
using HandedFamilyMap = StableMap<TransactionId, HandedFamily>;

/// Counts a firing with an EpisodeLink, a member, in its episode or its HandedFamily, and ignores
/// any other firing. It adds the failures that will not be retried to
/// ShardState::abandoned_actions.
class MemberCounter {
 public:
  explicit MemberCounter(ShardState& state) : state_(state) {}

  void apply_record(const EpisodeRecord& record);
  /// For an episode of `sensor` that the caller has removed from its row.
  void end_episode(ByteView sensor, Episode episode);

  /// For a firing that a rule of this site has fired.
  void add_root(const Firing& root);
  /// Call it before the functions below for a firing that ends at its home.
  void prepare_outcome(const Firing& firing);
  /// Precedes add_child().
  void record_commit(const Firing& firing);
  void add_child(const Firing& child);
  /// With `has_contingency`, that replaces `firing` as a member, and settle_member() does not
  /// follow.
  void record_failure(const Firing& firing, Reason reason, bool has_contingency);
  void settle_member(const Firing& firing, FiringResult result);
  /// Settles a firing that had another home by the `progress` of its HandedFamily.
  void settle_handoff(const Firing& firing, const EpisodeProgress& progress);
  /// For a root with another home whose result is unknown only for some of its children.
  void adopt_progress(Firing& root, const EpisodeProgress& progress);
  /// Call it before LinkExtension::is_result_unknown is set.
  void mark_unknown(const Firing& firing);

  /// Returns nullptr if `rule` has no episode on the row. The caller may change the result.
  Episode* find_episode(ByteView key, std::uint32_t rule);
  /// Returns the rows whose episodes may have changed since the last call.
  absl::InlinedVector<RowEpisodes*, 4> take_updated_rows() {
    return std::exchange(updated_rows_, {});
  }

 private:
  /// Where a member is counted. `results` is nullptr if that is nowhere.
  struct Account {
    EpisodeProgress* progress = nullptr;
    MemberResults* results = nullptr;
    /// nullptr in a HandedFamily.
    Episode* episode = nullptr;
    EndedEpisode* ended = nullptr;
  };

  Account find_account(const Firing& firing);
  /// Follows each change of the results of `key`. It may erase `account.ended`.
  void collect_failures(const Account& account, ByteView sensor, ByteView key);
  void add_abandoned_action(ByteView sensor, const Episode& episode, ByteView key,
                            const Failure& failure, AbandonCause cause);
  /// Returns the episode of a firing whose policy is not until_committed, or nullptr.
  Episode* find_uncounted_episode(const Firing& firing);
  void record_interruption(const Firing& firing);
  /// Keeps a `once` rule due if `firing` has failed for a `reason` that may pass.
  void record_uncounted_failure(const Firing& firing, Reason reason);
  /// Returns the scope of `root`, or the default one before cluster version 8.
  [[nodiscard]] const RetryScope& get_scope(const Firing& root) const;
  /// Remembers that a firing of another policy may have written, in case its rule is replaced.
  void record_uncounted_write(const Firing& firing);

  ShardState& state_;
  absl::InlinedVector<RowEpisodes*, 4> updated_rows_;
};

}  // namespace firmdb::state
