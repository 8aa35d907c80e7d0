#include "storage/transfer_pacer.h"

#include <algorithm>

namespace firmdb::storage {
namespace {

constexpr int kPausePerQueueDelay = 8;
/// Leaves about 10 MiB/s on a busy disk, so that a follower can still catch up.
constexpr std::chrono::nanoseconds kMaxPause = std::chrono::milliseconds(4);

}  // namespace

std::size_t TransferPacer::transfer_in_steps(std::size_t byte_count, Step transfer_step) {
  for (std::size_t offset = 0;;) {
    const Nanoseconds start = read_clock();
    const std::size_t step_bytes =
        transfer_step(offset, std::min(kTransferStepBytes, byte_count - offset));
    offset += step_bytes;
    if (offset == byte_count || step_bytes < kTransferStepBytes) {
      return offset;
    }
    const Nanoseconds latency = read_clock() - start;
    min_latency_ = std::min(min_latency_, latency);
    // A latency of up to twice the minimum is normal variation.
    if (const Nanoseconds queue_delay = latency - (2 * min_latency_); queue_delay.count() > 0) {
      sleep_for(std::min(kPausePerQueueDelay * queue_delay, kMaxPause));
    }
  }
}

}  // namespace firmdb::storage
