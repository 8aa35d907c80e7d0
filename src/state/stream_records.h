// The log records of streams, cursors and event logs.
#pragma once

#include "base/codec.h"
#include "state/cursor_records.h"
#include "state/event_records.h"

namespace firmdb::state {

/// The sequence number of each stream's first record. A stream that is numbered ignores it.
struct StreamOriginRecord {
  std::uint64_t changes = 0;
  std::uint64_t outcomes = 0;
};

/// Moves both streams and their cursors to new origins. The site may have returned to older files,
/// and would otherwise reuse sequence numbers that subscribers have stored.
struct StreamRenumberRecord {
  StreamOriginRecord origins;
};

/// A named position in a stream.
struct Cursor {
  /// Only this role may use it.
  std::string role;
  bool is_outcomes = false;
  /// Every earlier record is acknowledged, or one that it does not follow.
  std::uint64_t next_sequence = 0;
  std::optional<WallTime> acknowledged_at;
};

struct CursorRecord {
  std::string name;
  /// nullopt drops it.
  std::optional<Cursor> cursor;
};

/// From here on, outcomes with this procedure name are of the definition `id`.
struct ProcedureRecord {
  std::string name;
  std::uint32_t id = 0;
};

/// New tags: 94 to 103.
using StreamRecords = TaggedVariant<
    Tagged<19, StreamOriginRecord>, Tagged<21, RuleChangeBatch>, Tagged<22, CursorRecord>,
    Tagged<38, ProcedureRecord>, Tagged<40, StreamRenumberRecord>, Tagged<94, EventPolicy>,
    Tagged<95, CursorPolicy>, Tagged<96, CursorTablesRecord>, Tagged<97, StreamReleaseRecord>>;

struct ApplyContext;
void apply_record(ApplyContext& context, const StreamOriginRecord& record);
void apply_record(ApplyContext& context, const EventPolicy& policy);
void apply_record(ApplyContext& context, RuleChangeBatch& batch);
void apply_record(ApplyContext& context, CursorRecord& record);
void apply_record(ApplyContext& context, const ProcedureRecord& record);
void apply_record(ApplyContext& context, const StreamRenumberRecord& record);
void apply_record(ApplyContext& context, const CursorPolicy& policy);
void apply_record(ApplyContext& context, CursorTablesRecord& record);
void apply_record(ApplyContext& context, const StreamReleaseRecord& record);

}  // namespace firmdb::state
