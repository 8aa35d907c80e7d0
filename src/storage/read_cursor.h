// Asynchronous, mostly sequential reads of log entries or checkpoint chunks, with read-ahead.
// The event loop's thread calls the methods.
#pragma once

#include <future>
#include <optional>
#include <utility>

#include "storage/file.h"
#include "storage/worker_thread.h"

namespace firmdb::storage {

/// Consecutively numbered items that were read together.
struct ItemBatch {
  struct Item {
    /// Distinguishes items with one number: an entry's term, or a checkpoint's salt.
    std::uint64_t version = 0;
    /// Points into `buffer`.
    ByteView data;
  };

  AlignedBuffer buffer;
  std::uint64_t first_number = 0;
  std::vector<Item> items;

  [[nodiscard]] std::optional<ByteView> find_item(std::uint64_t number,
                                                  std::uint64_t version) const {
    const std::uint64_t offset = number - first_number;
    return offset < items.size() && items[offset].version == version
               ? std::optional(items[offset].data)
               : std::nullopt;
  }
};

class ReadCursor {
 public:
  /// Returns the item if it is loaded.
  std::optional<ByteView> find_item(std::uint64_t number, std::uint64_t version);
  /// Runs `load_batch` on `thread`, unless a load is in progress. Repeated loads that do not find
  /// the item mean that the file is corrupt, and fail the store.
  void start_load(std::uint64_t number, std::uint64_t version, WorkerThread& thread,
                  std::function<ItemBatch()> load_batch);
  /// Returns the number after the current batch, once for each batch. Call it after find_item() has
  /// returned an item, and pass the load of that number to start_read_ahead().
  std::optional<std::uint64_t> take_read_ahead_number();
  /// Runs `load_batch` on `thread`. Its result replaces the current batch at the next miss.
  void start_read_ahead(WorkerThread& thread, std::function<ItemBatch()> load_batch);
  /// Called at each poll. Frees a batch that is no longer being read.
  void release_if_idle();

 private:
  void collect_load();

  ItemBatch batch_;
  /// The next load frees it, because freeing megabytes would delay the event loop.
  ItemBatch previous_batch_;
  std::future<ItemBatch> pending_batch_;
  /// The number and version of the item that was last requested.
  std::pair<std::uint64_t, std::uint64_t> missing_item_;
  bool is_read_ahead_due_ = false;
  unsigned miss_count_ = 0;
  unsigned idle_poll_count_ = 0;
};

}  // namespace firmdb::storage
