#include "program/history_scan.h"

#include "program/added_columns.h"
#include "program/evaluator.h"
#include "program/history_rows.h"
#include "program/key.h"
#include "program/missing_data.h"
#include "program/readings.h"
#include "program/time_text.h"

namespace firmdb::program {
namespace {

/// The values of a SampleTimes.
struct EvaluatedTimes {
  WallTime first_time = kMinSampleTime;
  WallTime last_time = kMaxSampleTime;
  /// Sorted, distinct and within the bounds.
  absl::InlinedVector<WallTime, 2> frames;
};

WallTime to_time(Datum value) { return WallTime(Duration(value.integer)); }

std::optional<EvaluatedTimes> evaluate_times(Execution& execution, const SampleTimes& conditions) {
  EvaluatedTimes times;
  bool is_known = true;
  const auto evaluate_time = [&](const Expression& expression) {
    const Datum value = evaluate_exactly(execution, expression);
    is_known = is_known && value.is_known();
    return value.kind == DatumKind::kTimestamp ? std::optional(to_time(value)) : std::nullopt;
  };
  for (const KeyBound& bound : conditions.lower_bounds) {
    const WallTime time = evaluate_time(*bound.value).value_or(kMaxSampleTime + Duration(1));
    times.first_time = std::max(times.first_time, time + Duration(bound.is_inclusive ? 0 : 1));
  }
  for (const KeyBound& bound : conditions.upper_bounds) {
    const WallTime time = evaluate_time(*bound.value).value_or(kMinSampleTime - Duration(1));
    times.last_time = std::min(times.last_time, time - Duration(bound.is_inclusive ? 0 : 1));
  }
  for (const Expression* frame : conditions.frames) {
    if (const auto time = evaluate_time(*frame);
        time >= times.first_time && time <= times.last_time) {
      times.frames.push_back(*time);
    }
  }
  std::ranges::sort(times.frames);
  times.frames.erase(std::ranges::unique(times.frames).begin(), times.frames.end());
  if (!conditions.frames.empty()) {
    times.first_time = times.frames.empty() ? kMaxSampleTime : times.frames.front();
    times.last_time = times.frames.empty() ? kMinSampleTime : times.frames.back();
  }
  return is_known ? std::optional(std::move(times)) : std::nullopt;
}

StoredRows get_stored_rows(const Table& table, const RowView& sensor) {
  return {sensor.cells[table.columns.size()].get_text()};
}

Datum* decode_sample(Execution& execution, const Table& table, ByteView row,
                     ColumnMask columns = kAllColumns) {
  auto* const cells = execution.arena.allocate_array<Datum>(table.columns.size() + 1);
  decode_table_cells(table, row, {cells, count_leading_columns(columns, table.columns.size())});
  return cells;
}

SiteId get_sensor_site(const Table& table, const RowView& sensor) {
  return static_cast<SiteId>(sensor.cells[table.site_column].integer);
}

class SensorExpander {
 public:
  SensorExpander(Execution& execution, const Scan& scan, RowList& rows)
      : execution_(execution), scan_(scan), table_(*scan.table), rows_(rows) {}

  bool add_sensors(const RowList& sensors) {
    if (scan_.history != nullptr) {
      times_ = evaluate_times(execution_, *scan_.history);
      if (!times_) {
        return false;
      }
    }
    bool is_known = true;
    for (const RowView& sensor : sensors) {
      const Datum matches_key = evaluate_filter(execution_, scan_.key_filter, sensor.cells);
      is_known = is_known && matches_key.is_known();
      if (matches_key.is_boolean(true) && !execution_.error) {
        add_sensor(sensor);
      }
    }
    if (slowest_sensor_ != nullptr && !execution_.error) {
      await_frame(*slowest_sensor_, times_->frames.back());
    }
    return is_known && !execution_.error;
  }

 private:
  [[nodiscard]] WallTime get_time(const RowView& row) const {
    return to_time(row.cells[table_.time_column]);
  }

  [[nodiscard]] std::string format_sensor(const RowView& sensor) const {
    return format_key(table_, get_sensor_site(table_, sensor), encode_key(table_, sensor.cells));
  }

  void add_sensor(const RowView& sensor) {
    const bool has_failed = scan_.reads_failed_sensors && !is_fresh(execution_, scan_, sensor);
    if (has_failed) {
      use_failed_sensor(sensor);
    } else if (!use_reading(execution_, scan_, sensor)) {
      return;
    } else if (!times_) {
      rows_.push_back(sensor);
    }
    if (times_ && !execution_.error) {
      const std::size_t first_index = rows_.size();
      add_samples(sensor);
      check_frames(sensor, has_failed, std::span(rows_).subspan(first_index));
    }
  }

  void use_failed_sensor(RowView sensor) {
    const std::optional<Row> last_data =
        decode_kept_data(table_, get_stored_rows(table_, sensor).front().row,
                         sensor.stored_expiry == kReleasedExpiry);
    if (last_data) {
      sensor.cells =
          decode_sample(execution_, table_, execution_.arena.copy_text(encode_bytes(*last_data)));
    } else if (!times_) {
      execution_.set_error(Reason::kStaleReading, "reading {} of {} has no last known value",
                           format_sensor(sensor), table_.name);
      return;
    }
    execution_.effects->readings.add_reading(table_, sensor.cells, get_time(sensor),
                                             ReadingUse::kNoExpiry, sensor.version);
    if (!times_) {
      rows_.push_back(sensor);
    }
  }

