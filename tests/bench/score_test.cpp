#include <absl/algorithm/container.h>

#include "bench/score/criteria.h"
#include "tests/bench/test_workload.h"

namespace firmdb::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// Starts from a record in which everything commits 20 ms after its start.
class ScoreTest : public testing::Test {
 public:
  ScoreTest() {
    for (SiteId site = 0; site < trace.workload.cluster.site_count; ++site) {
      record.push_back({.site = site});
      for (const Duration start : trace.sites[site].check_times) {
        const auto index = static_cast<std::uint32_t>(record[site].checks.size());
        record[site].checks.push_back({make_commit(start), start, index});
      }
    }
    for (std::uint32_t index = 0; index < trace.background.size(); ++index) {
      const Duration start = trace.background[index].start;
      record[trace.background[index].origin].background.push_back(
          {make_commit(start), start, index});
    }
    for (const Event& event : trace.events) {
      record[trace.sensors[event.sensor].site].firing_checks.push_back(
          {.answer = make_commit(event.t0), .event_time = event.t0, .subject = event.sensor});
      const Rule& rule = trace.rules[event.rule];
      for (ActionIndex index = rule.first_action; index < rule.first_action + rule.action_count;
           ++index) {
        record[trace.actions[index].origin].actions.push_back(
            {.answer = make_commit(event.t0), .event_time = event.t0, .subject = index});
      }
    }
  }

  AnswerRecord make_commit(Duration start) {
    return {.id = {0, ++last_sequence},
            .answered_at = start + 20ms,
            .reading_count = 4,
            .status = Status::kCommitted};
  }

  /// The record of the action at `position` in `top_event`.
  FiredRecord& find_action(std::uint32_t position) {
    const ActionIndex index = trace.rules[top_event.rule].first_action + position;
    return *absl::c_find_if(record[trace.actions[index].origin].actions,
                            [&](const FiredRecord& fired) {
                              return fired.subject == index && fired.event_time == top_event.t0;
                            });
  }

  void erase_top_event(std::vector<FiredRecord> SiteRecord::* records) {
    for (SiteRecord& site : record) {
      std::erase_if(site.*records,
                    [&](const FiredRecord& fired) { return fired.event_time == top_event.t0; });
    }
  }

  /// Refuses the actions of `class_index` whose t0 is in `interval`.
  void refuse_actions(std::uint8_t class_index, Interval interval) {
    for (SiteRecord& site : record) {
      for (FiredRecord& fired : site.actions) {
        if (trace.events[find_action_event(trace, fired)].class_index == class_index &&
            interval.overlaps({fired.event_time, fired.event_time})) {
          fired.answer.status = Status::kRefused;
        }
      }
    }
  }

  [[nodiscard]] Score compute_score() const {
    return score_run({trace, record, index_firings(trace, record, Coupling::kParallel),
                      Eligibility(trace), confirmed_guard_failures});
  }

  [[nodiscard]] std::uint64_t count_top_actions(WorkResult result) const {
    return compute_score().actions[0].offered.get_count(result);
  }

  [[nodiscard]] std::vector<std::string> list_unmet_criteria(
      std::optional<double> memory_growth_ratio = {}) const {
    std::vector<std::string> names;
    for (const Criterion& criterion :
         evaluate_criteria(trace.workload, compute_score(), memory_growth_ratio)) {
      if (!criterion.is_met) {
        names.push_back(criterion.name);
      }
    }
    return names;
  }

  /// Each rule has two direct actions, each of which has one child.
  Trace trace = make_test_trace({"triggers.fanout=[2, 2]", "triggers.parent_abort_ratio=0",
                                 "cascade={probability = 1, fanout = [1, 1], max_depth = 1, "
                                 "deadline_extension_ms = 80, escalate_ratio = 0}",
                                 "phases.2.class_weights=[1, 1, 0, 0]"});
  const Event& top_event = *absl::c_find_if(
      trace.events, [](const Event& event) { return event.t0 > 3s && event.class_index == 0; });
  RunRecord record;
  absl::flat_hash_set<TransactionId> confirmed_guard_failures;
  std::uint64_t last_sequence = 0;
};

