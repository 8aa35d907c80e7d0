// Keeps a site's rows within EngineOptions::row_memory_limit_bytes, by refusing growth lowest
// criticality first: journal/memory-limit.md. Only the leader refuses; a logged write always
// applies.
#pragma once

#include "base/engine_options.h"
#include "protocol/client_messages.h"
#include "state/row_store.h"

namespace firmdb::site {

class MemoryLimit {
 public:
  /// `rows` must outlive it.
  MemoryLimit(const EngineOptions& options, SiteId site, const state::RowStore& rows);

  /// Counts the writes for which a leader has voted, as if each that has a payload added a row.
  void add_pending_write(const state::RowOperation& operation) {
    pending_bytes_ += estimate_pending_bytes(operation);
  }
  void remove_pending_write(const state::RowOperation& operation) {
    pending_bytes_ -= estimate_pending_bytes(operation);
  }

  /// Counts the state of rules' windows.
  void resize_windows(std::size_t old_size, std::size_t new_size) {
    window_bytes_ += new_size - old_size;
  }

  /// True if encoded work of `byte_count` bytes fits, whatever it writes.
  [[nodiscard]] bool admits_any_work(std::size_t byte_count, Criticality criticality) const;
  /// Work that does not grow the site's rows in total is always admitted.
  [[nodiscard]] bool admits_growth(std::int64_t growth, Criticality criticality) const {
    return growth <= 0 || has_capacity(static_cast<std::size_t>(growth), criticality);
  }
  /// The growth by `operation` if it follows `earlier_writes` to `row`. Negative if it shrinks it.
  static std::int64_t compute_write_growth(ByteView row,
                                           std::span<const state::RowOperation> earlier_writes,
                                           const state::RowOperation& operation);
  /// Returns an error if the reading `row` of sensor `key` must be rejected.
  [[nodiscard]] std::optional<Error> check_reading(ByteView key, ByteView row) const;
  /// Whether `episode_count` further episodes fit. Their budget is separate from that of the rows,
  /// so that neither can get more critical work of the other kind refused.
  [[nodiscard]] bool admits_episodes(std::size_t episode_count, Criticality criticality) const;
  /// True from shortly before the first episode is refused.
  [[nodiscard]] bool has_many_episodes() const;
  /// While this holds, the leader must not retain old snapshots.
  [[nodiscard]] bool has_excess_versions() const;
  /// How much of the tables' history the leader must discard.
  [[nodiscard]] std::size_t get_excess_history_bytes() const;
  /// Appends the gauges, and a warning from shortly before the first refusal.
  void describe_usage(protocol::StatusReply& status) const;

  /// The error of a transaction whose work `site` has not admitted.
  static Error make_error(SiteId site, Criticality criticality);

 private:
  static std::size_t estimate_pending_bytes(const state::RowOperation& operation) {
    return state::estimate_row_bytes(operation.key.size(), operation.payload.size());
  }
  [[nodiscard]] std::size_t get_used_bytes() const {
    return rows_.get_row_bytes() + pending_bytes_ + window_bytes_;
  }
  [[nodiscard]] std::size_t get_episode_limit(Criticality criticality) const;
  [[nodiscard]] bool has_capacity(std::size_t byte_count, Criticality criticality) const;

  std::size_t limit_bytes_;
  SiteId site_;
  const state::RowStore& rows_;
  std::size_t pending_bytes_ = 0;
  std::size_t window_bytes_ = 0;
};

}  // namespace firmdb::site
