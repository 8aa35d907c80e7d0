// Aggregates the intervals of the history. A ratio without samples is NaN.

const RECENT_WINDOW_MS = 10_000;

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

/**
 * A firing that triggers children is a check: its children count, and it does not. A missed firing
 * counts for the mean number of actions of the committed firings in `referenceSamples`.
 */
function countActions(samples, referenceSamples) {
  const sumField = (items, field) => sumValues(items, (item) => item[field]);
  const extraCount =
    sumField(referenceSamples, "firing_child_count") -
    sumField(referenceSamples, "firing_parent_count");
  const extraPerFiring = extraCount / (sumField(referenceSamples, "firing_commit_count") || 1);
  const commitCount = sumValues(samples, (sample) => sample.status_counts.committed);
  return {
    onTimeCount: commitCount - sumField(samples, "firing_parent_count"),
    missCount:
      sumField(samples, "miss_count") + extraPerFiring * sumField(samples, "firing_miss_count"),
  };
}

function selectSamples(intervals, label) {
  return intervals.flatMap((interval) => interval.classes[label] ?? []);
}

/** `history` provides the actions per firing if none committed in `intervals`. */
export function summarizeClass(intervals, label, history) {
  const samples = selectSamples(intervals, label);
  const [committed, aborted, refused] = ["committed", "aborted", "refused"].map((status) =>
    sumValues(samples, (sample) => sample.status_counts[status]),
  );
  const reasons = new Map();
  for (const [reason, count] of samples.flatMap((sample) => Object.entries(sample.reason_counts))) {
    reasons.set(reason, (reasons.get(reason) ?? 0) + count);
  }
  const needsHistory =
    samples.some((sample) => sample.firing_miss_count > 0) &&
    !samples.some((sample) => sample.firing_commit_count > 0);
  const referenceSamples = needsHistory ? selectSamples(history, label) : samples;
  const { onTimeCount, missCount } = countActions(samples, referenceSamples);
  return {
    aborted,
    refused,
    reasons,
    onTimeCount,
    missCount,
    rate: computeRate(committed + aborted + refused, intervals),
    onTimePercent: (100 * onTimeCount) / (onTimeCount + missCount),
    slackMs: (1000 * sumValues(samples, (sample) => sample.slack_sum_seconds)) / committed,
  };
}

/** Summarizes each class of the history over the recent window, most critical first. */
export function summarizeRecentClasses(state) {
  const intervals = selectRecentIntervals(state);
  return listClasses(state.history)
    .reverse()
    .map((label) => ({ label, ...summarizeClass(intervals, label, state.history) }));
}

export function summarizeReadings(intervals) {
  const sumField = (field) => sumValues(intervals, (interval) => interval.readings[field]);
  return {
    rate: computeRate(sumField("accepted_count"), intervals),
    discardRate: computeRate(sumField("ignored_count") + sumField("rejected_count"), intervals),
    ageMs: (1000 * sumField("age_sum_seconds")) / sumField("accepted_count"),
  };
}

/** Says what the site of `index` has refused for overload in the recent window, or returns "". */
export function describeRefusals(state, index) {
  const samples = selectRecentIntervals(state).flatMap(({ refusals }) => refusals?.[index] ?? []);
  const criticality = Math.max(-1, ...samples.map((sample) => sample.criticality));
  const kinds = [
    ...(criticality >= 0 ? [`work up to criticality ${criticality}`] : []),
    ...(samples.some((sample) => sample.has_readings) ? ["readings"] : []),
  ];
  return kinds.length > 0 ? `refused ${kinds.join(" and ")} in the last 10 s` : "";
}
