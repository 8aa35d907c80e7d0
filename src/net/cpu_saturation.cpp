#include "net/cpu_saturation.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <numeric>
#include <string>
#include <utility>

namespace firmdb::net {
namespace {

constexpr double kUnsaturatedShare = 0.7;
constexpr double kSaturatedShare = 0.9;
/// The fields of a CPU, from user to steal. See proc_stat(5).
constexpr std::size_t kFieldCount = 8;
constexpr std::size_t kIdleField = 3;
constexpr std::size_t kIoWaitField = 4;

}  // namespace

Duration read_cpu_wait_time() {
  std::int64_t run_time_ns = 0;
  std::int64_t wait_time_ns = 0;
  thread_local std::ifstream statistics("/proc/thread-self/schedstat");
  statistics.seekg(0) >> run_time_ns >> wait_time_ns;
  return std::chrono::floor<Duration>(std::chrono::nanoseconds(wait_time_ns));
}

void CpuSaturation::add_sample(std::istream& statistics, const std::vector<int>& cpus,
                               MonotonicTime now) {
  std::int64_t idle_tick_count = 0;
  std::int64_t tick_count = 0;
  for (std::string name; statistics >> name && name.starts_with("cpu");
       statistics.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (name != "cpu" && std::ranges::binary_search(cpus, std::stoi(name.substr(3)))) {
      std::array<std::int64_t, kFieldCount> fields{};
      for (std::int64_t& field : fields) {
        statistics >> field;
      }
      idle_tick_count += fields[kIdleField] + fields[kIoWaitField];
      tick_count = std::reduce(fields.begin(), fields.end(), tick_count);
    }
  }
  const auto idle_ticks =
      static_cast<double>(idle_tick_count - std::exchange(idle_tick_count_, idle_tick_count));
  const auto ticks = static_cast<double>(tick_count - std::exchange(tick_count_, tick_count));
  const bool is_consecutive = now - std::exchange(sampled_at_, now) < 4 * kSampleInterval;
  if (std::exchange(cpus_, cpus) == cpus && is_consecutive && ticks > 0) {
    busy_share_ += (1 - (idle_ticks / ticks) - busy_share_) / 2;
  }
}

double CpuSaturation::get_ratio() const {
  return std::clamp((busy_share_ - kUnsaturatedShare) / (kSaturatedShare - kUnsaturatedShare), 0.0,
                    1.0);
}

}  // namespace firmdb::net
