#include "participant/range_read.h"

#include "program/expression.h"
#include "state/row_edit.h"

namespace firmdb::participant {
namespace {

constexpr std::size_t kMaxBlockers = 64;
constexpr std::size_t kMaxPageRows = 16'384;
constexpr std::size_t kMaxPageBytes = std::size_t{1} << 20U;

/// Returns `row` up to the last of `columns`, with NULL in the other columns.
[[gnu::noinline]] Bytes project_row(ByteView row, program::ColumnMask columns, ByteWriter& writer) {
  const std::size_t stored_count = ByteReader(row).read_varint();
  absl::InlinedVector<program::Datum, 16> cells(
      program::count_leading_columns(columns, stored_count));
  program::decode_cells(row, cells);
  writer.clear();
  writer.write_varint(cells.size());
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const bool is_needed = (columns & program::get_column_bit(index)) != 0;
    program::encode_datum(writer, is_needed ? cells[index] : program::Datum{});
  }
  return Bytes(writer.get_view());
}

/// Returns StoredRow::stored_expiry for a `version` that has an expiry.
WallTime convert_expiry(const RangeRead& read, const state::RowEntry& entry,
                        const state::Version& version) {
  const bool is_expired = version.timestamp <= read.store.get_newest_expired_version();
  const bool has_stepped = read.step_offset + read.forward_offset > Duration();
  if (!is_expired && !has_stepped) [[likely]] {
    return {};
  }
  if (program::get_table_id(state::RowStore::Map::get_key(entry)) != program::kHoldOffsTable) {
    return is_expired ? program::kUnknownExpiry : version.expires_at - read.step_offset;
  }
  // Without a step since its firing's event, the row's own times are exact.
  const WallTime logged_at = version.expires_at + read.forward_offset;
  return has_stepped && logged_at < read.stable_since + kMaxTimeout ? logged_at - read.step_offset
                                                                    : WallTime();
}

/// Whether a transaction has written the row above `timestamp`, or has an intent there.
bool has_later_write(const state::RowEntry& entry, Timestamp timestamp) {
  const std::span<const RowIntents::Entry> intents = list_intents(entry);
  // Only readings and hold-offs have an expiry.
  return (!intents.empty() && intents.back().timestamp > timestamp) ||
         (entry.timestamp > timestamp && entry.expires_at == WallTime());
}

/// Returns an empty row if there is none.
program::StoredRow read_row(RangeRead& read, const state::RowEntry& entry) {
  const auto [version, newer_count] = read.store.find_version(entry, read.reader.position.first);
  const WallTime stored_expiry =
      version.expires_at != WallTime() ? convert_expiry(read, entry, version) : WallTime();
  if (read.page_columns != 0 && entry.overlay == nullptr && !version.row.empty()) [[unlikely]] {
    // The home allocates a cell for each omitted column too.
    read.byte_count += ByteReader(version.row).read_varint();
    return {project_row(version.row, read.page_columns, *read.scratch), version.timestamp,
            stored_expiry};
  }
  program::StoredRow result{Bytes(version.row), version.timestamp, stored_expiry};
  read.has_unlogged_reading |= newer_count < entry.unlogged_count;
  if (entry.overlay == nullptr) {
    return result;
  }
  const PendingWrites writes = list_pending_writes(entry, read.reader);
  for (const Intent* intent : writes.exact) {
    ByteWriter scratch;
    result = {Bytes(state::apply_operation(result.row, intent->operation, scratch)),
              intent->owner->get_earliest_position().first};
  }
  for (const Intent* intent : writes.uncertain) {
    if (intent->owner->is_undecided() && read.blockers.size() < kMaxBlockers) {
      read.blockers.push_back(&intent->owner->header);
    }
  }
  return result;
}

}  // namespace

void RangeRead::count_row(const program::StoredRow& row) {
  ++row_count;
  byte_count += row.row.size();
  check_size(row_count, byte_count);
}

void RangeRead::check_size(std::size_t total_row_count, std::size_t total_bytes) {
  if (!failure && (total_row_count > max_row_count || total_bytes > max_bytes)) {
    failure = site::Cause::kReadTooLarge;
  }
}

void RangeRead::set_page_columns(std::uint64_t columns) {
  page_columns = columns;
  max_row_count = columns == 0 ? program::kMaxReadRows : kMaxPageRows;
  max_bytes = columns == 0 ? program::kMaxReadBytes : kMaxPageBytes;
}

void RangeRead::reset_size_limits() {
  if (!continuation) {
    row_count = byte_count = 0;
  }
}

void RangeRead::read_range(const program::KeyRange& range, std::uint32_t row_limit,
                           std::vector<program::StoredRow>* rows) {
  if (store.is_table_dropped(range.begin)) {
    failure = site::Cause::kTableDropped;
  } else if (reader.position.first < store.get_oldest_readable()) {
    failure = site::Cause::kConflict;
  }
  if (failure) {
    return;
  }
  newest_write = {};
  is_truncated = false;
  const std::size_t first_row_count = continuation ? continuation->first_row_count : row_count;
  std::optional<program::KeyRange> remainder;
  if (continuation) {
    remainder = {std::move(continuation->next_key), range.end};
    continuation.reset();
  }
  store.visit_range(remainder ? *remainder : range, [&](const state::RowEntry& entry) {
    if (cost >= max_cost) {
      continuation = {program::Key(state::RowStore::Map::get_key(entry)), first_row_count};
      return false;
    }
    if (is_below_fence && has_later_write(entry, reader.position.first)) [[unlikely]] {
      failure = site::Cause::kSnapshotBelowFence;
      return false;
    }
    program::StoredRow row = read_row(*this, entry);
    newest_write = std::max(newest_write, row.version);
    cost += get_row_cost(row.row);
    if (row.row.empty()) {
      return true;
    }
    count_row(row);
    if (failure && can_truncate) [[unlikely]] {
      failure.reset();
      is_truncated = true;
      // A single row cannot be paged, so it is the last one of its reply.
      rows->push_back(range.is_point()
                          ? std::move(row)
                          : program::StoredRow{Bytes(state::RowStore::Map::get_key(entry)),
                                               program::kTruncationVersion});
      return false;
    }
    if (rows != nullptr) {
      rows->push_back(std::move(row));
    }
    return !failure && row_count - first_row_count != row_limit;
  });
}

}  // namespace firmdb::participant
