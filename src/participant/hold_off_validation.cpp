#include "participant/hold_off_validation.h"

#include "participant/lock_table.h"
#include "program/catalog.h"

namespace firmdb::participant {

bool has_only_equal_hold_offs(const RangeRead& read, const site::ValidatedRead& validated,
                              const AttemptId& attempt) {
  const program::KeyRangeView range = validated.range;
  if (program::get_table_id(range.begin) != program::kHoldOffsTable || !range.is_point())
      [[likely]] {
    return false;
  }
  const state::RowEntry* const row = read.store.find_row(range.begin);
  if (row == nullptr ||
      !read.locks
           .list_timestamp_conflicts(read.reader.transaction, range, read.reader.position.first)
           .empty()) {
    return false;
  }
  const std::span<const RowIntents::Entry> entries = list_intents(*row);
  const auto is_put = [](const RowIntents::Entry& entry) {
    return entry.intent->operation.kind == program::WriteKind::kPut;
  };
  const auto own = std::ranges::find_if(entries, [&](const RowIntents::Entry& entry) {
    return entry.intent->owner->header.id == attempt && is_put(entry);
  });
  if (own == entries.end()) {
    return false;
  }
  // Invariant: all intents follow the row's version, so the attempt follows that or one of them.
  const ByteView own_row = own->intent->operation.payload;
  return (row->timestamp <= validated.read_at || row->get_latest_row() == own_row) &&
         std::ranges::all_of(entries, [&](const RowIntents::Entry& entry) {
           return !entry.is_write || !read.reader.may_follow(*entry.intent->owner) ||
                  (is_put(entry) && entry.intent->operation.payload == own_row);
         });
}

}  // namespace firmdb::participant
