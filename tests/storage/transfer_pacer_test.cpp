#include "storage/transfer_pacer.h"

#include <gtest/gtest.h>

#include <fstream>

#include "storage/file.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::storage {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kStepCount = 64;
constexpr std::size_t kTotalBytes = kStepCount * kTransferStepBytes;

class SimulatedPacer final : public TransferPacer {
 public:
  /// Returns the simulated duration of a transfer whose steps each take `latency`.
  Nanoseconds time_transfer(Nanoseconds latency) {
    now_ = {};
    transfer_in_steps(kTotalBytes, [&](std::size_t, std::size_t byte_count) {
      now_ += latency;
      return byte_count;
    });
    return now_;
  }

 private:
  [[nodiscard]] Nanoseconds read_clock() const override { return now_; }
  void sleep_for(Nanoseconds duration) override { now_ += duration; }

  Nanoseconds now_{};
};

/// Returns 0 if the kernel has no I/O accounting.
std::size_t read_io_counter(std::string_view name) {
  std::ifstream counters("/proc/thread-self/io");
  std::size_t value = 0;
  for (std::string key; key != name && counters >> key >> value;) {
  }
  return value;
}

TEST(TransferPacerTest, DoesNotPauseOnASlowIdleDisk) {
  EXPECT_EQ(SimulatedPacer().time_transfer(5ms), kStepCount * 5ms);
}

TEST(TransferPacerTest, PausesOnlyWhileTheDiskHasAQueue) {
  SimulatedPacer pacer;
  pacer.time_transfer(100us);
  EXPECT_GT(pacer.time_transfer(2ms), kStepCount * 5ms);
  EXPECT_LT(pacer.time_transfer(100ms), kStepCount * 105ms);
  EXPECT_EQ(pacer.time_transfer(150us), kStepCount * 150us);
}

TEST(TransferPacerTest, FileTransfersASegmentInSteps) {
  if (read_io_counter("syscr:") == read_io_counter("syscr:")) {
    GTEST_SKIP() << "the kernel does not count system calls";
  }
  const test_support::TemporaryDirectory directory;
  const File file = File::open_direct(directory.get_path() / "segment");
  AlignedBuffer contents(kTotalBytes + kBlockBytes);
  for (std::size_t index = 0; index < contents.size(); ++index) {
    contents[index] = static_cast<char>(index % 251);
  }
  const std::size_t initial_write_count = read_io_counter("syscw:");
  const std::size_t initial_read_count = read_io_counter("syscr:");
  file.write_at(kBlockBytes, contents);
  EXPECT_TRUE(file.read_at(kBlockBytes, 2 * kTotalBytes) == contents);
  EXPECT_GT(read_io_counter("syscw:"), initial_write_count + kStepCount);
  EXPECT_GT(read_io_counter("syscr:"), initial_read_count + kStepCount);
}

}  // namespace
}  // namespace firmdb::storage
