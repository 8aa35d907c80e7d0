#include "shard/cursor_lag.h"

#include "shard/stream_access.h"
#include "shard/stream_view.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxListedCursorCount = 10;

struct CursorLag {
  /// From the cursor to the end of the stream.
  std::uint64_t record_count = 0;
  /// Those of them that a subscription reports as gaps.
  std::uint64_t missed_count = 0;
  /// The age of the oldest retained one.
  Duration age{};
  /// The size of those that the site holds for it beyond the stream's retention.
  std::uint64_t held_bytes = 0;
};

WallTime decode_record_time(const site::LogWriter& log, const state::Cursor& cursor,
                            ByteView record) {
  if (cursor.is_outcomes) {
    return decode_bytes<Outcome>(record).value().decision.decided_at;
  }
  return log.to_site_time(decode_bytes<protocol::ChangeRecord>(record).value().timestamp);
}

CursorLag compute_lag(const site::LeaderContext& context, const program::Catalog& catalog,
                      const state::CursorMap::value_type& entry) {
  const state::Cursor& cursor = entry.second;
  const StreamView view(context.state, catalog, context.state.cursor_tables, entry);
  const state::RecordRing& ring = view.get_ring();
  const Backlog backlog = view.read_backlog(cursor.next_sequence);
  const std::uint64_t gap_end = std::max(backlog.gap_end, cursor.next_sequence);
  CursorLag lag{ring.get_end_sequence() - cursor.next_sequence, gap_end - cursor.next_sequence};
  for (const state::RecordGroup* group : backlog.groups) {
    const state::RecordTotals held = group->count_from(cursor.next_sequence);
    lag.held_bytes += held.byte_count;
    lag.missed_count -= held.record_count - group->count_from(gap_end).record_count;
  }
  std::optional<state::NumberedRecord> oldest = backlog.records.peek_record();
  if (const std::uint64_t sequence = std::max(cursor.next_sequence, backlog.ring_start);
      !oldest && sequence < ring.get_end_sequence()) {
    oldest = {sequence, ring.get_record(sequence)};
  }
  if (oldest) {
    lag.age = std::max(
        context.node.now.wall - decode_record_time(context.log, cursor, oldest->bytes), Duration());
  }
  return lag;
}

/// Warns from half of the limit on, and names the cursor that needs the most.
void describe_held_records(const state::ShardState& state, bool is_outcomes,
                           std::string_view largest_cursor, protocol::StatusReply& status) {
  const std::string stream = is_outcomes ? "outcomes" : "changes";
  const std::uint64_t held_bytes =
      state.get_held(is_outcomes).get_records().get_totals().byte_count;
  const std::uint64_t max_bytes = state.cursor_policy.max_bytes;
  status.metrics.push_back({"firmdb_cursor_retention_ratio",
                            {{"stream", stream}},
                            static_cast<double>(held_bytes) /
                                static_cast<double>(std::max<std::uint64_t>(max_bytes, 1))});
  if (held_bytes > max_bytes / 2 && !largest_cursor.empty()) {
    status.warnings.push_back(fmt::format(
        "unacknowledged {} take {} of cursor_retention_bytes = {}, most of them for cursor \"{}\": "
        "resume its subscriber or drop it",
        stream, held_bytes, max_bytes, largest_cursor));
  }
}

}  // namespace

void describe_cursors(const site::LeaderContext& context, const program::Catalog& catalog,
                      protocol::StatusReply& status) {
  // By state::Cursor::is_outcomes: the highest CursorLag::held_bytes, and its cursor.
  std::array<std::pair<std::uint64_t, std::string_view>, 2> largest;
  std::vector<std::string_view> cursors_with_gap;
  for (const auto& entry : context.state.cursors) {
    const auto& [name, cursor] = entry;
    const CursorLag lag = compute_lag(context, catalog, entry);
    const std::vector<protocol::Metric::Label> labels{{"cursor", name}};
    status.metrics.insert(
        status.metrics.end(),
        {{"firmdb_cursor_lag_records", labels, static_cast<double>(lag.record_count)},
         {"firmdb_cursor_lag_seconds", labels, std::chrono::duration<double>(lag.age).count()},
         {"firmdb_cursor_missed_records", labels, static_cast<double>(lag.missed_count)}});
    if (auto& maximum = largest[cursor.is_outcomes ? 1 : 0]; lag.held_bytes > maximum.first) {
      maximum = {lag.held_bytes, name};
    }
    if (lag.missed_count > 0 && cursors_with_gap.size() < kMaxListedCursorCount) {
      cursors_with_gap.push_back(name);
    }
  }
  describe_held_records(context.state, false, largest[0].second, status);
  describe_held_records(context.state, true, largest[1].second, status);
  if (!cursors_with_gap.empty()) {
    status.warnings.push_back(
        fmt::format("records were evicted before these cursors acknowledged them: {}",
                    fmt::join(cursors_with_gap, ", ")));
  }
}

participant::SystemScan::Generator make_cursor_generator(const TableSource& source) {
  return [source, name = std::string()](participant::SystemScan& scan) mutable {
    const state::ShardState& state = source.context.state;
    const auto entry = state.cursors.upper_bound(name);
    if (entry == state.cursors.end()) {
      return false;
    }
    name = entry->first;
    scan.add_row(source.make_key(name), [&] {
      const state::Cursor& cursor = entry->second;
      const CursorLag lag = compute_lag(source.context, *source.catalog, *entry);
      std::vector<std::string_view> tables;
      std::ranges::transform(get_table_filter(state.cursor_tables, name),
                             std::back_inserter(tables), &state::NamedTable::name);
      // The sum over the site's shards is then the number in the merged stream.
      const std::uint64_t origin = get_shard_index(source.context.get_shard()) > 0
                                       ? get_stream(state, cursor).get_origin()
                                       : 0;
      return Row{source.get_site(),
                 name,
                 cursor.role,
                 to_text(cursor.is_outcomes ? "outcomes" : "changes"),
                 to_bigint(cursor.next_sequence - origin),
                 to_timestamp(is_unconfirmed(cursor) ? std::nullopt : cursor.acknowledged_at),
                 to_bigint(lag.record_count),
                 lag.age,
                 to_bigint(lag.missed_count),
                 to_text(fmt::to_string(fmt::join(tables, ", "))),
                 to_bigint(lag.held_bytes)};
    });
    return true;
  };
}

}  // namespace firmdb::shard