  /// Appends them in the order of their times.
  void add_samples(const RowView& sensor) {
    const std::size_t first_index = rows_.size();
    auto stored = get_stored_rows(table_, sensor).begin();
    for (++stored; stored != StoredRows::end(); ++stored) {
      if (stored->stored_expiry == kDiscardedSamples) {
        report_discarded_start(sensor);
        return;
      }
      const RowView sample{decode_sample(execution_, table_, stored->row, scan_.columns),
                           stored->version};
      if (times_->frames.empty() || std::ranges::binary_search(times_->frames, get_time(sample))) {
        rows_.push_back(sample);
      }
      if (!execution_.charge_steps(1 + (table_.columns.size() / 8))) {
        return;
      }
    }
    std::reverse(rows_.begin() + first_index, rows_.end());
  }

  [[gnu::cold]] void report_discarded_start(const RowView& sensor) {
    execution_.set_error(
        Reason::kStaleReading,
        "the history of sensor {} of {} does not reach back to {}; it is kept for {}, unless it "
        "was "
        "set later, a clock has stepped or memory is short",
        format_sensor(sensor), table_.name,
        format_timestamp(scan_.history->has_start() ? times_->first_time : times_->last_time),
        format_interval(table_.history));
  }

  /// `samples` are those of the frames that `sensor` has.
  void check_frames(const RowView& sensor, bool has_failed, std::span<const RowView> samples) {
    auto sample = samples.begin();
    for (const WallTime frame : times_->frames) {
      if (sample != samples.end() && get_time(*sample) == frame) {
        ++sample;
      } else if (frame > get_time(sensor) && !has_failed) {
        // The others' frames probably arrive meanwhile.
        if (slowest_sensor_ == nullptr || get_time(sensor) < get_time(*slowest_sensor_)) {
          slowest_sensor_ = &sensor;
        }
      } else if (!scan_.skips_stale_readings) {
        execution_.set_error(Reason::kStaleReading,
                             "sensor {} of {} has no data for the frame at {}",
                             format_sensor(sensor), table_.name, format_timestamp(frame));
      } else if (execution_.context->is_probe && !has_failed) {
        // The sensor is usable now, even if the frame precedes the probe's sample.
        execution_.effects->readings.add_skipped_reading(
            std::max(frame, execution_.context->started_at));
      }
    }
  }

  [[gnu::cold]] void await_frame(const RowView& sensor, WallTime frame) {
    const Key key = encode_key(table_, sensor.cells);
    const WallTime latest_expiry = sensor.stored_expiry > WallTime()
                                       ? sensor.stored_expiry
                                       : table_.to_stored_expiry(get_time(sensor));
    execution_.awaited_reading = {
        .shard =
            execution_.context->get_shard_map().find_owner(get_sensor_site(table_, sensor), key),
        .key = key,
        .sampled_at = frame,
        .valid_for = table_.valid_for,
        .stored_expiry = latest_expiry + (frame - get_time(sensor)) - Duration(1),
        .is_frame = true};
    execution_.set_error(Reason::kStaleReading,
                         "the frame at {} of sensor {} of {} has not arrived",
                         format_timestamp(frame), format_sensor(sensor), table_.name);
  }

  Execution& execution_;
  const Scan& scan_;
  const Table& table_;
  RowList& rows_;
  /// nullopt for a scan of the latest readings.
  std::optional<EvaluatedTimes> times_;
  /// Of those that have not reached a frame, the one whose latest sample is the oldest.
  const RowView* slowest_sensor_ = nullptr;
};

}  // namespace

std::optional<HistoryRange> evaluate_history_range(Execution& execution, const Scan& scan) {
  const Table& table = *scan.table;
  if (scan.history == nullptr) {
    return HistoryRange{table.time_column, kMaxSampleTime, kMaxSampleTime, table.initial_valid_for};
  }
  const std::optional<EvaluatedTimes> times = evaluate_times(execution, *scan.history);
  if (!times) {
    return std::nullopt;
  }
  HistoryRange range{table.time_column, times->first_time, times->last_time,
                     table.initial_valid_for};
  if (!scan.history->has_start() && range.first_time <= range.last_time) {
    range.first_time = std::min(execution.context->started_at - table.history, range.last_time);
    range.is_start_optional = true;
  }
  return range;
}

WallTime decode_last_data_time(const Table& table, ByteView row) {
  const std::optional<Row> data = decode_last_data(table, row);
  return data ? std::get<WallTime>((*data)[table.time_column]) : WallTime();
}

void append_sensor_rows(Execution& execution, const Table& table, const StoredRows& stored_rows,
                        RowList& rows) {
  const char* begin = stored_rows.bytes.data();
  for (auto stored = stored_rows.begin(); stored != StoredRows::end();) {
    RowView& sensor =
        rows.emplace_back(RowView{decode_sample(execution, table, stored->row), stored->version,
                                  is_missing_sample(table, stored->row), stored->stored_expiry});
    if (sensor.is_missing && execution.context->is_probe) [[unlikely]] {
      sensor.last_data_time = decode_last_data_time(table, stored->row);
    }
    const char* end = nullptr;
    do {
      end = stored_rows.bytes.end() - stored.get_remaining().size();
      ++stored;
    } while (stored != StoredRows::end() && is_history_row(*stored));
    sensor.cells[table.columns.size()] = make_text({std::exchange(begin, end), end});
  }
}

bool expand_sensor_rows(Execution& execution, const Scan& scan, RowList& rows) {
  const RowList sensors = std::exchange(rows, {});
  return SensorExpander(execution, scan, rows).add_sensors(sensors);
}

}  // namespace firmdb::program
