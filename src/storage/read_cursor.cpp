#include "storage/read_cursor.h"

#include <fmt/format.h>

namespace firmdb::storage {
namespace {

/// A single miss can result from a truncation or compaction that overtook the load.
constexpr unsigned kMaxMissCount = 3;
constexpr unsigned kMaxIdlePollCount = 2000;

}  // namespace

std::optional<ByteView> ReadCursor::find_item(std::uint64_t number, std::uint64_t version) {
  idle_poll_count_ = 0;
  if (!batch_.find_item(number, version)) {
    collect_load();
  }
  const std::optional<ByteView> item = batch_.find_item(number, version);
  if (item) {
    miss_count_ = 0;
  }
  return item;
}

void ReadCursor::start_load(std::uint64_t number, std::uint64_t version, WorkerThread& thread,
                            std::function<ItemBatch()> load_batch) {
  if (pending_batch_.valid()) {
    return;
  }
  const std::pair item(number, version);
  miss_count_ = std::exchange(missing_item_, item) == item ? miss_count_ + 1 : 1;
  if (miss_count_ > kMaxMissCount) {
    thread.get_signals().report_failure(
        fmt::format("stored log entry or checkpoint chunk {} is corrupt", number));
    return;
  }
  start_read_ahead(thread, std::move(load_batch));
}

std::optional<std::uint64_t> ReadCursor::take_read_ahead_number() {
  if (!std::exchange(is_read_ahead_due_, false)) {
    return std::nullopt;
  }
  return batch_.first_number + batch_.items.size();
}

void ReadCursor::start_read_ahead(WorkerThread& thread, std::function<ItemBatch()> load_batch) {
  is_read_ahead_due_ = false;
  const auto promise = std::make_shared<std::promise<ItemBatch>>();
  pending_batch_ = promise->get_future();
  thread.post_task([&thread, promise, load_batch = std::move(load_batch),
                    old_batch = std::exchange(previous_batch_, {})]() mutable {
    old_batch = {};
    ItemBatch batch;
    thread.get_signals().run_guarded([&] { batch = load_batch(); });
    promise->set_value(std::move(batch));
    thread.get_signals().wake_event_loop();
  });
}

void ReadCursor::release_if_idle() {
  if (++idle_poll_count_ > kMaxIdlePollCount) {
    collect_load();
    batch_ = {};
    previous_batch_ = {};
    idle_poll_count_ = 0;
    miss_count_ = 0;
  }
}

void ReadCursor::collect_load() {
  if (pending_batch_.valid() &&
      pending_batch_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    previous_batch_ = std::exchange(batch_, pending_batch_.get());
    is_read_ahead_due_ = true;
  }
}

}  // namespace firmdb::storage
