// What a rule on a reading table can see besides its sample: windows over the sensor's samples, and
// settings, which are rows of its shard: docs/signals.md. The caller puts their values into further
// cells of the rule's row, which follow NEW and OLD.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

enum class WindowFunction : std::uint8_t { kAverage, kMinimum, kMaximum, kSlope, kIntegral };
inline constexpr std::array<std::string_view, 5> kWindowFunctionNames{
    "window_avg", "window_min", "window_max", "window_slope", "window_integral"};

inline constexpr Duration kMaxWindowLength = std::chrono::hours(1);
/// Bounds the step in which a new leader rebuilds one window.
inline constexpr std::size_t kMaxWindowSamples = 4096;

/// Why a window has no value. Only kFilling is not reported.
enum class WindowFault : std::uint8_t {
  kFilling,
  kGap,
  kTooFewSamples,
  kTooManySamples,
  kOutOfMemory,
  /// It had to be rebuilt from samples that the site no longer has.
  kDiscardedSamples,
  /// Its argument for the newest sample, or its result, cannot be evaluated.
  kError,
  /// Its argument has failed for an earlier sample.
  kFailedSample,
};

/// The cell of a window without a value. Unlike NULL, it passes through coalesce() and greatest().
inline Datum make_unknown_window(WindowFault fault) {
  return make_datum(DatumKind::kUnknown, static_cast<std::int64_t>(fault));
}

struct WindowInput {
  WindowFunction function = WindowFunction::kAverage;
  Duration length{};
  /// A double. It uses only NEW and `setting_cells`, which are the same for all samples of a
  /// sensor.
  const Expression* argument = nullptr;
  std::vector<std::uint32_t> setting_cells;
  std::uint32_t cell_index = 0;
  /// Equal for the windows of one table that have the same values.
  std::uint64_t identity = 0;
};

/// Its cells are the leading columns of the row, or NULL if there is none.
struct SettingLookup {
  TableId table = 0;
  /// One for each of Table::key_columns. They may use the cells of earlier lookups.
  ExpressionList key_values;
  std::uint32_t first_cell = 0;
  std::uint32_t cell_count = 0;
  /// `key_values` can differ between the samples of one sensor.
  bool depends_on_sample = false;
};

struct RuleInputs {
  std::vector<WindowInput> windows;
  std::vector<SettingLookup> lookups;
  /// Of the rule's whole row.
  std::uint32_t cell_count = 0;
};

/// Like evaluate_filter(), but AND and OR continue after an unknown window, so that another operand
/// can decide them.
Datum evaluate_with_windows(Execution& execution, const Expression* condition, const Datum* cells);

/// Sets the error of the first window of `inputs` that has a fault to report, if there is one.
void report_window_fault(Execution& execution, const RuleInputs& inputs, const Datum* cells);

/// Implements Operation::kRequiredSetting.
Datum evaluate_required_setting(Execution& execution, const Expression& expression,
                                const Datum* cells);

}  // namespace firmdb::program
