// Moves cursors past the records that they do not follow, and then releases the held records that
// none needs. Each pass scans the new records once for all cursors.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "shard/cursor_releaser.h"

namespace firmdb::shard {

class CursorSkipper {
 public:
  /// `catalog` is the leader's. Each change of `cursors` is also logged.
  CursorSkipper(site::LeaderContext& context, const txn::CatalogPointer& catalog,
                state::CursorMap& cursors, const state::CursorTableMap& filters)
      : context_(context),
        catalog_(catalog),
        cursors_(cursors),
        filters_(filters),
        releaser_(context, cursors, filters) {}

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  /// The records of one stream that arrived since the previous pass.
  struct Window {
    std::uint64_t first_sequence = 0;
    /// `newest_sequences` covers the records before this one.
    std::uint64_t next_sequence = 0;
    std::uint64_t end_sequence = 0;
    /// By state::write_group_key().
    absl::flat_hash_map<Bytes, std::uint64_t> newest_sequences;
  };

  /// True if a stream holds new records and over half of its limit. A pass then starts early, so
  /// that records which no cursor follows do not displace the others.
  [[nodiscard]] bool has_retention_pressure() const;
  void start_pass();
  /// These four return false if `budget_` ran out.
  bool advance_cursors();
  bool advance_cursor(state::CursorMap::value_type& entry);
  bool skip_window(state::Cursor& cursor, const StreamView& view);
  bool scan_window(Window& window, bool is_outcomes);
  /// Advances `cursor` to `end_sequence`, or until a record is not hidden or `budget_` runs out.
  void skip_records(state::Cursor& cursor, const StreamView& view, std::uint64_t end_sequence);
  bool is_hidden(const StreamView& view, std::uint64_t sequence);

  site::LeaderContext& context_;
  const txn::CatalogPointer& catalog_;
  state::CursorMap& cursors_;
  const state::CursorTableMap& filters_;
  CursorReleaser releaser_;
  /// By state::Cursor::is_outcomes.
  std::array<Window, 2> windows_;
  /// The same, for state::HeldRange::end_sequence at the last step of a pass.
  std::array<std::uint64_t, 2> examined_ends_{};
  bool is_in_pass_ = false;
  /// The cursor at which the current pass continues; nullopt after the last one.
  std::optional<std::string> next_name_;
  /// How many more records this poll may examine.
  std::ptrdiff_t budget_ = 0;
  MonotonicTime next_poll_at_;
};

}  // namespace firmdb::shard
