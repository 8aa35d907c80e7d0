// A triggered transaction that has no outcome yet, and the rule episode that it may belong to.
// The field order of these structs is part of the wire and disk formats.
#pragma once

#include <optional>
#include <vector>

#include "base/assert.h"
#include "base/codec.h"
#include "firmdb/outcome.h"
#include "program/catalog_source.h"
#include "program/operations.h"
#include "program/rule_hold_off.h"
#include "state/episode_progress.h"
#include "state/fence.h"

namespace firmdb::state {

/// The first two fields of an Outcome.
struct Description {
  TransactionInfo info;
  std::optional<ReadingUse> firing_reading;
};

/// How a firing ended. For one with another home, this covers its descendants.
enum class FiringResult : std::uint8_t {
  kNoWrite,
  kFailed,
  kWritten,
  /// kFailed at another home, with Episode::is_interrupted.
  kInterrupted,
  kMaxValue = kInterrupted,
};

enum class EpisodeKind : std::uint8_t {
  kLive,
  kShadow,
  /// The rule has not fired yet, and its `pickup_delay` counts from the episode's start.
  kPending,
  /// The rest is only in an EpisodeRecord. The episode's hold-off has passed, so it starts again.
  kRenewal,
  /// A probe would end the episode, but has failed for a child whose result is unknown. The episode
  /// forgets all other children and its root.
  kReset,
  /// No firing could retry the failed keys.
  kAbandon,
  kMaxValue = kAbandon,
};

/// The time during which a rule's condition holds for one row.
struct Episode {
  std::uint32_t rule = 0;
  WallTime started_at;
  WallTime last_fired_at;
  EpisodeKind kind = EpisodeKind::kLive;
  /// With another policy than until_committed, it only says whether the episode may have written.
  EpisodeProgress progress;
  /// The event time of the latest firing that may have written, if the data has it.
  std::optional<WallTime> written_at;
  /// Since the latest firing started, a member has failed because a restart expired its reading.
  bool is_interrupted = false;
  /// False if it is from a snapshot of format 2 or 3, which lacks the writes of a `once` rule.
  bool has_all_writes = false;
  /// While it is pending: of the rule's statement when the delay started, or 0 if that is unknown.
  /// A restored episode is never pending, and has the seconds by which its start was moved back.
  std::uint32_t definition_hash = 0;
  /// For a rule with OLD: the encoded version, and NEW and OLD, of the latest sample that it has
  /// skipped since it fired. The row's previous version may be gone when that sample is due.
  Bytes skipped_sample;
  /// Not 0 if it is from a backup. The site may then lack its sensor.
  WallTime restored_at;

  [[nodiscard]] bool is_pending() const { return kind == EpisodeKind::kPending; }
  /// Whether a `once` rule fires again at a newer sample, unless it may have written.
  [[nodiscard]] bool is_due() const { return is_interrupted || progress.root.has_due_mark(); }
  /// The start by which its hold-off names it, also after a restore.
  [[nodiscard]] WallTime get_original_start() const {
    return started_at + std::chrono::seconds(restored_at != WallTime() ? definition_hash : 0);
  }
};

/// The fields of an EpisodeLink that a first firing at its sensor's site does not need.
struct LinkExtension {
  /// For a root.
  RetryScope retry;
  /// It or an ancestor was handed to this site, so a HandedFamily counts it.
  bool is_handed_over = false;
  /// It has a HandoffUnknownRecord, so that nothing waits for it.
  bool is_result_unknown = false;
  /// For such a root whose home has reported all other results: the keys that it waits for.
  std::vector<Bytes> overdue_keys;
  /// Set once it or an ancestor has left its sensor's site.
  FamilyId family = 0;
  /// Against earlier families of its sensor. It raises them at each site that it writes.
  std::vector<Fence> fences;

  bool operator==(const LinkExtension&) const = default;
};

/// The first two are the rule's transaction, or root. A firing that is handed over counts as a
/// descendant at its home, unless it is the root of an until_committed episode.
enum class MemberRole : std::uint8_t {
  kAction,
  kContingency,
  kDescendant,
  kMaxValue = kDescendant
};

/// Ties a sensor's firing and its descendants, a family, to that sensor.
struct EpisodeLink {
  /// The sensor's key. With is_handed_over(), the encoded id of the firing that was handed over.
  program::Key key;
  /// 0 unless the policy is until_committed.
  std::uint32_t rule = 0;
  /// The start of the episode, or the event time if `rule` is 0. It differs between the open
  /// families of one sensor and rule.
  WallTime started_at;
  MemberRole role = MemberRole::kAction;
  /// The encoded ActionKey of its ancestor among the root's children, if this site counts by it.
  Bytes action_key;
  LinkExtension extension;

  bool operator==(const EpisodeLink&) const = default;

  [[nodiscard]] bool is_root() const { return role != MemberRole::kDescendant; }
  [[nodiscard]] bool is_handed_over() const { return extension.is_handed_over; }
  /// Requires is_handed_over().
  [[nodiscard]] TransactionId get_handed_id() const { return *decode_bytes<TransactionId>(key); }
  /// Whether an Episode of this site counts the firing.
  [[nodiscard]] bool is_counted() const { return rule != 0 && !is_handed_over(); }

