// A site's readings: journal/sensor-store.md. A sensor is *active* while it has a Sensor object. A
// while after its reading has expired it is *released* to its table's packed set, and its next
// sample makes it active again. DELETE *retires* it, by a version without a row.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "state/freed_deletes.h"
#include "state/reading_records.h"
#include "state/released_sensors.h"
#include "state/sample_batch.h"
#include "state/sample_ring.h"

namespace firmdb::state {

struct SensorTable {
  SampleRing samples;
  ReleasedSensors released;
  /// The latest record. No snapshot has it, because the leader repeats it.
  ReadingReleaseRecord release;
  /// The Sensor objects, and the sum of their estimate_sensor_bytes().
  std::size_t active_count = 0;
  std::size_t active_bytes = 0;
  /// Its objects only wait to be freed, and count as no memory.
  bool is_dropped = false;
};

/// A Version or a Sensor that it returns is valid until the store changes.
class SensorStore {
 public:
  using TableMap = absl::btree_map<program::TableId, std::unique_ptr<SensorTable>>;

  /// Returns nullptr unless the table of `key` has had a sample.
  [[nodiscard]] const SensorTable* find_table(ByteView key) const {
    const auto found = tables_.find(program::get_table_id(key));
    return found != tables_.end() ? found->second.get() : nullptr;
  }
  [[nodiscard]] const TableMap& get_tables() const { return tables_; }

  /// Finds an active sensor. `key_hash` is hash_key(key).
  [[nodiscard]] const Sensor* find_sensor(ByteView key, std::uint32_t key_hash) const {
    return index_.find(key, key_hash);
  }
  void prefetch_sensor(std::uint32_t key_hash, PrefetchStage stage) const {
    index_.prefetch(key_hash, stage);
  }
  /// Of an active or a released sensor. Its row is empty if there is none.
  [[nodiscard]] Version find_latest(ByteView key) const;
  /// Returns the newest version of sensor `key` at or below `timestamp`, which must be readable.
  [[nodiscard]] Version find_version(ByteView key, Version latest, Timestamp timestamp) const;
  /// Returns nullopt if the version before `version` is no longer readable.
  [[nodiscard]] std::optional<Version> find_previous(ByteView key, const Version& version) const;
  /// The same within the table's history. Returns nullopt before the sensor's first sample too.
  [[nodiscard]] std::optional<Version> find_previous_sample(ByteView key,
                                                            const Version& version) const {
    return find_table(key)->samples.find_version(version.previous);
  }

  /// Calls `visit(key, latest)` for the sensors of `table` in key order, until it returns false.
  template <typename Visitor>
  void visit_range(const SensorTable& table, program::KeyRangeView range, bool includes_released,
                   Visitor visit) const;

  /// Leader only: makes a sample visible when it is appended to the log. A result that depends on
  /// it must not leave the node until it is applied. `sensor` is the result of find_sensor().
  const Sensor& add_unlogged_sample(const Sensor* sensor, const LoggedSample& sample);
  [[nodiscard]] bool is_unlogged(Timestamp version) const {
    return !unlogged_.empty() && version >= unlogged_.front().timestamp;
  }
  void discard_unlogged_samples();

  void apply_record(const ReadingBatchRecord& record);
  void apply_record(const ReadingReleaseRecord& record);
  /// Stores a logged sample, or the retirement that a snapshot has as a sample without a row. The
  /// samples before it count as discarded.
  void add_sample(const LoggedSample& sample);
  /// The arguments are those of a RestoredSensorsRecord. The sensors become released ones.
  void add_restored_sensors(program::TableId id, std::optional<WallTime> discarded_until,
                            ByteView sensors);
  /// Removes the samples of `key` up to `timestamp`. Later ones, which may be stored already, stay.
  void retire_sensor(ByteView key, Timestamp timestamp);
  /// The keys for which retire_sensor() has had an effect since the last call.
  std::vector<program::Key> take_retired_keys() { return std::exchange(retired_keys_, {}); }
  /// Makes the readings with a version up to `timestamp` stale, whatever their `expires_at`.
  void expire_readings(Timestamp timestamp) { newest_expired_version_ = timestamp; }
  [[nodiscard]] Timestamp get_newest_expired_version() const { return newest_expired_version_; }
  /// `is_dropped` then also makes the store ignore the samples of a table.
  void drop_tables(std::function<bool(program::TableId)> is_dropped);

  /// Frees old samples, and continues the sweep that releases sensors and frees retired ones.
  void collect_garbage(Timestamp oldest_readable, FreedDeletes& freed_deletes);
  [[nodiscard]] bool is_sweeping() const {
    return is_sweep_requested_ || sweep_cursor_ > 0 || has_unfreed_blocks_;
  }
  /// Whether the last collect_garbage() freed a Sensor.
  [[nodiscard]] bool has_freed_sensors() const { return has_freed_sensors_; }
  /// No released sensor has a later version.
  [[nodiscard]] Timestamp get_newest_released_version() const { return newest_released_version_; }
  /// No timestamp below `ceiling` is readable afterwards.
  void finish_restore(Timestamp ceiling);

