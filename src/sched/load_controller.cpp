#include "sched/load_controller.h"

#include <utility>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindow = 12ms;
constexpr Duration kMaxExtraDelay = 6ms;
/// A failover or a disk stall delays the samples of fewer consecutive windows than this.
constexpr int kSlowWindowCount = 3;
/// A standing queue delays all decisions, and a stalled node only some. A window is not slow if
/// more than one sample in this many is fast.
constexpr int kSamplesPerFastSample = 4;
constexpr Duration kBaseRisePerWindow = 2us;
/// A slower path also varies more, so above this base delay the extra delay grows in proportion.
constexpr Duration kReferenceBaseDelay = 3ms;
constexpr int kSmoothedWindowCount = 16;
/// The top class yields to no other, so its limit only keeps its own deadlines feasible.
constexpr std::size_t kTopLimitFactor = 8;
/// The batch interval grows with the open transactions, which by Little's law follow both the rate
/// and the delay.
constexpr Duration kBatchIntervalPerTransaction = 16us;
constexpr Duration kMaxBatchInterval = 6ms;
/// A few dozen open transactions reach this interval: journal/log-storage.md.
constexpr Duration kBusyEntryInterval = 1500us;
constexpr int kEntryIntervalFactor = 4;
/// Without spare CPU time, a burst would be admitted whole before its delay is measured.
constexpr double kLimitWithoutSpareCpu = 512;
/// Lower classes would fill shared CPUs until leaders wait longer than the election timeout for
/// one, so a busy top class leaves them nothing: journal/bugs/overload_late_answers.md.
constexpr std::size_t kTopWeightOnSharedCpus = 16;
/// A transaction that is open for over two of these waits for something other than a CPU.
constexpr Duration kStartWindow = 50ms;
/// Under load a late message is more likely queued than lost, and a copy would add to the queue.
constexpr std::size_t kSheddingRedundancyBudget = 32;

}  // namespace

bool LoadController::is_slow_delay(Duration delay) const {
  return base_delay_ && delay - *base_delay_ >
                            kMaxExtraDelay * std::max(*base_delay_, kReferenceBaseDelay).count() /
                                kReferenceBaseDelay.count();
}

void LoadController::add_delay_sample(Duration delay, Duration stall_time) {
  // Capped, so that a few retransmitted ballots do not raise the base delay.
  window_delay_ += base_delay_ ? std::min(delay, 3 * (*base_delay_ + kMaxExtraDelay)) : delay;
  ++window_sample_count_;
  fast_sample_count_ += is_slow_delay(delay - stall_time) ? 0 : 1;
}

// The fastest single ballot is no base: on a path with jitter, typical ones take several times as
// long.
void LoadController::update_base_delay() {
  const Duration mean = std::max(window_delay_ / window_sample_count_, Duration());
  smoothed_window_count_ = std::min(smoothed_window_count_ + 1, kSmoothedWindowCount);
  smoothed_delay_ += (mean - smoothed_delay_) / smoothed_window_count_;
  base_delay_ = base_delay_ && smoothed_window_count_ >= kSmoothedWindowCount / 2
                    ? std::min(*base_delay_ + kBaseRisePerWindow, smoothed_delay_)
                    : smoothed_delay_;
}

void LoadController::end_window() {
  const bool is_slow = window_sample_count_ > 0 &&
                       fast_sample_count_ * kSamplesPerFastSample <= window_sample_count_;
  slow_window_count_ = is_slow ? slow_window_count_ + 1 : 0;
  if (slow_window_count_ >= kSlowWindowCount) {
    limit_ = std::max(std::min(limit_, count_open_transactions(0)) * 7 / 8, kMinLimit);
  } else if (!is_slow) {
    limit_ = std::min(limit_ + (limit_ / 16), kMaxLimit);
  }
  if (window_sample_count_ > 0) {
    update_base_delay();
  }
  window_delay_ = {};
  window_sample_count_ = fast_sample_count_ = 0;
}

