// Divides a large read or write into steps, and pauses between them while the disk has a queue, so
// that no log sync on that disk waits behind it: journal/late-locks.md. One thread uses an object.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <thread>

namespace firmdb::storage {

inline constexpr std::size_t kTransferStepBytes = std::size_t{64} << 10U;

class TransferPacer {
 public:
  using Nanoseconds = std::chrono::nanoseconds;
  /// Transfers `byte_count` bytes at `offset`, and returns how many there were.
  using Step = absl::FunctionRef<std::size_t(std::size_t offset, std::size_t byte_count)>;

  virtual ~TransferPacer() = default;

  /// Stops after a short step. Returns the number of bytes transferred.
  std::size_t transfer_in_steps(std::size_t byte_count, Step transfer_step);

 private:
  [[nodiscard]] virtual Nanoseconds read_clock() const {
    return std::chrono::steady_clock::now().time_since_epoch();
  }
  virtual void sleep_for(Nanoseconds duration) { std::this_thread::sleep_for(duration); }

  /// The estimate of a step's time on an idle disk.
  Nanoseconds min_latency_ = Nanoseconds::max();
};

}  // namespace firmdb::storage
