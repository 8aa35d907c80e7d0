#include "program/required_frames.h"

#include "program/arrays.h"
#include "program/evaluator.h"
#include "program/history_scan.h"
#include "program/lookups.h"
#include "program/row_store.h"
#include "program/scan.h"
#include "program/subquery.h"

namespace firmdb::program {
namespace {

template <typename Times>
void sort_distinct(Times& times) {
  std::ranges::sort(times);
  times.erase(std::ranges::unique(times).begin(), times.end());
}

/// Returns nullopt if the values are unknown.
std::optional<std::vector<Datum>> list_values(Execution& execution, const ListedValue& listed) {
  const Datum value = evaluate_exactly(execution, *listed.value);
  if (!value.is_known()) {
    return std::nullopt;
  }
  if (is_array_type(listed.value->type)) {
    const std::span elements = list_elements(execution, value, listed.value->type);
    return std::vector(elements.begin(), elements.end());
  }
  if (listed.list == nullptr) {
    return std::vector{value};
  }
  const auto rows = list_subquery_rows(execution, *listed.list);
  if (!rows) {
    return std::nullopt;
  }
  std::vector<Datum> values;
  for (const Datum* row : *rows) {
    values.push_back(row[listed.list_column]);
  }
  return values;
}

/// Finds the frames that SampleTimes::named_frames and SampleTimes::joined_histories require.
class RequiredFrames {
 public:
  using Times = absl::InlinedVector<WallTime, 2>;

  RequiredFrames(Execution& execution, const Scan& scan, const HistoryRange& range)
      : execution_(execution), scan_(scan), range_(range) {}

  /// Returns the sorted times of the required frames that `samples`, those of `sensor` in time
  /// order, lack. Returns nullopt if they are unknown.
  std::optional<Times> list_absent_frames(const RowView& sensor, std::span<const RowView> samples);

 private:
  bool evaluate_named_frames();
  bool add_joined_frames(const JoinedHistory& joined, const RowView& sensor, Times& times);
  [[nodiscard]] WallTime get_time(const RowView& row) const;

  Execution& execution_;
  const Scan& scan_;
  HistoryRange range_;
  /// nullopt until they are known.
  std::optional<std::vector<std::pair<WallTime, const NamedFrames*>>> named_frames_;
};

WallTime RequiredFrames::get_time(const RowView& row) const {
  return WallTime(Duration(row.cells[scan_.table->time_column].integer));
}

bool RequiredFrames::evaluate_named_frames() {
  std::vector<std::pair<WallTime, const NamedFrames*>> frames;
  for (const NamedFrames& named : scan_.history->named_frames) {
    const std::optional<std::vector<Datum>> values = list_values(execution_, named.times);
    if (!values) {
      return false;
    }
    for (const Datum value : *values) {
      if (value.kind == DatumKind::kTimestamp) {
        frames.emplace_back(Duration(value.integer), &named);
      }
    }
  }
  sort_distinct(frames);
  named_frames_ = std::move(frames);
  return true;
}

bool RequiredFrames::add_joined_frames(const JoinedHistory& joined, const RowView& sensor,
                                       Times& times) {
  Lookups& lookups = execution_.store->get_lookups();
  Datum* const cells = joined.is_first
                           ? execution_.arena.allocate_array<Datum>(joined.cell_count)
                           : execution_.arena.copy_array(lookups.joined_row, joined.cell_count);
  std::copy_n(sensor.cells, scan_.table->columns.size(), cells + joined.first_cell);
  const Datum* const enclosing_row = std::exchange(lookups.joined_row, cells);
  const Scan& scan = *joined.scan;
  ReadPlan plan;
  RowList rows;
  const bool is_known = plan_reads(execution_, scan, plan) &&
                        fetch_plan(execution_, scan, plan, false, rows) == FetchStatus::kComplete &&
                        filter_rows(execution_, scan, rows);
  lookups.joined_row = enclosing_row;
  for (const RowView& row : is_known ? rows : RowList()) {
    const WallTime time(Duration(row.cells[scan.table->time_column].integer));
    // In a range without an end, a stream that is always ahead would make the reader wait for ever.
    if (time <= get_time(sensor) || !scan_.history->upper_bounds.empty()) {
      times.push_back(time);
    }
  }
  return is_known;
}

std::optional<RequiredFrames::Times> RequiredFrames::list_absent_frames(
    const RowView& sensor, std::span<const RowView> samples) {
  if ((!named_frames_ && !evaluate_named_frames()) ||
      !execution_.charge_steps(named_frames_->size() / 4)) {
    return std::nullopt;
  }
  const auto is_absent = [&](WallTime time) {
    return time >= range_.first_time && time <= range_.last_time &&
           !std::ranges::binary_search(samples, time, {},
                                       [&](const RowView& sample) { return get_time(sample); });
  };
  Times times;
  for (const JoinedHistory& joined : scan_.history->joined_histories) {
    if (!add_joined_frames(joined, sensor, times)) {
      return std::nullopt;
    }
  }
  times.erase(std::ranges::remove_if(times, std::not_fn(is_absent)).begin(), times.end());
  for (const auto& [time, named] : *named_frames_) {
    if (!is_absent(time)) {
      continue;
    }
    Datum* const cells = execution_.arena.copy_array(sensor.cells, scan_.table->columns.size());
    cells[scan_.table->time_column] = to_datum(time);
    Datum is_required = make_boolean(true);
    for (const Expression* condition : named->conditions) {
      is_required = is_required.is_boolean(true) ? evaluate_filter(execution_, condition, cells)
                                                 : is_required;
    }
    if (!is_required.is_known()) {
      return std::nullopt;
    }
    if (is_required.is_boolean(true)) {
      times.push_back(time);
    }
  }
  sort_distinct(times);
  return times;
}

/// Fails or waits as if `scan` had selected the absent frames at `times` of `sensor` by IN.
bool report_absent_frames(Execution& execution, const Scan& scan, const RowView& sensor,
                          std::span<const WallTime> times) {
  const Scan frame_scan{.table = scan.table,
                        .skips_stale_readings = scan.skips_stale_readings,
                        .history = std::make_shared<SampleTimes>(),
                        .reads_failed_sensors = scan.reads_failed_sensors};
  std::vector<Expression> constants;
  constants.reserve(times.size());
  for (const WallTime time : times) {
    frame_scan.history->frames.push_back(
        &constants.emplace_back(Expression{.type = Type::kTimestamp, .constant = to_datum(time)}));
  }
  RowList rows{sensor};
  return expand_sensor_rows(execution, frame_scan, rows);
}

}  // namespace

bool expand_with_required_frames(Execution& execution, const Scan& scan, RowList& rows) {
  if (scan.history == nullptr ||
      (scan.history->named_frames.empty() && scan.history->joined_histories.empty())) {
    return expand_sensor_rows(execution, scan, rows);
  }
  const std::optional<HistoryRange> range = evaluate_history_range(execution, scan);
  if (!range || (scan.key_filter != nullptr && !filter_rows(execution, *scan.key_filter, rows))) {
    return false;
  }
  RequiredFrames required(execution, scan, *range);
  bool is_known = true;
  for (const RowView& sensor : std::exchange(rows, {})) {
    RowList samples{sensor};
    if (!expand_sensor_rows(execution, scan, samples)) {
      return false;
    }
    const auto times = required.list_absent_frames(sensor, samples);
    is_known = is_known && times &&
               (times->empty() || report_absent_frames(execution, scan, sensor, *times));
    rows.insert(rows.end(), samples.begin(), samples.end());
  }
  return is_known;
}

}  // namespace firmdb::program
