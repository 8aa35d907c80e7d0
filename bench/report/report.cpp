#include "bench/report/report.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "bench/checker/checker.h"
#include "bench/report/host_report.h"
#include "bench/report/limit_report.h"
#include "bench/report/report_values.h"
#include "bench/report/server_report.h"
#include "bench/report/time_report.h"
#include "bench/score/criteria.h"
#include "bench/score/shed_score.h"
#include "bench/score/stall_score.h"

namespace firmdb::bench {
namespace {

Json describe_tally(const Tally& tally) {
  Json report{{"total", tally.get_total()}};
  for (std::size_t result = 0; result < kResultNames.size(); ++result) {
    report[std::string(kResultNames[result])] = tally.counts[result];
  }
  report["on_time_ratio"] = describe_number(tally.get_on_time_ratio());
  return report;
}

Json describe_work(const Workload& workload, std::string_view name, const WorkScore& work) {
  Tally eligible;
  Json phases = Json::array();
  for (const Tally& phase : work.eligible) {
    eligible += phase;
    phases.push_back(describe_tally(phase));
  }
  Json reasons = Json::object();
  for (const auto& [reason, count] : work.reasons) {
    reasons[std::string(to_string(reason))] = count;
  }
  return {{"name", name},
          {"offered", describe_tally(work.offered)},
          {"eligible", describe_tally(eligible)},
          {"eligible_in_storm", describe_tally(sum_storm_phases(workload, work))},
          {"eligible_by_phase", std::move(phases)},
          {"latency_ms", describe_percentiles(work.latency)},
          {"reasons", std::move(reasons)}};
}

Json describe_top_class(const Score& score) {
  Json stages = Json::object();
  for (const Stage& stage : score.top_stages) {
    stages[std::string(stage.name)] = describe_percentiles(stage.time);
  }
  return {{"latency_ms", describe_percentiles(score.top_latency)},
          {"over_network_floor_ms", describe_percentiles(score.top_latency_over_floor)},
          {"stages_ms", std::move(stages)}};
}

Json describe_miss_window(const MissWindow& window) {
  Json sites = Json::object();
  for (const auto& [site, count] : window.misses_by_site) {
    sites[std::to_string(site)] = count;
  }
  return {{"start_ms", to_milliseconds(window.start)},
          {"eligible", window.eligible_count},
          {"misses", window.miss_count},
          {"by_class", window.misses_by_class},
          {"by_site", std::move(sites)}};
}

Json describe_criterion(const Criterion& criterion) {
  return {{"name", criterion.name},
          {"value", describe_number(criterion.value)},
          {"threshold", criterion.threshold},
          {"met", criterion.is_met},
          {"detail", criterion.detail}};
}

template <typename T, typename Describer>
Json describe_each(const std::vector<T>& elements, Describer describe_element) {
  Json array = Json::array();
  for (const T& element : elements) {
    array.push_back(describe_element(element));
  }
  return array;
}

Json describe_violations(const checker::CheckResult& check) {
  Json counts = Json::object();
  for (std::size_t kind = 0; kind < checker::kViolationNames.size(); ++kind) {
    counts[std::string(checker::kViolationNames[kind])] = check.violation_counts[kind];
  }
  return {{"total", check.get_violation_count()},
          {"by_kind", std::move(counts)},
          {"examples",
           describe_each(check.examples,
                         [](const checker::Violation& example) {
                           return fmt::format(
                               "{}: {}",
                               checker::kViolationNames[static_cast<std::size_t>(example.kind)],
                               example.message);
                         })},
          {"checked_transactions", check.transaction_count},
          {"children_of_late_parents", check.late_parent_count}};
}

Json describe_unknown_outcomes(const RunRecord& record, const checker::CheckResult& check) {
  Json sites = Json::object();
  for (const SiteRecord& site : record) {
    const auto count = absl::c_count_if(site.background,
                                        [](const SubmittedRecord& submitted) {
                                          return submitted.answer.status == Status::kOutcomeUnknown;
                                        }) +
                       std::ssize(site.unknown_notices);
    if (count > 0) {
      sites[std::to_string(site.site)] = count;
    }
  }
  return {{"permitted", check.stopped_origin_count + check.lost_quorum_count},
          {"stopped_origin", check.stopped_origin_count},
          {"lost_quorum", check.lost_quorum_count},
          {"answers_by_site", std::move(sites)}};
}

Json describe_lock_checks(const RunRecord& record) {
  Json probes = Json::array();
  Json audits = Json::array();
  for (const SiteRecord& site : record) {
    probes.push_back(absl::c_count_if(site.probes, [](const ProbeRecord& probe) {
      return probe.is_conclusive && probe.answer.status == Status::kCommitted;
    }));
    audits.push_back(std::ranges::count_if(site.lock_audits, &LockAudit::is_answered));
  }
  return {{"committed_probes_by_site", std::move(probes)}, {"audits_by_site", std::move(audits)}};
}

Json describe_generator(const RunRecord& record, const Score& score) {
  std::uint64_t published_count = 0;
  std::uint64_t unacknowledged_count = 0;
  for (const SiteRecord& site : record) {
    published_count += site.published_count;
    unacknowledged_count += site.unacknowledged_count;
  }
  return {{"send_lag_p999_ms", to_milliseconds(score.send_lag_p999)},
          {"published_readings", published_count},
          {"unacknowledged_readings", unacknowledged_count},
          {"check_retries", score.check_retry_count}};
}

Json describe_stalls(const StallScore& stalls) {
  return {{"frozen_share", stalls.frozen_share},
          {"scheduled_frozen_share", stalls.scheduled_frozen_share},
          {"length_ms", describe_percentiles(stalls.length)},
          {"length_error_ms", describe_percentiles(stalls.length_error)}};
}

Json describe_sheds(const ShedScore& sheds) {
  return {{"rows", sheds.row_count},
          {"committed", sheds.committed_count},
          {"restarts", sheds.restart_count},
          {"run_ms", describe_percentiles(sheds.execution_latency)},
          {"proposal_ms", describe_percentiles(sheds.proposal_latency)},
          {"answer_ms", describe_percentiles(sheds.answer_latency)},
          {"last_change_ms", describe_percentiles(sheds.last_change_latency)}};
}

std::vector<std::string> list_void_reasons(const Score& score, const checker::CheckResult& check,
                                           const std::optional<StallScore>& stalls) {
  std::vector<std::string> reasons;
  if (stalls && !stalls->void_reason.empty()) {
    reasons.push_back(stalls->void_reason);
  }
  if (score.send_lag_p999 > kMaxSendLag) {
    reasons.push_back(fmt::format("the generator's send lag is {} ms at p99.9, above {} ms",
                                  to_milliseconds(score.send_lag_p999),
                                  to_milliseconds(kMaxSendLag)));
  }
  if (check.missed_record_count > 0) {
    reasons.push_back(
        fmt::format("the history lacks {} stream records", check.missed_record_count));
  }
  return reasons;
}

Json describe_score(const Workload& workload, const RunRecord& record, const Score& score) {
  Json classes = Json::array();
  std::uint64_t committed_count = 0;
  for (std::size_t index = 0; index < workload.classes.size(); ++index) {
    classes.push_back(describe_work(workload, workload.classes[index].name, score.actions[index]));
    committed_count += score.actions[index].latency.count;
  }
  const auto describe_phase = [](const Phase& phase) {
    return Json{{"start_ms", to_milliseconds(phase.start)},
                {"end_ms", to_milliseconds(phase.end)},
                {"calm", phase.is_calm}};
  };
  const auto describe_gap = [&](const FailoverGap& gap) {
    const Fault& fault = workload.faults[gap.fault_index];
    return Json{{"kind", kFaultKindNames[static_cast<std::size_t>(fault.kind)]},
                {"at_ms", to_milliseconds(fault.start)},
                {"site", gap.site},
                {"ingest_gap_ms", to_milliseconds(gap.ingest_gap)},
                {"commit_gap_ms", to_milliseconds(gap.commit_gap)}};
  };
  return {{"phases", describe_each(workload.phases, describe_phase)},
          {"classes", std::move(classes)},
          {"checks", describe_work(workload, "checks", score.checks)},
          {"background", describe_work(workload, "background", score.background)},
          {"top_class", describe_top_class(score)},
          {"time", describe_time(workload, record, score.top_origins)},
          {"failover_gaps", describe_each(score.failover_gaps, describe_gap)},
          {"lock_probe_ms", describe_percentiles(score.lock_probe_latency)},
          {"lock_checks", describe_lock_checks(record)},
          {"generator", describe_generator(record, score)},
          {"miss_windows", describe_each(score.miss_windows, describe_miss_window)},
          {"servers", describe_servers(workload, record, committed_count)}};
}

}  // namespace

Json evaluate_run(const Trace& trace, const checker::History& history) {
  const Workload& workload = trace.workload;
  const checker::CheckResult check = checker::check_history(trace, history);
  const Score score =
      score_run({trace, history.sites, index_firings(trace, history.sites, history.coupling),
                 Eligibility(trace), check.confirmed_guard_failures});
  std::vector<Criterion> criteria =
      evaluate_criteria(workload, score, get_memory_growth_ratio(workload, history.sites));
  const std::optional<ShedScore> sheds = score_sheds(workload, history.sites);
  if (sheds) {
    criteria.push_back(sheds->criterion);
  }
  const std::optional<StallScore> stalls = score_stalls(history.stalls);
  std::vector<std::string> void_reasons = list_void_reasons(score, check, stalls);
  absl::c_move(list_host_void_reasons(workload, history), std::back_inserter(void_reasons));

  // A violation fails even a void run: a slow generator cannot excuse a wrong result.
  std::string_view verdict = "fail";
  if (check.get_violation_count() == 0 && !void_reasons.empty()) {
    verdict = "void";
  } else if (check.get_violation_count() == 0 &&
             std::ranges::all_of(criteria, &Criterion::is_met)) {
    verdict = "pass";
  }
  Json report{{"workload", workload.name},
              {"seed", trace.seed},
              {"storm_scale", history.source.storm_scale},
              {"overrides", history.source.overrides},
              {"variants", history.source.variants},
              {"coupling", to_string(history.coupling)},
              {"verdict", verdict},
              {"void_reasons", void_reasons},
              {"criteria", describe_each(criteria, describe_criterion)},
              {"stalls", stalls ? describe_stalls(*stalls) : Json()},
              {"sheds", sheds ? describe_sheds(*sheds) : Json()},
              {"deployment", describe_deployment(workload, history)},
              {"limit", describe_limit(trace, history)},
              {"violations", describe_violations(check)},
              {"outcome_unknown", describe_unknown_outcomes(history.sites, check)}};
  report.update(describe_score(workload, history.sites, score));
  return report;
}

std::string combine_verdicts(const std::vector<Json>& runs) {
  for (const char* const verdict : {"fail", "void"}) {
    if (absl::c_any_of(runs, [&](const Json& run) { return run["verdict"] == verdict; })) {
      return verdict;
    }
  }
  return "pass";
}

}  // namespace firmdb::bench