TEST_F(ScoreTest, PassesAPerfectRunAndLeavesOutWarmUp) {
  EXPECT_THAT(list_unmet_criteria(), IsEmpty());
  const auto event_count = absl::c_count_if(
      trace.events, [](const Event& event) { return event.t0 >= 0s && event.class_index == 0; });
  EXPECT_EQ(count_top_actions(WorkResult::kOnTime), 4 * event_count);
  EXPECT_EQ(compute_score().top_latency.p99, 20ms);
}

TEST_F(ScoreTest, TakesTheOfferedSetFromTheTraceWhenNothingIsAnswered) {
  const std::uint64_t offered_count = count_top_actions(WorkResult::kOnTime);
  for (SiteRecord& site : record) {
    site = {.site = site.site};
  }
  EXPECT_EQ(count_top_actions(WorkResult::kNeverFired), offered_count);
  EXPECT_THAT(list_unmet_criteria(),
              testing::IsSupersetOf({"min_on_time_ratio.emergency", "max_top_p99_ms",
                                     "min_check_ratio", "min_calm_ratio[0].actions"}));
}

TEST_F(ScoreTest, CountsACommitAfterTheDeadlineAsLate) {
  FiredRecord& action = find_action(0);
  action.answer.answered_at = get_action_deadline(trace, top_event, trace.actions[action.subject]);
  EXPECT_EQ(count_top_actions(WorkResult::kLate), 0);
  action.answer.answered_at += 1us;
  EXPECT_EQ(count_top_actions(WorkResult::kLate), 1);
  const MissWindow window = compute_score().miss_windows[top_event.t0 / 100ms];
  EXPECT_THAT(window.misses_by_site,
              ElementsAre(testing::Pair(trace.sensors[top_event.sensor].site, 1)));
}

TEST_F(ScoreTest, TimesAFiringByARepeatedSampleFromTheEventStart) {
  FiredRecord& action = find_action(0);
  action.event_time += 200ms;
  action.answer.answered_at = top_event.t0 + 301ms;
  EXPECT_EQ(count_top_actions(WorkResult::kLate), 1);
  EXPECT_EQ(compute_score().actions[0].latency.max, 301ms);
}

TEST_F(ScoreTest, GivesUnfiredActionsTheResultOfTheirCheck) {
  erase_top_event(&SiteRecord::actions);
  EXPECT_EQ(count_top_actions(WorkResult::kUnanswered), 4);
  std::vector<FiredRecord>& checks = record[trace.sensors[top_event.sensor].site].firing_checks;
  std::ranges::find(checks, top_event.t0, &FiredRecord::event_time)->answer.status =
      Status::kRefused;
  EXPECT_EQ(count_top_actions(WorkResult::kRefused), 4);
  erase_top_event(&SiteRecord::firing_checks);
  EXPECT_EQ(count_top_actions(WorkResult::kNeverFired), 4);
  trace.rules[top_event.rule].rolls_back = true;
  EXPECT_EQ(count_top_actions(WorkResult::kNeverFired), 0);
}

TEST_F(ScoreTest, ExcusesOnlyConfirmedAndTimelyGuardFailures) {
  const std::uint64_t offered_count = count_top_actions(WorkResult::kOnTime);
  FiredRecord& action = find_action(0);
  trace.actions[action.subject].kind = ActionKind::kGuardedUpdate;
  action.answer.status = Status::kAborted;
  action.answer.reason = Reason::kConstraintViolation;
  EXPECT_EQ(count_top_actions(WorkResult::kAborted), 1);

  confirmed_guard_failures.insert(action.answer.id);
  const Tally offered = compute_score().actions[0].offered;
  EXPECT_EQ(offered.get_count(WorkResult::kGuardFailed), 1);
  EXPECT_EQ(offered.get_total(), offered_count - 1);
  EXPECT_EQ(offered.get_on_time_ratio(), 1);
  EXPECT_THAT(list_unmet_criteria(), ElementsAre("max_guard_failed_ratio"));

  action.answer.answered_at += 1s;
  EXPECT_EQ(count_top_actions(WorkResult::kAborted), 1);
}

