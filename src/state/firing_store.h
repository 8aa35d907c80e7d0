// A shard's firings without an outcome. A plain child stays packed in its batch from its parent's
// outcome to its own. A lookup for anything else unpacks it, which changes only its representation,
// so replicas may differ in that. A snapshot has each firing unpacked. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include "state/firing_batch.h"
#include "state/stable_map.h"

namespace firmdb::state {

class FiringStore {
 public:
  using Saver = std::function<void(const TransactionId&, const Firing&)>;

  /// The result of these three is valid until that firing is erased.
  const Firing* find(const TransactionId& id);
  Firing* find_for_update(const TransactionId& id);
  Firing& find_or_insert(const TransactionId& id);

  void add_batch(FiringBatch batch) { insert_batch(std::move(batch)); }
  /// Calls `on_added` for each child, which may look firings up.
  void add_batch(FiringBatch batch, absl::FunctionRef<void(const Firing&)> on_added);
  /// Like find_for_update(), but a packed child stays packed. Such a result must not be changed,
  /// and is valid only until the next select_firing() or erase_firing().
  Firing* select_firing(const TransactionId& id);
  /// Does nothing if `id` is absent.
  void erase_firing(TransactionId id);

  /// Prefetches one `stage` of select_firing(), for `id` and for the rest of its batch.
  void prefetch(const TransactionId& id, PrefetchStage stage) const;
  /// Follows the last stage of prefetch().
  void prefetch_batch(const TransactionId& id) const;

  /// Unpacks all firings. `visit` may insert and erase.
  void visit_all(absl::FunctionRef<void(const Firing&)> visit);
  /// As StableMap::visit_slots(), without the packed children, of which none is a delayed step.
  std::size_t visit_unpacked(std::size_t cursor, absl::FunctionRef<void(const Firing&)> visit) {
    return unpacked_.visit_slots(cursor, 1, visit);
  }
  [[nodiscard]] std::size_t size() const { return unpacked_.size() + packed_count_; }

  /// As in StableMap.
  void begin_snapshot(const Saver& save);
  bool continue_snapshot() { return batches_.continue_snapshot() || unpacked_.continue_snapshot(); }
  void end_snapshot();

 private:
  struct Batch {
    SlotMask packed_indexes = 0;
    /// Includes the unpacked children, so that no lookup invalidates `cursor`.
    SlotMask open_indexes = 0;
    BatchCursor cursor;
  };
  using BatchMap = StableMap<TransactionId, Batch>;

  /// Returns nullptr unless `id` is in the `open_indexes` of a batch.
  Batch* find_batch(const TransactionId& id);
  Batch& insert_batch(FiringBatch batch);
  void unpack_child(Batch& batch, Slot index);

  StableMap<TransactionId, Firing> unpacked_;
  BatchMap batches_;
  /// The last one found, or nullptr. Siblings usually end together.
  Batch* recent_batch_ = nullptr;
  std::size_t packed_count_ = 0;
};

}  // namespace firmdb::state
