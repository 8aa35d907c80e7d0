// Aggregates the intervals of the history. A ratio without samples is NaN.

const RECENT_WINDOW_MS = 10_000;
// The application chose these aborts, so they do not count against the on-time share.
const INTENDED_REASONS = ["not_needed", "rolled_back", "raised_exception"];

function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
}

function computeRate(count, intervals) {
  return (1000 * count) / sumValues(intervals, (interval) => interval.duration_ms);
}

export function selectRecentIntervals(state) {
  return state.history.filter((interval) => state.time_ms - interval.time_ms < RECENT_WINDOW_MS);
}

/** Returns the criticality labels in ascending order. */
export function listClasses(intervals) {
  const labels = new Set(intervals.flatMap((interval) => Object.keys(interval.classes)));
  return [...labels].sort((left, right) => left - right);
}

export function summarizeClass(intervals, label) {
  const samples = intervals.flatMap((interval) => interval.classes[label] ?? []);
  const [committed, aborted, refused] = ["committed", "aborted", "refused"].map((status) =>
    sumValues(samples, (sample) => sample.status_counts[status]),
  );
  const reasons = new Map();
  for (const [reason, count] of samples.flatMap((sample) => Object.entries(sample.reason_counts))) {
    reasons.set(reason, (reasons.get(reason) ?? 0) + count);
  }
  const total = committed + aborted + refused;
  const intended = sumValues(INTENDED_REASONS, (reason) => reasons.get(reason));
  return {
    aborted,
    refused,
    reasons,
    rate: computeRate(total, intervals),
    onTimePercent: (100 * committed) / (total - intended),
    slackMs: (1000 * sumValues(samples, (sample) => sample.slack_sum_seconds)) / committed,
  };
}

export function summarizeReadings(intervals) {
  const sumField = (field) => sumValues(intervals, (interval) => interval.readings[field]);
  return {
    rate: computeRate(sumField("accepted_count"), intervals),
    discardRate: computeRate(sumField("ignored_count") + sumField("rejected_count"), intervals),
    ageMs: (1000 * sumField("age_sum_seconds")) / sumField("accepted_count"),
  };
}