TEST_F(ScoreTest, FindsABurstOfMissesThatTheTotalHides) {
  trace.workload.pass.min_on_time_ratio[0] = 0.9;
  refuse_actions(0, {3000ms, 3200ms});
  refuse_actions(1, {3000ms, 3400ms});
  EXPECT_THAT(list_unmet_criteria(),
              ElementsAre("min_on_time_ratio.severe", "min_top_window_ratio", "max_top_p99_ms"));
}

TEST_F(ScoreTest, RequiresSheddingOrderInFaultFreeSeconds) {
  refuse_actions(0, {3000ms, 3100ms});
  EXPECT_THAT(list_unmet_criteria(), Contains("shedding_order"));
  trace.workload.faults.push_back({.kind = FaultKind::kSlowDisk, .start = 3900ms, .end = 4s});
  EXPECT_THAT(list_unmet_criteria(), testing::Not(Contains("shedding_order")));
}

TEST_F(ScoreTest, AllowsOneMissInACalmPhaseAndIgnoresRetries) {
  trace.workload.pass.min_calm_ratio = 1;
  std::vector<SubmittedRecord>& checks = record[0].checks;
  SubmittedRecord retry = checks.back();
  retry.retry_count = 1;
  checks.rbegin()[0].answer.status = Status::kRefused;
  EXPECT_THAT(list_unmet_criteria(), IsEmpty());
  checks.rbegin()[1].answer.status = Status::kRefused;
  checks.push_back(retry);
  EXPECT_THAT(list_unmet_criteria(), ElementsAre("min_calm_ratio[3].checks"));
}

TEST_F(ScoreTest, CountsStaleReadsUnlessTheFeedExplainsThem) {
  record[0].checks[600].answer = {.answered_at = record[0].checks[600].start,
                                  .status = Status::kAborted,
                                  .reason = Reason::kStaleReading};
  trace.workload.pass.min_fresh_ratio = 1;
  EXPECT_THAT(list_unmet_criteria(), ElementsAre("min_fresh_ratio"));
  trace.workload.feed.drop_ratio = 1;
  EXPECT_THAT(list_unmet_criteria(), IsEmpty());
}

TEST_F(ScoreTest, LeavesContendedBackgroundOutOfTheCalmRatio) {
  trace.background = {{.start = 100ms, .keys = {{0, 5000}}}, {.start = 950ms, .keys = {{0, 5000}}}};
  for (SiteRecord& site : record) {
    site.background.clear();
  }
  EXPECT_THAT(list_unmet_criteria(), ElementsAre("min_calm_ratio[0].background"));
  trace.background[1].start = 850ms;
  EXPECT_THAT(list_unmet_criteria(), IsEmpty());
}

TEST_F(ScoreTest, FailsMemoryGrowthThatIsTooLargeOrUnmeasured) {
  trace.workload.pass.max_memory_growth_ratio = 1.1;
  EXPECT_THAT(list_unmet_criteria(1.05), IsEmpty());
  EXPECT_THAT(list_unmet_criteria(1.2), ElementsAre("max_memory_growth_ratio"));
  EXPECT_THAT(list_unmet_criteria(), ElementsAre("max_memory_growth_ratio"));
}

TEST_F(ScoreTest, TakesSendLagAtTheTailOfAllSites) {
  record[0].send_lag_counts = {9990};
  record[1].send_lag_counts.resize(200);
  record[1].send_lag_counts.back() = 10;
  EXPECT_LE(compute_score().send_lag_p999, kMaxSendLag);
  record[1].send_lag_counts.back() = 11;
  EXPECT_EQ(compute_score().send_lag_p999, 10ms);
}

TEST(PercentilesTest, UsesTheNearestRank) {
  std::vector<Duration> samples;
  for (int value = 1000; value > 0; --value) {
    samples.emplace_back(value);
  }
  const Percentiles percentiles = compute_percentiles(samples);
  EXPECT_THAT((std::array{percentiles.p50, percentiles.p99, percentiles.p999, percentiles.max}),
              ElementsAre(500us, 990us, 999us, 1000us));
}

}  // namespace
}  // namespace firmdb::bench
