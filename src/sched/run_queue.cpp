#include "sched/run_queue.h"

namespace firmdb::sched {
namespace {

/// The top class is refused only if its backlog is also this long, which a pause alone cannot
/// cause.
constexpr std::size_t kMaxTopBacklog = 512;
/// The same at twice the delay: each new transaction may have many children.
constexpr std::size_t kMaxOldTopBacklog = 32;
constexpr std::size_t kBaseCapacity = 16'384;
constexpr std::size_t kCapacityPerCriticality = 2'048;

}  // namespace

void RunQueue::push_task(Criticality criticality, WallTime deadline, MonotonicTime now, Task task,
                         Progress progress) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(tasks_.size()));
    tasks_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  tasks_[slot] = std::move(task);
  criticality = std::min(criticality, kMaxCriticality);
  top_criticality_.update_level(criticality, now);
  recent_criticality_.update_level(criticality, now);

  const unsigned index = policy_ == SchedulingPolicy::kCriticality
                             ? (2U * criticality) + static_cast<unsigned>(progress)
                             : 0;
  Level& level = levels_[index];
  if (level.entries.empty()) {
    level.waiting_since = now;
    occupied_levels_ |= 1U << index;
  }
  const Duration order =
      policy_ == SchedulingPolicy::kFifo ? now.time_since_epoch() : deadline.time_since_epoch();
  level.entries.push_back({order, now, slot});
  std::push_heap(level.entries.begin(), level.entries.end(), std::greater());
  ++size_;
}

RunQueue::Task RunQueue::pop_task() {
  const auto index = static_cast<unsigned>(std::bit_width(occupied_levels_) - 1);
  Level& level = levels_[index];
  std::pop_heap(level.entries.begin(), level.entries.end(), std::greater());
  const Entry entry = level.entries.back();
  level.entries.pop_back();
  level.waiting_since = entry.enqueued_at;
  if (level.entries.empty()) {
    occupied_levels_ &= ~(1U << index);
  }
  last_level_ = index;
  --size_;
  free_slots_.push_back(entry.slot);
  return std::exchange(tasks_[entry.slot], nullptr);
}

void RunQueue::pause_last_level(MonotonicTime time) {
  if (policy_ == SchedulingPolicy::kCriticality && last_level_ / 2 < get_top_criticality()) {
    paused_level_ = last_level_ | 1U;
    paused_until_ = time;
  }
}

Admission RunQueue::get_admission(Instant now, Duration stall_time) const {
  const Criticality top = get_top_criticality();
  AdmissionLevel min_level = 0;
  for (auto end = static_cast<unsigned>(std::bit_width(occupied_levels_)); end > 0; --end) {
    const Level& level = levels_[end - 1];
    if (level.entries.empty()) {
      continue;
    }
    const auto criticality = static_cast<Criticality>((end - 1) / 2);
    const Duration time_left = WallTime(level.entries.front().order) - now.wall;
    const Duration max_delay = policy_ == SchedulingPolicy::kCriticality && criticality < top
                                   ? std::clamp(time_left, kMaxQueueDelay, 2 * kMaxQueueDelay)
                                   : kMaxQueueDelay;
    const Duration total_delay = now.monotonic - level.waiting_since;
    if (total_delay <= max_delay + stall_time) {
      continue;
    }
    // The backlog of a stall takes about as long again to drain. Less critical work would starve
    // meanwhile, so only that is refused. The top class's own backlog drains at once.
    const Duration delay = total_delay - (2 * stall_time);
    if (delay <= max_delay) {
      min_level = std::max<AdmissionLevel>(min_level, criticality < top ? criticality : 0);
      continue;
    }
    if (policy_ != SchedulingPolicy::kCriticality) {
      return {kMaxCriticality + 1, kMaxCriticality};
    }
    const bool can_refuse_top =
        level.entries.size() > (delay > 2 * kMaxQueueDelay ? kMaxOldTopBacklog : kMaxTopBacklog);
    return {std::max(min_level,
                     std::min<AdmissionLevel>(criticality + 1, top + (can_refuse_top ? 1 : 0))),
            std::max(min_level, std::min<AdmissionLevel>(end / 2, top))};
  }
  return {min_level, min_level};
}

bool RunQueue::has_capacity(Criticality criticality) const {
  return size_ < kBaseCapacity + (kCapacityPerCriticality * criticality);
}

}  // namespace firmdb::sched
