#include "state/firing_store.h"

namespace firmdb::state {

FiringStore::Batch* FiringStore::find_batch(const TransactionId& id) {
  if (recent_batch_ == nullptr || BatchMap::get_key(*recent_batch_) != get_batch_id(id)) {
    recent_batch_ = batches_.find(get_batch_id(id));
  }
  return recent_batch_ != nullptr &&
                 (recent_batch_->open_indexes & to_mask(get_batch_index(id))) != 0
             ? recent_batch_
             : nullptr;
}

// Invariant: an open snapshot gets the child once, from its batch. The new element is not in it.
void FiringStore::unpack_child(Batch& batch, Slot index) {
  if ((batch.packed_indexes & to_mask(index)) == 0) {
    return;
  }
  batches_.prepare_update(batch);
  batch.packed_indexes &= ~to_mask(index);
  --packed_count_;
  Firing firing = batch.cursor.copy_child(index);
  Firing& stored = unpacked_.insert(firing.id);
  stored = std::move(firing);
}

const Firing* FiringStore::find(const TransactionId& id) {
  if (Batch* batch = find_batch(id)) {
    unpack_child(*batch, get_batch_index(id));
  }
  return unpacked_.find(id);
}

Firing* FiringStore::find_for_update(const TransactionId& id) {
  return find(id) != nullptr ? unpacked_.find_for_update(id) : nullptr;
}

Firing& FiringStore::find_or_insert(const TransactionId& id) {
  Firing* firing = find_for_update(id);
  return firing != nullptr ? *firing : unpacked_.insert(id);
}

FiringStore::Batch& FiringStore::insert_batch(FiringBatch batch) {
  FIRMDB_ASSERT(batch.indexes != 0 && batches_.find(batch.id) == nullptr);
  const SlotMask indexes = batch.indexes;
  Batch& stored = batches_.insert(batch.id);
  stored = {indexes, indexes, BatchCursor(std::move(batch))};
  packed_count_ += std::popcount(indexes);
  return stored;
}

void FiringStore::add_batch(FiringBatch batch, absl::FunctionRef<void(const Firing&)> on_added) {
  Batch& stored = insert_batch(std::move(batch));
  for (const Slot index : SlotRange(stored.open_indexes)) {
    on_added(stored.cursor.select_child(index));
  }
}

Firing* FiringStore::select_firing(const TransactionId& id) {
  Batch* batch = find_batch(id);
  const Slot index = get_batch_index(id);
  return batch != nullptr && (batch->packed_indexes & to_mask(index)) != 0
             ? &batch->cursor.select_child(index)
             : unpacked_.find_for_update(id);
}

void FiringStore::erase_firing(TransactionId id) {
  const SlotMask mask = to_mask(get_batch_index(id));
  Batch* batch = find_batch(id);
  if (batch != nullptr && (batch->packed_indexes & mask) != 0) {
    batches_.prepare_update(*batch);
    batch->packed_indexes &= ~mask;
    --packed_count_;
  } else if (Firing* firing = unpacked_.find(id)) {
    unpacked_.erase(*firing);
  }
  if (batch == nullptr) {
    return;
  }
  batch->open_indexes &= ~mask;
  if (batch->open_indexes == 0) {
    recent_batch_ = nullptr;
    batches_.erase(*batch);
  }
}

void FiringStore::prefetch(const TransactionId& id, PrefetchStage stage) const {
  batches_.prefetch(get_batch_id(id), stage);
  unpacked_.prefetch(id, stage);
}

void FiringStore::prefetch_batch(const TransactionId& id) const {
  if (const Batch* batch = batches_.find(get_batch_id(id))) {
    batch->cursor.prefetch_children();
  }
}

void FiringStore::visit_all(absl::FunctionRef<void(const Firing&)> visit) {
  batches_.visit_all([&](Batch& batch) {
    for (const Slot index : SlotRange(batch.packed_indexes)) {
      unpack_child(batch, index);
    }
  });
  unpacked_.visit_all(visit);
}

void FiringStore::begin_snapshot(const Saver& save) {
  unpacked_.begin_snapshot(save);
  batches_.begin_snapshot([save](const TransactionId& /*id*/, const Batch& batch) {
    for (const Slot index : SlotRange(batch.packed_indexes)) {
      const Firing firing = batch.cursor.copy_child(index);
      save(firing.id, firing);
    }
  });
}

void FiringStore::end_snapshot() {
  unpacked_.end_snapshot();
  batches_.end_snapshot();
}

}  // namespace firmdb::state
