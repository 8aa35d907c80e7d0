#include "state/sensor_store.h"

#include <ranges>

#include "base/assert.h"

namespace firmdb::state {
namespace {

/// The samples whose cache misses are overlapped.
constexpr std::size_t kPrefetchedSampleCount = 32;

}  // namespace

Version SensorStore::find_latest(ByteView key) const {
  if (const Sensor* sensor = index_.find(key)) {
    return sensor->get_latest();
  }
  const SensorTable* table = find_table(key);
  return table != nullptr ? table->released.find_version(key).value_or(Version()) : Version();
}

Version SensorStore::find_version(ByteView key, Version latest, Timestamp timestamp) const {
  if (latest.timestamp > timestamp) {
    const SampleRing& samples = find_table(key)->samples;
    while (latest.timestamp > timestamp) {
      latest = samples.get_version(latest.previous);
    }
  }
  return latest;
}

std::optional<Version> SensorStore::find_previous(ByteView key, const Version& version) const {
  return version.timestamp > oldest_readable_
             ? std::optional(find_table(key)->samples.get_version(version.previous))
             : std::nullopt;
}

Version SensorStore::get_latest_logged(const Sensor& sensor) const {
  Version version = sensor.get_latest();
  while (is_unlogged(version.timestamp)) {
    version = find_table(sensor.get_key())->samples.get_version(version.previous);
  }
  return version;
}

SensorTable& SensorStore::find_or_add_table(program::TableId id) {
  auto entry = tables_.find(id);
  if (entry == tables_.end()) [[unlikely]] {
    entry = tables_.emplace(id, std::make_unique<SensorTable>()).first;
    entry->second->is_dropped = is_dropped_ && is_dropped_(id);
  }
  return *entry->second;
}

Sensor& SensorStore::activate_sensor(SensorTable& table, ByteView key) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<SensorIndex>(sensors_.size()));
    sensors_.emplace_back();
  }
  Sensor& sensor = *(sensors_[free_indexes_.back()] = std::make_unique<Sensor>());
  sensor.index = free_indexes_.back();
  free_indexes_.pop_back();
  // An open snapshot has the released version in its blocks.
  sensor.saved_epoch = epoch_;
  sensor.key_size = static_cast<std::uint32_t>(key.size());
  sensor.bytes.assign(key.begin(), key.end());
  index_.insert(&sensor);
  ordered_sensors_.insert(&sensor);
  ++table.active_count;
  ++activation_count_;
  is_sweep_requested_ = is_sweep_requested_ || table.is_dropped;
  if (const std::optional<Version> released = table.released.find_version(key)) {
    set_latest(table, sensor, *released);
    sensor_bytes_ -= table.released.estimate_bytes();
    table.released.remove_sensor(sensor.get_key());
    sensor_bytes_ += table.released.estimate_bytes();
  }
  return sensor;
}

void SensorStore::set_latest(SensorTable& table, Sensor& sensor, const Version& version) {
  sensor.timestamp = version.timestamp;
  sensor.expires_at = version.expires_at;
  sensor.previous = version.previous;
  sensor.is_released = version.is_released ? 1 : 0;
  const std::size_t byte_count = sensor.key_size + version.row.size();
  if (byte_count != sensor.bytes.size()) {
    if (!table.is_dropped) {
      // It wraps around if the row shrinks.
      const std::size_t growth = estimate_sensor_bytes(sensor.key_size, version.row.size()) -
                                 estimate_sensor_bytes(sensor.key_size, sensor.get_row().size());
      table.active_bytes += growth;
      sensor_bytes_ += growth;
    }
    if (byte_count > sensor.bytes.capacity() ||
        sensor.bytes.capacity() >
            std::max(kInlineSensorBytes, get_sensor_heap_bytes(byte_count) * 9 / 8)) {
      decltype(sensor.bytes) bytes(byte_count);
      sensor.get_key().copy(bytes.data(), sensor.key_size);
      sensor.bytes = std::move(bytes);
    }
    sensor.bytes.resize(byte_count);
  }
  version.row.copy(sensor.bytes.data() + sensor.key_size, version.row.size());
}

void SensorStore::add_version(SensorTable& table, Sensor& sensor, Version version) {
  prepare_update(sensor);
  version.previous = {};
  if (sensor.timestamp != Timestamp{}) [[likely]] {
    const std::size_t earlier_bytes = table.samples.get_block_bytes();
    version.previous = table.samples.add_sample(sensor, version.timestamp);
    if (const std::size_t growth = table.samples.get_block_bytes() - earlier_bytes; growth > 0)
        [[unlikely]] {
      (table.samples.has_history() ? history_bytes_ : old_version_bytes_) += growth;
    }
  }
  set_latest(table, sensor, version);
}

Sensor& SensorStore::store_sample(Sensor* sensor, const LoggedSample& sample) {
  SensorTable& table = find_or_add_table(sample.key);
  Sensor& stored = sensor != nullptr ? *sensor : activate_sensor(table, sample.key);
  add_version(table, stored, {sample.timestamp, sample.expires_at, {}, sample.row});
  return stored;
}

void SensorStore::add_sample(const LoggedSample& sample) {
  store_sample(index_.find(sample.key), sample);
  find_or_add_table(sample.key).samples.discard_until(sample.expires_at - Duration(1));
}

