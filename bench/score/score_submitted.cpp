#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <mutex>

#include "bench/record/parallel.h"
#include "bench/score/key_users.h"
#include "bench/score/scoring_steps.h"

namespace firmdb::bench {
namespace {

using std::chrono::seconds;

/// A read is expected to find a sample that was delivered at least this long before.
constexpr Duration kIngestAllowance = std::chrono::milliseconds(20);

/// Counts the reads of one check. An abort does not say how many of its reads were stale, so every
/// reading that it does not list as used counts as stale, unless the feed explains the abort.
void count_reads(const ScoreInput& input, const SensorList& sensors, Duration start,
                 const AnswerRecord& answer, std::vector<Tally>& reads_by_second) {
  if (start < Duration{} || start >= input.trace.workload.duration) {
    return;
  }
  Tally& reads = reads_by_second[start / seconds(1)];
  if (answer.reason != Reason::kStaleReading) {
    reads.add_result(WorkResult::kOnTime, answer.reading_count);
    return;
  }
  const auto is_readable = [&](SensorIndex sensor) {
    return input.eligibility.is_readable(sensor, {start - kIngestAllowance, answer.answered_at});
  };
  if (absl::c_all_of(sensors, is_readable)) {
    const std::size_t fresh_count = std::min<std::size_t>(answer.reading_count, sensors.size() - 1);
    reads.add_result(WorkResult::kOnTime, fresh_count);
    reads.add_result(WorkResult::kAborted, sensors.size() - fresh_count);
  }
}

/// Stores the answer to each first attempt in `answers`, at the index of its subject.
void index_first_attempts(const std::vector<SubmittedRecord>& records,
                          std::vector<const AnswerRecord*>& answers) {
  for (const SubmittedRecord& record : records) {
    if (record.retry_count == 0) {
      answers[record.subject] = &record.answer;
    }
  }
}

WorkResult classify_submitted(const AnswerRecord* answer, Duration deadline) {
  return answer == nullptr ? WorkResult::kUnanswered : classify_answer(*answer, deadline);
}

WorkScoreBuilder score_site_checks(const ScoreInput& input, const SiteRecord& site) {
  const Trace& trace = input.trace;
  const std::vector<Duration>& times = trace.sites[site.site].check_times;
  std::vector<const AnswerRecord*> answers(times.size());
  index_first_attempts(site.checks, answers);
  WorkScoreBuilder builder(trace.workload);
  for (std::size_t index = 0; index < times.size(); ++index) {
    const Interval interval{times[index], times[index] + trace.workload.checks.deadline};
    if (interval.begin >= Duration{}) {
      builder.add_result(interval.begin, classify_submitted(answers[index], interval.end),
                         answers[index],
                         input.eligibility.is_check_eligible(
                             draw_check_readings(trace, site.site, index), interval));
    }
  }
  return builder;
}

std::vector<Tally> count_site_reads(const ScoreInput& input, const SiteRecord& site) {
  const Trace& trace = input.trace;
  std::vector<Tally> reads_by_second(get_window_count(trace.workload, seconds(1)));
  for (const SubmittedRecord& check : site.checks) {
    const SensorList sensors = check.answer.reason == Reason::kStaleReading
                                   ? draw_check_readings(trace, site.site, check.subject)
                                   : SensorList{};
    count_reads(input, sensors, check.start, check.answer, reads_by_second);
  }
  for (const FiredRecord& check : site.firing_checks) {
    count_reads(input, trace.rules[trace.sensors[check.subject].rule].readings, check.event_time,
                check.answer, reads_by_second);
  }
  return reads_by_second;
}

/// Finds the background transactions that share a key with other work whose time from start to
/// deadline overlaps their own.
std::vector<bool> find_contended_background(const Trace& trace) {
  const Duration timeout = trace.workload.background.deadline;
  absl::flat_hash_map<std::pair<SiteId, std::uint32_t>, std::vector<std::uint32_t>> users_by_key;
  for (std::uint32_t index = 0; index < trace.background.size(); ++index) {
    for (const KeyId& key : trace.background[index].keys) {
      users_by_key[{key.site, key.index}].push_back(index);
    }
  }
  std::vector<bool> is_contended(trace.background.size());
  const auto get_start = [&](std::uint32_t index) { return trace.background[index].start; };
  for_each_key_user(trace, [&](const KeyUser& other) {
    for (const KeyId& key : other.keys) {
      const std::vector<std::uint32_t>& users = users_by_key[{key.site, key.index}];
      auto user = std::ranges::lower_bound(users, other.interval.begin - timeout, {}, get_start);
      for (; user != users.end() && get_start(*user) <= other.interval.end; ++user) {
        is_contended[*user] = is_contended[*user] || *user != other.background_index;
      }
    }
  });
  return is_contended;
}

}  // namespace

void score_checks(const ScoreInput& input, Score& score) {
  WorkScoreBuilder builder(input.trace.workload);
  score.reads_by_second.resize(get_window_count(input.trace.workload, seconds(1)));
  std::mutex mutex;
  run_in_parallel(input.record.size(), [&](std::size_t site_index) {
    const SiteRecord& site = input.record[site_index];
    const WorkScoreBuilder site_builder = score_site_checks(input, site);
    const std::vector<Tally> reads_by_second = count_site_reads(input, site);
    const auto retry_count = absl::c_count_if(
        site.checks, [](const SubmittedRecord& check) { return check.retry_count > 0; });
    const std::scoped_lock lock(mutex);
    builder.add_builder(site_builder);
    score.check_retry_count += static_cast<std::uint64_t>(retry_count);
    for (std::size_t second = 0; second < reads_by_second.size(); ++second) {
      score.reads_by_second[second] += reads_by_second[second];
    }
  });
  score.checks = builder.finish_score();
}

void score_background(const ScoreInput& input, Score& score) {
  const Trace& trace = input.trace;
  std::vector<const AnswerRecord*> answers(trace.background.size());
  for (const SiteRecord& site : input.record) {
    index_first_attempts(site.background, answers);
  }
  const std::vector<bool> is_contended = find_contended_background(trace);
  WorkScoreBuilder builder(trace.workload);
  for (std::size_t index = 0; index < answers.size(); ++index) {
    const BackgroundTransaction& transaction = trace.background[index];
    if (transaction.start >= Duration{} && !transaction.is_abandoned) {
      const Duration deadline = transaction.start + trace.workload.background.deadline;
      builder.add_result(
          transaction.start, classify_submitted(answers[index], deadline), answers[index],
          !is_contended[index] && input.eligibility.is_background_eligible(transaction));
    }
  }
  score.background = builder.finish_score();
}

}  // namespace firmdb::bench