  /// The first byte is 0 for nullopt, 1 for a link without its extension, and otherwise 2.
  friend void encode_to(ByteWriter& writer, const std::optional<EpisodeLink>& link);
  friend void decode_from(ByteReader& reader, std::optional<EpisodeLink>& link);
};

std::optional<EpisodeLink> make_contingency_link(std::optional<EpisodeLink> link);

/// What the firings of a sensor's later samples demand of an earlier one. Not replicated.
struct Demand {
  /// It runs at this criticality or above.
  Criticality criticality = 0;
  /// It aborts, unless it has proposed commit.
  bool is_superseded = false;
  /// With `is_superseded`: more critical members continue.
  Criticality max_superseded_criticality = kMaxCriticality;
  /// Its root starts although an earlier firing has no outcome.
  bool is_unordered = false;
  /// Its members add these to LinkExtension::fences.
  std::vector<Fence> fences;

  bool operator==(const Demand&) const = default;

  [[nodiscard]] bool supersedes(Criticality member_criticality) const {
    return is_superseded && member_criticality <= max_superseded_criticality;
  }
  /// Returns whether that changed anything.
  bool merge(const Demand& other);
};

struct Contingency {
  TransactionId id;
  /// An encoded Description.
  Bytes description;
  /// The primary action must end this long before its deadline.
  Duration reserve{};
};

/// What a transaction passes on to its children.
struct Lineage {
  program::CatalogVersion catalog_version = 0;
  /// The earliest data deadline of the ancestors.
  WallTime data_deadline = WallTime::max();
  /// How many descendants may run. Negative: this transaction is itself over the bound.
  std::int32_t descendant_budget = 0;
  /// The id of the rule that fired the root transaction, or 0.
  std::uint32_t root_rule = 0;
  /// The site's step offset when the transaction's deadlines and event time were computed.
  Duration step_offset{};
  /// An encoded program::FiringOptions, or empty for the default.
  Bytes options;

  bool operator==(const Lineage&) const = default;

  /// Without a reading, `data_deadline` is the maximum less the margins for the clocks.
  [[nodiscard]] bool has_data_deadline() const {
    return data_deadline.time_since_epoch() < Duration::max() / 2;
  }
  /// Whether a restart of a site has expired a reading that an ancestor used or was fired by.
  [[nodiscard]] bool is_interrupted() const { return data_deadline <= program::kUnknownExpiry; }
  [[nodiscard]] program::FiringOptions decode_options() const;
  void set_options(const program::FiringOptions& value);
  [[nodiscard]] Lineage copy_for_contingency() const;
  /// The firing starts at its event time: txn/step_scheduler.h.
  [[nodiscard]] bool is_step() const { return !options.empty() && decode_options().step; }
  [[nodiscard]] bool is_shadow() const { return !options.empty() && decode_options().is_shadow; }
};

/// In the message of each firing that fails while Lineage::is_interrupted().
inline constexpr std::string_view kInterruptionMessage =
    "a reading that caused it has expired with a restart of a site";

struct Firing {
  TransactionId id;
  /// An encoded Description.
  Bytes description;
  Lineage lineage;
  std::optional<EpisodeLink> episode;
  std::optional<Contingency> contingency;
  /// For a firing with another home: its index among those that this site sends there.
  std::uint64_t handoff_sequence = 0;
  /// For the event log: an encoded TableSamples with the sample that fired the rule, or empty.
  Bytes sample;

  [[nodiscard]] TransactionInfo decode_info() const {
    TransactionInfo info;
    ByteReader reader(description);
    decode_from(reader, info);
    FIRMDB_ASSERT(info.id == id);
    return info;
  }
  /// Whether a rule on a reading of this site fired it, or the action whose contingency it is.
  [[nodiscard]] bool is_sensor_root() const {
    return episode && episode->is_root() && !episode->is_handed_over();
  }
  [[nodiscard]] bool is_result_unknown() const {
    return episode && episode->extension.is_result_unknown;
  }
  /// Requires `episode`. Unless that is handed over, the sensor is at `source`.
  [[nodiscard]] FamilyId compute_family_id(ShardId source) const;
  /// Applies `edit` to its description, and then to its contingency's. It may change their ids.
  void edit_descriptions(absl::FunctionRef<void(TransactionInfo&)> edit);
  /// Requires `contingency`, and removes it.
  Firing take_contingency();
  [[nodiscard]] Duration get_contingency_reserve() const {
    return contingency ? contingency->reserve : Duration();
  }
};

/// A child as its home knows it from its vote on the parent, until the handoff or the parent's
/// abort.
struct ExpectedFiring {
  TransactionId id;
  WallTime deadline;
  /// As in Firing.
  Bytes description;
  std::optional<Contingency> contingency;
  /// It has its outcome, so the handoff must not start it.
  bool is_refused = false;
};

}  // namespace firmdb::state
