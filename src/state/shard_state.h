// Everything that a shard replicates. apply_records() is a deterministic function of the log; a
// leader additionally holds unlogged samples, which it discards when it stops leading.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>

#include "base/engine_options.h"
#include "state/applied_scripts.h"
#include "state/arming_store.h"
#include "state/boot_table.h"
#include "state/catalog_log.h"
#include "state/commit_ledger.h"
#include "state/decided_blocks.h"
#include "state/episodes.h"
#include "state/event_store.h"
#include "state/firing_store.h"
#include "state/first_writes.h"
#include "state/held_records.h"
#include "state/outcome_store.h"
#include "state/state_digest.h"
#include "state/vote_store.h"

namespace firmdb::state {

/// Numbers the firings exchanged with one other site, so that each is taken over exactly once.
struct HandoffChannel {
  std::uint64_t sent_count = 0;
  /// Every lower sequence was received.
  std::uint64_t received_prefix = 0;
  /// The received sequences above `received_prefix`, sorted.
  std::vector<std::uint64_t> received_sequences;

  /// Returns false if `sequence` was received before.
  bool mark_received(std::uint64_t sequence);
};

using CursorMap = absl::btree_map<std::string, Cursor>;
/// By cursor. One that it lacks follows all tables.
using CursorTableMap = absl::btree_map<std::string, TableFilter>;

/// Told of each applied record that a leader acts on. It may append records, and add unlogged
/// readings, but must not otherwise change the state.
class StateObserver {
 public:
  virtual ~StateObserver() = default;

  /// Precedes the calls for `records`.
  virtual void prefetch_records(std::span<const Record> /*records*/) const {}
  virtual void on_vote_logged(const VoteRecord& /*record*/) {}
  virtual void on_resolution_logged(const ResolveRecord& /*record*/) {}
  /// The row of write `index` of the ApplyRecord that is being applied, or nullptr to look it up.
  [[nodiscard]] virtual RowEntry* find_written_row(std::size_t /*index*/) const { return nullptr; }
  virtual void on_writes_applied(std::size_t /*write_count*/) {}
  /// A later sample may have registered the sensor again.
  virtual void on_sensor_retired(ByteView /*key*/) {}
  virtual void on_block_logged(const BlockId& /*id*/) {}
  /// Called for each group of the record's slots that share a `state` afterwards, unless home has
  /// chosen their outcome.
  virtual void on_ballot_logged(const BallotRecord& /*record*/, SlotMask /*slots*/,
                                const DeciderState& /*state*/) {}
  /// The on_outcome_logged() of each committed slot follows.
  virtual void on_slots_chosen(const BlockId& /*id*/, SlotMask /*slots*/,
                               const DeciderState& /*state*/) {}
  /// Follows on_slots_chosen() for committed slots whose outcome waits for a ResultRecord.
  virtual void on_results_awaited(const BlockSlots& /*slots*/) {}
  virtual void on_block_forgotten(const BlockId& /*id*/) {}
  /// Precedes the on_firing_logged() calls for the children of `batch`. Returns false if it needs
  /// none of them.
  virtual bool prepare_children(const FiringBatch& /*batch*/) { return true; }
  /// Not called for a rule's firing whose home is this site.
  virtual void on_firing_logged(const Firing& /*firing*/) {}
  virtual void on_firing_expected(const ExpectedFiring& /*firing*/) {}
  /// The handoff of firing `id` has arrived after its RefusalRecord.
  virtual void on_handoff_discarded(const TransactionId& /*id*/) {}
  /// Only for a firing with an EpisodeLink. Its children and its contingency are logged first.
  /// One whose result is overdue ends twice, the second time with Firing::is_result_unknown().
  virtual void on_firing_ended(const Firing& /*firing*/) {}
  /// Precedes the on_outcome_logged() calls of a group of siblings that commit together.
  virtual void prefetch_outcome(const Firing& /*firing*/) const {}
  virtual void on_outcome_logged(const TransactionId& /*id*/, const Verdict& /*verdict*/,
                                 ByteView /*encoded_decision*/) {}
};

class FollowerObserver final : public StateObserver {
  bool prepare_children(const FiringBatch& /*batch*/) override { return false; }
};

struct ShardState;
/// Consumes one record or snapshot item whose tag only earlier data formats have, and applies its
/// translation. Sets `reader` to failed if the tag is unknown.
using RetiredLoader = void (*)(ShardState& state, ByteReader& reader);

struct ShardState {
  ShardState(ShardId own_shard, const EngineOptions& options);
  ShardState(const ShardState&) = delete;
  ShardState& operator=(const ShardState&) = delete;

