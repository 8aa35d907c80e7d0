// The part of SensorStore that frees memory. Each replica sweeps at its own pace, because releasing
// an expired reading changes no result of a transaction.
#include "base/timestamp.h"
#include "state/row_edit.h"
#include "state/sensor_store.h"

namespace firmdb::state {
namespace {

/// In units of one visited sensor. A step takes about 50 us.
constexpr std::size_t kSweepStepCost = 1024;
constexpr std::size_t kFreeCost = 24;

/// Returns `row` with NULL in the columns that `record` does not keep.
ByteView strip_values(ByteView row, const ReadingReleaseRecord& record, ByteWriter& writer) {
  if (record.kept_columns.empty()) {
    return row;
  }
  ByteReader reader(row);
  const std::uint64_t value_count =
      std::min<std::uint64_t>(reader.read_varint(), record.column_count);
  writer.clear();
  writer.write_varint(value_count);
  for (std::uint64_t column = 0; column < value_count; ++column) {
    const ByteView value = read_encoded_value(reader);
    if (std::ranges::count(record.kept_columns, column) > 0) {
      writer.write_raw(value);
    } else {
      writer.write_varint(kValueTag<Null>);
    }
  }
  return writer.get_view();
}

}  // namespace

void SensorStore::apply_record(const ReadingReleaseRecord& record) {
  if (const auto table = tables_.find(record.table); table != tables_.end()) {
    table->second->release = record;
    table->second->samples.set_history_start(table->second->is_dropped ? std::nullopt
                                                                       : record.discarded_until);
    is_sweep_requested_ = has_unfreed_blocks_ = true;
  }
}

void SensorStore::count_ring_bytes() {
  old_version_bytes_ = history_bytes_ = 0;
  for (const auto& [id, table] : tables_) {
    const std::size_t old_bytes = table->samples.get_old_version_bytes();
    old_version_bytes_ += old_bytes;
    history_bytes_ += table->samples.estimate_bytes() - old_bytes;
  }
}

void SensorStore::drop_tables(std::function<bool(program::TableId)> is_dropped) {
  is_dropped_ = std::move(is_dropped);
  absl::erase_if(tables_, [&](const auto& entry) {
    SensorTable& table = *entry.second;
    if (table.is_dropped || !is_dropped_(entry.first)) {
      return false;
    }
    table.is_dropped = is_sweep_requested_ = true;
    sensor_bytes_ -= table.active_bytes + std::exchange(table.released, {}).estimate_bytes();
    table.samples.set_history_start(std::nullopt);
    return table.active_count == 0;
  });
  count_ring_bytes();
}

void SensorStore::add_released(SensorTable& table, const ReleasedSensor& sensor) {
  if (table.is_dropped) {
    return;
  }
  table.samples.discard_until(sensor.expires_at);
  newest_released_version_ = std::max(newest_released_version_, sensor.timestamp);
  sensor_bytes_ -= table.released.estimate_bytes();
  table.released.add_sensor(sensor);
  sensor_bytes_ += table.released.estimate_bytes();
}

void SensorStore::add_restored_sensors(program::TableId id, std::optional<WallTime> discarded_until,
                                       ByteView sensors) {
  if (is_dropped_ && is_dropped_(id)) {
    return;
  }
  SensorTable& table = find_or_add_table(id);
  if (discarded_until) {
    table.samples.set_history_start(discarded_until);
  }
  for (ByteReader reader(sensors); !reader.is_at_end();) {
    ReleasedSensor sensor;
    decode_from(reader, sensor);
    if (index_.find(sensor.key) == nullptr && !table.released.find_version(sensor.key)) {
      add_released(table, sensor);
    }
  }
}

void SensorStore::free_sensor(SensorTable& table, Sensor& sensor) {
  prepare_update(sensor);
  table.samples.discard_until(sensor.expires_at);
  table.samples.unindex_samples(sensor.index, WallTime::min());
  set_latest(table, sensor, {});
  index_.erase(&sensor);
  ordered_sensors_.erase(&sensor);
  if (--table.active_count == 0 && table.is_dropped) {
    tables_.erase(program::get_table_id(sensor.get_key()));
    count_ring_bytes();
  }
  free_indexes_.push_back(sensor.index);
  sensors_[sensor.index].reset();
}

bool SensorStore::collect_sensor(Sensor& sensor, FreedDeletes& freed_deletes) {
  const ByteView key = sensor.get_key();
  SensorTable& table = find_or_add_table(key);
  if (table.is_dropped && is_unlogged(sensor.timestamp)) {
    is_sweep_requested_ = true;
    return false;
  }
  if (!table.is_dropped) {
    // Invariant: neither a readable snapshot nor the history needs the chain of a freed sensor.
    if (sensor.timestamp > oldest_readable_ ||
        (table.samples.has_history() && sensor.expires_at > table.samples.get_discarded_until())) {
      return false;
    }
    const bool is_expired =
        sensor.is_released != 0 || sensor.expires_at <= table.release.expired_until;
    if (const ByteView row = sensor.get_row(); !row.empty() && is_expired) {
      add_released(table, {key, sensor.timestamp, sensor.expires_at,
                           strip_values(row, table.release, scratch_)});
    } else if (row.empty() && (is_expired || to_time(sensor.timestamp) + kMaxTimeout <=
                                                 to_time(oldest_readable_))) {
      // By now no client resends the retired sample, or the site ignores it as expired.
      freed_deletes.add_delete(key, sensor.timestamp);
    } else {
      return false;
    }
  }
  free_sensor(table, sensor);
  return true;
}

void SensorStore::collect_garbage(Timestamp oldest_readable, FreedDeletes& freed_deletes) {
  if (std::exchange(has_unfreed_blocks_, false) || oldest_readable > oldest_readable_) {
    oldest_readable_ = std::max(oldest_readable_, oldest_readable);
    for (const auto& [id, table] : tables_) {
      has_unfreed_blocks_ |= !table->samples.free_blocks(oldest_readable_);
    }
    count_ring_bytes();
  }
  const std::size_t max_cost =
      kSweepStepCost + ((kFreeCost + 2) * std::exchange(activation_count_, 0));
  has_freed_sensors_ = false;
  if (sweep_cursor_ == 0 && !std::exchange(is_sweep_requested_, false)) {
    return;
  }
  constexpr std::size_t kPrefetchDistance = 16;
  for (std::size_t cost = 0; cost < max_cost && sweep_cursor_ < sensors_.size(); ++cost) {
    if (sweep_cursor_ + kPrefetchDistance < sensors_.size()) {
      __builtin_prefetch(sensors_[sweep_cursor_ + kPrefetchDistance].get());
    }
    if (Sensor* sensor = sensors_[sweep_cursor_++].get();
        sensor != nullptr && collect_sensor(*sensor, freed_deletes)) {
      cost += kFreeCost;
      has_freed_sensors_ = true;
    }
  }
  sweep_cursor_ = sweep_cursor_ < sensors_.size() ? sweep_cursor_ : 0;
}

}  // namespace firmdb::state
