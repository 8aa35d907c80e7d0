// One stream as a subscription or a cursor sees it: the records that its role may read, of the
// tables that it names.
#pragma once

#include "shard/stream_access.h"

namespace firmdb::shard {

/// Returns the filter of the tables `names`, with the ids that `previous` has for them.
state::TableFilter make_table_filter(std::span<const std::string> names,
                                     const state::TableFilter& previous);
/// Adds the ids that the names of `filter` have in `catalog`. Returns true if one is new.
bool add_table_ids(const program::Catalog& catalog, state::TableFilter& filter);
/// Returns an empty filter if `filters` has none for `cursor`.
const state::TableFilter& get_table_filter(const state::CursorTableMap& filters,
                                           const std::string& cursor);

/// What is left of the records that precede a stream's ring, from one sequence number on.
struct Backlog {
  /// The visible ones that are held.
  state::RecordMerger records;
  std::vector<const state::RecordGroup*> groups;
  /// No visible record from this one on is lost.
  std::uint64_t gap_end = 0;
  std::uint64_t ring_start = 0;
  /// A group has Access::kUnknown, and counts as visible.
  bool awaits_catalog = false;

  [[nodiscard]] std::uint64_t get_next_sequence() const {
    return records.peek_record().value_or(state::NumberedRecord{ring_start}).sequence;
  }
};

/// It is valid while its arguments do not change.
class StreamView {
 public:
  /// A null `role`, which has been dropped and may be created again, can read everything.
  StreamView(const state::ShardState& state, const program::Catalog& catalog,
             protocol::StreamKind kind, const program::Role* role,
             const state::TableFilter& filter);
  /// `filters` has the tables of `cursor`.
  StreamView(const state::ShardState& state, const program::Catalog& catalog,
             const state::CursorTableMap& filters, const state::CursorMap::value_type& cursor)
      : StreamView(state, catalog, get_stream_kind(cursor.second),
                   catalog.find_role(cursor.second.role), get_table_filter(filters, cursor.first)) {
  }

  [[nodiscard]] const state::RecordRing& get_ring() const { return get_stream(state_, kind_); }
  [[nodiscard]] Access get_access(state::NumberedRecord record) const;
  [[nodiscard]] Access get_access(const state::RecordGroup& group) const;
  /// Is empty for a `sequence` in the ring.
  [[nodiscard]] Backlog read_backlog(std::uint64_t sequence) const;

 private:
  /// `subject` is as for get_subject_access().
  [[nodiscard]] Access get_access(ByteView subject, std::uint64_t sequence) const;

  const state::ShardState& state_;
  const program::Catalog& catalog_;
  protocol::StreamKind kind_;
  const program::Role* role_;
  bool has_filter_;
  absl::InlinedVector<program::TableId, 4> table_ids_;
};

}  // namespace firmdb::shard
