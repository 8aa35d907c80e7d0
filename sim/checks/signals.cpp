#include <cmath>

#include "sim/checks/checks.h"
#include "sim/model/signal_rules.h"
#include "sim/model/window_model.h"
#include "state/firing.h"

namespace firmdb::sim {
namespace {

using program::WindowFunction;

/// The outcomes of one rule and signal, by sample time.
struct SignalOutcomes {
  std::multimap<WallTime, const Outcome*> firings;
  /// When the outcome of a firing with a transient failure was received.
  std::map<const Outcome*, WallTime> failure_times;
  /// Those of a window that is unknown, which have no arguments.
  std::set<WallTime> reports;
};

SignalOutcomes collect_outcomes(const Audit& audit, std::string_view rule, RowKey signal) {
  SignalOutcomes outcomes;
  for (const auto& entry : audit.history.subscriptions.at(signal.site).outcomes.entries) {
    const Outcome& outcome = entry.record;
    if (outcome.info.rule != rule || outcome.decision.status == Status::kOutcomeUnknown ||
        get_row_key(outcome.firing_reading->key) != signal) {
      continue;
    }
    if (outcome.info.arguments.empty()) {
      outcomes.reports.insert(outcome.firing_reading->sampled_at);
    } else {
      outcomes.firings.emplace(outcome.firing_reading->sampled_at, &outcome);
      if (has_transient_failure(outcome)) {
        outcomes.failure_times.emplace(&outcome, entry.received_at);
      }
    }
  }
  return outcomes;
}

/// The samples of one signal up to one that was accepted, back to the last that may be ignored.
struct KnownSamples {
  std::vector<TimedValue> values;
  /// They start at the signal's first sample.
  bool is_complete = true;

  [[nodiscard]] WallTime get_time() const { return values.back().time; }
  /// Whether they decide the windows of `length` that end at the last one.
  [[nodiscard]] bool covers_window(Duration length) const {
    return is_complete || values.front().time <= get_time() - length;
  }
  [[nodiscard]] bool ends_gap() const {
    return values.size() > 1 && get_time() - values[values.size() - 2].time > kSensorValidity;
  }
  [[nodiscard]] std::optional<double> compute(WindowFunction function, Duration length) const {
    return compute_window(function, values, get_time(), length, kSensorValidity);
  }
};

/// `was_known`: the window was known at the previous sample, so a gap is a new fault.
void check_values(const Audit& audit, const KnownSamples& samples, double scale, bool was_known,
                  const SignalOutcomes& outcomes) {
  const WallTime time = samples.get_time();
  const bool is_known = samples.compute(WindowFunction::kSlope, kValueWindowLength).has_value();
  audit.findings.expect(outcomes.firings.count(time) == (is_known ? 1 : 0), "window.known",
                        "the sample at {} expected {} firings", time, is_known ? 1 : 0);
  if (was_known && samples.ends_gap()) {
    audit.findings.expect(outcomes.reports.contains(time), "window.gap_report",
                          "no outcome reports the gap before {}", time);
  }
  const auto firing = outcomes.firings.find(time);
  for (std::size_t index = 0;
       is_known && firing != outcomes.firings.end() && index < program::kWindowFunctionNames.size();
       ++index) {
    const double expected =
        scale * *samples.compute(static_cast<WindowFunction>(index), kValueWindowLength);
    const auto* actual = std::get_if<double>(&firing->second->info.arguments.at(index));
    audit.findings.expect(
        actual != nullptr && std::abs(*actual - expected) <= 1e-9 * (1e3 + std::abs(expected)),
        "window.value", "{} expected {} = {}", firing->second->info,
        std::string(program::kWindowFunctionNames.at(index)), Value(expected));
  }
}

/// `is_open` says whether an episode is open, if that is known.
void check_episode(const Audit& audit, const KnownSamples& samples, const SignalOutcomes& outcomes,
                   std::optional<bool>& is_open) {
  const WallTime time = samples.get_time();
  const std::optional<double> maximum =
      samples.compute(WindowFunction::kMaximum, kEpisodeWindowLength);
  const bool is_alarm = maximum >= kAlarmLevel;
  const auto [first, end] = outcomes.firings.equal_range(time);
  const Outcome* const previous =
      first != outcomes.firings.begin() ? std::prev(first)->second : nullptr;
  const bool may_repeat =
      previous != nullptr &&
      (previous->decision.error.message.ends_with(state::kInterruptionMessage) ||
       has_transient_failure(*previous));
  if (!is_alarm || (is_open && !(*is_open && may_repeat))) {
    const bool is_due = is_alarm && !*is_open;
    audit.findings.expect((first != end) == is_due, "window.episode",
                          "the sample at {} expected {} firings", time, is_due ? 1 : 0);
  }
  if (const auto failure = outcomes.failure_times.find(previous);
      is_alarm && failure != outcomes.failure_times.end() && failure->second < time) {
    audit.findings.expect(first != end, "window.episode_repeats",
                          "the sample at {} has not repeated {}", time, previous->info);
  }
  is_open = maximum ? is_alarm : is_open;
}

}  // namespace

void check_signals(const Audit& audit) {
  if (!audit.is_history_complete()) {
    return;
  }
  for (const auto& [signal, history] : audit.history.signals) {
    const SignalOutcomes values = collect_outcomes(audit, kWindowValueRule, signal);
    const SignalOutcomes episodes = collect_outcomes(audit, kWindowEpisodeRule, signal);
    KnownSamples samples;
    bool was_known = false;
    std::optional<bool> is_open = false;
    for (const auto& [sampled_at, sample] : history) {
      // After a clock step, a window counts in steady time, which the model lacks.
      if (const auto accepted_at = sample.get_acceptance_time();
          !accepted_at || !audit.are_clocks_correct(*accepted_at)) {
        samples = {.is_complete = false};
        continue;
      }
      samples.values.push_back({sampled_at, static_cast<double>(sample.level)});
      if (samples.covers_window(kValueWindowLength)) {
        check_values(audit, samples, get_signal_scale(signal.id), was_known, values);
      }
      was_known = samples.compute(WindowFunction::kSlope, kValueWindowLength).has_value();
      if (samples.covers_window(kEpisodeWindowLength)) {
        check_episode(audit, samples, episodes, is_open);
      } else {
        is_open.reset();
      }
    }
  }
}

}  // namespace firmdb::sim
