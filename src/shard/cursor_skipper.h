// Moves cursors past the records that their roles may not read. Each pass scans the new records
// once for all cursors.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "shard/stream_access.h"

namespace firmdb::shard {

class CursorSkipper {
 public:
  /// `catalog` is the leader's. Each change of `cursors` is also logged.
  CursorSkipper(site::LeaderContext& context, const txn::CatalogPointer& catalog,
                state::CursorMap& cursors)
      : context_(context), catalog_(catalog), cursors_(cursors) {}

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  /// The records of one stream that arrived since the previous pass.
  struct Window {
    std::uint64_t first_sequence = 0;
    /// `newest_sequences` covers the records before this one.
    std::uint64_t next_sequence = 0;
    std::uint64_t end_sequence = 0;
    /// By get_access_key().
    absl::flat_hash_map<Bytes, std::uint64_t> newest_sequences;
  };

  void start_pass();
  /// These two return false if `budget_` ran out.
  bool scan_window(Window& window, protocol::StreamKind kind);
  bool advance_cursor(const std::string& name, state::Cursor& cursor);
  /// Advances `cursor` to `end_sequence`, or until a record is not hidden or `budget_` runs out.
  void skip_records(state::Cursor& cursor, const program::Role& role, std::uint64_t end_sequence);
  bool is_hidden(const state::Cursor& cursor, const program::Role& role, std::uint64_t sequence);

  site::LeaderContext& context_;
  const txn::CatalogPointer& catalog_;
  state::CursorMap& cursors_;
  /// By state::Cursor::is_outcomes.
  std::array<Window, 2> windows_;
  /// The cursor at which the current pass continues; nullopt between passes.
  std::optional<std::string> next_name_;
  /// How many more records this poll may examine.
  std::ptrdiff_t budget_ = 0;
  MonotonicTime next_poll_at_;
};

}  // namespace firmdb::shard
