#include <algorithm>

#include "bench/score/scoring_steps.h"

namespace firmdb::bench {
namespace {

using std::chrono::seconds;

constexpr Duration kMissWindowWidth = std::chrono::milliseconds(100);
constexpr std::array<std::string_view, 8> kStageNames{
    "reading_to_check",  "check_execution", "check_to_action",   "action_execution", "votes",
    "votes_to_proposal", "decision",        "decision_to_client"};

struct ScoredAction {
  WorkResult result = WorkResult::kNeverFired;
  /// The action's own answer, or that of the ancestor that did not commit; nullptr if none.
  const AnswerRecord* answer = nullptr;
  bool is_offered = true;
  bool offers_children = true;
  bool is_eligible = true;

  [[nodiscard]] bool is_committed() const {
    return result == WorkResult::kOnTime || result == WorkResult::kLate;
  }
};

class ActionScorer {
 public:
  ActionScorer(const ScoreInput& input, Score& score)
      : input_(input),
        trace_(input.trace),
        score_(score),
        classes_(trace_.workload.classes.size(), WorkScoreBuilder(trace_.workload)),
        top_latencies_(trace_.workload.cluster.site_count) {
    const Workload& workload = trace_.workload;
    score.actions_by_second.assign(get_window_count(workload, seconds(1)),
                                   std::vector<Tally>(classes_.size()));
    score.top_actions_by_step.resize(get_window_count(workload, kTopWindowStep));
    for (Duration start{}; start < workload.duration; start += kMissWindowWidth) {
      score.miss_windows.push_back(
          {.start = start, .misses_by_class = std::vector<std::uint64_t>(classes_.size())});
    }
  }

  void add_event(const Event& event, const FiredRecord* check) {
    const Rule& rule = trace_.rules[event.rule];
    ScoredAction root;
    if (check != nullptr) {
      root.answer = &check->answer;
      root.result = classify_answer(check->answer, get_check_deadline(trace_, event));
    }
    scored_.clear();
    for (std::uint32_t position = 0; position < rule.action_count; ++position) {
      const Action& action = trace_.actions[rule.first_action + position];
      const FiredRecord* fired = input_.firings.actions[event.first_instance + position];
      const ScoredAction scored = classify_action(
          event, action, fired,
          action.parent == kNoIndex ? root : scored_[action.parent - rule.first_action]);
      scored_.push_back(scored);
      if (scored.is_offered) {
        count_action(event, action, scored);
      }
      if (event.class_index == 0 && action.depth == 0 && scored.is_eligible &&
          !trace_.workload.phases[trace_.workload.get_phase_index(event.t0)].is_calm) {
        add_top_latency(event, action, scored);
        if (scored.is_committed() && check != nullptr && fired != nullptr) {
          add_stages(event, *check, *fired);
        }
      }
    }
  }

  void finish_score() {
    for (WorkScoreBuilder& builder : classes_) {
      score_.actions.push_back(builder.finish_score());
    }
    std::vector<Duration> top_latencies;
    for (std::vector<Duration>& latencies : top_latencies_) {
      score_.top_origins.push_back(
          {compute_percentiles(latencies),
           static_cast<std::uint64_t>(std::ranges::count(latencies, kInfiniteLatency))});
      top_latencies.insert(top_latencies.end(), latencies.begin(), latencies.end());
    }
    score_.top_latency = compute_percentiles(top_latencies);
    score_.top_latency_over_floor = compute_percentiles(top_latencies_over_floor_);
    for (std::size_t stage = 0; stage < kStageNames.size(); ++stage) {
      score_.top_stages.push_back({kStageNames[stage], compute_percentiles(stage_times_[stage])});
    }
  }

