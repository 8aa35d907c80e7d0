#include "rules/input_evaluator.h"

#include <cmath>
#include <ranges>

#include "participant/row_intents.h"
#include "program/added_columns.h"
#include "program/evaluator.h"
#include "program/history_rows.h"
#include "program/key.h"
#include "program/missing_data.h"
#include "program/rule_index.h"
#include "program/triggers.h"
#include "rules/sample_history.h"
#include "state/row_edit.h"

namespace firmdb::rules {
namespace {

using program::Datum;
using program::WindowFault;
using program::WindowInput;

/// Returns a finite double, NULL, or an unknown datum after an error.
Datum evaluate_argument(const WindowInput& input, const Datum* cells) {
  Datum value;
  if (input.argument->operation == program::Operation::kColumn) [[likely]] {
    value = cells[input.argument->index];
  } else {
    program::Execution execution;
    value = evaluate_exactly(execution, *input.argument, cells);
  }
  const bool is_finite = value.kind != program::DatumKind::kDouble || std::isfinite(value.real);
  return is_finite ? value : program::make_unknown();
}

std::size_t hash_settings(const WindowInput& input, std::span<const Datum> cells,
                          std::size_t hash) {
  for (const std::uint32_t index : input.setting_cells) {
    const Datum cell = cells[index];
    hash = cell.kind == program::DatumKind::kText ? absl::HashOf(hash, cell.get_text())
                                                  : absl::HashOf(hash, cell.kind, cell.integer);
  }
  return hash;
}

/// The time column decides, because a step of the site's clock alone changes the steady times. If
/// it has not advanced, the sensor's clock has stepped back with the site's.
Duration measure_interval(const SampleClock::SampleTime& earlier,
                          const SampleClock::SampleTime& later) {
  return later.stamp > earlier.stamp ? later.stamp - earlier.stamp
                                     : later.steady_time - earlier.steady_time;
}

/// `cells` are those of the latest sample of `sensor`.
SampleClock::SampleTime get_sample_time(const program::Table& table, const state::Sensor& sensor,
                                        std::span<const Datum> cells) {
  return {WallTime(Duration(cells[table.time_column].integer)),
          table.to_sample_time(sensor.expires_at)};
}

}  // namespace

void InputEvaluator::observe_catalog(const program::Catalog& catalog) {
  const program::CatalogVersion version = catalog.source.version;
  if (std::exchange(catalog_version_, version).value_or(version) != version) {
    catalog_changed_at_ = context_.node.get_steady_time();
  }
}

InputEvaluator::Source InputEvaluator::open_source(const program::Table& table,
                                                   const state::Sensor& sensor) {
  SensorInputs& inputs = inputs_.get_element(sensor.index);
  inputs.expires_at = table.to_sample_time(sensor.expires_at) + table.valid_for;
  return {table, sensor, inputs};
}

// The sensors of a feed usually report in the order in which they got their indexes.
void InputEvaluator::prefetch_successors(std::size_t index) {
  if (const SensorInputs* inputs = inputs_.find_element(index + 3)) {
    prefetch_object(*inputs);
  }
  if (const SensorInputs* inputs = inputs_.find_element(index + 2)) {
    prefetch_elements(inputs->windows);
  }
  if (const SensorInputs* inputs = inputs_.find_element(index + 1)) {
    for (const CachedWindow& cached : inputs->windows) {
      cached.window.prefetch_values();
    }
  }
}

template <typename Predicate>
void InputEvaluator::erase_windows(SensorInputs& inputs, Predicate is_erased) {
  std::erase_if(inputs.windows, [&](const CachedWindow& cached) {
    if (!is_erased(cached)) {
      return false;
    }
    context_.memory_limit.resize_windows(sizeof cached + cached.window.get_allocated_bytes(), 0);
    return true;
  });
  inputs.windows.shrink_to_fit();
}

void InputEvaluator::select_rules(const program::Catalog& catalog, const Source& source) {
  observe_catalog(catalog);
  const program::RuleIndex::RuleList& rules = source.inputs.rules =
      source.table.rule_index->list_input_rules(program::RuleEvent::kReading, cells_.data());
  source.inputs.catalog_version = catalog.source.version;
  erase_windows(source.inputs, [&](const CachedWindow& cached) {
    return std::ranges::none_of(rules, [&](const program::Rule* rule) {
      return std::ranges::count(rule->code->inputs->windows, cached.identity,
                                &WindowInput::identity) > 0;
    });
  });
}

bool InputEvaluator::add_sample(const program::Catalog& catalog, const program::Table& table,
                                const state::Sensor& sensor, Timestamp previous) {
  release_settings();
  prefetch_successors(sensor.index);
  Source source = open_source(table, sensor);
  source.previous = previous;
  const std::size_t column_count = table.columns.size();
  cells_.resize(std::max(cells_.size(), column_count));
  program::decode_table_cells(table, sensor.get_row(), {cells_.data(), column_count});
  // Another sensor may have had this index.
  if (std::exchange(source.inputs.version, sensor.timestamp) != previous ||
      previous == Timestamp{} || source.inputs.catalog_version != catalog.source.version)
      [[unlikely]] {
    select_rules(catalog, source);
  }
  bool may_match = false;
  for (const program::Rule* rule : source.inputs.rules) {
    const program::RuleCode& code = *rule->code;
    if (rule->uses_previous_sample) {
      may_match = true;
      continue;
    }
    cells_.resize(std::max<std::size_t>(cells_.size(), code.inputs->cell_count));
    fill_inputs(catalog, *code.inputs, &source, cells_);
    may_match = may_match || (!code.quiet_range.contains(cells_.data()) &&
                              evaluate_condition(*rule, cells_.data()) > program::Match::kUnknown);
  }
  return may_match;
}

void InputEvaluator::fill_cells(const program::Catalog& catalog, const program::Table& table,
                                const program::Rule& rule, std::span<const Datum> sample_cells,
                                const state::Sensor* sensor, std::vector<Datum>& cells) {
  const program::RuleInputs* const inputs = rule.code->inputs.get();
  cells.assign(sample_cells.begin(), sample_cells.end());
  cells.resize(inputs != nullptr ? inputs->cell_count : 2 * table.columns.size());
  if (inputs != nullptr && sensor != nullptr) {
    Source source = open_source(table, *sensor);
    source.retired_at =
        find_retirement_time(context_.state.rows.find_row(sensor->get_key(), sensor->key_hash));
    fill_inputs(catalog, *inputs, &source, cells);
  } else if (inputs != nullptr) {
    fill_inputs(catalog, *inputs, nullptr, cells);
  }
}

void InputEvaluator::fill_inputs(const program::Catalog& catalog, const program::RuleInputs& inputs,
                                 const Source* source, std::span<Datum> cells) {
  for (const program::SettingLookup& lookup : inputs.lookups) {
    read_setting(catalog, lookup, cells);
  }
  for (const WindowInput& input : inputs.windows) {
    cells[input.cell_index] = source != nullptr ? evaluate_window(*source, input, cells)
                                                : make_unknown_window(WindowFault::kFilling);
  }
}

void InputEvaluator::read_setting(const program::Catalog& catalog,
                                  const program::SettingLookup& lookup, std::span<Datum> cells) {
  program::Key key = program::make_table_prefix(lookup.table);
  program::Execution execution;
  bool has_key = true;
  for (const program::Expression* expression : lookup.key_values) {
    const Datum value = evaluate_exactly(execution, *expression, cells.data());
    has_key = has_key && value.is_known() && !value.is_null();
    append_key_column(key, value);
  }
  const state::RowEntry* const entry = has_key ? context_.state.rows.find_row(key) : nullptr;
  ByteView row = entry != nullptr ? entry->get_latest_row() : ByteView();
  if (entry != nullptr && entry->overlay != nullptr) [[unlikely]] {
    // The client of a committed write may have its answer, although an undecided write precedes it.
    for (const participant::RowIntents::Entry& pending : participant::list_intents(*entry)) {
      if (const program::RowOperation& operation = pending.intent->operation;
          pending.is_committed && operation.kind) {
        ByteWriter writer;
        row = edited_rows_.emplace_back(state::apply_operation(row, operation, writer));
      }
    }
  }
  const std::span row_cells = cells.subspan(lookup.first_cell, lookup.cell_count);
  if (row.empty()) {
    std::ranges::fill(row_cells, Datum());
  } else {
    program::decode_table_cells(*catalog.find_table(lookup.table), row, row_cells);
  }
  ++sample_count_;
}

Datum InputEvaluator::evaluate_window(const Source& source, const WindowInput& input,
                                      std::span<const Datum> cells) {
  std::vector<CachedWindow>& windows = source.inputs.windows;
  auto cached = std::ranges::find(windows, input.identity, &CachedWindow::identity);
  if (cached == windows.end()) [[unlikely]] {
    windows.reserve(windows.size() + 1);
    cached = windows.insert(windows.end(),
                            {.identity = input.identity, .window = SlidingWindow(input.function)});
    context_.memory_limit.resize_windows(0, sizeof(CachedWindow));
  }
  if (const std::size_t hash =
          hash_settings(input, cells, static_cast<std::size_t>(source.retired_at));
      std::exchange(cached->basis_hash, hash) != hash) [[unlikely]] {
    cached->version = {};
  }
  if (cached->version == source.sensor.timestamp) {
    return cached->result;
  }
  if (cached->version != source.previous || source.previous == Timestamp{}) [[unlikely]] {
    replay_samples(source, input, cells, *cached);
  }
  const Datum value = evaluate_argument(input, cells.data());
  add_value(source, input, get_sample_time(source.table, source.sensor, cells), value, *cached);
  cached->version = source.sensor.timestamp;
  cached->result = value.is_unknown() ? make_unknown_window(WindowFault::kError)
                                      : cached->window.compute_result(input.length);
  return cached->result;
}

void InputEvaluator::add_value(const Source& source, const WindowInput& input, SampleTime time,
                               Datum value, CachedWindow& cached) {
  ++sample_count_;
  SlidingWindow& window = cached.window;
  cached.window_time += measure_interval(std::exchange(cached.sample_time, time), time);
  if (value.is_unknown()) [[unlikely]] {
    window.add_failed_sample(cached.window_time);
    return;
  }
  site::MemoryLimit& limit = context_.memory_limit;
  const std::size_t byte_count = window.get_allocated_bytes();
  window.add_sample(
      cached.window_time,
      value.kind == program::DatumKind::kDouble ? std::optional(value.real) : std::nullopt,
      {input.length, source.table.valid_for,
       !window.is_at_capacity() ||
           limit.admits_growth(static_cast<std::int64_t>(byte_count), kMaxCriticality)});
  limit.resize_windows(byte_count, window.get_allocated_bytes());
}

void InputEvaluator::replay_samples(const Source& source, const WindowInput& input,
                                    std::span<const Datum> cells, CachedWindow& cached) {
  const program::Table& table = source.table;
  const WallTime start_time = table.to_sample_time(source.sensor.expires_at) - input.length;
  absl::InlinedVector<Datum, 32> row(cells.begin(), cells.end());
  // Newest first.
  absl::InlinedVector<std::pair<SampleTime, Datum>, 64> samples;
  SampleTime oldest_time = get_sample_time(table, source.sensor, cells);
  Duration age{};
  std::optional<WindowFault> initial_fault = WindowFault::kFilling;
  for (std::optional<state::Version> version = source.sensor.get_latest();
       version->previous != state::VersionAddress{};) {
    version = sensors_.find_previous_sample(source.sensor.get_key(), *version);
    // The site did not keep samples for a rule that is newer than they are.
    if (!version && catalog_changed_at_ < start_time - table.valid_for) {
      initial_fault = WindowFault::kDiscardedSamples;
    }
    if (!version || version->row.empty() || version->timestamp <= source.retired_at) {
      break;
    }
    if (version->timestamp == cached.version) {
      initial_fault.reset();
      break;
    }
    // The site has freed the earlier samples of a sensor that it has released.
    if (version->is_released || samples.size() > program::kMaxWindowSamples + 1) {
      initial_fault = version->is_released ? WindowFault::kGap : WindowFault::kTooManySamples;
      break;
    }
    Datum value;
    SampleTime time{.steady_time = table.to_sample_time(version->expires_at)};
    if (program::is_missing_sample(table, version->row)) {
      time.stamp = program::decode_sample_time(version->row, table.time_column);
    } else {
      program::decode_table_cells(table, version->row, {row.data(), table.columns.size()});
      time.stamp = WallTime(Duration(row[table.time_column].integer));
      value = evaluate_argument(input, row.data());
    }
    samples.emplace_back(time, value);
    age += measure_interval(time, std::exchange(oldest_time, time));
    if (value.is_unknown() ||
        age >= input.length + (value.is_null() ? table.valid_for : Duration())) {
      break;
    }
  }
  if (initial_fault) {
    cached.window.reset(*initial_fault);
    cached.sample_time = oldest_time;
    cached.window_time = oldest_time.steady_time;
  }
  for (const auto& [time, value] : std::views::reverse(samples)) {
    add_value(source, input, time, value, cached);
  }
}

void InputEvaluator::on_sensor_retired(ByteView key) {
  const state::Sensor* const sensor = sensors_.find_sensor(key, state::hash_key(key));
  if (SensorInputs* inputs = sensor != nullptr ? inputs_.find_element(sensor->index) : nullptr) {
    erase_windows(*inputs, [](const CachedWindow&) { return true; });
  }
}

void InputEvaluator::poll(const program::Catalog& catalog) {
  constexpr std::size_t kSensorsPerStep = 256;
  constexpr Duration kStepInterval = std::chrono::milliseconds(10);
  observe_catalog(catalog);
  if (inputs_.size() == 0 || context_.node.now.monotonic < next_sweep_at_) {
    return;
  }
  next_sweep_at_ = context_.node.now.monotonic + kStepInterval;
  const WallTime now = context_.node.get_steady_time();
  for (std::size_t count = 0; count < kSensorsPerStep; ++count) {
    sweep_cursor_ = sweep_cursor_ + 1 < inputs_.size() ? sweep_cursor_ + 1 : 0;
    if (SensorInputs* inputs = inputs_.find_element(sweep_cursor_);
        inputs != nullptr && !inputs->windows.empty() && inputs->expires_at <= now) {
      erase_windows(*inputs, [](const CachedWindow&) { return true; });
    }
  }
}

}  // namespace firmdb::rules
