// Measures the whole machine's CPU time for one durable 4 KiB write that an event loop starts and
// awaits. 24 loops each start one every 1.5 ms.
// Usage: handoff_cost DIRECTORY inline|thread|io_uring|io_uring_async|io_uring_plugged|aio
#include <fcntl.h>
#include <fmt/format.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <fstream>
#include <thread>
#include <vector>

#include "base/assert.h"

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr int kLoopCount = 24;
constexpr int kWriteCount = 800;
constexpr std::size_t kWriteBytes = 4096;
alignas(kWriteBytes) std::array<char, kWriteCount * kWriteBytes> zeros;
std::atomic<int> blocked_submission_count = 0;

long read_sleep_count() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

class Writer {
 public:
  Writer(const std::string& path, std::string_view method)
      : method_(method), file_(::open(path.c_str(), O_RDWR | O_CREAT | O_DIRECT, 0600)) {
    FIRMDB_ASSERT(file_ >= 0);
    FIRMDB_ASSERT(::write(file_, zeros.data(), zeros.size()) > 0 && ::fsync(file_) == 0);
    FIRMDB_ASSERT(io_uring_queue_init(4, &ring_, 0) == 0);
    FIRMDB_ASSERT(::syscall(SYS_io_setup, 2, &aio_context_) == 0);
  }

  void write_durably(off_t offset) {
    if (method_ == "inline") {
      write_blocking(offset);
    } else if (method_ == "thread") {
      requested_offset_ = offset;
      requested_offset_.notify_one();
      wait_for_event();
    } else if (method_.starts_with("io_uring")) {
      write_with_ring(offset);
    } else {
      write_with_aio(offset);
    }
  }

  void serve_requests() {
    for (int count = 0; method_ == "thread" && count < kWriteCount; ++count) {
      requested_offset_.wait(-1);
      write_blocking(requested_offset_.exchange(-1));
      ::eventfd_write(event_, 1);
    }
  }

 private:
  void write_blocking(off_t offset) {
    FIRMDB_ASSERT(::pwritev2(file_, &data_, 1, offset, RWF_DSYNC) == kWriteBytes);
  }

  void write_with_ring(off_t offset) {
    io_uring_sqe* const request = io_uring_get_sqe(&ring_);
    io_uring_prep_writev2(request, file_, &data_, 1, offset, RWF_DSYNC);
    io_uring_sqe_set_flags(request, method_ == "io_uring_async" ? IOSQE_ASYNC : 0);
    for (int count = 0; method_ == "io_uring_plugged" && count < 2; ++count) {
      io_uring_sqe* const filler = io_uring_get_sqe(&ring_);
      io_uring_prep_nop(filler);
      io_uring_sqe_set_flags(filler, IOSQE_CQE_SKIP_SUCCESS);
    }
    const long initial_sleep_count = read_sleep_count();
    io_uring_submit(&ring_);
    blocked_submission_count += read_sleep_count() > initial_sleep_count ? 1 : 0;
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) != 0) {
      wait_until_readable(ring_.ring_fd);
    }
    FIRMDB_ASSERT(completion->res == kWriteBytes);
    io_uring_cqe_seen(&ring_, completion);
  }

  void write_with_aio(off_t offset) {
    iocb request{};
    request.aio_rw_flags = RWF_DSYNC;
    request.aio_lio_opcode = IOCB_CMD_PWRITE;
    request.aio_fildes = file_;
    request.aio_buf = reinterpret_cast<std::uintptr_t>(zeros.data());
    request.aio_nbytes = kWriteBytes;
    request.aio_offset = offset;
    request.aio_flags = IOCB_FLAG_RESFD;
    request.aio_resfd = event_;
    iocb* address = &request;
    FIRMDB_ASSERT(::syscall(SYS_io_submit, aio_context_, 1, &address) == 1);
    wait_for_event();
    io_event result{};
    FIRMDB_ASSERT(::syscall(SYS_io_getevents, aio_context_, 1, 1, &result, nullptr) == 1);
    FIRMDB_ASSERT(result.res == kWriteBytes);
  }

  static void wait_until_readable(int descriptor) {
    pollfd request{descriptor, POLLIN, 0};
    ::poll(&request, 1, -1);
  }

  void wait_for_event() const {
    wait_until_readable(event_);
    eventfd_t count = 0;
    ::eventfd_read(event_, &count);
  }

  std::string_view method_;
  int file_;
  int event_ = ::eventfd(0, 0);
  iovec data_{zeros.data(), kWriteBytes};
  io_uring ring_{};
  aio_context_t aio_context_ = 0;
  std::atomic<off_t> requested_offset_ = -1;
};

/// The time that all CPUs have not been idle, and the number of context switches.
std::pair<double, double> read_machine_counters() {
  std::ifstream file("/proc/stat");
  std::string word;
  std::array<double, 5> ticks{};
  file >> word >> ticks[0] >> ticks[1] >> ticks[2] >> ticks[3] >> ticks[4];
  while (file >> word && word != "ctxt") {
  }
  double switch_count = 0;
  file >> switch_count;
  const std::chrono::duration<double> now = Clock::now().time_since_epoch();
  return {(now.count() * static_cast<double>(::sysconf(_SC_NPROCESSORS_ONLN))) -
              ((ticks[3] + ticks[4]) / static_cast<double>(::sysconf(_SC_CLK_TCK))),
          switch_count};
}

}  // namespace

int main(int argc, char** argv) {
  FIRMDB_ASSERT(argc == 3);
  const Clock::time_point start = Clock::now() + 300ms;
  std::atomic<std::int64_t> total_latency_ns = 0;
  std::vector<std::jthread> loops;
  loops.reserve(kLoopCount);
  for (int index = 0; index < kLoopCount; ++index) {
    loops.emplace_back([&, index] {
      Writer writer(fmt::format("{}/{}", argv[1], index), argv[2]);
      const std::jthread helper([&] { writer.serve_requests(); });
      for (int count = 0; count < kWriteCount; ++count) {
        std::this_thread::sleep_until(start + (count * 1500us) + (index * 62us));
        const Clock::time_point write_start = Clock::now();
        writer.write_durably(static_cast<off_t>(count * kWriteBytes));
        total_latency_ns += (Clock::now() - write_start).count();
      }
    });
  }
  std::this_thread::sleep_until(start);
  const auto [busy_s, switch_count] = read_machine_counters();
  const std::clock_t process_start = std::clock();
  loops.clear();
  const auto [final_busy_s, final_switch_count] = read_machine_counters();
  constexpr double kTotalCount = kLoopCount * kWriteCount;
  fmt::print(
      "{:9} machine {:.0f} us, process {:.0f} us, {:.1f} switches, latency {:.0f} us, "
      "{} blocked submissions\n",
      argv[2], (final_busy_s - busy_s) * 1e6 / kTotalCount,
      static_cast<double>(std::clock() - process_start) / kTotalCount,
      (final_switch_count - switch_count) / kTotalCount,
      static_cast<double>(total_latency_ns) / 1e3 / kTotalCount, blocked_submission_count.load());
}
