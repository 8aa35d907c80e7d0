// The state of one run. It lives on the caller's stack and is used by one thread.
#pragma once

#include <fmt/format.h>

#include "program/arena.h"
#include "program/code.h"
#include "program/execution_limits.h"
#include "program/executor.h"

namespace firmdb::program {

class RowStore;
class TemplateRecorder;

struct RowView {
  /// In the arena.
  Datum* cells = nullptr;
  /// Meaningful for a reading.
  Timestamp version{};
  /// The reading's sample has a NaN.
  bool is_missing = false;
  /// As in StoredRow.
  WallTime stored_expiry;
  /// With `is_missing` in a probe: the time of the sensor's last sample with data.
  WallTime last_data_time = WallTime::max();
};
using RowList = absl::InlinedVector<RowView, 8>;

/// A cell of Execution::result, counted row by row, whose value is symbolic.
struct SymbolicCell {
  std::uint32_t index = 0;
  Datum value;
};

/// The times of the first and the last sample that count for max_sample_spread, if there is one.
using HistoryUse = std::optional<std::pair<WallTime, WallTime>>;

/// The first failure is kept in `error`. A function that fails returns an unknown datum, which
/// propagates like one that awaits a row, so callers need no separate error path.
/// Invariant: a run that reads rows never clears `error`, because its caches and effects have been
/// incomplete since the failure.
struct Execution {
  /// Null while a constant, a published row or a rule on a reading table is evaluated.
  const ExecutionContext* context = nullptr;
  Effects* effects = nullptr;
  RowStore* store = nullptr;
  ResultSet* result = nullptr;
  /// Until finish_result().
  std::vector<SymbolicCell> symbolic_cells;
  /// Set only while a write template is compiled.
  TemplateRecorder* recorder = nullptr;

  /// The code of the whole transaction. Null if it is not known.
  const Code* root_code = nullptr;
  /// The variables of the running procedure.
  Datum* variables = nullptr;
  std::optional<Error> error;
  /// `error` may not occur in a run without intents, which then decides.
  bool is_error_speculative = false;
  std::optional<AwaitedReading> awaited_reading;
  /// See ExecutionResult.
  bool is_snapshot_outdated = false;
  /// A query or an operand was unknown, so the effects or the result are incomplete.
  bool has_unknown_value = false;
  /// Control flow depends on an unknown value, so no further statement runs.
  bool is_suspended = false;
  /// Some datum of this run is symbolic, so evaluating an expression may request a row.
  bool has_symbols = false;
  /// Whether SELECT may yield symbolic values. A program that cannot write gains nothing by it.
  bool can_defer_selects = false;
  bool needs_paging = false;
  /// A procedure with max_sample_spread has started.
  bool has_sample_spread = false;
  /// Only then: for the indexes in Effects::readings of the scans of history relations.
  absl::flat_hash_map<std::size_t, HistoryUse> history_uses;
  /// See predict_triggers().
  bool is_predicting = false;
  std::size_t step_count = 0;
  std::size_t max_steps = kMaxSteps;
  std::size_t call_depth = 0;
  std::size_t inline_child_count = 0;
  /// An immediate or deferred child is running.
  bool is_in_inline_child = false;
  /// Invocation::inline_rules of the calls that it makes.
  std::span<const RuleId> inline_rules;
  std::size_t result_bytes = 0;
  std::size_t trigger_bytes = 0;
  std::size_t shadow_trigger_bytes = 0;
  std::size_t guard_bytes = 0;
  std::size_t speculative_guard_count = 0;
  Arena arena;

  template <typename... Arguments>
  [[gnu::cold, gnu::noinline]] Datum set_error(Reason reason,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
    if (!error) {
      error = Error{reason, fmt::format(format, std::forward<Arguments>(arguments)...)};
    }
    return make_unknown();
  }

  /// Returns false if the run has failed or exceeds its step or memory limit.
  bool charge_steps(std::size_t count) {
    step_count += count;
    if (step_count > max_steps) [[unlikely]] {
      set_error(Reason::kLimitExceeded, "execution exceeds the limit of {} steps", max_steps);
    } else {
      check_memory(arena.get_allocated_bytes());
    }
    return !error;
  }

  void check_memory(std::size_t byte_count) {
    if (byte_count > kMaxMemoryBytes) [[unlikely]] {
      set_error(Reason::kLimitExceeded, "execution exceeds the memory limit of {} bytes",
                kMaxMemoryBytes);
    }
  }

  void charge_result_bytes(std::size_t byte_count) {
    result_bytes += byte_count;
    if (result_bytes > kMaxResultBytes) {
      set_error(Reason::kLimitExceeded, "result exceeds {} bytes, including the readings used",
                kMaxResultBytes);
    }
  }

  bool charge_bytes(std::size_t byte_count) { return charge_steps(1 + byte_count / kBytesPerStep); }
};

}  // namespace firmdb::program
