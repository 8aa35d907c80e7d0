#include "participant/range_read.h"

#include "participant/history_read.h"
#include "participant/lock_table.h"
#include "participant/sample_rate.h"
#include "participant/used_columns.h"
#include "program/history_rows.h"
#include "state/row_edit.h"

namespace firmdb::participant {
namespace {

constexpr std::size_t kMaxBlockers = 64;
constexpr std::size_t kMaxPageRows = 16'384;
constexpr std::size_t kMaxPageBytes = std::size_t{1} << 20U;

/// Returns StoredRow::stored_expiry for a hold-off.
WallTime convert_hold_off_time(const RangeRead& read, const state::Version& version) {
  // Without a step since its firing's event, the row's own times are exact.
  const WallTime logged_at = version.expires_at + read.forward_offset;
  return read.has_clock_stepped() && logged_at < read.stable_since + kMaxTimeout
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
  return read.has_clock_stepped() ? version.expires_at - read.step_offset : WallTime();
}

/// Whether a transaction has written the row above `timestamp`, or has an intent there.
bool has_later_write(const state::RowEntry& entry, Timestamp timestamp) {
  const std::span<const RowIntents::Entry> intents = list_intents(entry);
  // Only hold-offs have an expiry.
  return (!intents.empty() && intents.back().timestamp > timestamp) ||
         (entry.timestamp > timestamp && entry.expires_at == WallTime());
}

/// Applies the committed intents of `entry` to `result`, and lists the undecided ones as blockers.
/// A changed row is in `scratch`.
[[gnu::noinline]] void apply_intents(RangeRead& read, const state::RowEntry& entry,
                                     program::StoredRow& result, ByteWriter& scratch) {
  const PendingWrites writes = list_pending_writes(entry, read.reader);
  for (const Intent* intent : writes.exact) {
    // A sample can follow a DELETE that is not applied yet.
    if (const Timestamp timestamp = intent->owner->get_earliest_position().first;
        timestamp >= result.version) {
      const Bytes row(result.row);
      ByteWriter writer;
      scratch.clear();
      scratch.write_raw(state::apply_operation(row, intent->operation, writer));
      result = {scratch.get_view(), timestamp};
    }
  }
  for (const Intent* intent : writes.uncertain) {
    if (intent->owner->is_undecided() && read.blockers.size() < kMaxBlockers) {
      read.blockers.push_back(&intent->owner->header);
      read.blocker_keys.push_back(intent->operation.key);
    }
  }
}

[[gnu::noinline]] void add_lock_holders(RangeRead& read, program::KeyRangeView range) {
  for (const AttemptHeader* holder : read.locks.list_timestamp_conflicts(
           read.reader.transaction, range, read.reader.position.first)) {
    if (std::ranges::count(read.blockers, holder) == 0) {
      read.blockers.push_back(holder);
      read.blocker_keys.emplace_back();
    }
  }
}

/// Returns an empty row if there is none.
program::StoredRow read_row(RangeRead& read, const state::RowEntry& entry, ByteWriter& scratch) {
  const state::Version version = read.store.find_version(entry, read.reader.position.first);
  const WallTime stored_expiry =
      version.expires_at != WallTime() ? convert_hold_off_time(read, version) : WallTime();
  program::StoredRow result{version.row, version.timestamp, stored_expiry};
  if (entry.overlay != nullptr) {
    apply_intents(read, entry, result, scratch);
  }
  return result;
}

/// Whether the used columns of `row`, which a validation has found, are as they were read.
bool has_unchanged_columns(const RangeRead& read, const state::RowEntry& entry,
                           const program::StoredRow& row) {
  // Invariant (P3): a version has no transaction id, so one at the commit timestamp may follow the
  // reader, and hide a change that precedes it.
  if (row.version >= read.reader.position.first ||
      *read.earlier_read_at < read.store.get_oldest_readable()) {
    return false;
  }
  // Its blockers are among those of `read`.
  RangeRead earlier{read.store, read.locks,
                    Reader::make_snapshot(read.reader.transaction, *read.earlier_read_at)};
  earlier.reader.columns = read.reader.columns;
  ByteWriter scratch;
  return have_equal_columns(read_row(earlier, entry, scratch).row, row.row, read.reader.columns,
                            read.row_padding);
}

/// read_row() for a reader of `columns` only. In a validation, a row whose used columns are
/// unchanged has the timestamp of the read as its version.
[[gnu::noinline]] program::StoredRow read_columns(RangeRead& read, const state::RowEntry& entry,
                                                  program::ColumnMask columns, ByteWriter& scratch,
                                                  ByteWriter& projection) {
  program::StoredRow row = read_row(read, entry, scratch);
  if (read.earlier_read_at) {
    if (row.version > *read.earlier_read_at && has_unchanged_columns(read, entry, row)) {
      row.version = *read.earlier_read_at;
      ++read.cost;
    }
  } else if (!row.row.empty()) {
    // The home allocates a cell for each omitted column too.
    read.byte_count += ByteReader(row.row).read_varint();
    row.row = project_row(row.row, columns, projection);
  }
  return row;
}

bool is_old_sample(const state::Version& version, const program::OldSamples& filter) {
  return !version.row.empty() &&
         program::decode_sample_time(version.row, filter.time_column) <= filter.max_time;
}

/// Whether `read` is of a history, which no sample after `version` changes.
bool is_history_closed(const RangeRead& read, const state::Version& version) {
  const auto* range = std::get_if<program::HistoryRange>(&read.sample_filter);
  return range != nullptr && program::is_range_closed(*range, version.row);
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

/// Returns an empty row if there is none. `entry` has the key's intents, and may be nullptr.
program::StoredRow read_sensor(RangeRead& read, ByteView key, const state::Version& latest,
                               const state::RowEntry* entry, ByteWriter& scratch) {
  const state::SensorStore& sensors = read.store.sensors;
  const Timestamp timestamp = read.reader.position.first;
  const bool is_latest = latest.timestamp <= timestamp;
  const state::Version version = is_latest ? latest : sensors.find_version(key, latest, timestamp);
  if (sensors.is_unlogged(version.timestamp)) {
    read.newest_unlogged_sample = std::max(read.newest_unlogged_sample, version.timestamp);
  }
  if (!std::holds_alternative<std::monostate>(read.sample_filter) &&
      is_omitted(read, key, version, is_latest)) {
    return {};
  }
  if (read.sample_rate_millihertz && !is_history_closed(read, version)) [[unlikely]] {
    *read.sample_rate_millihertz += estimate_sample_rate(sensors, key, version, timestamp);
  }
  program::StoredRow result{version.row, version.timestamp, convert_expiry(read, version)};
  if (entry != nullptr) {
    apply_intents(read, *entry, result, scratch);
  }
  // Later samples do not change a closed range, but a retirement makes it unreadable.
  if (read.earlier_read_at && !result.row.empty() &&
      std::holds_alternative<program::HistoryRange>(read.sample_filter) &&
      *read.earlier_read_at >= read.store.get_oldest_readable() &&
      is_history_closed(read, sensors.find_version(key, version, *read.earlier_read_at))) {
    result.version = std::min(result.version, *read.earlier_read_at);
  }
  return result;
}

/// Calls `visit(key, read_row)`, where `read_row()` returns the program::StoredRow, for each sensor
/// in `range` until it returns false.
template <typename Visitor>
void visit_sensors(RangeRead& read, program::KeyRangeView range, ByteWriter& scratch,
                   Visitor visit) {
  const state::SensorStore& sensors = read.store.sensors;
  if (range.is_point()) {
    const ByteView key = range.begin;
    const std::uint32_t key_hash = state::hash_key(key);
    const state::RowEntry* const entry = read.store.find_row(key, key_hash);
    const state::Sensor* const sensor = sensors.find_sensor(key, key_hash);
    const state::Version latest =
        sensor != nullptr ? sensor->get_latest() : sensors.find_latest(key);
    if (latest.timestamp != Timestamp{}) {
      visit(key, [&] { return read_sensor(read, key, latest, entry, scratch); });
    }
    return;
  }
  bool has_intents = false;
  read.store.visit_range(range, [&](const state::RowEntry&) { return !(has_intents = true); });
  // A validation needs a released sensor only if that reported after the read.
  const bool includes_released =
      !std::holds_alternative<program::UnexpiredSamples>(read.sample_filter) ||
      (read.earlier_read_at && sensors.get_newest_released_version() > *read.earlier_read_at);
  sensors.visit_range(*read.sensor_table, range, includes_released,
                      [&](ByteView key, const state::Version& latest) {
                        return visit(key, [&] {
                          return read_sensor(read, key, latest,
                                             has_intents ? read.store.find_row(key) : nullptr,
                                             scratch);
                        });
                      });
}

/// Sets `read.failure` if the table of `range` is dropped, or the snapshot is too old.
[[gnu::always_inline]] inline void check_readable(RangeRead& read, program::KeyRangeView range) {
  if (const program::TableId table = program::get_table_id(range.begin);
      read.checked_table != table && !read.store.is_table_dropped(range.begin)) {
    read.checked_table = table;
    read.sensor_table = read.store.sensors.find_table(range.begin);
  }
  if (read.checked_table != program::get_table_id(range.begin)) {
    read.failure = site::Cause::kTableDropped;
  } else if (read.reader.position.first < read.store.get_oldest_readable()) {
    read.failure = site::Cause::kConflict;
  }
}

}  // namespace

void RangeRead::count_row(ByteView row) {
  ++row_count;
  byte_count += row.size();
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

void RangeRead::read_range(program::KeyRangeView range, std::uint32_t row_limit,
                           program::StoredRowBuffer* rows) {
  check_readable(*this, range);
  if (failure) {
    return;
  }
  if (locks.has_timestamp_locks()) [[unlikely]] {
    add_lock_holders(*this, range);
  }
  newest_write = {};
  is_truncated = false;
  const std::size_t first_row_count = continuation ? continuation->first_row_count : row_count;
  std::optional<Continuation> resumed = std::exchange(continuation, std::nullopt);
  const bool has_history =
      rows != nullptr && std::holds_alternative<program::HistoryRange>(sample_filter);
  if (resumed && resumed->history) [[unlikely]] {
    if (!try_read_history(*this, *resumed, *rows) || range.is_point()) {
      return;
    }
    resumed->next_key.push_back('\0');
  }
  const program::KeyRangeView unread{resumed ? resumed->next_key : range.begin, range.end};
  ByteWriter scratch;
  const auto visit_key = [&](ByteView key, const auto& read_stored_row) {
    if (cost >= max_cost) {
      continuation = {program::Key(key), first_row_count};
      return false;
    }
    const program::StoredRow row = read_stored_row();
    newest_write = std::max(newest_write, row.version);
    if (earlier_read_at && row.version > *earlier_read_at) [[unlikely]] {
      changed_key = key;
    }
    cost += get_row_cost(row.row);
    if (row.row.empty()) {
      return true;
    }
    count_row(row.row);
    if (failure && can_truncate) [[unlikely]] {
      failure.reset();
      is_truncated = true;
      // A single row cannot be paged, so it is the last one of its reply.
      if (range.is_point() && !has_history) {
        rows->add_row(row);
      } else {
        rows->set_next_key(key);
      }
      return false;
    }
    if (rows != nullptr) {
      rows->add_row(row);
      if (has_history) [[unlikely]] {
        return try_read_history(*this, {program::Key(key), first_row_count}, *rows);
      }
    }
    return !failure && row_count - first_row_count != row_limit;
  };
  if (sensor_table != nullptr) {
    visit_sensors(*this, unread, scratch, visit_key);
    return;
  }
  reader.columns = get_used_columns(sample_filter);
  const program::ColumnMask columns =
      reader.columns == program::kAllColumns && page_columns != 0 ? page_columns : reader.columns;
  ByteWriter projection;
  store.visit_range(unread, [&](const state::RowEntry& entry) {
    if (is_below_fence && has_later_write(entry, reader.position.first)) [[unlikely]] {
      failure = site::Cause::kSnapshotBelowFence;
      return false;
    }
    return visit_key(state::RowStore::Map::get_key(entry), [&] {
      return columns == program::kAllColumns
                 ? read_row(*this, entry, scratch)
                 : read_columns(*this, entry, columns, scratch, projection);
    });
  });
  // The guards of a validation use the same reader.
  reader.columns = program::kAllColumns;
}

}  // namespace firmdb::participant