  /// Until end_snapshot(), `save(key, version)` receives the logged version that each active sensor
  /// has now, once. Returns the blocks of the released sensors.
  std::deque<ReleasedSensors::Block> begin_snapshot(
      std::function<void(ByteView, const Version&)> save);
  /// Saves at most one sensor. Returns false once the snapshot has ended.
  bool continue_snapshot();
  void end_snapshot() { save_ = nullptr; }
  /// Loads a ReleasedSensors::Block. Returns false if it is malformed.
  [[nodiscard]] bool restore_released(ByteView block);
  /// Loads a sensor whose `version` links to the ring that get_ring_to_restore() returns.
  void restore_linked_sensor(ByteView key, const Version& version);
  SampleRing& get_ring_to_restore(program::TableId table);

  [[nodiscard]] std::size_t get_sensor_count() const;
  /// The estimated memory of the sensors of the tables that are not dropped, with their history.
  [[nodiscard]] std::size_t get_sensor_bytes() const { return sensor_bytes_ + history_bytes_; }
  [[nodiscard]] std::size_t get_history_bytes() const { return history_bytes_; }
  /// The rings of the tables without history.
  [[nodiscard]] std::size_t get_old_version_bytes() const { return old_version_bytes_; }

 private:
  struct KeyOf {
    ByteView operator()(const Sensor& sensor) const { return sensor.get_key(); }
  };
  struct KeyOrder {
    using is_transparent = void;

    static ByteView get_key(const Sensor* sensor) { return sensor->get_key(); }
    static ByteView get_key(ByteView key) { return key; }
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) < get_key(right);
    }
  };
  struct UnloggedSample {
    Sensor* sensor = nullptr;
    Timestamp timestamp{};
  };

  SensorTable& find_or_add_table(program::TableId id);
  SensorTable& find_or_add_table(ByteView key) {
    return find_or_add_table(program::get_table_id(key));
  }
  void count_ring_bytes();
  /// Requires that `key` has no Sensor. The new one has the released version, if there is one.
  Sensor& activate_sensor(SensorTable& table, ByteView key);
  void set_latest(SensorTable& table, Sensor& sensor, const Version& version);
  void add_version(SensorTable& table, Sensor& sensor, Version version);
  Sensor& store_sample(Sensor* sensor, const LoggedSample& sample);
  [[nodiscard]] Version get_latest_logged(const Sensor& sensor) const;
  /// Call it before `sensor` changes.
  void prepare_update(Sensor& sensor);
  /// Returns true if it has freed `sensor`.
  bool collect_sensor(Sensor& sensor, FreedDeletes& freed_deletes);
  void add_released(SensorTable& table, const ReleasedSensor& sensor);
  void free_sensor(SensorTable& table, Sensor& sensor);

  TableMap tables_;
  /// By SensorIndex. `free_indexes_` lists the null ones.
  std::deque<std::unique_ptr<Sensor>> sensors_;
  std::deque<SensorIndex> free_indexes_;
  HashIndex<Sensor, KeyOf, 1> index_;
  absl::btree_set<const Sensor*, KeyOrder> ordered_sensors_;
  /// In log order, which is that of their timestamps.
  std::deque<UnloggedSample> unlogged_;
  std::vector<program::Key> retired_keys_;
  std::function<bool(program::TableId)> is_dropped_;
  Timestamp oldest_readable_{};
  Timestamp newest_expired_version_{};
  Timestamp newest_released_version_{};
  std::size_t sensor_bytes_ = 0;
  std::size_t old_version_bytes_ = 0;
  std::size_t history_bytes_ = 0;

  bool has_unfreed_blocks_ = false;
  bool is_sweep_requested_ = false;
  bool has_freed_sensors_ = false;
  std::size_t sweep_cursor_ = 0;
  /// The sensors activated since the last collection, which keeps pace with them.
  std::size_t activation_count_ = 0;
  ByteWriter scratch_;

  std::function<void(ByteView, const Version&)> save_;
  std::size_t snapshot_cursor_ = 0;
  std::uint32_t epoch_ = 0;
};

template <typename Visitor>
void SensorStore::visit_range(const SensorTable& table, program::KeyRangeView range,
                              bool includes_released, Visitor visit) const {
  if (range.is_point()) {
    if (const Version latest = find_latest(range.begin); latest.timestamp != Timestamp{}) {
      visit(range.begin, latest);
    }
    return;
  }
  std::optional<ReleasedSensors::Cursor> cursor;
  if (includes_released && table.released.size() > 0) {
    cursor.emplace(table.released, range.begin);
  }
  auto active = ordered_sensors_.lower_bound(range.begin);
  auto prefetched = active;
  const auto prefetch_next = [&] {
    if (prefetched != ordered_sensors_.end()) {
      prefetch_object(**prefetched++);
    }
  };
  constexpr int kPrefetchDistance = 8;
  for (int count = 0; count < kPrefetchDistance; ++count) {
    prefetch_next();
  }
  for (;;) {
    const ByteView active_key = active != ordered_sensors_.end()
                                    ? std::min<ByteView>((*active)->get_key(), range.end)
                                    : range.end;
    if (const ReleasedSensor* released = cursor ? cursor->get_sensor() : nullptr;
        released != nullptr && released->key < active_key) {
      if (!visit(released->key, released->to_version())) {
        return;
      }
      cursor->advance();
    } else if (active_key == range.end || !visit(active_key, (*active++)->get_latest())) {
      return;
    } else {
      prefetch_next();
    }
  }
}

}  // namespace firmdb::state
