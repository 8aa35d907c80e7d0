#include "bench/simulation/stack_sampler.h"

#include <dlfcn.h>
#include <execinfo.h>

#include <array>
#include <atomic>
#include <csignal>
#include <ctime>
#include <system_error>
#include <utility>

namespace firmdb::bench {
namespace {

using std::chrono::nanoseconds;

/// The kernel checks CPU timers only at its tick, so the timer runs on the monotonic clock. A
/// thread that waits for a CPU gets one signal for the whole wait.
constexpr nanoseconds kTimeInterval{197'000};
/// A prime, so that the samples do not follow a loop's period.
constexpr std::uint64_t kAllocationInterval = 101;
constexpr std::size_t kMaxSampleCount = std::size_t{1} << 18U;
/// The signal handler and its trampoline.
constexpr int kSignalFrameCount = 2;
/// record_allocation() and operator new.
constexpr int kAllocationFrameCount = 2;

struct Sample {
  NodeRole role = NodeRole::kNone;
  int frame_count = 0;
  std::array<void*, 31> frames;
};

/// When it is full, the samples so far represent the whole interval.
struct SampleBuffer {
  std::vector<Sample> samples;

  [[gnu::always_inline]] void add_sample(NodeRole role) {
    if (samples.size() < samples.capacity()) {
      Sample& sample = samples.emplace_back(Sample{role});
      if (role != NodeRole::kNone) {
        sample.frame_count = backtrace(sample.frames.data(), std::ssize(sample.frames));
      }
    }
  }
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
std::atomic<NodeRole> running_role = NodeRole::kNone;
SampleBuffer time_samples;
SampleBuffer allocation_samples;
std::uint64_t allocation_count = 0;
nanoseconds handler_time;
nanoseconds start_cpu_time;
timer_t sampling_timer;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

nanoseconds read_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
}

void handle_timer(int /*signal_number*/) {
  const nanoseconds start = read_cpu_time();
  time_samples.add_sample(running_role);
  handler_time += read_cpu_time() - start;
}

/// Divides `total` evenly among the samples, and omits their `skipped_count` innermost frames.
std::map<SampledStack, double> sum_samples(const SampleBuffer& buffer, int skipped_count,
                                           double total) {
  Dl_info program{};
  dladdr(&allocation_count, &program);
  std::map<SampledStack, double> sums;
  for (const Sample& sample : buffer.samples) {
    if (sample.role == NodeRole::kNone) {
      continue;
    }
    SampledStack stack{sample.role};
    for (int index = skipped_count; index < sample.frame_count; ++index) {
      dl_find_object object{};
      if (_dl_find_object(sample.frames[index], &object) == 0 &&
          object.dlfo_map_start == program.dli_fbase) {
        // A return address is the instruction after the call.
        stack.addresses.push_back(static_cast<char*>(sample.frames[index]) - 1 -
                                  static_cast<char*>(program.dli_fbase));
      }
    }
    sums[stack] += total / static_cast<double>(buffer.samples.size());
  }
  return sums;
}

}  // namespace

void start_sampling(bool samples_time) {
  // The first call loads the unwinder, which a signal handler must not do.
  std::array<void*, 1> frame{};
  backtrace(frame.data(), 1);
  for (SampleBuffer* buffer : {&time_samples, &allocation_samples}) {
    buffer->samples.reserve(kMaxSampleCount);
  }
  std::signal(SIGPROF, handle_timer);
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGPROF;
  const timespec interval{.tv_nsec = samples_time ? kTimeInterval.count() : 0};
  const itimerspec schedule{.it_interval = interval, .it_value = interval};
  start_cpu_time = read_cpu_time();
  if (timer_create(CLOCK_MONOTONIC, &event, &sampling_timer) != 0 ||
      timer_settime(sampling_timer, 0, &schedule, nullptr) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start the sampling timer");
  }
}

StackProfile stop_sampling() {
  timer_delete(sampling_timer);
  const std::chrono::duration<double, std::micro> cpu_time =
      read_cpu_time() - start_cpu_time - std::exchange(handler_time, {});
  return {sum_samples(std::exchange(time_samples, {}), kSignalFrameCount, cpu_time.count()),
          sum_samples(std::exchange(allocation_samples, {}), kAllocationFrameCount,
                      static_cast<double>(std::exchange(allocation_count, 0)))};
}

void set_running_role(NodeRole role) { running_role.store(role, std::memory_order_relaxed); }

[[gnu::noinline]] void record_allocation() {
  const NodeRole role = running_role.load(std::memory_order_relaxed);
  if (role != NodeRole::kNone && ++allocation_count % kAllocationInterval == 0) {
    allocation_samples.add_sample(role);
  }
}

}  // namespace firmdb::bench
