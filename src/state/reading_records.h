// The log records of sensor readings.
#pragma once

#include "base/bytes.h"
#include "base/codec.h"
#include "program/operations.h"

namespace firmdb::state {

/// All samples of an entry. It precedes the entry's other records, so a DELETE that is applied
/// finds every sample with an earlier timestamp stored.
struct ReadingBatchRecord {
  std::uint32_t sample_count = 0;
  /// See state/sample_batch.h.
  ByteView samples;
};

/// Lets each replica release the sensors of `table` whose stored expiry is at most `expired_until`.
/// It replaces the table's previous record.
struct ReadingReleaseRecord {
  program::TableId table = 0;
  WallTime expired_until;
  std::uint32_t column_count = 0;
  /// The other values of a released reading become NULL. Empty: it keeps all.
  std::vector<program::ColumnIndex> kept_columns;
  /// Set for a table with history: the replicas keep every sample with a later stored expiry.
  std::optional<WallTime> discarded_until;
};

/// An unknown time has passed since the previous entry, because the clocks may have stepped back
/// while the new leader was down. Expires all readings, also those that pending firings depend on.
struct TimeGapRecord {};

/// New tags: 49 to 55.
using ReadingRecords = TaggedVariant<Tagged<26, TimeGapRecord>, Tagged<49, ReadingBatchRecord>,
                                     Tagged<50, ReadingReleaseRecord>>;

struct ApplyContext;
void apply_record(ApplyContext& context, const ReadingBatchRecord& record);
void apply_record(ApplyContext& context, const ReadingReleaseRecord& record);
void apply_record(ApplyContext& context, const TimeGapRecord& record);

}  // namespace firmdb::state