 private:
  [[nodiscard]] ScoredAction classify_action(const Event& event, const Action& action,
                                             const FiredRecord* fired,
                                             const ScoredAction& parent) const {
    ScoredAction scored = parent;
    scored.is_offered = parent.offers_children;
    scored.is_eligible = parent.is_eligible && input_.eligibility.is_action_eligible(event, action);
    if (fired == nullptr) {
      scored.result = parent.is_committed() ? WorkResult::kUnanswered : parent.result;
      return scored;
    }
    const Duration deadline = get_action_deadline(trace_, event, action);
    scored.answer = &fired->answer;
    scored.result = classify_answer(fired->answer, deadline);
    if (is_guard_failure(action.kind, fired->answer) &&
        input_.confirmed_guard_failures.contains(fired->answer.id)) {
      scored.offers_children = false;
      scored.result =
          fired->answer.answered_at <= deadline ? WorkResult::kGuardFailed : scored.result;
    }
    return scored;
  }

  void count_action(const Event& event, const Action& action, const ScoredAction& scored) {
    const std::uint8_t class_index = get_action_class(trace_, event, action);
    classes_[class_index].add_result(event.t0, scored.result, scored.answer, scored.is_eligible);
    if (!scored.is_eligible) {
      return;
    }
    score_.actions_by_second[event.t0 / seconds(1)][class_index].add_result(scored.result);
    if (class_index == 0) {
      score_.top_actions_by_step[event.t0 / kTopWindowStep].add_result(scored.result);
    }
    MissWindow& window = score_.miss_windows[event.t0 / kMissWindowWidth];
    ++window.eligible_count;
    if (scored.result != WorkResult::kOnTime && scored.result != WorkResult::kGuardFailed) {
      ++window.miss_count;
      ++window.misses_by_class[class_index];
      ++window.misses_by_site[action.origin];
    }
  }

  void add_top_latency(const Event& event, const Action& action, const ScoredAction& scored) {
    if (scored.result == WorkResult::kOnTime) {
      const Interval interval{event.t0, scored.answer->answered_at};
      top_latencies_[action.origin].push_back(interval.end - interval.begin);
      top_latencies_over_floor_.push_back(top_latencies_[action.origin].back() -
                                          input_.eligibility.get_network_floor(action, interval));
    } else if (scored.result != WorkResult::kGuardFailed) {
      top_latencies_[action.origin].push_back(kInfiniteLatency);
      top_latencies_over_floor_.push_back(kInfiniteLatency);
    }
  }

  void add_stages(const Event& event, const FiredRecord& check, const FiredRecord& action) {
    // A decision that a later leader made has no timeline.
    if (check.attempt_count == 0 || action.attempt_count == 0) {
      return;
    }
    const Duration check_start = check.event_time + Duration(check.stages.started_us);
    const Duration action_start = action.event_time + Duration(action.stages.started_us);
    // A stage that did not run has offset 0, so it takes the previous stage's offset.
    const std::int32_t voted_us = std::max(action.stages.executed_us, action.stages.voted_us);
    const std::array<Duration, kStageNames.size() + 1> boundaries{
        event.t0,
        check_start,
        check_start + Duration(check.stages.executed_us),
        action_start,
        action_start + Duration(action.stages.executed_us),
        action_start + Duration(voted_us),
        action_start + Duration(std::max(voted_us, action.stages.proposed_us)),
        action.answer.decided_at,
        action.answer.answered_at};
    for (std::size_t stage = 0; stage < kStageNames.size(); ++stage) {
      stage_times_[stage].push_back(boundaries[stage + 1] - boundaries[stage]);
    }
  }

  const ScoreInput& input_;
  const Trace& trace_;
  Score& score_;
  std::vector<WorkScoreBuilder> classes_;
  /// The current event's actions, by position.
  std::vector<ScoredAction> scored_;
  /// By origin.
  std::vector<std::vector<Duration>> top_latencies_;
  std::vector<Duration> top_latencies_over_floor_;
  std::array<std::vector<Duration>, kStageNames.size()> stage_times_;
};

}  // namespace

void score_actions(const ScoreInput& input, Score& score) {
  ActionScorer scorer(input, score);
  for (std::size_t index = 0; index < input.trace.events.size(); ++index) {
    const Event& event = input.trace.events[index];
    if (event.t0 >= Duration{} && !input.trace.rules[event.rule].rolls_back) {
      scorer.add_event(event, input.firings.checks[index]);
    }
  }
  scorer.finish_score();
}

}  // namespace firmdb::bench
