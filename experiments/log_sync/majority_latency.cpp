// Times entries until they are durable on two of three FileLogStores, for 12 shards on one disk.
// Each shard appends 4,000 entries a second, open loop.
// Usage: majority_latency DIRECTORY ENTRY_BYTES SYNC_INTERVAL_US THIRD_REPLICA_SYNC_INTERVAL_US
//        grow|recycle
#include <condition_variable>
#include <deque>
#include <thread>

#include "base/assert.h"
#include "experiments/log_sync/percentiles.h"
#include "storage/file_log_store.h"

namespace firmdb::experiments {
namespace {

constexpr auto kEntryInterval = std::chrono::microseconds(250);
constexpr std::int64_t kEntryCount = 16000;

class WakeSignal {
 public:
  void wake_waiter() {
    const std::lock_guard lock(mutex_);
    is_set_ = true;
    condition_.notify_one();
  }
  void wait_until(Clock::time_point time) {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, time, [this] { return std::exchange(is_set_, false); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_set_ = false;
};

Latencies measure_shard(const std::string& directory, const Bytes& payload,
                        const std::array<Duration, 3>& sync_intervals, bool should_recycle) {
  WakeSignal signal;
  std::vector<std::unique_ptr<storage::FileLogStore>> stores;
  stores.reserve(sync_intervals.size());
  for (const Duration interval : sync_intervals) {
    stores.push_back(std::get<0>(
        storage::open_file_log_store({.directory = fmt::format("{}-{}", directory, stores.size()),
                                      .wake_event_loop = [&] { signal.wake_waiter(); },
                                      .min_sync_interval = interval})));
  }
  const Clock::time_point start = Clock::now() + std::chrono::milliseconds(500);
  Latencies latencies;
  for (std::int64_t count = 0; std::ssize(latencies) < kEntryCount;) {
    signal.wait_until(start + count * kEntryInterval);
    for (; start + count * kEntryInterval <= Clock::now(); ++count) {
      for (const auto& store : stores) {
        store->append_entry({replication::Term{1}, replication::LogIndex(count + 1)}, payload);
        store->flush_writes();
        if (should_recycle && count % 50 == 0) {
          store->compact_log(replication::LogIndex(count));
        }
      }
    }
    std::array<std::uint64_t, 3> durable{};
    std::transform(stores.begin(), stores.end(), durable.begin(),
                   [](const auto& store) { return store->poll_progress().durable_sequence; });
    std::sort(durable.begin(), durable.end());
    while (latencies.size() < durable[1]) {
      latencies.push_back(Clock::now() - (start + std::ssize(latencies) * kEntryInterval));
    }
  }
  return latencies;
}

}  // namespace
}  // namespace firmdb::experiments

int main(int argc, char** argv) {
  using firmdb::Duration;
  FIRMDB_ASSERT(argc == 6);
  const firmdb::Bytes payload(std::stoul(argv[2]), 'x');
  const Duration interval(std::stol(argv[3]));
  const std::array intervals{interval, interval, Duration(std::stol(argv[4]))};
  firmdb::experiments::print_percentiles(
      fmt::format("{}", fmt::join(argv + 2, argv + argc, " ")), 12, [&](int index) {
        return firmdb::experiments::measure_shard(fmt::format("{}/{}", argv[1], index), payload,
                                                  intervals,
                                                  std::string_view(argv[5]) == "recycle");
      });
}
