// Derives a triggered transaction's id, criticality and deadline from what fired it.
#pragma once

#include "program/write_set.h"
#include "txn/transaction.h"

namespace firmdb::txn {

/// A transaction with more ancestors than this, or beyond this many descendants of one root, is
/// refused. A parent divides its descendant budget equally among its children.
inline constexpr std::uint8_t kMaxCascadeDepth = 16;
inline constexpr std::int32_t kMaxDescendants = 4096;

/// The deadline of an expiry rule, a timer rule or a delayed step that gives none.
inline constexpr Duration kDefaultDeadline = std::chrono::seconds(1);

/// A parent transaction, or the event that fires a rule.
struct FiringOrigin {
  std::optional<TransactionId> parent;
  WallTime event_time;
  WallTime deadline;
  Criticality criticality = 0;
  /// These three are the child's.
  std::uint8_t depth = 0;
  state::Lineage lineage;
  std::optional<ReadingUse> reading;
  /// The id of the child that was predicted at this position.
  std::optional<TransactionId> predicted_id;
  /// The sites that must vote before the parent commits.
  std::span<const program::WriteSet::Part> participants;
  /// The default of Trigger::site, if that is not this site.
  std::optional<SiteId> default_site;
  /// The firing has failed already, so this site records its outcome.
  bool has_failed = false;
  /// program::StepOptions::rule, if the firing has a delay.
  program::RuleId step_rule = 0;
  /// The version that has fired it. Required if the firing has a delay.
  const program::Catalog* catalog = nullptr;
};

std::pair<WallTime, DeadlineSource> derive_deadline(const FiringOrigin& origin,
                                                    const program::Trigger& trigger, WallTime now);

/// The children of `run` with another home than `own_shard`. program::kMaxTriggerBytes keeps their
/// encoding below 1 MiB, so a vote with them and the largest write set fits in a log entry.
std::vector<state::ExpectedFiring> list_remote_children(const Run& run, ShardId own_shard);

class FiringFactory {
 public:
  explicit FiringFactory(site::LeaderContext& context) : context_(context) {}

  /// `decoded_info`, if it is not nullptr, receives what Firing::decode_info() would return.
  state::Firing make_firing(const FiringOrigin& origin, program::Trigger&& trigger,
                            std::uint32_t position, TransactionInfo* decoded_info = nullptr);
  /// Consumes the triggers of the current attempt, whose data deadline is `data_deadline`. Sets its
  /// Run::child_infos. With `batches`, the leading plain children go there, and are not returned.
  std::vector<state::Firing> make_children(
      Transaction& parent, WallTime data_deadline,
      std::span<const program::WriteSet::Part> participants = {},
      std::vector<state::FiringBatch>* batches = nullptr);
  TransactionId allocate_id(ShardId home);

 private:
  /// Takes the names and the arguments out of `trigger`.
  TransactionInfo make_info(const FiringOrigin& origin, program::Trigger& trigger,
                            std::uint32_t position);
  [[nodiscard]] bool is_plain_child(const FiringOrigin& origin,
                                    const program::Trigger& trigger) const;
  void pack_child(const FiringOrigin& origin, const TransactionInfo& info,
                  const std::optional<state::EpisodeLink>& link,
                  std::vector<state::FiringBatch>& batches);
  FiringOrigin make_child_origin(const Transaction& parent, WallTime data_deadline);
  ShardId select_home(const FiringOrigin& origin, ShardId requested_shard, WallTime deadline,
                      Criticality criticality);

  site::LeaderContext& context_;
  std::uint64_t id_count_ = 0;
};

}  // namespace firmdb::txn
