#include "bench/report/limit_report.h"

#include <fmt/format.h>

#include "bench/report/report_values.h"

namespace firmdb::bench {
namespace {

using RecordMap = std::map<SiteId, const BareRecord*>;

Json describe_idle_commits(const Workload& workload, const RecordMap& records) {
  std::vector<Duration> latencies;
  for (const auto& [site, record] : records) {
    // The rounds before the host started have no reply.
    const auto first_round = std::ranges::find_if(
        record->rounds, [](const BareRound& round) { return round.log_write != kNoBareReply; });
    for (Duration start =
             record->start + ((first_round - record->rounds.begin()) * kBareRoundInterval);
         start < -workload.warmup; start += kBareRoundInterval) {
      latencies.push_back(compute_bare_commit(*record, start).value_or(kInfiniteLatency));
    }
  }
  return describe_percentiles(compute_percentiles(latencies));
}

}  // namespace

std::optional<Duration> compute_bare_commit(const BareRecord& record, Duration start) {
  Duration time = std::max(start, record.start);
  for (const auto step :
       {&BareRound::votes, &BareRound::log_write, &BareRound::witness, &BareRound::log_write}) {
    auto index = static_cast<std::size_t>((time - record.start) / kBareRoundInterval);
    for (; index < record.rounds.size() && record.rounds[index].*step == kNoBareReply; ++index) {
      time += kBareRoundInterval;
    }
    if (index >= record.rounds.size()) {
      return std::nullopt;
    }
    time += record.rounds[index].*step;
  }
  return time - start;
}

Json describe_limit(const Trace& trace, const checker::History& history) {
  RecordMap records;
  std::uint64_t round_count = 0;
  std::uint64_t unanswered_count = 0;
  for (const HostRecord& host : history.hosts) {
    for (const BareRecord& record : host.bare_records) {
      records[record.site] = &record;
      for (std::size_t index = -record.start / kBareRoundInterval; index < record.rounds.size();
           ++index) {
        const auto& [votes, witness, log_write] = record.rounds[index];
        unanswered_count += std::max({votes, witness, log_write}) == kNoBareReply ? 1 : 0;
        ++round_count;
      }
    }
  }
  if (records.size() < trace.workload.cluster.site_count) {
    return {};
  }
  std::vector<Duration> latencies;
  std::uint64_t on_time_count = 0;
  for (const Event& event : trace.events) {
    const Rule& rule = trace.rules[event.rule];
    if (event.class_index != 0 || event.t0 < Duration{} || rule.rolls_back ||
        trace.workload.phases[trace.workload.get_phase_index(event.t0)].is_calm) {
      continue;
    }
    const Duration ingest_delay = trace.sensors[event.sensor].ingest_delay;
    for (const Action& action :
         std::span(trace.actions).subspan(rule.first_action, rule.action_count)) {
      if (action.depth == 0) {
        const auto time = compute_bare_commit(*records.at(action.origin), event.t0 + ingest_delay);
        latencies.push_back(time ? ingest_delay + *time : kInfiniteLatency);
        on_time_count +=
            latencies.back() <= get_action_deadline(trace, event, action) - event.t0 ? 1 : 0;
      }
    }
  }
  return {{"on_time_ratio", describe_ratio(on_time_count, latencies.size())},
          {"latency_ms", describe_percentiles(compute_percentiles(latencies))},
          {"idle_latency_ms", describe_idle_commits(trace.workload, records)},
          {"unanswered_ratio", describe_ratio(unanswered_count, round_count)}};
}

std::string format_limit(const Json& run) {
  const Json& limit = run["limit"];
  if (limit.is_null()) {
    return {};
  }
  return format_latency_row("limit: a bare commit", limit["latency_ms"]) +
         format_latency_row("the same before the load", limit["idle_latency_ms"]) +
         fmt::format("  On time: {} of the top class; limit {}, with {} of its probes unanswered\n",
                     format_percent(run["classes"][0]["offered"]["on_time_ratio"]),
                     format_percent(limit["on_time_ratio"]),
                     format_percent(limit["unanswered_ratio"]));
}

}  // namespace firmdb::bench
