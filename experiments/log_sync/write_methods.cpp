// Times one way to make an 8 KiB write durable, with 36 writers that each write once a millisecond.
// Usage: write_methods DIRECTORY append|fallocate|buffered|fdatasync|dsync|io_uring
#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <thread>

#include "base/assert.h"
#include "experiments/log_sync/percentiles.h"
#include "storage/file.h"

namespace firmdb::experiments {
namespace {

constexpr ssize_t kWriteBytes = 8192;
constexpr ssize_t kFileBytes = 4 << 20;
constexpr auto kRunTime = std::chrono::seconds(2);

int prepare_file(const std::string& path, std::string_view method) {
  const bool is_direct = method != "append" && method != "buffered";
  const int file =
      ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | (is_direct ? O_DIRECT : 0), 0600);
  FIRMDB_ASSERT(file >= 0);
  if (method == "fallocate") {
    FIRMDB_ASSERT(::posix_fallocate(file, 0, 8 * kFileBytes) == 0);
  } else if (method != "append") {
    storage::File::open_direct(path).write_at(0, storage::AlignedBuffer(kFileBytes, 0));
  }
  FIRMDB_ASSERT(::fsync(file) == 0);
  return file;
}

void write_durably(int file, iovec data, off_t offset, std::string_view method, io_uring& ring) {
  if (method == "io_uring") {
    io_uring_prep_writev2(io_uring_get_sqe(&ring), file, &data, 1, offset, RWF_DSYNC);
    io_uring_submit(&ring);
    io_uring_cqe* completion = nullptr;
    FIRMDB_ASSERT(io_uring_wait_cqe(&ring, &completion) == 0 && completion->res == kWriteBytes);
    io_uring_cqe_seen(&ring, completion);
    return;
  }
  const int flags = method == "dsync" || method == "fallocate" ? RWF_DSYNC : 0;
  FIRMDB_ASSERT(::pwritev2(file, &data, 1, offset, flags) == kWriteBytes);
  FIRMDB_ASSERT(flags != 0 || ::fdatasync(file) == 0);
}

Latencies measure_writes(const std::string& path, std::string_view method,
                         Clock::time_point start) {
  const int file = prepare_file(path, method);
  io_uring ring{};
  FIRMDB_ASSERT(io_uring_queue_init(2, &ring, 0) == 0);
  storage::AlignedBuffer data(kWriteBytes, 'x');
  const bool overwrites = method != "append" && method != "fallocate";
  Latencies latencies;
  std::this_thread::sleep_until(start);
  for (off_t offset = 0; Clock::now() < start + kRunTime; offset += kWriteBytes) {
    const Clock::time_point write_start = Clock::now();
    write_durably(file, {data.data(), data.size()}, overwrites ? offset % kFileBytes : offset,
                  method, ring);
    latencies.push_back(Clock::now() - write_start);
    std::this_thread::sleep_until(write_start + std::chrono::milliseconds(1));
  }
  io_uring_queue_exit(&ring);
  ::close(file);
  return latencies;
}

}  // namespace
}  // namespace firmdb::experiments

int main(int argc, char** argv) {
  using namespace firmdb::experiments;
  FIRMDB_ASSERT(argc == 3);
  const Clock::time_point start = Clock::now() + std::chrono::milliseconds(600);
  print_percentiles(argv[2], 36, [&](int index) {
    return measure_writes(fmt::format("{}/{}", argv[1], index), argv[2], start);
  });
}