const Sensor& SensorStore::add_unlogged_sample(const Sensor* sensor, const LoggedSample& sample) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the store owns it.
  Sensor& stored = store_sample(const_cast<Sensor*>(sensor), sample);
  unlogged_.push_back({&stored, sample.timestamp});
  return stored;
}

void SensorStore::discard_unlogged_samples() {
  for (const UnloggedSample& sample : unlogged_) {
    if (Sensor& sensor = *sample.sensor; is_unlogged(sensor.timestamp)) {
      SensorTable& table = find_or_add_table(sensor.get_key());
      set_latest(table, sensor, get_latest_logged(sensor));
      table.samples.unindex_samples(sensor.index, sensor.expires_at);
    }
  }
  unlogged_.clear();
}

void SensorStore::apply_record(const ReadingBatchRecord& record) {
  if (!unlogged_.empty()) {
    FIRMDB_ASSERT(record.sample_count <= unlogged_.size());
    unlogged_.erase(unlogged_.begin(), unlogged_.begin() + record.sample_count);
    return;
  }
  for (SampleBatchReader reader(record.samples); !reader.is_at_end();) {
    absl::InlinedVector<std::pair<LoggedSample, std::uint32_t>, kPrefetchedSampleCount> samples;
    while (!reader.is_at_end() && samples.size() < kPrefetchedSampleCount) {
      const LoggedSample& sample = reader.read_sample();
      index_.prefetch(samples.emplace_back(sample, hash_key(sample.key)).second,
                      PrefetchStage::kBucket);
    }
    FIRMDB_ASSERT(!reader.has_failed());
    for (const auto& [sample, key_hash] : samples) {
      index_.prefetch(key_hash, PrefetchStage::kNode);
    }
    for (const auto& [sample, key_hash] : samples) {
      store_sample(index_.find(sample.key, key_hash), sample);
    }
  }
}

// Invariant (P3): a sensor's versions are in timestamp order, although a sample does not wait for
// an earlier DELETE to apply.
void SensorStore::retire_sensor(ByteView key, Timestamp timestamp) {
  Version retired = find_latest(key);
  std::vector<std::pair<Version, Bytes>> later_versions;
  while (retired.timestamp > timestamp) {
    const std::optional<Version> previous = find_previous(key, retired);
    if (!previous) {
      return;
    }
    later_versions.emplace_back(retired, retired.row);
    retired = *previous;
  }
  if (retired.row.empty()) {
    return;
  }
  retired_keys_.emplace_back(key);
  SensorTable& table = find_or_add_table(key);
  Sensor* const active = index_.find(key);
  Sensor& sensor = active != nullptr ? *active : activate_sensor(table, key);
  if (!later_versions.empty()) {
    prepare_update(sensor);
    set_latest(table, sensor, retired);
  }
  // It keeps the sample time, so that a duplicate of the sample does not register the sensor again.
  add_version(table, sensor, {timestamp, sensor.expires_at});
  for (auto& [version, row] : std::views::reverse(later_versions)) {
    version.row = row;
    add_version(table, sensor, version);
  }
}

std::size_t SensorStore::get_sensor_count() const {
  std::size_t count = 0;
  for (const auto& [id, table] : tables_) {
    count += table->active_count + table->released.size();
  }
  return count;
}

void SensorStore::prepare_update(Sensor& sensor) {
  if (save_ && sensor.saved_epoch != epoch_) [[unlikely]] {
    sensor.saved_epoch = epoch_;
    if (const Version version = get_latest_logged(sensor); version.timestamp != Timestamp{}) {
      save_(sensor.get_key(), version);
    }
  }
}

std::deque<ReleasedSensors::Block> SensorStore::begin_snapshot(
    std::function<void(ByteView, const Version&)> save) {
  save_ = std::move(save);
  snapshot_cursor_ = 0;
  ++epoch_;
  // Applying their samples will not touch them.
  for (const UnloggedSample& sample : unlogged_) {
    prepare_update(*sample.sensor);
  }
  std::deque<ReleasedSensors::Block> blocks;
  for (const auto& [id, table] : tables_) {
    table->released.append_blocks(blocks);
  }
  return blocks;
}

bool SensorStore::continue_snapshot() {
  if (!save_ || snapshot_cursor_ == sensors_.size()) {
    end_snapshot();
    return false;
  }
  if (Sensor* sensor = sensors_[snapshot_cursor_++].get()) {
    prepare_update(*sensor);
  }
  return true;
}

bool SensorStore::restore_released(ByteView block) {
  for (ByteReader reader(block); !reader.is_at_end();) {
    ReleasedSensor sensor;
    decode_from(reader, sensor);
    if (reader.has_failed() || sensor.key.empty()) {
      return false;
    }
    add_released(find_or_add_table(sensor.key), sensor);
  }
  return true;
}

void SensorStore::restore_linked_sensor(ByteView key, const Version& version) {
  SensorTable& table = find_or_add_table(key);
  set_latest(table, activate_sensor(table, key), version);
}

SampleRing& SensorStore::get_ring_to_restore(program::TableId table) {
  return find_or_add_table(table).samples;
}

void SensorStore::finish_restore(Timestamp ceiling) {
  oldest_readable_ = ceiling;
  absl::erase_if(tables_, [](const auto& entry) {
    return entry.second->is_dropped && entry.second->active_count == 0;
  });
  count_ring_bytes();
}

}  // namespace firmdb::state
