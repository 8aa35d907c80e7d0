#include "sched/concurrency_limit.h"

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindow = 12ms;
constexpr Duration kMaxExtraDelay = 6ms;
/// On a saturated machine, shedding certainly shortens the delay, so it starts sooner.
constexpr Duration kMaxSaturatedExtraDelay = 3ms;
constexpr Duration kMaxTopExtraDelay = 10ms;
/// On contended CPUs, reaching the first limit shows overload, during which the second applies.
constexpr std::size_t kMaxContendedLimit = 900;
constexpr std::size_t kMaxSheddingLimit = 480;
constexpr Duration kSheddingHoldTime = 50ms;
/// A failover or a disk stall delays the samples of fewer consecutive windows than this.
constexpr int kSlowWindowCount = 3;
constexpr Duration kBaseRisePerWindow = 2us;
/// A slower path also varies more, so above this base delay the extra delays grow in proportion.
constexpr Duration kReferenceBaseDelay = 3ms;
constexpr int kSmoothedWindowCount = 16;

}  // namespace

void ConcurrencyLimit::add_delay_sample(Duration delay) {
  // Capped, so that a few retransmitted ballots do not make the window slow.
  window_delay_ += base_delay_ ? std::min(delay, 3 * (*base_delay_ + kMaxExtraDelay)) : delay;
  ++window_sample_count_;
}

bool ConcurrencyLimit::is_window_slow(Duration max_extra_delay) const {
  if (window_sample_count_ == 0 || !base_delay_) {
    return false;
  }
  const Duration extra_delay = (window_delay_ / window_sample_count_) - *base_delay_;
  return extra_delay > max_extra_delay * std::max(*base_delay_, kReferenceBaseDelay).count() /
                           kReferenceBaseDelay.count();
}

// The fastest single ballot is no base: on a path with jitter, typical ones take several times as
// long.
void ConcurrencyLimit::update_base_delay() {
  if (window_sample_count_ == 0) {
    return;
  }
  const Duration mean = std::max(window_delay_ / window_sample_count_, Duration());
  smoothed_window_count_ = std::min(smoothed_window_count_ + 1, kSmoothedWindowCount);
  smoothed_delay_ += (mean - smoothed_delay_) / smoothed_window_count_;
  base_delay_ = base_delay_ && smoothed_window_count_ >= kSmoothedWindowCount / 2
                    ? std::min(*base_delay_ + kBaseRisePerWindow, smoothed_delay_)
                    : smoothed_delay_;
}

void ConcurrencyLimit::adjust_limits(CpuPressure pressure) {
  const bool is_cpu_contended = pressure >= CpuPressure::kContended;
  if (is_cpu_contended && limit_ == kMinLimit && is_window_slow(kMaxTopExtraDelay)) {
    top_limit_ =
        std::max(std::min(top_limit_, get_weight(kMaxCriticality)) * 15 / 16, 2 * kMinLimit);
  } else {
    top_limit_ = std::min(top_limit_ + (top_limit_ / 16), kMaxLimit);
  }
  const bool is_slow = is_window_slow(pressure == CpuPressure::kSaturated ? kMaxSaturatedExtraDelay
                                                                          : kMaxExtraDelay);
  slow_window_count_ = is_slow ? slow_window_count_ + 1 : 0;
  const bool has_top_miss = std::exchange(has_top_miss_, false);
  if (slow_window_count_ >= kSlowWindowCount || (has_top_miss && is_cpu_contended)) {
    std::size_t open_count = 0;
    for (Criticality criticality = 0; criticality <= kMaxCriticality; ++criticality) {
      open_count += get_weight(criticality);
    }
    limit_ = std::max(std::min(limit_, open_count) * 7 / 8, kMinLimit);
  } else if (!is_slow) {
    limit_ = std::min(limit_ + (limit_ / 16), kMaxLimit);
  }
  update_base_delay();
  window_delay_ = {};
  window_sample_count_ = 0;
}

Admission ConcurrencyLimit::update_admission(MonotonicTime now, CpuPressure pressure) {
  if (now >= window_end_) {
    window_end_ = now + kWindow;
    adjust_limits(pressure);
  }
  // A burst would be over before the samples had brought the limit down.
  if (pressure >= CpuPressure::kContended) {
    limit_ = std::min(limit_, now < shedding_until_ ? kMaxSheddingLimit : kMaxContendedLimit);
  }
  std::size_t open_count = get_weight(kMaxCriticality);
  if (open_count >= top_limit_) {
    return {kMaxCriticality + 1, kMaxCriticality};
  }
  for (AdmissionLevel level = kMaxCriticality; level > 0; --level) {
    const AdmissionLevel remote_level = open_count >= limit_ ? level : level - 1;
    open_count += get_weight(level - 1);
    if (open_count >= limit_) {
      shedding_until_ = now + kSheddingHoldTime;
      return {level, remote_level};
    }
  }
  return {};
}

}  // namespace firmdb::sched
