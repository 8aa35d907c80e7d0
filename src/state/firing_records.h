// The log records of transactions' starts, outcomes and handoffs.
#pragma once

#include "base/codec.h"
#include "program/arming_rights.h"
#include "state/firing_batch.h"

namespace firmdb::state {

/// The first five fields of a Decision.
struct Verdict {
  Status status = Status::kAborted;
  Error error;
  Timestamp timestamp{};
  WallTime decided_at;
  Timeline timeline;

  /// A firing that is held off or canceled has not failed, because nothing should act in its stead.
  [[nodiscard]] bool has_failed() const {
    return status != Status::kCommitted && error.reason != Reason::kHeldOff &&
           error.reason != Reason::kCanceled;
  }
};

/// The verdict of a firing that is refused before it starts.
inline Verdict make_overload_verdict(WallTime refused_at) {
  return {Status::kRefused, {Reason::kOverload}, {}, refused_at, {.started_at = refused_at}};
}

/// What home records with a transaction's verdict.
struct Completion {
  /// The cells of the result that participants send after the commit. They are NULL in `output`.
  std::uint32_t returned_cell_count = 0;
  /// An encoded Description for a client transaction; a firing has its own.
  Bytes description;
  /// The encoded `readings` and `result` of the Decision, or empty if there are none.
  Bytes output;
  /// The children that follow those in `batches`.
  std::vector<Firing> unpacked_children;
  /// In shadow mode: the result of program::extract_shadow_writes().
  std::string shadow_writes;
  /// An encoded UsedSamples, which makes the firing an event, or empty.
  Bytes samples;
  std::vector<program::ArmingChange> arming_changes;
  std::vector<FiringBatch> batches;

  [[nodiscard]] bool has_children() const { return !batches.empty() || !unpacked_children.empty(); }
  /// Calls `visit(const Firing&)` for all children in their order. It must not keep the reference.
  template <typename Visitor>
  void visit_children(Visitor visit) const {
    for (const FiringBatch& batch : batches) {
      BatchCursor cursor(batch);
      for (const Slot index : SlotRange(batch.indexes)) {
        visit(std::as_const(cursor.select_child(index)));
      }
    }
    std::ranges::for_each(unpacked_children, std::ref(visit));
  }
  /// Whether a commit must be logged even if it writes no row.
  [[nodiscard]] bool has_effects() const { return has_children() || !arming_changes.empty(); }
};

/// Ends a transaction that has no undecided attempt.
struct FinishRecord {
  TransactionId id;
  Verdict verdict;
  Completion completion;
};

/// This site takes over a firing from the home of its parent.
struct HandoffRecord {
  ShardId source{};
  Firing firing;
};

/// The home of firing `id` has logged it.
struct HandoffDoneRecord {
  TransactionId id;
};

/// Ends the wait of an episode and a sensor for firing `id`, which has another home. A
/// HandoffDoneRecord alone implies FiringResult::kWritten.
struct HandoffResultRecord {
  TransactionId id;
  FiringResult result = FiringResult::kWritten;
};

/// The same for an episode's root, and for another member of an episode that has had a failure.
struct HandoffProgressRecord {
  TransactionId id;
  /// HandedFamily::progress.
  EpisodeProgress progress;
};

/// The result of firing `id`, which has another home, is overdue. Its sensor stops waiting for it,
/// and its episode does not repeat it until the result arrives.
struct HandoffUnknownRecord {
  TransactionId id;
  /// For a root whose home has reported that it awaits a descendant: HandedFamily::progress.
  std::optional<EpisodeProgress> progress;
};

/// Reports on this site's outcome stream that the home of firing `id` has not confirmed its handoff
/// by its deadline.
struct HandoffOverdueRecord {
  TransactionId id;
  WallTime reported_at;
};

/// The source of firing `id` has logged its result, so its HandedFamily is dropped.
struct HandoffReleaseRecord {
  TransactionId id;
};

/// Refuses the ExpectedFiring `id` and its contingency, unless it has been handed over.
struct RefusalRecord {
  TransactionId id;
  WallTime refused_at;
};

/// Firing `id` starts although an earlier firing of its sensor has no outcome.
struct UnorderedRecord {
  TransactionId id;
};

/// Precedes the first record of a client's transaction.
struct OwnerRecord {
  TransactionId id;
  std::string role;
};

/// Hands the delayed step `id`, which has waited here, to the site that it was requested for.
struct StepMoveRecord {
  TransactionId id;
  /// These name its new home. The second is unused without a contingency.
  TransactionId new_id;
  TransactionId new_contingency_id;
};

/// Moves the times of the delayed step `id` along with the steps of site time since they were
/// computed, so that its outcome has the deadline that it runs with.
struct StepDelayRecord {
  TransactionId id;
  /// The sum of the forward steps, and the part of it that backward steps have undone.
  Duration forward_step{};
  Duration correction{};

  void apply_to(Firing& step) const;
};

/// New tags: 78 to 93.
using FiringRecords =
    TaggedVariant<Tagged<14, HandoffDoneRecord>, Tagged<15, HandoffResultRecord>,
                  Tagged<16, UnorderedRecord>, Tagged<17, OwnerRecord>, Tagged<24, RefusalRecord>,
                  Tagged<36, HandoffReleaseRecord>, Tagged<44, HandoffOverdueRecord>,
                  Tagged<51, StepMoveRecord>, Tagged<52, StepDelayRecord>, Tagged<78, Firing>,
                  Tagged<79, FinishRecord>, Tagged<80, HandoffRecord>,
                  Tagged<81, HandoffProgressRecord>, Tagged<82, HandoffUnknownRecord>>;

struct ApplyContext;
void apply_record(ApplyContext& context, Firing& firing);
void apply_record(ApplyContext& context, FinishRecord& record);
void apply_record(ApplyContext& context, HandoffRecord& record);
void apply_record(ApplyContext& context, const HandoffDoneRecord& record);
void apply_record(ApplyContext& context, const HandoffResultRecord& record);
void apply_record(ApplyContext& context, const UnorderedRecord& record);
void apply_record(ApplyContext& context, OwnerRecord& record);
void apply_record(ApplyContext& context, const RefusalRecord& record);
void apply_record(ApplyContext& context, const HandoffProgressRecord& record);
void apply_record(ApplyContext& context, const HandoffUnknownRecord& record);
void apply_record(ApplyContext& context, const HandoffReleaseRecord& record);
void apply_record(ApplyContext& context, const HandoffOverdueRecord& record);
void apply_record(ApplyContext& context, const StepMoveRecord& record);
void apply_record(ApplyContext& context, const StepDelayRecord& record);

}  // namespace firmdb::state
