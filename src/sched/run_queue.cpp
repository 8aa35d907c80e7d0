#include "sched/run_queue.h"

namespace firmdb::sched {
namespace {

constexpr std::size_t kBaseCapacity = 16'384;
constexpr std::size_t kCapacityPerCriticality = 2'048;

}  // namespace

void RunQueue::push_task(Criticality criticality, WallTime deadline, MonotonicTime now, Task task) {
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

  const unsigned index = policy_ == SchedulingPolicy::kCriticality ? criticality : 0;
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
  if (policy_ == SchedulingPolicy::kCriticality && last_level_ < get_top_criticality()) {
    paused_level_ = last_level_;
    paused_until_ = time;
  }
}

std::size_t RunQueue::count_tasks(unsigned min_criticality) const {
  std::size_t count = 0;
  for (unsigned index = min_criticality; (occupied_levels_ >> index) != 0; ++index) {
    count += levels_[index].entries.size();
  }
  return count;
}

AdmissionLevel RunQueue::get_overdue_level(MonotonicTime now, Duration max_delay) const {
  auto end = static_cast<AdmissionLevel>(std::bit_width(occupied_levels_));
  while (end > 0 &&
         (levels_[end - 1].entries.empty() || now - levels_[end - 1].waiting_since <= max_delay)) {
    --end;
  }
  return end;
}

bool RunQueue::has_capacity(Criticality criticality) const {
  return size_ < kBaseCapacity + (kCapacityPerCriticality * criticality);
}

}  // namespace firmdb::sched
