// Firings and episodes as data formats 3 and 4 store them, with positions instead of idempotency
// keys. Never change a field: stored data has this layout.
#pragma once

#include "state/shard_state.h"

namespace firmdb::migration::format4 {

/// A position names a child of an episode's root with its descendants, except for these two.
inline constexpr std::int32_t kRootPosition = -1;
inline constexpr std::int32_t kHandoffPosition = -2;
using Positions = std::vector<std::int32_t>;

struct RetryState {
  Positions failed_positions;
  Positions unknown_positions;
  Bytes plan;
};

/// Format 3 has only these fields.
struct BasicEpisode {
  std::uint32_t rule = 0;
  WallTime started_at;
  WallTime last_fired_at;
  std::uint32_t unsettled_count = 0;
  /// A child has failed at an unknown position.
  bool needs_retry = false;
  Positions committed_positions;
  state::EpisodeKind kind = state::EpisodeKind::kLive;
};

struct Episode {
  BasicEpisode basic;
  RetryState retry;
  std::optional<WallTime> written_at;
  /// Not empty if children from before a renewal have failed.
  Bytes suspended_retry;
  bool is_interrupted = false;
  bool has_all_writes = false;
  std::uint32_t definition_hash = 0;
  Bytes skipped_sample;
};

struct HandedFamilyItem {
  TransactionId id;
  std::uint64_t sequence = 0;
  bool is_root = false;
  Episode progress;
};

/// Format 3 has only these fields.
struct BasicLink {
  Bytes key;
  std::uint32_t rule = 0;
  WallTime started_at;
  std::int32_t position = kRootPosition;
  Positions committed_positions;
};

struct LinkExtension {
  RetryState retry;
  std::optional<TransactionId> contingency_id;
  bool is_handed_over = false;
  bool is_result_unknown = false;
  Positions overdue_positions;
  state::FamilyId family = 0;
  std::vector<state::Fence> fences;
};

struct ExtendedLink {
  BasicLink basic;
  LinkExtension extension;
};

struct NoLink {};

struct Lineage {
  program::CatalogVersion catalog_version = 0;
  WallTime data_deadline;
  std::int32_t descendant_budget = 0;
  std::uint32_t root_rule = 0;
  Duration step_offset{};
  Bytes options;
};

struct Contingency {
  TransactionId id;
  Bytes description;
  Duration reserve{};
};

struct Firing {
  TransactionId id;
  Bytes description;
  Lineage lineage;
  std::variant<NoLink, BasicLink, ExtendedLink> episode;
  std::optional<Contingency> contingency;
  std::uint64_t handoff_sequence = 0;
  Bytes sample;
};

struct Completion {
  Bytes description;
  Bytes output;
  std::vector<Firing> children;
  std::string shadow_writes;
  Bytes samples;
  std::vector<program::ArmingChange> arming_changes;
};

/// Its slots' completions have the layout above.
struct BlockRecord {
  state::BlockHeader header;
  absl::InlinedVector<state::ShardSlots, 8> participants;
  ByteView slots;
};

/// Its layout is the current one, but an episode that it ends reports nothing.
struct EpisodeRecord {
  state::EpisodeRecord record;
};

struct FinishRecord {
  TransactionId id;
  state::Verdict verdict;
  Completion completion;
};

struct HandoffRecord {
  ShardId source{};
  Firing firing;
};

struct HandoffProgressRecord {
  TransactionId id;
  Episode progress;
};

struct HandoffUnknownRecord {
  TransactionId id;
  std::optional<Episode> progress;
};

struct HomeBlockItem {
  state::BlockId id;
  BlockRecord block;
  std::vector<std::uint32_t> offsets;
  state::BlockBallots ballots;
  state::SlotMask unknown_slots = 0;
};

struct FiringItem {
  TransactionId id;
  Firing firing;
};

struct BasicEpisodesItem {
  ByteView key;
  std::vector<BasicEpisode> episodes;
};

struct EpisodesItem {
  ByteView key;
  std::vector<Episode> episodes;
};

// These convert a record or an item, and apply it.
void load_retired(state::ShardState& shard, const EpisodeRecord& record);
void load_retired(state::ShardState& shard, Firing& record);
void load_retired(state::ShardState& shard, BlockRecord& record);
void load_retired(state::ShardState& shard, FinishRecord& record);
void load_retired(state::ShardState& shard, HandoffRecord& record);
void load_retired(state::ShardState& shard, const HandoffProgressRecord& record);
void load_retired(state::ShardState& shard, const HandoffUnknownRecord& record);
void load_retired(state::ShardState& shard, HomeBlockItem& item);
void load_retired(state::ShardState& shard, FiringItem& item);
void load_retired(state::ShardState& shard, const BasicEpisodesItem& item);
void load_retired(state::ShardState& shard, const EpisodesItem& item);
void load_retired(state::ShardState& shard, const HandedFamilyItem& item);

}  // namespace firmdb::migration::format4
