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

bool has_stepped(const RangeRead& read) {
  return read.step_offset + read.forward_offset > Duration();
}

/// Returns StoredRow::stored_expiry for a hold-off.
WallTime convert_hold_off_time(const RangeRead& read, const state::Version& version) {
  // Without a step since its firing's event, the row's own times are exact.
  const WallTime logged_at = version.expires_at + read.forward_offset;
  return has_stepped(read) && logged_at < read.stable_since + kMaxTimeout
             ? logged_at - read.step_offset
             : WallTime();
}

/// The same for a reading.
WallTime convert_expiry(const RangeRead& read, const state::Version& version) {
  if (version.is_released) {
    return program::kReleasedExpiry;
  }
  if (version.timestamp <= read.store.sensors.get_newest_expired_version()) {
    return program::kUnknownExpiry;
  }
  return has_stepped(read) ? version.expires_at - read.step_offset : WallTime();
}

/// Whether a transaction has written the row above `timestamp`, or has an intent there.
bool has_later_write(const state::RowEntry& entry, Timestamp timestamp) {
  const std::span<const RowIntents::Entry> intents = list_intents(entry);
  // Only hold-offs have an expiry.
  return (!intents.empty() && intents.back().timestamp > timestamp) ||
         (entry.timestamp > timestamp && entry.expires_at == WallTime());
}

/// Applies the committed intents of `entry` to `result`, and lists the undecided ones as blockers.
void apply_intents(RangeRead& read, const state::RowEntry& entry, program::StoredRow& result) {
  const PendingWrites writes = list_pending_writes(entry, read.reader);
  for (const Intent* intent : writes.exact) {
    // A sample can follow a DELETE that is not applied yet.
    if (const Timestamp timestamp = intent->owner->get_earliest_position().first;
        timestamp >= result.version) {
      ByteWriter scratch;
      result = {Bytes(state::apply_operation(result.row, intent->operation, scratch)), timestamp};
    }
  }
  for (const Intent* intent : writes.uncertain) {
    if (intent->owner->is_undecided() && read.blockers.size() < kMaxBlockers) {
      read.blockers.push_back(&intent->owner->header);
    }
  }
}

/// Returns an empty row if there is none.
program::StoredRow read_row(RangeRead& read, const state::RowEntry& entry) {
  const state::Version version = read.store.find_version(entry, read.reader.position.first);
  const WallTime stored_expiry =
      version.expires_at != WallTime() ? convert_hold_off_time(read, version) : WallTime();
  if (read.page_columns != 0 && entry.overlay == nullptr && !version.row.empty()) [[unlikely]] {
    // The home allocates a cell for each omitted column too.
    read.byte_count += ByteReader(version.row).read_varint();
    return {project_row(version.row, read.page_columns, *read.scratch), version.timestamp,
            stored_expiry};
  }
  program::StoredRow result{Bytes(version.row), version.timestamp, stored_expiry};
  if (entry.overlay != nullptr) {
    apply_intents(read, entry, result);
  }
  return result;
}

bool is_old_sample(const state::Version& version, const program::OldSamples& filter) {
  if (version.row.empty()) {
    return false;
  }
  absl::InlinedVector<program::Datum, 16> cells(filter.time_column + 1);
  program::decode_cells(version.row, cells);
  return WallTime(Duration(cells.back().integer)) <= filter.max_time;
}

/// Whether the read's filter omits `version` of a sensor, and for a validation also the version
/// that was read.
bool is_omitted(const RangeRead& read, ByteView key, const state::Version& version,
                bool is_latest) {
  if (const auto* filter = std::get_if<program::UnexpiredSamples>(&read.sample_filter)) {
    // Home decides on a sample that has been replaced, because it may have to read again.
    return is_latest && !read.earlier_read_at &&
           (version.is_released ||
            version.timestamp <= read.store.sensors.get_newest_expired_version() ||
            version.expires_at + filter->stored_expiry_offset <= read.steady_time);
  }
  const auto* filter = std::get_if<program::OldSamples>(&read.sample_filter);
  if (filter == nullptr || is_old_sample(version, *filter)) {
    return false;
  }
  const Timestamp read_at = read.earlier_read_at.value_or(version.timestamp);
  return version.timestamp <= read_at ||
         (read_at >= read.store.get_oldest_readable() &&
          !is_old_sample(read.store.sensors.find_version(key, version, read_at), *filter));
}

/// Returns an empty row if there is none. Only with `has_intents` may the key have any.
program::StoredRow read_sensor(RangeRead& read, ByteView key, const state::Version& latest,
                               bool has_intents) {
  const state::SensorStore& sensors = read.store.sensors;
  const state::Version version = sensors.find_version(key, latest, read.reader.position.first);
  if (sensors.is_unlogged(version.timestamp)) {
    read.newest_unlogged_sample = std::max(read.newest_unlogged_sample, version.timestamp);
  }
  if (is_omitted(read, key, version, version.timestamp == latest.timestamp)) {
    return {};
  }
  program::StoredRow result{Bytes(version.row), version.timestamp, convert_expiry(read, version)};
  if (const state::RowEntry* entry = has_intents ? read.store.find_row(key) : nullptr) {
    apply_intents(read, *entry, result);
  }
  return result;
}

/// Calls `visit(key, read_row)`, where `read_row()` returns the program::StoredRow, for each sensor
/// in `range` until it returns false.
template <typename Visitor>
void visit_sensors(RangeRead& read, const state::SensorTable& table, const program::KeyRange& range,
                   Visitor visit) {
  const state::SensorStore& sensors = read.store.sensors;
  bool has_intents = false;
  read.store.visit_range(range, [&](const state::RowEntry&) { return !(has_intents = true); });
  // A validation needs a released sensor only if that reported after the read.
  const bool includes_released =
      !std::holds_alternative<program::UnexpiredSamples>(read.sample_filter) ||
      (read.earlier_read_at && sensors.get_newest_released_version() > *read.earlier_read_at);
  sensors.visit_range(
      table, range, includes_released, [&](ByteView key, const state::Version& latest) {
        return visit(key, [&] { return read_sensor(read, key, latest, has_intents); });
      });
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
  const auto visit_key = [&](ByteView key, const auto& read_stored_row) {
    if (cost >= max_cost) {
      continuation = {program::Key(key), first_row_count};
      return false;
    }
    program::StoredRow row = read_stored_row();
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
                          : program::StoredRow{Bytes(key), program::kTruncationVersion});
      return false;
    }
    if (rows != nullptr) {
      rows->push_back(std::move(row));
    }
    return !failure && row_count - first_row_count != row_limit;
  };
  const program::KeyRange& unread = remainder ? *remainder : range;
  if (const state::SensorTable* table = store.sensors.find_table(range.begin)) {
    visit_sensors(*this, *table, unread, visit_key);
    return;
  }
  store.visit_range(unread, [&](const state::RowEntry& entry) {
    if (is_below_fence && has_later_write(entry, reader.position.first)) [[unlikely]] {
      failure = site::Cause::kSnapshotBelowFence;
      return false;
    }
    return visit_key(state::RowStore::Map::get_key(entry), [&] { return read_row(*this, entry); });
  });
}

}  // namespace firmdb::participant