  void apply_records(ByteView encoded, StateObserver& observer,
                     RetiredLoader apply_retired = nullptr);
  void apply_catalog_chunk(CatalogChunk chunk);
  /// Adds the episodes of a row from a snapshot.
  void load_episodes(ByteView key, RowEpisodes row);
  /// Updates RowStore::get_episode_bytes() after a change of `row`, an element of `episodes`.
  void count_episodes(RowEpisodes& row);
  /// Frees the episodes of dropped tables in the next `slot_count` slots.
  void collect_episodes(std::size_t slot_count);
  void set_stream_origins(const StreamOriginRecord& origins);
  void renumber_streams(const StreamOriginRecord& origins);
  /// That of this shard's files, which its replicas and clients compare.
  [[nodiscard]] Incarnation get_disk_incarnation() const {
    return recovery.disk_incarnation != 0 ? recovery.disk_incarnation
                                          : incarnations.get_incarnation(shard);
  }
  /// Above the sequences of the handoffs that either shard's earlier generations have exchanged.
  [[nodiscard]] std::uint64_t get_first_handoff_sequence(ShardId peer) const {
    return std::uint64_t{std::max(recovery.get_generation(shard), recovery.get_generation(peer))}
           << 44U;
  }
  HandoffChannel& get_handoff_channel(ShardId peer);
  HeldRecords& get_held(bool is_outcomes) { return is_outcomes ? held_outcomes : held_changes; }
  [[nodiscard]] const HeldRecords& get_held(bool is_outcomes) const {
    return is_outcomes ? held_outcomes : held_changes;
  }

  const ShardId shard;
  VersionRecord version;
  DigestChecker digests;
  IncarnationTable incarnations;
  RecoveryState recovery;
  RecoveryClaim recovery_claim;
  SiteHistory history;
  ClockRecord clock;
  BootTable boot;
  /// The latest one.
  RetentionRecord retention;
  CatalogLog catalog;
  AppliedScripts scripts;
  /// The highest RoleVersionRecord::version.
  program::CatalogVersion min_role_version = 0;
  ArmingStore arming;
  RowStore rows;
  /// Not replicated: for a recovery's replay, in which a DROP TABLE may be uncommitted.
  bool keeps_dropped_tables = false;
  /// Encoded protocol::ChangeRecord values.
  RecordRing changes;
  VoteStore votes{rows, changes, version.active, clock.step_offset};
  StableMap<BlockId, HomeBlock> home_blocks;
  StableMap<BlockId, AwaitedResults> awaited_results;
  BlockMap<WitnessedBlock> witnessed_blocks;
  WatermarkTable watermarks;
  CommitLedger ledger;
  /// Firings without an outcome, and those whose handoff is not done.
  FiringStore firings;
  StableMap<TransactionId, ExpectedFiring> expected_firings;
  /// The firings that have an UnorderedRecord.
  absl::btree_set<TransactionId> unordered_firings;
  FenceTable fences;
  EpisodeMap episodes;
  /// Not replicated: the next slot for collect_episodes().
  std::size_t episode_cursor = 0;
  /// Not replicated.
  FirstWrites first_writes;
  EndedEpisodeMap ended_episodes;
  /// Oldest first.
  std::deque<AbandonedAction> abandoned_actions;
  HandedFamilyMap handed_families;
  absl::btree_map<ShardId, HandoffChannel> handoff_channels;
  OutcomeStore outcomes;
  EventStore events;
  CursorMap cursors;
  CursorTableMap cursor_tables;
  CursorPolicy cursor_policy;
  HeldRecords held_changes;
  HeldRecords held_outcomes;
  /// Not replicated: the parts so far of the snapshot items that restore_chunk() is loading.
  Bytes snapshot_fragments;
};

}  // namespace firmdb::state
