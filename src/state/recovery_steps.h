// The requests that `firmdb site recover` sends to a shard's leader in a protocol::RecoveryStep.
// Each is idempotent. The field order of these structs is part of the wire format.
#pragma once

#include "state/commit_ledger.h"
#include "state/open_slots.h"

namespace firmdb::state {

/// Changes nothing.
struct SurveyStep {};

/// Answered by a LedgerPage.
struct LedgerStep {
  ShardId peer{};
  std::uint64_t first_index = 0;
};

/// Decides slots that have too few deciders left: at their home, or else at each participant.
struct SettleStep {
  std::vector<ResolveRecord> outcomes;
};

/// Makes a loading shard request the next part of what `donor` has.
struct CatchUpStep {
  ShardId donor{};
  program::CatalogVersion catalog_version = 0;
  std::uint64_t arming_sequence = 0;
  /// Otherwise the command sends the CatalogChunk values of that version.
  bool has_donor_catalog = true;
};

/// Changes nothing. Answered by ShardDetails.
struct DetailStep {};

/// For a new shard. Answered by ShardDetails.
struct ClaimStep {
  RecoveryClaim claim;
  /// The cluster's, which the shard needs in order to log `claim`.
  VersionRecord version;
};

/// Gives a loading shard what its source has besides the durable rows.
struct RestoreStep {
  /// As in protocol::RestoreEpisodes, but for rules that exist.
  std::vector<Row> rows;
  std::vector<program::CheckedChange> arming_changes;
  /// The source's last one, in which the predecessor's transaction ids have their deadlines.
  WallTime steady_time;
};

/// Aborts slots at their home, like a SettleStep. The source may have their writes, so their
/// transactions end, and the ledger lists them.
struct DiscardStep {
  std::vector<BlockSlots> slots;
};

struct RecoveryRequest {
  std::vector<ShardId> lost_shards;
  /// A shard refuses a step that settles, loads or admits unless its fence of each of `lost_shards`
  /// has these two.
  Generation generation = 0;
  std::uint64_t digest = 0;
  std::variant<SurveyStep, LedgerStep, ShardFenceRecord, AdoptionRecord, SettleStep, CatchUpStep,
               CatalogChunk, LoadRecord, AdmissionRecord,
               // Cluster version 8:
               DetailStep, ClaimStep, RestoreStep, DiscardStep>
      step;
};

/// A triggered transaction without an outcome.
struct PendingFiring {
  TransactionId id;
  std::string procedure;
};

struct ShardDetails {
  RecoveryClaim claim;
  /// The first of those that it has handed to one of RecoveryRequest::lost_shards, and their count.
  std::vector<PendingFiring> handoffs;
  std::uint64_t handoff_count = 0;
};

/// Answers every other step, from a state that includes the step.
struct ShardSurvey {
  Incarnation disk_incarnation = 0;
  IncarnationTable incarnations;
  VersionRecord version;
  RecoveryState recovery;
  /// For each of RecoveryRequest::lost_shards: the term of its latest logged point.
  std::vector<Term> heard_terms;
  /// Those of RecoveryRequest::lost_shards whose leader it hears.
  std::vector<ShardId> heard_shards;
  /// Its cluster file's.
  SiteId site_count = 0;
  Timestamp clock{};
  /// With only the latest of its `change_ids`.
  CatalogHead catalog;
  std::uint64_t arming_sequence = 0;
  /// After a CatchUpStep: it has all of that, and has compiled the catalog.
  bool is_caught_up = false;
  /// It has had no definition and no row.
  bool is_empty = false;
  /// The result of list_dependent_slots().
  std::vector<OpenSlots> open_slots;
};

}  // namespace firmdb::state
