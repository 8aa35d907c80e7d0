// What the event logs store, and the log records that only they use. The field order of these
// structs is part of the disk format (docs/formats/shard-state.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "firmdb/types.h"
#include "program/catalog_source.h"

namespace firmdb::state {

/// A leader's event log options. They are logged, so that every replica keeps the same events.
struct EventPolicy {
  /// nullopt: no firing is recorded.
  std::optional<Criticality> min_criticality;
  /// These two apply to each log.
  std::uint64_t max_bytes = 0;
  Duration max_age{};
  /// When `min_criticality` took its present value.
  WallTime configured_at;
  /// False until a site's first leader of data format 5, so that a replica that replays older
  /// entries evicts the oldest events, like one that starts from a later checkpoint.
  bool is_ranked = false;

  bool operator==(const EventPolicy&) const = default;
};

/// Samples of one reading table. It has the names, because an event can outlive the table.
struct TableSamples {
  std::string table;
  std::vector<std::string> columns;
  /// Encoded Row values.
  std::vector<Bytes> rows;
};

/// What a firing's last attempt read.
struct UsedSamples {
  /// As Firing::sample, for a firing that is recorded only because of what it triggers.
  Bytes firing_sample;
  std::vector<TableSamples> tables;
  /// The number of readings that it used, including those that `tables` omits.
  std::uint64_t reading_count = 0;
};

/// Every event starts with its time.
struct FiringEvent {
  WallTime time;
  /// An encoded Outcome.
  ByteView outcome;
  /// Firing::sample.
  ByteView firing_sample;
  /// Completion::samples.
  ByteView used_samples;
};

struct RuleChangeEvent {
  WallTime time;
  std::string role;
  program::CatalogVersion catalog_version = 0;
  program::RuleChange change;
};

/// Some of the rule changes of a DDL script. They become events when its catalog version commits.
struct RuleChangeBatch {
  /// protocol::Define::change_id.
  std::uint64_t change_id = 0;
  /// It replaces the batches of an earlier, interrupted append.
  bool is_first = false;
  /// Encoded RuleChangeEvent values.
  std::vector<Bytes> events;
};

}  // namespace firmdb::state
