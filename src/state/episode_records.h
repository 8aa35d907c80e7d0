// The log records of rules' episodes.
#pragma once

#include "base/codec.h"
#include "state/firing.h"

namespace firmdb::state {

struct EpisodeRecord {
  ByteView key;
  std::uint32_t rule = 0;
  /// The rule fired at this event time, which starts an episode if none is open. nullopt ends it.
  std::optional<WallTime> fired_at;
  /// With kPending, the rule did not fire: its `pickup_delay` starts at that time, or starts again.
  EpisodeKind kind = EpisodeKind::kLive;
};

/// Follows an EpisodeRecord that starts a pickup delay.
struct PickupRecord {
  ByteView key;
  std::uint32_t rule = 0;
  /// Episode::definition_hash.
  std::uint32_t definition_hash = 0;
};

/// A rule with OLD has skipped a sample, because its previous firing has no outcome.
struct SkippedSampleRecord {
  ByteView key;
  std::uint32_t rule = 0;
  /// Episode::skipped_sample.
  ByteView sample;
};

/// Reports a failure that will not be retried, on the outcome stream and in the event log.
struct AbandonRecord {
  AbandonedAction action;
  /// An encoded Description, with an id of its own.
  Bytes description;
  std::string message;
  WallTime reported_at;
  /// For the event log: as Firing::sample, with only the sensor's primary key.
  Bytes sample;
};

/// Adds an episode from a backup, unless its row has one of that rule.
struct RestoredEpisodeRecord {
  program::Key key;
  Episode episode;
};

/// New tags: 56 to 65.
using EpisodeRecords = TaggedVariant<Tagged<41, PickupRecord>, Tagged<42, SkippedSampleRecord>,
                                     Tagged<56, EpisodeRecord>, Tagged<57, AbandonRecord>,
                                     Tagged<58, RestoredEpisodeRecord>>;

struct ApplyContext;
void apply_record(ApplyContext& context, const EpisodeRecord& record);
void apply_record(ApplyContext& context, const AbandonRecord& record);
void apply_record(ApplyContext& context, RestoredEpisodeRecord& record);
void apply_record(ApplyContext& context, const PickupRecord& record);
void apply_record(ApplyContext& context, const SkippedSampleRecord& record);

}  // namespace firmdb::state
