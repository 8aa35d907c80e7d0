#include "sched/cost_table.h"

#include <algorithm>
#include <cmath>

#include "sched/credit_pool.h"

namespace firmdb::sched {
namespace {

constexpr float kSampleWeight = 0.25F;
constexpr std::size_t kMaxProgramCount = 16'384;
/// A mean below this is the remainder of an exceptional run.
constexpr Duration kMinBackgroundTime = std::chrono::microseconds(100);

bool is_typical(const Cost& cost) {
  return cost.count_children() == 0 && cost.count_own_credits() == 1 &&
         cost.get_background_time() == Duration();
}

}  // namespace

std::size_t Cost::count_own_credits() const {
  return 1 + (static_cast<std::size_t>(work_count) / CreditPool::kWorkPerCredit);
}

std::size_t Cost::count_children() const {
  return static_cast<std::size_t>(std::lround(child_count));
}

Duration Cost::get_background_time() const {
  const Duration time(static_cast<Duration::rep>(background_us));
  return time >= kMinBackgroundTime ? time : Duration();
}

void CostTable::add_sample(ProgramId program, const Cost& sample, bool is_complete) {
  const auto found = costs_.find(program);
  if (found == costs_.end()) {
    if (is_typical(sample)) {
      return;
    }
    if (costs_.size() == kMaxProgramCount) {
      costs_.clear();
    }
    costs_.emplace(program, sample);
    return;
  }
  for (float Cost::* const field : {&Cost::child_count, &Cost::work_count, &Cost::background_us}) {
    float& mean = found->second.*field;
    if (is_complete || sample.*field > mean) {
      mean += kSampleWeight * (sample.*field - mean);
    }
  }
  if (is_typical(found->second)) {
    costs_.erase(found);
  }
}

}  // namespace firmdb::sched
