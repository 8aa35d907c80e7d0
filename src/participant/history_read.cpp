#include "participant/history_read.h"

#include "program/history_rows.h"
#include "program/missing_data.h"

namespace firmdb::participant {
namespace {

/// Each sample is a cache miss that depends on the previous one. In units of get_row_cost().
constexpr std::size_t kExtraSampleCost = 1;

struct Sample {
  /// 0 for a sensor's latest version.
  state::VersionAddress address{};
  state::Version version;
  /// Its time column.
  WallTime time;

  /// Converts a time column to a stored expiry by the clock offsets of this sample.
  [[nodiscard]] WallTime to_stored_expiry(WallTime other_time) const {
    return version.expires_at + (other_time - time);
  }
};

class HistoryReader {
 public:
  HistoryReader(RangeRead& read, ByteView key, program::StoredRowBuffer& rows)
      : read_(read),
        range_(std::get<program::HistoryRange>(read.sample_filter)),
        ring_(read.sensor_table->samples),
        key_(key),
        rows_(rows) {}

  std::optional<HistoryPosition> start() {
    const state::SensorStore& sensors = read_.store.sensors;
    const state::Version version =
        sensors.find_version(key_, sensors.find_latest(key_), read_.reader.position.first);
    const Sample latest{{}, version, program::decode_sample_time(version.row, range_.time_column)};
    if (version.expires_at <= ring_.get_discarded_until()) {
      finish_range(latest, false);
      return std::nullopt;
    }
    return add_samples(seek_range_end(latest), 0);
  }

  std::optional<HistoryPosition> resume(const HistoryPosition& position) {
    if (const std::optional<Sample> sample = find_sample(position.address)) {
      return add_samples(*sample, position.sample_count);
    }
    if (!range_.is_start_optional || position.sample_count == 0) {
      add_discard_marker();
    }
    return std::nullopt;
  }

 private:
  /// Skips retirements, which leave the history in place.
  std::optional<Sample> find_sample(state::VersionAddress address) {
    while (const std::optional<state::Version> version = ring_.find_version(address)) {
      read_.cost += kExtraSampleCost + get_row_cost(version->row);
      if (!version->row.empty()) {
        return Sample{address, *version,
                      program::decode_sample_time(version->row, range_.time_column)};
      }
      address = version->previous;
    }
    return std::nullopt;
  }

  /// Returns `latest` or an earlier sample, which is after the range.
  Sample seek_range_end(const Sample& latest) {
    const state::Sensor* sensor = read_.store.sensors.find_sensor(key_, state::hash_key(key_));
    if (latest.time <= range_.last_time || sensor == nullptr) {
      return latest;
    }
    const std::optional<Sample> found =
        find_sample(ring_.seek_sample(sensor->index, latest.to_stored_expiry(range_.last_time)));
    return found && found->time > range_.last_time &&
                   found->version.timestamp < latest.version.timestamp
               ? *found
               : latest;
  }

  std::optional<HistoryPosition> add_samples(Sample sample, std::uint32_t sample_count) {
    while (sample.time >= range_.first_time) {
      const std::optional<Sample> previous = find_sample(sample.version.previous);
      // Of the copies of a renewed sample, the first one counts, so that no closed range changes.
      if (sample.time <= range_.last_time && (!previous || previous->time != sample.time) &&
          !program::contains_nan(sample.version.row)) {
        if (!try_add_sample(sample) || ++sample_count == range_.max_sample_count) {
          return std::nullopt;
        }
      }
      // A sensor's history starts again when its clock has stepped back.
      if (!previous || previous->time > sample.time) {
        finish_range(sample, previous.has_value());
        return std::nullopt;
      }
      sample = *previous;
      if (read_.cost >= read_.max_cost && sample.time >= range_.first_time) {
        return HistoryPosition{sample.address, sample_count};
      }
    }
    finish_range(sample, false);
    return std::nullopt;
  }

  bool try_add_sample(const Sample& sample) {
    read_.count_row(sample.version.row);
    if (!read_.failure) {
      rows_.add_row({sample.version.row, sample.version.timestamp, program::kHistorySample});
      return true;
    }
    if (read_.can_truncate) {
      read_.failure.reset();
      read_.is_truncated = true;
      rows_.set_next_key(key_);
    }
    return false;
  }

  // Invariant: a range that starts at a discarded time has the marker, whatever is left of it.
  void finish_range(const Sample& oldest, bool has_clock_step) {
    const WallTime start = range_.is_start_optional ? range_.last_time : range_.first_time;
    const WallTime start_expiry = oldest.to_stored_expiry(start);
    // The discarded samples from before a step of the site have other offsets than `oldest`.
    const bool may_span_step =
        has_clock_step || (read_.has_clock_stepped() &&
                           start_expiry - range_.initial_valid_for <= read_.stable_since);
    if (start_expiry <= ring_.get_discarded_until() || (may_span_step && start < oldest.time)) {
      add_discard_marker();
    }
  }

  void add_discard_marker() { rows_.add_row({{}, {}, program::kDiscardedSamples}); }

  RangeRead& read_;
  const program::HistoryRange& range_;
  const state::SampleRing& ring_;
  ByteView key_;
  program::StoredRowBuffer& rows_;
};

}  // namespace

bool try_read_history(RangeRead& read, const RangeRead::Continuation& start,
                      program::StoredRowBuffer& rows) {
  HistoryReader reader(read, start.next_key, rows);
  if (const auto paused = start.history ? reader.resume(*start.history) : reader.start()) {
    read.continuation = {start.next_key, start.first_row_count, paused};
  }
  return !read.continuation && !read.is_truncated && !read.failure;
}

}  // namespace firmdb::participant
