// The log records of sensor readings.
#pragma once

#include "base/bytes.h"
#include "base/codec.h"
#include "firmdb/types.h"

namespace firmdb::state {

struct ReadingRecord {
  ByteView key;
  ByteView row;
  Timestamp timestamp{};
  /// Here and in stored versions, that of program::Table::to_stored_expiry(), in steady time.
  WallTime expires_at;
};

/// An unknown time has passed since the previous entry, because the clocks may have stepped back
/// while the new leader was down. Expires all readings, also those that pending firings depend on.
struct TimeGapRecord {};

/// New tags: 49 to 55.
using ReadingRecords = TaggedVariant<Tagged<1, ReadingRecord>, Tagged<26, TimeGapRecord>>;

struct ApplyContext;
void apply_record(ApplyContext& context, const ReadingRecord& record);
void apply_record(ApplyContext& context, const TimeGapRecord& record);

}  // namespace firmdb::state