void LoadController::limit_by_cpu_shortage(double shortage) {
  if (shortage * static_cast<double>(limit_) > kLimitWithoutSpareCpu) {
    limit_ = static_cast<std::size_t>(kLimitWithoutSpareCpu / shortage);
  }
}

std::size_t LoadController::count_open_transactions(Criticality min_criticality) const {
  std::size_t count = 0;
  for (Criticality criticality = min_criticality; criticality <= kMaxCriticality; ++criticality) {
    count += get_weight(criticality);
  }
  return count;
}

Admission LoadController::limit_open_transactions(Criticality top_criticality,
                                                  std::size_t top_weight) const {
  std::size_t open_count = count_open_transactions(top_criticality);
  if (open_count >= kTopLimitFactor * limit_) {
    return {static_cast<AdmissionLevel>(top_criticality + 1), top_criticality};
  }
  if (top_weight > 1) {
    std::size_t start_count = 0;
    for (Criticality criticality = top_criticality; criticality <= kMaxCriticality; ++criticality) {
      start_count += start_counts_[criticality] + previous_start_counts_[criticality];
    }
    open_count += (top_weight - 1) * std::min(open_count, start_count);
  }
  for (AdmissionLevel level = top_criticality; level > 0; --level) {
    const AdmissionLevel remote_level = open_count >= limit_ ? level : level - 1;
    open_count += get_weight(level - 1);
    if (open_count >= limit_) {
      return {level, remote_level};
    }
  }
  return {};
}

LoadPolicy LoadController::update_policy(MonotonicTime now, const Observation& observation) {
  if (now >= window_end_) {
    window_end_ = now + kWindow;
    end_window();
  }
  if (now >= start_window_end_) {
    start_window_end_ = now + kStartWindow;
    previous_start_counts_ = std::exchange(start_counts_, {});
  }
  const double shortage = observation.cpu_shortage;
  limit_by_cpu_shortage(shortage);
  const Admission open = limit_open_transactions(
      observation.top_criticality, shares_cpus_ && shortage >= 1 ? kTopWeightOnSharedCpus : 1);
  const AdmissionLevel refused_level = refused_level_.update_level(0, now);
  const AdmissionLevel remote_level =
      std::max({observation.queue.remote_level, open.remote_level, refused_level});
  const bool is_shedding =
      shedding_level_.update_level(std::max(remote_level, observation.contact_level), now) > 0;
  // A site without spare CPU time does not spend any on a criticality that its contacts refuse.
  const AdmissionLevel contact_level = shortage > 0.5 ? observation.contact_level : 0;
  const Duration batch_interval =
      std::min(kBatchIntervalPerTransaction * static_cast<int>(count_open_transactions(0)),
               kMaxBatchInterval);
  const auto redundancy_budget = static_cast<double>(
      is_shedding ? kSheddingRedundancyBudget : LoadPolicy::kMaxRedundancyBudget);
  const AdmissionLevel admission_level = std::max(
      {observation.queue.level, open.level, refused_level, observation.held_level, contact_level});
  // One more critical call must not take the treatment from a class for long. An overloaded class
  // needs its batches, and its cost would delay the next such call.
  const bool is_recent_refused =
      peak_admission_level_.update_level(admission_level, now) > observation.recent_criticality;
  return {
      .admission_level = admission_level,
      .remote_level = remote_level,
      .top_criticality =
          is_recent_refused ? observation.top_criticality : observation.recent_criticality,
      .batch_interval = batch_interval,
      .entry_interval = std::min(kEntryIntervalFactor * batch_interval,
                                 std::chrono::floor<Duration>(kBusyEntryInterval * (1 + shortage))),
      .redundancy_budget = static_cast<std::size_t>(redundancy_budget * (1 - shortage))};
}

}  // namespace firmdb::sched
